//! Outputs that read a sensor only by way of a state, and the fail-safes that states bound.

use poletop_record::Source;
use poletop_sim::Options;

use crate::outcome::Outcome;
use crate::stage::Stage;
use crate::states::{cut_off_f1b5, mute, swell, village};

const LATCH: &str = "
    state trip(inverter; on: 0..1 starts 0) at inverter kept.
    next trip(I, 1) if hot(I).
    limit(I, 5) if trip(I, 0).
    limit(I, 0) if trip(I, 1).
";

/// A sensor of f1 is silent from second 4 to 9. The fail-safe is 1.
fn ramping(clause: &str) -> Stage {
    let rules = format!(
        "state ramp(inverter; x: 0..1 starts 0) at inverter {clause}.
        rate ramp(I, 0.1) if inverter(I, _), not hot(I).
        limit(I, 5 * X) if ramp(I, X)."
    );
    let mut stage = village(&rules, 11.0);
    mute(&mut stage, "f1b5", 4.0, 5.0);
    stage
}

fn held_at(outcome: &Outcome, inverter: &str, at: f64) -> (f64, Source) {
    let last = outcome.writes("limit", inverter).take_while(|write| outcome.seconds(write.at) <= at).last().unwrap();
    (last.value.to_f64(), last.source)
}

fn highest_since(outcome: &Outcome, inverter: &str, since: f64) -> f64 {
    let later = outcome.writes("limit", inverter).filter(|write| outcome.seconds(write.at) > since);
    later.map(|write| write.value.to_f64()).fold(held_at(outcome, inverter, since).0, f64::max)
}

#[test]
fn a_ramp_whose_sensor_dies_fails_its_output_safe_until_that_returns() {
    let outcome = ramping("").play();
    assert_eq!(held_at(&outcome, "f1i0", 6.5), (1.0, Source::Failsafe));
    assert!(matches!(held_at(&outcome, "f1i0", 10.5), (2.0.., Source::Rule)));
}

#[test]
fn a_state_that_stands_keeps_its_output_and_the_judge_tells_the_two_apart() {
    let mut outcome = ramping("stands").play();
    assert!(matches!(held_at(&outcome, "f1i0", 8.5), (2.0.., Source::Rule)));
    for saved in outcome.record.revisions.values_mut() {
        saved.program.text = saved.program.text.replace("stands", "");
    }
    let verdict = Outcome::unchecked(outcome.record).verdict;
    assert!(verdict.violations.phantom > 0, "{verdict}");
}

#[test]
fn neither_a_dead_sensor_nor_a_cut_lifts_a_latch() {
    let mut stage = village(LATCH, 12.0);
    swell(&mut stage, 1.0, 30.0);
    let outcome = Outcome::with_nothing_to_converge(&cut_off_f1b5(stage, 4.0, 30.0).0, Options::default());
    // The first has lost a sensor, and the second its hosts.
    for (inverter, source) in [("f1i0", Source::Failsafe), ("f1i1", Source::Lapse)] {
        assert_eq!(held_at(&outcome, inverter, 12.0), (0.0, source));
        assert_eq!(highest_since(&outcome, inverter, 3.5), 0.0);
    }
}

#[test]
fn a_timer_that_has_ended_bounds_the_failsafe() {
    let mut stage = village("limit(I, 5) if inverter(I, _). limit(I, 0) if hot(I) for 1 s.", 7.0);
    swell(&mut stage, 1.0, 30.0);
    mute(&mut stage, "f1b5", 4.0, 2.0);
    assert_eq!(held_at(&stage.play(), "f1i0", 5.9), (0.0, Source::Failsafe));
}

#[test]
fn a_latch_that_trips_and_resets_writes_once_for_each() {
    let rules = format!("{LATCH} next trip(I, 0) if inverter(I, _), not hot(I).");
    let mut stage = village(&rules, 9.0);
    swell(&mut stage, 1.0, 2.0);
    let values = Vec::from_iter(stage.play().writes("limit", "f1i0").map(|write| write.value.to_f64()));
    assert_eq!(values, [0.0, 5.0]);
}

/// Each cuts an inverter to 0.25 by a latch that no gateway can read alone. The voltage is read only by the latch, or by a rule too.
#[test]
fn a_dead_sensor_lifts_no_latch_of_a_bus_or_a_neighbour_nor_one_with_no_take() {
    let latches = "
        state bus_trip(bus; on: 0..1 starts 0) at bus.
        state trip(inverter; on: 0..1 starts 0) at inverter.
        next bus_trip(B, 1) if bus(B, F, _), peak(F, V), V > 1.2.
        next trip(I, 1) if hot(I).
        any_trip(F) if trip(I, 1), inverter(I, B), bus(B, F, _).";
    let ways = [
        "limit(I, 5) if inverter(I, _). limit(I, 0.25) if inverter(I, B), bus_trip(B, 1).",
        "limit(I, 5) if inverter(I, _), not hot(I). limit(I, 0.25) if inverter(I, B), bus(B, F, _), any_trip(F).",
        "limit(I, 5 - 4.75 * T) if trip(I, T).",
        "cap(F, min 0.25) if bus(B, F, _), bus_trip(B, 1). cap(F, min 5) if peak(F, _).
        allowed(I, Kw) if inverter(I, B), bus(B, F, _), cap(F, Kw). limit(I, Kw) if allowed(I, Kw).",
    ];
    for (way, rules) in ways.into_iter().enumerate() {
        let mut stage = village(&[latches, rules].concat(), 11.0);
        if way == 2 {
            stage.0.program.text = stage.0.program.text.replace(" take min", "");
        }
        swell(&mut stage, 1.0, 2.0);
        mute(&mut stage, "f1b5", 4.0, 5.0);
        let outcome = stage.play();
        assert_eq!(highest_since(&outcome, "f1i0", 3.5), 0.25, "{rules}");
    }
}

#[test]
fn the_death_of_a_sensors_gateway_lifts_no_latch_of_another_bus() {
    let rules = "
        state trip(bus; on: 0..1 starts 0) at bus.
        next trip(B, 1) if bus(B, F, _), peak(F, V), V > 1.2.
        limit(I, 5) if inverter(I, _), not hot(I).
        limit(I, 0.25) if inverter(I, B), trip(B, 1).";
    let mut stage = village(rules, 14.0);
    swell(&mut stage, 1.0, 2.0);
    let outcome = Outcome::with_nothing_to_converge(&cut_off_f1b5(stage, 4.0, 30.0).0, Options::default());
    assert_eq!(highest_since(&outcome, "f1i0", 3.5), 0.25);
}

#[test]
fn a_latch_of_a_bus_neither_keeps_an_output_from_its_failsafe_nor_lifts_the_devices_own() {
    let rules = "
        state cap(bus; kw: 0..5 starts 5) at bus.
        next cap(B, 0.5) if bus(B, F, _), peak(F, V), V > 1.2.
        limit(I, Kw) if inverter(I, B), cap(B, Kw).";
    for (is_tripped, failsafe) in [(false, 1.0), (true, 0.0)] {
        let mut stage = village(&[LATCH, rules].concat(), 9.0);
        if is_tripped {
            swell(&mut stage, 1.0, 2.0);
        }
        mute(&mut stage, "f1b5", 4.0, 4.0);
        assert_eq!(held_at(&stage.play(), "f1i0", 7.5), (failsafe, Source::Failsafe));
    }
}
