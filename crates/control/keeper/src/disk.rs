//! What a keeper writes down, and what it does when it cannot.
//!
//! The first record on a disk holds a whole ledger, and the others the entries since. Each has a checksum. A disk is
//! read up to its first bad record, so a damaged one is merely old or empty.

use std::io;
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::{Contact, NodeId};
use raft::{Ready, eraftpb};
use serde::{Deserialize, Serialize};

use crate::chores::cost;
use crate::clock::Mark;
use crate::ledger::Ledger;
use crate::log::Log;
use crate::wire::{Entry, Question};
use crate::{Action, Keeper, TICK};

/// Raise it, with [`KEY`], in each release that changes the form or the meaning of a ledger or a step. See `migration`.
pub const DISK_FORMAT: u32 = 6;
/// Of the checksum that ends each record.
const KEY: &str = "poletop keeper disk 6";
/// How soon a disk that has failed is tried again. Gateways that have started may be waiting for the keepers.
const RETRY: Duration = Duration::from_secs(1);
/// The log is compacted once it is longer than the ledger, and than this. So a byte is written about twice at most.
const MIN_LOG_BYTES: usize = 64 * 1024;
/// A disk that takes longer than this for each byte is taken to have hung.
const SLOWEST_WRITE: Duration = Duration::from_nanos(500);

#[derive(Serialize, Deserialize)]
struct DiskRecord {
    promised: u64,
    mark: Option<Mark>,
    #[serde(with = "serde_bytes")]
    ledger: Option<Vec<u8>>,
    entries: Vec<Entry>,
}

#[derive(Default)]
pub struct Disk {
    waiting: Option<AfterWrite>,
    pub result: Option<io::Result<()>>,
    /// Why the last write failed, and when to try another.
    pub failure: Option<(String, Instant)>,
    /// How many more bytes may be appended before the log is compacted.
    room: usize,
    /// Of all its records, which is no less than the ledger's.
    pub bytes: usize,
}

pub enum AfterWrite {
    Nothing,
    Ready(Box<Ready>),
    /// Tell the founder that the pledge is on disk.
    Answer {
        founder: NodeId,
        question: Question,
    },
}

/// A whole ledger, to take the place of all that is on the disk.
enum Whole {
    Own(Box<Ledger>),
    Sent(eraftpb::Snapshot),
}

pub struct Found {
    pub remnant: Ledger,
    pub promised: u64,
    pub mark: Option<Mark>,
    pub unreadable: usize,
}

pub fn load(records: &[Vec<u8>], first_keepers: Vec<Contact>, me: NodeId) -> Found {
    let (mut log, mut promised, mut mark) = (None, 0, None);
    let mut read = |bytes: &[u8]| {
        let record = DiskRecord::decode(bytes)?;
        if let Some(ledger) = &record.ledger {
            log = Some(Log::new(Ledger::decode(ledger)?));
        }
        let log = log.as_mut()?;
        (promised, mark) = (record.promised, record.mark);
        record.entries.into_iter().all(|entry| log.append(entry.into())).then_some(())
    };
    let unreadable = records.len() - records.iter().map_while(|bytes| read(bytes)).count();
    let remnant = log.map_or_else(|| Ledger::new(first_keepers), |log| log.into_remnant(me));
    Found { remnant, promised, mark, unreadable }
}

/// A whole disk in one record.
pub fn record_of(ledger: &Ledger, promised: u64, mark: Option<Mark>) -> Vec<u8> {
    DiskRecord { promised, mark, ledger: Some(ledger.encode()), entries: Vec::new() }.encode()
}

/// A record without its checksum, if that is right.
fn checked(record: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = record.split_last_chunk()?;
    (blake3::derive_key(KEY, body) == *checksum).then_some(body)
}

impl DiskRecord {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("a record always encodes");
        bytes.extend(blake3::derive_key(KEY, &bytes));
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<DiskRecord> {
        postcard::from_bytes(checked(bytes)?).ok()
    }
}

impl Disk {
    pub fn with(records: &[Vec<u8>]) -> Disk {
        Disk { bytes: records.iter().map(Vec::len).sum(), ..Disk::default() }
    }

