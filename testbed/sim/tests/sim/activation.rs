//! Whenever the keepers die, a change has either not begun, or completes without them.

use std::collections::BTreeSet;

use poletop_language::Attachment;
use poletop_scenario::{Disk, Fault, Who};

use crate::field::with_fault;
use crate::half_delivered::{BUSES_OF_F1, counting, counting_village, counts_in, value_at, with_grid};
use crate::outcome::Outcome;
use crate::stage::{KILL, Stage, named};

const WIPE: Fault = Fault::Kill { disk: Disk::Empty };
const LENGTH: f64 = 11.0;
/// The deploy is saved at about 2.13, and usually begins a tenth of a second later.
const MOMENTS: [f64; 8] = [2.12, 2.16, 2.19, 2.22, 2.25, 2.3, 2.5, 3.2];

fn deploying() -> Stage {
    counting_village(LENGTH).deploy(2.0, counting(1_000))
}

/// The keepers die at one of many moments of the deploy at second 2, and `mishap` adds what else happens just then. In the
/// village that takes both depots of f1, and two of each site's four hosts.
fn at_each_moment(stage: Stage, mishap: impl Fn(Stage, f64) -> Stage) -> Vec<Outcome> {
    let (mut outcomes, mut editions) = (Vec::new(), BTreeSet::new());
    for (stage, at) in stage.draws(MOMENTS.len() as u64).zip(MOMENTS) {
        let outcome = mishap(stage.fault(at, KILL, Who::Keepers, LENGTH - at), at).play();
        // A gateway that restarts gets no permit.
        let restarted = outcome.inverters("id", "f1b5");
        let others = outcome.inverters("feeder", "f1").into_iter().filter(|it| !restarted.contains(it));
        let values = BTreeSet::from_iter(others.map(|inverter| value_at(&outcome, inverter, LENGTH)));
        assert!(values == [BUSES_OF_F1].into() || values == [1_000 + BUSES_OF_F1].into(), "at {at}: {values:?}");
        editions.extend(values);
        outcomes.push(outcome);
    }
    assert_eq!(editions.len(), 2, "the moments are all on one side of the beginning: {editions:?}");
    outcomes
}

fn assert_no_short_count(outcome: &Outcome) {
    let counts = counts_in(outcome, 0.0..f64::INFINITY);
    assert_eq!(counts, [BUSES_OF_F1].into(), "seed {}", outcome.record.run.seed);
}

#[test]
fn the_death_of_the_keepers_at_any_moment_of_a_deploy_causes_no_failsafe() {
    for stage in [deploying(), deploying().attached(Attachment::Standard)] {
        for outcome in at_each_moment(stage, |stage, _| stage) {
            outcome.assert_no_failsafe();
            assert_no_short_count(&outcome);
        }
    }
}

#[test]
fn a_deploy_is_whole_or_not_begun_if_every_pole_restarts_as_the_keepers_die() {
    let poles = ["p1", "p2", "p3", "p4", "p5", "p6", "p10", "p11"];
    at_each_moment(deploying(), |stage, at| stage.fault(at + 0.03, KILL, named(&poles), 0.5));
}

#[test]
fn a_deploy_is_whole_or_not_begun_if_a_sites_poles_and_a_gateway_lose_their_disks_as_the_keepers_die() {
    let poles = deploying().hosts("p2");
    at_each_moment(deploying(), |stage, at| {
        with_fault(stage.fault(at + 0.03, WIPE, named(&poles[..2]), 0.5), at + 0.03, WIPE, 0.5)
    });
}

#[test]
fn a_bus_is_served_in_its_old_area_or_its_new_whenever_the_keepers_die() {
    let stage = with_grid(counting_village(LENGTH), counting(1_000), "bus", "f1b5,f1,p2", "f1b5,f1,p7");
    for outcome in at_each_moment(stage, |stage, _| stage) {
        assert_no_short_count(&outcome);
    }
}
