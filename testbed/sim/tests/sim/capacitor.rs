//! A capacitor's timers and its count of operations are kept by its gateway, so no fault repeats or loses an operation.

use poletop_plan::NodeId;
use poletop_protocol::Trace;
use poletop_scenario::{Happening, PlantEvent, Scenario};

use crate::outcome::Outcome;
use crate::stage::{CUT, KILL, SILENCE, Stage, named, repository, seconds};

fn example() -> Scenario {
    Scenario::load(&repository().join("examples/scenarios/capacitor.toml")).unwrap()
}

/// Each value that this column of the capacitor's readings changed to, and when.
fn changes(outcome: &Outcome, input: &str, column: &str) -> Vec<(f64, f64)> {
    let readings = &outcome.record.plant.readings[input];
    let place = readings.columns.iter().position(|name| name == column).unwrap();
    let samples = readings.devices["c1"].iter().map(|it| (it.values[place].to_f64(), outcome.seconds(it.at)));
    let mut changes = Vec::from_iter(samples);
    changes.dedup_by_key(|(value, _)| *value);
    changes.split_off(1)
}

fn values(changes: &[(f64, f64)]) -> Vec<f64> {
    changes.iter().map(|&(value, _)| value).collect()
}

/// The hosts that answered the capacitor, when this one is among them, within a second of this time.
fn hosts_obeyed_around(outcome: &Outcome, at: f64) -> Vec<NodeId> {
    // A trace gives no time but that of the lease, which ends from 1 to 2 s after the answer came.
    let host = |trace| match trace {
        Trace::Served { answer, expires, .. } => {
            let expires = expires.0 as f64 / 1e6 - outcome.record.run.zero.seconds();
            (at..at + 3.0).contains(&expires).then_some(answer.controller)
        }
        _ => None,
    };
    let mut hosts = Vec::from_iter(outcome.record.plant.traces.iter().flat_map(|it| it.iter()).filter_map(host));
    hosts.dedup();
    hosts
}

#[test]
fn it_closes_once_after_30_s_though_its_controller_is_killed_twice_and_counts_every_operation() {
    let mut taking_turns = 0;
    for seed in 1..=8 {
        let outcome = Outcome::of(&Scenario { seed, ..example() });
        let positions = changes(&outcome, "closed", "on");
        assert_eq!(values(&positions), [1.0, 0.0, 1.0, 0.0], "seed {seed}");
        assert_eq!(outcome.writes("switch", "c1").count(), 4, "seed {seed}");
        assert_eq!(values(&changes(&outcome, "log", "ops")), [1.0, 2.0, 3.0, 4.0], "seed {seed}");

        // The load changes at 2, 40 and 80 s, and the gateway has power again at 133 s. It is never early.
        let waits = Vec::from_iter(positions.iter().zip([2.0, 40.0, 80.0, 133.0]).map(|((_, at), from)| at - from));
        assert!(waits.iter().all(|&wait| wait >= 30.0), "seed {seed}: {waits:?}");
        assert!(waits[0] < 31.0 && waits[1] < 31.0, "seed {seed}: {waits:?}");

        // One host, another, and the first again: both were answering when the third operation was counted.
        let hosts = hosts_obeyed_around(&outcome, positions[2].1);
        taking_turns += usize::from(hosts.iter().skip(1).any(|host| *host == hosts[0]));
    }
    assert!(taking_turns > 0, "two hosts never answered at once, so that was not tested");
}

/// The switch closes at about 32.4 s, and is counted within 0.4 s. Each fault begins at every 20 ms around then.
#[test]
fn the_count_is_exact_whenever_a_fault_strikes_the_operation() {
    let lasting = Some(seconds(2.0));
    let of_the_host = |fault| Happening::Fault { who: named(&["p2"]), fault, lasting };
    let of_the_gateway =
        |fault| Happening::Plant(PlantEvent::Field { buses: vec!["mill".into()], controllers: vec![], fault, lasting });
    for fault in [of_the_host(KILL), of_the_host(SILENCE), of_the_gateway(KILL), of_the_gateway(CUT)] {
        let mut closings = 0;
        for at in (0..30).map(|step| 32.3 + 0.02 * f64::from(step)) {
            let mut scenario = Scenario { length: seconds(42.0), ..example() };
            scenario.events.truncate(1);
            scenario.add(seconds(at), fault.clone());
            let outcome = Stage(scenario).play();
            // A power cut just before the 30 s are up starts them again, and then there is no operation in this run.
            let operations = changes(&outcome, "closed", "on").len();
            assert_eq!(values(&changes(&outcome, "log", "ops")), [1.0][..operations], "{fault:?} at {at}");
            closings += operations;
        }
        assert!(closings >= 10, "{fault:?} let it close only {closings} times");
    }
}
