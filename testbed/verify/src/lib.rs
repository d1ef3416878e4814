//! Judges the record of a run against each promise. `checks/` has a file for each.
//!
//! The plant's record is the truth. Traces are claims: they say which cut was behind a setpoint, and count
//! only once the cut's readings are found in the plant's record and the reference gives that setpoint on them.

mod ages;
mod checks;
mod claims;
mod cuts;
mod grants;
mod history;
mod overrides;
mod reach;
mod revisions;
mod sample;
mod starts;
mod stops;
mod tally;
mod troubles;
mod verdict;
mod withheld;

use poletop_plan::Revision;
use poletop_record::{Record, Time};
use rayon::prelude::*;

pub use ages::{Age, SURELY_FRESH};
use checks::bystanders::Bystanders;
pub use checks::convergence::saved_as;
use checks::in_force::Changes;
pub use checks::in_force::InForce;
use checks::reversal::Reversals;
use checks::{commands, convergence, duplicate, failsafe, lost_save, mixed_revision, order, phantom, probe, stale};
use claims::Claims;
use cuts::Cuts;
use grants::Grants;
use history::History;
pub use poletop_protocol::report::is_clock;
pub use revisions::{Binding, Effort, Prepared, prepare};
use tally::Tallies;
pub use verdict::{Verdict, Violation};

/// With the effort that suits the end of a run. The same record always gets the same verdict.
pub fn verify(record: &Record) -> Verdict {
    verify_with(record, Effort::Bounded)
}

pub fn verify_with(record: &Record, effort: Effort) -> Verdict {
    let overrides = overrides::Overrides::new(record);
    let check = |record: &Record| match claims::merged_from(record) {
        None => check_a_program(record, record, effort),
        Some(_) => check_several(record, &overrides, effort),
    };
    let mut tallies = match sample::parts(record) {
        None => check(record),
        Some(parts) => parts.into_par_iter().map(|part| check(&part)).reduce(Tallies::default, Tallies::merged),
    };
    lost_save::check(record, &mut tallies.lost_save);
    checks::overrides::check(record, &overrides, &mut tallies.overrides);
    checks::schedules::check(record, &mut tallies.schedules);
    Verdict::new(record, tallies)
}

/// An override covers a device that any program of the `whole` record claims.
fn check_a_program(record: &Record, whole: &Record, effort: Effort) -> Tallies {
    let cuts = Cuts::new(record, whole);
    let tallies = check_devices(record, &cuts, effort).merged(commands::check(&cuts));
    tallies.merged(check_against_reference(record, &cuts, effort))
}

/// Each is judged by its claims. With no traces, only the order of writes can be.
fn check_several(record: &Record, overrides: &overrides::Overrides, effort: Effort) -> Tallies {
    let mut tallies = Tallies::default();
    History::all(record).for_each(|history| order::check(&history, &mut tallies.order));
    if record.plant.traces.is_empty() {
        tallies.convergence.unchecked = History::all(record).count() as u64;
        return tallies;
    }
    let (claims, mut alone) = (Claims::read(record), record.clone());
    for program in claims::programs(record) {
        claims.narrow(&mut alone, record, &program);
        tallies = tallies.merged(check_a_program(&alone, record, effort).of(&program, &alone));
    }
    tallies.merged(checks::merging::check(record, &claims, overrides))
}

/// Those that had been saved by this time of a run, and that nothing can have lifted.
pub fn overrides_at(record: &Record, at: Time, revision: Revision) -> Vec<poletop_reference::Override> {
    overrides::Overrides::new(record).throughout((at, at), revision)
}

/// All that can be told of each device's writes without running the program. Nothing here is sampled.
fn check_devices(record: &Record, cuts: &Cuts, effort: Effort) -> Tallies {
    let (grants, probe, reversals) = (Grants::new(cuts), probe::Probe::new(cuts), Reversals::new(cuts, effort));
    let sure = checks::repeats::Sure::new(record);
    let histories: Vec<History> = History::all(record).collect();
    let check = |history: &History| {
        let mut tallies = Tallies::default();
        order::check(history, &mut tallies.order);
        duplicate::check(cuts, history, (&grants, &sure), &mut tallies.duplicate);
        checks::repeats::check_that_they_arrive(history, &grants, &sure, &mut tallies.convergence);
        probe.check(history, &cuts.overrides.of(history), &mut tallies);
        let computed = Vec::from_iter(grants.computed(history));
        reversals.check(history, &grants, &computed, &mut tallies.reversal);
        for computed in computed {
            stale::check(history, &computed, &mut tallies.stale);
            mixed_revision::check(record, history, &computed, &mut tallies.mixed_revision);
            phantom::check_traced(history, &computed, &mut tallies.phantom);
        }
        tallies
    };
    histories.par_iter().map(check).reduce(Tallies::default, Tallies::merged)
}

/// The checks that run the reference, revision by revision.
fn check_against_reference(record: &Record, cuts: &Cuts, effort: Effort) -> Tallies {
    let (lulls, changes) = (convergence::Lulls::new(cuts), Changes::new(cuts));
    let (served, failsafes) = (phantom::Served::new(cuts), failsafe::Failsafes::new(cuts));
    let bystanders = Bystanders::new(cuts, revisions::affordable_runs(record, effort));
    let needed = |revision| lulls.may_come_under(revision) || bystanders.needs(revision);
    let mut tallies = revisions::judge_each(record, effort, &served.runs_wanted(), needed, |revision| {
        let mut tallies = Tallies::default();
        lulls.check(revision, &mut tallies.convergence);
        failsafes.check(revision, &mut tallies.stale);
        changes.note(revision);
        bystanders.note(revision);
        tallies.merged(served.check(revision))
    });
    tallies.times_in_force = changes.check(&mut tallies.in_force);
    bystanders.check(&mut tallies.bystanders);
    tallies.phantom.unchecked += served.count() - tallies.phantom.checked;
    tallies.stale.unchecked += failsafes.count() - tallies.stale.checked;
    tallies
}
