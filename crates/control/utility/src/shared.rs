//! What the clients' threads, the gateways' and the registrar have in common.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};

use poletop_sep2::{Clock, Enrolment, Left, Lfdi, Report, Server, Store, Unsaved, Utility, Values};
use tokio::sync::oneshot;

use crate::config::Config;
use crate::declared::Declared;
use crate::directory::Directory;
use crate::driver::Moment;
use crate::heard::Heard;
use crate::telemetry::Telemetry;
use crate::tenure::Tenure;

/// Of one device's responses, and of its posts. Its gateway takes them each second, and only the last few bear on what it is doing.
const MOST_WAITING: usize = 16;
/// The statuses of a response that say nothing of that.
const RECEIVED_OR_OVER: [u8; 4] = [1, 3, 6, 7];

pub struct Shared {
    pub server: Server,
    pub store: Store,
    pub heard: Heard,
    pub tenure: Tenure,
    pub config: Mutex<Config>,
    /// It is replaced only under the fleet's lock, so whoever holds that sees the two agree.
    pub directory: Mutex<Arc<Directory>>,
    pub declared: Mutex<Arc<Declared>>,
    /// By the name of each gateway that is running.
    pub inboxes: Mutex<HashMap<Arc<str>, Arc<Inbox>>>,
}

/// Nothing in it wakes its gateway, whose every turn walks all its devices. See journal/sep2-at-the-clients.md.
pub type Inbox = Mutex<HashMap<Lfdi, Said>>;

#[derive(Default)]
pub struct Said {
    /// The values and the status of each.
    pub responses: VecDeque<(Values, u8)>,
    /// As it was after each post.
    pub telemetry: VecDeque<Arc<Telemetry>>,
}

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
    pub fn new(config: Config, store: Store, left: &mut Left) -> anyhow::Result<Shared> {
        // That clock keeps step with the calendar, as clients' do, and no step of the calendar moves it.
        let server = Server::new(Clock::new(poletop_drivers::now));
        let (directory, declared, inboxes) = Default::default();
        let (heard, tenure) = (Heard::new(store.clone(), left, server.clock()), Tenure::new());
        let shared =
            Shared { server, store, heard, tenure, config: Mutex::new(config.clone()), directory, declared, inboxes };
        shared.configure(config)?;
        shared.server.fleet().recall(shared.store.clone(), left);
        Ok(shared)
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
        let Some(listed) = directory.by_lfdi.get(&device) else { return };
        let (heard, row) = (&self.shared.heard, &listed.row);
        let tell = |add: &dyn Fn(&mut Said)| {
            let inbox = locked(&self.shared.inboxes).get(&listed.gateway).cloned();
            inbox.inspect(|inbox| add(locked(inbox).entry(device).or_default()));
        };
        let note = |hear: &dyn Fn(&mut Telemetry, Moment)| {
            heard.note(listed, hear, |telemetry| tell(&|said| push(&mut said.telemetry, telemetry.clone())));
        };
        match report {
            Report::Response { status, .. } if RECEIVED_OR_OVER.contains(&status) => {}
            Report::Response { values, status, .. } => {
                tell(&|said| push(&mut said.responses, (values.clone(), status)))
            }
            Report::Form(kind, fields) => note(&|it, moment| it.hear_form(kind, &fields, row, moment)),
            Report::Readings(readings) => note(&|it, moment| it.hear_readings(&readings, row, moment)),
        }
    }
}

fn push<T>(waiting: &mut VecDeque<T>, new: T) {
    waiting.drain(..waiting.len().saturating_sub(MOST_WAITING - 1));
    waiting.push_back(new);
}
