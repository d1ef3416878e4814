//! The steps that a leader has logged, until they are answered.
//!
//! They are committed in order or not at all, so the next change can be judged as if they were saved. A save's slices go
//! out when it is committed. Its answer waits until it is *confirmed*: until a majority has written down that it is
//! committed. Otherwise the leader could die with the answer given, and the change would wait for an election.

use std::collections::VecDeque;

use poletop_controller::Instant;

use crate::ledger::{Ledger, Step};
use crate::{Answer, Keeper, Sealed, Ticket};

/// Only what is logged can join the next batch to a follower, so this many are saved in two round trips at best.
/// Each is in doubt if the leader falls.
const MOST: usize = 32;

type Answers = Vec<(Ticket, Answer)>;

struct Proposal {
    index: u64,
    answers: Answers,
    slices: Option<Sealed>,
}

#[derive(Default)]
pub struct Proposals {
    uncommitted: VecDeque<Proposal>,
    /// What they lead to, while there are any. Its history is of no use.
    ahead: Option<Ledger>,
    unconfirmed: Answers,
    pub latest_at: Option<Instant>,
}

impl Proposals {
    pub fn is_empty(&self) -> bool {
        self.uncommitted.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.uncommitted.len() < MOST
    }

    pub fn newest_slices(&self) -> Option<&Sealed> {
        self.uncommitted.iter().rev().find_map(|proposal| proposal.slices.as_ref())
    }
}

impl Keeper {
    /// The ledger as it will be once all that this leader has proposed is committed.
    pub(crate) fn ahead(&self) -> &Ledger {
        self.desk.proposals.ahead.as_ref().unwrap_or(self.ledger())
    }

    /// False if Raft did not take the step.
    pub(crate) fn propose_for(&mut self, answers: Answers, step: Step, slices: Option<Sealed>) -> bool {
        let Some(index) = self.propose(&step) else {
            answers.into_iter().for_each(|(ticket, _)| self.answer(ticket, Answer::Unavailable(self.unavailable())));
            return false;
        };
        self.desk.permits.note_new_entry(&step);
        let proposals = &mut self.desk.proposals;
        let ahead = proposals.ahead.get_or_insert_with(|| self.raft.store().ledger.without_history());
        ahead.apply(ahead.tip.term, index, step);
        proposals.uncommitted.push_back(Proposal { index, answers, slices });
        proposals.latest_at = Some(self.now);
        true
    }

    pub(super) fn confirm(&mut self) -> bool {
        let committed = self.ledger().revision;
        let is_due = self.is_in_office() && self.ahead().confirmed < committed;
        is_due && self.propose_for(Vec::new(), Step::Confirm(committed), None)
    }

    pub(super) fn may_give(&self, answer: &Answer) -> bool {
        answer.revision().is_none_or(|revision| revision <= self.ledger().confirmed)
    }

    pub(crate) fn note_applied(&mut self, index: u64) {
        self.desk.publishing.note_saves(&self.raft.store().ledger.content, self.desk.office.is_some());
        self.note_saves_to_issue();
        let proposals = &mut self.desk.proposals;
        let mut answers = std::mem::take(&mut proposals.unconfirmed);
        if let Some(proposal) = proposals.uncommitted.pop_front_if(|proposal| proposal.index == index) {
            proposals.ahead.take_if(|_| proposals.uncommitted.is_empty());
            answers.extend(proposal.answers);
            if let Some(slices) = proposal.slices.filter(|_| self.ledger().loss.is_none()) {
                self.hand_out(self.ledger().revision, slices);
            }
        }
        let (due, later): (Answers, Answers) = answers.into_iter().partition(|(_, answer)| self.may_give(answer));
        self.desk.proposals.unconfirmed = later;
        self.answer_copies(&due);
        due.into_iter().for_each(|(ticket, answer)| self.answer(ticket, answer));
    }

    /// Any of them may yet be committed by another leader.
    pub(super) fn abandon_proposals(&mut self) {
        let Proposals { uncommitted, unconfirmed, .. } = std::mem::take(&mut self.desk.proposals);
        let reason = match &self.disk.failure {
            Some((why, _)) => format!("{}: {why}", self.name),
            None => format!("{} stopped leading before a majority had answered", self.name),
        };
        for (ticket, _) in unconfirmed.into_iter().chain(uncommitted.into_iter().flat_map(|it| it.answers)) {
            self.answer(ticket, Answer::Unknown { reason: reason.clone() });
        }
    }
}
