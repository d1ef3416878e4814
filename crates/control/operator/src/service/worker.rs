//! The thread that drives the keeper with real clocks, a real disk and other threads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender};
use std::thread;
use std::time::{self, Duration, SystemTime};

use poletop_controller::Instant;
use poletop_controller::inspect::{Errand, Letter};
use poletop_keeper::{Action, Answer, Compiled, Config, Job, Keeper, Request, Snapshot, Status, Ticket, Unavailable};
use poletop_plan::{ControllerId, Revision};
use poletop_trust::Purpose;
use tokio::sync::oneshot;

use super::compiler::{Launcher, Process};
use super::server::Server;
use super::store::Store;
use super::viewers::Inspectors;
use super::{Output, ServiceConfig};

const RETRY: Duration = Duration::from_secs(2);

pub enum Input {
    Message {
        from: ControllerId,
        bytes: Vec<u8>,
    },
    Controller {
        seen: Revision,
        keepers: Vec<ControllerId>,
    },
    Compiled(Compiled),
    Change(Box<Request>, oneshot::Sender<Answer>),
    Read(oneshot::Sender<Result<Snapshot, Unavailable>>),
    /// Why this operator is to be turned away, if so.
    Bars(String, oneshot::Sender<Option<String>>),
    Status(oneshot::Sender<Status>),
    Snapshot(oneshot::Sender<Snapshot>),
    Errands(Vec<Errand>),
    Replies {
        relay: ControllerId,
        replies: Vec<Letter<Vec<u8>>>,
    },
    Stop,
}

struct Worker {
    config: ServiceConfig,
    output: Box<dyn Fn(Output) + Send>,
    inputs: SyncSender<Input>,
    inspectors: Arc<Inspectors>,
    keeper: Keeper,
    store: Store,
    launcher: Launcher,
    /// For the plan in force. It lasts from job to job.
    planner: Arc<Process>,
    server: Option<Server>,
    /// When the API's port was last found taken.
    refused_at: Option<time::Instant>,
    started: time::Instant,
    tickets: u64,
    changes: BTreeMap<Ticket, oneshot::Sender<Answer>>,
    reads: BTreeMap<Ticket, oneshot::Sender<Result<Snapshot, Unavailable>>>,
}

pub fn run(
    config: ServiceConfig,
    output: Box<dyn Fn(Output) + Send>,
    inputs: SyncSender<Input>,
    queue: &Receiver<Input>,
) {
    let mut store = Store::new(&config.folder);
    let Some(disk) = read_disk(&mut store, &output, queue) else { return };
    let sealer = config.credentials.clone();
    let keeper_config = Config {
        name: config.credentials.identity().name.clone(),
        boot: crate::random(),
        keepers: config.keepers.clone(),
        seal: Arc::new(move |body| sealer.sign(Purpose::Seal, body)),
    };
    let keeper = Keeper::new(Instant(0), wall(), keeper_config, disk);
    let errands = inputs.clone();
    let launcher = Launcher {
        program: config.compiler.clone(),
        limits: config.limits,
        credentials: config.credentials.clone(),
        send_errands: Arc::new(move |all| drop(errands.try_send(Input::Errands(all)))),
    };
    let (planner, inspectors) = (Arc::new(Process::new(launcher.clone())), Arc::new(Inspectors::new(&launcher)));
    let (server, refused_at, tickets, changes, reads) = Default::default();
    let started = time::Instant::now();
    let mut worker = Worker {
        config,
        output,
        inputs,
        inspectors,
        keeper,
        store,
        launcher,
        planner,
        server,
        refused_at,
        started,
        tickets,
        changes,
        reads,
    };
    loop {
        let input = match worker.settle() {
            Some(wait) => queue.recv_timeout(wait).ok(),
            None => queue.recv().ok(),
        };
        if input.is_some_and(|input| !worker.take(input)) {
            return;
        }
    }
}

