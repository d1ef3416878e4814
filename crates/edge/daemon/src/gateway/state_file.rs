//! The gateway's files, written by another thread so that a lease never waits for a disk.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, mpsc};

use anyhow::{Context, Result};
use mio::Waker;
use poletop_gateway::Saved;
use poletop_plan::NodeId;
use poletop_protocol::history::Page;

use crate::stored::{self, Contents};

const KIND: &str = "poletop gateway";
const HISTORY_FILE: &str = "history";
const HISTORY_HEADING: &[u8] = b"poletop history 1\n";
const MEETINGS_FILE: &str = "addresses";
const MEETINGS_HEADING: &[u8] = b"poletop addresses 1\n";

/// Where each controller was last met.
pub type Meetings = BTreeMap<NodeId, SocketAddr>;

pub type DiskWork = Box<dyn FnOnce() + Send>;
/// Has another thread do the work, and does not wait for that.
pub type RunDiskWork = Arc<dyn Fn(DiskWork) + Send + Sync>;

/// The thread ends with the last copy of the result.
pub fn on_its_own_thread() -> Result<RunDiskWork> {
    let (sender, queue) = mpsc::channel::<DiskWork>();
    std::thread::Builder::new().name("disk".into()).spawn(move || queue.into_iter().for_each(|work| work()))?;
    Ok(Arc::new(move |work| sender.send(work).expect("the thread outlives its sender")))
}

/// Dropping it finishes the pending write and unlocks the folder.
pub struct StateFile {
    shared: Arc<Shared>,
    meetings: Meetings,
    path: PathBuf,
    waker: Arc<Waker>,
    run: RunDiskWork,
    _lock: File,
}

#[derive(Default)]
struct Shared {
    work: Mutex<Work>,
    finished: Condvar,
    synced: AtomicU64,
    errors: AtomicU64,
    is_failing: AtomicBool,
}

#[derive(Default)]
struct Work {
    /// Only the newest edition, which bounds it however slow the disk is.
    pending: Option<(u64, Box<Saved>)>,
    meetings: Option<Meetings>,
    history: Option<Vec<Page>>,
    /// Whether a thread has been asked to do it, and has yet to find that nothing is left.
    is_under_way: bool,
}

enum Job {
    State(u64, Box<Saved>),
    Meetings(Meetings),
    History(Vec<Page>),
}

impl StateFile {
    /// With what it holds. That is nothing if it is absent or damaged. `waker` is woken after each save.
    pub fn open(data: &Path, waker: Arc<Waker>, run: RunDiskWork) -> Result<(StateFile, Saved)> {
        let (lock, path) = (stored::lock(data, "gateway")?, data.join("state"));
        let saved = read(&path)?.unwrap_or_default();
        let meetings = stored::read(&data.join(MEETINGS_FILE), MEETINGS_HEADING).unwrap_or_default();
        Ok((StateFile { shared: Arc::default(), meetings, path, waker, run, _lock: lock }, saved))
    }

    fn change(&self, change: impl FnOnce(&mut Work)) {
        let mut work = self.shared.work();
        change(&mut work);
        if !std::mem::replace(&mut work.is_under_way, true) {
            let (shared, path, waker) = (self.shared.clone(), self.path.clone(), self.waker.clone());
            (self.run)(Box::new(move || shared.write_all(&path, &waker)));
        }
    }

    pub fn save(&self, edition: u64, saved: Box<Saved>) {
        self.change(|work| work.pending = Some((edition, saved)));
    }

    /// What an earlier start left for the historian.
    pub fn read_history(data: &Path) -> Vec<Page> {
        stored::read(&data.join(HISTORY_FILE), HISTORY_HEADING).unwrap_or_default()
    }

    pub fn save_history(&self, pages: Vec<Page>) {
        self.change(|work| work.history = Some(pages));
    }

    pub fn meetings(&self) -> &Meetings {
        &self.meetings
    }

    pub fn note_meeting(&mut self, controller: NodeId, address: SocketAddr) {
        if self.meetings.insert(controller, address) != Some(address) {
            self.change(|work| work.meetings = Some(self.meetings.clone()));
        }
    }

    /// The newest edition that a power cut could not undo, or 0.
    pub fn synced(&self) -> u64 {
        self.shared.synced.load(Ordering::Acquire)
    }

    /// Whether the last save failed.
    pub fn is_failing(&self) -> bool {
        self.shared.is_failing.load(Ordering::Relaxed)
    }

    pub fn errors(&self) -> u64 {
        self.shared.errors.load(Ordering::Relaxed)
    }
}

