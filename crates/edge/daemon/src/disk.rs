//! The data folder: a file for each site's newest slice and for each gateway's record, one for the pending slices and the spares, one for overrides and manifests, and one for older
//! slices that are evidence of a revocation. They are written by a thread of their own, so that control never waits for a disk.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use poletop_controller::{Parcel, Stored, StoredDirectives};
use poletop_plan::{NodeId, SealedSlice, SiteId};
use poletop_protocol::link::Doorbell;
use poletop_protocol::record::Record;
use serde::de::DeserializeOwned;

use crate::stored;

/// Begins each file, so that another build's is taken as absent.
const SLICE_FORMAT: &[u8] = b"poletop slice 8\n";
const RECORD_FORMAT: &[u8] = b"poletop record 1\n";
const RECORDS: &str = "records";
const SHELF: &str = "slices/shelf";
const EVIDENCE: &str = "slices/evidence";
const DIRECTIVES: &str = "slices/overrides";
const DOORBELLS: &str = "slices/gateways";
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
}

#[derive(Default)]
struct State {
    /// Only the newest for each file, which bounds it however slow the disk is.
    pending: BTreeMap<Target, Pending>,
    /// The edition of the shelf that has been synced since the controller was last told.
    synced: Option<u64>,
    errors: u64,
    stopping: bool,
}

struct Pending {
    due: Instant,
    change: Change,
}

enum Change {
    Store(SealedSlice),
    Forget(SiteId),
    StoreShelf(u64, Vec<Parcel>),
    StoreEvidence(Vec<SealedSlice>),
    StoreDirectives(StoredDirectives),
    StoreDoorbells(Vec<Doorbell>),
    StoreRecord(NodeId, Record),
}

/// The file that a change is to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Evidence,
    Shelf,
    Directives,
    Doorbells,
    Record(NodeId),
    Site(SiteId),
}

impl Change {
    fn target(&self) -> Target {
        match self {
            Change::Store(slice) => Target::Site(slice.label.site),
            Change::Forget(site) => Target::Site(*site),
            Change::StoreDirectives(_) => Target::Directives,
            Change::StoreDoorbells(_) => Target::Doorbells,
            Change::StoreRecord(gateway, _) => Target::Record(*gateway),
            Change::StoreShelf(..) => Target::Shelf,
            Change::StoreEvidence(_) => Target::Evidence,
        }
    }

    fn make(&self, data: &Path) -> io::Result<()> {
        match self {
            Change::Store(slice) => stored::replace(&path(data, slice.label.site), SLICE_FORMAT, slice),
            Change::Forget(site) if path(data, *site).try_exists()? => fs::remove_file(path(data, *site)),
            Change::Forget(_) => Ok(()),
            Change::StoreDirectives(all) => stored::commit(&data.join(DIRECTIVES), SLICE_FORMAT, all),
            Change::StoreDoorbells(all) => stored::replace(&data.join(DOORBELLS), SLICE_FORMAT, all),
            Change::StoreRecord(gateway, record) => {
                let path = data.join(RECORDS).join(format!("{:016x}.record", gateway.0));
                stored::commit(&path, RECORD_FORMAT, &(gateway, record))
            }
            Change::StoreShelf(_, parcels) => stored::commit(&data.join(SHELF), SLICE_FORMAT, parcels),
            Change::StoreEvidence(slices) => stored::commit(&data.join(EVIDENCE), SLICE_FORMAT, slices),
        }
    }
}

impl Disk {
    /// With all that is stored there whole. `wake` is called when there is something for [`Disk::take_synced`].
    pub fn open(data: &Path, own: SiteId, wake: impl Fn() + Send + 'static) -> Result<(Disk, Stored)> {
        let lock = stored::lock(data, "controller")?;
        let (mut slices, shelf) = (load(data), stored::read(&data.join(SHELF), SLICE_FORMAT).unwrap_or_default());
        let evidence = data.join(EVIDENCE);
        let directives = stored::read(&data.join(DIRECTIVES), SLICE_FORMAT).unwrap_or_default();
        let doorbells = stored::read(&data.join(DOORBELLS), SLICE_FORMAT).unwrap_or_default();
        let records = read_all(&data.join(RECORDS), "record", RECORD_FORMAT);
        let shared = Arc::new(Shared::default());
        let (theirs, data) = (shared.clone(), data.to_owned());
        let writer = std::thread::Builder::new().name("disk".into()).spawn(move || theirs.write_all(&data, wake))?;
        let filed = slices.iter().map(|slice| slice.label.site).collect();
        slices.extend(stored::read::<Vec<_>>(&evidence, SLICE_FORMAT).unwrap_or_default());
        Ok((
            Disk { own, filed, shared, writer: Some(writer), _lock: lock },
            Stored { slices, shelf, directives, doorbells, records },
        ))
    }

    pub fn store(&mut self, slice: SealedSlice) {
        let site = slice.label.site;
        let is_first = self.filed.insert(site);
        let wait = if is_first || site == self.own { Duration::ZERO } else { rand::random_range(LEISURE) };
        self.queue(Change::Store(slice), wait);
    }

    pub fn store_directives(&self, all: StoredDirectives) {
        self.queue(Change::StoreDirectives(all), Duration::ZERO);
    }

    pub fn store_doorbells(&self, all: Vec<Doorbell>) {
        self.queue(Change::StoreDoorbells(all), Duration::ZERO);
    }

