//! The synced end of the log and the ledger that it has led to, as Raft reads them.

use std::collections::VecDeque;

use raft::eraftpb::{Entry, EntryType, HardState, Snapshot, SnapshotMetadata};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use poletop_plan::NodeId;

use crate::ledger::{Ledger, Seats, Step, Tip};

/// Applied entries kept for a slow follower, which would otherwise need a snapshot.
const TRAIL: usize = 256;
/// An entry may hold a grid model, so their size is limited too.
const TRAIL_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Log {
    pub ledger: Ledger,
    /// Just before the first entry.
    base: Tip,
    entries: VecDeque<Entry>,
}

impl Log {
    pub fn new(ledger: Ledger) -> Log {
        Log { base: ledger.tip, ledger, entries: VecDeque::new() }
    }

    pub fn tip(&self) -> Tip {
        self.entries.back().map_or(self.base, |last| Tip { term: last.term, index: last.index, ..self.base })
    }

    /// In place of any with its index or a later one. False if it would leave a gap or undo what is applied.
    pub fn append(&mut self, entry: Entry) -> bool {
        let fits = entry.index > self.ledger.tip.index && entry.index - 1 <= self.tip().index;
        if fits {
            self.entries.truncate((entry.index - self.base.index - 1) as usize);
            self.entries.push_back(entry);
        }
        fits
    }

    pub fn unapplied(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().skip((self.ledger.tip.index - self.base.index) as usize)
    }

    pub fn trim(&mut self) {
        let applied = |log: &Log| (log.ledger.tip.index - log.base.index) as usize;
        let mut bytes: usize = self.entries.iter().take(applied(self)).map(|entry| entry.context.len()).sum();
        while (applied(self) > TRAIL || bytes > TRAIL_BYTES)
            && let Some(first) = self.entries.pop_front()
        {
            bytes -= first.context.len();
            (self.base.term, self.base.index) = (first.term, first.index);
        }
    }

    /// All that this log holds, committed or not: what `keeper` has to offer a new era.
    pub fn into_remnant(self, keeper: NodeId) -> Ledger {
        let Log { ledger, entries, .. } = self;
        with_entries(ledger, entries.iter(), keeper)
    }

    /// The seats that [`Log::into_remnant`] would give.
    pub fn remnant_seats(&self, keeper: NodeId) -> Seats {
        let of_seats = self.unapplied().filter(|entry| entry.entry_type != EntryType::EntryNormal);
        with_entries(self.ledger.without_history(), of_seats, keeper).seats
    }
}

fn with_entries<'a>(mut ledger: Ledger, entries: impl Iterator<Item = &'a Entry>, keeper: NodeId) -> Ledger {
    let applied = ledger.tip.index;
    for entry in entries.filter(|entry| entry.index > applied) {
        let step = Step::decode(&entry.context);
        // Otherwise the best log could be at a keeper with no seat, whom the others cannot do without.
        if matches!(step, Step::Unseat) && ledger.seats.voters.iter().all(|seat| seat.keeper.id() != keeper) {
            break;
        }
        ledger.apply(entry.term, entry.index, step);
    }
    ledger
}

pub fn snapshot_of(ledger: &Ledger, encoded: Vec<u8>) -> Snapshot {
    let Tip { term, index, .. } = ledger.tip;
    let conf_state = Some(ledger.seats.conf_state()).into();
    let metadata = Some(SnapshotMetadata { conf_state, index, term, ..Default::default() }).into();
    Snapshot { data: encoded.into(), metadata, ..Snapshot::default() }
}

impl Storage for Log {
    /// No vote is ever stored: it dies with the incarnation that cast it.
    fn initial_state(&self) -> raft::Result<RaftState> {
        let hard_state = HardState { term: self.base.term, commit: self.base.index, ..HardState::default() };
        Ok(RaftState::new(hard_state, self.ledger.seats.conf_state()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let skipped = low.checked_sub(self.base.index + 1).ok_or(StorageError::Compacted)?;
        let mut entries = self.entries.iter().skip(skipped as usize).take((high - low) as usize).cloned().collect();
        raft::util::limit_size(&mut entries, max_size.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.base.index).ok_or(StorageError::Compacted)? {
            0 => Ok(self.base.term),
            nth => Ok(self.entries.get(nth as usize - 1).ok_or(StorageError::Unavailable)?.term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.tip().index)
    }

    /// Made on demand. So it holds the step that seated its receiver, and all that an earlier incarnation in that seat
    /// can have acknowledged: the receiver loses nothing by writing it over its disk.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        // What it must carry depends on the receiver, and is added as it is sent.
        Ok(snapshot_of(&self.ledger, Vec::new()))
    }
}
