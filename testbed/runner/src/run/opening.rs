//! Up to second 0: the processes start, the first program is deployed, and the devices come under control.

use std::time::Duration;

use anyhow::Result;
use poletop_plant::process::Command;
use poletop_record::Time;
use poletop_scenario::{Action, Traffic};

use super::Run;

/// Shards are told of second 0 this far ahead, so that all hear in time.
const NOTICE: Duration = Duration::from_millis(100);

impl Run<'_> {
    pub(super) fn start(&mut self) -> Result<()> {
        self.display.stage("waiting for the agreed start".to_owned());
        while !self.clock.until(Time(0)).is_zero() {
            self.sleep(Time(0))?;
        }
        self.display.stage("starting the controllers".to_owned());
        if self.placement.is_first() {
            self.operator.send(self.scenario.first_deploys(), self.cluster)?;
        }
        let left_down = self.catch_up()?;
        self.fleet.start(&left_down)
    }

    /// A runner that starts after second 0 goes through what it has missed, and says which controllers are dead by now.
    fn catch_up(&mut self) -> Result<Vec<usize>> {
        let (zero, mut dead) = (self.record.run.zero, Vec::new());
        while let Some(at) = self.timeline.next_at().filter(|at| zero + *at < self.clock.now()) {
            for action in self.timeline.due(at, |_| Vec::new()) {
                match action {
                    Action::Kill(controller) => dead.push(controller),
                    Action::Restart(controller, _) => dead.retain(|other| *other != controller),
                    _ => self.fleet.carry_out(&action)?,
                }
                self.announce(zero + at, &action)?;
            }
        }
        Ok(dead)
    }

    /// Settles second 0. Machines cannot tell each other that their devices are ready, so they wait out the limit.
    pub(super) fn await_control(&mut self) -> Result<()> {
        while self.clock.now() + NOTICE < self.record.run.zero {
            self.sleep(self.record.run.zero - NOTICE)?;
            let Some(progress) = self.plant.progress()? else { continue };
            self.display.stage(format!("{} of {} devices under control", progress.controlled, progress.driven));
            self.record.run.all_controlled = progress.controlled == progress.driven && self.operator.is_idle();
            if self.record.run.all_controlled && self.options.share.is_none() {
                self.record.run.zero = self.clock.now() + NOTICE;
            }
        }
        self.record.run.all_controlled |= !self.plant.is_here();
        Ok(())
    }

    /// Returns each controller's traffic so far.
    pub(super) fn begin(&mut self) -> Result<Vec<Traffic>> {
        let zero = self.record.run.zero;
        self.record.run.end = zero + self.scenario.length;
        self.plant.send(&Command::Begin { zero })?;
        self.plant.send(&Command::Stop { end: self.record.run.end })?;
        std::thread::sleep(self.clock.until(zero));
        self.display.begin(self.scenario.length);
        self.has_begun = true;
        let traffic = self.traffic();
        self.fleet.begin()?;
        Ok(traffic)
    }
}
