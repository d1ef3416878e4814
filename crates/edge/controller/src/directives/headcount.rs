//! Asks the gateways whether a subject is in force, for an operator who is waiting. Nothing here runs while nobody is.
//!
//! Each level asks the first of those below it, and the next in turn about the gateways that have not confirmed. Both ends of a link
//! have the slices, so an answer need not name its gateways, and takes five bytes for each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_plan::directive::{Confirmation, FromTheField, Headcount};
use poletop_plan::{NodeId, SealedSlice};
use poletop_protocol::Message;
use poletop_protocol::directives::{Directives, HeadcountTalk, Tally};
use poletop_protocol::link::Sender;

use super::has_lost_its_depots;
use crate::outside::Outside;
use crate::stock::{Stock, first_stops};
use crate::{Action, Instant};

/// How often news is passed up, and how often those that have not confirmed are asked again.
const REPORT_GAP: Duration = Duration::from_millis(100);
const ASK_GAP: Duration = Duration::from_millis(400);
/// How long each depot or host is left to answer before the next is asked too. A gateway that has answered is asked again this seldom.
const PATIENCE: Duration = Duration::from_secs(1);
const MOST_AT_ONCE: usize = 256;

/// Whom a count asks: depots, hosts or gateways.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Level {
    Grid,
    Area,
    Sites,
}

/// Each goes by who asked for it. One board may be at every level.
#[derive(Default)]
pub struct Headcounts {
    counts: BTreeMap<(Headcount, Level, NodeId), Count>,
    /// When each peer was last asked. Several depots may want the same of a host.
    asked: BTreeMap<(Headcount, Level), BTreeMap<NodeId, Instant>>,
}

struct Count {
    began: Instant,
    next_turn: Instant,
    /// Every gateway that it is about.
    confirmations: BTreeMap<NodeId, Option<Confirmation>>,
    /// Those whose confirmations have changed since they were last passed up.
    news: BTreeSet<NodeId>,
    /// Whether the asker has asked again, and so may have missed a tally.
    is_asked_again: bool,
    /// For [`Level::Sites`]: the gateways that the depot last asked for.
    wanted: BTreeSet<NodeId>,
    branches: BTreeMap<NodeId, Branch>,
}

/// The gateways that one peer can answer for, each with its place among those that can.
type Branch = BTreeMap<NodeId, u8>;

fn digest<'a>(gateways: impl Iterator<Item = &'a NodeId>) -> u64 {
    gateways.fold(0, |sum, gateway| sum.wrapping_add(gateway.0))
}

impl Headcounts {
    pub fn begin(&mut self, headcount: Headcount, directives: &Directives, stock: &Stock, out: &Outside) {
        self.open((headcount, Level::Grid, out.me), Vec::new(), directives, stock, out);
    }

    pub fn hear(
        &mut self,
        sender: Sender,
        talk: HeadcountTalk,
        directives: &Directives,
        stock: &Stock,
        out: &mut Outside,
    ) {
        let from = sender.id;
        match (talk, sender.is_gateway) {
            (HeadcountTalk::AskArea(it), false) if from == out.me || stock.sources.keepers().contains(&from) => {
                self.open((it, Level::Area, from), Vec::new(), directives, stock, out);
            }
            // It may be a new keeper, which this controller's slice does not name yet.
            (HeadcountTalk::AskArea(_), false) => {}
            (HeadcountTalk::AskSites(it, wanted), false) => {
                self.open((it, Level::Sites, from), wanted, directives, stock, out)
            }
            (HeadcountTalk::Gateway(it, confirmation), true) => {
                self.at(it, Level::Sites).for_each(|count| count.note(from, confirmation.clone()));
            }
            (HeadcountTalk::Sites(it, tally), false) => {
                self.at(it, Level::Area).for_each(|count| count.take(from, &tally))
            }
            (HeadcountTalk::Area(it, tally), false) => {
                self.at(it, Level::Grid).for_each(|count| count.take(from, &tally))
            }
            _ => out.counters.forged += 1,
        }
    }

