//! The thread that drives the keeper with real clocks, a real disk and other threads.

mod archiving;
mod writing;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{self, Duration, SystemTime};
use std::{io, thread};

use poletop_controller::inspect::Letter;
use poletop_controller::{Canvass, Instant};
use poletop_edge::keeper::LONG_TURN;
use poletop_keeper::{
    Action, Answer, BackupDraft, CensusJob, Chore, Compiled, Config, CoverJob, Covered, Done, Job, Keeper, Record,
    Request, RetiredKeys, Snapshot, Status, Ticket, Unavailable,
};
use poletop_plan::directive::{Directive, Headcount};
use poletop_plan::permit::PermitRequests;
use poletop_plan::{NodeId, Revision, SealedSlice};
use poletop_trust::Purpose;
use tokio::sync::oneshot;

use self::writing::Writer;
use super::archive::{Archive, Copying, Finding, Message};
use super::body::Share;
use super::compiler::{Launcher, Process};
use super::overrides::Headcounts;
use super::queues::{Inputs, Queues};
use super::server::Server;
use super::store::RecordStore;
use super::viewers::Inspectors;
use super::{Caller, Output, ServiceConfig, heap, history};
use crate::api::{History, HistoryQuery, Overrides};

const RETRY: Duration = Duration::from_secs(2);
/// How often the log repeats that a store cannot be opened.
const REMINDER: Duration = Duration::from_secs(60);
const SET_ASIDE: &str = "an earlier release has saved changes since this one last ran, and the keeper goes on from those. \
    What this release had saved before is SET ASIDE: `poletop history` lists it, so that it can be saved again";

pub enum Input {
    Message {
        from: NodeId,
        bytes: Vec<u8>,
    },
    Controller {
        seen: Revision,
        newest: Option<SealedSlice>,
        keepers: Vec<NodeId>,
        canvass: Canvass,
        begun: Revision,
    },
    Compiled(Compiled),
    Done(Done),
    /// With any alarm that the store has raised.
    Written(io::Result<()>, Option<String>),
    /// Another queue has something.
    Wake,
    Change(Box<Asked>),
    /// Of the request with this id, if this keeper knows that it is saved.
    Record(String, oneshot::Sender<Option<Record>>),
    Read(oneshot::Sender<Result<Snapshot, Unavailable>>),
    /// A read that a follower can serve too.
    ReadAnywhere(oneshot::Sender<Result<Snapshot, Unavailable>>),
    History(Snapshot, HistoryQuery, oneshot::Sender<Result<History, String>>),
    /// From a backup, for the gaps in the archive.
    OldRecords(Vec<Record>, oneshot::Sender<io::Result<()>>),
    /// Why this operator is to be turned away, if so.
    Bars(Caller, oneshot::Sender<Option<String>>),
    SpareMemory(oneshot::Sender<usize>),
    Status(oneshot::Sender<Status>),
    DiskIntact(oneshot::Sender<Result<(), String>>),
    Snapshot(oneshot::Sender<Snapshot>),
    Backup(oneshot::Sender<Result<BackupDraft, String>>),
    Replies {
        relay: NodeId,
        replies: Vec<Letter<Vec<u8>>>,
    },
    PermitRequests {
        relay: NodeId,
        requests: PermitRequests,
    },
    Covered(Covered),
    Found(Vec<Directive>),
    Lifted(Vec<poletop_plan::directive::Subject>),
    Remembered(poletop_plan::NodeId, Vec<poletop_plan::kept::SavedState>),
    Numbered(u64),
    Revocations(Vec<poletop_plan::AnyRevocation>),
    SaveSeen(u64),
    Strays(Vec<String>),
    Question(u64),
    Overrides(oneshot::Sender<Overrides>),
    Headcount(Headcount, oneshot::Sender<Option<CensusJob>>),
    Stop,
}

/// A change that has yet to be answered.
pub struct Asked {
    pub request: Request,
    /// After which it must not be logged.
    pub times: super::deadline::Times,
    pub reply: oneshot::Sender<Answer>,
    pub share: Share,
    /// For [`Keeper::lend_history`].
    pub history: Vec<Record>,
}

