//! After a long lapse, the hosts that answer again may have missed a change too. So before an output or a state returns to
//! service, the gateway asks which manifest is the newest, and waits until that is in force.
//!
//! Only the leader can say. Control must outlast the keepers, so a leased output that can get no word at all returns in the
//! end. A `hold` command cannot be taken back, and may close a switch that was tagged meanwhile. So that waits however long.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_plan::manifest::{Summary, Version};
use poletop_plan::{Assignment, Contact, NodeId, SiteId};
use poletop_protocol::directives::catching_up::{ASKING_GAP, CatchingUp, Questions, Rows};
use poletop_protocol::edge::{Post, Queue};

use crate::Instant;
use crate::grant::Grant;
use crate::outside::Outside;

/// A shorter one comes of lost packets, and would be twice as long if it had to wait.
pub const LONG_LAPSE: Duration = Duration::from_millis(700);
/// An area whose hosts have answered for this long, and have reached no leader, is an island. It runs by what it has, as it would
/// if it had never lapsed. That is time for several elections.
pub const ISLAND: Duration = Duration::from_secs(15);
/// The same, if they have reached no depot or keeper either. That is time to call each.
const FORSAKEN: Duration = Duration::from_secs(2);
/// A state misses whatever happens while it waits, such as a trip. So it waits no longer, whatever is said.
const FOR_A_STATE: Duration = Duration::from_secs(2);
/// After each so many repeats of a question, they are further apart.
const QUICK_REPEATS: u32 = 4;

#[derive(Clone, Debug, Default)]
pub struct Clearance {
    questions: Questions,
    /// Whom to ask first, and until when anything waits.
    wanted: Option<(NodeId, Instant)>,
    /// Since the last that was met.
    repeats: u32,
    asked: BTreeSet<NodeId>,
    site: Option<SiteId>,
    /// Of the manifest in force.
    has: Summary,
    /// The latest question that has had a reply for its site, with the leader's manifest.
    pub vouched: (u64, Version),
    /// The latest question whose reply that has met.
    met: u64,
    /// The first reply that it has yet to meet. It is kept beside later ones, or a stream of changes could keep the gateway out.
    unmet: Option<(u64, SiteId, Summary)>,
    /// For its own site, and for the whole grid: the latest question whose reply said when other gateways' rows had settled, with that time.
    rows_settled: [Option<(u64, Instant)>; 2],
    /// The latest of those times that anything has waited for an answer from.
    pub awaited: Option<Instant>,
    /// When it last heard [`CatchingUp::Wait`], and any word at all.
    put_off: Option<Instant>,
    heard: Option<Instant>,
    /// Whether the last question has had a reply that would not do.
    is_spent: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Returner {
    Leased,
    Hold,
    /// Either of those, if it has lacked only a reading. Its area may never have stopped running, so with no leader it soon goes on.
    Unread,
    State,
}

/// One output's wait. If the answers stop again, more may be missed, so another takes its place.
#[derive(Clone, Copy, Debug)]
pub struct Return {
    question: u64,
    /// Its first answer and its latest.
    since: Instant,
    latest: Instant,
    until: Instant,
    /// How long those before it went on with no word of a leader. Without that, a link that flaps would keep an island out for ever.
    earlier: Duration,
    others: OthersRows,
    pub is_cleared: bool,
}

/// A wait for other gateways to take the rows that were saved before a question.
#[derive(Clone, Copy, Debug, Default)]
pub struct OthersRows {
    /// Since when this gateway has had its own.
    since: Option<Instant>,
    /// As [`Clearance::rows_settled`].
    settled: [Option<Instant>; 2],
}

impl Return {
    /// The output is in service. It then asks nothing, so what it has learned of the leader soon counts no more.
    pub fn ended(self, now: Instant) -> Option<Return> {
        (now < self.latest + ISLAND).then_some(Return { until: Instant::LONG_AGO, ..self })
    }
}

impl Clearance {
    /// The number of a question that is asked after now.
    pub fn question(&mut self) -> u64 {
        self.questions.fresh()
    }

    /// It changes whenever a leader has been heard from.
    pub fn last_met(&self) -> u64 {
        self.met
    }

    /// Whether the gateway has all that was saved before that question. If not, it goes on asking until then.
    pub fn has_met(&mut self, question: u64, host: NodeId, until: Instant) -> bool {
        if self.met < question {
            self.go_on_asking(host, until);
        }
        self.met >= question
    }

    /// The same for the other gateways' rows in an answer that is as of the time that it is `dated`. Only its own site counts, unless it has far rows.
    pub fn has_their_rows(
        &mut self,
        (question, wait): (u64, &mut OthersRows),
        (dated, has_far_rows): (Instant, bool),
        (host, until): (NodeId, Instant),
        now: Instant,
    ) -> bool {
        let known = self.rows_settled[usize::from(has_far_rows)].filter(|&(latest, _)| question <= latest);
        let settled = &mut wait.settled[usize::from(has_far_rows)];
        *settled = settled.or(known.map(|(_, at)| at));
        let since = *wait.since.get_or_insert(now);
        if settled.is_none() {
            self.go_on_asking(host, until);
        }
        self.awaited = self.awaited.max(*settled);
        // Else a stream of saves could keep it waiting for ever.
        settled.is_some_and(|at| at <= dated) || since + ISLAND <= now
    }

    fn go_on_asking(&mut self, host: NodeId, until: Instant) {
        self.wanted = Some((host, self.wanted.map_or(until, |(_, other)| other.max(until))));
    }

