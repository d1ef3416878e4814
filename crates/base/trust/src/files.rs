//! Files that hold keys.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use tempfile::NamedTempFile;

use crate::Error;

fn about(path: &Path, problem: impl Display) -> Error {
    Error::File { path: path.to_owned(), problem: problem.to_string() }
}

pub fn read<T, E: Display>(path: &Path, parse: impl FnOnce(&str) -> Result<T, E>) -> Result<T, Error> {
    let text = std::fs::read_to_string(path).map_err(|error| about(path, error))?;
    parse(&text).map_err(|error| about(path, error))
}

/// It differs once the file has been replaced, written, or given to another owner.
pub type Stamp = (u64, u64, i64, i64);

/// `None` if there is no such file, or it is a pipe, which can be read only once.
pub fn stamp(path: &Path) -> Option<Stamp> {
    let file = std::fs::metadata(path).ok().filter(|it| it.is_file())?;
    Some((file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
}

/// Replaces the file whole. Like any temporary file it has mode 0600 from the start, so the key is never exposed.
pub fn write_secret(path: &Path, text: &str) -> Result<(), Error> {
    let write = || -> io::Result<File> { Ok(draft(path, text)?.persist(path)?) };
    write().map(drop).map_err(|error| about(path, error))
}

/// Replaces a file on a board, whole and with mode 0600. It outlasts a loss of power, and belongs to the owner of its
/// folder, so that the daemon can read what root has written.
pub fn install(path: &Path, text: &str) -> Result<(), Error> {
    let write = || -> io::Result<()> {
        let (file, folder) = (draft(path, text)?, File::open(folder_of(path))?);
        let owner = folder.metadata()?;
        if file.as_file().metadata()?.uid() == 0 {
            fchown(&file, Some(owner.uid()), Some(owner.gid()))?;
        }
        file.as_file().sync_all()?;
        file.persist(path)?;
        folder.sync_all()
    };
    write().map_err(|error| about(path, error))
}

fn draft(path: &Path, text: &str) -> io::Result<NamedTempFile> {
    std::fs::create_dir_all(folder_of(path))?;
    let mut file = NamedTempFile::new_in(folder_of(path))?;
    file.write_all(text.as_bytes()).map(|()| file)
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
