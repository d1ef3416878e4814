//! Reads that show every change saved before they were asked for.

use std::collections::BTreeMap;

use poletop_plan::{Contact, NodeId, Revision};

use crate::overrides::LeadersWord;
use crate::wire::Body;
use crate::{Action, Keeper, Role, Ticket, Unavailable};

/// The rest of the room is for operators.
const MOST_FOR_THE_BOARD: usize = 16;

#[derive(Clone, Copy)]
enum Reader {
    Own(Ticket),
    /// With its number for the answer.
    Follower(NodeId, u64),
    /// The controller on this board, with its number.
    Board(u64),
}

#[derive(Default)]
pub struct Reads {
    waiting: Vec<Reader>,
    /// Those for which Raft is making sure that this keeper still leads, by a number that it never uses again.
    begun: BTreeMap<[u8; 8], Reader>,
    /// As a follower: the read that waits for its leader's answer, with that leader and the question's number.
    following: Option<(Ticket, NodeId, u64)>,
    /// The board's last question from before this keeper led. Its term's first entry, once committed, shows that it has led since.
    before_office: Option<u64>,
}

impl super::Desk {
    /// The last that the board has asked while this keeper did not lead.
    pub fn last_question(&self) -> Option<u64> {
        self.reads.before_office
    }
}

impl Keeper {
    /// Asks for the ledger. [`Action::Read`] brings one that holds every change saved before this call.
    pub fn read(&mut self, ticket: Ticket) {
        match self.why_not(self.desk.reads.waiting.len() + self.desk.reads.begun.len()) {
            Some(unavailable) => self.actions.push_back(Action::Read { ticket, result: Err(unavailable) }),
            None => self.desk.reads.waiting.push(Reader::Own(ticket)),
        }
    }

    /// As [`Keeper::read`], but a follower can serve it too, by asking its leader what is saved. If that has yet to answer
    /// when the next is asked for, this one fails.
    pub fn read_anywhere(&mut self, ticket: Ticket) {
        let Some(leader) = self.leader().map(Contact::id).filter(|_| self.role() == Role::Follower) else {
            return self.read(ticket);
        };
        let number = self.random.u64(..);
        if let Some((ticket, ..)) = self.desk.reads.following.replace((ticket, leader, number)) {
            self.actions.push_back(Action::Read { ticket, result: Err(self.unavailable()) });
        }
        self.send(leader, Body::WhatIsSaved(number));
    }

    /// Each follower has one place in the queue.
    pub(crate) fn read_for_follower(&mut self, from: NodeId, number: u64) {
        let is_its = |reader: &Reader| matches!(reader, Reader::Follower(follower, _) if *follower == from);
        if self.desk.office.is_some() && self.is_active(from) {
            self.desk.reads.waiting.retain(|reader| !is_its(reader));
            if !self.desk.reads.begun.values().any(is_its) {
                self.desk.reads.waiting.push(Reader::Follower(from, number));
            }
        }
    }

    /// The `Question` of the controller on this board. Only a leader replies, and the controller goes on asking.
    pub fn handle_question(&mut self, number: u64) {
        let Reads { waiting, begun, before_office, .. } = &mut self.desk.reads;
        let is_its = |reader: &Reader| matches!(reader, Reader::Board(_));
        if self.desk.office.is_none() {
            *before_office = Some(number);
        } else if begun.values().filter(|it| is_its(it)).count() < MOST_FOR_THE_BOARD {
            waiting.retain(|reader| !is_its(reader));
            waiting.push(Reader::Board(number));
        }
    }

    pub(crate) fn finish_following_read(&mut self, from: NodeId, number: u64, saved: Revision, word: LeadersWord) {
        let Some((ticket, ..)) = self.desk.reads.following.take_if(|it| (it.1, it.2) == (from, number)) else { return };
        self.hear_leaders_word(word);
        let behind = || Unavailable { reason: format!("{} has yet to catch up", self.name), ..self.unavailable() };
        let result = if self.ledger().revision >= saved { Ok(self.snapshot()) } else { Err(behind()) };
        self.actions.push_back(Action::Read { ticket, result });
    }

    pub(super) fn begin_read(&mut self) -> bool {
        // A loss is logged before anyone is shown a ledger that lacks what was saved.
        let can_read = self.is_in_office() && !self.lacks_what_was_seen();
        if let Some(question) = self.desk.reads.before_office.take_if(|_| can_read) {
            self.begin_vouching(question);
            return true;
        }
        let Some(reader) = self.desk.reads.waiting.pop_if(|_| can_read) else { return false };
        let number = self.random.u64(..).to_le_bytes();
        self.desk.reads.begun.insert(number, reader);
        self.raft.read_index(number.to_vec());
        true
    }

    pub(crate) fn finish_read(&mut self, number: &[u8]) {
        match self.desk.reads.begun.remove(number) {
            Some(Reader::Own(ticket)) => self.actions.push_back(Action::Read { ticket, result: Ok(self.snapshot()) }),
            Some(Reader::Follower(to, number)) => {
                self.send(to, Body::Saved { number, revision: self.ledger().revision, overrides: self.leaders_word() })
            }
            Some(Reader::Board(question)) => self.begin_vouching(question),
            None => {}
        }
    }

    pub(super) fn turn_reads_away(&mut self) {
        let Reads { waiting, begun, following, before_office } = std::mem::take(&mut self.desk.reads);
        self.desk.reads.before_office = before_office;
        for reader in begun.into_values().chain(waiting).chain(following.map(|(ticket, ..)| Reader::Own(ticket))) {
            if let Reader::Own(ticket) = reader {
                self.actions.push_back(Action::Read { ticket, result: Err(self.unavailable()) });
            }
        }
    }
}
