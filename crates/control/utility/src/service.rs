//! Starts the server's parts in order, and ends them.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use poletop_edge::{Watchdog, gateway, memory};
use poletop_operator::Client;
use poletop_sep2::tls::{Identity, Roots};
use poletop_sep2::{Clock, Limits, Store};
use poletop_trust::Profile;
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Builder;

use crate::config::Config;
use crate::heard::READINGS;
use crate::pool::{Pool, gateway_files};
use crate::registrar::Registrar;
use crate::seat::Seat;
use crate::shared::{Reception, Shared};
use crate::succession::Succession;

const CHORES_PERIOD: Duration = Duration::from_secs(1);
/// A leap second is less.
const LEAST_STEP: Duration = Duration::from_secs(2);
const MOST_WAITING_ENROLMENTS: usize = 10_000;
const BACKLOG: u32 = 4_096;
/// Open files that are not clients': so many for each gateway, and these besides.
const FILES_FOR_A_GATEWAY: usize = 4;
const OTHER_FILES: usize = 256;

pub struct Service {
    file: PathBuf,
    config: Config,
    identity: Identity,
    roots: Roots,
    profile: Profile,
    events: (mpsc::Sender<Event>, mpsc::Receiver<Event>),
}

enum Event {
    /// It is the cluster's server, and may serve from then on.
    Seated {
        has_a_predecessor: bool,
    },
    Ended(Result<()>),
}

impl Service {
    /// Reads its files, and takes nothing yet.
    pub fn open(file: &Path) -> Result<Service> {
        let config = Config::read(file)?;
        let read = |path: &Path| {
            let what = "the server's certificate and its key, in PEM, on the curve P-256";
            fs::read(path).with_context(|| format!("cannot read {}: clients need {what}", path.display()))
        };
        let identity = Identity::from_pem(&read(&config.certificate)?, &read(&config.key)?)
            .with_context(|| format!("cannot use {} with {}", config.certificate.display(), config.key.display()))?;
        let roots = |path: &PathBuf| Roots::from_pem(&fs::read(path)?);
        let roots = config
            .notify_trust
            .as_ref()
            .map(|path| roots(path).with_context(|| format!("cannot use {}", path.display())));
        let roots = roots.transpose()?.unwrap_or_default();
        gateway::WallClock::new(&gateway::Config { time_zone: config.time_zone.clone(), ..Default::default() })?;
        // It would take the place of a server that has them.
        ensure!(!gateway_files(&config).is_empty(), "there is no gateway under {}", config.gateways.display());
        let profile = Profile::load(&config.profile)?;
        Ok(Service { file: file.to_owned(), config, identity, roots, profile, events: mpsc::channel() })
    }

    /// Finds every other mistake that can be found without opening a port. Gives the number of gateways.
    pub fn check(&self) -> Result<usize> {
        gateway_files(&self.config).iter().try_fold(0, |count, file| gateway::Config::check(file).map(|_| count + 1))
    }

    /// Calling the result makes [`Service::run`] return.
    pub fn stopper(&self) -> impl Fn() + Clone + Send + use<> {
        let events = self.events.0.clone();
        move || drop(events.send(Event::Ended(Ok(()))))
    }

