//! The data folder: a file for each slice, written by a thread of its own so that control never waits for a disk.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use poletop_plan::{SealedSlice, SiteId};

/// Begins each file, so that another build's is taken as absent.
const FORMAT: &[u8] = b"poletop slice 1\n";
const RETRY: Duration = Duration::from_secs(5);

/// Dropping it finishes the pending writes and unlocks the folder.
pub struct Disk {
    shared: Arc<Shared>,
    writer: Option<JoinHandle<()>>,
    _lock: File,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// Only the newest for each site, which bounds it however slow the disk is. `None` removes the file.
    pending: BTreeMap<SiteId, Option<SealedSlice>>,
    errors: u64,
    stopping: bool,
}

impl Disk {
    /// With the slices that are stored there whole.
    pub fn open(data: &Path) -> Result<(Disk, Vec<SealedSlice>)> {
        fs::create_dir_all(data).with_context(|| format!("cannot make the data folder {}", data.display()))?;
        // The folder itself is locked, which needs no room on the disk.
        let lock = File::open(data).with_context(|| format!("cannot open the data folder {}", data.display()))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another controller is running in {}", data.display()),
            other => other.with_context(|| format!("cannot lock {}", data.display()))?,
        }
        let (folder, shared) = (data.join("slices"), Arc::new(Shared::default()));
        let stored = load(&folder);
        let theirs = shared.clone();
        let writer = std::thread::Builder::new().name("disk".into()).spawn(move || theirs.write_all(&folder))?;
        Ok((Disk { shared, writer: Some(writer), _lock: lock }, stored))
    }

    pub fn store(&self, slice: SealedSlice) {
        self.shared.change(|state| drop(state.pending.insert(slice.label.site, Some(slice))));
    }

    pub fn forget(&self, site: SiteId) {
        self.shared.change(|state| drop(state.pending.insert(site, None)));
    }

    pub fn errors(&self) -> u64 {
        self.shared.lock().errors
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.shared.change(|state| state.stopping = true);
        self.writer.take().map(JoinHandle::join);
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.lock());
        self.changed.notify_one();
    }

    fn write_all(&self, folder: &Path) {
        loop {
            let idle = |state: &mut State| state.pending.is_empty() && !state.stopping;
            let mut state = self.changed.wait_while(self.lock(), idle).expect("no holder panics");
            let (mut batch, stopping) = (std::mem::take(&mut state.pending), state.stopping);
            drop(state);

            batch.retain(|&site, slice| {
                let written = write(folder, site, slice.as_ref());
                written.inspect_err(|error| tracing::warn!(%error, "cannot store a slice; control goes on")).is_err()
            });
            if stopping {
                return;
            }
            if !batch.is_empty() {
                let mut state = self.lock();
                state.errors += batch.len() as u64;
                // Where there is a newer one, it takes the place of the one that failed.
                batch.append(&mut state.pending);
                state.pending = batch;
                drop(self.changed.wait_timeout_while(state, RETRY, |state| !state.stopping));
            }
        }
    }
}

fn path(folder: &Path, site: SiteId) -> PathBuf {
    folder.join(format!("{:016x}.slice", site.home().0))
}

fn write(folder: &Path, site: SiteId, slice: Option<&SealedSlice>) -> io::Result<()> {
    let (path, draft) = (path(folder, site), folder.join("draft"));
    let Some(slice) = slice else {
        return if path.try_exists()? { fs::remove_file(path) } else { Ok(()) };
    };
    let body = postcard::to_stdvec(slice).map_err(io::Error::other)?;
    fs::create_dir_all(folder)?;
    let mut file = File::create(&draft)?;
    file.write_all(&[FORMAT, blake3::hash(&body).as_bytes(), &body].concat())?;
    // The folder is not synced after the rename. If that is lost, the disk is merely old, as any may be.
    file.sync_data()?;
    fs::rename(draft, path)
}

fn load(folder: &Path) -> Vec<SealedSlice> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let read = |path: PathBuf| {
        let slice = fs::read(&path).ok().and_then(|bytes| decode(&bytes));
        if slice.is_none() {
            tracing::warn!(file = %path.display(), "a stored slice is damaged, and is taken as absent");
        }
        slice
    };
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "slice")).filter_map(read).collect()
}

fn decode(bytes: &[u8]) -> Option<SealedSlice> {
    let (checksum, body) = bytes.strip_prefix(FORMAT)?.split_first_chunk::<32>()?;
    (blake3::hash(body) == *checksum).then(|| postcard::from_bytes(body).ok())?
}

#[cfg(test)]
mod tests {
    use poletop_plan::{ControllerId, Label, Revision};

    use super::*;

    fn slice(site: u64, revision: u64) -> SealedSlice {
        let site = ControllerId(site).home_site();
        let label = Label { site, revision: Revision(revision), hosts: vec![site.home()], depots: Vec::new() };
        SealedSlice { label, body: [1, 2, 3].into(), seal: [4].into() }
    }

    fn stored(data: &Path) -> Vec<SealedSlice> {
        Disk::open(data).unwrap().1
    }

    #[test]
    fn the_newest_slice_of_each_site_is_there_at_the_next_start() {
        let data = tempfile::tempdir().unwrap();
        let (disk, _) = Disk::open(data.path()).unwrap();
        [slice(1, 1), slice(2, 1), slice(1, 2)].into_iter().for_each(|slice| disk.store(slice));
        disk.forget(slice(2, 1).label.site);
        assert!(Disk::open(data.path()).is_err_and(|error| error.to_string().contains("another controller")));
        drop(disk);
        assert_eq!(stored(data.path()), [slice(1, 2)]);
    }

    #[test]
    fn a_damaged_file_is_absent() {
        let data = tempfile::tempdir().unwrap();
        Disk::open(data.path()).unwrap().0.store(slice(1, 1));
        let file = path(&data.path().join("slices"), slice(1, 1).label.site);
        let whole = fs::read(&file).unwrap();
        for at in 0..whole.len() {
            let mut bent = whole.clone();
            bent[at] ^= 1;
            for damaged in [&bent[..], &whole[..at]] {
                fs::write(&file, damaged).unwrap();
                assert_eq!(stored(data.path()), [], "at byte {at}");
            }
        }
    }

    #[test]
    fn a_write_that_fails_is_counted_and_tried_again() {
        let data = tempfile::tempdir().unwrap();
        let obstacle = data.path().join("slices");
        fs::write(&obstacle, "not a folder").unwrap();
        let (disk, _) = Disk::open(data.path()).unwrap();
        disk.store(slice(1, 1));
        let counted = (0..3_000).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            disk.errors() > 0
        });
        assert!(counted);
        fs::remove_file(obstacle).unwrap();
        drop(disk);
        assert_eq!(stored(data.path()), [slice(1, 1)]);
    }
}
