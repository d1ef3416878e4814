//! Raft's messages in our own encoding.
//!
//! The library trusts its peers and panics on nonsense, and its protobuf decoder has known flaws. So nothing from
//! outside reaches that decoder, and only messages that make sense reach the library.

use std::time::Duration;

use poletop_plan::{Memory, Unread};
use raft::eraftpb::{self, EntryType, Message, MessageType};
use serde::{Deserialize, Serialize};

use crate::ledger::{Content, Incarnation, Ledger, Step, Tip};
use crate::log::snapshot_of;

/// The kinds that travel. Proposals and reads are made only at the leader.
const KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
];
/// No term or index gets here by counting, and none below it overflows.
const HUGE: u64 = 1 << 62;

#[derive(Serialize, Deserialize)]
pub struct RaftMessage {
    kind: usize,
    pub to: Incarnation,
    pub from: Incarnation,
    /// The sender's, on the keepers' clock.
    pub time: Duration,
    term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    reject_hint: Option<u64>,
    context: Vec<u8>,
    pub load: Load,
}

/// All of a message that can be large.
#[derive(Default, Serialize, Deserialize)]
pub struct Load {
    pub entries: Vec<Entry>,
    /// The content of a snapshot.
    #[serde(with = "serde_bytes")]
    pub ledger: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    term: u64,
    pub index: u64,
    changes_seats: bool,
    #[serde(with = "serde_bytes")]
    step: Vec<u8>,
}

impl RaftMessage {
    /// The message's own entries are ignored.
    pub fn new(message: &Message, time: Duration, load: Load) -> Option<RaftMessage> {
        Some(RaftMessage {
            kind: KINDS.iter().position(|&kind| kind == message.msg_type)?,
            to: Incarnation(message.to),
            from: Incarnation(message.from),
            time,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject_hint: message.reject.then_some(message.reject_hint),
            context: message.context.to_vec(),
            load,
        })
    }

    /// The message for a receiver whose log ends at `last_index`, if it could have come from Raft.
    pub fn check(self, last_index: u64, own: &Content) -> Option<Message> {
        let msg_type = *KINDS.get(self.kind)?;
        let mut snapshot = None;
        let sensible = (1..HUGE).contains(&self.term) && self.index < HUGE && self.from != self.to;
        let in_term = |term| (1..=self.term).contains(&term);
        let follow_on = |last: u64| {
            let mut entries = self.load.entries.iter().zip(last + 1..);
            entries.all(|(entry, index)| entry.index == index && in_term(entry.term))
        };
        let fits = match msg_type {
            _ if !sensible => false,
            MessageType::MsgAppend => in_term(self.log_term) && follow_on(self.index),
            MessageType::MsgAppendResponse => self.index.max(self.reject_hint.unwrap_or(0)) <= last_index,
            MessageType::MsgHeartbeat => self.commit <= last_index,
            MessageType::MsgSnapshot => {
                let ledger = Ledger::decode_with(&self.load.ledger, own)?;
                snapshot = Some(snapshot_of(&ledger, ledger.encode()));
                let Tip { term, index, .. } = ledger.tip;
                ledger.seats.are_valid() && in_term(term) && (1..HUGE).contains(&index) && follow_on(index)
            }
            _ => true,
        };
        fits.then(|| Message {
            msg_type,
            to: self.to.0,
            from: self.from.0,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject_hint.is_some(),
            reject_hint: self.reject_hint.unwrap_or(0),
            context: self.context.into(),
            entries: self.load.entries.into_iter().map(Into::into).collect(),
            snapshot: snapshot.into(),
            ..Message::default()
        })
    }
}

impl Load {
    pub fn bytes(&self) -> usize {
        self.entries.iter().map(|entry| entry.step.len()).sum::<usize>() + self.ledger.len()
    }

    /// Whether there is the memory to decode its snapshot and each of its steps. Once they are logged it is too late to ask.
    pub fn fits(&self, memory: Memory) -> bool {
        let steps = self.entries.iter().map(|entry| memory.decode::<Step>(&entry.step).err());
        let snapshot = memory.decode::<Ledger>(&self.ledger).err();
        steps.chain([snapshot]).all(|failure| failure != Some(Unread::NoRoom))
    }
}

/// Steps travel as an entry's context, since Raft claims the data of those that change seats.
impl From<&eraftpb::Entry> for Entry {
    fn from(entry: &eraftpb::Entry) -> Entry {
        let changes_seats = entry.entry_type != EntryType::EntryNormal;
        Entry { term: entry.term, index: entry.index, changes_seats, step: entry.context.to_vec() }
    }
}

impl From<Entry> for eraftpb::Entry {
    fn from(Entry { term, index, changes_seats, step }: Entry) -> eraftpb::Entry {
        let entry_type = if changes_seats { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
        eraftpb::Entry { entry_type, term, index, context: step.into(), ..Default::default() }
    }
}
