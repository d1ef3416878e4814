//! The fault search. A seed makes a [`Trial`]: a grid, programs, facts, moving readings, links and faults. The
//! simulator plays it, everything heals, and the record is judged.

mod absences;
mod attachments;
mod demands;
mod draws;
mod faults;
mod field;
mod overrides;
mod panics;
mod radios;
mod ranges;
mod refusals;
pub mod remodel;
mod schedules;
mod shrink;
mod steady;
mod subject;
mod teams;
mod times;
mod trial;

use std::ops::Range;
use std::sync::Mutex;

use poletop_record::Promises;
use poletop_verify::Effort;
pub use trial::{Temper, Trial};

#[derive(Default)]
pub struct Outcome {
    pub seed: u64,
    /// How many cases each check looked at.
    pub checked: Promises,
    /// What went wrong, told for a person, apart from a relapse and a bystander.
    pub failures: Vec<String>,
    /// The first, if there was [one](Violation::is_relapse). It fails the seed too. It is told apart since it comes and
    /// goes with the luck of the links, and would otherwise hide the other failures of a seed.
    pub relapse: Option<String>,
    /// The first output that failed the check `bystanders`, if any did. That fails the seed too. It is told apart since it costs
    /// energy and is no wrong value, and so should hide none.
    pub bystander: Option<String>,
    /// How many cases failed each check.
    pub violations: Promises,
    /// Each fail-safe that lost packets account for.
    pub excused: Vec<String>,
    /// How many came out of order from a gateway with an old disk.
    pub late_failsafes: u64,
    /// Its record's [digest](poletop_record::Record::digest).
    pub digest: u64,
}

impl Outcome {
    fn failed(seed: u64, why: String) -> Outcome {
        Outcome { seed, failures: vec![why], ..Outcome::default() }
    }

    /// Empty if the seed has passed.
    pub fn complaints(&self) -> Vec<&str> {
        self.failures.iter().chain(&self.relapse).chain(&self.bystander).map(String::as_str).collect()
    }
}

/// Gives each outcome to `report` as it comes, in no fixed order.
pub fn search(seeds: Range<u64>, jobs: usize, report: impl FnMut(Outcome) + Send) {
    let (seeds, report) = (Mutex::new(seeds), Mutex::new(report));
    let next = || seeds.lock().ok()?.next();
    std::thread::scope(|scope| {
        for _ in 0..jobs {
            scope.spawn(|| {
                for outcome in std::iter::from_fn(next).map(try_on_its_own_thread) {
                    report.lock().expect("reporting does not panic")(outcome);
                }
            });
        }
    });
}

/// A panic counts as a failure of that seed.
fn try_on_its_own_thread(seed: u64) -> Outcome {
    let outcome = panics::on_its_own_thread(format!("seed {seed}"), move || Trial::new(seed).judge());
    outcome.unwrap_or_else(|panic| Outcome::failed(seed, panic))
}

impl Trial {
    pub fn judge(&self) -> Outcome {
        let seed = self.scenario.seed;
        let record = match poletop_sim::simulate(&self.scenario, poletop_sim::Options::default()) {
            Ok(record) => record,
            Err(error) => return Outcome::failed(seed, format!("{error:#}")),
        };
        let verdict = poletop_verify::verify_with(&record, Effort::Everything);
        let mut failures = demands::unmet(self, &record, &verdict);
        let (bystanders, others): (Vec<_>, Vec<_>) = verdict.examples.iter().partition(|it| it.check == "bystanders");
        failures.extend(others.iter().find(|it| !it.is_relapse).map(ToString::to_string));
        let relapse = verdict.examples.iter().find(|it| it.is_relapse).map(ToString::to_string);
        Outcome {
            seed,
            checked: verdict.checked,
            failures,
            relapse,
            bystander: bystanders.first().map(ToString::to_string),
            violations: verdict.violations,
            excused: verdict.excused,
            late_failsafes: verdict.late_failsafes,
            digest: record.digest(),
        }
    }
}