    pub fn is_busy(&self) -> bool {
        self.waiting.is_some()
    }

    pub fn compact_next(&mut self) {
        self.room = 0;
    }
}

impl Keeper {
    pub(crate) fn write_ready(&mut self, ready: Ready) {
        let log = self.raft.store();
        let mut entries = ready.entries().clone();
        let whole = if !ready.snapshot().is_empty() {
            Some(Whole::Sent(ready.snapshot().clone()))
        } else if self.disk.room == 0 {
            let kept = log.unapplied().filter(|entry| entries.first().is_none_or(|first| entry.index < first.index));
            entries.splice(..0, Vec::from_iter(kept.cloned()));
            Some(Whole::Own(Box::new(log.ledger.clone())))
        } else {
            None
        };
        self.write(whole, entries, AfterWrite::Ready(Box::new(ready)));
    }

    /// The whole of it, since what is on the disk may end in a torn record.
    pub(crate) fn write_remnant(&mut self, after: AfterWrite) {
        self.write(Some(Whole::Own(Box::new(self.ledger().clone()))), Vec::new(), after);
    }

    fn write(&mut self, whole: Option<Whole>, entries: Vec<eraftpb::Entry>, after: AfterWrite) {
        let bytes = match &whole {
            Some(Whole::Own(_)) => self.disk.bytes,
            Some(Whole::Sent(snapshot)) => snapshot.data.len(),
            None => 0,
        };
        let bytes = bytes + entries.iter().map(|entry| entry.context.len()).sum::<usize>();
        let (replace, promised, mark) = (whole.is_some(), self.promised, self.clock.mark_to_write());
        let encode = move || {
            let ledger = whole.map(|whole| match whole {
                Whole::Own(ledger) => ledger.encode(),
                Whole::Sent(snapshot) => snapshot.data.to_vec(),
            });
            DiskRecord { promised, mark, ledger, entries: entries.iter().map(Entry::from).collect() }.encode()
        };
        self.pause_for(cost::of(bytes, cost::ENCODING), encode, move |keeper, record| {
            let (disk, bytes) = (&mut keeper.disk, record.len());
            (disk.room, disk.bytes) = match replace {
                true => (bytes.max(MIN_LOG_BYTES), bytes),
                // One that doubles the disk is mostly ledger, so compacting would gain little.
                false if bytes > disk.bytes.max(MIN_LOG_BYTES) => (bytes, disk.bytes + bytes),
                false => (disk.room.saturating_sub(bytes), disk.bytes + bytes),
            };
            disk.waiting = Some(after);
            let patience = cost::of(bytes, SLOWEST_WRITE);
            keeper.chores.beats_until = (patience > TICK).then_some(keeper.now + patience);
            keeper.actions.push_back(Action::Write { record, replace });
        });
    }

    pub(crate) fn finish_write(&mut self) {
        let Some(result) = self.disk.result.take() else { return };
        let Some(after) = self.disk.waiting.take() else { return };
        if let Err(error) = result {
            return self.give_up_on_disk(&error);
        }
        self.disk.failure = None;
        match after {
            AfterWrite::Nothing => {}
            AfterWrite::Ready(ready) => self.finish_ready(*ready),
            AfterWrite::Answer { founder, question } => self.report_to(founder, Some(question)),
        }
    }

    /// A keeper that cannot write gives up its place until it can. The others go on if they are enough.
    ///
    /// Whatever the error, the record may be on the disk: some file systems find that they have no room only at the sync.
    /// So the outcome of any change in it is unknown.
    fn give_up_on_disk(&mut self, error: &io::Error) {
        let why = format!("its disk cannot be written: {error}");
        if self.disk.failure.is_none() {
            self.alarm(why.clone());
        }
        self.disk.failure = Some((why, self.now + RETRY));
        self.step_out();
    }

    pub(crate) fn tick_disk(&mut self) {
        let is_due = match &self.disk.failure {
            Some((_, retry_at)) => self.now >= *retry_at,
            None => self.clock.needs_new_mark(),
        };
        if is_due && self.outside.is_some() {
            self.write_remnant(AfterWrite::Nothing);
        } else if is_due {
            self.write(None, Vec::new(), AfterWrite::Nothing);
        }
    }
}
