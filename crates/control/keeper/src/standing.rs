//! How keepers with no leader learn how the others stand. Seating and founding both go by these reports.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_plan::{Contact, NodeId};

use crate::Keeper;
use crate::ledger::{Incarnation, Seat, Tip};
use crate::seating::Outside;
use crate::wire::{Body, Question, Report, Standing};

pub const ASK_EVERY: Duration = Duration::from_millis(500);
/// Longer than elections take, even on mesh radio.
const STUCK_AFTER: Duration = Duration::from_secs(20);
/// A keeper that has not been heard for this long is taken to be away.
pub const SILENCE: Duration = Duration::from_secs(2);

/// All that could make an answer to an ask worth giving again at once.
#[derive(PartialEq)]
pub struct Answered {
    /// Who asked, and in which round.
    to: (Incarnation, u64),
    with: (Incarnation, Standing, Tip, u64),
}

impl Keeper {
    /// All who may be keepers, for all that this one knows.
    pub(crate) fn circle(&self) -> BTreeSet<NodeId> {
        self.ledger().everyone().map(Contact::id).chain(self.rumoured.iter().copied()).collect()
    }

    pub(crate) fn has_leader(&self) -> bool {
        self.is_leader() || self.is_within(self.led_at, SILENCE)
    }

    pub(crate) fn standing(&self, towards: NodeId) -> Standing {
        let ledger = self.ledger();
        match &self.outside {
            _ if self.disk.failure.is_some() => Standing::DiskFailed,
            _ if self.is_leader() => Standing::Leading {
                founder: ledger.founder,
                wanted: ledger.everyone().any(|keeper| keeper.id() == towards),
                holder: ledger.seats.holder_of(towards),
            },
            _ if self.has_leader() => Standing::Following,
            None => Standing::Electing {
                stuck: self.now - self.outnumbered_at.max(self.content_at) >= STUCK_AFTER || !self.could_be_elected(),
            },
            Some(Outside { offered_to: Some(founder), pledged_at: Some(_), .. }) => {
                Standing::Pledged { founder: *founder }
            }
            Some(_) => Standing::Outside,
        }
    }

    /// By its own seats. Those of a keeper with a longer log may be newer, and promise an election that cannot happen.
    pub(crate) fn could_be_elected(&self) -> bool {
        self.ledger().seats.can_elect(|seat| !self.is_vacant(seat))
    }

    /// Whether the seat's keeper has been heard as another incarnation. While the holder is heard too, that may be an
    /// earlier one, whose report was held up.
    pub(crate) fn is_vacant(&self, seat: &Seat) -> bool {
        let peer = self.peers.get(&seat.keeper.id());
        !peer.is_some_and(|peer| peer.speaks_as == Some(seat.holder) && self.is_within(peer.active_at, SILENCE / 2))
            && self.reports().any(|(keeper, report)| keeper == seat.keeper.id() && report.incarnation != seat.holder)
    }

    /// The end of its log, committed or not. One that has been abandoned is no better than none.
    pub(crate) fn tip(&self) -> Tip {
        if self.has_an_abandoned_log() {
            return Tip::default();
        }
        self.outside.as_ref().map_or(self.raft.store().tip(), |outside| outside.remnant.tip)
    }

    pub(crate) fn report(&self, towards: NodeId) -> Report {
        Report {
            incarnation: self.incarnation(),
            standing: self.standing(towards),
            tip: self.tip(),
            last_saved: self.last_saved(towards),
            promised: self.promised,
            is_vouched: self.is_vouched_for(),
            kept: self.ledger().kept(),
            rumoured: self.rumoured.clone(),
            clock: (self.clock.source, self.clock.time),
            models: self.outside.as_ref().map(|outside| outside.remnant.content.model_hashes()).unwrap_or_default(),
        }
    }

    pub(crate) fn report_to(&mut self, to: NodeId, question: Option<Question>) {
        self.send(to, Body::Report { question, report: self.report(to) });
    }

    /// The reports that are recent enough to act on.
    pub(crate) fn reports(&self) -> impl Iterator<Item = (NodeId, &Report)> {
        let recent = self.peers.iter().filter_map(|(&id, peer)| Some((id, peer.report.as_ref()?)));
        recent.filter(|(_, (at, _))| self.now - *at < SILENCE).map(|(id, (_, report))| (id, report))
    }

