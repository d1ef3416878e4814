//! The keeper's list of records, in `keeper.redb`.
//!
//! Each format has a table of its own. A migration adds today's in one transaction, and never touches the one that it is
//! from. So one that is cut off loses nothing, and an earlier release still finds its records, and cannot harm these.

#[cfg(test)]
mod tests;

use std::io;
use std::path::Path;

use poletop_keeper::{DISK_FORMAT, Migrated, TwoLogs, has_request, migrate};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use super::{Store, of_another_format, rows};
use crate::service::archive::Archive;

type Records = TableDefinition<'static, u64, &'static [u8]>;

const _: () = assert!(DISK_FORMAT == 4, "name the tables for the new format");
const RECORDS: Records = TableDefinition::new("records 4");
/// Of formats 2 and 3.
const EARLIER: Records = TableDefinition::new("records");
/// The id of the last change that was in [`EARLIER`] when that was last looked at.
const MIGRATED: TableDefinition<(), &str> = TableDefinition::new("migrated to 4");
/// What [`RECORDS`] had before operators went back to an earlier release, and saved other changes there.
const SET_ASIDE: Records = TableDefinition::new("records 4, set aside");

pub struct RecordStore {
    file: Store,
    /// Whether reading it has set today's records aside, in favour of an earlier release's.
    pub has_set_aside: bool,
}

#[derive(Default)]
struct Found {
    records: Vec<Vec<u8>>,
    earlier: Vec<Vec<u8>>,
    migrated: Option<String>,
}

impl RecordStore {
    pub fn new(folder: &Path) -> RecordStore {
        let tables = super::names(&[&RECORDS, &EARLIER, &MIGRATED, &SET_ASIDE]);
        RecordStore { file: Store::at(folder.join("keeper.redb"), tables), has_set_aside: false }
    }

    /// In today's format. `keeper` is the name of the controller whose store it is.
    pub fn read(&mut self, keeper: &str, alarm: impl Fn(String)) -> io::Result<Vec<Vec<u8>>> {
        let read = |database: &Database| {
            let Found { records, earlier, migrated } = find(database)?;
            if earlier.is_empty() {
                return Ok((records, None, migrated));
            }
            let unknown = || of_another_format("its records are of a format that this build does not know");
            Ok((records, Some(migrate(&earlier, keeper).ok_or_else(unknown)?), migrated))
        };
        let (records, earlier, migrated) = self.file.first_read(read, &alarm)?;
        let is_news = |earlier: &Migrated| earlier.last_request.is_some() && earlier.last_request != migrated;
        let Some(earlier) = earlier else { return Ok(records) };
        if !records.is_empty() && !is_news(&earlier) {
            return self.keep_todays(earlier.record, records, keeper, alarm);
        }
        let Migrated { from_format, mut record, last_request, unreadable } = earlier;
        // Under the earlier release this keeper may only have caught up with changes that it has in both formats.
        if last_request.as_ref().is_some_and(|id| has_request(&records, keeper, id)) {
            self.file.with_database(|database| adopt(database, None, last_request.as_deref()))?;
            return self.keep_todays(record, records, keeper, alarm);
        }
        let mut to_drop = None;
        if !records.is_empty() {
            let (logs, mut archive) = (TwoLogs::read(&[record], &records, keeper), self.archive(&alarm)?);
            let [own, other] = logs.histories_begin().map(|begins| begins.0);
            let mut archived = archive.newest(own.min(other)..u64::MAX, usize::MAX, usize::MAX)?;
            archived.reverse();
            (record, to_drop) = (logs.go_on_from_the_earlier(&archived), Some((archive, own..u64::MAX)));
        }
        self.file.with_database(|database| adopt(database, Some(&record), last_request.as_deref()))?;
        if let Some((mut archive, revisions)) = to_drop {
            self.has_set_aside = true;
            archive.remove(revisions)?;
        }
        tracing::info!("the keeper's store has been migrated from format {from_format} to format {DISK_FORMAT}");
        if unreadable > 0 {
            alarm(format!("the last {unreadable} records that an earlier release left on its disk could not be read"));
        }
        Ok(vec![record])
    }

    /// No operator has saved anything under the earlier release, but it may have used some revisions.
    fn keep_todays(
        &mut self,
        earlier: Vec<u8>,
        records: Vec<Vec<u8>>,
        keeper: &str,
        alarm: impl Fn(String),
    ) -> io::Result<Vec<Vec<u8>>> {
        let logs = TwoLogs::read(&[earlier], &records, keeper);
        let Some(last) = logs.unshared_record() else { return Ok(records) };
        if self.archive(&alarm)?.newest(last.revision..last.revision + 1, 1, 0)?.contains(last) {
            return Ok(records);
        }
        let record = logs.go_on_from_todays();
        self.write(&record, true, alarm).map(|()| vec![record])
    }

    fn archive(&self, alarm: impl Fn(String)) -> io::Result<Archive> {
        let mut archive = Archive::open(self.file.path.parent().expect("it is in a data folder"))?;
        archive.take_alarms().into_iter().for_each(alarm);
        Ok(archive)
    }

    /// Returns once it is synced.
    pub fn write(&mut self, record: &[u8], replace: bool, alarm: impl FnOnce(String)) -> io::Result<()> {
        // After an error the keeper writes all that it has, so nothing is lost with a file that has been damaged meanwhile.
        if replace && self.file.database.is_none() {
            self.file.first_read(|_| Ok(()), alarm)?;
        }
        self.file.with_database(|database| {
            let transaction = database.begin_write()?;
            if replace {
                transaction.delete_table(RECORDS)?;
            }
            let mut table = transaction.open_table(RECORDS)?;
            let next = table.last()?.map_or(0, |(last, _)| last.value() + 1);
            table.insert(next, record)?;
            drop(table);
            Ok(transaction.commit()?)
        })
    }
}

fn find(database: &Database) -> Result<Found, redb::Error> {
    let transaction = database.begin_read()?;
    let records = |table: Records| rows(&transaction, table, |_, record| record.to_vec());
    let migrated = rows(&transaction, MIGRATED, |(), id| id.to_owned())?.pop();
    Ok(Found { records: records(RECORDS)?, earlier: records(EARLIER)?, migrated })
}

/// Notes how far the earlier records go, and with a `record` makes that the only one of today's.
fn adopt(database: &Database, record: Option<&Vec<u8>>, last_request: Option<&str>) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    if let Some(id) = last_request {
        transaction.open_table(MIGRATED)?.insert((), id)?;
    }
    if let Some(record) = record {
        if transaction.open_table(RECORDS)?.last()?.is_some() {
            transaction.delete_table(SET_ASIDE)?;
            transaction.rename_table(RECORDS, SET_ASIDE)?;
        }
        transaction.open_table(RECORDS)?.insert(0, &record[..])?;
    }
    Ok(transaction.commit()?)
}
