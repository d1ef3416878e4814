//! A gateway that returns to service asks whether it has missed an override, a slice or a schedule. So may its host have.
//!
//! A controller therefore replies only on the leader's word, which names the site's manifest. The asker then waits until it has all
//! of that. [`poletop_protocol::directives::catching_up`] has the messages.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_plan::directive::FromTheField;
use poletop_plan::manifest::Summary;
use poletop_plan::permit::Handover;
use poletop_plan::{NodeId, SiteId};
use poletop_protocol::directives::catching_up::{ASKING_GAP, CatchingUp, LONGEST_ASKING_GAP, Questions, Rows, Vouched};
use poletop_protocol::link::Sender;

use super::manifests::SiteManifests;
use crate::outside::Outside;
use crate::schedules::Courier;
use crate::stock::Stock;
use crate::{Action, Instant};

/// A peer that has said nothing for this long has gone, or needs no more.
const SILENCE: Duration = LONGEST_ASKING_GAP.saturating_add(ASKING_GAP.saturating_mul(2));
/// Once its depots have been silent through so many questions, each next one goes to a keeper even if that takes a handshake.
const QUESTIONS_FOR_DEPOTS: usize = 2;
/// So it does after this many, if they answer and reach no leader.
const QUESTIONS_FOR_LEADERLESS_DEPOTS: usize = 8;
/// Of one asker's. Beyond so many, its latest takes the place of the one before, and waits for a later word of the leader's than it need.
const MOST_OPEN_QUESTIONS: usize = 32;
/// A gateway is told at once what the leader said, if it said that in reply to a question of no longer ago than this.
const VOUCHED_FOR: Duration = Duration::from_secs(1);

type Kept<'a> = (&'a Stock, &'a SiteManifests);

/// On the leader's board: the manifest of each site that the peer is to keep, even if its slice has yet to begin.
fn saved_for(peer: NodeId, (stock, manifests): Kept) -> Vec<(SiteId, Summary)> {
    stock.published_to(peer).map(|slice| (slice.label.site, manifests.summary(slice))).collect()
}

#[derive(Default)]
pub struct Returning {
    questions: Questions,
    /// When each was first asked, for as long as that is of use.
    asked: BTreeMap<u64, Instant>,
    /// How many have gone to its depots with no word of the leader's.
    unanswered: usize,
    /// The latest question that has had a reply, from upstream or from the keeper on this board.
    reply: (u64, Vouched),
    /// For a site, or for the whole grid: the latest whose reply said when its rows had [settled](Rows), with that time.
    rows_settled: BTreeMap<Option<SiteId>, (u64, Instant)>,
    /// The latest that this board's keeper has replied to as the leader, and whether it had a plan.
    led: (u64, bool),
    /// When it last heard [`CatchingUp::Wait`], and [`CatchingUp::NoLeader`].
    put_off: Option<Instant>,
    leaderless: Option<Instant>,
    askers: BTreeMap<NodeId, Asker>,
}

struct Asker {
    /// Whether it is a gateway, or a pole of this depot's. Only the leader's board can speak for any other.
    is_below: bool,
    heard: Instant,
    /// Its numbers, in order, each with that of this controller's first question since.
    open: Vec<(u64, u64)>,
    /// The last that it was replied to.
    settled: (u64, u64),
    /// Whether it is to be told why it has no reply yet.
    needs_word: bool,
}

impl Returning {
    pub fn is_asked_by(&self, peer: NodeId) -> bool {
        self.askers.contains_key(&peer)
    }

    /// It may have restarted, and number its questions afresh.
    pub fn handle_connected(&mut self, peer: NodeId) {
        self.askers.remove(&peer);
    }