struct Worker {
    config: ServiceConfig,
    output: Arc<dyn Fn(Output) + Send + Sync>,
    inputs: Inputs,
    inspectors: Arc<Inspectors>,
    headcounts: Arc<Headcounts>,
    keeper: Keeper,
    writer: Writer,
    archive: Archive,
    copying: Copying,
    /// Where the history began when the archive was last checked against its restores.
    fitted_to: Option<Revision>,
    findings: Vec<(Finding, Asked)>,
    launcher: Launcher,
    /// For the plan in force. It lasts from job to job.
    planner: Arc<Process>,
    server: Option<Server>,
    /// When the API's port was last found taken.
    refused_at: Option<time::Instant>,
    started: time::Instant,
    tickets: u64,
    changes: BTreeMap<Ticket, (oneshot::Sender<Answer>, Share)>,
    reads: BTreeMap<Ticket, oneshot::Sender<Result<Snapshot, Unavailable>>>,
}

pub fn run(
    config: ServiceConfig,
    output: Box<dyn Fn(Output) + Send + Sync>,
    inputs: Inputs,
    headcounts: Arc<Headcounts>,
    queue: &Queues,
) {
    heap::keep_little();
    let mut store = RecordStore::new(&config.folder);
    let name = config.credentials.identity().name.clone();
    let alarm = |alarm| output(Output::Alarm(alarm));
    let Some(disk) = open_patiently(|| store.read(&name, alarm), alarm, queue) else { return };
    let Some(archive) = open_patiently(|| Archive::open(&config.folder), alarm, queue) else { return };
    let (sealer, trust) = (config.credentials.clone(), config.credentials.trust().clone());
    let keeper_config = Config {
        name,
        boot: crate::random(),
        keepers: config.keepers.clone(),
        seal: Arc::new(move |body| sealer.sign(Purpose::Seal, body)),
        signer: Box::new(move |text, signature| trust.gateway_that_let_go(text, signature)),
    };
    let mut keeper = Keeper::new(Instant(0), wall(), keeper_config, disk);
    keeper.limit_memory(config.memory);
    keeper.read_keys_with(poletop_trust::key_behind);
    if store.has_set_aside {
        keeper.alarm(SET_ASIDE.to_owned());
    }
    let trust = config.credentials.trust().clone();
    keeper.trust_administrators(Box::new(move |statement, signature| {
        trust.administrator_who_signed(statement, signature)
    }));
    let output = Arc::<dyn Fn(Output) + Send + Sync>::from(output);
    let (errands, writer) = (output.clone(), Writer::new(store, inputs.clone()));
    let launcher = Launcher {
        program: config.compiler.clone(),
        limits: config.limits,
        credentials: config.credentials.clone(),
        send_errands: Arc::new(move |all| all.into_iter().map(Output::Inquire).for_each(&*errands)),
    };
    let (planner, inspectors) = (Arc::new(Process::new(launcher.clone())), Arc::new(Inspectors::new(&launcher)));
    let (server, refused_at, tickets, changes, reads) = Default::default();
    let started = time::Instant::now();
    let mut worker = Worker {
        config,
        output,
        inputs,
        inspectors,
        headcounts,
        keeper,
        writer,
        archive,
        copying: Copying::default(),
        fitted_to: None,
        findings: Vec::new(),
        launcher,
        planner,
        server,
        refused_at,
        started,
        tickets,
        changes,
        reads,
    };
    let (mut patience, mut leads) = (worker.settle(), false);
    loop {
        let (input, began) = (queue.wait(patience), time::Instant::now());
        if input.is_some_and(|input| !worker.take(input)) {
            return;
        }
        patience = worker.settle();
        if began.elapsed() >= LONG_TURN {
            tracing::info!(ms = began.elapsed().as_millis(), "the keeper's thread was held up");
        }
        if worker.keeper.is_leader() != leads {
            leads = !leads;
            tracing::info!("the keeper {}", if leads { "leads" } else { "no longer leads" });
        }
    }
}

