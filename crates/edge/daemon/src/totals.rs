//! What a controller has done since it started, as seen from outside.

use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use poletop_protocol::link;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::metrics::{self, Page};
use crate::transport;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub boot: u64,
    pub uptime_s: f64,
    /// The highest that this controller has seen.
    pub revision: u64,
    pub controller: poletop_controller::Counters,
    /// Its UDP counts are of all that passes through the socket. The rest are of QUIC alone.
    pub transport: transport::Counters,
    pub misdirected: u64,
    /// Of QUIC.
    pub connections: u64,
    pub disk_errors: u64,
    pub keeper_alarms: u64,
    /// By how much the control thread has woken late, in all.
    pub late_s: f64,
}

impl Totals {
    /// From a controller's `counters` file, at most a second old. It fails if none have been written yet.
    pub fn read(path: &Path) -> io::Result<Totals> {
        read(path)
    }

    /// What an operator would look for in the log, and the controller only counts.
    pub(crate) fn log_news(&self, before: &Totals) {
        if self.revision > before.revision {
            tracing::info!(revision = self.revision, "saw a new revision");
        }
        let (now, before) = (&self.controller, &before.controller);
        warn_of_late_answers(now.late_answers, before.late_answers);
        warn_of_forgeries(now.forged, before.forged);
        warn_of_links(&now.links, &before.links);
    }
}

pub(crate) fn read<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    let read = || Ok(serde_json::from_slice(&std::fs::read(path)?)?);
    // The file is overwritten in place, so a reader can catch it half done.
    read().or_else(|_: io::Error| read())
}

pub(crate) fn warn_of_late_answers(total: u64, before: u64) {
    warn_if_doubled(total, before, "answers come too late: the links are too slow");
}

pub(crate) fn warn_of_forgeries(total: u64, before: u64) {
    warn_if_doubled(total, before, "dropped messages that their sender had no right to send");
}

pub(crate) fn warn_of_links(now: &link::Counters, before: &link::Counters) {
    let refusal =
        "refused a handshake, whose sender speaks another protocol, has another authority's key, or is a forger";
    warn_if_doubled(now.refused, before.refused, refusal);
    warn_if_doubled(now.excessive, before.excessive, "dropped what a peer sent beyond its ration");
    warn_if_doubled(now.oversized, before.oversized, "a message was too long to send");
}

/// Whoever has yet to be upgraded keeps calling, so the log thins out.
pub(crate) fn warn_of_another_protocol(peer: &dyn std::fmt::Display, theirs: &str) {
    static MET: AtomicU64 = AtomicU64::new(0);
    let total = MET.fetch_add(1, Ordering::Relaxed) + 1;
    if total <= 8 || total.is_power_of_two() {
        let ours = String::from_utf8_lossy(crate::PROTOCOL);
        tracing::warn!(
            total,
            "{peer} speaks {theirs}, and this build speaks {ours}. They cannot work together until the older is upgraded"
        );
    }
}

/// A slow link stays slow and an intruder keeps trying, so the log thins out.
fn warn_if_doubled(total: u64, before: u64, text: &str) {
    if total.checked_ilog2() > before.checked_ilog2() {
        tracing::warn!(total, "{text}");
    }
}

/// Those to whom a daemon's totals are shown. Neither can hold up the control thread.
pub struct Watchers<T> {
    file: Option<SyncSender<T>>,
    metrics: Option<Arc<Mutex<T>>>,
}

impl<T: Page + Serialize> Watchers<T> {
    /// A file or a port that cannot be had is logged and done without, since control needs neither.
    pub fn start(counters: Option<&Path>, metrics: Option<SocketAddr>) -> Watchers<T> {
        let keep = |path: &Path| or_log(keep_in_file(path).with_context(|| format!("cannot write {}", path.display())));
        let serve = |at| or_log(metrics::serve(at).with_context(|| format!("cannot serve metrics on {at}")));
        Watchers { file: counters.and_then(keep), metrics: metrics.and_then(serve) }
    }

    pub fn show(&self, totals: T) {
        if let Some(file) = &self.file {
            let _ = file.try_send(totals);
        }
        if let Some(metrics) = &self.metrics {
            *metrics.lock().expect("no holder panics") = totals;
        }
    }
}

fn or_log<T>(outcome: Result<T>) -> Option<T> {
    outcome.inspect_err(|error| tracing::error!("control goes on without it: {error:#}")).ok()
}

/// Starts a thread that keeps the file up to date. It ends with the sender.
fn keep_in_file<T: Serialize + Send + 'static>(path: &Path) -> io::Result<SyncSender<T>> {
    // A new file, which nothing left over from an earlier start can write to.
    let _ = std::fs::remove_file(path);
    let (file, (sender, receiver)) = (File::create(path)?, sync_channel::<T>(1));
    let write_each = move || {
        let mut width = 0;
        for totals in receiver {
            let json = serde_json::to_string(&totals).expect("totals always encode");
            width = width.max(json.len());
            // Not by renaming, which would make the file system write it out every second.
            let _ = file.write_all_at(format!("{json:width$}\n").as_bytes(), 0);
        }
    };
    std::thread::Builder::new().name("counters".into()).spawn(write_each)?;
    Ok(sender)
}
