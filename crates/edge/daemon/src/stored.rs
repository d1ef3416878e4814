//! Files in a data folder. Each is replaced whole, and has a checksum, so a damaged one is set aside, and taken as absent.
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
    // One that another user's run has left could not be opened.
    fs::remove_file(&draft).ok();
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

/// `None` if there is no such file, or it does not begin with this `kind` and a number. An error says nothing against what
/// is in the file.
pub fn open(path: &Path, kind: &str) -> io::Result<Option<Contents>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let heading = bytes.split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default();
    let Some((_, format)) = parse_heading(heading).filter(|(found, _)| *found == kind) else {
        return Ok(damaged(path));
    };
    let sound = bytes[heading.len()..].split_first_chunk().filter(|(checksum, body)| blake3::hash(body) == **checksum);
    Ok(Some(Contents { format, body: sound.map(|(_, body)| body.to_vec()) }))
}

/// For a file that can be fetched again. One that is of no use is moved aside, so that nothing is written over it.
pub fn read<T: DeserializeOwned>(path: &Path, heading: &[u8]) -> Option<T> {
    postcard::from_bytes(&read_bytes(path, heading)?).ok().or_else(|| damaged(path))
}

/// The same, not yet decoded.
pub fn read_bytes(path: &Path, heading: &[u8]) -> Option<Vec<u8>> {
    let (kind, own) = parse_heading(heading).expect("a heading is a kind and a number");
    match open(path, kind).transpose()? {
        Ok(Contents { format, body }) if format == own => body.or_else(|| damaged(path)),
        Ok(Contents { format, .. }) => set_aside(path, &aside(path, format), "is of another format"),
        // Nothing can be written over a folder.
        Err(error) if error.kind() == ErrorKind::IsADirectory => None,
        Err(error) => set_aside(path, &path.with_added_extension("unread"), &format!("cannot be read ({error})")),
    }
}

/// Where a file of another format is kept.
pub fn aside(path: &Path, format: u32) -> PathBuf {
    path.with_added_extension(format!("format-{format}"))
}

pub fn damaged<T>(path: &Path) -> Option<T> {
    set_aside(path, &path.with_added_extension("corrupt"), "is damaged")
}

fn set_aside<T>(path: &Path, aside: &Path, why: &str) -> Option<T> {
    let file = path.display();
    match fs::rename(path, aside) {
        Ok(()) => tracing::warn!(%file, now = %aside.display(), "a stored file {why}, and is set aside"),
        Err(error) => tracing::warn!(%file, %error, "a stored file {why}, and cannot be set aside"),
    }
    None
}

fn parse_heading(line: &[u8]) -> Option<(&str, u32)> {
    let (kind, format) = str::from_utf8(line).ok()?.strip_suffix('\n')?.rsplit_once(' ')?;
    Some((kind, format.parse().ok()?))
}

fn folder(path: &Path) -> &Path {
    path.parent().expect("it is in a data folder")
}