/// A store that is sound but cannot be opened now is waited for: to go on without it would throw a good disk away.
fn read_disk(store: &mut Store, output: &dyn Fn(Output), queue: &Receiver<Input>) -> Option<Vec<Vec<u8>>> {
    loop {
        match store.read(|alarm| output(Output::Alarm(alarm))) {
            Ok(records) => return Some(records),
            Err(error) => output(Output::Alarm(format!("the keeper cannot open its store yet: {error}"))),
        }
        thread::sleep(RETRY);
        if queue.try_iter().any(|input| matches!(input, Input::Stop)) {
            return None;
        }
    }
}

fn wall() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl Worker {
    /// False if it is time to stop.
    fn take(&mut self, input: Input) -> bool {
        self.tickets += 1;
        let ticket = Ticket(self.tickets);
        match input {
            Input::Message { from, bytes } => self.keeper.handle_message(from, bytes),
            Input::Controller { seen, keepers } => self.keeper.handle_controller(seen, &keepers),
            Input::Compiled(compiled) => self.keeper.handle_compiled(compiled),
            Input::Change(request, reply) => {
                self.changes.insert(ticket, reply);
                self.keeper.submit(ticket, *request);
            }
            Input::Read(reply) => {
                self.reads.insert(ticket, reply);
                self.keeper.read(ticket);
            }
            Input::Bars(operator, reply) => drop(reply.send(self.keeper.bars(&operator))),
            Input::Status(reply) => drop(reply.send(self.keeper.status())),
            Input::Snapshot(reply) => drop(reply.send(self.keeper.snapshot())),
            Input::Errands(errands) => errands.into_iter().map(Output::Inquire).for_each(&self.output),
            Input::Replies { relay, replies } => self.inspectors.deliver(relay, &replies),
            Input::Stop => return false,
        }
        true
    }

    /// Lets the keeper do all that it can, and says how long it may then sleep.
    fn settle(&mut self) -> Option<Duration> {
        loop {
            let now = Instant(0) + self.started.elapsed();
            let next = self.keeper.advance(now, wall());
            let mut acted = false;
            while let Some(action) = self.keeper.poll_action() {
                self.carry_out(action);
                acted = true;
            }
            if !acted {
                self.open_api();
                return next.map(|next| next - now);
            }
        }
    }

    fn carry_out(&mut self, action: Action) {
        match action {
            Action::Send { to, bytes } => (self.output)(Output::Send { to, bytes }),
            Action::Contact(contact) => (self.output)(Output::Contact(contact)),
            Action::Publish { slices, push, .. } => (self.output)(Output::Publish { slices, push }),
            Action::Alarm(alarm) => (self.output)(Output::Alarm(alarm)),
            Action::Write { record, replace } => self.keeper.handle_written(self.store.write(&record, replace)),
            Action::Compile(job) => self.compile(job),
            Action::Answer { ticket, answer } => drop(self.changes.remove(&ticket).map(|reply| reply.send(answer))),
            Action::Read { ticket, result } => drop(self.reads.remove(&ticket).map(|reply| reply.send(result))),
        }
    }

    /// A shadow program gets a process of its own, which ends with the job.
    fn compile(&mut self, job: Job) {
        let process =
            if job.is_of_a_shadow() { Arc::new(Process::new(self.launcher.clone())) } else { self.planner.clone() };
        let (inputs, no_thread) = (self.inputs.clone(), job.failed("error: the keeper cannot start a thread".into()));
        let wait = move || drop(inputs.send(Input::Compiled(process.compile(&job))));
        if thread::Builder::new().name("job".to_owned()).spawn(wait).is_err() {
            self.keeper.handle_compiled(no_thread);
        }
    }

    fn open_api(&mut self) {
        if self.server.is_some() || self.keeper.is_dormant() || self.refused_at.is_some_and(|at| at.elapsed() < RETRY) {
            return;
        }
        match Server::start(self.config.api, &self.config.credentials, self.inputs.clone(), self.inspectors.clone()) {
            Ok(server) => self.server = Some(server),
            Err(error) if self.refused_at.replace(time::Instant::now()).is_none() => {
                (self.output)(Output::Alarm(format!(
                    "cannot serve the operator's API at {}: {error}",
                    self.config.api
                )));
            }
            Err(_) => {}
        }
    }
}