/// A store that is sound but cannot be opened now, or by this build, is waited for: to go on without it would throw a good disk away.
fn open_patiently<T>(mut open: impl FnMut() -> io::Result<T>, alarm: impl Fn(String), queue: &Queues) -> Option<T> {
    let mut told_at: Option<time::Instant> = None;
    loop {
        match open() {
            Ok(opened) => return Some(opened),
            Err(error) if told_at.is_none_or(|at| at.elapsed() >= REMINDER) => {
                alarm(format!("the keeper takes no part, since it cannot open its store: {error}"));
                told_at = Some(time::Instant::now());
            }
            Err(_) => {}
        }
        thread::sleep(RETRY);
        if std::iter::from_fn(|| queue.poll()).any(|input| matches!(input, Input::Stop)) {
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
        match input {
            Input::Message { from, bytes } if Message::is_one(&bytes) => {
                Message::decode(&bytes).into_iter().for_each(|message| self.take_archive_message(from, message));
            }
            Input::Message { from, bytes } => self.keeper.handle_message(from, bytes),
            Input::Controller { seen, newest, keepers, canvass, begun } => {
                self.keeper.handle_controller(seen, newest.as_ref(), &keepers);
                self.keeper.handle_canvass(canvass);
                self.keeper.handle_begun(begun);
            }
            Input::Compiled(compiled) => self.keeper.handle_compiled(compiled),
            Input::Done(done) => self.keeper.handle_done(done),
            Input::Written(result, alarm) => {
                if let Some(alarm) = alarm {
                    self.keeper.alarm(alarm);
                }
                self.keeper.handle_written(result);
            }
            Input::Wake => {}
            Input::Change(asked) => self.take_change(*asked),
            Input::Record(id, reply) => drop(reply.send(self.record_of(&id))),
            Input::History(now, query, reply) => {
                let is_copying = !self.awaited().is_empty();
                drop(reply.send(history::page(&now, query, &mut self.archive, is_copying)));
            }
            Input::OldRecords(records, reply) => drop(reply.send(self.fill_archive(records))),
            Input::ReadAnywhere(reply) => {
                let ticket = self.next_ticket();
                self.reads.insert(ticket, reply);
                self.keeper.read_anywhere(ticket);
            }
            Input::Read(reply) => {
                let ticket = self.next_ticket();
                self.reads.insert(ticket, reply);
                self.keeper.read(ticket);
            }
            Input::SpareMemory(reply) => _ = reply.send(self.keeper.spare_memory()),
            Input::Bars(Caller { name, key, .. }, reply) => {
                let retired = || self.keeper.has_retired(key).then(|| RetiredKeys::refusal(&name));
                drop(reply.send(self.keeper.bars(&name).or_else(retired)));
            }
            Input::Status(reply) => {
                // It must first learn if it has been paused.
                self.settle();
                drop(reply.send(self.keeper.status()));
            }
            Input::DiskIntact(reply) => {
                self.settle();
                drop(reply.send(self.keeper.vouch_for_disk()));
            }
            Input::Snapshot(reply) => drop(reply.send(self.keeper.snapshot())),
            Input::Backup(reply) => drop(reply.send(self.keeper.draft_backup())),
            Input::Replies { relay, replies } => self.inspectors.deliver(relay, &replies),
            Input::PermitRequests { relay, requests } => self.keeper.handle_permit_requests(relay, requests),
            Input::Covered(covered) => self.keeper.handle_covered(covered),
            Input::Found(found) => self.keeper.handle_found(found),
            Input::Remembered(gateway, rows) => self.keeper.handle_remembered(gateway, rows),
            Input::Lifted(subjects) => self.keeper.handle_lifted(subjects),
            Input::Numbered(number) => self.keeper.handle_numbered(number),
            Input::Revocations(shown) => self.keeper.handle_shown_revocations(shown),
            Input::Question(number) => self.keeper.handle_question(number),
            Input::Strays(names) => self.keeper.handle_strays(names),
            Input::SaveSeen(save) => self.keeper.handle_save_seen(save),
            Input::Overrides(reply) => {
                let (overrides, not_current) = (self.keeper.overrides(usize::MAX), self.keeper.doubt_of_overrides());
                drop(reply.send(Overrides { not_current, overrides }));
            }
            Input::Headcount(headcount, reply) => drop(reply.send(self.keeper.begin_headcount(headcount))),
            Input::Stop => return false,
        }
        true
    }

    fn next_ticket(&mut self) -> Ticket {
        self.tickets += 1;
        Ticket(self.tickets)
    }

    fn submit(&mut self, Asked { request, times, reply, share, history }: Asked) {
        let ticket = self.next_ticket();
        self.changes.insert(ticket, (reply, share));
        self.keeper.lend_history(ticket, &request, history);
        self.keeper.note_first_sent(&request, self.on_its_clock(times.first_sent));
        match times.deadline {
            Some(deadline) => self.keeper.submit_by(self.on_its_clock(deadline), ticket, request),
            None => self.keeper.submit(ticket, request),
        }
    }

    /// Lets the keeper do all that it can, and says how long it may then sleep.
    fn settle(&mut self) -> Option<Duration> {
        loop {
            self.tend_archive();
            let now = self.on_its_clock(time::Instant::now());
            let next = self.keeper.advance(now, wall());
            let mut acted = false;
            while let Some(action) = self.keeper.poll_action() {
                self.carry_out(action);
                acted = true;
            }
            if !acted {
                self.open_or_close_api();
                return next.map(|next| next - now);
            }
        }
    }

    fn on_its_clock(&self, time: time::Instant) -> Instant {
        Instant(0) + time.saturating_duration_since(self.started) - self.started.saturating_duration_since(time)
    }

    fn carry_out(&mut self, action: Action) {
        match action {
            Action::Send { to, bytes } => (self.output)(Output::Send { to, bytes }),
            Action::Contact(contact) => (self.output)(Output::Contact(contact)),
            Action::Publish { slices, push, .. } => (self.output)(Output::Publish { slices, push }),
            Action::Canvass(slices) => (self.output)(Output::Canvass(slices)),
            Action::SendToGateways(message) => (self.output)(Output::SendToGateways(message)),
            Action::Alarm(alarm) => (self.output)(Output::Alarm(alarm)),
            // An error comes up again at the next write, which must not take unarchived records off the disk.
            Action::Archive(records) => drop(self.archive.add(records)),
            Action::Write { record, replace } => {
                if let Err(error) = self.archive.add(Vec::new()).and_then(|()| self.writer.begin(record, replace)) {
                    self.keeper.handle_written(Err(error));
                }
            }
            Action::Chore(chore) => self.run_chore(chore),
            Action::Compile(job) => self.compile(job),
            Action::Cover(job) => self.cover(job),
            Action::Answer { ticket, answer } => {
                drop(self.changes.remove(&ticket).map(|(reply, _)| reply.send(answer)))
            }
            Action::Read { ticket, result } => _ = self.reads.remove(&ticket).map(|reply| reply.send(result).is_ok()),
        }
    }

    /// With no thread to be had, it is done on this one.
    fn run_chore(&mut self, chore: Chore) {
        let (inputs, (hand_over, handed)) = (self.inputs.clone(), std::sync::mpsc::channel::<Chore>());
        let run = move || handed.iter().for_each(|chore| inputs.send(Input::Done(chore.run())));
        thread::Builder::new().name("chore".to_owned()).spawn(run).ok();
        if let Err(unsent) = hand_over.send(chore) {
            self.keeper.handle_done(unsent.0.run());
        }
    }

    /// A shadow program gets a process of its own, which ends with the job.
    fn compile(&mut self, job: Job) {
        let process =
            if job.is_of_a_shadow() { Arc::new(Process::new(self.launcher.clone())) } else { self.planner.clone() };
        let (inputs, no_thread) = (self.inputs.clone(), job.failed("error: the keeper cannot start a thread".into()));
        let wait = move || inputs.send(Input::Compiled(process.compile(&job)));
        if thread::Builder::new().name("job".to_owned()).spawn(wait).is_err() {
            self.keeper.handle_compiled(no_thread);
        }
    }

    /// It must be answered, so with no thread to spare it runs on this one.
    fn cover(&mut self, job: CoverJob) {
        let (inputs, job) = (self.inputs.clone(), Arc::new(job));
        let theirs = job.clone();
        let run = move || inputs.send(Input::Covered(theirs.run()));
        if thread::Builder::new().name("cover".to_owned()).spawn(run).is_err() {
            self.keeper.handle_covered(job.run());
        }
    }

    /// A controller that is no longer a keeper would never hear that an operator has been revoked.
    fn open_or_close_api(&mut self) {
        let serves = self.keeper.serves_operators();
        if let Some(server) = self.server.take_if(|_| !serves) {
            // It waits for the answers that are being worked out, and those may wait for this thread.
            thread::Builder::new().name("closing".to_owned()).spawn(move || drop(server)).ok();
        }
        if self.server.is_some() || !serves || self.refused_at.is_some_and(|at| at.elapsed() < RETRY) {
            return;
        }
        match Server::start(
            self.config.api,
            &self.config.credentials,
            self.inputs.operators.clone(),
            self.inspectors.clone(),
            self.headcounts.clone(),
        ) {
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
