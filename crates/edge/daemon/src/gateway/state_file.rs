//! The gateway's files, written by a thread of their own so that a lease never waits for a disk.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex};
use std::thread::JoinHandle;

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

/// Dropping it finishes the pending write and unlocks the folder.
pub struct StateFile {
    shared: Arc<Shared>,
    meetings: Meetings,
    writer: Option<JoinHandle<()>>,
    _lock: File,
}

#[derive(Default)]
struct Shared {
    work: Mutex<Work>,
    changed: Condvar,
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
    is_stopping: bool,
}

enum Job {
    State(u64, Box<Saved>),
    Meetings(Meetings),
    History(Vec<Page>),
}

impl StateFile {
    /// With what it holds. That is nothing if it is absent or damaged. `waker` is woken after each save.
    pub fn open(data: &Path, waker: Arc<Waker>) -> Result<(StateFile, Saved)> {
        let (lock, path, shared) = (stored::lock(data, "gateway")?, data.join("state"), Arc::<Shared>::default());
        let (saved, theirs) = (read(&path)?.unwrap_or_default(), shared.clone());
        let writer = std::thread::Builder::new().name("disk".into()).spawn(move || theirs.write_all(&path, &waker))?;
        let meetings = stored::read(&data.join(MEETINGS_FILE), MEETINGS_HEADING).unwrap_or_default();
        Ok((StateFile { shared, meetings, writer: Some(writer), _lock: lock }, saved))
    }

    pub fn save(&self, edition: u64, saved: Box<Saved>) {
        self.shared.change(|work| work.pending = Some((edition, saved)));
    }

    /// What an earlier start left for the historian.
    pub fn read_history(data: &Path) -> Vec<Page> {
        stored::read(&data.join(HISTORY_FILE), HISTORY_HEADING).unwrap_or_default()
    }

    pub fn save_history(&self, pages: Vec<Page>) {
        self.shared.change(|work| work.history = Some(pages));
    }

    pub fn meetings(&self) -> &Meetings {
        &self.meetings
    }

    pub fn note_meeting(&mut self, controller: NodeId, address: SocketAddr) {
        if self.meetings.insert(controller, address) != Some(address) {
            self.shared.change(|work| work.meetings = Some(self.meetings.clone()));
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
        self.shared.change(|work| work.is_stopping = true);
        self.writer.take().map(JoinHandle::join);
    }
}

impl Shared {
    fn change(&self, change: impl FnOnce(&mut Work)) {
        change(&mut self.work.lock().expect("no holder panics"));
        self.changed.notify_one();
    }

    fn next(&self) -> Option<Job> {
        let work = self.work.lock().expect("no holder panics");
        let work = self.changed.wait_while(work, |work| {
            work.pending.is_none() && work.meetings.is_none() && work.history.is_none() && !work.is_stopping
        });
        let mut work = work.expect("no holder panics");
        let state = work.pending.take().map(|(edition, saved)| Job::State(edition, saved));
        state.or_else(|| work.meetings.take().map(Job::Meetings)).or_else(|| work.history.take().map(Job::History))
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
        let open = || StateFile::open(data.path(), waker.clone()).unwrap().0;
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
