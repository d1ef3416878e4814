//! A fact that is put and at once deleted trips its latch.

use poletop_language::Attachment;
use poletop_scenario::{ProgramText, Request, Who};

use crate::field::with_fault;
use crate::outcome::Outcome;
use crate::stage::{KILL, Stage};

const LATCHES: &str = "
    table feeder(id; controller) at controller.
    table bus(id; feeder, controller) at controller.
    table inverter(id; bus) at bus.
    fact press(inverter) at inverter.
    input voltage(bus; pu: number) at bus optional.
    state trip(inverter; x: 0..1 starts 0) at inverter.
    output limit(inverter; kw: number) at inverter take min.
    failsafe limit(I, 1) if inverter(I, _).
    top(max V) if voltage(_, V).
    next trip(I, 1) if press(I), top(V), V > 0.5.
    limit(I, 5) if inverter(I, _), top(V), V < 2.
    limit(I, 0) if trip(I, 1).";
const LENGTH: f64 = 16.0;

fn latches() -> Stage {
    let mut stage = Stage::village("probe", LENGTH).attached(Attachment::Standard);
    stage.0.program = ProgramText { name: "latches.rules".into(), text: LATCHES.into() };
    stage
}

fn press(stage: Stage, inverter: &str, at: f64, lasting: f64) -> Stage {
    let (relation, row) = (|| "press".into(), || [("inverter".into(), inverter.into())].into());
    stage
        .ask(at, Request::Put { relation: relation(), row: row() })
        .ask(at + lasting, Request::Delete { relation: relation(), row: row() })
}

fn assert_tripped(stage: Stage, inverters: &[&str]) {
    for stage in stage.draws(3) {
        let outcome = Outcome::with_nothing_to_converge(&stage.0, Default::default());
        outcome.assert_all_saved();
        for inverter in inverters {
            let last = outcome.writes("limit", inverter).last().unwrap();
            assert_eq!(last.value.to_f64(), 0.0, "{inverter}, with seed {}", stage.0.seed);
        }
    }
}

#[test]
fn each_of_many_brief_facts_in_a_row_trips_its_latch() {
    let inverters = ["f1i0", "f1i1", "f1i2", "f1i3", "f2i0", "f2i1"];
    let each = (0..).map(|nth| 4.0 + f64::from(nth) * 0.3).zip(inverters);
    assert_tripped(each.fold(latches(), |stage, (at, inverter)| press(stage, inverter, at, 0.15)), &inverters);
}

#[test]
fn a_brief_fact_trips_its_latch_though_the_leader_dies() {
    let stage = press(press(latches(), "f1i0", 4.0, 9.0), "f1i2", 4.3, 0.2);
    assert_tripped(stage.fault(4.8, KILL, Who::Leader, LENGTH - 4.8), &["f1i0", "f1i2"]);
}

#[test]
fn a_brief_fact_trips_a_healthy_latch_though_another_gateway_is_dead() {
    assert_tripped(press(with_fault(latches(), 1.0, KILL, LENGTH - 1.0), "f2i0", 7.0, 0.5), &["f2i0"]);
}