    pub fn hear(&mut self, from: Sender, talk: CatchingUp, stock: &Stock, out: &mut Outside) {
        let is_upstream = stock.sources.upstream().contains(&from.id) || stock.sources.keepers().contains(&from.id);
        match talk {
            CatchingUp::Question(theirs) => {
                let vouched = self.vouched(out.now).filter(|_| from.is_gateway);
                let is_below = from.is_gateway || stock.is_depot_of(from.id, out.me);
                self.hear_a_question(from.id, is_below, (theirs, vouched), out.now)
            }
            CatchingUp::Wait if is_upstream => (self.put_off, self.unanswered) = (Some(out.now), 0),
            CatchingUp::NoLeader if is_upstream => {
                let is_news = self.leaderless.replace(out.now).is_none_or(|at| out.now - at >= SILENCE);
                self.askers.values_mut().for_each(|asker| asker.needs_word |= is_news && asker.is_below);
            }
            CatchingUp::Reply(question, saved, rows, of_sites) if is_upstream && self.questions.was_asked(question) => {
                if saved.iter().flatten().any(|(site, it)| stock.lacks(*site, it.version.revision)) {
                    stock.poll(from.id, out);
                }
                let each = of_sites.into_iter().map(|(site, rows)| (Some(site), rows)).chain([(None, rows)]);
                self.take_a_reply(
                    question,
                    saved,
                    each.filter_map(|(site, rows)| Some((site, rows.settled(out.now)?))),
                );
            }
            _ => {}
        }
    }

    /// The keeper on this board has led since that question.
    pub fn hear_the_leader(&mut self, question: u64, handover: Handover, kept: Kept, out: &Outside) {
        let Handover::Done { has_a_plan } = handover else {
            self.put_off = Some(out.now);
            return;
        };
        self.led = self.led.max((question, has_a_plan));
        self.take_a_reply(
            question,
            has_a_plan.then(|| saved_for(out.me, kept)),
            [(None, Instant::LONG_AGO)].into_iter(),
        );
    }

    fn take_a_reply(
        &mut self,
        question: u64,
        saved: Vouched,
        settled: impl Iterator<Item = (Option<SiteId>, Instant)>,
    ) {
        let named = BTreeSet::from_iter(saved.iter().flatten().map(|&(site, _)| site));
        let is_named = |site: SiteId| named.contains(&site);
        self.rows_settled.retain(|site, _| site.is_none_or(is_named));
        for (site, at) in settled.filter(|(site, _)| site.is_none_or(is_named)) {
            let known = self.rows_settled.entry(site).or_insert((question, at));
            *known = (question, at).max(*known);
        }
        if question > self.reply.0 {
            (self.reply, self.unanswered) = ((question, saved), 0);
        }
    }

    /// The question of its own that the leader has just replied to in full, if there is one.
    fn vouched(&self, now: Instant) -> Option<u64> {
        let &(question, _) = self.rows_settled.get(&None)?;
        self.asked.get(&question).is_some_and(|&at| now - at < VOUCHED_FOR).then_some(question)
    }

    fn hear_a_question(&mut self, from: NodeId, is_below: bool, (theirs, vouched): (u64, Option<u64>), now: Instant) {
        let stranger = Asker { is_below, heard: now, open: Vec::new(), settled: (0, 0), needs_word: !is_below };
        let asker = self.askers.entry(from).or_insert(stranger);
        (asker.is_below, asker.heard) = (is_below, now);
        asker.needs_word |= !asker.open.is_empty();
        if theirs > asker.open.last().unwrap_or(&asker.settled).0 {
            asker.open.truncate(if vouched.is_some() { 0 } else { MOST_OPEN_QUESTIONS - 1 });
            asker.open.push((theirs, vouched.unwrap_or_else(|| self.questions.fresh())));
        } else if asker.open.is_empty() {
            // The reply was lost.
            asker.open.push(asker.settled);
        }
    }

