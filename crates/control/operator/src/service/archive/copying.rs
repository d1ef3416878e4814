//! Fills the gaps in a keeper's archive from the other keepers' archives, newest records first.
//!
//! It asks one keeper, and asks again as soon as records come. If none come, it asks the next. Silence proves nothing, so
//! the records are taken to be lost only when every other keeper has said that it has none of them. Until then the keeper
//! is shown as recovering, and an operator who replaces disks in turn knows to wait. It goes on asking even then, since a
//! restore may bring them back.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use poletop_plan::NodeId;

use super::Gaps;
use super::messages::{MOST_GAPS, Message};

/// The wait doubles after each round of the keepers that has brought nothing, since an answer may be slow to cross a link.
const FIRST_WAIT: Duration = Duration::from_secs(1);
const LONGEST_WAIT: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct Copying {
    gaps: Gaps,
    /// Since the gaps last changed: how many questions were sent, and who has said that it has none of the records.
    asked: usize,
    have_none: BTreeSet<NodeId>,
    /// Counts through the other keepers.
    turn: usize,
    asks_at: Option<Instant>,
}

impl Copying {
    /// The question to send now, if one is due.
    pub fn ask(&mut self, now: Instant, gaps: Gaps, others: impl FnOnce() -> Vec<NodeId>) -> Option<(NodeId, Message)> {
        if gaps != self.gaps {
            *self = Copying { gaps, turn: self.turn, ..Copying::default() };
        }
        if self.gaps.is_empty() || self.asks_at.is_some_and(|at| now < at) {
            return None;
        }
        let others = others();
        let rounds = self.asked.checked_div(others.len())?.min(8) as u32;
        self.asks_at = Some(now + (FIRST_WAIT * 2u32.pow(rounds)).min(LONGEST_WAIT));
        self.turn += usize::from(self.asked > 0);
        self.asked += 1;
        Some((others[self.turn % others.len()], Message::Want(self.wanted())))
    }

    fn wanted(&self) -> Gaps {
        self.gaps.iter().rev().take(MOST_GAPS).cloned().collect()
    }

    /// Says whether the records are now known to be lost.
    pub fn note_has_none(&mut self, keeper: NodeId, gaps: &Gaps, others: &[NodeId]) -> bool {
        let is_about_them = *gaps == self.wanted();
        if is_about_them && self.have_none.insert(keeper) {
            self.asks_at = None;
        }
        is_about_them && others.iter().all(|other| self.have_none.contains(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_are_awaited_through_any_silence_until_every_other_keeper_has_said_that_it_has_none() {
        let (mut copying, gaps, others) = (Copying::default(), Vec::from_iter(Some(1..900)), [NodeId(1), NodeId(2)]);
        let began = Instant::now();
        let asked =
            (0..3_600).filter_map(|s| copying.ask(began + Duration::from_secs(s), gaps.clone(), || others.to_vec()));
        assert!(asked.count() > 400);
        assert!(!copying.note_has_none(others[0], &gaps, &others));
        assert!(!copying.note_has_none(others[1], &Vec::from_iter(Some(1..20)), &others));
        assert!(copying.note_has_none(others[1], &gaps, &others));
    }
}
