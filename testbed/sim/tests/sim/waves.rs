//! Every controller is restarted in turn, as for a new build with the same protocol.

use poletop_scenario::cells;

use crate::field::with_fault;
use crate::stage::{KILL, Stage, named, second_probe};

/// No wave has two hosts of one site, or two keepers.
const WAVES: [&[&str]; 6] = [
    &["s1a", "p7", "p9"],
    &["s2a", "p1", "p2", "p3", "p4"],
    &["s1b", "p8", "s3b"],
    &["s2b", "p5", "p6"],
    &["s3a", "p10", "p11"],
    &["p12"],
];

#[test]
fn a_cluster_is_restarted_in_waves_with_no_failsafe_but_at_the_gateway_that_restarts() {
    let stage = Stage::village("probe", 26.0).deploy(11.5, second_probe());
    assert_eq!(WAVES.concat().len(), cells(&stage.0.grid, "controller", ["id"]).len());
    let restart =
        |stage: Stage, (turn, wave): (u32, &[&str])| stage.fault(f64::from(1 + 4 * turn), KILL, named(wave), 0.5);
    let stage = with_fault((0..).zip(WAVES).fold(stage, restart), 3.0, KILL, 0.2);
    let outcome = stage.play();
    outcome.assert_all_saved();
    let (failsafes, own) = (outcome.failsafes(), outcome.inverters("id", "f1b5"));
    assert!(failsafes.iter().all(|(device, _)| own.contains(device)), "{failsafes:?}");
}