    pub fn store_record(&self, gateway: NodeId, record: Record) {
        self.queue(Change::StoreRecord(gateway, record), Duration::ZERO);
    }

    pub fn store_shelf(&self, edition: u64, parcels: Vec<Parcel>) {
        self.queue(Change::StoreShelf(edition, parcels), Duration::ZERO);
    }

    /// The newest edition of the shelf that has been synced since this was last asked.
    pub fn take_synced(&self) -> Option<u64> {
        self.shared.lock().synced.take()
    }

    pub fn store_evidence(&self, slices: Vec<SealedSlice>) {
        self.queue(Change::StoreEvidence(slices), Duration::ZERO);
    }

    pub fn forget(&mut self, site: SiteId) {
        self.filed.remove(&site);
        self.queue(Change::Forget(site), Duration::ZERO);
    }

    /// It keeps the turn of one that it replaces, so that a stream of changes cannot put the write off for ever.
    fn queue(&self, change: Change, wait: Duration) {
        let due = Instant::now() + wait;
        self.shared.change(|state| {
            let due = state.pending.get(&change.target()).map_or(due, |replaced| replaced.due.min(due));
            state.pending.insert(change.target(), Pending { due, change });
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

    fn write_all(&self, data: &Path, wake: impl Fn()) {
        while let Some(change) = self.next_due() {
            let Err(error) = change.make(data) else {
                if let Change::StoreShelf(edition, _) = change {
                    self.lock().synced = Some(edition);
                    wake();
                }
                continue;
            };
            tracing::warn!(%error, "cannot write to the data folder; control goes on");
            let mut state = self.lock();
            state.errors += 1;
            if !state.stopping {
                // Where there is a newer one, it takes the place of the one that failed.
                state.pending.entry(change.target()).or_insert(Pending { due: Instant::now() + RETRY, change });
            } else if change.target() == Target::Evidence {
                return;
            }
        }
    }

    /// Waits for it. When stopping, all are due, and then there is `None`.
    fn next_due(&self) -> Option<Change> {
        let mut state = self.lock();
        loop {
            // Until the evidence is written, its only copy is in a file that another change would replace.
            let evidence = state.pending.get(&Target::Evidence).map(|pending| (pending.due, Target::Evidence));
            // A change waits for the shelf.
            let shelf = state.pending.get(&Target::Shelf).map(|pending| (pending.due, Target::Shelf));
            let urgent = evidence.or(shelf.filter(|&(due, _)| due <= Instant::now()));
            let first = urgent.or_else(|| state.pending.iter().map(|(&file, pending)| (pending.due, file)).min());
            let now = Instant::now();
            state = match first {
                Some((due, file)) if due <= now || state.stopping => {
                    return state.pending.remove(&file).map(|pending| pending.change);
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
    read_all(&data.join("slices"), "slice", SLICE_FORMAT)
}

fn read_all<T: DeserializeOwned>(folder: &Path, extension: &str, format: &[u8]) -> Vec<T> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let files = paths.filter(|path| path.extension().is_some_and(|it| it == extension));
    files.filter_map(|path| stored::read(&path, format)).collect()
}

#[cfg(test)]
mod tests {
    use poletop_plan::{Label, NodeId, Revision};

    use super::*;

    fn slice(site: u64, revision: u64) -> SealedSlice {
        let site = NodeId(site).home_site();
        let label = Label { site, revision: Revision(revision), hosts: vec![site.home()], depots: Vec::new() };
        SealedSlice {
            label,
            gateways: [].into(),
            assignments: [0; 32],
            body: [1, 2, 3].into(),
            seal: [4].into(),
            manifest: None,
        }
    }

    /// As the home of site 1.
    fn open(data: &Path) -> Result<(Disk, Stored)> {
        Disk::open(data, NodeId(1).home_site(), || ())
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

    #[test]
    fn the_shelf_is_said_to_be_synced_only_once_it_can_be_read() {
        let data = tempfile::tempdir().unwrap();
        let (sender, woken) = std::sync::mpsc::channel();
        let (disk, _) = Disk::open(data.path(), NodeId(1).home_site(), move || sender.send(()).unwrap()).unwrap();
        let shelf = vec![Parcel::from(slice(1, 2))];
        disk.store_shelf(7, shelf.clone());
        woken.recv().unwrap();
        assert_eq!(stored::read(&data.path().join(SHELF), SLICE_FORMAT), Some(shelf.clone()));
        assert_eq!([disk.take_synced(), disk.take_synced()], [Some(7), None]);
        drop(disk);
        assert_eq!(open(data.path()).unwrap().1.shelf, shelf);
    }

    #[test]
    fn no_slice_is_replaced_until_the_evidence_is_written() {
        for is_blocked in [false, true] {
            let data = tempfile::tempdir().unwrap();
            open(data.path()).unwrap().0.store(slice(1, 1));
            if is_blocked {
                fs::create_dir(data.path().join(EVIDENCE)).unwrap();
            }
            let (mut disk, _) = open(data.path()).unwrap();
            disk.store_evidence(vec![slice(1, 1)]);
            disk.store(slice(1, 2));
            drop(disk);
            assert_eq!(stored(data.path()), [slice(1, 2), slice(1, 1)][usize::from(is_blocked)..]);
        }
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
        let (after, put_off) = (Instant::now(), slice(2, 2).label.site);
        for (&site, pending) in &disk.shared.lock().pending {
            assert!(if site == Target::Site(put_off) {
                pending.due >= before + LEISURE.start
            } else {
                pending.due <= after
            });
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