    fn at(&mut self, headcount: Headcount, level: Level) -> impl Iterator<Item = &mut Count> {
        self.counts
            .range_mut((headcount, level, NodeId(0))..=(headcount, level, NodeId(u64::MAX)))
            .map(|(_, count)| count)
    }

    fn open(
        &mut self,
        key: (Headcount, Level, NodeId),
        wanted: Vec<NodeId>,
        directives: &Directives,
        stock: &Stock,
        out: &Outside,
    ) {
        if let Some(count) = self.counts.get_mut(&key) {
            count.is_asked_again = true;
            count.want(wanted);
        } else if self.counts.len() < MOST_AT_ONCE {
            let mut count = Count::new(branches(key, directives, stock, out.me), out.now);
            count.want(wanted);
            for (&gateway, known) in self.at(key.0, key.1).flat_map(|it| &it.confirmations) {
                if let Some(confirmation) = known {
                    count.note(gateway, confirmation.clone());
                }
            }
            self.counts.extend((!count.branches.is_empty()).then_some((key, count)));
        }
    }

    pub fn advance(&mut self, directives: &Directives, out: &mut Outside) {
        self.counts.retain(|_, count| out.now - count.began < Headcount::LENGTH);
        self.asked.retain(|&(it, level), _| self.counts.keys().any(|key| (key.0, key.1) == (it, level)));
        for (&(headcount, level, asker), count) in &mut self.counts {
            if count.next_turn <= out.now {
                count.next_turn = out.now + REPORT_GAP;
                count.ask((headcount, level), self.asked.entry((headcount, level)).or_default(), directives, out);
                count.report(headcount, level, asker, out);
            }
            out.wake_by(count.next_turn);
        }
    }
}

/// The sites that a controller answers to the keepers for: a depot's area, or those that a pole hosts.
fn counted_by(node: NodeId, stock: &Stock) -> Vec<&SealedSlice> {
    let area = Vec::from_iter(stock.current().filter(|slice| first_stops(&slice.label).contains(&node)));
    if area.is_empty() { stock.current().filter(|slice| slice.label.hosts.contains(&node)).collect() } else { area }
}

/// Whom to ask, and for which gateways.
fn branches(
    (headcount, level, asker): (Headcount, Level, NodeId),
    directives: &Directives,
    stock: &Stock,
    me: NodeId,
) -> BTreeMap<NodeId, Branch> {
    let pieces = directives.pieces_of(headcount.subject);
    let is_for_all = pieces.clone().any(|piece| piece.gateways().is_none());
    let named = BTreeSet::from_iter(pieces.filter_map(|piece| piece.gateways()).flatten());
    let slices: Vec<&SealedSlice> = match level {
        Level::Grid => stock.published().collect(),
        Level::Area => counted_by(me, stock),
        Level::Sites => counted_by(asker, stock),
    };
    let silent = directives.silent_peers().collect();
    let depots = BTreeSet::from_iter(slices.iter().flat_map(|slice| first_stops(&slice.label)));
    let mut branches = BTreeMap::<NodeId, Branch>::new();
    for SealedSlice { label, gateways, .. } in slices {
        let in_turn = if level == Level::Grid { first_stops(label) } else { &label.hosts };
        let poles = label
            .hosts
            .iter()
            .filter(|host| level == Level::Grid && has_lost_its_depots(label, &silent) && !depots.contains(host));
        for &gateway in gateways.iter().filter(|gateway| is_for_all || named.contains(gateway)) {
            for (&node, turn) in in_turn
                .iter()
                .zip(0..u8::MAX)
                .chain(poles.clone().zip(0..u8::MAX))
                .filter(|&(&node, _)| level != Level::Sites || node == me)
            {
                let asked = if level == Level::Sites { gateway } else { node };
                branches.entry(asked).or_default().insert(gateway, turn);
            }
        }
    }
    branches
}

impl Count {
    fn new(branches: BTreeMap<NodeId, Branch>, now: Instant) -> Count {
        let confirmations = branches.values().flat_map(Branch::keys).map(|&it| (it, None)).collect();
        let (news, wanted) = (BTreeSet::new(), BTreeSet::new());
        Count { began: now, next_turn: now, confirmations, news, is_asked_again: false, wanted, branches }
    }