    /// `announce` is given the address when clients are first served. It fails if another server takes this one's place.
    pub fn run(self, announce: impl FnOnce(SocketAddr)) -> Result<()> {
        let Service { file, config, identity, roots, profile, events: (tell, events) } = self;
        let most_files = rlimit::increase_nofile_limit(u64::MAX).map_or(1_024, |most| most as usize);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let clients =
            Builder::new_multi_thread().worker_threads(cores.min(8)).thread_name("clients").enable_all().build()?;
        // Whatever could fail comes before the seat is taken from a server that works.
        let seat = Seat::open(&config.data)?;
        let socket = bind(config.listen).with_context(|| format!("cannot listen on {}", config.listen))?;
        let listener: TcpListener = clients.block_on(async { socket.listen(BACKLOG) })?;
        let (store, mut left) = Store::open(&config.data, READINGS);
        let shared = Arc::new(Shared::new(config.clone(), store, &mut left)?);
        let data = config.data.clone();
        let mut pool = Pool::new(shared.clone(), config, (cores / 2).clamp(1, 4))?;

        let (registrar, requests) = mpsc::sync_channel(MOST_WAITING_ENROLMENTS);
        let mut keepers = Registrar::new(shared.clone(), Client::new(profile), seat, left);
        std::thread::Builder::new().name("registrar".into()).spawn(move || {
            let seated =
                keepers.take_the_seat().map(|has_a_predecessor| tell.send(Event::Seated { has_a_predecessor }));
            let Err(error) = seated.and_then(|_| keepers.run(&requests));
            drop(tell.send(Event::Ended(Err(error))));
        })?;

        let (watchdog, mut mistake) = (Watchdog::start()?, None);
        let (mut opening, mut succession) = (Some((listener, identity, registrar, announce)), None::<Succession>);
        let outcome = loop {
            let is_waiting = succession.is_some() && opening.is_some();
            match events.recv_timeout(if is_waiting { CHORES_PERIOD / 5 } else { CHORES_PERIOD }) {
                Ok(Event::Ended(outcome)) => break outcome,
                Ok(Event::Seated { has_a_predecessor }) => {
                    pool.follow_the_folder();
                    succession = Some(Succession::new(&data, has_a_predecessor));
                }
                Err(_) if succession.is_some() => pool.follow_the_folder(),
                Err(_) => {}
            }
            if let Some((listener, identity, registrar, announce)) =
                opening.take_if(|_| succession.as_mut().is_some_and(|it| it.is_over(&shared.tenure, pool.len())))
            {
                announce(listener.local_addr()?);
                let spare = most_files.saturating_sub(OTHER_FILES + 2 * FILES_FOR_A_GATEWAY * pool.len());
                let limits =
                    Limits { connections: spare.clamp(64, Limits::default().connections), ..Limits::default() };
                let reception = Reception { shared: shared.clone(), registrar };
                let seated = shared.clone();
                let is_in_service = Arc::new(move || seated.tenure.is_held(poletop_edge::now()));
                clients.spawn(shared.server.clone().notify(identity.clone(), roots.clone(), is_in_service));
                clients.spawn(shared.server.clone().serve(listener, identity, limits, reception));
            }
            if let Err(error) = check_the_calendar(shared.server.clock()) {
                break Err(error);
            }
            follow_the_file(&file, &shared, &mut mistake);
            memory::count_what_is_resident();
            if pool.have_all_turned() {
                watchdog.note_turn();
            }
        };
        drop(watchdog);
        // Clients keep the controls that they have, until those end.
        clients.shutdown_background();
        shared.store.close();
        outcome.map(|()| pool.stop())
    }
}

fn bind(address: SocketAddr) -> std::io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).map(|()| socket)
}

/// The server's Time cannot follow a step of the calendar, which would move the end of every control. But clients and any successor
/// go by the calendar, so a fresh start is the cure.
fn check_the_calendar(clock: Clock) -> Result<()> {
    let (before, calendar, after) =
        (clock.exact(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), clock.exact());
    let step = before.saturating_sub(calendar).max(calendar.saturating_sub(after));
    ensure!(
        step < LEAST_STEP,
        "this machine's clock has been moved by {} s, so the server must start again",
        step.as_secs()
    );
    Ok(())
}

/// With a mistake in it, the settings stay as they were.
fn follow_the_file(file: &Path, shared: &Shared, logged: &mut Option<String>) {
    let mistake =
        Config::read(file).and_then(|config| shared.configure(config)).err().map(|error| format!("{error:#}"));
    if let Some(mistake) = mistake.as_ref().filter(|_| mistake != *logged) {
        tracing::error!("{mistake}");
    }
    *logged = mistake;
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

    use super::*;

    #[test]
    fn gateways_see_memory_that_no_allocator_has_counted() {
        const BYTES: usize = 64 << 20;
        let (seen, block) = (memory::measure(Some(100_000)), std::hint::black_box(vec![1_u8; BYTES]));
        let before = seen.spare();
        memory::count_what_is_resident();
        assert!(seen.spare() + block.len() <= before);
    }

    #[test]
    fn a_step_of_the_calendar_either_way_ends_the_server_and_a_leap_second_does_not() {
        static STEP_S: AtomicI64 = AtomicI64::new(0);
        let steady = || {
            let calendar = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
            Duration::from_secs_f64(calendar - 1e6 - STEP_S.load(Relaxed) as f64)
        };
        let clock = Clock::new(steady);
        for (step_s, goes_on) in [(0, true), (1, true), (-1, true), (60, false), (-60, false)] {
            STEP_S.store(step_s, Relaxed);
            assert_eq!(check_the_calendar(clock).is_ok(), goes_on, "{step_s}");
        }
    }
}
