//! Keeps what clients have been told, and have told the server, so that a restart changes nothing that they can see.
//!
//! A record is handed to the system before the answer that rests on it is sent, so a crash loses none. It is synced within a second.
//! A disk that is slow or full holds no answer back for long, since a stop must go out. The seal is then broken first.

use std::collections::HashMap;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant, UNIX_EPOCH};

use rusqlite::{Connection, ErrorCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::server::locked;

const SYNC_EVERY: Duration = Duration::from_secs(1);
/// For how long an answer waits for its records.
const PATIENCE: Duration = Duration::from_secs(1);
const DATABASE: &str = "clients.sqlite";
/// It names the machine's boot, and when it was written, while the database lacks nothing that the system has been handed, and is [`STOPPED`] once all is synced.
const SEAL: &str = "clients.whole";
const STOPPED: &str = "stopped";

/// By their kind and their key, in JSON. `None` deletes one.
type Records = HashMap<(&'static str, String), Option<String>>;

/// The default one keeps nothing.
#[derive(Clone, Debug, Default)]
pub struct Store(Option<Arc<Shared>>);

#[derive(Debug, Default)]
struct Shared {
    queue: Mutex<Queue>,
    has_moved: Condvar,
    /// The `count` of the last queue that has been written. Nothing waits for a disk that is failing.
    written: watch::Sender<u64>,
    seal: Mutex<Seal>,
}

#[derive(Debug, Default)]
struct Seal {
    file: PathBuf,
    /// Answers have been sent that rest on this `count` of records, and those have yet to be written.
    broken_for: Option<u64>,
}

#[derive(Debug, Default)]
struct Queue {
    records: Records,
    /// Of all that have ever been put.
    count: u64,
    is_closing: bool,
    is_closed: bool,
}

/// What earlier starts have kept.
#[derive(Default)]
pub struct Left {
    by_kind: HashMap<String, Vec<String>>,
    /// The start that wrote it told clients nothing more: it stopped with all of it synced, or these very files have outlasted its crash.
    pub is_the_last_word: bool,
}

struct Writer {
    database: Connection,
    is_failing: bool,
}

impl Left {
    pub fn take<T: DeserializeOwned>(&mut self, kind: &str) -> Vec<T> {
        let read = |text: &String| {
            let record = serde_json::from_str(text);
            record.inspect_err(|error| tracing::error!(kind, %error, "a record of {DATABASE} cannot be read")).ok()
        };
        self.by_kind.remove(kind).unwrap_or_default().iter().filter_map(read).collect()
    }
}

impl Store {
    /// A loss of power can cost the last second. Records of the kind `only_the_newest` are then dropped, since an older one would mislead.
    ///
    /// A server that cannot keep anything still serves, as one with an empty disk does.
    pub fn open(folder: &Path, only_the_newest: &str) -> (Store, Left) {
        let (file, seal) = (folder.join(DATABASE), folder.join(SEAL));
        let sealed = fs::read_to_string(&seal).ok();
        let was_stopped = sealed.as_deref() == Some(STOPPED);
        let since = sealed.as_deref().and_then(sealed_in_this_boot);
        let doubted = (!was_stopped && since.is_none()).then_some(only_the_newest);
        let is_the_last_word = was_stopped || since.is_some_and(|since| !may_be_copies(&file, &seal, since));
        let opened = read(&file, doubted).or_else(|error| match error.sqlite_error_code() {
            Some(ErrorCode::NotADatabase | ErrorCode::DatabaseCorrupt) => {
                tracing::error!(%error, "{} is damaged, and is set aside", file.display());
                let _ = fs::rename(&file, file.with_extension("damaged"));
                read(&file, doubted)
            }
            _ => Err(error),
        });
        let (database, by_kind) = match opened {
            Ok(opened) => opened,
            Err(error) => {
                tracing::error!(%error, "cannot open {}, so a restart will forget what clients were told", file.display());
                let _ = fs::remove_file(seal);
                return Default::default();
            }
        };
        let seal = Seal { file: seal, broken_for: None };
        seal.set(for_this_boot());
        let writer = Writer { database, is_failing: false };
        let shared = Arc::new(Shared { seal: seal.into(), ..Shared::default() });
        let own = shared.clone();
        std::thread::Builder::new().name("store".into()).spawn(move || writer.run(&own)).expect("a thread can start");
        (Store(Some(shared)), Left { by_kind, is_the_last_word })
    }

    /// It never waits for the disk.
    pub fn put(&self, kind: &'static str, key: impl Display, record: &impl Serialize) {
        self.enqueue(kind, key, || Some(serde_json::to_string(record).expect("plain data can be serialised")));
    }

    pub fn delete(&self, kind: &'static str, key: impl Display) {
        self.enqueue(kind, key, || None);
    }

    fn enqueue(&self, kind: &'static str, key: impl Display, record: impl FnOnce() -> Option<String>) {
        let Some(shared) = &self.0 else { return };
        let (key, record) = (key.to_string(), record());
        let mut queue = locked(&shared.queue);
        queue.records.insert((kind, key), record);
        queue.count += 1;
        shared.has_moved.notify_all();
    }

    /// Waits until all is synced. Nothing is kept after that.
    pub fn close(&self) {
        let Some(shared) = &self.0 else { return };
        let mut queue = locked(&shared.queue);
        queue.is_closing = true;
        shared.has_moved.notify_all();
        drop(shared.has_moved.wait_while(queue, |queue| !queue.is_closed));
    }

    pub(crate) fn count(&self) -> u64 {
        self.0.as_ref().map_or(0, |shared| locked(&shared.queue).count)
    }

    /// Waits for whatever has been put since the [count](Store::count) was this.
    pub(crate) async fn written_since(&self, count: u64) {
        let now = self.count();
        let Some(shared) = self.0.clone().filter(|_| count < now) else { return };
        if timeout(PATIENCE, shared.written.subscribe().wait_for(|it| now <= *it)).await.is_err() {
            let _ = timeout(PATIENCE, spawn_blocking(move || locked(&shared.seal).break_for(now))).await;
        }
    }
}

impl Seal {
    /// A file can be removed from a disk that is full.
    fn set(&self, text: Option<impl AsRef<[u8]>>) {
        let write = |text: &[u8]| File::create(&self.file).and_then(|mut it| it.write_all(text).and(it.sync_all()));
        if text.is_none_or(|text| write(text.as_ref()).is_err()) {
            let _ = fs::remove_file(&self.file);
        }
    }

    /// To remove a file waits for no sync.
    fn break_for(&mut self, count: u64) {
        if self.broken_for.is_none() {
            let _ = fs::remove_file(&self.file);
        }
        self.broken_for = self.broken_for.max(Some(count));
    }

    /// It needs no sync, since it is worthless after a loss of power.
    fn mend(&mut self, written: u64) {
        if self.broken_for.take_if(|count| *count <= written).is_some() {
            let _ = fs::write(&self.file, for_this_boot().unwrap_or_default());
        }
    }
}

fn this_boot() -> Option<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}

fn for_this_boot() -> Option<String> {
    Some(format!("{}{}", this_boot()?, UNIX_EPOCH.elapsed().ok()?.as_secs()))
}

/// Gives when, in seconds since 1970.
fn sealed_in_this_boot(seal: &str) -> Option<u64> {
    seal.strip_prefix(&this_boot()?)?.parse().ok()
}

/// To put a backup back makes the database anew, or writes over the seal, and no copy can keep those times.
fn may_be_copies(database: &Path, seal: &Path, sealed_s: u64) -> bool {
    let made =
        fs::metadata(database).and_then(|it| it.created()).ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let changed = fs::metadata(seal).ok().and_then(|it| it.ctime().try_into().ok());
    [made.map(|it| it.as_secs()), changed].into_iter().any(|time| time.is_none_or(|time| time > sealed_s + 1))
}

fn read(file: &Path, doubted: Option<&str>) -> rusqlite::Result<(Connection, HashMap<String, Vec<String>>)> {
    let database = Connection::open(file)?;
    database.execute_batch(
        "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA wal_autocheckpoint = 0;
         CREATE TABLE IF NOT EXISTS kept(kind TEXT NOT NULL, key TEXT NOT NULL, record TEXT NOT NULL, PRIMARY KEY(kind, key));",
    )?;
    database.execute("DELETE FROM kept WHERE kind = ?1", [doubted])?;
    let mut by_kind = HashMap::<_, Vec<_>>::new();
    for row in database.prepare("SELECT kind, record FROM kept")?.query_map([], |row| Ok((row.get(0)?, row.get(1)?)))? {
        let (kind, record) = row?;
        by_kind.entry(kind).or_default().push(record);
    }
    Ok((database, by_kind))
}

impl Writer {
    fn run(mut self, shared: &Shared) {
        let (mut unwritten, mut synced) = (Records::new(), Instant::now());
        loop {
            let is_idle = |queue: &mut Queue| !queue.is_closing && (queue.records.is_empty() || self.is_failing);
            let left = SYNC_EVERY.saturating_sub(synced.elapsed());
            let mut queue =
                shared.has_moved.wait_timeout_while(locked(&shared.queue), left, is_idle).expect("no panic").0;
            let (records, count, is_closing) = (std::mem::take(&mut queue.records), queue.count, queue.is_closing);
            drop(queue);
            unwritten.extend(records);

            let mut outcome = self.write(&unwritten);
            if outcome.is_ok() {
                unwritten.clear();
                shared.written.send_replace(count);
                locked(&shared.seal).mend(count);
            }
            if is_closing || synced.elapsed() >= SYNC_EVERY {
                outcome = outcome.and(self.database.execute_batch("PRAGMA wal_checkpoint"));
                synced = Instant::now();
            }
            if is_closing {
                return self.finish(outcome.ok().map(|()| STOPPED), shared);
            }
            if let (Err(error), false) = (&outcome, self.is_failing) {
                tracing::error!(%error, "cannot write {DATABASE}, so a restart would forget what clients were told");
            }
            self.is_failing = outcome.is_err();
            if self.is_failing {
                locked(&shared.seal).break_for(count);
                shared.written.send_replace(u64::MAX);
            }
        }
    }

    fn write(&mut self, records: &Records) -> rusqlite::Result<()> {
        let transaction = self.database.transaction()?;
        for ((kind, key), record) in records {
            match record {
                Some(record) => transaction
                    .prepare_cached("INSERT INTO kept VALUES(?1, ?2, ?3) ON CONFLICT DO UPDATE SET record = ?3")?
                    .execute((kind, key, record))?,
                None => {
                    transaction.prepare_cached("DELETE FROM kept WHERE kind = ?1 AND key = ?2")?.execute((kind, key))?
                }
            };
        }
        transaction.commit()
    }

    fn finish(self, seal: Option<&str>, shared: &Shared) {
        locked(&shared.seal).set(seal);
        drop(self.database);
        locked(&shared.queue).is_closed = true;
        shared.has_moved.notify_all();
    }
}
