//! Files in a data folder. Each is replaced whole, and has a checksum, so a damaged one is taken as absent.
//!
//! Its first line names its format, so that another release's is never taken for a damaged one.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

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

/// What a file's first line says that it is, as in `poletop gateway 4`.
pub struct Contents {
    pub format: u32,
    /// `None` if the rest is damaged. Only for a format that this build knows does that mean anything.
    pub body: Option<Vec<u8>>,
}

/// `None` if there is no such file, or it does not begin with this `kind` and a number.
pub fn open(path: &Path, kind: &str) -> Option<Contents> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return None,
        bytes => bytes.unwrap_or_default(),
    };
    let heading = bytes.split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default();
    let Some((_, format)) = parse_heading(heading).filter(|(found, _)| *found == kind) else {
        return damaged(path);
    };
    let sound = bytes[heading.len()..].split_first_chunk().filter(|(checksum, body)| blake3::hash(body) == **checksum);
    Some(Contents { format, body: sound.map(|(_, body)| body.to_vec()) })
}

/// For a file that can be fetched again. One of another format is moved aside, so that nothing is written over it.
pub fn read<T: DeserializeOwned>(path: &Path, heading: &[u8]) -> Option<T> {
    let (kind, own) = parse_heading(heading).expect("a heading is a kind and a number");
    let Contents { format, body } = open(path, kind)?;
    if format == own {
        return body.and_then(|body| postcard::from_bytes(&body).ok()).or_else(|| damaged(path));
    }
    let (file, aside) = (path.display(), aside(path, format));
    match fs::rename(path, &aside) {
        Ok(()) => tracing::info!(%file, format, own, now = %aside.display(), "a file of another format is set aside"),
        Err(error) => tracing::warn!(%file, format, own, %error, "a file of another format cannot be set aside"),
    }
    None
}

/// Where a file of another format is kept.
pub fn aside(path: &Path, format: u32) -> PathBuf {
    path.with_added_extension(format!("format-{format}"))
}

pub fn damaged<T>(path: &Path) -> Option<T> {
    tracing::warn!(file = %path.display(), "a stored file is damaged, and is taken as absent");
    None
}

fn parse_heading(line: &[u8]) -> Option<(&str, u32)> {
    let (kind, format) = str::from_utf8(line).ok()?.strip_suffix('\n')?.rsplit_once(' ')?;
    Some((kind, format.parse().ok()?))
}

fn folder(path: &Path) -> &Path {
    path.parent().expect("it is in a data folder")
}
