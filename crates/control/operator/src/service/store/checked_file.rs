//! A file for redb that notices when a page changes behind its back.
//!
//! redb checks a file only when it is opened. After that it trusts what it reads, and gives wrong answers or panics on a
//! page that has gone bad. So this remembers a hash of each page as it was then, or was last written: 8 bytes for 4 kB.

use std::fs::{File, TryLockError};
use std::hash::{DefaultHasher, Hasher};
use std::io::{self, ErrorKind};
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use redb::{BackendError, StorageBackend};
use rustix::io::Errno;

const PAGE_BYTES: usize = 4_096;

#[derive(Debug)]
pub struct CheckedFile {
    file: File,
    hashes: Mutex<Vec<Option<NonZeroU64>>>,
}

impl CheckedFile {
    /// Creates it if need be, and locks it.
    pub fn open(path: &Path) -> io::Result<CheckedFile> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path).map_err(as_damage)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => {
                Err(io::Error::new(ErrorKind::ResourceBusy, "another process has it open"))
            }
            _ => Ok(CheckedFile { file, hashes: Mutex::default() }),
        }
    }

    fn hashes(&self) -> MutexGuard<'_, Vec<Option<NonZeroU64>>> {
        self.hashes.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Notes the pages in these bytes, and says whether any was known to be otherwise. Only redb's header is ever read or
    /// written as a part of a page, and that has checksums of its own.
    fn note(&self, offset: u64, bytes: &[u8]) -> bool {
        let (first, mut hashes, mut differs) = (offset as usize / PAGE_BYTES, self.hashes(), false);
        for (page, bytes) in (first..).zip(bytes.chunks(PAGE_BYTES)).filter(|(_, bytes)| bytes.len() == PAGE_BYTES) {
            if hashes.len() <= page {
                hashes.resize(page + 1, None);
            }
            let mut hasher = DefaultHasher::new();
            hasher.write(bytes);
            let hash = NonZeroU64::new(hasher.finish()).filter(|_| page > 0);
            differs |= std::mem::replace(&mut hashes[page], hash).is_some_and(|before| Some(before) != hash);
        }
        differs
    }
}

impl Drop for CheckedFile {
    /// Closing it is not enough: a compiler that is being started has a copy, which would keep the lock for a moment.
    fn drop(&mut self) {
        self.file.unlock().ok();
    }
}

impl StorageBackend for CheckedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.metadata()?.len())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.file.read_exact_at(out, offset).map_err(as_damage)?;
        if self.note(offset, out) {
            return Err(io::Error::new(ErrorKind::InvalidData, "a page has changed on the disk").into());
        }
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.hashes().truncate(len as usize / PAGE_BYTES);
        Ok(self.file.set_len(len)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.file.sync_data()?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.note(offset, data);
        Ok(self.file.write_all_at(data, offset)?)
    }

    /// A compiler process that is being started holds the file for a moment, and would hold the lock with it.
    fn close(&self) -> Result<(), BackendError> {
        self.file.unlock().ok();
        Ok(())
    }
}

/// A disk that cannot read a file has damaged it. The same error from a write or a sync says nothing of what it holds.
fn as_damage(error: io::Error) -> io::Error {
    if Errno::from_io_error(&error) == Some(Errno::IO) { io::Error::new(ErrorKind::InvalidData, error) } else { error }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_a_child_holds_does_not_keep_the_lock() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let first = CheckedFile::open(&path).unwrap();
        let _copy = first.file.try_clone().unwrap();
        assert_eq!(CheckedFile::open(&path).unwrap_err().kind(), ErrorKind::ResourceBusy);
        drop(first);
        CheckedFile::open(&path).unwrap();
    }
}
