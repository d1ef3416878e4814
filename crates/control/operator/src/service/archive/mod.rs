//! The records that have been trimmed from the keeper's history, in a file of their own: `history.redb`.
//!
//! This is the only part of a keeper that grows with its age. A keeper needs none of it to rejoin or to save a change.
//! One that has missed some, or lost its disk, copies them from the others in the background (`copying`).
//!
//! Each record names the one before it, so the history is a chain. An archive that outlasts its log has records which that chain
//! *leaps over*. They would pass for changes that are in force, so they are moved to the file `history.set-aside`.

mod copying;
mod finding;
mod messages;

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::path::Path;

pub use copying::Copying;
pub use finding::{Finding, Verdict};
pub use messages::Message;
use poletop_keeper::Record;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use super::store::{self, Store};

/// By revision: the revision before it, and the record in the JSON of `poletop history --json`.
const RECORDS: TableDefinition<u64, (u64, &[u8])> = TableDefinition::new("records");
/// The revision of each request, by its id.
const REQUESTS: TableDefinition<&str, u64> = TableDefinition::new("requests");
/// The start and end of each run of revisions that every keeper has said it lacks.
const LOST: TableDefinition<u64, u64> = TableDefinition::new("lost");

type Records<'a> = redb::Table<'a, u64, (u64, &'static [u8])>;

/// Runs of revisions whose records are missing.
pub type Gaps = Vec<Range<u64>>;

pub struct Archive {
    store: Store,
    /// The revisions that the file accounts for, as runs in rising order. A record accounts for any jump before it.
    held: Vec<Range<u64>>,
    /// The jumps that have other records within them, in rising order.
    leaps: Vec<Range<u64>>,
    /// Those that no keeper has. They are on the disk, since some keeper may be away when that is next in question.
    lost: Gaps,
    /// Records that the disk has refused so far.
    unwritten: Vec<Record>,
    /// From an error until the file has been checked again.
    is_in_doubt: bool,
    alarms: Vec<String>,
}

impl Archive {
    pub fn open(folder: &Path) -> io::Result<Archive> {
        let tables = store::names(&[&RECORDS, &REQUESTS, &LOST]);
        let (store, (held, leaps, lost, unwritten, alarms)) =
            (Store::at(folder.join("history.redb"), tables), Default::default());
        let mut archive = Archive { store, held, leaps, lost, unwritten, is_in_doubt: true, alarms };
        archive.check().map(|()| archive)
    }

    pub fn take_alarms(&mut self) -> Vec<String> {
        std::mem::take(&mut self.alarms)
    }

    /// Reads the whole of a file that is in doubt. A damaged one is set aside, and counts as empty.
    fn check(&mut self) -> io::Result<()> {
        if self.is_in_doubt {
            let read = |database: &Database| Ok((revisions_in(database)?, lost_in(database)?));
            ((self.held, self.leaps), self.lost) = self.store.first_read(read, |alarm| self.alarms.push(alarm))?;
            self.is_in_doubt = false;
        }
        Ok(())
    }

    /// The file is checked at once after an error, so that what it has lost shows as a gap.
    fn with_database<T>(&mut self, work: impl FnOnce(&Database) -> Result<T, redb::Error>) -> io::Result<T> {
        self.store.with_database(work).inspect_err(|error| {
            if error.kind() == io::ErrorKind::InvalidData {
                self.alarms.push(format!("its archive cannot be read: {error}"));
            }
            self.is_in_doubt = true;
            self.check().ok();
        })
    }

    /// Returns once they are synced. After an error they are kept, and the next call tries them again.
    pub fn add(&mut self, records: Vec<Record>) -> io::Result<()> {
        self.unwritten.extend(records);
        if self.unwritten.is_empty() {
            return Ok(());
        }
        self.check()?;
        let records = std::mem::take(&mut self.unwritten);
        match self.with_database(|database| write(database, &records)) {
            Ok(has_changed_the_chain) => self.is_in_doubt = has_changed_the_chain,
            Err(error) => {
                self.unwritten = records;
                return Err(error);
            }
        }
        let added = records.into_iter().map(|record| record.previous + 1..record.revision + 1);
        let mut all: Vec<_> = self.held.drain(..).chain(added).collect();
        all.sort_by_key(|run| run.start);
        all.into_iter().for_each(|run| join(&mut self.held, run));
        self.check()
    }

    /// Adds those that lie within these gaps. What is in the archive already is never replaced.
    pub fn fill(&mut self, gaps: &Gaps, mut records: Vec<Record>) -> io::Result<()> {
        let fills = |record: &Record, gap: &Range<u64>| {
            // The records before the gap may be of the very changes that it leaps over.
            let may_leap = record.is_of_a_loss() || record.sets_a_log_aside() || record.restored_revision().is_some();
            let earliest = if may_leap { 0 } else { gap.start - 1 };
            gap.contains(&record.revision) && (earliest..record.revision).contains(&record.previous)
        };
        records.retain(|record| gaps.iter().any(|gap| fills(record, gap)));
        // While the disk refuses what is waiting, more would only pile up in memory.
        self.add(Vec::new()).and_then(|()| self.add(records))
    }

    /// Sets aside all that is leapt over by the chain which leads to `end`, as far back as that is known yet.
    pub fn follow_the_chain(&mut self, end: u64) -> io::Result<()> {
        while let Some(leap) = self.leaps.iter().rfind(|leap| leap.end < end).cloned()
            && self.awaited(end).last().is_none_or(|gap| gap.end <= leap.end)
        {
            self.remove(leap)?;
        }
        Ok(())
    }

    /// The history has a record with this revision. If the chain here leaps over it, that becomes a gap.
    pub fn expect(&mut self, revision: u64) -> io::Result<()> {
        if self.held.iter().any(|run| run.contains(&revision)) && self.newest(revision..revision + 1, 1, 0)?.is_empty()
        {
            self.change(|table| link_the_next_to(table, revision))?;
        }
        Ok(())
    }

    /// For the records of a log that has been set aside, which would pass for changes that are in force.
    pub fn remove(&mut self, revisions: Range<u64>) -> io::Result<()> {
        let aside = self.store.path.with_extension("set-aside");
        self.change(|table| {
            let mut file = BufWriter::new(File::options().create(true).append(true).open(aside)?);
            for row in table.range(revisions.clone())? {
                file.write_all(&[row?.1.value().1, b"\n"].concat())?;
            }
            file.flush()?;
            file.get_ref().sync_data()?;
            Ok(table.retain_in(revisions, |_, _| false)?)
        })
    }

    fn change(&mut self, work: impl FnOnce(&mut Records) -> Result<(), redb::Error>) -> io::Result<()> {
        self.with_database(|database| {
            let transaction = database.begin_write()?;
            work(&mut transaction.open_table(RECORDS)?)?;
            Ok(transaction.commit()?)
        })?;
        self.is_in_doubt = true;
        self.check()
    }

    /// The revisions from 1 up to `end` that it lacks.
    pub fn gaps(&self, end: u64) -> Gaps {
        let starts = [1].into_iter().chain(self.held.iter().map(|run| run.end));
        let ends = self.held.iter().map(|run| run.start.min(end)).chain([end]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect()
    }

    /// Those of its gaps that some other keeper may be able to fill.
    pub fn awaited(&self, end: u64) -> Gaps {
        let is_lost = |gap: &Range<u64>| self.lost.iter().any(|lost| lost.start <= gap.start && gap.end <= lost.end);
        self.gaps(end).into_iter().filter(|gap| !is_lost(gap)).collect()
    }

    /// Notes that no keeper has these records.
    pub fn give_up_on(&mut self, gaps: Gaps) -> io::Result<()> {
        self.with_database(|database| {
            let transaction = database.begin_write()?;
            for gap in &gaps {
                transaction.open_table(LOST)?.insert(gap.start, gap.end)?;
            }
            Ok(transaction.commit()?)
        })?;
        self.lost.extend(gaps);
        Ok(())
    }

    /// The newest records among these revisions, newest first. It stops at `count`, or once it has passed `bytes`.
    pub fn newest(&mut self, revisions: Range<u64>, count: usize, bytes: usize) -> io::Result<Vec<Record>> {
        self.check()?;
        if self.held.is_empty() || revisions.is_empty() {
            return Ok(Vec::new());
        }
        self.with_database(|database| {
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
        self.check()?;
        if let Some(record) = self.unwritten.iter().find(|record| record.request_id().as_deref() == Some(id)) {
            return Ok(Some(record.clone()));
        }
        if self.held.is_empty() {
            return Ok(None);
        }
        let look = |database: &Database| Ok(database.begin_read()?.open_table(REQUESTS)?.get(id)?.map(|it| it.value()));
        let Some(revision) = self.with_database(look)? else { return Ok(None) };
        let record = self.newest(revision..revision + 1, 1, 0)?.pop();
        Ok(record.filter(|record| record.request_id().as_deref() == Some(id)))
    }
}

/// Says whether any of them contradicts the chain that was there.
fn write(database: &Database, records: &[Record]) -> Result<bool, redb::Error> {
    let transaction = database.begin_write()?;
    let (mut table, mut requests) = (transaction.open_table(RECORDS)?, transaction.open_table(REQUESTS)?);
    let mut contradicts = false;
    for record in records {
        let rival =
            table.range(record.previous + 1..)?.next().transpose()?.map(|(key, row)| (row.value().0, key.value()));
        insert(&mut table, record)?;
        if rival.is_some_and(|rival| rival.0 < record.revision && rival != (record.previous, record.revision)) {
            contradicts = true;
            link_the_next_to(&mut table, record.revision)?;
        }
        if let Some(id) = record.request_id() {
            requests.insert(id.as_str(), record.revision)?;
        }
    }
    drop((table, requests));
    transaction.commit()?;
    Ok(contradicts)
}

fn insert(table: &mut Records, record: &Record) -> Result<(), redb::Error> {
    let json = serde_json::to_vec(record).expect("a record always encodes");
    table.insert(record.revision, (record.previous, &json[..]))?;
    Ok(())
}

/// A restore brings back records that the record of their loss has leapt over.
fn link_the_next_to(table: &mut Records, revision: u64) -> Result<(), redb::Error> {
    let next: Record = match table.range(revision + 1..)?.next().transpose()? {
        Some((_, row)) if row.value().0 < revision => {
            serde_json::from_slice(row.value().1).map_err(io::Error::other)?
        }
        _ => return Ok(()),
    };
    insert(table, &Record { previous: revision, ..next })
}

/// The runs that it accounts for, and the leaps.
fn revisions_in(database: &Database) -> Result<(Gaps, Gaps), redb::Error> {
    let table = match database.begin_read()?.open_table(RECORDS) {
        Err(redb::TableError::TableDoesNotExist(_)) => return Ok(Default::default()),
        table => table?,
    };
    let (mut runs, mut leaps, mut last) = (Gaps::new(), Gaps::new(), 0);
    for row in table.iter()? {
        let (revision, row) = row?;
        let (previous, revision) = (row.value().0, revision.value());
        leaps.extend((previous < std::mem::replace(&mut last, revision)).then_some(previous + 1..revision));
        while runs.pop_if(|run| run.start > previous).is_some() {}
        join(&mut runs, previous + 1..revision + 1);
    }
    Ok((runs, leaps))
}

fn lost_in(database: &Database) -> Result<Gaps, redb::Error> {
    store::rows(&database.begin_read()?, LOST, |start, end| start..end)
}

/// Adds a run that begins no earlier than the last.
fn join(runs: &mut Vec<Range<u64>>, next: Range<u64>) {
    match runs.last_mut() {
        Some(last) if next.start <= last.end => last.end = last.end.max(next.end),
        _ => runs.push(next),
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn record(revision: u64) -> Record {
        let (what, statement) = (format!("change {revision}."), format!("[\"id{revision}\",{}]", "1".repeat(2_000)));
        let (unix_s, operator, signature) = Default::default();
        Record { revision, previous: revision - 1, unix_s, operator, what, statement, signature }
    }

    #[test]
    fn records_that_no_keeper_has_are_not_awaited_again_after_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let mut archive = Archive::open(folder.path()).unwrap();
        archive.add(vec![record(10)]).unwrap();
        archive.give_up_on(archive.gaps(11)).unwrap();
        drop(archive);
        let archive = Archive::open(folder.path()).unwrap();
        assert_eq!((archive.gaps(20), archive.awaited(20)), (vec![1..10, 11..20], Vec::from_iter(Some(11..20))));
    }

    #[test]
    fn the_records_of_lost_changes_are_set_aside_once_the_history_has_leapt_over_them() {
        let folder = tempfile::tempdir().unwrap();
        let mut archive = Archive::open(folder.path()).unwrap();
        archive.add((1..=5).map(record).collect()).unwrap();
        archive.add(vec![Record { previous: 2, ..record(100) }]).unwrap();
        for (end, count) in [(100, 5), (101, 2)] {
            archive.follow_the_chain(end).unwrap();
            assert_eq!(archive.newest(1..100, 9, usize::MAX).unwrap().len(), count);
        }
        assert_eq!((archive.find("id4").unwrap(), archive.gaps(101)), (None, Gaps::new()));
        assert_eq!(fs::read_to_string(folder.path().join("history.set-aside")).unwrap().lines().count(), 3);
    }

    #[test]
    fn restored_records_go_before_the_record_of_their_loss_and_a_keeper_that_missed_them_has_a_gap() {
        for has_missed_them in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let mut archive = Archive::open(folder.path()).unwrap();
            archive.add(vec![Record { previous: 0, ..record(100) }]).unwrap();
            archive.add((1..=5).map(record).filter(|_| !has_missed_them).collect()).unwrap();
            archive.expect(5).and_then(|()| archive.follow_the_chain(101)).unwrap();
            assert_eq!(archive.gaps(101), Vec::from_iter(has_missed_them.then_some(1..6)));
            assert_eq!(archive.find("id4").unwrap().is_none(), has_missed_them);
        }
    }

    #[test]
    fn damage_while_it_is_open_gives_an_error_and_then_a_gap_and_never_a_false_record() {
        let damages: [fn(&mut [u8], usize); 2] =
            [|file, at| file[at] ^= 1, |file, at| file[at & !4_095..][..4_096].fill(0)];
        for damage in damages {
            let folder = tempfile::tempdir().unwrap();
            let (mut archive, path) = (Archive::open(folder.path()).unwrap(), folder.path().join("history.redb"));
            archive.add((1..=1_000).map(record).collect()).unwrap();
            archive.add(vec![record(1_001)]).unwrap();
            assert_eq!(archive.newest(1..1_002, usize::MAX, usize::MAX).unwrap().len(), 1_001);
            let mut file = fs::read(&path).unwrap();
            let at = file.windows(11).position(|text| text == b"change 500.").unwrap();
            damage(&mut file, at);
            fs::write(&path, file).unwrap();

            assert!(archive.newest(1..1_002, usize::MAX, usize::MAX).is_err());
            assert_eq!(archive.gaps(1_002), Vec::from_iter(Some(1..1_002)));
            assert!(!archive.take_alarms().is_empty());
            archive.add(vec![record(500)]).unwrap();
            assert_eq!(archive.find("id500").unwrap(), Some(record(500)));
        }
    }
}