    /// For an output that has long lapsed, and is offered this answer. Returns true if the wait has only now ended.
    pub fn follow(&mut self, wait: &mut Option<Return>, grant: &Grant, kind: Returner, now: Instant) -> bool {
        let (host, until) = (NodeId::of(grant.host), grant.expires + LONG_LAPSE);
        let in_vain = wait.take_if(|wait| wait.until < now).filter(|wait| self.met < wait.question);
        let earlier = in_vain.map_or(Duration::ZERO, |wait| self.time_with_no_leader(&wait));
        let wait = wait.get_or_insert_with(|| Return {
            question: self.question(),
            since: now,
            latest: now,
            until,
            earlier,
            others: OthersRows::default(),
            is_cleared: false,
        });
        (wait.latest, wait.until) = (now, wait.until.max(until));
        let patience = if kind == Returner::Leased && self.heard >= Some(wait.since) { ISLAND } else { FORSAKEN };
        let is_an_island = match kind {
            Returner::Hold => false,
            Returner::State => wait.since + FOR_A_STATE <= now,
            _ => wait.since + FORSAKEN <= now && self.time_with_no_leader(wait) >= patience,
        };
        let needs_their_rows = grant.shares_rows && kind != Returner::State;
        let has_ended = !wait.is_cleared
            && (is_an_island
                || self.has_met(wait.question, host, until)
                    && (!needs_their_rows
                        || self.has_their_rows(
                            (wait.question, &mut wait.others),
                            (grant.answered, grant.shares_far_rows),
                            (host, until),
                            now,
                        )));
        wait.is_cleared |= has_ended;
        has_ended
    }

    fn time_with_no_leader(&self, wait: &Return) -> Duration {
        match self.put_off.filter(|&at| at >= wait.since) {
            Some(put_off) => wait.latest - put_off,
            None => wait.earlier + (wait.latest - wait.since),
        }
    }

    /// Returns true if some wait may have ended.
    pub fn hear(&mut self, from: NodeId, talk: CatchingUp, own: Option<&Assignment>, now: Instant) -> bool {
        if !self.asked.contains(&from) {
            return false;
        }
        self.heard = Some(now);
        match talk {
            CatchingUp::Wait => self.put_off = Some(now),
            CatchingUp::Reply(question, saved, rows, of_sites)
                if self.met < question && self.questions.was_asked(question) =>
            {
                let of_its_site = of_sites.iter().find(|(site, _)| own.is_some_and(|own| own.site == *site));
                for (known, rows) in self.rows_settled.iter_mut().zip([of_its_site.map_or(rows, |it| it.1), rows]) {
                    *known = rows.settled(now).map(|at| (question, at)).max(*known);
                }
                self.is_spent |= rows == Rows::Spreading;
                let Some((saved, own)) = saved.zip(own.filter(|own| !own.duties.is_empty())) else {
                    return self.meet(question);
                };
                // A controller that no longer has the gateway's site cannot speak for it.
                let Some(&(site, theirs)) = saved.iter().find(|&&(site, _)| site == own.site) else { return false };
                self.vouched = self.vouched.max((question, theirs.version));
                if self.has.is_as_current_as(theirs) {
                    return self.meet(question);
                }
                self.unmet.get_or_insert((question, site, theirs));
                (self.is_spent, self.put_off) = (true, Some(now));
            }
            _ => {}
        }
        false
    }

    /// The same.
    pub fn note_manifest(&mut self, in_force: Option<Summary>) -> bool {
        self.has = in_force.unwrap_or_default();
        let met = self.unmet.take_if(|&mut (.., theirs)| self.has.is_as_current_as(theirs));
        met.is_some_and(|(question, ..)| self.meet(question))
    }

    /// What was said of another site says nothing of this one.
    pub fn note_site(&mut self, own: SiteId) {
        if self.site.replace(own) != Some(own) {
            self.rows_settled[0] = self.rows_settled[1];
        }
        if self.unmet.take_if(|&mut (_, site, _)| site != own).is_some() {
            self.question();
        }
    }

    fn meet(&mut self, question: u64) -> bool {
        (self.met, self.repeats) = (question, 0);
        self.unmet.take_if(|&mut (earlier, ..)| earlier <= question);
        // Whatever still waits will say so again.
        self.wanted = None;
        true
    }

    /// A question that is repeated goes to every host. In a queue or a rest it goes to the first, and to one other in turn.
    pub fn advance(&mut self, hosts: &[Contact], out: &mut Outside) {
        self.wanted.take_if(|&mut (_, until)| until < out.now);
        let Some((first, _)) = self.wanted else {
            self.repeats = 0;
            return self.asked.clear();
        };
        let round_trip = out.links.round_trip(first);
        let gap = |repeats: u32| round_trip + ASKING_GAP * (1 + repeats / QUICK_REPEATS);
        if !out.has_come(self.questions.due(gap(self.repeats), &out.links)) {
            return;
        }
        if std::mem::take(&mut self.is_spent) {
            self.question();
        }
        let question = self.questions.ask(out.now);
        let others = hosts.iter().map(Contact::id).filter(|&host| self.repeats > 0 && host != first);
        let count = others.clone().count();
        let (skipped, most) = match out.links.queue() {
            Queue::None if out.links.rest() < ASKING_GAP => (0, count),
            _ => (self.repeats as usize % count.max(1), 1),
        };
        for host in std::iter::once(first).chain(others.skip(skipped).take(most)) {
            self.asked.insert(host);
            out.links.send(host, CatchingUp::Question(question).into());
        }
        self.repeats += 1;
        out.wake_by(self.questions.due(gap(self.repeats), &out.links));
    }
}
