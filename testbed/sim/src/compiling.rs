//! A keeper's slow work. It is done between two steps, on every core, and handed back after the time that it would have taken.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use poletop_keeper::{Compiled, Job, Planner};
use poletop_scenario::Scenario;

/// Even the quickest job takes longer than a step, so its result is there when it is due.
const SETTING_UP: Duration = Duration::from_millis(20);
/// For each row of the grid model. Lakeshore has some 60,000, and must compile within a second.
const FOR_A_ROW: Duration = Duration::from_micros(10);

/// Where a job's result will be.
pub type Outcome = Arc<OnceLock<Compiled>>;

/// The jobs that one region's keepers have begun in this step.
pub struct Jobs {
    usual_time: Duration,
    begun: Vec<(Job, Outcome)>,
}

impl Jobs {
    pub fn new(scenario: &Scenario) -> Jobs {
        let rows: usize = scenario.grid.sheets.values().map(|sheet| sheet.row_count()).sum();
        Jobs { usual_time: SETTING_UP + FOR_A_ROW.mul_f64(rows as f64), begun: Vec::new() }
    }

    /// Says how long it takes.
    pub fn begin(&mut self, job: Job, random: &mut fastrand::Rng) -> (Duration, Outcome) {
        let outcome = Outcome::default();
        self.begun.push((job, outcome.clone()));
        (self.usual_time.mul_f64(0.8 + 0.4 * random.f64()), outcome)
    }
}

/// One for all the keepers, which saves only the host's time and memory. Each job is charged as a whole compile.
#[derive(Default)]
pub struct Compiler {
    /// Every follower makes the same plan of each revision.
    latest: Option<(blake3::Hash, Compiled)>,
    planner: Planner,
}

impl Compiler {
    pub fn finish(&mut self, jobs: &mut Jobs) {
        for (job, outcome) in jobs.begun.drain(..) {
            outcome.get_or_init(|| self.run(job));
        }
    }

    fn run(&mut self, job: Job) -> Compiled {
        match (job.fingerprint(), &self.latest) {
            (None, _) => job.run(&mut self.planner),
            (Some(fingerprint), Some((known, compiled))) if fingerprint == *known => compiled.clone(),
            (Some(fingerprint), _) => self.latest.insert((fingerprint, job.run(&mut self.planner))).1.clone(),
        }
    }
}
