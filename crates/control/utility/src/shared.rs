//! What the clients' threads, the gateways' and the registrar have in common.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};

use poletop_sep2::{Clock, Enrolment, Lfdi, Report, Server, Unsaved, Utility};
use tokio::sync::oneshot;

use crate::config::Config;
use crate::declared::Declared;
use crate::directory::Directory;
use crate::tenure::Tenure;

/// For one gateway, which takes them each second. One that is kept quiet does not.
const MOST_WAITING_REPORTS: usize = 20_000;

pub struct Shared {
    pub server: Server,
    pub tenure: Tenure,
    pub config: Mutex<Config>,
    /// It is replaced only under the fleet's lock, so whoever holds that sees the two agree.
    pub directory: Mutex<Arc<Directory>>,
    pub declared: Mutex<Arc<Declared>>,
    /// By the name of each gateway that is running.
    pub inboxes: Mutex<HashMap<Arc<str>, Arc<Inbox>>>,
}

/// Nothing in it wakes its gateway, whose every turn walks all its devices. See journal/sep2-at-the-clients.md.
pub type Inbox = Mutex<Vec<(Lfdi, Report)>>;

pub type Request = (Enrolment, oneshot::Sender<Result<(), Unsaved>>);

/// Takes what clients send.
pub struct Reception {
    pub shared: Arc<Shared>,
    pub registrar: mpsc::SyncSender<Request>,
}

pub fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl Shared {
    pub fn new(config: Config) -> Shared {
        // That clock keeps step with the calendar, as clients' do, and no step of the calendar moves it.
        let server = Server::new(Clock::new(poletop_drivers::now));
        let (directory, declared, inboxes) = Default::default();
        Shared { server, tenure: Tenure::new(), config: Mutex::new(config), directory, declared, inboxes }
    }

    pub fn configure(&self, config: Config) -> anyhow::Result<()> {
        let mut fleet = self.server.fleet();
        fleet.configure(config.settings())?;
        fleet.set_receivers(&config.notify);
        drop(fleet);
        *locked(&self.config) = config;
        Ok(())
    }

    pub fn directory(&self) -> Arc<Directory> {
        locked(&self.directory).clone()
    }
}

impl Utility for Reception {
    async fn save(&self, enrolment: Enrolment) -> Result<(), Unsaved> {
        let (answer, answered) = oneshot::channel();
        self.registrar.try_send((enrolment, answer)).map_err(|_| Unsaved::Unavailable)?;
        answered.await.unwrap_or(Err(Unsaved::Unavailable))
    }

    fn is_in_service(&self) -> bool {
        self.shared.tenure.is_held(poletop_edge::now())
    }

    fn report(&self, device: Lfdi, report: Report) {
        let directory = self.shared.directory();
        let inbox =
            directory.by_lfdi.get(&device).and_then(|it| locked(&self.shared.inboxes).get(&it.gateway).cloned());
        let Some(inbox) = inbox else { return };
        let mut reports = locked(&inbox);
        if reports.len() < MOST_WAITING_REPORTS {
            reports.push((device, report));
        }
    }
}
