//! A file for redb that is not written until its format is known.
//!
//! redb writes to a file as it opens it, and repairs one that was not closed. Only then can the tables be listed. So
//! those writes wait in memory, and are thrown away if the file turns out to be another release's.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use redb::{BackendError, StorageBackend};

use super::checked_file::CheckedFile;

#[derive(Clone, Debug)]
pub struct HeldBack(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    file: CheckedFile,
    /// `None` once they have been released.
    waiting: Mutex<Option<Vec<Operation>>>,
}

#[derive(Debug)]
enum Operation {
    Write(u64, Vec<u8>),
    SetLen(u64),
    Sync,
}

impl HeldBack {
    pub fn new(file: CheckedFile) -> HeldBack {
        HeldBack(Arc::new(Shared { file, waiting: Mutex::new(Some(Vec::new())) }))
    }

    /// Carries out all that has waited, in order and with its syncs, so a crash meanwhile is one that redb recovers from.
    /// After an error nothing more reaches the file.
    pub fn release(&self) -> Result<(), BackendError> {
        let (file, mut waiting) = (&self.0.file, self.waiting());
        for operation in waiting.iter().flatten() {
            match operation {
                Operation::Write(offset, bytes) => file.write(*offset, bytes)?,
                Operation::SetLen(len) => file.set_len(*len)?,
                Operation::Sync => file.sync_data()?,
            }
        }
        *waiting = None;
        Ok(())
    }

    /// As a crash would: only the first so many reach the file. Says whether that was all.
    #[cfg(test)]
    pub fn cut_off_after(&self, count: usize) -> bool {
        let rest = self.waiting().as_mut().expect("they have not been released").split_off(count);
        self.release().expect("the file can be written");
        let is_all = rest.is_empty();
        *self.waiting() = Some(rest);
        is_all
    }

    fn waiting(&self) -> MutexGuard<'_, Option<Vec<Operation>>> {
        self.0.waiting.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn now_or_later(
        &self,
        now: impl FnOnce(&CheckedFile) -> Result<(), BackendError>,
        later: impl FnOnce() -> Operation,
    ) -> Result<(), BackendError> {
        let mut waiting = self.waiting();
        let Some(waiting) = waiting.as_mut() else { return now(&self.0.file) };
        waiting.push(later());
        Ok(())
    }
}

impl StorageBackend for HeldBack {
    fn len(&self) -> Result<u64, BackendError> {
        let after = |len: u64, operation: &Operation| match operation {
            Operation::Write(offset, bytes) => len.max(offset + bytes.len() as u64),
            Operation::SetLen(len) => *len,
            Operation::Sync => len,
        };
        Ok(self.waiting().iter().flatten().fold(self.0.file.len()?, after))
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let (file, size) = (&self.0.file, out.len() as u64);
        if self.waiting().is_none() || offset + size > self.len()? {
            return file.read(offset, out);
        }
        let place = |at: u64| at.saturating_sub(offset).min(size) as usize;
        let (on_disk, beyond) = out.split_at_mut(place(file.len()?));
        file.read(offset, on_disk)?;
        beyond.fill(0);
        for operation in self.waiting().iter().flatten() {
            match operation {
                Operation::Write(at, bytes) => {
                    let overlap = &mut out[place(*at)..place(at + bytes.len() as u64)];
                    let skipped = (offset.saturating_sub(*at) as usize).min(bytes.len());
                    overlap.copy_from_slice(&bytes[skipped..][..overlap.len()]);
                }
                Operation::SetLen(len) => out[place(*len)..].fill(0),
                Operation::Sync => {}
            }
        }
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.now_or_later(|file| file.set_len(len), || Operation::SetLen(len))
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.now_or_later(CheckedFile::sync_data, || Operation::Sync)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.now_or_later(|file| file.write(offset, data), || Operation::Write(offset, data.to_vec()))
    }

    fn close(&self) -> Result<(), BackendError> {
        self.0.file.close()
    }
}
