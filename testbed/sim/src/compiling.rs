//! A keeper's slow work. It is done between two steps, on every core, and handed back after the time that it would have taken.

use std::time::Duration;

use poletop_keeper::{Compiled, Job, Planner};
use poletop_record::Time;
use poletop_scenario::Scenario;

use crate::agenda::Event;
use crate::board::{Incarnation, KeeperInput};
use crate::region::Surroundings;

/// Even the quickest job takes longer than a step, so its result is there when it is due.
const SETTING_UP: Duration = Duration::from_millis(20);
/// For each row of the grid model. Lakeshore has some 60,000, and must compile within a second.
const FOR_A_ROW: Duration = Duration::from_micros(10);

/// One that a keeper has begun in this step.
pub struct Begun {
    job: Job,
    by: Incarnation,
    at: Time,
    /// It takes this many times as long as usual.
    luck: f64,
}

impl Begun {
    pub fn new(job: Job, by: Incarnation, around: &mut Surroundings) -> Begun {
        Begun { job, by, at: around.agenda.now, luck: 0.8 + 0.4 * around.random.f64() }
    }
}

/// One for all the keepers, which saves only the host's time and memory.
pub struct Compiler {
    for_all_rows: Duration,
    /// Those of a large grid. A job is charged for the share of them that it plans anew. On a small grid each is a whole compile.
    gateways: Option<usize>,
    /// Every follower makes the same plan of each revision.
    latest: Option<(blake3::Hash, (Compiled, usize))>,
    planner: Planner,
}

impl Compiler {
    pub fn new(scenario: &Scenario, gateways: usize) -> Compiler {
        let rows: usize = scenario.grid.sheets.values().map(|sheet| sheet.row_count()).sum();
        let for_all_rows = FOR_A_ROW.mul_f64(rows as f64);
        Compiler {
            for_all_rows,
            gateways: scenario.is_large().then_some(gateways.max(1)),
            latest: None,
            planner: Planner::default(),
        }
    }

    pub fn finish(&mut self, around: &mut Surroundings) {
        for Begun { job, by, at, luck } in around.jobs.drain(..) {
            let (compiled, planned) = self.run(job);
            let share = self.gateways.map(|all| planned as f64 / all as f64).filter(|&share| share < 1.0);
            let usual = SETTING_UP + share.map_or(self.for_all_rows, |share| self.for_all_rows.mul_f64(share));
            around
                .agenda
                .at(at + usual.mul_f64(luck), Event::Keeper(by, Box::new(KeeperInput::Compiled(compiled.into()))));
        }
    }

    fn run(&mut self, job: Job) -> (Compiled, usize) {
        let fingerprint = job.fingerprint();
        if let Some((_, outcome)) = self.latest.as_ref().filter(|(known, _)| Some(*known) == fingerprint) {
            return outcome.clone();
        }
        let outcome = (job.run(&mut self.planner), self.planner.gateways_planned());
        if let Some(fingerprint) = fingerprint {
            self.latest = Some((fingerprint, outcome.clone()));
        }
        outcome
    }
}
