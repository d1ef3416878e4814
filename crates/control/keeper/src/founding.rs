//! How keepers with no leader begin a new era from the best of their logs. A new cluster begins the same way.
//!
//! The keeper with the best log calls for pledges. To pledge, a keeper ends its incarnation and writes down the era's
//! number. The founder then asks once more. Those who answer both times as the same incarnation were all out of every
//! earlier era at one moment, and are so many that no earlier era can save anything again. `tests/model` checks this.
//! `intact` says when fewer will do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::kept::Series;
use poletop_plan::{NodeId, Revision};

use crate::clock::Source;
use crate::disk::AfterWrite;
use crate::ledger::{Incarnation, Seat, Tip};
use crate::log::Log;
use crate::wire::{Question, Report, Standing};
use crate::{Keeper, consensus};

/// How long to wait for a missing disk, when the controllers show that it may have more than the others.
pub const PATIENCE: Duration = Duration::from_secs(8);
/// How long to wait for the last keeper when the rest are enough.
const COURTESY: Duration = Duration::from_secs(1);
/// A pledge ends when its founder has been silent this long.
const PLEDGE_LASTS: Duration = Duration::from_secs(3);
/// Of the ledger that an era begins with.
const FOUNDING_TERM: u64 = 1;
/// Keepers cannot tell a backup from a disk that has been switched off. So an era skips this many places in the log for each
/// second since the disk was written, in case permits with those numbers were granted meanwhile.
const LEAP_PER_S: u64 = 4;
/// A calendar that is far out must not use the numbers up. This is about a hundredth of them.
const LONGEST_LEAP: Duration = Duration::from_secs(30 * 86_400);
/// Nor must one that is so at every start. No leap goes past this place, which leaves over half of them.
const END_OF_LEAPS: u64 = 400_000_000;

pub struct Founding {
    began: Instant,
    /// Zero while pledges are gathered, and random once they are being confirmed.
    pub round: u64,
    pledges: BTreeMap<NodeId, Report>,
    /// Pledged before the second round began, and not yet heard in it.
    unconfirmed: BTreeSet<NodeId>,
    confirmed: BTreeSet<NodeId>,
    /// The board's last question from before the second round. No later era had begun by then, so this log has all that was saved.
    question: Option<u64>,
}

impl Keeper {
    pub(crate) fn tick_founding(&mut self) {
        let pledged_at = self.outside.as_ref().and_then(|outside| outside.pledged_at);
        if let Some(founding) = &self.founding {
            if self.now - founding.began > PLEDGE_LASTS + self.stagger() || self.is_doomed() {
                self.step_out();
            } else if self.has_lost_a_pledge() {
                self.call_for_pledges();
            } else {
                self.advance_founding();
            }
        } else if pledged_at.is_some() {
            if !self.is_within(pledged_at.max(self.led_at), PLEDGE_LASTS) || self.has_lost_its_founder() {
                self.step_out();
            }
        } else if let Some(delay) = self.founding_delay() {
            // Counted from when it became possible. Otherwise a long outage would use up everyone's patience at once.
            if self.now - *self.could_found_since.get_or_insert(self.now) >= delay {
                self.call_for_pledges();
            }
            return;
        }
        self.could_found_since = None;
    }

    /// A keeper that pledged and then restarted has used up this era's number, and can pledge only to a later one.
    /// If its disk has forgotten that, it pledges again, but as an incarnation that cannot confirm its first pledge.
    fn has_lost_a_pledge(&self) -> bool {
        self.reports().any(|(keeper, report)| {
            let first = self.founding.as_ref().and_then(|founding| founding.pledges.get(&keeper));
            let has_pledged_twice = report.standing == (Standing::Pledged { founder: self.incarnation() })
                && first.is_some_and(|first| first.incarnation != report.incarnation);
            has_pledged_twice || report.standing.is_free() && report.promised >= self.promised
        })
    }

    /// Whether this founder has heard enough to know that it cannot succeed. Those pledged to it wait until it gives up.
    fn is_doomed(&self) -> bool {
        let will_not_count = |report: &Report| match report.standing {
            _ if report.tip > self.ledger().tip => true,
            Standing::Pledged { founder } => founder != self.incarnation() && report.promised >= self.promised,
            Standing::DiskFailed => true,
            _ => false,
        };
        let may_count = |keeper| !self.reports().any(|(it, report)| it == keeper && will_not_count(report));
        let is_vouched = |keeper| self.reports().any(|(it, report)| it == keeper && report.is_vouched);
        self.knows_of_a_leader()
            || self.has_an_abandoned_log()
            || !self.may_found(&self.ledger().seats, may_count, is_vouched)
    }

    /// Whether the founder's keeper has been heard as a later incarnation. An earlier one had promised less.
    fn has_lost_its_founder(&self) -> bool {
        let Some(outside) = &self.outside else { return false };
        let is_later =
            |report: &Report| Some(report.incarnation) != outside.offered_to && report.promised >= self.promised;
        self.reports().any(|(keeper, report)| Some(keeper) == outside.pledged_to && is_later(report))
    }

