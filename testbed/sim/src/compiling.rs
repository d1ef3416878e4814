//! A keeper's slow work. It is done at once, and handed back after the time that it would have taken.

use std::time::Duration;

use poletop_keeper::{Compiled, Job, Planner};
use poletop_scenario::Scenario;

const SETTING_UP: Duration = Duration::from_millis(20);
/// For each row of the grid model. Lakeshore has some 60,000, and must compile within a second.
const FOR_A_ROW: Duration = Duration::from_micros(10);

pub struct Compiling {
    usual_time: Duration,
    /// Every follower makes the same plan of each revision. Only the host's time is saved by making it once.
    latest: Option<(blake3::Hash, Compiled)>,
    /// Shared by the keepers for the same reason. A job is charged the time of a whole compile all the same.
    planner: Planner,
}

impl Compiling {
    pub fn new(scenario: &Scenario) -> Compiling {
        let rows: usize = scenario.grid.sheets.values().map(|sheet| sheet.row_count()).sum();
        Compiling { usual_time: SETTING_UP + FOR_A_ROW.mul_f64(rows as f64), latest: None, planner: Planner::default() }
    }

    pub fn run(&mut self, job: Job, random: &mut fastrand::Rng) -> (Duration, Compiled) {
        let compiled = match (job.fingerprint(), &self.latest) {
            (None, _) => job.run(&mut self.planner),
            (Some(fingerprint), Some((known, compiled))) if fingerprint == *known => compiled.clone(),
            (Some(fingerprint), _) => self.latest.insert((fingerprint, job.run(&mut self.planner))).1.clone(),
        };
        (self.usual_time.mul_f64(0.8 + 0.4 * random.f64()), compiled)
    }
}
