//! The drivers' thread. It takes the gateway's commands, and starts and stops a task for each piece of equipment.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use poletop_plan::DeviceName;
use poletop_plan::overrides::Allowed;
use poletop_plan::write::Sending;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::timeout;

use crate::config::{Kind, Unit};
use crate::identity::Accepted;
use crate::interface::OutputName;
use crate::ledger::{LONGEST_FAREWELL, Ledger, Spared};
use crate::map::MappedDevice;
use crate::modbus::{Lines, Seat, Session, SharedLine};
use crate::removed::{LONGEST_SILENCE, Removals};
use crate::roster::Roster;
use crate::socket::Server;
use crate::sunspec::Inverter;
use crate::{Event, Status, Write, now};

const NO_DRIVER: &str = "it is not in the gateway's configuration, and no client of the socket offers it";
/// How often it looks whether something that it waits for has come about.
const GLANCE: Duration = Duration::from_millis(10);
/// A Modbus request that has left arrives within this time, or never.
const LONGEST_REQUEST: Duration = Duration::from_secs(2);

pub enum Command {
    Write(Write),
    WriteIfVacant(Write),
    WriteUnless(Write, Spared),
    Bound(OutputName, Allowed),
    Watch(OutputName),
    Renew(OutputName, Duration, Option<Duration>),
    Recorded(OutputName, u64, Sending),
    LeaveAlone(OutputName),
    LetGo(DeviceName),
    WaitForFailsafes(BTreeSet<DeviceName>),
    Units(Vec<Unit>, Accepted),
    Listen(Option<socket2::Socket>),
    /// Answered once every write has arrived or failed.
    Flush(std::sync::mpsc::Sender<()>),
    /// Answered once no Modbus device that is owed a write is out of reach.
    Linger(std::sync::mpsc::Sender<()>),
    /// The gateway has made good all that its last start may have left.
    StartIsOver,
    /// Answered once the disk lists only the equipment that may still have a setpoint.
    CloseRoster(std::sync::mpsc::Sender<()>),
    Stop,
}

/// A task that ends when this is dropped.
pub struct Task(AbortHandle);

