//! The fault search. A seed makes a [`Trial`]: a grid, programs, facts, moving readings, links and faults. The
//! simulator plays it, everything heals, and the record is judged.

mod demands;
mod draws;
mod faults;
mod field;
pub mod remodel;
mod shrink;
mod subject;
mod trial;

use std::ops::Range;
use std::sync::Mutex;

use poletop_record::Promises;
use poletop_scenario::{Conditions, Scenario};
use poletop_verify::Effort;
pub use trial::{Temper, Trial};

pub struct Outcome {
    pub seed: u64,
    /// How many cases each check looked at.
    pub checked: Promises,
    /// What went wrong, told for a person. Empty if nothing did.
    pub failures: Vec<String>,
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

/// The compiler and the checks then keep to that one thread, and a panic names the seed.
fn try_on_its_own_thread(seed: u64) -> Outcome {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).thread_name(move |_| format!("seed {seed}"));
    pool.build().expect("a thread can be started").install(|| Trial::new(seed).judge())
}

impl Trial {
    pub fn judge(&self) -> Outcome {
        let seed = self.scenario.seed;
        let record = match poletop_sim::simulate(&self.scenario, poletop_sim::Options::default()) {
            Ok(record) => record,
            Err(error) => return Outcome { seed, checked: Promises::default(), failures: vec![format!("{error:#}")] },
        };
        let verdict = poletop_verify::verify_with(&record, Effort::Everything);
        let mut failures = demands::unmet(self, &record, &verdict);
        // Such devices must keep every other promise here, and converge through the same faults on links that suit them.
        let too_deep = demands::too_deep_for_their_links(self, &record);
        if !too_deep.is_empty() {
            let scenario = Scenario { links: Conditions::STANDARD, ..self.scenario.clone() };
            let again = Trial { scenario, ..*self }.judge().failures;
            failures.extend(again.into_iter().map(|failure| format!("on standard links, {failure}")));
        }
        let is_excused = verdict.unconverged.is_subset(&too_deep);
        let broken = verdict.examples.iter().find(|violation| !(is_excused && violation.check == "convergence"));
        failures.extend(broken.map(ToString::to_string));
        Outcome { seed, checked: verdict.checked, failures }
    }
}
