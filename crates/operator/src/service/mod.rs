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

pub use console::ConsoleFile;
use poletop_controller::inspect::Letter;
use poletop_inspect::{Errand, Inspector, Mailbox};
use poletop_plan::{Contact, ControllerId, Revision, SealedSlice};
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

/// For the daemon to carry out.
#[derive(Debug)]
pub enum Output {
    /// A bulk message for the keeper on another board.
    Send { to: ControllerId, bytes: Vec<u8> },
    /// Where a keeper is. Comes before the first message to it, unless it called first.
    Contact(Contact),
    /// For `Controller::publish`.
    Publish { slices: Vec<SealedSlice>, push: bool },
    /// For `Controller::inquire`, while an operator is looking.
    Inquire(Errand),
    /// For the log, as an error.
    Alarm(String),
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

    /// A bulk message from a substation controller. If the keeper is far behind, it is dropped.
    pub fn deliver(&self, from: ControllerId, bytes: Vec<u8>) {
        self.inputs.try_send(Input::Message { from, bytes }).ok();
    }

    /// The controller's `Action::Inspected`.
    pub fn deliver_replies(&self, relay: ControllerId, replies: Vec<Letter<Vec<u8>>>) {
        self.mailbox.deliver(relay, replies);
    }

    /// The controller's `highest_revision_seen` and `keepers`. It costs next to nothing while they stay the same.
    pub fn observe(&self, seen: Revision, keepers: &[ControllerId]) {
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
