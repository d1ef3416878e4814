//! The records that have been trimmed from the keeper's history, in a file of their own: `history.redb`.
//!
//! This is the only part of a keeper that grows with its age. A keeper needs none of it to rejoin or to save a change.
//! One that has missed some, or lost its disk, copies them from the others in the background (`copying`).

mod copying;

use std::io;
use std::ops::Range;
use std::path::Path;

pub use copying::Copying;
use poletop_keeper::Record;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use super::store::Store;

/// By revision: the revision before it, and the record in the JSON of `poletop history --json`.
const RECORDS: TableDefinition<u64, (u64, &[u8])> = TableDefinition::new("records");
/// The revision of each request, by its id.
const REQUESTS: TableDefinition<&str, u64> = TableDefinition::new("requests");

pub struct Archive {
    store: Store,
    /// The revisions that the file accounts for, as runs in rising order. A record accounts for any jump before it.
    held: Vec<Range<u64>>,
    /// Records that the disk has refused so far.
    unwritten: Vec<Record>,
}

impl Archive {
    /// A damaged file is set aside, and counts as empty.
    pub fn open(folder: &Path, alarm: impl FnOnce(String)) -> io::Result<Archive> {
        let mut store = Store::at(folder.join("history.redb"));
        let held = store.first_read(revisions_in, alarm)?;
        Ok(Archive { store, held, unwritten: Vec::new() })
    }

    /// Returns once they are synced. After an error they are kept, and the next call tries them again.
    pub fn add(&mut self, records: Vec<Record>) -> io::Result<()> {
        self.unwritten.extend(records);
        if self.unwritten.is_empty() {
            return Ok(());
        }
        self.store.with_database(|database| write(database, &self.unwritten))?;
        let added =
            std::mem::take(&mut self.unwritten).into_iter().map(|record| record.previous + 1..record.revision + 1);
        let mut all: Vec<_> = self.held.drain(..).chain(added).collect();
        all.sort_by_key(|run| run.start);
        all.into_iter().for_each(|run| join(&mut self.held, run));
        Ok(())
    }

    /// The revisions from 1 up to `end` that it lacks.
    pub fn gaps(&self, end: u64) -> Vec<Range<u64>> {
        let starts = [1].into_iter().chain(self.held.iter().map(|run| run.end));
        let ends = self.held.iter().map(|run| run.start.min(end)).chain([end]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect()
    }

    /// The newest records among these revisions, newest first. It stops at `count`, or once it has passed `bytes`.
    pub fn newest(&mut self, revisions: Range<u64>, count: usize, bytes: usize) -> io::Result<Vec<Record>> {
        if self.held.is_empty() || revisions.is_empty() {
            return Ok(Vec::new());
        }
        self.store.with_database(|database| {
            let (table, mut records, mut size) = (database.begin_read()?.open_table(RECORDS)?, Vec::new(), 0);
            for row in table.range(revisions)?.rev().take(count) {
                let (_, row) = row?;
                let (_, json) = row.value();
                records.push(serde_json::from_slice(json).map_err(io::Error::other)?);
                size += json.len();
                if size > bytes {
                    break;
                }
            }
            Ok(records)
        })
    }

    /// The record of the request with this id.
    pub fn find(&mut self, id: &str) -> io::Result<Option<Record>> {
        if self.held.is_empty() {
            return Ok(None);
        }
        let look = |database: &Database| Ok(database.begin_read()?.open_table(REQUESTS)?.get(id)?.map(|it| it.value()));
        let Some(revision) = self.store.with_database(look)? else { return Ok(None) };
        let record = self.newest(revision..revision + 1, 1, 0)?.pop();
        Ok(record.filter(|record| record.request_id().as_deref() == Some(id)))
    }
}

fn write(database: &Database, records: &[Record]) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    let (mut table, mut requests) = (transaction.open_table(RECORDS)?, transaction.open_table(REQUESTS)?);
    for record in records {
        table.insert(
            record.revision,
            (record.previous, &serde_json::to_vec(record).expect("a record always encodes")[..]),
        )?;
        if let Some(id) = record.request_id() {
            requests.insert(id.as_str(), record.revision)?;
        }
    }
    drop((table, requests));
    Ok(transaction.commit()?)
}

fn revisions_in(database: &Database) -> Result<Vec<Range<u64>>, redb::Error> {
    let table = match database.begin_read()?.open_table(RECORDS) {
        Err(redb::TableError::TableDoesNotExist(_)) => return Ok(Vec::new()),
        table => table?,
    };
    let mut runs = Vec::new();
    for row in table.iter()? {
        let (revision, row) = row?;
        join(&mut runs, row.value().0 + 1..revision.value() + 1);
    }
    Ok(runs)
}

/// Adds a run that begins no earlier than the last.
fn join(runs: &mut Vec<Range<u64>>, next: Range<u64>) {
    match runs.last_mut() {
        Some(last) if next.start <= last.end => last.end = last.end.max(next.end),
        _ => runs.push(next),
    }
}