    fn want(&mut self, gateways: Vec<NodeId>) {
        self.wanted = gateways.into_iter().filter(|it| self.confirmations.contains_key(it)).collect();
    }

    /// A settled confirmation is final, since several branches may bring the same gateway's, of different ages.
    fn note(&mut self, gateway: NodeId, confirmation: Confirmation) {
        let is_news = |known: &&mut Option<Confirmation>| {
            known.as_ref().is_none_or(|known| !known.is_settled() && *known != confirmation)
        };
        if let Some(known) = self.confirmations.get_mut(&gateway).filter(is_news) {
            *known = Some(confirmation);
            self.news.insert(gateway);
        }
    }

    fn take(&mut self, from: NodeId, tally: &Tally) {
        let Some(branch) = self.branches.get(&from).filter(|it| digest(it.keys()) == tally.list) else {
            return;
        };
        for ((gateway, roll), place) in Vec::from_iter(branch.keys().copied()).into_iter().zip(&tally.rolls).zip(0..) {
            if let Some(ports) = *roll {
                self.note(
                    gateway,
                    Confirmation { ports, others: tally.others.get(&place).cloned().unwrap_or_default() },
                );
            }
        }
    }

    /// A branch that lacks a piece would answer for too few devices, so it is asked only once it has them all.
    fn ask(
        &self,
        (headcount, level): (Headcount, Level),
        asked: &mut BTreeMap<NodeId, Instant>,
        directives: &Directives,
        out: &mut Outside,
    ) {
        let (age, queueing) = (out.now - self.began, out.links.queueing());
        let is_due = |gateway: &NodeId, place: u8| match &self.confirmations[gateway] {
            Some(answer) if answer.is_settled() => false,
            _ if level == Level::Sites => self.wanted.contains(gateway),
            // It waits only for its equipment, unless the first host has died since.
            Some(_) => place == 0 || age >= PATIENCE * (u32::from(place) + 1),
            None => age >= PATIENCE * place.into(),
        };
        for (&peer, branch) in &self.branches {
            let has_answered = level == Level::Sites && self.confirmations[&peer].is_some();
            let gap = if has_answered { PATIENCE } else { ASK_GAP } + queueing;
            if asked.get(&peer).is_some_and(|&at| out.now - at < gap) || directives.owes(peer, headcount.subject) {
                continue;
            }
            let mut due = branch.iter().filter(|&(it, &place)| is_due(it, place)).map(|(&it, _)| it).peekable();
            if due.peek().is_some() {
                let question = match level {
                    Level::Grid => HeadcountTalk::AskArea(headcount),
                    Level::Area => HeadcountTalk::AskSites(headcount, due.collect()),
                    Level::Sites => HeadcountTalk::AskGateway(headcount),
                };
                asked.insert(peer, out.now);
                out.links.send(peer, Message::Headcount(question));
            }
        }
    }

    fn report(&mut self, headcount: Headcount, level: Level, asker: NodeId, out: &mut Outside) {
        let (news, is_asked_again) = (std::mem::take(&mut self.news), std::mem::take(&mut self.is_asked_again));
        match level {
            _ if news.is_empty() && !is_asked_again => {}
            Level::Grid => {
                let news = news.into_iter().filter_map(|it| Some((it, self.confirmations[&it].clone()?))).collect();
                out.actions.push_back(Action::FromTheField(FromTheField::Confirmations(headcount, news)));
            }
            Level::Area => out.links.send(asker, Message::Headcount(HeadcountTalk::Area(headcount, self.tally()))),
            Level::Sites => out.links.send(asker, Message::Headcount(HeadcountTalk::Sites(headcount, self.tally()))),
        }
    }

    fn tally(&self) -> Tally {
        let answers = (0..).zip(self.confirmations.values()).filter_map(|(place, it)| Some((place, it.as_ref()?)));
        Tally {
            list: digest(self.confirmations.keys()),
            rolls: self.confirmations.values().map(|it| it.as_ref().map(|it| it.ports)).collect(),
            others: answers
                .filter(|(_, it)| !it.others.is_empty())
                .map(|(place, it)| (place, it.others.clone()))
                .collect(),
        }
    }
}
