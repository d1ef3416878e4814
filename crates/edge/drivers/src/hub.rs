//! The drivers' thread. It takes the gateway's commands, and starts and stops a task for each piece of equipment.

use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use poletop_plan::DeviceName;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::{AbortHandle, spawn_local};

use crate::config::{Kind, Unit};
use crate::interface::OutputName;
use crate::ledger::{LONGEST_FAREWELL, Ledger};
use crate::map::MappedDevice;
use crate::modbus::{Line, Seat, Session};
use crate::socket::Server;
use crate::sunspec::Inverter;
use crate::{Event, Status, Write};

const NO_DRIVER: &str = "it is not in the gateway's configuration, and no client of the socket offers it";
/// How often it looks whether something that it waits for has come about.
const GLANCE: Duration = Duration::from_millis(10);
/// A Modbus request that has left arrives within this time, or never.
const LONGEST_REQUEST: Duration = Duration::from_secs(2);

pub enum Command {
    Write(Write),
    WriteIfVacant(Write),
    Renew(OutputName, Duration),
    LeaveAlone(OutputName),
    LetGo(DeviceName),
    Units(Vec<Unit>),
    Listen(Option<socket2::Socket>),
    /// Answered once every write has arrived or failed.
    Flush(std::sync::mpsc::Sender<()>),
    /// Answered once no Modbus device that is owed a write is out of reach.
    Linger(std::sync::mpsc::Sender<()>),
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
    /// It is closed as soon as no task uses it.
    line: Weak<Line>,
    task: Task,
}

pub struct Hub {
    ledger: Rc<Ledger>,
    units: BTreeMap<DeviceName, RunningUnit>,
    /// Units that have been taken out of the configuration, and may still be writing their fail-safes.
    leaving: Vec<RunningUnit>,
    server: Rc<Server>,
    listener: Option<Task>,
}

impl Hub {
    pub fn new(ledger: Ledger) -> Hub {
        let ledger = Rc::new(ledger);
        let server = Rc::new(Server::new(ledger.clone()));
        Hub { server, ledger, units: BTreeMap::new(), leaving: Vec::new(), listener: None }
    }

    pub async fn run(mut self, mut inbox: UnboundedReceiver<Command>) {
        while let Some(command) = inbox.recv().await {
            self.leaving.retain(|unit| !unit.task.0.is_finished());
            match command {
                Command::Write(write) => {
                    let name = (write.device.clone(), write.output.clone());
                    self.ledger.record(name.clone(), write);
                    self.announce(&name);
                }
                Command::WriteIfVacant(write) => {
                    self.ledger.record_if_vacant((write.device.clone(), write.output.clone()), write);
                }
                Command::LeaveAlone(name) => self.ledger.leave_alone(&name, self.units.contains_key(&name.0)),
                Command::Renew(name, expires) => {
                    self.ledger.renew(&name, expires);
                    self.announce(&name);
                }
                Command::LetGo(device) => self.let_go(device),
                Command::Units(units) => self.set_units(units),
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
                Command::Stop => return self.server.disconnect_all(),
            }
        }
    }

    /// Tells whichever drivers have the output that its entry in the ledger has changed.
    fn announce(&self, name: &OutputName) {
        self.server.announce(name);
        match self.units.get(&name.0) {
            Some(running) => running.seat.changed.notify_one(),
            None if self.server.is_offered(&name.0) => {}
            None => self.ledger.settle(name, Status::Unreachable(NO_DRIVER.into())),
        }
    }

    fn let_go(&self, device: DeviceName) {
        let is_modbus = self.units.values().chain(&self.leaving).any(|running| running.seat.unit.device == device);
        let (ledger, is_polled) = (self.ledger.clone(), self.units.contains_key(&device));
        spawn_local(async move {
            let _ = tokio::time::timeout(LONGEST_FAREWELL, until(|| ledger.is_settled_for(&device, is_polled))).await;
            ledger.forget(&device);
            if is_modbus {
                tokio::time::sleep(LONGEST_REQUEST).await;
            }
            ledger.report(Event::LetGo(device));
        });
    }

    fn set_units(&mut self, units: Vec<Unit>) {
        let stays = |old: &Unit| units.iter().any(|new| new.device == old.device && new.drives_the_same(old));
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
        // Some devices take one connection, so all units on a link share it, whenever they were added.
        let sharing = self.units.values().chain(&self.leaving).filter(|other| other.seat.unit.link == unit.link);
        let line = sharing.filter_map(|other| other.line.upgrade()).next();
        let line = line.unwrap_or_else(|| Rc::new(Line::new(unit.link.clone())));
        // The fail-safes of a unit that is leaving must not land on top of what its successor writes.
        let have_left = self.departures(&|old| old.device == unit.device || old.is_at_the_address_of(&unit));
        let seat = Rc::new(Seat::new(unit, self.ledger.clone()));
        let (own_seat, own_line) = (seat.clone(), line.clone());
        let task = Task::spawn(async move {
            have_left.await;
            let Unit { device, kind, .. } = own_seat.unit.clone();
            match kind {
                Kind::SunSpec(options) => Session::new(own_seat, own_line, Inverter::new(device, options)).run().await,
                Kind::Map(map) => Session::new(own_seat, own_line, MappedDevice::new(device, map)).run().await,
            }
        });
        RunningUnit { seat, line: Rc::downgrade(&line), task }
    }

    /// Ends once those of the leaving units that are picked have left.
    fn departures(&self, pick: &dyn Fn(&Unit) -> bool) -> impl Future<Output = ()> + use<> {
        let tasks: Vec<_> = self.leaving.iter().filter(|it| pick(&it.seat.unit)).map(|it| it.task.0.clone()).collect();
        until(move || tasks.iter().all(AbortHandle::is_finished))
    }
}

async fn until(is_done: impl Fn() -> bool) {
    while !is_done() {
        tokio::time::sleep(GLANCE).await;
    }
}
