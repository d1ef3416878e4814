//! The data folder: a file for each slice and one for the gateways' boot records. They are written by a thread of
//! their own, so that control never waits for a disk.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use poletop_controller::{BootRecords, Stored};
use poletop_plan::{SealedSlice, SiteId};

use crate::stored;

/// Begins each file, so that another build's is taken as absent.
const SLICE_FORMAT: &[u8] = b"poletop slice 3\n";
const BOOTS_FORMAT: &[u8] = b"poletop boots 1\n";
const BOOTS_FILE: &str = "gateway-boots";
const RETRY: Duration = Duration::from_secs(5);
/// A copy of another site's slice is replaced at a random time in this, which is after the busiest moment of a deploy.
/// Until then the disk is merely old, and that site's home has the new slice on its own.
const LEISURE: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(4);

/// Dropping it finishes the pending writes and unlocks the folder.
pub struct Disk {
    own: SiteId,
    /// The sites that have a file, or are about to.
    filed: BTreeSet<SiteId>,
    shared: Arc<Shared>,
    writer: Option<JoinHandle<()>>,
    _lock: File,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    changed: Condvar,
    wake: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

#[derive(Default)]
struct State {
    /// Only the newest for each file, which bounds it however slow the disk is.
    pending: BTreeMap<Name, Pending>,
    /// The last boot records to reach the disk, until the controller has been told.
    synced_boots: Option<BootRecords>,
    errors: u64,
    stopping: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Name {
    Boots,
    Slice(SiteId),
}

struct Pending {
    due: Instant,
    change: Change,
}

enum Change {
    Boots(BootRecords),
    Store(SealedSlice),
    Forget(SiteId),
}

impl Change {
    fn name(&self) -> Name {
        match self {
            Change::Boots(_) => Name::Boots,
            Change::Store(slice) => Name::Slice(slice.label.site),
            Change::Forget(site) => Name::Slice(*site),
        }
    }

    fn make(&self, data: &Path) -> io::Result<()> {
        match self {
            Change::Boots(boots) => stored::commit(&data.join(BOOTS_FILE), BOOTS_FORMAT, boots),
            Change::Store(slice) => stored::replace(&path(data, slice.label.site), SLICE_FORMAT, slice),
            Change::Forget(site) if path(data, *site).try_exists()? => fs::remove_file(path(data, *site)),
            Change::Forget(_) => Ok(()),
        }
    }
}

impl Disk {
    /// With all that is stored there whole.
    pub fn open(data: &Path, own: SiteId) -> Result<(Disk, Stored)> {
        let lock = stored::lock(data, "controller")?;
        let (slices, boots) = (load(data), stored::read(&data.join(BOOTS_FILE), BOOTS_FORMAT).unwrap_or_default());
        let shared = Arc::new(Shared::default());
        let (theirs, data) = (shared.clone(), data.to_owned());
        let writer = std::thread::Builder::new().name("disk".into()).spawn(move || theirs.write_all(&data))?;
        let filed = slices.iter().map(|slice| slice.label.site).collect();
        Ok((Disk { own, filed, shared, writer: Some(writer), _lock: lock }, Stored { slices, boots }))
    }

    pub fn store(&mut self, slice: SealedSlice) {
        let site = slice.label.site;
        let is_first = self.filed.insert(site);
        let wait = if is_first || site == self.own { Duration::ZERO } else { rand::random_range(LEISURE) };
        self.queue(Change::Store(slice), wait);
    }

    pub fn forget(&mut self, site: SiteId) {
        self.filed.remove(&site);
        self.queue(Change::Forget(site), Duration::ZERO);
    }

    pub fn store_boots(&self, boots: BootRecords) {
        self.queue(Change::Boots(boots), Duration::ZERO);
    }

    /// `wake` is called whenever there is something for [`Disk::take_synced_boots`].
    pub fn on_sync(&self, wake: impl Fn() + Send + Sync + 'static) {
        self.shared.wake.get_or_init(|| Box::new(wake));
    }

    pub fn take_synced_boots(&self) -> Option<BootRecords> {
        self.shared.lock().synced_boots.take()
    }

    /// It keeps the turn of one that it replaces, so that a stream of changes cannot put the write off for ever.
    fn queue(&self, change: Change, wait: Duration) {
        let due = Instant::now() + wait;
        self.shared.change(|state| {
            let due = state.pending.get(&change.name()).map_or(due, |replaced| replaced.due.min(due));
            state.pending.insert(change.name(), Pending { due, change });
        });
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

    fn write_all(&self, data: &Path) {
        while let Some(change) = self.next_due() {
            let Err(error) = change.make(data) else {
                if let Change::Boots(boots) = change {
                    self.lock().synced_boots = Some(boots);
                    self.wake.get().inspect(|wake| wake());
                }
                continue;
            };
            tracing::warn!(%error, "cannot write to the data folder; control goes on");
            let mut state = self.lock();
            state.errors += 1;
            if !state.stopping {
                // Where there is a newer one, it takes the place of the one that failed.
                state.pending.entry(change.name()).or_insert(Pending { due: Instant::now() + RETRY, change });
            }
        }
    }

    /// Waits for it. When stopping, all are due, and then there is `None`.
    fn next_due(&self) -> Option<Change> {
        let mut state = self.lock();
        loop {
            let first = state.pending.iter().map(|(&name, pending)| (pending.due, name)).min();
            let now = Instant::now();
            state = match first {
                Some((due, name)) if due <= now || state.stopping => {
                    return state.pending.remove(&name).map(|pending| pending.change);
                }
                Some((due, _)) => self.changed.wait_timeout(state, due - now).expect("no holder panics").0,
                None if state.stopping => return None,
                None => self.changed.wait(state).expect("no holder panics"),
            };
        }
    }
}

fn path(data: &Path, site: SiteId) -> PathBuf {
    data.join("slices").join(format!("{:016x}.slice", site.home().0))
}

fn load(data: &Path) -> Vec<SealedSlice> {
    let paths = fs::read_dir(data.join("slices")).into_iter().flatten().flatten().map(|entry| entry.path());
    let slices = paths.filter(|path| path.extension().is_some_and(|extension| extension == "slice"));
    slices.filter_map(|path| stored::read(&path, SLICE_FORMAT)).collect()
}

#[cfg(test)]
mod tests {
    use poletop_plan::{Label, NodeId, Revision};
    use poletop_protocol::message::BootRecord;

