//! The steps that a leader has logged and that are not yet committed.
//!
//! They are committed in order or not at all, so the next change can be judged as if they were saved.

use std::collections::VecDeque;
use std::sync::Arc;

use poletop_plan::SealedSlice;

use crate::ledger::{Ledger, Step};
use crate::{Answer, Ticket};

/// Each holds its slices, and is in doubt if the leader falls.
const MOST: usize = 8;

pub struct Proposal {
    pub index: u64,
    pub answer: Option<(Ticket, Answer)>,
    pub slices: Option<Arc<[SealedSlice]>>,
}

#[derive(Default)]
pub struct Proposals {
    queue: VecDeque<Proposal>,
    /// What they lead to, while there are any. Its history is of no use.
    ahead: Option<Ledger>,
}

impl Proposals {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.queue.len() < MOST
    }

    pub fn ahead(&self) -> Option<&Ledger> {
        self.ahead.as_ref()
    }

    pub fn newest_slices(&self) -> Option<&Arc<[SealedSlice]>> {
        self.queue.iter().rev().find_map(|proposal| proposal.slices.as_ref())
    }

    pub fn push(&mut self, committed: &Ledger, step: Step, proposal: Proposal) {
        let ahead = self.ahead.get_or_insert_with(|| committed.without_history());
        ahead.apply(ahead.tip.term, proposal.index, step);
        self.queue.push_back(proposal);
    }

    pub fn take_committed(&mut self, index: u64) -> Option<Proposal> {
        let proposal = self.queue.pop_front_if(|proposal| proposal.index == index);
        self.ahead.take_if(|_| self.queue.is_empty());
        proposal
    }

    /// Gives them all up, and says who was waiting for which index.
    pub fn abandon(&mut self) -> Vec<(u64, Ticket)> {
        let all = std::mem::take(self).queue.into_iter();
        all.filter_map(|proposal| Some((proposal.index, proposal.answer?.0))).collect()
    }
}
