//! A trip outlasts whatever leaves any disk that had it.

use poletop_scenario::{Disk, Fault, Who};

use crate::field::with_fault;
use crate::stage::{KILL, Stage, named};
use crate::states::{cut_off_f1b5, cuts, swell, village};

const LATCH: &str = "
    state trip(inverter; x: 0..1 starts 0) at inverter kept.
    next trip(I, 1) if hot(I).
    limit(I, 5) if inverter(I, _).
    limit(I, 0) if trip(I, 1).
";

/// f1i1 trips at second 3, while most of the keepers are down. They are back at second 12.
fn tripped_unknown_to_the_keepers(length: f64) -> Stage {
    let mut stage = village(LATCH, length);
    swell(&mut stage, 3.0, 1.0);
    let (mut keepers, hosts) = (stage.keepers(), stage.hosts_of("bus/f1b5"));
    keepers.retain(|keeper| !hosts.contains(keeper));
    stage.fault(1.0, KILL, named(&keepers), 11.0)
}

#[track_caller]
fn assert_stays_tripped(stage: Stage) {
    let outcome = stage.play();
    let (cuts, writes) = (cuts(&outcome, "f1i1"), Vec::from_iter(outcome.writes("limit", "f1i1")));
    assert!(matches!(cuts[..], [3.0..4.0, .., (12.0..)]), "{writes:?}");
    assert!(writes.iter().all(|it| outcome.seconds(it.at) < cuts[0] || it.value.to_f64() == 0.0), "{writes:?}");
}

#[test]
fn a_trip_outlasts_its_gateways_disk_and_a_restart_of_all_its_hosts() {
    let stage = tripped_unknown_to_the_keepers(30.0);
    let hosts: Who = named(&stage.hosts_of("bus/f1b5"));
    assert_stays_tripped(with_fault(stage.fault(6.0, KILL, hosts, 3.0), 6.0, Fault::Kill { disk: Disk::Empty }, 4.0));
}

#[test]
fn a_buses_latch_or_timer_holds_its_inverter_while_the_hosts_are_away() {
    let latch = "state trip(bus; x: 0..1 starts 0) at bus kept. next trip(B, 1) if high(B).";
    for rules in [
        format!("{latch} limit(I, 0) if inverter(I, B), trip(B, 1)."),
        format!("{latch} off(I) if inverter(I, B), trip(B, 1). limit(I, 0) if off(I)."),
        "limit(I, 0) if inverter(I, B), high(B) for 2 s.".to_owned(),
    ] {
        let mut stage =
            village(&format!("high(B) if voltage(B, V), V > 1.2. limit(I, 5) if inverter(I, _). {rules}"), 18.0);
        swell(&mut stage, 1.0, 99.0);
        let outcome = cut_off_f1b5(stage, 6.0, 5.0).play();
        let later = Vec::from_iter(outcome.writes("limit", "f1i1").filter(|it| outcome.seconds(it.at) > 5.0));
        assert!(!later.is_empty() && later.iter().all(|it| it.value.to_f64() == 0.0), "{rules}: {later:?}");
    }
}
