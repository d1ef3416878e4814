//! An area returns from an outage, and has missed something that holds its inverters at 0.

use poletop_known::Issue;
use poletop_language::Number;
use poletop_record::Source;
use poletop_scenario::{ConditionsChange, Disk, Fault, Override, Request, Who};

use crate::field::{with_fault, with_fault_at};
use crate::moves::{edited, remodel};
use crate::outcome::Outcome;
use crate::stage::{CUT, KILL, Stage, named};

const PROGRAM: &str = "table bus(id; controller) at controller.
    table inverter(id; bus) at bus.
    fact tag(inverter) at inverter.
    schedule envelope(inverter; kw: 0..1000) at inverter.
    input voltage(bus; pu: number) at bus.
    output limit(inverter; kw: number) at inverter take min.
    failsafe limit(I, 0) if inverter(I, _).
    limit(I, Kw) if inverter(I, B), voltage(B, _), envelope(I, Kw).
    limit(I, 0) if tag(I).";
const AREA: [&str; 10] = ["s1a", "s1b", "p1", "p2", "p3", "p4", "p5", "p6", "p10", "p11"];
/// The outage begins, the change is saved, and the first links are back.
const TIMES: [f64; 3] = [2.0, 9.0, 12.0];

/// It has each inverter at 9 kW.
fn stage(length: f64) -> Stage {
    let mut stage = Stage::village("exports", length);
    stage.0.program.text = PROGRAM.into();
    stage.schedule(0.2, &[(0, 59, "9")])
}

fn tag(stage: Stage) -> Stage {
    stage.ask(TIMES[1], Request::Put { relation: "tag".into(), row: [("inverter".into(), "f1i1".into())].into() })
}

fn stop(stage: Stage) -> Stage {
    stage.impose(TIMES[1], Override { name: "crew".into(), on: vec!["bus/f1b5".into()], ..Override::stop() })
}

fn envelope(stage: Stage) -> Stage {
    stage.schedule(TIMES[1], &[(0, 59, "0")])
}

#[track_caller]
fn assert_never_raised(outcome: &Outcome) {
    let (seed, writes) = (outcome.record.run.seed, Vec::from_iter(outcome.writes("limit", "f1i1")));
    let raised = writes.iter().find(|it| outcome.seconds(it.at) > TIMES[1] && it.value > Number::ZERO);
    assert!(raised.is_none(), "seed {seed}: it was raised: {raised:?}");
    let last = outcome.record.plant.writes["limit"]["f1i1"].last().unwrap();
    assert_eq!(last.source, Source::Rule, "seed {seed}: it never returned");
}

/// Each draw has another fault, another order and spacing of the returns, and other delays.
fn return_in_many_ways(change: impl Fn(Stage) -> Stage) {
    let draws = std::env::var("POLETOP_TEST_DRAWS").map_or(4, |it| it.parse().unwrap());
    let [began, _, first_return] = TIMES;
    for stage in change(stage(24.0)).draws(draws) {
        let mut random = fastrand::Rng::with_seed(stage.0.seed);
        let faults = [CUT, KILL, Fault::Pause, Fault::Kill { disk: Disk::Old }, Fault::Kill { disk: Disk::Empty }];
        let fault = faults[stage.0.seed as usize % faults.len()];
        let [depots, poles, gateway] = [(); 3].map(|()| first_return - began + 6.0 * random.f64().powi(3));
        let [extra_delay_ms, jitter_ms] = [400.0, 200.0].map(|most| Some(most * random.f64().powi(2)));
        let slow = Fault::Links(ConditionsChange { extra_delay_ms, jitter_ms, ..Default::default() });
        let stage = stage.fault(began, fault, named(&AREA[..2]), depots).fault(began, fault, named(&AREA[2..]), poles);
        assert_never_raised(&with_fault(stage.fault(first_return, slow, Who::All, 8.0), began, CUT, gateway).play());
    }
}

fn then_a_lift(change: fn(Stage) -> Stage) -> impl Fn(Stage) -> Stage {
    move |stage| change(stage.impose(1.0, Override::stop())).lift(TIMES[1] + 2.0, "stop")
}

#[test]
fn an_area_that_returns_raises_nothing_under_a_tag() {
    return_in_many_ways(tag);
}

#[test]
fn an_area_that_returns_raises_nothing_under_an_override() {
    return_in_many_ways(stop);
}

#[test]
fn an_area_that_returns_raises_nothing_under_a_new_envelope() {
    return_in_many_ways(envelope);
}

/// Any one inverter of the feeder that has its old envelope raises them all.
fn shared_envelope(mut stage: Stage) -> Stage {
    let shared = "limit(I, Kw) if on(I, F), most(F, Kw).
        on(I, F) if inverter(I, B), bus(B, F, _).
        most(F, max Kw) if on(I, F), envelope(I, Kw).";
    let own = PROGRAM.lines().find(|line| line.contains("envelope(I")).unwrap();
    stage.0.program.text = PROGRAM.replace(own, shared).replace("bus(id; ", "bus(id; feeder: text, ");
    envelope(stage)
}

/// One of those cannot hear for 3 s, just as its new envelope is saved.
fn with_a_late_envelope() -> Stage {
    with_fault_at("f1b6", shared_envelope(stage(18.0)), TIMES[1], Fault::Deafness, 3.0)
}

