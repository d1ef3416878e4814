//! An administrator's word that a keeper's disk was not put back from a copy.
//!
//! A keeper cannot tell that by itself, so a new era needs one keeper more than a majority. With that word for each, a majority
//! is enough: it meets every other majority in a disk that has forgotten nothing. The word is given to each keeper directly, so no
//! keeper can give it for another, and it ends with the process, so it never covers a disk that has been changed since.

use std::time::Duration;

use poletop_plan::NodeId;

use crate::Keeper;
use crate::ledger::{Seats, Tip};
use crate::wire::{Report, Standing};

/// The word is for the founding that is needed now.
const WORD_LASTS: Duration = Duration::from_secs(60);
/// Keepers that are all starting have had time to meet by then.
const LEADERLESS_FOR: Duration = Duration::from_secs(3);

impl Keeper {
    /// Takes the word for this keeper's disk, or says why that will not do.
    pub fn vouch_for_disk(&mut self) -> Result<(), String> {
        let name = &self.name;
        if self.has_leader() {
            return Ok(());
        } else if let Some((why, _)) = &self.disk.failure {
            return Err(format!("{name} cannot write to its disk: {why}"));
        } else if self.tip() == Tip::default() {
            return Err(format!(
                "the disk of {name} is empty, or is from before a restore, so it may lack what was saved"
            ));
        }
        self.vouched_at = Some(self.now);
        Ok(())
    }

    pub(crate) fn is_vouched_for(&self) -> bool {
        self.is_within(self.vouched_at, WORD_LASTS) && self.tip() != Tip::default()
    }

    /// Whether an era may begin from this keeper's log, with those who are `present`. `is_vouched` need not know of this keeper.
    ///
    /// A controller that has seen more than that log shows the word to be wrong, and the others' disks to be needed.
    pub(crate) fn may_found(
        &self,
        seats: &Seats,
        present: impl Fn(NodeId) -> bool,
        is_vouched: impl Fn(NodeId) -> bool,
    ) -> bool {
        let is_vouched = |keeper| if keeper == self.me { self.is_vouched_for() } else { is_vouched(keeper) };
        seats.can_found(&present)
            || !seats.voters.is_empty()
                && !self.lacks_more_than_its_log()
                && seats.can_elect(|seat| present(seat.keeper.id()) && is_vouched(seat.keeper.id()))
    }

    /// A member's log may go on beyond its ledger, so that is judged only once it has stepped out.
    fn lacks_more_than_its_log(&self) -> bool {
        self.outside.is_some() && self.lacks_what_was_seen()
    }

    /// For `status`, while only that word, or another board, can bring a leader.
    pub(crate) fn way_out(&self) -> Option<String> {
        if self.knows_of_a_leader() || self.now - self.content_at < LEADERLESS_FOR {
            return None;
        }
        let (own, seats) = (self.report(self.me), &self.ledger().seats);
        let all = || self.reports().chain([(self.me, &own)]);
        let is = |keeper: NodeId, test: fn(&Report) -> bool| all().any(|(it, report)| it == keeper && test(report));
        let is_sound = |keeper| is(keeper, |it| it.standing != Standing::DiskFailed && it.tip != Tip::default());
        let can_vote = |keeper| is(keeper, |it| it.standing == Standing::Electing { stuck: false });
        if seats.can_found(|keeper| is(keeper, |it| it.standing != Standing::DiskFailed))
            || seats.can_elect(|seat| can_vote(seat.keeper.id()))
            || !seats.can_elect(|seat| is_sound(seat.keeper.id()))
            || all().any(|(_, report)| report.tip > own.tip)
        {
            return None;
        }
        let sound = seats.newest().filter(|seat| is_sound(seat.keeper.id()));
        let names = Vec::from_iter(sound.map(|seat| &*seat.keeper.name)).join(",");
        Some(match self.lacks_more_than_its_log() {
            true => format!(
                "a controller has seen revision {}, which none of the keepers {names} has. One of their disks is old, so another keeper must return.",
                self.seen.0
            ),
            false => format!(
                "too few keepers are up to choose a leader by themselves, since one has restarted.\n\
                 If none of their disks was put back from a copy, run `poletop keeper recover --disks-intact {names}`."
            ),
        })
    }
}
