//! Files in a data folder. Each is replaced whole, and has a checksum, so a damaged one is taken as absent.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Makes the folder, and keeps a second `daemon` out of it until the result is dropped.
pub fn lock(data: &Path, daemon: &str) -> Result<File> {
    fs::create_dir_all(data).with_context(|| format!("cannot make the data folder {}", data.display()))?;
    // The folder itself is locked, which needs no room on the disk.
    let lock = File::open(data).with_context(|| format!("cannot open the data folder {}", data.display()))?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another {daemon} is running in {}", data.display()),
        other => other.with_context(|| format!("cannot lock {}", data.display())).map(|()| lock),
    }
}

/// `format` begins the file. After a power cut the old file may be back, but never half of the new one.
pub fn replace(path: &Path, format: &[u8], value: &impl Serialize) -> io::Result<()> {
    let (body, draft) = (postcard::to_stdvec(value).map_err(io::Error::other)?, path.with_file_name("draft"));
    fs::create_dir_all(folder(path))?;
    let mut file = File::create(&draft)?;
    file.write_all(&[format, blake3::hash(&body).as_bytes(), &body].concat())?;
    file.sync_data()?;
    fs::rename(draft, path)
}

/// Like [`replace`], but once it has returned a power cut cannot bring the old file back.
pub fn commit(path: &Path, format: &[u8], value: &impl Serialize) -> io::Result<()> {
    replace(path, format, value)?;
    File::open(folder(path))?.sync_all()
}

pub fn read<T: DeserializeOwned>(path: &Path, format: &[u8]) -> Option<T> {
    let decode = |bytes: Vec<u8>| {
        let (checksum, body) = bytes.strip_prefix(format)?.split_first_chunk::<32>()?;
        (blake3::hash(body) == *checksum).then(|| postcard::from_bytes(body).ok())?
    };
    let value = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return None,
        bytes => bytes.ok().and_then(decode),
    };
    if value.is_none() {
        tracing::warn!(file = %path.display(), "a stored file is damaged or another build's, and is taken as absent");
    }
    value
}

fn folder(path: &Path) -> &Path {
    path.parent().expect("it is in a data folder")
}
