//! One board: its clocks and disk, which outlast a crash, and the process that runs on it, which does not.

mod clock;
mod disk;
mod keeper_thread;
mod process;
mod processor;

use std::sync::Arc;
use std::time::Duration;

use clock::Clock;
use disk::Disk;
use keeper_thread::KeeperThread;
use poletop_controller::{Controller, Stored};
use poletop_keeper::{Keeper, Request, Role, Ticket};
use poletop_plan::permit::PermitRequests;
use poletop_plan::{Contact, NodeId, Revision, Signatures};
use poletop_protocol::link::Unsecured;
use poletop_record::{Time, Traces, Usage};
use poletop_scenario::{Scenario, WrongBands};
use process::Process;
use processor::Processor;

use crate::agenda::Event;
use crate::directory::Areas;
use crate::gateways::signer;
use crate::region::Surroundings;
use crate::transport::{Arrival, Packet};

/// One start of one board, which is known by its row in `controller.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Incarnation {
    pub board: usize,
    pub start: u32,
}

pub enum Input {
    Packet(Packet),
    Whole(Arrival),
    FromGateway(usize, Vec<u8>),
    Keeper(Box<KeeperInput>),
}

pub enum KeeperInput {
    Message(NodeId, Vec<u8>),
    Synced,
    Compiled(Box<poletop_keeper::Compiled>),
    Done(poletop_keeper::Done),
    Submit(Ticket, Box<Request>),
    Read(Ticket),
    Found(Vec<poletop_plan::directive::Directive>),
    Lifted(Vec<poletop_plan::directive::Subject>),
    Remembered(NodeId, Vec<poletop_plan::kept::SavedState>),
    Numbered(u64),
    Question(u64),
    Covered(poletop_keeper::Covered),
    PermitRequests(NodeId, PermitRequests),
}

pub struct Board {
    /// The one that runs, or the next if none does.
    pub me: Incarnation,
    pub clock: Clock,
    pub disk: Disk,
    settings: Settings,
    process: Option<Box<Process>>,
    /// One for each start, if it traces.
    pub traces: Vec<Traces>,
    /// By the processes that have ended.
    frames_in: u64,
    late_answers: u64,
    pub host_time: Duration,
}

/// What `poletop init` would have written for it.
struct Settings {
    name: String,
    contacts: Vec<Contact>,
    /// The first keepers.
    keepers: Vec<Contact>,
    may_keep: bool,
    cores: f64,
    wrong_bands: Option<WrongBands>,
    trace: bool,
    clock_stops_in_pauses: bool,
}

/// Stands in for a keeper's signature: no use against forgery, but it shows damage.
fn seal(body: &[u8]) -> Vec<u8> {
    blake3::hash(body).as_bytes().to_vec()
}

/// Nobody lies in a simulation, so any undamaged seal is a keeper's and every revocation is an administrator's.
pub struct Checksums;

impl Signatures for Checksums {
    fn sealed_by(&self, body: &[u8], checksum: &[u8]) -> Option<NodeId> {
        (checksum == seal(body)).then(|| NodeId::of(""))
    }

    fn gateways_key(&self, text: &[u8], signature: &[u8]) -> Option<poletop_plan::KeyId> {
        signer(text, signature).map(poletop_plan::KeyId::first_of)
    }

    fn is_an_administrators(&self, _: &str, _: &[u8]) -> bool {
        true
    }
}

impl Board {
    pub fn new((row, area): (usize, &str), areas: &Areas, scenario: &Scenario, random: &mut fastrand::Rng) -> Board {
        let (member, membership) = areas.member(row);
        let contact = |name: &String| Contact { name: name.as_str().into(), address: "".into() };
        let keepers = membership.keepers.iter().map(contact);
        let may_keep = member.role == poletop_trust::Role::Substation;
        let settings = Settings {
            name: member.name.clone(),
            contacts: membership.contacts(member).map(|depot| contact(&depot.name)).collect(),
            keepers: keepers.collect(),
            may_keep,
            cores: scenario.board_cores,
            wrong_bands: scenario.wrong_bands,
            trace: scenario.trace && !areas.untraced.contains(area),
            clock_stops_in_pauses: scenario.clocks_stop_in_pauses,
        };
        Board {
            me: Incarnation { board: row, start: 0 },
            clock: Clock::new(scenario.drift_ppm, random),
            disk: Disk::default(),
            settings,
            process: None,
            traces: Vec::new(),
            frames_in: 0,
            late_answers: 0,
            host_time: Duration::ZERO,
        }
    }