impl Task {
    pub fn spawn(future: impl Future<Output = ()> + 'static) -> Task {
        Task(spawn_local(future).abort_handle())
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

struct RunningUnit {
    seat: Rc<Seat>,
    task: Task,
}

pub struct Hub {
    ledger: Rc<Ledger>,
    units: BTreeMap<DeviceName, RunningUnit>,
    /// Units that have been taken out of the configuration, and may still be writing their fail-safes.
    leaving: Vec<RunningUnit>,
    removals: Rc<Removals>,
    lines: Rc<Lines>,
    server: Rc<Server>,
    listener: Option<Task>,
    awaited: Rc<RefCell<BTreeSet<DeviceName>>>,
}

impl Hub {
    pub fn new(mut ledger: Ledger, roster: Roster) -> Hub {
        ledger.roster = Rc::new(roster);
        let (ledger, lines) = (Rc::new(ledger), Rc::<Lines>::default());
        let removals = Rc::new(Removals::new(ledger.roster.clone(), ledger.clone(), lines.clone()));
        let server = Rc::new(Server::new(ledger.clone()));
        let (units, leaving, listener, awaited) = Default::default();
        Hub { server, ledger, units, leaving, removals, lines, listener, awaited }
    }

    pub async fn run(mut self, mut inbox: UnboundedReceiver<Command>) {
        let (saving, serving) = (self.removals.clone(), self.removals.clone());
        let pacing = saving.roster.clone();
        spawn_local(async move { saving.roster.keep_saved().await });
        spawn_local(async move { pacing.pace_the_leases().await });
        spawn_local(async move { serving.serve().await });
        while let Some(command) = inbox.recv().await {
            self.leaving.retain(|unit| !unit.task.0.is_finished());
            match command {
                Command::Write(write) => self.write(write, None),
                Command::WriteUnless(write, spared) => self.write(write, Some(spared)),
                Command::Bound(name, allowed) => self.ledger.bound(name, allowed),
                Command::Watch(name) => self.ledger.watch(&name),
                Command::WriteIfVacant(write) => {
                    self.ledger.record_if_vacant((write.device.clone(), write.output.clone()), write);
                }
                Command::LeaveAlone(name) => self.ledger.leave_alone(&name, self.units.contains_key(&name.0)),
                Command::Renew(name, expires, taken) => {
                    self.ledger.renew(&name, expires, taken);
                    self.announce(&name);
                }
                Command::Recorded(name, version, sending) => {
                    self.ledger.note_recorded(&name, version, sending);
                    self.announce(&name);
                }
                Command::LetGo(device) => self.let_go(device),
                Command::WaitForFailsafes(devices) => _ = self.awaited.replace(devices),
                Command::Units(units, accepted) => {
                    self.ledger.roster.accept(accepted);
                    self.set_units(units);
                    self.server.review_strangers();
                }
                Command::Listen(socket) => {
                    self.server.disconnect_all();
                    self.listener = socket.map(|socket| Task::spawn(self.server.clone().accept(socket)));
                }
                Command::Flush(done) => {
                    let (ledger, have_left) = (self.ledger.clone(), self.departures(&|_| true));
                    spawn_local(async move {
                        have_left.await;
                        until(|| ledger.is_settled()).await;
                        let _ = done.send(());
                    });
                }
                Command::Linger(done) => {
                    let (ledger, polled) = (self.ledger.clone(), Vec::from_iter(self.units.keys().cloned()));
                    spawn_local(async move {
                        until(|| !polled.iter().any(|device| ledger.is_out_of_reach(device))).await;
                        let _ = done.send(());
                    });
                }
                Command::StartIsOver => self.removals.is_start_over.set(true),
                Command::CloseRoster(done) => {
                    let (removals, present) = (self.removals.clone(), self.units.values().map(|it| &it.seat.unit));
                    let safe = Vec::from_iter(present.filter(|unit| self.ledger.is_left_safe(&unit.device)));
                    removals.roster.remove(|listed| safe.iter().any(|unit| unit.succeeds(listed)));
                    spawn_local(async move {
                        removals.roster.hurry();
                        until(|| !removals.roster.is_behind()).await;
                        let _ = done.send(());
                    });
                }
                Command::Stop => return self.server.disconnect_all(),
            }
        }
    }

    fn write(&self, write: Write, spared: Option<Spared>) {
        let name = (write.device.clone(), write.output.clone());
        self.ledger.record(name.clone(), write);
        self.ledger.spare(&name, spared);
        self.removals.note_write(&name);
        self.announce(&name);
    }

    /// Tells whichever drivers have the output that its entry in the ledger has changed.
    fn announce(&self, name: &OutputName) {
        self.server.announce(name);
        match self.units.get(&name.0) {
            Some(running) => running.seat.changed.notify_one(),
            None if self.server.is_offered(&name.0) => {}
            None => {
                let why = self.server.stranger_at(&name.0).map_or(NO_DRIVER.into(), |stranger| stranger.to_string());
                self.ledger.settle(name, Status::Unreachable(why));
            }
        }
    }

    fn let_go(&self, device: DeviceName) {
        let is_modbus = self.units.values().chain(&self.leaving).any(|running| running.seat.unit.device == device);
        let (ledger, is_polled) = (self.ledger.clone(), self.units.contains_key(&device));
        let (removals, awaited) = (self.removals.clone(), self.awaited.clone());
        // What a unit that is leaving fails to write is owed only once it has left.
        let leaving = self.leaving_tasks(&|unit| unit.device == device);
        let seat = self.units.get(&device).map(|running| running.seat.clone());
        seat.iter().for_each(|seat| seat.farewell_began.set(Some(now())));
        spawn_local(async move {
            let is_owed = || !leaving.iter().all(AbortHandle::is_finished) || removals.owes_a_failsafe(&device);
            let is_settled = || ledger.is_settled_for(&device, is_polled) && !is_owed();
            let _ = timeout(LONGEST_FAREWELL, until(is_settled)).await;
            // Only equipment that has ever answered can have a setpoint.
            let is_awaited = || {
                awaited.borrow().contains(&device)
                    && removals.roster.has_device(&device)
                    && !ledger.has_refused(&device)
            };
            let _ = timeout(LONGEST_SILENCE, until(|| is_settled() || !is_awaited())).await;
            let is_modbus = is_modbus || removals.has(&device);
            ledger.forget(&device);
            ledger.roster.note_offered_identity(&device, "");
            removals.give_up(|unit| unit.device == device);
            if let Some(seat) = seat {
                seat.farewell_began.set(None);
                ledger.roster.forget_what_was_left(&seat.unit);
            }
            if is_modbus {
                tokio::time::sleep(LONGEST_REQUEST).await;
            }
            ledger.report(Event::LetGo(device));
        });
    }

    fn set_units(&mut self, units: Vec<Unit>) {
        self.removals.follow(&units);
        let write_only = units.iter().map(|unit| (unit.device.clone(), unit.write_only_outputs()));
        self.ledger.report(Event::WriteOnly(write_only.filter(|(_, outputs)| !outputs.is_empty()).collect()));
        self.ledger.report(Event::Clamps(units.iter().flat_map(Unit::clamps).collect()));
        let stays = |old: &Unit| units.iter().any(|new| new.succeeds(old));
        for (device, gone) in self.units.extract_if(.., |_, running| !stays(&running.seat.unit)) {
            gone.seat.is_leaving.set(true);
            gone.seat.changed.notify_one();
            self.leaving.push(gone);
            if units.iter().all(|new| new.device != device) {
                self.ledger.set_unreachable(&device, NO_DRIVER);
            }
        }
        for unit in units {
            if self.units.get(&unit.device).is_none_or(|running| running.seat.unit != unit) {
                self.units.insert(unit.device.clone(), self.start(unit));
            }
        }
        self.server.reserve(self.units.keys().cloned().collect());
    }

    fn start(&self, unit: Unit) -> RunningUnit {
        let (line, removals) = (self.lines.join(&unit.link), self.removals.clone());
        // The fail-safes of a unit that is leaving must not land on top of what its successor writes.
        let have_left = self.departures(&|old| old.device == unit.device || old.is_at_the_address_of(&unit));
        let seat = Rc::new(Seat::new(unit, self.ledger.clone()));
        let (own_seat, heard_seat, listing) = (seat.clone(), seat.clone(), removals.clone());
        let task = Task::spawn(async move {
            have_left.await;
            // An address that has never answered may be a mistake, and is not worth keeping.
            let _listing = Task::spawn(async move {
                heard_seat.heard.notified().await;
                listing.roster.add(&heard_seat.unit);
            });
            let has_its_failsafes = drive(own_seat.clone(), line).await;
            removals.note_departure(&own_seat.unit, has_its_failsafes);
        });
        RunningUnit { seat, task }
    }

    /// Ends once those of the leaving units that are picked have left.
    fn departures(&self, pick: &dyn Fn(&Unit) -> bool) -> impl Future<Output = ()> + use<> {
        let tasks = self.leaving_tasks(pick);
        until(move || tasks.iter().all(AbortHandle::is_finished))
    }

    fn leaving_tasks(&self, pick: &dyn Fn(&Unit) -> bool) -> Vec<AbortHandle> {
        self.leaving.iter().filter(|it| pick(&it.seat.unit)).map(|it| it.task.0.clone()).collect()
    }
}

/// As [`Session::run`].
pub async fn drive(seat: Rc<Seat>, line: SharedLine) -> bool {
    let Unit { device, kind, .. } = seat.unit.clone();
    match kind {
        Kind::SunSpec(options) => Session::new(seat, line, Inverter::new(device, options)).run().await,
        Kind::Map(map) => Session::new(seat, line, MappedDevice::new(device, map)).run().await,
    }
}

async fn until(is_done: impl Fn() -> bool) {
    while !is_done() {
        tokio::time::sleep(GLANCE).await;
    }
}
