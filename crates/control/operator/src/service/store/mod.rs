//! A keeper's files, which are redb's. Each is sound, damaged or of another format, and those are never confused.
//!
//! The names of a file's tables say which format it is. One that this build does not know is another release's, and
//! the file is then left exactly as it is.

mod checked_file;
mod held_back;
mod records;

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::{fs, io};

pub use records::RecordStore;
use redb::{Database, Key, ReadTransaction, ReadableDatabase, ReadableTable, TableDefinition, TableHandle, Value};

use self::checked_file::CheckedFile;
use self::held_back::HeldBack;

/// The store is read once, at the start.
const CACHE_BYTES: usize = 256 * 1024;

pub struct Store {
    pub path: PathBuf,
    /// All that this build knows such a file to have.
    tables: Vec<String>,
    /// Opened when first needed, and again after each error, which redb does not recover from by itself.
    database: Option<Database>,
}

impl Store {
    pub fn at(path: PathBuf, tables: Vec<String>) -> Store {
        Store { path, tables, database: None }
    }

    /// A damaged store is set aside, and counts as empty. A missing one is not created. `read` must not write, and
    /// may find the file to be [of another format](of_another_format).
    pub fn first_read<T: Default>(
        &mut self,
        read: impl FnOnce(&Database) -> Result<T, redb::Error>,
        alarm: impl FnOnce(String),
    ) -> io::Result<T> {
        if !self.path.try_exists()? {
            return Ok(T::default());
        }
        self.database = None;
        let error = match self.open(read).map_err(|error| self.explain(error)) {
            Ok((database, value)) => {
                self.database = Some(database);
                return Ok(value);
            }
            Err(error) if is_damage(&error) => error,
            Err(error) => return Err(error),
        };
        // An earlier one may have more in it than this.
        let numbered = (2..).map(|nth| self.path.with_extension(format!("corrupt-{nth}")));
        let mut names = [self.path.with_extension("corrupt")].into_iter().chain(numbered);
        let aside = names.find(|name| !name.exists()).expect("some name is free");
        fs::rename(&self.path, &aside)?;
        alarm(format!("the keeper's store is damaged ({error}); it is now {}, and counts as empty", aside.display()));
        Ok(T::default())
    }

    pub fn with_database<T>(&mut self, work: impl FnOnce(&Database) -> Result<T, redb::Error>) -> io::Result<T> {
        let opened = self.database.take().map_or_else(|| Ok(self.open(|_| Ok(()))?.0), Ok);
        let result = opened.and_then(|database| {
            let value = work(&database)?;
            self.database = Some(database);
            Ok(value)
        });
        result.map_err(|error| self.explain(error))
    }

    /// Nothing is written to the file unless its tables are known, and `read` succeeds.
    fn open<T>(&self, read: impl FnOnce(&Database) -> Result<T, redb::Error>) -> Result<(Database, T), redb::Error> {
        let folder = self.path.parent().unwrap_or(Path::new("."));
        fs::create_dir_all(folder)?;
        let (mut builder, file) = (Database::builder(), HeldBack::new(CheckedFile::open(&self.path)?));
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
        let database = builder.create_with_backend(file.clone())?;
        let unknown = database.begin_read()?.list_tables()?.find(|it| !self.tables.iter().any(|own| own == it.name()));
        if let Some(table) = unknown {
            return Err(of_another_format(&format!("it has the table `{}`, of a later release", table.name())));
        }
        let value = read(&database)?;
        file.release().map_err(redb::StorageError::from)?;
        // Syncing a new file does not sync its name.
        fs::File::open(folder)?.sync_all()?;
        Ok((database, value))
    }

    fn explain(&self, error: redb::Error) -> io::Error {
        let another_format = |why: String| {
            let advice = "It is not damaged, and has not been changed. Start the release that wrote it, or a later one";
            io::Error::new(
                ErrorKind::Unsupported,
                format!("{} is of another format: {why}. {advice}", self.path.display()),
            )
        };
        match error {
            redb::Error::Io(error) if error.kind() == ErrorKind::Unsupported && error.raw_os_error().is_none() => {
                another_format(error.to_string())
            }
            redb::Error::Io(error) => error,
            redb::Error::TableTypeMismatch { .. } | redb::Error::TableIsMultimap(_) => {
                another_format(error.to_string())
            }
            redb::Error::DatabaseAlreadyOpen | redb::Error::PreviousIo => {
                io::Error::new(ErrorKind::ResourceBusy, error.to_string())
            }
            _ => io::Error::other(error.to_string()),
        }
    }
}

pub fn names(tables: &[&dyn TableHandle]) -> Vec<String> {
    tables.iter().map(|table| table.name().to_owned()).collect()
}

/// What `each` makes of every row. A table that does not exist has none.
pub fn rows<K: Key + 'static, V: Value + 'static, T>(
    transaction: &ReadTransaction,
    table: TableDefinition<K, V>,
    each: impl Fn(K::SelfType<'_>, V::SelfType<'_>) -> T,
) -> Result<Vec<T>, redb::Error> {
    match transaction.open_table(table) {
        Err(redb::TableError::TableDoesNotExist(_)) => Ok(Vec::new()),
        table => table?.iter()?.map(|row| Ok(row.map(|(key, value)| each(key.value(), value.value()))?)).collect(),
    }
}

fn of_another_format(why: &str) -> redb::Error {
    io::Error::new(ErrorKind::Unsupported, why).into()
}

/// Other errors say nothing against what is in the file: no room, a failed sync, another process, another format.
fn is_damage(error: &io::Error) -> bool {
    !matches!(error.kind(), ErrorKind::ResourceBusy | ErrorKind::Unsupported) && error.raw_os_error().is_none()
}
