//! Several gateways in one process, each with a thread. One that cannot start keeps no other from its equipment.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result};

use super::Daemon;
use crate::Stopper;

/// How often a gateway that could not start is tried again.
const RETRY: Duration = Duration::from_secs(1);

pub struct Together {
    /// Each one's configuration, and how its start went.
    gateways: Vec<(PathBuf, Result<Daemon>)>,
    ending: Arc<Ending>,
}

#[derive(Default)]
struct Ending {
    /// Whether they have been told to stop, and a stopper for each that has run.
    state: Mutex<(bool, Vec<Stopper>)>,
    told: Condvar,
}

impl Together {
    /// It fails only if none can start.
    pub fn start(config_files: &[PathBuf]) -> Result<Together> {
        let mut gateways = Vec::from_iter(config_files.iter().map(|file| (file.clone(), start(file))));
        if gateways.iter().all(|(_, started)| started.is_err()) {
            gateways.drain(..).try_for_each(|(_, started)| started.map(drop))?;
        }
        Ok(Together { gateways, ending: Arc::default() })
    }

    /// Calling the result stops them all.
    pub fn stopper(&self) -> impl Fn() + Clone + Send + use<> {
        let ending = self.ending.clone();
        move || ending.stop_all()
    }

    /// If one that is running ends they all do, so that the supervisor hears of it.
    pub fn run(self) -> Result<()> {
        let ending = &*self.ending;
        std::thread::scope(|scope| {
            let spawn = |(file, mut started): (PathBuf, Result<Daemon>)| {
                started.iter_mut().for_each(Daemon::fall_due);
                let stop_all = StopAll(ending);
                std::thread::Builder::new().name("gateway".into()).spawn_scoped(scope, move || {
                    let _at_the_end = stop_all;
                    let Some(daemon) = ending.keep_trying(&file, started) else { return Ok(()) };
                    ending.enlist(daemon.stopper());
                    daemon.run()
                })
            };
            let threads = self.gateways.into_iter().map(spawn).collect::<Result<Vec<_>, _>>()?;
            threads.into_iter().try_for_each(|thread| thread.join().ok().context("a gateway has failed")?)
        })
    }
}

fn start(file: &Path) -> Result<Daemon> {
    Daemon::start(file).with_context(|| format!("for {}", file.display()))
}

struct StopAll<'a>(&'a Ending);

impl Drop for StopAll<'_> {
    fn drop(&mut self) {
        self.0.stop_all();
    }
}

impl Ending {
    fn lock(&self) -> MutexGuard<'_, (bool, Vec<Stopper>)> {
        self.state.lock().expect("no holder panics")
    }

    fn stop_all(&self) {
        let (is_told, stoppers) = &mut *self.lock();
        *is_told = true;
        stoppers.iter().for_each(Stopper::stop);
        self.told.notify_all();
    }

    fn enlist(&self, stopper: Stopper) {
        let (is_told, stoppers) = &mut *self.lock();
        if *is_told { stopper.stop() } else { stoppers.push(stopper) }
    }

    /// `None` if they are told to stop before this one has started. Each reason is logged once.
    fn keep_trying(&self, file: &Path, mut started: Result<Daemon>) -> Option<Daemon> {
        let mut logged = String::new();
        while let Err(error) = &started {
            let reason = format!("{error:#}");
            if std::mem::replace(&mut logged, reason.clone()) != reason {
                tracing::error!("a gateway cannot start, and will be tried again: {reason}");
            }
            let waited = self.told.wait_timeout_while(self.lock(), RETRY, |(is_told, _)| !*is_told);
            if !waited.expect("no holder panics").1.timed_out() {
                return None;
            }
            started = start(file);
        }
        started.ok()
    }
}
