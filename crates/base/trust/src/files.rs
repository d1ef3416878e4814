//! Files that hold keys.

use std::fmt::Display;
use std::io::{self, Write};
use std::path::Path;

use crate::Error;

fn about(path: &Path, problem: impl Display) -> Error {
    Error::File { path: path.to_owned(), problem: problem.to_string() }
}

pub fn read<T, E: Display>(path: &Path, parse: impl FnOnce(&str) -> Result<T, E>) -> Result<T, Error> {
    let text = std::fs::read_to_string(path).map_err(|error| about(path, error))?;
    parse(&text).map_err(|error| about(path, error))
}

/// Replaces the file whole. Like any temporary file it has mode 0600 from the start, so the key is never exposed.
pub fn write_secret(path: &Path, text: &str) -> Result<(), Error> {
    let write = || -> io::Result<()> {
        let folder = path.parent().unwrap_or(Path::new(""));
        std::fs::create_dir_all(folder)?;
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        file.write_all(text.as_bytes())?;
        file.persist(path)?;
        Ok(())
    };
    write().map_err(|error| about(path, error))
}
