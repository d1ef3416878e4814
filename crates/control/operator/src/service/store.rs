//! The keeper's list of records, in redb.

use std::path::{Path, PathBuf};
use std::{fs, io};

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use super::checked_file::CheckedFile;

const RECORDS: TableDefinition<u64, &[u8]> = TableDefinition::new("records");
/// The store is read once, at the start.
const CACHE_BYTES: usize = 256 * 1024;

pub struct Store {
    path: PathBuf,
    /// Opened when first needed, and again after each error, which redb does not recover from by itself.
    database: Option<Database>,
}

impl Store {
    pub fn new(folder: &Path) -> Store {
        Store::at(folder.join("keeper.redb"))
    }

    /// For another file that needs the same care: the archive.
    pub fn at(path: PathBuf) -> Store {
        Store { path, database: None }
    }

    pub fn read(&mut self, alarm: impl FnOnce(String)) -> io::Result<Vec<Vec<u8>>> {
        self.first_read(read_all, alarm)
    }

    /// A damaged store is set aside, and counts as empty. A missing one is not created.
    pub fn first_read<T: Default>(
        &mut self,
        read: impl FnOnce(&Database) -> Result<T, redb::Error>,
        alarm: impl FnOnce(String),
    ) -> io::Result<T> {
        if !self.path.try_exists()? {
            return Ok(T::default());
        }
        let error = match self.with_database(read) {
            Err(error) if !is_passing(&error) => error,
            other => return other,
        };
        let aside = self.path.with_extension("corrupt");
        fs::rename(&self.path, &aside)?;
        alarm(format!("the keeper's store is damaged ({error}); it is now {}, and counts as empty", aside.display()));
        Ok(T::default())
    }

    /// Returns once it is synced.
    pub fn write(&mut self, record: &[u8], replace: bool, alarm: impl FnOnce(String)) -> io::Result<()> {
        // After an error the keeper writes all that it has, so nothing is lost with a file that has been damaged meanwhile.
        if replace && self.database.is_none() {
            self.first_read(|_| Ok(()), alarm)?;
        }
        self.with_database(|database| {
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

    pub fn with_database<T>(&mut self, work: impl FnOnce(&Database) -> Result<T, redb::Error>) -> io::Result<T> {
        let result = self.database.take().map_or_else(|| self.open(), Ok).and_then(|database| {
            let value = work(&database)?;
            self.database = Some(database);
            Ok(value)
        });
        result.map_err(|error| match error {
            redb::Error::Io(error) => error,
            redb::Error::DatabaseAlreadyOpen | redb::Error::PreviousIo => {
                io::Error::new(io::ErrorKind::ResourceBusy, error.to_string())
            }
            _ => io::Error::other(error.to_string()),
        })
    }

    fn open(&self) -> Result<Database, redb::Error> {
        let folder = self.path.parent().unwrap_or(Path::new("."));
        fs::create_dir_all(folder)?;
        let mut builder = Database::builder();
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
        let database = builder.create_with_backend(CheckedFile::open(&self.path)?)?;
        // Syncing a new file does not sync its name.
        fs::File::open(folder)?.sync_all()?;
        Ok(database)
    }
}

fn read_all(database: &Database) -> Result<Vec<Vec<u8>>, redb::Error> {
    let table = match database.begin_read()?.open_table(RECORDS) {
        Err(redb::TableError::TableDoesNotExist(_)) => return Ok(Vec::new()),
        table => table?,
    };
    table.iter()?.map(|row| Ok(row?.1.value().to_vec())).collect()
}

/// Whether an error says nothing against what is in the file: no room, a failed sync, another process.
fn is_passing(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::ResourceBusy || error.raw_os_error().is_some()
}