    use super::*;

    fn slice(site: u64, revision: u64) -> SealedSlice {
        let site = NodeId(site).home_site();
        let label = Label { site, revision: Revision(revision), hosts: vec![site.home()], depots: Vec::new() };
        SealedSlice { label, gateways: [].into(), assignments: [0; 32], body: [1, 2, 3].into(), seal: [4].into() }
    }

    /// As the home of site 1.
    fn open(data: &Path) -> Result<(Disk, Stored)> {
        Disk::open(data, NodeId(1).home_site())
    }

    fn stored(data: &Path) -> Vec<SealedSlice> {
        open(data).unwrap().1.slices
    }

    fn soon(mut holds: impl FnMut() -> bool) -> bool {
        (0..3_000).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            holds()
        })
    }

    #[test]
    fn the_newest_slice_of_each_site_is_there_at_the_next_start() {
        let data = tempfile::tempdir().unwrap();
        let (mut disk, _) = open(data.path()).unwrap();
        [slice(1, 1), slice(2, 1), slice(1, 2)].into_iter().for_each(|slice| disk.store(slice));
        disk.forget(slice(2, 1).label.site);
        assert!(open(data.path()).is_err_and(|error| error.to_string().contains("another controller")));
        drop(disk);
        assert_eq!(stored(data.path()), [slice(1, 2)]);
    }

    fn boots() -> BootRecords {
        let record = BootRecord { number: 7, revision: Revision(0), nonce: [1; 8], tag: [2; 16] };
        BootRecords::from([(NodeId(9), record)])
    }

    #[test]
    fn the_gateways_boot_records_are_there_at_the_next_start() {
        let data = tempfile::tempdir().unwrap();
        open(data.path()).unwrap().0.store_boots(boots());
        assert_eq!(open(data.path()).unwrap().1.boots, boots());
    }

    #[test]
    fn boot_records_are_called_synced_only_once_they_are_on_the_disk() {
        let data = tempfile::tempdir().unwrap();
        let file = data.path().join(BOOTS_FILE);
        fs::create_dir(&file).unwrap();
        let (wake, woken) = std::sync::mpsc::channel();
        let (disk, _) = open(data.path()).unwrap();
        disk.on_sync(move || _ = wake.send(()));
        disk.store_boots(boots());
        assert!(soon(|| disk.errors() > 0));
        assert_eq!(disk.take_synced_boots(), None);
        fs::remove_dir(&file).unwrap();
        disk.store_boots(boots());
        assert!(soon(|| woken.try_recv().is_ok()));
        assert_eq!(disk.take_synced_boots(), Some(boots()));
        assert_eq!(stored::read(&file, BOOTS_FORMAT), Some(boots()));
    }

    #[test]
    fn only_the_replacing_of_another_sites_slice_is_put_off() {
        let data = tempfile::tempdir().unwrap();
        let (mut disk, _) = open(data.path()).unwrap();
        [slice(1, 1), slice(2, 1)].into_iter().for_each(|slice| disk.store(slice));
        drop(disk);
        let (mut disk, _) = open(data.path()).unwrap();
        let before = Instant::now();
        [slice(2, 2), slice(1, 2), slice(3, 2)].into_iter().for_each(|slice| disk.store(slice));
        let (after, put_off) = (Instant::now(), Name::Slice(slice(2, 2).label.site));
        for (&site, pending) in &disk.shared.lock().pending {
            assert!(if site == put_off { pending.due >= before + LEISURE.start } else { pending.due <= after });
        }
        drop(disk);
        assert!(stored(data.path()).contains(&slice(2, 2)));
    }

    #[test]
    fn a_stream_of_changes_does_not_put_a_write_off_for_ever() {
        let data = tempfile::tempdir().unwrap();
        let (mut disk, _) = open(data.path()).unwrap();
        let revision_on_disk = || load(data.path()).first().map(|slice| slice.label.revision);
        disk.store(slice(2, 1));
        assert!(soon(|| revision_on_disk().is_some()));
        let mut revision = 1;
        assert!(soon(|| {
            revision += 1;
            disk.store(slice(2, revision));
            revision_on_disk() > Some(Revision(1))
        }));
    }

    #[test]
    fn a_damaged_file_is_absent() {
        let data = tempfile::tempdir().unwrap();
        open(data.path()).unwrap().0.store(slice(1, 1));
        let file = path(data.path(), slice(1, 1).label.site);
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
        let (mut disk, _) = open(data.path()).unwrap();
        disk.store(slice(1, 1));
        assert!(soon(|| disk.errors() > 0));
        fs::remove_file(obstacle).unwrap();
        drop(disk);
        assert_eq!(stored(data.path()), [slice(1, 1)]);
    }
}
