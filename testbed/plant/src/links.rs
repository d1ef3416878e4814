//! The connections between controllers and gateways, and the cuts that silence them.

use std::collections::{BTreeMap, VecDeque};

use poletop_device::{ConnectionId, FromDevice, ToDevice};
use poletop_plan::ControllerId;
use poletop_scenario::Roster;
use rustc_hash::FxHashMap;

use crate::Outage;

/// A cut connection that has held this many messages gives up, as TCP would in the end.
const MAX_HELD: usize = 50_000;

/// What the plant asks of its driver.
#[derive(Debug, PartialEq)]
pub enum Output {
    Send(ConnectionId, FromDevice),
    /// The plant has forgotten this connection.
    Close(ConnectionId),
}

pub struct Links {
    /// By row of `controller.csv`.
    controllers: Vec<Controller>,
    open: FxHashMap<ConnectionId, Link>,
    /// What each cut connection holds. It is a stream, so a cut delays and loses nothing.
    held: BTreeMap<ConnectionId, Held>,
    /// By area: whether some running controller can reach its devices.
    pub reachable: Vec<bool>,
    pub outputs: VecDeque<Output>,
}

struct Controller {
    id: ControllerId,
    /// `None` in another shard.
    area: Option<usize>,
    stopped: bool,
    cut: bool,
}

#[derive(Clone, Copy)]
pub struct Link {
    pub controller: ControllerId,
    pub area: usize,
}

#[derive(Default)]
pub struct Held {
    pub inward: Vec<ToDevice>,
    outward: Vec<FromDevice>,
    /// The controller has closed it, or it has given up.
    pub ended: bool,
}

impl Links {
    pub fn new(roster: &Roster, areas: usize, area_named: impl Fn(&str) -> Option<usize>) -> Links {
        let controllers = roster.0.iter().map(|member| Controller {
            id: ControllerId::of(&member.name),
            area: area_named(&member.area),
            stopped: false,
            cut: false,
        });
        let (open, held, outputs) = Default::default();
        Links { controllers: controllers.collect(), open, held, reachable: vec![true; areas], outputs }
    }

    pub fn open(&mut self, connection: ConnectionId, link: Link) {
        self.open.insert(connection, link);
        if self.controllers.iter().any(|controller| controller.cut && controller.id == link.controller) {
            self.held.insert(connection, Held::default());
        }
    }

    pub fn get(&self, connection: ConnectionId) -> Option<Link> {
        self.open.get(&connection).copied()
    }

    /// Returns the link, unless a cut keeps the news from its gateway for now.
    pub fn close(&mut self, connection: ConnectionId) -> Option<Link> {
        match self.held.get_mut(&connection) {
            Some(held) => {
                held.ended = true;
                None
            }
            None => self.open.remove(&connection),
        }
    }

    /// Returns the message, unless a cut holds it.
    pub fn receive(&mut self, connection: ConnectionId, message: ToDevice) -> Option<ToDevice> {
        let Some(held) = self.held.get_mut(&connection) else { return Some(message) };
        if held.has_room() {
            held.inward.push(message);
        }
        None
    }

    pub fn send(&mut self, connection: ConnectionId, message: FromDevice) {
        match self.held.get_mut(&connection) {
            Some(held) => {
                if held.has_room() {
                    held.outward.push(message);
                }
            }
            None => self.outputs.push_back(Output::Send(connection, message)),
        }
    }

    /// Returns what the connections that work again had held for their gateways.
    pub fn undergo(&mut self, outage: Outage) -> Vec<(ConnectionId, Held)> {
        let (Outage::Stopped(row, now) | Outage::DevicesCut(row, now)) = outage;
        let Some(controller) = self.controllers.get_mut(row) else { return Vec::new() };
        *if matches!(outage, Outage::Stopped(..)) { &mut controller.stopped } else { &mut controller.cut } = now;
        let Controller { id, area: Some(area), cut, .. } = *controller else { return Vec::new() };
        self.reachable[area] =
            self.controllers.iter().any(|other| other.area == Some(area) && !other.stopped && !other.cut);

        if cut {
            for (&connection, _) in self.open.iter().filter(|(_, link)| link.controller == id) {
                self.held.entry(connection).or_default();
            }
            return Vec::new();
        }
        let mut healed: Vec<_> =
            self.held.extract_if(.., |connection, _| self.open[connection].controller == id).collect();
        for (connection, held) in &mut healed {
            self.outputs.extend(held.outward.drain(..).map(|message| Output::Send(*connection, message)));
        }
        healed
    }
}

impl Held {
    fn has_room(&mut self) -> bool {
        self.ended |= self.inward.len() + self.outward.len() >= MAX_HELD;
        !self.ended
    }
}