    pub(crate) fn knows_of_a_leader(&self) -> bool {
        let is_led = |report: &Report| matches!(report.standing, Standing::Leading { .. } | Standing::Following);
        self.has_leader() || self.reports().any(|(_, report)| is_led(report))
    }

    pub(crate) fn tick_asking(&mut self) {
        if self.has_leader() || self.is_dormant() {
            self.content_at = self.now;
        }
        self.vouched_at = self.vouched_at.filter(|_| !self.has_leader());
        let is_heard = |keeper| keeper == self.me || self.reports().any(|(it, _)| it == keeper);
        if !self.ledger().seats.can_elect(|seat| is_heard(seat.keeper.id())) {
            self.outnumbered_at = self.now;
        }
        if self.now < self.next_ask {
            return;
        }
        if self.is_leader() {
            self.next_ask = self.now + 2 * ASK_EVERY;
            self.call_the_silent();
            self.ask(self.successors());
        } else if !self.has_leader() && !self.is_dormant() && !self.awaits_its_founder() {
            self.ask_around();
        }
    }

    /// It could do nothing with the others' answers, and they would crowd the founder's link.
    fn awaits_its_founder(&self) -> bool {
        let founder = self.outside.as_ref().and_then(|outside| outside.pledged_to);
        founder.is_some_and(|founder| founder != self.me && self.hears(founder))
    }

    pub(crate) fn ask_around(&mut self) {
        self.next_ask = self.now + ASK_EVERY;
        // A leader that has called may be a keeper that this one's disk does not know of.
        let leaders = self.reports().filter(|(_, report)| matches!(report.standing, Standing::Leading { .. }));
        self.ask(leaders.map(|(leader, _)| leader).chain(self.circle()).collect());
    }

    fn ask(&mut self, keepers: BTreeSet<NodeId>) {
        let round = self.founding.as_ref().map_or(0, |founding| founding.round);
        let me = self.me;
        for to in keepers.into_iter().filter(|&keeper| keeper != me) {
            self.send(to, Body::Ask { question: Question { round }, report: self.report(to) });
        }
    }

    /// A controller that has just been made a keeper, or has lost its disk since, does not know to ask. Nor may one that is
    /// leaving, and it may have the only archive.
    fn call_the_silent(&mut self) {
        let mut called = BTreeSet::new();
        for keeper in self.ledger().everyone().map(Contact::id).filter(|&it| called.insert(it)).collect::<Vec<_>>() {
            if keeper != self.me && !self.is_active(keeper) {
                self.report_to(keeper, None);
            }
        }
    }

    pub(crate) fn is_active(&self, keeper: NodeId) -> bool {
        let holder = self.ledger().seats.holder_of(keeper);
        self.peers.get(&keeper).is_some_and(|peer| peer.speaks_as == holder && self.is_within(peer.active_at, SILENCE))
    }

    pub(crate) fn receive_ask(&mut self, from: NodeId, question: Question, report: Report) {
        let calls_for_pledge = report.standing == Standing::Pledged { founder: report.incarnation };
        self.peers.entry(from).or_default().report = Some((self.now, report.clone()));
        self.has_news_of_the_others = true;
        if calls_for_pledge && self.consider_pledge(from, question, &report) {
            return;
        }
        let is_needed = !self.knows_of_a_leader();
        if let Some(outside) = self.outside.as_mut().filter(|_| is_needed) {
            outside.needed_at = Some(self.now);
        }
        // The transport keeps asks while a keeper is down. Answering each of them would fill a pole's link, just when
        // that may have the only copy of some slices to send.
        let (own, peer) = (self.report(from), self.peers.entry(from).or_default());
        let answered = Answered {
            to: (report.incarnation, question.round),
            with: (own.incarnation, own.standing, own.tip, own.promised),
        };
        let last = &mut peer.answered[usize::from(peer.was_relayed)];
        if last.as_ref().is_none_or(|(at, last)| *last != answered || self.now - *at >= ASK_EVERY / 2) {
            *last = Some((self.now, answered));
            self.tell_of_own_stops(from);
            self.report_to(from, Some(question));
        }
    }

    pub(crate) fn receive_report(&mut self, from: NodeId, question: Option<Question>, report: Report) {
        if let Standing::Leading { founder, wanted, holder } = report.standing {
            self.apply_for_seat(from, founder, wanted, holder);
        }
        if let Some(Question { round }) = question {
            self.count_pledge(from, round, &report);
        }
        self.peers.entry(from).or_default().report = Some((self.now, report));
        self.has_news_of_the_others = true;
    }
}
