//! The gateway's one file, written by a thread of its own so that a lease never waits for a disk.

use std::fs::File;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex};
use std::thread::JoinHandle;

use anyhow::Result;
use mio::Waker;
use poletop_gateway::{Saved, SavedBeforeDebts, SavedBeforePermits};

use crate::stored;

const FORMAT: &[u8] = b"poletop gateway 3\n";
/// These are still read, so that an upgrade keeps the gateway's states.
const FORMAT_BEFORE_DEBTS: &[u8] = b"poletop gateway 2\n";
const FORMAT_BEFORE_PERMITS: &[u8] = b"poletop gateway 1\n";

/// Dropping it finishes the pending write and unlocks the folder.
pub struct StateFile {
    shared: Arc<Shared>,
    writer: Option<JoinHandle<()>>,
    _lock: File,
}

#[derive(Default)]
struct Shared {
    work: Mutex<Work>,
    changed: Condvar,
    synced: AtomicU64,
    errors: AtomicU64,
}

#[derive(Default)]
struct Work {
    /// Only the newest edition, which bounds it however slow the disk is.
    pending: Option<(u64, Box<Saved>)>,
    is_stopping: bool,
}

impl StateFile {
    /// With what it holds. That is nothing if it is absent or damaged. `waker` is woken after each save.
    pub fn open(data: &Path, waker: Arc<Waker>) -> Result<(StateFile, Saved)> {
        let (lock, path, shared) = (stored::lock(data, "gateway")?, data.join("state"), Arc::<Shared>::default());
        let (saved, theirs) = (read(&path).unwrap_or_default(), shared.clone());
        let writer = std::thread::Builder::new().name("disk".into()).spawn(move || theirs.write_all(&path, &waker))?;
        Ok((StateFile { shared, writer: Some(writer), _lock: lock }, saved))
    }

    pub fn save(&self, edition: u64, saved: Box<Saved>) {
        self.shared.change(|work| work.pending = Some((edition, saved)));
    }

    /// The newest edition that a power cut could not undo, or 0.
    pub fn synced(&self) -> u64 {
        self.shared.synced.load(Ordering::Acquire)
    }

    pub fn errors(&self) -> u64 {
        self.shared.errors.load(Ordering::Relaxed)
    }
}

fn read(path: &Path) -> Option<Saved> {
    let bytes = std::fs::read(path).unwrap_or_default();
    if bytes.starts_with(FORMAT_BEFORE_PERMITS) {
        stored::read::<SavedBeforePermits>(path, FORMAT_BEFORE_PERMITS).map(Saved::from)
    } else if bytes.starts_with(FORMAT_BEFORE_DEBTS) {
        stored::read::<SavedBeforeDebts>(path, FORMAT_BEFORE_DEBTS).map(Saved::from)
    } else {
        stored::read(path, FORMAT)
    }
}

impl Drop for StateFile {
    fn drop(&mut self) {
        self.shared.change(|work| work.is_stopping = true);
        self.writer.take().map(JoinHandle::join);
    }
}

impl Shared {
    fn change(&self, change: impl FnOnce(&mut Work)) {
        change(&mut self.work.lock().expect("no holder panics"));
        self.changed.notify_one();
    }

    fn next(&self) -> Option<(u64, Box<Saved>)> {
        let work = self.work.lock().expect("no holder panics");
        let work = self.changed.wait_while(work, |work| work.pending.is_none() && !work.is_stopping);
        work.expect("no holder panics").pending.take()
    }

    /// A save that fails is not tried again here, because the gateway asks again.
    fn write_all(&self, path: &Path, waker: &Waker) {
        while let Some((edition, saved)) = self.next() {
            match stored::commit(path, FORMAT, &saved) {
                Ok(()) => {
                    self.synced.store(edition, Ordering::Release);
                    let _ = waker.wake();
                }
                Err(error) => {
                    let total = self.errors.fetch_add(1, Ordering::Relaxed) + 1;
                    if total.is_power_of_two() {
                        tracing::warn!(file = %path.display(), %error, total, "cannot save the gateway's state");
                    }
                }
            }
        }
    }
}