    /// How long to leave it to others, if this keeper could found an era now.
    ///
    /// Only progress depends on this. A pledge costs a member its vote, so none is asked for in vain.
    fn founding_delay(&self) -> Option<Duration> {
        if self.knows_of_a_leader() || self.has_an_abandoned_log() || self.has_a_disputed_log() {
            return None;
        }
        // An election goes by the seats that are applied, and a founding by all that the log holds.
        let (own, applied) = (self.report(self.me), &self.ledger().seats);
        let seats = if self.outside.is_some() { applied } else { &self.raft.store().remnant_seats(self.me) };
        let reports: BTreeMap<_, _> = self.reports().chain([(self.me, &own)]).collect();
        let is_pledged = |report: &&Report| matches!(report.standing, Standing::Pledged { .. });
        let is_free = |keeper| reports.get(&keeper).is_some_and(|report| report.standing.is_free());
        let is_possible = is_free(self.me)
            && seats.holder_of(self.me).is_some()
            && self.may_found(seats, |it| is_free(it) && reports[&it].tip <= own.tip, |it| reports[&it].is_vouched);
        // Amid a change of seats, a keeper's new incarnation has no vote in the old one's seat.
        let can_vote = |seat: &Seat| {
            let report = reports.get(&seat.keeper.id()).filter(|report| report.incarnation == seat.holder);
            report.is_some_and(|report| report.standing == Standing::Electing { stuck: false })
        };
        let is_in_hand =
            reports.values().any(is_pledged) || applied.can_elect(can_vote) || self.may_have_elected_another();
        if !is_possible || is_in_hand || self.is_dormant() || self.is_superseded() || self.waits_for_successors() {
            return None;
        }
        let is_all = seats.all().all(|seat| is_free(seat.keeper.id()));
        // One that has left, with the same log, will found nothing.
        let rank = |id, report: &Report| (report.tip, seats.holder_of(id).is_some(), id);
        let is_best = reports.iter().all(|(&id, report)| !is_free(id) || rank(id, report) <= rank(self.me, &own));
        Some(match (is_best, is_all) {
            (true, true) => Duration::ZERO,
            // A missing keeper may have the only copy of what the controllers have seen.
            (_, false) if self.lacks_what_was_seen() => PATIENCE + self.stagger(),
            (true, false) => COURTESY,
            (false, _) => self.stagger(),
        })
    }

    /// If so, to pledge would leave the winner with no majority. A candidate that has since ended its incarnation has not won.
    fn may_have_elected_another(&self) -> bool {
        let candidate = Incarnation(self.raft.raft.vote);
        let is_still_there = || self.reports().any(|(_, report)| report.incarnation == candidate);
        self.awaits_a_winner() && is_still_there()
    }

    /// So that rivals neither begin nor give up at the same moment.
    fn stagger(&self) -> Duration {
        Duration::from_millis(2_000 + self.incarnation().0 % 4_000)
    }

    fn call_for_pledges(&mut self) {
        let era = self.reports().map(|(_, report)| report.promised).fold(self.promised, u64::max).saturating_add(1);
        self.pledge(self.me, None, era, AfterWrite::Nothing);
        let (pledges, unconfirmed, confirmed) = Default::default();
        self.founding = Some(Founding { began: self.now, round: 0, pledges, unconfirmed, confirmed, question: None });
        self.has_news_of_the_others = true;
    }

    /// With no founder named, to its own new incarnation.
    fn pledge(&mut self, keeper: NodeId, founder: Option<Incarnation>, era: u64, after: AfterWrite) {
        self.step_out();
        let founder = founder.unwrap_or(self.incarnation());
        if let Some(outside) = &mut self.outside {
            (outside.offered_to, outside.pledged_at) = (Some(founder), Some(self.now));
            outside.pledged_to = Some(keeper);
        }
        self.promised = era;
        self.write_remnant(after);
    }

    /// True if the answer must wait for the disk.
    pub(crate) fn consider_pledge(&mut self, from: NodeId, question: Question, call: &Report) -> bool {
        let (founder, era) = (call.incarnation, call.promised);
        if let Some(outside) = self.outside.as_mut().filter(|outside| outside.offered_to == Some(founder)) {
            outside.pledged_at = outside.pledged_at.map(|_| self.now);
            return false;
        }
        // With a better log than the founder's, its pledge would not count, and would cost it its vote.
        let would_count = era > self.promised && self.tip() <= call.tip;
        let will_pledge =
            would_count && !self.has_leader() && !self.may_have_elected_another() && self.disk.failure.is_none();
        if will_pledge {
            self.pledge(from, Some(founder), era, AfterWrite::Answer { founder: from, question });
        }
        will_pledge
    }

