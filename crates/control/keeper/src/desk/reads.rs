//! Reads that show every change saved before they were asked for.

use std::collections::BTreeMap;

use crate::{Action, Keeper, Ticket};

#[derive(Default)]
pub struct Reads {
    waiting: Vec<Ticket>,
    /// Those for which Raft is making sure that this keeper still leads, by a number that it never uses again.
    begun: BTreeMap<[u8; 8], Ticket>,
}

impl Keeper {
    /// Asks for the ledger. [`Action::Read`] brings one that holds every change saved before this call.
    pub fn read(&mut self, ticket: Ticket) {
        match self.why_not(self.desk.reads.waiting.len() + self.desk.reads.begun.len()) {
            Some(unavailable) => self.actions.push_back(Action::Read { ticket, result: Err(unavailable) }),
            None => self.desk.reads.waiting.push(ticket),
        }
    }

    pub(super) fn begin_read(&mut self) -> bool {
        // A loss is logged before anyone is shown a ledger that lacks what was saved.
        let can_read = self.is_in_office() && !self.lacks_what_was_seen();
        let Some(ticket) = self.desk.reads.waiting.pop_if(|_| can_read) else { return false };
        let number = self.random.u64(..).to_le_bytes();
        self.desk.reads.begun.insert(number, ticket);
        self.raft.read_index(number.to_vec());
        true
    }

    pub(crate) fn finish_read(&mut self, number: &[u8]) {
        if let Some(ticket) = self.desk.reads.begun.remove(number) {
            self.actions.push_back(Action::Read { ticket, result: Ok(self.snapshot()) });
        }
    }

    pub(super) fn turn_reads_away(&mut self) {
        let Reads { waiting, begun } = std::mem::take(&mut self.desk.reads);
        for ticket in begun.into_values().chain(waiting) {
            self.actions.push_back(Action::Read { ticket, result: Err(self.unavailable()) });
        }
    }
}
