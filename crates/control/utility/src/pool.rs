//! Runs every gateway in a folder, each as a task on a few shared threads.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use poletop_edge::command::configs_under;
use poletop_edge::gateway::{self, Daemon, RunDiskWork};
use poletop_edge::{Stopper, now};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::config::Config;
use crate::driver::Rooftops;
use crate::shared::{Shared, locked};

const DISK_THREADS: usize = 8;
/// How often a gateway that is kept quiet looks whether it may go on.
const QUIET_LOOK: Duration = Duration::from_millis(100);

pub struct Pool {
    shared: Arc<Shared>,
    /// As it was at the start.
    config: Config,
    runtime: Option<Runtime>,
    /// By its file.
    running: BTreeMap<PathBuf, Running>,
    /// What has been logged, of all that is still wrong.
    troubles: BTreeSet<String>,
}

struct Running {
    name: Arc<str>,
    stopper: Stopper,
    signs: Arc<Signs>,
    task: JoinHandle<()>,
}

#[derive(Default)]
struct Signs {
    has_turned: AtomicBool,
    is_stopping: AtomicBool,
}

/// As for `poletop gateway`.
pub fn gateway_files(config: &Config) -> Vec<PathBuf> {
    configs_under(&config.gateways, 3)
}

impl Pool {
    pub fn new(shared: Arc<Shared>, config: Config, threads: usize) -> Result<Pool> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(threads).max_blocking_threads(DISK_THREADS).thread_name("gateways").enable_all();
        Ok(Pool {
            shared,
            config,
            runtime: Some(builder.build()?),
            running: BTreeMap::new(),
            troubles: BTreeSet::new(),
        })
    }

    fn runtime(&self) -> &Runtime {
        self.runtime.as_ref().expect("it is taken only at the end")
    }

    pub fn len(&self) -> usize {
        self.running.len()
    }

    /// Starts each gateway that has come, and stops each whose file has gone. One that cannot start is tried again the next time.
    pub fn follow_the_folder(&mut self) {
        let (files, mut troubles) = (BTreeSet::from_iter(gateway_files(&self.config)), BTreeSet::new());
        for (_, ended) in self.running.extract_if(.., |_, it| it.task.is_finished()) {
            locked(&self.shared.inboxes).remove(&ended.name);
            self.shared.tenure.forget(&ended.name);
        }
        let is_gone = |file: &PathBuf| !files.contains(file) && file.try_exists().is_ok_and(|exists| !exists);
        self.running.iter().filter(|(file, _)| is_gone(file)).for_each(|(_, it)| it.stop());
        for file in files {
            if !self.running.contains_key(&file) {
                match self.start(&file) {
                    Ok(running) => drop(self.running.insert(file, running)),
                    Err(error) => drop(troubles.insert(format!("{} cannot start: {error:#}", file.display()))),
                }
            }
        }
        let (directory, folder) = (self.shared.directory(), self.config.gateways.display());
        let inboxes = BTreeSet::from_iter(locked(&self.shared.inboxes).keys().cloned());
        for name in directory.by_gateway.keys().filter(|name| !inboxes.contains(*name)) {
            troubles.insert(format!(
                "the gateway {name} is not running, so its devices get no controls: run `poletop init`, and copy its folder to {folder}"
            ));
        }
        troubles.difference(&self.troubles).for_each(|trouble| tracing::error!("{trouble}"));
        self.troubles = troubles;
    }

    fn start(&self, file: &Path) -> Result<Running> {
        let folder = file.parent().context("it is in no folder")?;
        let config = gateway::Config {
            data: self.config.data.join("gateways").join(folder.strip_prefix(&self.config.gateways)?),
            time_zone: self.config.time_zone.clone(),
            trust_clock: self.config.trust_clock,
            ..gateway::Config::read(file)?
        };
        let name: Arc<str> = config.load_credentials(folder)?.identity().name.as_str().into();
        ensure!(!locked(&self.shared.inboxes).contains_key(&name), "it is a copy of the gateway {name}");
        let handle = self.runtime().handle().clone();
        let disk: RunDiskWork = Arc::new(move |work| drop(handle.spawn_blocking(work)));
        self.shared.heard.migrate(&config.data, &self.shared.directory());
        let driver = |waker| Ok(Rooftops::new(self.shared.clone(), name.clone(), waker));
        let mut daemon = Daemon::start_with(&config, folder, disk, driver)?;
        daemon.parts().0.keep_every_input();
        let (stopper, inbox, signs) = (daemon.stopper(), daemon.parts().1.inbox(), Arc::<Signs>::default());
        let _inside = self.runtime().enter();
        // SAFETY: a daemon opens its socket as it starts, and keeps it until it is dropped. `drive` never swaps it for another.
        #[allow(unsafe_code)]
        let daemon = unsafe { AsyncFd::register_with_interest(daemon, Interest::READABLE) };
        let task = tokio::spawn(drive(daemon.map_err(std::io::Error::from)?, signs.clone()));
        locked(&self.shared.inboxes).insert(name.clone(), inbox);
        Ok(Running { name, stopper, signs, task })
    }

    /// Whether every gateway has taken a turn since this last said so.
    pub fn have_all_turned(&self) -> bool {
        let turns = || self.running.values().map(|it| &it.signs.has_turned);
        let have_all = turns().all(|it| it.load(Relaxed));
        turns().take_while(|_| have_all).for_each(|it| it.store(false, Relaxed));
        have_all
    }

    /// Waits for them all to stop as any gateway does.
    pub fn stop(mut self) {
        let running = std::mem::take(&mut self.running);
        running.values().for_each(Running::stop);
        running.into_values().for_each(|it| drop(self.runtime().block_on(it.task)));
    }
}

impl Drop for Pool {
    /// Gateways that have not been stopped end as in a crash, with no last word.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

impl Running {
    fn stop(&self) {
        self.signs.is_stopping.store(true, Relaxed);
        self.stopper.stop();
    }
}

async fn drive(mut daemon: AsyncFd<Daemon<Rooftops>>, signs: Arc<Signs>) {
    loop {
        signs.has_turned.store(true, Relaxed);
        let (gateway, driver) = daemon.get_mut().parts();
        if driver.must_keep_quiet(gateway) {
            if signs.is_stopping.load(Relaxed) {
                return;
            }
            sleep(QUIET_LOOK).await;
            continue;
        }
        let Some(due) = daemon.get_mut().poll() else { return };
        let (gateway, driver) = daemon.get_mut().parts();
        driver.finish_the_turn(gateway);
        tokio::select! {
            Ok(mut ready) = daemon.readable_mut() => ready.clear_ready(),
            () = sleep(due - now()) => {}
        }
    }
}
