//! The drivers' thread. It takes the gateway's commands, and starts and stops a task for each piece of equipment.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use poletop_plan::DeviceName;
use tokio::sync::Notify;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::{AbortHandle, spawn_local};

use crate::config::{Kind, Unit};
use crate::interface::OutputName;
use crate::ledger::Ledger;
use crate::map::MappedDevice;
use crate::modbus::{Line, Session};
use crate::socket::Server;
use crate::sunspec::Inverter;
use crate::{Status, Write};

const NO_DRIVER: &str = "it is not in the gateway's configuration, and no client of the socket offers it";

pub enum Command {
    Write(Write),
    Renew(OutputName, Duration),
    Units(Vec<Unit>),
    Listen(Option<socket2::Socket>),
    /// Answered once every write has arrived or failed.
    Flush(std::sync::mpsc::Sender<()>),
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
    unit: Unit,
    line: Rc<Line>,
    changed: Rc<Notify>,
    _task: Task,
}

pub struct Hub {
    ledger: Rc<Ledger>,
    units: BTreeMap<DeviceName, RunningUnit>,
    server: Rc<Server>,
    listener: Option<Task>,
}

impl Hub {
    pub fn new(ledger: Ledger) -> Hub {
        let ledger = Rc::new(ledger);
        Hub { server: Rc::new(Server::new(ledger.clone())), ledger, units: BTreeMap::new(), listener: None }
    }

    pub async fn run(mut self, mut inbox: UnboundedReceiver<Command>) {
        while let Some(command) = inbox.recv().await {
            match command {
                Command::Write(write) => {
                    let name = (write.device.clone(), write.output.clone());
                    self.ledger.record(name.clone(), write);
                    self.announce(&name);
                }
                Command::Renew(name, expires) => {
                    self.ledger.renew(&name, expires);
                    self.announce(&name);
                }
                Command::Units(units) => self.set_units(units),
                Command::Listen(socket) => {
                    self.server.disconnect_all();
                    self.listener = socket.map(|socket| Task::spawn(self.server.clone().accept(socket)));
                }
                Command::Flush(done) => {
                    let ledger = self.ledger.clone();
                    spawn_local(async move {
                        while !ledger.is_settled() {
                            tokio::time::sleep(Duration::from_millis(10)).await;
                        }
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
            Some(running) => running.changed.notify_one(),
            None if self.server.is_offered(&name.0) => {}
            None => self.ledger.set_status(name, Status::Unreachable(NO_DRIVER.into())),
        }
    }

    fn set_units(&mut self, units: Vec<Unit>) {
        let mut old = std::mem::take(&mut self.units);
        for unit in units {
            let running = match old.remove(&unit.device) {
                Some(running) if running.unit == unit => running,
                replaced => {
                    // Some devices take one connection, so all units on a link share it, whenever they were added.
                    let mut others = self.units.values().chain(old.values()).chain(&replaced);
                    let line = others.find(|other| other.unit.link == unit.link).map(|other| other.line.clone());
                    let line = line.unwrap_or_else(|| Rc::new(Line::new(unit.link.clone())));
                    self.start(unit, line)
                }
            };
            self.units.insert(running.unit.device.clone(), running);
        }
        old.keys().for_each(|device| self.ledger.set_unreachable(device, NO_DRIVER));
        self.server.reserve(self.units.keys().cloned().collect());
    }

    fn start(&self, unit: Unit, line: Rc<Line>) -> RunningUnit {
        let changed = Rc::new(Notify::new());
        let session = Session::new(unit.clone(), line.clone(), self.ledger.clone(), changed.clone());
        let task = match unit.kind.clone() {
            Kind::SunSpec(options) => Task::spawn(session.run(Inverter::new(unit.device.clone(), options))),
            Kind::Map(map) => Task::spawn(session.run(MappedDevice::new(unit.device.clone(), map))),
        };
        RunningUnit { unit, line, changed, _task: task }
    }
}