    pub fn start(&mut self, around: &mut Surroundings) {
        let (time, Settings { name, contacts, keepers, may_keep, cores, wrong_bands, trace, .. }) =
            (around.agenda.now, &self.settings);
        self.clock.restart(&mut around.random);
        let (now, id, boot) = (self.clock.monotonic(time), NodeId::of(name), around.random.u64(..));
        let config = poletop_controller::Config {
            id,
            boot,
            contacts: contacts.clone(),
            keepers: keepers.clone(),
            security: Box::new(Unsecured { me: id, is_gateway: false }),
            trace: *trace,
            check_seal: Box::new(Checksums),
            memory: poletop_plan::Memory::UNLIMITED,
        };
        let slices = self.disk.synced.slices.values().cloned().collect();
        let slices = [slices, self.disk.synced.evidence.clone()].concat();
        let (shelf, directives) = (self.disk.synced.shelf.clone(), self.disk.synced.directives.clone());
        let doorbells = self.disk.synced.doorbells.clone();
        let records = Vec::from_iter(self.disk.synced.gateways_records.clone());
        let mut controller = Controller::new(now, config, Stored { slices, shelf, directives, doorbells, records });
        wrong_bands.iter().for_each(|&kind| controller.distort_bands(poletop_plant::wrong_bands::distortion(kind)));
        let is_charged = !around.options.keepers_work_for_free;
        let keeper = may_keep.then(|| Box::new(KeeperThread::new(self.keeper_from_disk(time, boot), is_charged)));
        self.traces.extend(trace.then(|| Traces::new(id, boot)));
        self.process = Some(Box::new(Process::new(controller, keeper, Processor::new(*cores))));
        self.run(around);
    }

    fn keeper_from_disk(&self, time: Time, boot: u64) -> Keeper {
        let (name, keepers) = (self.settings.name.clone(), self.settings.keepers.clone());
        let config = poletop_keeper::Config { name, boot, keepers, seal: Arc::new(seal), signer: Box::new(signer) };
        Keeper::new(self.clock.monotonic(time), self.clock.wall(time), config, self.disk.synced.records.clone())
    }

    /// Whether its keeper would have this revision after a power cut now, or is excused by what its disk has suffered.
    pub fn has_synced(&self, time: Time, revision: Revision) -> bool {
        self.disk.was_harmed || self.keeper_from_disk(time, 0).status().revision >= revision.0
    }

    /// Its peers are told nothing.
    pub fn kill(&mut self, around: &mut Surroundings) {
        let Some(process) = self.process.take() else { return };
        self.frames_in += process.controller.counters().frames_in;
        self.late_answers += process.controller.counters().late_answers;
        self.disk.crash(around.agenda.now, &mut around.random);
        self.me.start += 1;
        around.transport.reset(self.me);
    }

    pub fn pause(&mut self, around: &mut Surroundings) {
        if let Some(process) = &mut self.process {
            process.is_paused = true;
            if self.settings.clock_stops_in_pauses {
                self.clock.stop(around.agenda.now);
            }
            around.transport.set_paused(self.me.board, true);
        }
    }

    /// A real process may look at its timers before its sockets, or after. So may this one.
    pub fn resume(&mut self, around: &mut Surroundings) {
        let Some(process) = self.process.as_mut().filter(|process| process.is_paused) else { return };
        process.is_paused = false;
        self.clock.go_on(around.agenda.now);
        around.transport.set_paused(self.me.board, false);
        if around.random.bool() {
            self.turn(around);
        }
        self.run(around);
    }

    /// Gives its keeper an input after a while, unless it has been killed by then.
    pub fn tell_keeper(&self, delay: Duration, input: KeeperInput, around: &mut Surroundings) {
        around.agenda.after(delay, Event::Keeper(self.me, Box::new(input)));
    }

    pub fn is_up(&self) -> bool {
        self.process.is_some()
    }

    pub fn is_leader(&self) -> bool {
        self.process
            .as_ref()
            .and_then(|process| process.keeper.as_ref())
            .is_some_and(|thread| thread.keeper.role() == Role::Leader)
    }

    /// Since the plant started.
    pub fn usage(&self, around: &Surroundings) -> Usage {
        let running = self.process.as_ref().map(|process| process.controller.counters()).unwrap_or_default();
        Usage {
            traffic: around.transport.network.traffic(self.me.board),
            packets_by_second: around.transport.network.packets_by_second(self.me.board).to_vec(),
            frames_in: self.frames_in + running.frames_in,
            late_answers: self.late_answers + running.late_answers,
            cpu_s: around.options.time_controllers.then_some(self.host_time.as_secs_f64()),
            resident: Vec::new(),
        }
    }
}