    pub fn advance(&mut self, kept @ (stock, _): Kept, courier: &Courier, out: &mut Outside) {
        self.askers.retain(|_, asker| out.now - asker.heard < SILENCE);
        let is_recent = |at: Option<Instant>| at.is_some_and(|at| out.now - at < SILENCE);
        let (is_put_off, is_leaderless) =
            (is_recent(self.put_off), is_recent(self.leaderless) || stock.sources.is_depot());
        // Two boards may each be upstream of the other. If one's question made the other ask it a new one, that would never end.
        let (mut must_ask, mut for_upstream) = (false, None);
        for (&id, asker) in self.askers.iter_mut().filter(|(_, asker)| !asker.open.is_empty()) {
            let known = if asker.is_below { self.reply.0 } else { self.led.0 };
            let due = asker.open.partition_point(|&(_, ours)| ours <= known);
            must_ask |= due < asker.open.len();
            for_upstream = for_upstream.max(asker.open[due..].last().filter(|_| asker.is_below).map(|&(_, ours)| ours));
            if due > 0 {
                (asker.settled, asker.needs_word) = (asker.open[due - 1], false);
                asker.open.drain(..due);
                let saved: Vouched = match asker.is_below {
                    true => self.reply.1.as_ref().map(|saved| {
                        saved
                            .iter()
                            .copied()
                            .filter(|(site, it)| stock.may_concern(id, *site, it.version.revision))
                            .collect()
                    }),
                    false => self.led.1.then(|| saved_for(id, kept)),
                };
                let (theirs, ours) = asker.settled;
                let rows_of = |site: Option<SiteId>| {
                    let above = [site, None].into_iter().filter_map(|it| self.rows_settled.get(&it));
                    let above =
                        above.filter(|&&(question, _)| ours <= question && !courier.owes(id)).map(|it| it.1).min();
                    let settled = above.map_or(Instant::NEVER, |at| at.max(courier.rows_settled(site, stock, out.me)));
                    Rows::settled_at(settled, out.now)
                };
                let rows = rows_of(None);
                let sites = saved.iter().flatten().filter(|_| rows == Rows::Spreading);
                let of_sites = sites.map(|&(site, _)| (site, rows_of(Some(site)))).filter(|it| it.1 != rows).collect();
                out.links.send(id, CatchingUp::Reply(theirs, saved, rows, of_sites).into());
            } else if std::mem::take(&mut asker.needs_word) && (is_put_off || is_leaderless || !asker.is_below) {
                out.links.send(id, if is_put_off { CatchingUp::Wait } else { CatchingUp::NoLeader }.into());
            }
        }
        if for_upstream.is_none() {
            self.unanswered = 0;
        }
        if must_ask {
            if self.questions.due(ASKING_GAP, &out.links) <= out.now {
                let question = self.questions.ask(out.now);
                // One that is repeated keeps its first time, since the reply may be to that.
                self.asked.retain(|&other, &mut at| other == question || out.now - at < VOUCHED_FOR);
                self.asked.entry(question).or_insert(out.now);
                out.actions.push_back(Action::FromTheField(FromTheField::Question(question)));
                if let Some(needed) = for_upstream {
                    self.ask_upstream(needed, stock, out);
                }
            }
            out.wake_by(self.questions.due(ASKING_GAP, &out.links));
        }
    }

    fn ask_upstream(&mut self, question: u64, stock: &Stock, out: &mut Outside) {
        self.unanswered += 1;
        let (upstream, keepers) = (stock.sources.upstream(), stock.sources.keepers());
        let is_heard = |&peer: &NodeId| out.links.heard(peer).is_some_and(|at| out.now - at < SILENCE);
        let has_lost_its_depots = !stock.sources.is_depot()
            && (!upstream.iter().any(is_heard) || self.unanswered > QUESTIONS_FOR_LEADERLESS_DEPOTS);
        let turn = usize::from(out.me.0 as u8) + self.unanswered;
        let keeper = keepers.get(turn % keepers.len().max(1)).filter(|_| self.unanswered > QUESTIONS_FOR_DEPOTS);
        let is_worth_asking = |&it: &&NodeId| Some(it) == keeper || out.links.heard(*it).is_some();
        let keepers = keepers.iter().filter(|it| has_lost_its_depots && is_worth_asking(it));
        for peer in Vec::from_iter(upstream.iter().chain(keepers).copied()) {
            out.links.send(peer, CatchingUp::Question(question).into());
        }
    }
}
