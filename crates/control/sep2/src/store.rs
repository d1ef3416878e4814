//! Keeps what clients have been told, and have told the server, so that a restart changes nothing that they can see.
//!
//! A record is handed to the system before the answer that rests on it is sent, so a crash loses none. It is synced within a second.
//! A disk that is slow or full holds no answer back for long, since a stop must go out.

use std::collections::HashMap;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};

use rusqlite::{Connection, ErrorCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use crate::server::locked;

const SYNC_EVERY: Duration = Duration::from_secs(1);
/// For how long an answer waits for its records.
const PATIENCE: Duration = Duration::from_secs(1);
const DATABASE: &str = "clients.sqlite";
/// It names the machine's boot while the database lacks nothing that the system has been handed, and is [`STOPPED`] once all is synced.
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
    /// The start that wrote it last ended with all of it synced.
    pub was_stopped: bool,
}

struct Writer {
    database: Connection,
    seal: PathBuf,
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
        let was_whole = was_stopped || sealed.is_some() && sealed == this_boot();
        let doubted = (!was_whole).then_some(only_the_newest);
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
        let (writer, shared) = (Writer { database, seal, is_failing: false }, Arc::<Shared>::default());
        writer.seal(this_boot());
        let own = shared.clone();
        std::thread::Builder::new().name("store".into()).spawn(move || writer.run(&own)).expect("a thread can start");
        (Store(Some(shared)), Left { by_kind, was_stopped })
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
        if let Some(shared) = self.0.as_ref().filter(|_| count < now) {
            let _ = tokio::time::timeout(PATIENCE, shared.written.subscribe().wait_for(|it| now <= *it)).await;
        }
    }
}

fn this_boot() -> Option<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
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
            }
            if is_closing || synced.elapsed() >= SYNC_EVERY {
                outcome = outcome.and(self.database.execute_batch("PRAGMA wal_checkpoint"));
                synced = Instant::now();
            }
            if is_closing {
                return self.finish(outcome.ok().map(|()| STOPPED), shared);
            }
            if std::mem::replace(&mut self.is_failing, outcome.is_err()) != self.is_failing {
                if let Err(error) = outcome {
                    tracing::error!(%error, "cannot write {DATABASE}, so a restart would forget what clients were told");
                }
                self.seal(this_boot().filter(|_| !self.is_failing));
            }
            if self.is_failing {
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

    /// A file can be removed from a disk that is full.
    fn seal(&self, text: Option<impl AsRef<[u8]>>) {
        let write = |text: &[u8]| File::create(&self.seal).and_then(|mut it| it.write_all(text).and(it.sync_all()));
        if text.is_none_or(|text| write(text.as_ref()).is_err()) {
            let _ = fs::remove_file(&self.seal);
        }
    }

    fn finish(self, seal: Option<&str>, shared: &Shared) {
        self.seal(seal);
        drop(self.database);
        locked(&shared.queue).is_closed = true;
        shared.has_moved.notify_all();
    }
}
