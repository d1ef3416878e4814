//! The keeper's list of records, in `keeper.redb`.
//!
//! Each format has a table of its own. A migration adds today's in one transaction, so one that is cut off loses nothing.
//! The earlier tables are then neither read nor changed.

#[cfg(test)]
mod tests;

use std::io;
use std::ops::Range;
use std::path::Path;

use poletop_keeper::{DISK_FORMAT, EarlierLogs, Migrated, Record, Unmigrated};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use super::{Store, of_another_format, rows};
use crate::service::archive::Archive;

type Records = TableDefinition<'static, u64, &'static [u8]>;

const _: () = assert!(DISK_FORMAT == 6, "name the table for the new format");
const RECORDS: Records = TableDefinition::new("records 6");
const FORMAT5: Records = TableDefinition::new("records 5");
const FORMAT4: Records = TableDefinition::new("records 4");
/// Of formats 2 and 3.
const BEFORE: Records = TableDefinition::new("records");
/// See [`EarlierLogs::last_seen`].
const LAST_SEEN: TableDefinition<(), &str> = TableDefinition::new("migrated to 4");
/// A log that a release of format 4 replaced. The history lists its changes.
const SET_ASIDE: Records = TableDefinition::new("records 4, set aside");
/// From a migration until it has trimmed the archive: the first revision of the log that it has set aside.
const TO_TRIM: TableDefinition<(), u64> = TableDefinition::new("archive to trim");

pub struct RecordStore {
    file: Store,
    /// Whether its migration has found two logs that had parted, and has set one aside.
    pub has_set_aside: bool,
}

#[derive(Default)]
enum Found {
    #[default]
    Nothing,
    /// With any [`TO_TRIM`].
    Todays(Vec<Vec<u8>>, Option<u64>),
    /// An error is the archive's, and says nothing against this file.
    Earlier(io::Result<Migrated>),
}

impl RecordStore {
    pub fn new(folder: &Path) -> RecordStore {
        let tables = super::names(&[&RECORDS, &FORMAT5, &FORMAT4, &BEFORE, &LAST_SEEN, &SET_ASIDE, &TO_TRIM]);
        RecordStore { file: Store::at(folder.join("keeper.redb"), tables), has_set_aside: false }
    }

    /// In today's format. `keeper` is the name of the controller whose store it is.
    pub fn read(&mut self, keeper: &str, alarm: impl Fn(String)) -> io::Result<Vec<Vec<u8>>> {
        let folder = self.file.path.parent().expect("it is in a data folder").to_owned();
        let archive = || {
            let mut archive = Archive::open(&folder)?;
            archive.take_alarms().into_iter().for_each(&alarm);
            io::Result::Ok(archive)
        };
        let archived =
            |revisions| Ok(archive()?.newest(revisions, usize::MAX, usize::MAX)?.into_iter().rev().collect());
        let (records, to_trim) = match self.file.first_read(|database| find(database, keeper, archived), &alarm)? {
            Found::Nothing => return Ok(Vec::new()),
            Found::Todays(records, to_trim) => (records, to_trim),
            Found::Earlier(migrated) => {
                let Migrated { record, unreadable, set_aside_from } = migrated?;
                if unreadable > 0 {
                    alarm(format!(
                        "the last {unreadable} records that an earlier release left on its disk could not be read"
                    ));
                }
                let Some(record) = record else { return Ok(Vec::new()) };
                self.file.with_database(|database| write(database, &record, true, set_aside_from))?;
                tracing::info!("the keeper's store has been migrated to format {DISK_FORMAT}");
                (vec![record], set_aside_from)
            }
        };
        if let Some(first) = to_trim {
            self.has_set_aside = true;
            archive()?.remove(first..u64::MAX)?;
            self.file.with_database(|database| {
                let transaction = database.begin_write()?;
                transaction.delete_table(TO_TRIM)?;
                Ok(transaction.commit()?)
            })?;
        }
        Ok(records)
    }

    /// Returns once it is synced.
    pub fn write(&mut self, record: &[u8], replace: bool, alarm: impl FnOnce(String)) -> io::Result<()> {
        // After an error the keeper writes all that it has, so nothing is lost with a file that has been damaged meanwhile.
        if replace && self.file.database.is_none() {
            self.file.first_read(|_| Ok(()), alarm)?;
        }
        self.file.with_database(|database| write(database, record, replace, None))
    }
}

fn write(database: &Database, record: &[u8], replace: bool, to_trim: Option<u64>) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    if let Some(first) = to_trim {
        transaction.open_table(TO_TRIM)?.insert((), first)?;
    }
    if replace {
        transaction.delete_table(RECORDS)?;
    }
    let mut table = transaction.open_table(RECORDS)?;
    let next = table.last()?.map_or(0, |(last, _)| last.value() + 1);
    table.insert(next, record)?;
    drop(table);
    Ok(transaction.commit()?)
}

fn find(
    database: &Database,
    keeper: &str,
    archived: impl FnOnce(Range<u64>) -> io::Result<Vec<Record>>,
) -> Result<Found, redb::Error> {
    let records = rows(&database.begin_read()?, RECORDS, |_, record| record.to_vec())?;
    if !records.is_empty() {
        return Ok(Found::Todays(records, rows(&database.begin_read()?, TO_TRIM, |(), first| first)?.pop()));
    }
    match earlier_logs(database)?.migrate(keeper, archived) {
        Ok(migrated) => Ok(Found::Earlier(Ok(migrated))),
        Err(Unmigrated::Archive(error)) => Ok(Found::Earlier(Err(error))),
        Err(Unmigrated::UnknownFormat) => {
            Err(of_another_format("its records are of a format that this build does not know"))
        }
    }
}

fn earlier_logs(database: &Database) -> Result<EarlierLogs, redb::Error> {
    let transaction = database.begin_read()?;
    let records = |table: Records| rows(&transaction, table, |_, record| record.to_vec());
    let last_seen = rows(&transaction, LAST_SEEN, |(), id| id.to_owned())?.pop();
    Ok(EarlierLogs { format5: records(FORMAT5)?, format4: records(FORMAT4)?, before: records(BEFORE)?, last_seen })
}
