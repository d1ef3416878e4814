//! The thread that drives the keeper with real clocks, a real disk and other threads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender};
use std::time::{self, Duration, SystemTime};
use std::{io, thread};

use poletop_controller::Instant;
use poletop_controller::inspect::{Errand, Letter};
use poletop_keeper::{
    Action, Answer, Compiled, Config, Job, Keeper, Request, Role, Snapshot, Status, Ticket, Unavailable,
};
use poletop_plan::{NodeId, Revision};
use poletop_trust::Purpose;
use tokio::sync::oneshot;

use super::archive::{Archive, Copying};
use super::compiler::{Launcher, Process};
use super::server::Server;
use super::store::Store;
use super::viewers::Inspectors;
use super::{Output, ServiceConfig, heap, history};
use crate::api::{History, HistoryQuery};

const RETRY: Duration = Duration::from_secs(2);

pub enum Input {
    Message {
        from: NodeId,
        bytes: Vec<u8>,
    },
    Controller {
        seen: Revision,
        keepers: Vec<NodeId>,
    },
    Compiled(Compiled),
    /// With the time after which it must not be logged, if it has one.
    Change(Box<Request>, Option<time::Instant>, oneshot::Sender<Answer>),
    Read(oneshot::Sender<Result<Snapshot, Unavailable>>),
    History(Snapshot, HistoryQuery, oneshot::Sender<Result<History, String>>),
    /// Why this operator is to be turned away, if so.
    Bars(String, oneshot::Sender<Option<String>>),
    Status(oneshot::Sender<Status>),
    Snapshot(oneshot::Sender<Snapshot>),
    Errands(Vec<Errand>),
    Replies {
        relay: NodeId,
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
    archive: Archive,
    copying: Copying,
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
    heap::keep_little();
    let mut store = Store::new(&config.folder);
    let alarm = |alarm| output(Output::Alarm(alarm));
    let Some(disk) = open_patiently(|| store.read(alarm), alarm, queue) else { return };
    let Some(archive) = open_patiently(|| Archive::open(&config.folder, alarm), alarm, queue) else { return };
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
        archive,
        copying: Copying::default(),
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
fn open_patiently<T>(
    mut open: impl FnMut() -> io::Result<T>,
    alarm: impl Fn(String),
    queue: &Receiver<Input>,
) -> Option<T> {
    loop {
        match open() {
            Ok(opened) => return Some(opened),
            Err(error) => alarm(format!("the keeper cannot open its store yet: {error}")),
        }
        thread::sleep(RETRY);
        if queue.try_iter().any(|input| matches!(input, Input::Stop)) {
            return None;
        }
    }
}

fn other_keepers(keeper: &Keeper) -> Vec<NodeId> {
    let Status { name, keepers, .. } = keeper.status();
    keepers.iter().filter(|seat| seat.name != name).map(|seat| NodeId::of(&seat.name)).collect()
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
            Input::Message { from, bytes } if Copying::is_for_it(&bytes) => {
                if other_keepers(&self.keeper).contains(&from)
                    && let Some(bytes) = self.copying.receive(&mut self.archive, from, &bytes)
                {
                    (self.output)(Output::Send { to: from, bytes });
                }
            }
            Input::Message { from, bytes } => self.keeper.handle_message(from, bytes),
            Input::Controller { seen, keepers } => self.keeper.handle_controller(seen, &keepers),
            Input::Compiled(compiled) => self.keeper.handle_compiled(compiled),
            Input::Change(request, deadline, reply) => match self.answer_from_archive(&request) {
                Some(answer) => drop(reply.send(answer)),
                None => {
                    self.changes.insert(ticket, reply);
                    match deadline {
                        Some(deadline) => self.keeper.submit_by(self.on_its_clock(deadline), ticket, *request),
                        None => self.keeper.submit(ticket, *request),
                    }
                }
            },
            Input::History(now, query, reply) => {
                drop(reply.send(history::page(&now, query, &mut self.archive, self.copying.is_under_way())));
            }
            Input::Read(reply) => {
                self.reads.insert(ticket, reply);
                self.keeper.read(ticket);
            }
            Input::Bars(operator, reply) => drop(reply.send(self.keeper.bars(&operator))),
            Input::Status(reply) => drop(reply.send(self.status())),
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
            let now = self.on_its_clock(time::Instant::now());
            let next = self.keeper.advance(now, wall());
            let mut acted = false;
            while let Some(action) = self.keeper.poll_action() {
                self.carry_out(action);
                acted = true;
            }
            if !acted {
                self.open_api();
                self.fill_archive();
                return next.map(|next| next - now);
            }
        }
    }

    fn on_its_clock(&self, time: time::Instant) -> Instant {
        Instant(0) + time.saturating_duration_since(self.started)
    }

    fn carry_out(&mut self, action: Action) {
        match action {
            Action::Send { to, bytes } => (self.output)(Output::Send { to, bytes }),
            Action::Contact(contact) => (self.output)(Output::Contact(contact)),
            Action::Publish { slices, push, .. } => (self.output)(Output::Publish { slices, push }),
            Action::Alarm(alarm) => (self.output)(Output::Alarm(alarm)),
            // An error comes up again at the next write, which must not take unarchived records off the disk.
            Action::Archive(records) => drop(self.archive.add(records)),
            Action::Write { record, replace } => {
                let written = self.archive.add(Vec::new()).and_then(|()| self.store.write(&record, replace));
                self.keeper.handle_written(written);
                if replace {
                    heap::trim();
                }
            }
            Action::Compile(job) => self.compile(job),
            Action::Answer { ticket, answer } => drop(self.changes.remove(&ticket).map(|reply| reply.send(answer))),
            Action::Read { ticket, result } => drop(self.reads.remove(&ticket).map(|reply| reply.send(result))),
        }
    }

    /// One id is applied once, even if its record has been trimmed from the keeper's own history.
    fn answer_from_archive(&mut self, Request { id, change, .. }: &Request) -> Option<Answer> {
        let record = self.archive.find(id).ok()??;
        (Revision(record.revision) < self.keeper.history_begins()).then(|| record.answer_to(id, &change.statement(id)))
    }

    fn fill_archive(&mut self) {
        if self.keeper.is_dormant() {
            return;
        }
        let gaps = self.archive.gaps(self.keeper.history_begins().0);
        if let Some((to, bytes)) = self.copying.ask(gaps, || other_keepers(&self.keeper)) {
            (self.output)(Output::Send { to, bytes });
        }
        if let Some(bytes) = self.copying.tell(self.keeper.role() == Role::Recovering) {
            other_keepers(&self.keeper)
                .into_iter()
                .for_each(|to| (self.output)(Output::Send { to, bytes: bytes.clone() }));
        }
    }

    /// A keeper has not recovered until it has its archive back, since another disk cannot safely be lost before then.
    fn status(&self) -> Status {
        let mut status = self.keeper.status();
        for seat in status.keepers.iter_mut().filter(|seat| matches!(seat.role, Some(Role::Leader | Role::Follower))) {
            let is_copying = match seat.name == status.name {
                true => self.copying.is_under_way(),
                false => self.copying.is_under_way_at(NodeId::of(&seat.name)),
            };
            seat.role = if is_copying { Some(Role::Recovering) } else { seat.role };
        }
        status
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