/// A `kept` state may be a tripped latch, and the keepers' copy may be older. So a gateway does not start without one that is there.
fn read(path: &Path) -> Result<Option<Saved>> {
    let contents = stored::open(path, KIND).with_context(|| {
        format!(
            "cannot read {}, which has the gateway's `kept` states. It has not been changed. Check its owner and its \
             mode. To start without those states, move the file away",
            path.display()
        )
    })?;
    let Some(Contents { format, body }) = contents else { return Ok(None) };
    if body.is_none() && format <= Saved::FORMAT {
        return Ok(stored::damaged(path));
    }
    let beside = |name: &str, heading: &[u8]| stored::read_bytes(&path.with_file_name(name), heading);
    let (saved, format) = body.and_then(|body| Saved::read(format, &body, beside)).with_context(|| {
        format!(
            "{} is of another format, of a later release. It is not damaged, and has not been changed. Start the release \
             that wrote it, or a later one. To start this one without the gateway's `kept` states, move the file away",
            path.display()
        )
    })?;
    if format != Saved::FORMAT {
        let copy = stored::aside(path, format);
        match fs::copy(path, &copy) {
            Ok(_) => tracing::info!(format, copy = %copy.display(), "migrating the state of an earlier release"),
            Err(error) => tracing::warn!(format, %error, "migrating the state of an earlier release, with no copy"),
        }
    }
    Ok(Some(saved))
}

impl Drop for StateFile {
    fn drop(&mut self) {
        drop(self.shared.finished.wait_while(self.shared.work(), |work| work.is_under_way));
    }
}

impl Shared {
    fn work(&self) -> MutexGuard<'_, Work> {
        self.work.lock().expect("no holder panics")
    }

    fn next(&self) -> Option<Job> {
        let mut work = self.work();
        let state = work.pending.take().map(|(edition, saved)| Job::State(edition, saved));
        let job =
            state.or_else(|| work.meetings.take().map(Job::Meetings)).or_else(|| work.history.take().map(Job::History));
        work.is_under_way = job.is_some();
        self.finished.notify_one();
        job
    }

    fn write_all(&self, path: &Path, waker: &Waker) {
        while let Some(job) = self.next() {
            match job {
                Job::State(edition, saved) => self.write_state(path, edition, &saved, waker),
                Job::History(pages) => {
                    if let Err(error) = stored::replace(&path.with_file_name(HISTORY_FILE), HISTORY_HEADING, &pages) {
                        tracing::warn!(%error, "cannot save the history that has yet to be collected");
                    }
                }
                Job::Meetings(all) => {
                    if let Err(error) = stored::replace(&path.with_file_name(MEETINGS_FILE), MEETINGS_HEADING, &all) {
                        tracing::warn!(%error, "cannot save the controllers' addresses");
                    }
                }
            }
        }
    }

    /// A save that fails is not tried again here, because the gateway asks again.
    fn write_state(&self, path: &Path, edition: u64, saved: &Saved, waker: &Waker) {
        let heading = format!("{KIND} {}\n", Saved::FORMAT);
        let outcome = stored::commit(path, heading.as_bytes(), saved);
        self.is_failing.store(outcome.is_err(), Ordering::Relaxed);
        match outcome {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_state_that_cannot_be_read_is_not_taken_for_an_empty_one() {
        let data = tempfile::tempdir().unwrap();
        let path = data.path().join("state");
        assert!(read(&path).unwrap().is_none());
        // Not even root can read a link to itself.
        std::os::unix::fs::symlink(&path, &path).unwrap();
        assert!(read(&path).is_err_and(|error| error.to_string().contains("cannot read")));
        assert!(path.is_symlink());
    }

    #[test]
    fn where_a_controller_was_last_met_outlasts_a_restart() {
        let (data, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
        let waker = Arc::new(Waker::new(poll.registry(), mio::Token(0)).unwrap());
        let open = || StateFile::open(data.path(), waker.clone(), on_its_own_thread().unwrap()).unwrap().0;
        for address in [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port))) {
            open().note_meeting(NodeId(7), address);
            assert_eq!(*open().meetings(), Meetings::from([(NodeId(7), address)]));
        }
    }

    #[test]
    fn a_damaged_state_is_kept_where_nothing_is_written_over_it() {
        let data = tempfile::tempdir().unwrap();
        fs::write(data.path().join("state"), "poletop gateway 3\ntorn").unwrap();
        assert!(read(&data.path().join("state")).unwrap().is_none());
        assert_eq!(fs::read(data.path().join("state.corrupt")).unwrap(), b"poletop gateway 3\ntorn");
    }
}
