//! The plant core in simulated time, for the peers that need no processes. Device links have no delay.

use std::time::Duration;

use anyhow::Result;
use poletop_device::{ConnectionId, FromDevice};
use poletop_plan::ControllerId;
use poletop_plant::{Output, Plant};
use poletop_record::{Record, Time};
use poletop_scenario::{Roster, START_LIMIT, Scenario};

use crate::conclude::new_record;
use crate::curtail::Model;
use crate::devices::Devices;

const STEP: Duration = Duration::from_millis(1);

pub struct Rig {
    pub plant: Plant,
    pub record: Record,
    pub now: Time,
    /// `None` until second 0.
    pub elapsed: Option<Duration>,
    length: Duration,
    /// By connection.
    sites: Vec<usize>,
    /// By site: its latest.
    connections: Vec<ConnectionId>,
}

impl Rig {
    pub fn new(scenario: &Scenario) -> Result<Rig> {
        let mut record = new_record(scenario, Roster::of(&scenario.grid));
        record.run.simulated = true;
        let (plant, connections) = (Plant::new(scenario)?, vec![ConnectionId(0); record.run.roster.0.len()]);
        Ok(Rig { plant, record, now: Time(0), elapsed: None, length: scenario.length, sites: Vec::new(), connections })
    }

    pub fn connect(&mut self, model: &Model, site: usize) -> Devices {
        let (member, connection) = (&self.record.run.roster.0[site], ConnectionId(self.sites.len() as u64));
        self.sites.push(site);
        self.connections[site] = connection;
        self.plant.handle_opened(self.now, connection, ControllerId::of(&member.name), &member.area);
        let mut devices = Devices::claim(&member.name, model.sites[site].clone(), connection.0 + 1);
        self.send(site, &mut devices);
        devices
    }

    pub fn disconnect(&mut self, site: usize) {
        self.plant.handle_closed(self.now, self.connections[site]);
    }

    pub fn send(&mut self, site: usize, devices: &mut Devices) {
        for message in devices.outbox.drain(..) {
            self.plant.handle_message(self.now, self.connections[site], message);
        }
    }

    pub fn receive(&mut self) -> Option<(usize, FromDevice)> {
        loop {
            if let Output::Send(connection, message) = self.plant.poll_output()? {
                return Some((self.sites[connection.0 as usize], message));
            }
        }
    }

    /// Goes on by a millisecond, unless the scenario is over.
    pub fn step(&mut self) -> bool {
        if self.elapsed.is_some_and(|elapsed| elapsed >= self.length) {
            return false;
        }
        self.now = self.now + STEP;
        self.elapsed = self.elapsed.map(|elapsed| elapsed + STEP);
        if self.elapsed.is_none() && (self.plant.all_controlled() || self.now >= START_LIMIT.into()) {
            let run = &mut self.record.run;
            (run.zero, run.end, run.all_controlled) = (self.now, self.now + self.length, self.plant.all_controlled());
            self.plant.begin(self.now);
            self.elapsed = Some(Duration::ZERO);
        }
        self.plant.advance(self.now);
        true
    }

    pub fn finish(self) -> Record {
        Record { plant: self.plant.finish(self.now), ..self.record }
    }
}
