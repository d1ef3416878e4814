//! The plant core in simulated time, for the peers that need no processes.

use std::time::Duration;

use anyhow::Result;
use poletop_plant::Plant;
use poletop_record::{Record, Time};
use poletop_scenario::{Roster, START_LIMIT, Scenario};

use crate::conclude::new_record;
use crate::curtail::Model;
use crate::devices::Devices;
use crate::gateway;

const STEP: Duration = Duration::from_millis(1);

pub struct Rig {
    pub plant: Plant,
    pub record: Record,
    pub now: Time,
    /// `None` until second 0.
    pub elapsed: Option<Duration>,
    length: Duration,
}

impl Rig {
    pub fn new(scenario: &Scenario, model: &Model) -> Result<Rig> {
        let mut record = new_record(scenario, Roster::of(&scenario.grid));
        record.run.simulated = true;
        let mut plant = Plant::new(scenario)?;
        gateway::install(&mut plant, model, &gateway::Reporting::default())?;
        Ok(Rig { plant, record, now: Time(0), elapsed: None, length: scenario.length })
    }

    pub fn send(&mut self, site: usize, devices: &mut Devices) {
        for (gateway, bytes) in devices.flush() {
            self.plant.handle_datagram(self.now, gateway, site, bytes);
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
