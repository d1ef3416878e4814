//! The historian: one process off the boards, which remembers what the grid did and tells operators what is wrong.
//!
//! It is an ordinary client of the keepers, so control and saves go on as before if it is slow, full or dead.
//!
//! Each minute `collect` fetches what the gateways have summed up, `minute` turns that into rows, `explain` adds the rule
//! behind each setpoint, and `store` writes them as Parquet. Every few seconds `watch` looks at the live grid, and keeps
//! the `alarms` and the `metrics`. `server` answers the commands and the console. `docs/history.md` is the guide.

mod alarms;
pub mod api;
mod collect;
mod deployed;
mod explain;
mod feeders;
#[doc(hidden)]
pub mod fuzzing;
mod layout;
mod metrics;
mod minute;
mod moves;
mod past;
mod places;
mod references;
mod revoked;
mod server;
pub mod store;
#[cfg(test)]
mod tests;
mod watch;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
pub use past::report;
use poletop_operator::{Client, Server};
use poletop_trust::{Access, Profile};

use crate::alarms::Book;
use crate::deployed::Deployments;
use crate::feeders::Figures;
use crate::revoked::Revoked;
use crate::store::Store;

/// For each call to the keepers. The next round is a better use of the time than a longer wait.
const PATIENCE: Duration = Duration::from_secs(20);
const DAY: Duration = Duration::from_secs(86_400);

#[derive(Clone, Debug)]
pub struct Options {
    pub folder: PathBuf,
    pub listen: SocketAddr,
    /// For Prometheus, in plain HTTP.
    pub metrics: Option<SocketAddr>,
    /// The length of a row of history, in seconds. It divides a minute.
    pub period_s: u16,
    /// How often the live grid is looked at, for alarms and metrics.
    pub look_every: Duration,
    /// How long minutes are kept, and how long daily totals are.
    pub keep: Duration,
    pub keep_totals: Duration,
}

impl Options {
    pub fn new(folder: PathBuf, listen: SocketAddr) -> Options {
        let (look_every, keep, keep_totals) = (Duration::from_secs(15), 90 * DAY, 3_653 * DAY);
        Options { folder, listen, metrics: None, period_s: 60, look_every, keep, keep_totals }
    }
}

/// Dropping it closes its ports, and stops its threads once they have finished their rounds.
pub struct Historian {
    shared: Arc<Shared>,
    server: Server,
    metrics: Option<metrics::Endpoint>,
}

/// All that its threads have in common.
struct Shared {
    options: Options,
    client: Client,
    store: Store,
    deployments: Deployments,
    revoked: Revoked,
    book: Mutex<Book>,
    seen: Mutex<Seen>,
    is_stopping: (Mutex<bool>, Condvar),
}

/// The latest news of the cluster, and of the historian itself.
#[derive(Default)]
struct Seen {
    looked_ms: Option<i64>,
    /// Empty while the grid cannot be seen, so that old figures never pass for live ones.
    feeders: BTreeMap<Arc<str>, Figures>,
    /// Why the last round of collection failed.
    collection_error: Option<String>,
    uncollected: collect::Uncollected,
}

impl Historian {
    /// It starts even if no keeper answers, since that is one of the things that it is there to say.
    pub fn start(options: Options, profile: Profile) -> Result<Historian> {
        let identity = profile.credentials.identity();
        ensure!(
            identity.has_in_full(Access::Operate),
            "a historian needs the role operate with no limits, and this is {identity}"
        );
        ensure!(options.period_s > 0 && 60 % options.period_s == 0, "a period must divide a minute, as 10s or 60s do");
        let (folder, credentials) = (options.folder.clone(), profile.credentials.clone());
        let cannot_open = || format!("cannot keep history in {}", folder.display());
        let store = Store::open(&folder).with_context(cannot_open)?;
        let log = folder.join("events.jsonl");
        let book = Book::open(&log).with_context(cannot_open)?;
        if book.is_damaged {
            store.note_damage(&log);
        }
        let shared = Arc::new(Shared {
            revoked: Revoked::recall(&store),
            store,
            book: Mutex::new(book),
            client: Client::new(profile).with_patience(PATIENCE),
            deployments: Deployments::default(),
            seen: Mutex::default(),
            is_stopping: Default::default(),
            options,
        });
        // Someone may have been revoked while it was down.
        shared.client.status().iter().for_each(|status| shared.revoked.learn(&shared.store, status));
        let Options { listen, metrics, .. } = shared.options;
        let server = Server::serve(listen, &credentials, server::router(shared.clone()));
        let historian = Historian {
            server: server.with_context(|| format!("cannot listen on {listen}"))?,
            metrics: metrics.map(|address| metrics::Endpoint::start(address, shared.clone())).transpose()?,
            shared,
        };
        for (name, work) in [("collect", collect::run as fn(&Shared)), ("watch", watch::run)] {
            let shared = historian.shared.clone();
            std::thread::Builder::new().name(name.to_owned()).spawn(move || work(&shared))?;
        }
        Ok(historian)
    }

    pub fn address(&self) -> SocketAddr {
        self.server.address
    }

    pub fn metrics_address(&self) -> Option<SocketAddr> {
        self.metrics.as_ref().map(|endpoint| endpoint.address)
    }
}

impl Drop for Historian {
    fn drop(&mut self) {
        *lock(&self.shared.is_stopping.0) = true;
        self.shared.is_stopping.1.notify_all();
    }
}

impl Shared {
    /// Waits, and says whether to go on.
    fn rest(&self, time: Duration) -> bool {
        let (is_stopping, changed) = &self.is_stopping;
        let waited = changed.wait_timeout_while(lock(is_stopping), time, |is_stopping| !*is_stopping);
        waited.is_ok_and(|(is_stopping, _)| !*is_stopping)
    }
}

fn now_ms() -> i64 {
    jiff::Timestamp::now().as_millisecond()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