#[test]
fn an_area_that_returns_raises_nothing_under_another_gateways_new_envelope() {
    assert_never_raised(&with_fault(with_a_late_envelope(), TIMES[0], CUT, TIMES[1] - TIMES[0] + 0.5).play());
    return_in_many_ways(shared_envelope);
}

#[test]
fn a_lift_does_not_overtake_another_gateways_new_envelope() {
    assert_never_raised(&with_a_late_envelope().impose(1.0, Override::stop()).lift(TIMES[1] + 0.5, "stop").play());
}

#[test]
fn a_lift_overtakes_nothing_in_an_area_that_returns() {
    for change in [tag, stop, envelope] {
        return_in_many_ways(then_a_lift(change));
    }
}

/// The rules hold f1i1 at 0 until its bus is moved to a feeder where a crew does.
fn joining_a_crews_feeder() -> Stage {
    let mut stage = stage(16.0);
    stage.0.program.text = PROGRAM.replace("bus(id; ", "bus(id; feeder, ")
        + "table feeder(id; controller) at controller.
        limit(I, 0) if inverter(I, B), bus(B, \"f1\", _).";
    let moved = edited(&stage.0.grid, "bus", "f1b5,f1,", "f1b5,f2,");
    let stage = stage.impose(1.0, Override { name: "crew".into(), on: vec!["feeder/f2".into()], ..Override::stop() });
    remodel(stage, TIMES[1], moved)
}

#[test]
fn a_bus_that_joins_overrides_takes_no_at_least_before_the_at_most() {
    let floor = |stage: Stage, n| stage.impose(2.0, at_least_5(&format!("floor-{n}"), "feeder/f2"));
    for stage in (0..12).fold(joining_a_crews_feeder(), floor).draws(2) {
        assert_never_raised(&stage.play());
    }
}

#[test]
fn a_bus_that_joins_an_override_is_not_raised_by_the_plan_that_moves_it() {
    let stage = joining_a_crews_feeder();
    for leader_dies_after in [None, Some(0.1), Some(0.15), Some(0.2), Some(0.25), Some(0.3)] {
        let kill = |stage: Stage, after| stage.fault(TIMES[1] + after, KILL, Who::Leader, 3.0);
        assert_never_raised(&leader_dies_after.into_iter().fold(Stage(stage.0.clone()), kill).play());
    }
}

fn at_least_5(name: &str, row: &str) -> Override {
    let mut floor = Override { name: name.into(), on: vec![row.into()], ..Override::stop() };
    (floor.allowed.at_least, floor.allowed.at_most) = (Some(Number::from_f64(5.0)), None);
    floor
}

#[test]
fn hosts_that_have_an_at_least_back_from_a_gateway_give_it_to_one_that_has_lost_its_disk() {
    let stage = envelope(stage(24.0)).impose(1.0, at_least_5("floor", "bus/f1b5")).fault(10.0, KILL, named(&AREA), 0.5);
    let outcome =
        with_fault(stage.fault(10.0, CUT, named(&AREA), 5.0), 17.0, Fault::Kill { disk: Disk::Empty }, 0.5).play();
    let last = outcome.record.plant.writes["limit"]["f1i1"].last().unwrap();
    assert_eq!((last.value.to_f64(), last.source), (5.0, Source::Rule));
}

/// The area's own links are back so many seconds before its way to the leader.
fn with_a_late_uplink(late_by: f64) -> Stage {
    let [began, _, back] = TIMES;
    let stage = tag(stage(back + late_by + 3.0)).fault(began, CUT, named(&AREA), back - began + late_by);
    with_fault(stage, began, CUT, back - began)
}

#[test]
fn an_area_that_returns_before_its_uplink_waits_for_that() {
    assert_never_raised(&with_a_late_uplink(12.0).play());
}

/// The area waits 15 s of the 20 for its uplink, and then runs by what it has. Only that is the known issue.
#[test]
fn known_issue_an_island_obeys_a_tag_that_it_cannot_hear_of() {
    let uplink_returns = TIMES[2] + 20.0;
    // A depot polls every 2 s, and the slice has one round of 0.5 s in which to come.
    let due = uplink_returns + 2.5;
    let draws = with_a_late_uplink(20.0).draws(6).map(|stage| {
        let (seed, outcome) = (stage.0.seed, stage.play());
        let writes = outcome.writes("limit", "f1i1").map(|it| (outcome.seconds(it.at), it.value));
        let writes = Vec::from_iter(writes.filter(|&(at, _)| at > TIMES[1]));
        let ends = writes.iter().skip(1).map(|&(at, _)| at).chain([outcome.seconds(outcome.record.run.end)]);
        let raised = writes.iter().zip(ends).filter(|((_, value), _)| *value > Number::ZERO);
        let spans = Vec::from_iter(raised.map(|(&(began, _), ended)| (began, ended)));
        assert!(spans.iter().all(|&(_, ended)| ended <= due), "seed {seed}: it was raised for {spans:?}");
        spans.iter().map(|&(began, ended)| (ended.min(uplink_returns) - began).max(0.0)).sum()
    });
    let longest = draws.fold(0.0, f64::max);
    Issue { measure: "seconds for which it is raised with no uplink", right: 0.0, worst: 5.0 }.is(longest);
}
