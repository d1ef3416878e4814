//! How keepers choose between two logs that have diverged.
//!
//! Tips order the logs of one history. Keepers that lose every disk, or go back a release, begin another, and use its eras
//! again. A disk that was away meanwhile may then have the greatest tip, and lack all that has been saved since.
//!
//! Within one history, a log has every change that any log with no greater tip knows to be saved. So each report names the
//! last such change. A keeper that finds its log to be *abandoned* offers it to no founding, and counts as an empty disk.

use std::collections::BTreeMap;

use poletop_plan::{NodeId, Revision};
use serde::{Deserialize, Serialize};

use crate::ledger::{Incarnation, Ledger, Tip};
use crate::{Keeper, Record};

/// The last record of a log that is known to be committed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LastSaved {
    revision: Revision,
    unix_s: u64,
    /// The last revision of that log, committed or not.
    log_ends: Revision,
    /// Whether that log has no seat for the keeper that is told of it.
    excludes_you: bool,
    founder: Incarnation,
    backing: Backing,
}

/// How many of a log's own keepers are known to have its history.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Backing {
    TooFew,
    /// It depends on some that are not heard.
    Awaited,
    Majority,
}

impl LastSaved {
    /// How many signs there are that it is of a later history than this ledger.
    ///
    /// A history begins above every revision that it hears of, at a later date, and without the keepers that had left. But it may
    /// have heard of too few, a calendar may be wrong, and any one disk may be the old one. So one sign is not enough.
    fn signs_against(self, own: &Ledger) -> u32 {
        let is_later = self.is_later_than(own);
        [self.revision > end_of(own), is_later, is_later && self.is_decisive()].map(u32::from).iter().sum()
    }

    /// Whether it speaks for more than one disk.
    fn is_decisive(self) -> bool {
        self.excludes_you || self.backing == Backing::Majority
    }

    /// Whether it is of this ledger's history, from since that was last restored.
    fn backs(self, own: &Ledger) -> bool {
        let is_it = |line: &Record| (line.revision, line.unix_s) == (self.revision.0, self.unix_s);
        self.founder == own.founder
            || own.lines().rfind(|it| is_it(it) || it.restored_revision().is_some()).is_some_and(is_it)
    }

    /// By the calendars. Within one history, that is never so of a log with no greater tip.
    fn is_later_than(self, own: &Ledger) -> bool {
        let end = end_of(own);
        let may_be_archived = self.revision < own.history_begins() && self.log_ends <= end;
        !may_be_archived && own.lines().rev().all(|it| it.unix_s < self.unix_s || it.revision > end.0)
    }
}

/// The record of a loss adds nothing to a log, until an operator has saved something after it.
fn end_of(ledger: &Ledger) -> Revision {
    let mut since = ledger.lines().rev().take_while(|line| line.revision > ledger.kept().0);
    if since.all(|line| line.operator.is_empty()) { ledger.kept() } else { ledger.revision }
}

impl Keeper {
    /// A thief could pose as one successor, so none gives more than one sign.
    fn is_shown_to_be_abandoned(&self, others: impl Iterator<Item = (NodeId, Option<LastSaved>)>) -> bool {
        let most = |keeper| if self.knows(keeper) { u32::MAX } else { self.successors().contains(&keeper).into() };
        let each_once = BTreeMap::from_iter(others.filter_map(|(keeper, saved)| Some((keeper, saved?))));
        let signs =
            each_once.iter().map(|(&keeper, saved)| (keeper, saved.signs_against(self.ledger()).min(most(keeper))));
        match Vec::from_iter(signs.filter(|&(_, signs)| signs > 0))[..] {
            [] | [(_, 1)] => false,
            [(only, _)] => each_once[&only].is_decisive() || self.stands_alone_against(only),
            _ => true,
        }
    }

    /// One disk must not outweigh two. It could be a spare's, on which a restore was rehearsed.
    fn stands_alone_against(&self, keeper: NodeId) -> bool {
        let mut others = self.reports().filter(|&(other, _)| other != keeper && self.knows(other)).peekable();
        others.peek().is_some() && others.all(|(_, report)| report.tip == Tip::default())
    }

    /// Whether the keepers have gone on from another log than the one on this keeper's disk.
    pub(crate) fn has_an_abandoned_log(&self) -> bool {
        let Some(own) = self.outside.as_ref().map(|outside| &outside.remnant) else { return false };
        let lesser = self.reports().chain(self.pledges()).filter(|(_, report)| report.tip <= own.tip);
        self.is_shown_to_be_abandoned(lesser.map(|(keeper, report)| (keeper, report.last_saved)))
    }

    /// Whether a keeper has a later history, and waits to hear if that is the one which most of its keepers have. Until then its log
    /// must not be replaced.
    pub(crate) fn is_disputed_by(&self, saved: Option<LastSaved>) -> bool {
        saved.is_some_and(|it| it.backing == Backing::Awaited && it.is_later_than(self.ledger()))
    }

    pub(crate) fn has_a_disputed_log(&self) -> bool {
        let mut lesser =
            self.reports().filter(|&(keeper, report)| report.tip <= self.ledger().tip && self.knows(keeper));
        lesser.any(|(_, report)| self.is_disputed_by(report.last_saved))
    }

    /// The keeper that is told of it has no say.
    fn backing(&self, towards: NodeId) -> Backing {
        let own = self.ledger();
        let backs = |keeper| match self.reports().find(|&(it, _)| it == keeper) {
            _ if keeper == self.me || keeper == towards => Some(keeper == self.me),
            heard => heard.map(|(_, report)| report.last_saved.is_some_and(|saved| saved.backs(own))),
        };
        match [false, true].map(|unheard| own.seats.can_elect(|seat| backs(seat.keeper.id()).unwrap_or(unheard))) {
            [true, _] => Backing::Majority,
            [_, true] => Backing::Awaited,
            _ => Backing::TooFew,
        }
    }

    /// Old disks may have been enough to found an era by themselves. Its snapshot must not replace an applicant's log.
    pub(crate) fn leads_an_abandoned_log(&self) -> bool {
        let applicants = self.peers.iter().filter_map(|(&id, peer)| Some((id, peer.applicant.as_ref()?.last_saved)));
        self.is_shown_to_be_abandoned(
            self.reports().map(|(keeper, report)| (keeper, report.last_saved)).chain(applicants),
        )
    }

    /// Only a keeper with no leader has any need to tell it.
    pub(crate) fn last_saved(&self, towards: NodeId) -> Option<LastSaved> {
        let own = Some(self.ledger()).filter(|_| !self.has_leader() && !self.has_an_abandoned_log())?;
        let log_ends = end_of(own);
        let line = own.lines().rfind(|line| Revision(line.revision) <= own.confirmed.min(log_ends))?;
        let excludes_you = own.seats.holder_of(towards).is_none();
        let (revision, founder, backing) = (Revision(line.revision), own.founder, self.backing(towards));
        Some(LastSaved { revision, unix_s: line.unix_s, log_ends, excludes_you, founder, backing })
    }
}
