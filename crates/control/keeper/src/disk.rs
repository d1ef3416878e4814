//! What a keeper writes down, and what it does when it cannot.
//!
//! The first record on a disk holds a whole ledger, and the others the entries since. Each has a checksum. A disk is
//! read up to its first bad record, so a damaged one is merely old or empty.

use std::io;
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::{Contact, NodeId};
use raft::Ready;
use serde::{Deserialize, Serialize};

use crate::clock::Mark;
use crate::ledger::Ledger;
use crate::log::Log;
use crate::wire::{Entry, Question};
use crate::{Action, Keeper};

/// Raise it, with [`KEY`], in each release that changes the form or the meaning of a ledger or a step. See `formats`.
pub const DISK_FORMAT: u32 = 4;
/// Of the checksum that ends each record.
const KEY: &str = "poletop keeper disk 4";
/// How soon a disk that has failed is tried again. Gateways that have started may be waiting for the keepers.
const RETRY: Duration = Duration::from_secs(1);
/// The log is compacted once it is longer than the ledger, and than this. So a byte is written about twice at most.
const MIN_LOG_BYTES: usize = 64 * 1024;

#[derive(Serialize, Deserialize)]
struct DiskRecord {
    promised: u64,
    mark: Option<Mark>,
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

/// Whether a disk has the record of the request with this id, among those that it has not archived.
pub fn has_request(records: &[Vec<u8>], keeper: &str, id: &str) -> bool {
    load(records, Vec::new(), NodeId::of(keeper)).remnant.record_of(id).is_some()
}

/// The one record of a disk whose log takes the place of the `other` disk's.
pub fn setting_aside(own: &[Vec<u8>], other: &[Vec<u8>], keeper: &str) -> Vec<u8> {
    let [mut own, other] = [own, other].map(|records| load(records, Vec::new(), NodeId::of(keeper)));
    own.remnant.set_aside(&other.remnant);
    record_of(&own.remnant, own.promised.max(other.promised), own.mark)
}

/// A whole disk in one record.
pub fn record_of(ledger: &Ledger, promised: u64, mark: Option<Mark>) -> Vec<u8> {
    DiskRecord { promised, mark, ledger: Some(ledger.encode()), entries: Vec::new() }.encode()
}

/// A record without its checksum, if that is right under this key.
pub fn checked<'a>(key: &str, record: &'a [u8]) -> Option<&'a [u8]> {
    let (body, checksum) = record.split_last_chunk()?;
    (blake3::derive_key(key, body) == *checksum).then_some(body)
}

impl DiskRecord {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("a record always encodes");
        bytes.extend(blake3::derive_key(KEY, &bytes));
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<DiskRecord> {
        postcard::from_bytes(checked(KEY, bytes)?).ok()
    }
}

impl Disk {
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
        let mut entries: Vec<Entry> = ready.entries().iter().map(Entry::from).collect();
        let ledger = if !ready.snapshot().is_empty() {
            Some(ready.snapshot().data.to_vec())
        } else if self.disk.room == 0 {
            let kept = log.unapplied().filter(|entry| entries.first().is_none_or(|first| entry.index < first.index));
            entries.splice(..0, kept.map(Entry::from).collect::<Vec<_>>());
            Some(log.ledger.encode())
        } else {
            None
        };
        self.write(ledger, entries, AfterWrite::Ready(Box::new(ready)));
    }

    /// The whole of it, since what is on the disk may end in a torn record.
    pub(crate) fn write_remnant(&mut self, after: AfterWrite) {
        self.write(Some(self.ledger().encode()), Vec::new(), after);
    }

    fn write(&mut self, ledger: Option<Vec<u8>>, entries: Vec<Entry>, after: AfterWrite) {
        let replace = ledger.is_some();
        let record = DiskRecord { promised: self.promised, mark: self.clock.mark_to_write(), ledger, entries }.encode();
        self.disk.room =
            if replace { record.len().max(MIN_LOG_BYTES) } else { self.disk.room.saturating_sub(record.len()) };
        self.disk.waiting = Some(after);
        self.actions.push_back(Action::Write { record, replace });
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
