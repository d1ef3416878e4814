//! What a controller has done since it started, as seen from outside.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::{Config, metrics, transport};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub boot: u64,
    pub uptime_s: f64,
    /// The highest that this controller has seen.
    pub revision: u64,
    pub controller: poletop_controller::Counters,
    pub transport: transport::Counters,
    pub misdirected: u64,
    pub connections: u64,
    pub links: u64,
    pub link_failures: u64,
    pub disk_errors: u64,
    pub keeper_alarms: u64,
    /// By how much the control thread has woken late, in all.
    pub late_s: f64,
}

impl Totals {
    /// From a controller's `counters` file, at most a second old. It fails if none have been written yet.
    pub fn read(path: &Path) -> io::Result<Totals> {
        let read = || Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        // The file is overwritten in place, so a reader can catch it half done.
        read().or_else(|_: io::Error| read())
    }

    /// What an operator would look for in the log, and the controller only counts.
    pub(crate) fn log_news(&self, before: &Totals) {
        if self.revision > before.revision {
            tracing::info!(revision = self.revision, "saw a new revision");
        }
        // Only as the count doubles, since a slow link stays slow and an intruder keeps trying.
        let doubled = |now: u64, before: u64| now.checked_ilog2() > before.checked_ilog2();
        if doubled(self.controller.late_answers, before.controller.late_answers) {
            tracing::warn!(total = self.controller.late_answers, "answers come too late: the links are too slow");
        }
        if doubled(self.controller.forged, before.controller.forged) {
            tracing::warn!(total = self.controller.forged, "dropped messages that their sender had no right to send");
        }
    }
}

/// Those to whom the totals are shown. Neither can hold up the control thread.
pub struct Watchers {
    file: Option<SyncSender<Totals>>,
    metrics: Option<Arc<Mutex<Totals>>>,
}

impl Watchers {
    pub fn start(config: &Config) -> Result<Watchers> {
        let file = |path: &Path| keep_in_file(path).with_context(|| format!("cannot write {}", path.display()));
        let metrics = |at| metrics::serve(at).with_context(|| format!("cannot serve metrics on {at}"));
        Ok(Watchers {
            file: config.counters.as_deref().map(file).transpose()?,
            metrics: config.metrics.map(metrics).transpose()?,
        })
    }

    pub fn show(&self, totals: Totals) {
        if let Some(file) = &self.file {
            let _ = file.try_send(totals);
        }
        if let Some(metrics) = &self.metrics {
            *metrics.lock().expect("no holder panics") = totals;
        }
    }
}

/// Starts a thread that keeps the file up to date. It ends with the sender.
fn keep_in_file(path: &Path) -> io::Result<SyncSender<Totals>> {
    // A new file, which nothing left over from an earlier start can write to.
    let _ = std::fs::remove_file(path);
    let (file, (sender, receiver)) = (File::create(path)?, sync_channel::<Totals>(1));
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