    pub(crate) fn count_pledge(&mut self, from: NodeId, round: u64, report: &Report) {
        let (me, tip) = (self.incarnation(), self.ledger().tip);
        let Some(founding) = &mut self.founding else { return };
        let is_taken =
            founding.pledges.iter().any(|(&id, other)| id != from && other.incarnation == report.incarnation);
        if is_taken || [me, Incarnation(0)].contains(&report.incarnation) {
            return;
        }
        // One with a better log does not count. If it cannot be done without, it will be the next founder.
        if report.standing != (Standing::Pledged { founder: me }) || report.tip > tip {
            return;
        }
        // Every seat goes to one who pledged before the second round. A latecomer may have forgotten a later era since that began.
        if !founding.pledges.contains_key(&from) {
            founding.round = 0;
            founding.unconfirmed.clear();
            founding.confirmed.clear();
        }
        let is_same = founding.pledges.entry(from).or_insert_with(|| report.clone()).incarnation == report.incarnation;
        if is_same && round == founding.round && founding.unconfirmed.remove(&from) {
            founding.confirmed.insert(from);
        }
        self.advance_founding();
    }

    /// The reports with which others have pledged themselves to this founder.
    pub(crate) fn pledges(&self) -> impl Iterator<Item = (NodeId, &Report)> {
        self.founding.iter().flat_map(|founding| &founding.pledges).map(|(&keeper, report)| (keeper, report))
    }

    fn advance_founding(&mut self) {
        if self.has_an_abandoned_log() || self.has_a_disputed_log() {
            return;
        }
        let (Some(founding), Some(outside)) = (&self.founding, &self.outside) else { return };
        let are_enough = |counts: &dyn Fn(&NodeId) -> bool| {
            self.may_found(
                &outside.remnant.seats,
                |it| it == self.me || counts(&it),
                |it| founding.pledges[&it].is_vouched,
            )
        };
        let has_pledges = founding.round == 0 && are_enough(&|keeper| founding.pledges.contains_key(keeper));
        let is_confirmed = are_enough(&|keeper| founding.confirmed.contains(keeper));
        if let Some(founding) = self.founding.as_mut().filter(|_| has_pledges) {
            (founding.round, founding.question) = (self.random.u64(1..), self.desk.last_question());
            founding.unconfirmed = founding.pledges.keys().copied().collect();
            self.ask_around();
        } else if is_confirmed {
            self.found();
        }
    }

    /// Whether the ledger is sure to last. What a disk holds may not, nor may what an era begins with.
    pub(crate) fn is_committed(&self) -> bool {
        self.ledger().confirmed == self.ledger().revision || self.has_a_committed_log()
    }

    /// The same, for the entries that bring no revision too.
    pub(crate) fn has_a_committed_log(&self) -> bool {
        self.outside.is_none() && self.ledger().tip.term > FOUNDING_TERM
    }

    fn found(&mut self) {
        let own = self.report(self.me);
        let (Some(founding), Some(outside)) = (self.founding.take(), self.outside.take()) else { return };
        let (mut pledges, mut ledger) = (founding.pledges, outside.remnant);
        pledges.insert(self.me, own);

        // A clock that was kept in another era may be far from this one's.
        let is_useful = |report: &&Report| report.clock.0 != Source::Leader || report.tip.era == ledger.tip.era;
        let unseen =
            self.clock.settle(&pledges.values().filter(is_useful).map(|report| report.clock).collect::<Vec<_>>());
        let leap = if ledger.revision == Revision(0) { 0 } else { unseen.min(LONGEST_LEAP).as_secs() * LEAP_PER_S };
        let leap = leap.min(END_OF_LEAPS.saturating_sub(ledger.tip.index));

        // An absent keeper's seat goes to an incarnation that never was, which it replaces like any dead one.
        let mut holders: BTreeMap<_, _> = pledges.iter().map(|(&id, report)| (id, report.incarnation)).collect();
        for seat in ledger.seats.voters.iter_mut().chain(&mut ledger.seats.outgoing) {
            seat.holder = *holders.entry(seat.keeper.id()).or_insert_with(|| Incarnation::draw(&mut self.random));
        }
        let own_incarnation = self.incarnation();
        ledger.founder = own_incarnation;
        if ledger.custody.series == Series::default() {
            ledger.begin_a_series();
        }
        ledger.tip = Tip { era: self.promised, term: FOUNDING_TERM, index: ledger.tip.index + 1 + leap };
        self.raft = consensus::member(ledger.founder, Log::new(ledger));
        // The pledges stand for the votes: nobody else has this era's log, so nobody else can stand.
        self.raft.raft.become_candidate();
        self.raft.raft.become_leader();
        // They all need the snapshot, and Raft would spend a round trip on finding that out.
        for pledge in pledges.values().filter(|pledge| pledge.incarnation != own_incarnation) {
            if let Some(progress) = self.raft.raft.mut_prs().get_mut(pledge.incarnation.0) {
                (progress.next_idx, progress.recent_active) = (1, true);
            }
        }
        self.raft.raft.bcast_append();
        self.disk.compact_next();
        self.desk.forget_plan();
        self.notice_leadership();
        if let Some(question) = founding.question.filter(|_| !self.lacks_what_was_seen()) {
            self.begin_vouching(question);
        }
    }
}
