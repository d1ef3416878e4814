//! The keeper as a daemon runs it, away from the thread that controls devices.
//!
//! One thread drives the [`Keeper`](poletop_keeper::Keeper). Its disk, its chores and the API have others, and
//! compiling has processes of its own. On a controller that is not a keeper there is only the first, asleep, with no port or file.

mod archive;
mod auth;
mod backup;
mod body;
mod compiler;
mod connections;
mod console;
mod currency;
mod deadline;
mod heap;
mod history;
mod inspect;
mod intact;
mod overrides;
mod queues;
mod routes;
mod schedules;
mod server;
mod store;
mod unsent;
mod viewers;
mod worker;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

#[doc(hidden)]
pub use self::archive::Message as ArchiveMessage;
pub use self::auth::Caller;
pub use self::server::{Server, serve_anyone};
use anyhow::Context;
pub use compiler::{Limits, serve_as_compiler};
pub use console::ConsoleFile;
use poletop_controller::Canvass;
use poletop_controller::inspect::Letter;
use poletop_edge::keeper::Keeper;
pub use poletop_edge::keeper::Output;
use poletop_plan::directive::FromTheField;
use poletop_plan::permit::PermitRequests;
use poletop_plan::{Contact, Memory, NodeId, Revision, SealedSlice, SiteId};
use poletop_trust::Credentials;
pub use routes::openapi;

use self::overrides::Headcounts;
use self::queues::Inputs;
use self::worker::Input;

pub struct ServiceConfig {
    /// Of the substation controller on this board.
    pub credentials: Credentials,
    /// Those that the cluster began with.
    pub keepers: Vec<Contact>,
    /// Where to serve the API while this controller is a keeper.
    pub api: SocketAddr,
    /// Where to put `keeper.redb` and `history.redb`.
    pub folder: PathBuf,
    /// A program that calls [`serve_as_compiler`] when it is given the argument `compiler`.
    pub compiler: PathBuf,
    pub limits: Limits,
    /// Of the process that the keeper shares with its controller.
    pub memory: Memory,
}

/// What the keeper was last told of its controller. A slice goes by its site and revision.
type Observed = (Revision, Option<(SiteId, Revision)>, Vec<NodeId>, Canvass, Revision);

/// No method waits. Dropping it stops the service.
pub struct Service {
    inputs: Inputs,
    observed: Mutex<Observed>,
    headcounts: Arc<Headcounts>,
    worker: Option<JoinHandle<()>>,
}

impl Service {
    /// `output` is called on the service's thread.
    pub fn start(config: ServiceConfig, output: impl Fn(Output) + Send + Sync + 'static) -> io::Result<Service> {
        let (inputs, queue) = queues::open();
        let headcounts = Arc::<Headcounts>::default();
        let (own_inputs, own_headcounts) = (inputs.clone(), headcounts.clone());
        let run = move || worker::run(config, Box::new(output), own_inputs, own_headcounts, &queue);
        let worker = thread::Builder::new().name("keeper".to_owned()).spawn(run)?;
        Ok(Service { inputs, observed: Mutex::default(), headcounts, worker: Some(worker) })
    }
}

/// Starts the keeper on a substation controller's board. It is the daemon's `StartKeeper`.
pub fn start_keeper(
    config: &poletop_edge::Config,
    credentials: &Credentials,
    output: Box<dyn Fn(Output) + Send + Sync>,
) -> anyhow::Result<Box<dyn Keeper>> {
    let api = config.api.context("a keeper needs an `api` address")?;
    let keepers = config.keepers.iter().map(|keeper| keeper.contact()).collect();
    // On Linux this names the very build that is running, even after an upgrade has replaced its file.
    let compiler = if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let limits = Limits::new(config.compile_deadline_s, config.compile_memory_mb);
    let (credentials, folder) = (credentials.clone(), config.data.clone());
    let memory = poletop_edge::memory::measure(config.memory_mb);
    let config = ServiceConfig { credentials, keepers, api, folder, compiler, limits, memory };
    Ok(Box::new(Service::start(config, output)?))
}

impl Keeper for Service {
    fn deliver(&self, from: NodeId, bytes: Vec<u8>) {
        self.inputs.offer(Input::Message { from, bytes });
    }

    fn deliver_replies(&self, relay: NodeId, replies: Vec<Letter<Vec<u8>>>) {
        self.inputs.offer(Input::Replies { relay, replies });
    }

    fn deliver_permit_requests(&self, relay: NodeId, requests: PermitRequests) {
        self.inputs.offer(Input::PermitRequests { relay, requests });
    }

    fn deliver_strays(&self, names: Vec<String>) {
        self.inputs.offer(Input::Strays(names));
    }

    fn deliver_from_the_field(&self, news: FromTheField) {
        match news {
            FromTheField::Found(found) => _ = self.inputs.offer(Input::Found(found)),
            FromTheField::Lifted(subjects) => _ = self.inputs.offer(Input::Lifted(subjects)),
            FromTheField::Remembered(gateway, rows) => _ = self.inputs.offer(Input::Remembered(gateway, rows)),
            FromTheField::Numbered(number) => _ = self.inputs.offer(Input::Numbered(number)),
            FromTheField::Revocations(shown) => _ = self.inputs.offer(Input::Revocations(shown)),
            FromTheField::Question(number) => _ = self.inputs.offer(Input::Question(number)),
            FromTheField::Save(save) => _ = self.inputs.offer(Input::SaveSeen(save)),
            FromTheField::Uptake(news) => self.headcounts.deliver_uptake(news),
            FromTheField::Confirmations(headcount, answers) => self.headcounts.deliver(headcount, answers),
        }
    }

    fn observe(
        &self,
        seen: Revision,
        newest: Option<&SealedSlice>,
        keepers: &[NodeId],
        canvass: Canvass,
        begun: Revision,
    ) {
        let slice = newest.map(|slice| (slice.label.site, slice.label.revision));
        if let Ok(mut observed) = self.observed.lock()
            && (observed.0, observed.1, &observed.2[..], observed.3, observed.4)
                != (seen, slice, keepers, canvass, begun)
            && self.inputs.offer(Input::Controller {
                seen,
                newest: newest.cloned(),
                keepers: keepers.to_vec(),
                canvass,
                begun,
            })
        {
            *observed = (seen, slice, keepers.to_vec(), canvass, begun);
        }
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.inputs.send(Input::Stop);
        self.worker.take().map(JoinHandle::join);
    }
}
