//! A real server on loopback, and an owner that waits to be told.

use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, mpsc};
use std::time::Duration;

pub use poletop_rooftops::*;
use poletop_sep2::tls::Identity;
use poletop_sep2::*;
use rustix::time::{ClockId, clock_gettime};
use rustls::crypto::CryptoProvider;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;

pub const TERMS: Terms =
    Terms { poll_s: 60, post_s: 300, clock_error_s: 5, lease_s: 300, ramp_cs: None, gradient: None };
pub fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

pub fn device(lfdi: Lfdi, owner: Lfdi) -> Device {
    Device {
        lfdi,
        owner,
        registered: 1_700_000_000,
        pin: 111_115,
        category: None,
        connection_point: None,
        terms: TERMS,
    }
}

pub type Saving = (Enrolment, oneshot::Sender<Result<(), Unsaved>>);

struct Channels(mpsc::Sender<Saving>, mpsc::Sender<(Lfdi, Report)>);

impl Utility for Channels {
    async fn save(&self, enrolment: Enrolment) -> Result<(), Unsaved> {
        let (answer, answered) = oneshot::channel();
        self.0.send((enrolment, answer)).unwrap();
        answered.await.unwrap_or(Err(Unsaved::Unavailable))
    }

    fn report(&self, device: Lfdi, report: Report) {
        self.1.send((device, report)).unwrap();
    }
}

pub struct Rig {
    /// It has one thread, and the server ends with it.
    pub runtime: Runtime,
    pub server: Server,
    pub clock: Clock,
    pub address: SocketAddr,
    pub saves: mpsc::Receiver<Saving>,
    pub reports: mpsc::Receiver<(Lfdi, Report)>,
}

impl Rig {
    pub fn new() -> Rig {
        Rig::with(Limits { patience: 3 * AGES, ..Limits::default() })
    }

    pub fn with(limits: Limits) -> Rig {
        Rig::prepared(limits, |_| {})
    }

    pub fn prepared(limits: Limits, prepare: impl FnOnce(&mut Fleet)) -> Rig {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let (address, clock) = (listener.local_addr().unwrap(), Clock::new(|| read(ClockId::Monotonic)));
        let (server, (save, saves), (report, reports)) = (Server::new(clock), mpsc::channel(), mpsc::channel());
        prepare(&mut server.fleet());
        runtime.spawn(server.clone().serve(listener, identity(), limits, Channels(save, report)));
        Rig { runtime, server, clock, address, saves, reports }
    }

    pub fn admit(&self, role: Role) -> (Identity, Lfdi) {
        let identity = identity();
        let client = lfdi(&identity);
        self.server.fleet().admit(client, role).unwrap();
        (identity, client)
    }

    /// A direct client whose device is registered, with its connection.
    pub fn inverter(&self) -> (Client, Lfdi) {
        let (identity, lfdi) = self.admit(Role::Direct);
        self.server.fleet().put(device(lfdi, lfdi)).unwrap();
        (self.connect(&identity), lfdi)
    }

    pub fn connect(&self, identity: &Identity) -> Client {
        self.connect_with(Some(identity), tls::provider())
    }

    pub fn connect_with(&self, identity: Option<&Identity>, provider: Arc<CryptoProvider>) -> Client {
        Client::over(self.socket(), identity, provider)
    }

    pub fn socket(&self) -> TcpStream {
        socket(self.address).unwrap()
    }
}

/// The fuzzer's first requests, as if for this device. The response is to no real control. Subscriptions need a receiver, and are left out.
pub fn sound_requests(device: Lfdi) -> Vec<[String; 3]> {
    let text = fuzzing::SEED.replace(&fuzzing::OWN.to_string(), &device.to_string());
    let split = |request: &str| {
        let (method, rest) = request.split_once(' ').unwrap();
        let (path, body) = rest.split_once('\n').unwrap();
        [method, path, body].map(str::to_owned)
    };
    text.split('\x0c').map(split).filter(|[_, path, _]| !path.contains("/sub")).collect()
}

/// The body of the first of those whose path ends so.
pub fn sound_body(device: Lfdi, ending: &str) -> String {
    sound_requests(device).into_iter().find(|[_, path, _]| path.ends_with(ending)).unwrap()[2].clone()
}
