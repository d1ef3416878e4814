//! The keeper as a daemon runs it, away from the thread that controls devices.
//!
//! One thread drives the [`Keeper`](poletop_keeper::Keeper) and writes to its store. Compiling has a few threads,
//! and the API has one. On a controller that is not a keeper there is only the first, asleep, with no port or file.

mod auth;
mod compilers;
mod console;
mod inspect;
mod routes;
mod server;
mod store;
mod viewers;
mod worker;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use anyhow::Context;
pub use console::ConsoleFile;
use poletop_controller::inspect::Letter;
use poletop_edge::keeper::Keeper;
pub use poletop_edge::keeper::Output;
use poletop_inspect::{Inspector, Mailbox};
use poletop_plan::{Contact, ControllerId, Revision};
use poletop_trust::Credentials;
pub use routes::openapi;

use self::viewers::Viewers;
use self::worker::Input;

const MAX_QUEUED: usize = 256;

pub struct ServiceConfig {
    /// Of the substation controller on this board.
    pub credentials: Credentials,
    /// Those that the cluster began with.
    pub keepers: Vec<Contact>,
    /// Where to serve the API while this controller is a keeper.
    pub api: SocketAddr,
    /// Where to put `keeper.redb`.
    pub folder: PathBuf,
}

/// No method waits. Dropping it stops the service.
pub struct Service {
    inputs: SyncSender<Input>,
    observed: Mutex<(Revision, Vec<ControllerId>)>,
    mailbox: Mailbox,
    worker: Option<JoinHandle<()>>,
}

impl Service {
    /// `output` is called on the service's thread.
    pub fn start(config: ServiceConfig, output: impl Fn(Output) + Send + 'static) -> io::Result<Service> {
        let (inputs, queue) = mpsc::sync_channel(MAX_QUEUED);
        let (own_inputs, errands) = (inputs.clone(), inputs.clone());
        let me = ControllerId::of(&config.credentials.identity().name);
        let (inspector, mailbox) = Inspector::new(me, move |all| drop(errands.try_send(Input::Errands(all))));
        let viewers = Arc::new(Viewers::new(inspector));
        let run = move || worker::run(config, Box::new(output), own_inputs, viewers, &queue);
        let worker = thread::Builder::new().name("keeper".to_owned()).spawn(run)?;
        Ok(Service { inputs, observed: Mutex::default(), mailbox, worker: Some(worker) })
    }
}

/// Starts the keeper on a substation controller's board. It is the daemon's `StartKeeper`.
pub fn start_keeper(
    config: &poletop_edge::Config,
    credentials: &Credentials,
    output: Box<dyn Fn(Output) + Send>,
) -> anyhow::Result<Box<dyn Keeper>> {
    let api = config.api.context("a keeper needs an `api` address")?;
    let keepers = config.keepers.iter().map(|keeper| keeper.contact()).collect();
    let config = ServiceConfig { credentials: credentials.clone(), keepers, api, folder: config.data.clone() };
    Ok(Box::new(Service::start(config, output)?))
}

impl Keeper for Service {
    fn deliver(&self, from: ControllerId, bytes: Vec<u8>) {
        self.inputs.try_send(Input::Message { from, bytes }).ok();
    }

    fn deliver_replies(&self, relay: ControllerId, replies: Vec<Letter<Vec<u8>>>) {
        self.mailbox.deliver(relay, replies);
    }

    fn observe(&self, seen: Revision, keepers: &[ControllerId]) {
        if let Ok(mut observed) = self.observed.lock()
            && (observed.0, &observed.1[..]) != (seen, keepers)
            && self.inputs.try_send(Input::Controller { seen, keepers: keepers.to_vec() }).is_ok()
        {
            *observed = (seen, keepers.to_vec());
        }
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.inputs.send(Input::Stop).ok();
        self.worker.take().map(JoinHandle::join);
    }
}
