//! Under a long lease a gateway is given up neither too soon nor too late.

use poletop_language::Attachment;
use poletop_record::Source;
use poletop_scenario::{Request, Who, cells};

use crate::field::{with_fault, with_fault_at};
use crate::half_delivered::with_grid;
use crate::outcome::Outcome;
use crate::stage::{CUT, KILL, Stage, named};
use crate::states::{cuts, swell, village};

/// Every voltage is `optional`.
fn tolerant(rules: &str, length: f64) -> Stage {
    let mut stage = village(&format!("lease 60 s. {rules}"), length).attached(Attachment::Standard);
    stage.0.program.text = stage.0.program.text.replace("pu: number) at bus.", "pu: number) at bus optional.");
    stage
}

/// The bus f1b5 has its feeder cut throughout. Its gateway is cut off from second 1.5 to 10.5.
fn with_an_outage() -> Stage {
    let rules = "fact ceiling(; pu: number) everywhere.
        high(F) if voltage(B, V), bus(B, F, _), V > 1.2.
        high(F) if voltage(B, V), bus(B, F, _), ceiling(Top), V > Top.
        limit(I, 5) if inverter(I, _).
        limit(I, 0) if inverter(I, B), bus(B, F, _), high(F).";
    let mut stage = tolerant(rules, 13.0);
    swell(&mut stage, 0.5, 20.0);
    with_fault(stage, 1.5, CUT, 9.0)
}

/// A new plan may have no use for the dark gateway's frame. The others then have their fail-safe of 1 until that gateway is back.
#[track_caller]
fn assert_the_cut_holds(stage: Stage) {
    let outcome = Outcome::but_for_bystanders(&stage.0);
    for inverter in outcome.inverters("feeder", "f1").into_iter().filter(|it| it.starts_with("f1")) {
        let mut writes = outcome.writes("limit", inverter).filter(|it| outcome.seconds(it.at) > 1.5);
        assert_eq!(writes.find(|it| it.value.to_f64() > 1.0), None, "{inverter}");
        assert_eq!(outcome.writes("limit", inverter).last().unwrap().value.to_f64(), 0.0, "{inverter}");
    }
}

#[test]
fn a_fact_during_a_short_outage_lifts_no_cut() {
    let put = Request::Put { relation: "ceiling".into(), row: [("pu".into(), "1.19".into())].into() };
    assert_the_cut_holds(with_an_outage().ask(2.0, put));
}

#[test]
fn a_switching_during_a_short_outage_lifts_no_cut() {
    let program = with_an_outage().0.program;
    for (from, to) in [("f1b23,f1,p6", "f1b23,f4,p6"), ("f2b8,f2,p8", "f2b8,f1,p6")] {
        assert_the_cut_holds(with_grid(with_an_outage(), program.clone(), "bus", from, to));
    }
}

#[test]
fn no_restart_of_its_hosts_during_a_short_outage_lifts_a_cut() {
    let hosts = with_an_outage().hosts_of("bus/f1b5");
    for who in [named(&hosts[..1]), named(&hosts), Who::All] {
        assert_the_cut_holds(with_an_outage().fault(2.5, KILL, who, 0.2));
    }
}

/// Its last jump was after the outage began, so it cannot act until the dark gateway's frame is set aside.
#[test]
fn a_state_that_awaits_younger_readings_is_not_reset_for_want_of_a_gateway() {
    let rules = "fact press(; on: 0..1) everywhere.
        state latch(inverter; on: 0..1 starts 0) at inverter.
        next latch(I, 1) if hot(I), press(1). next latch(I, 0) if inverter(I, _), not hot(I).
        limit(I, 5 - 5 * On) if latch(I, On).";
    let mut stage = tolerant(rules, 14.0);
    swell(&mut stage, 1.0, 20.0);
    let put = Request::Put { relation: "press".into(), row: [("on".into(), "1".into())].into() };
    let outcome =
        Outcome::with_nothing_to_converge(&with_fault(stage.ask(2.0, put), 3.0, CUT, 9.0).0, Default::default());
    for inverter in outcome.inverters("feeder", "f1") {
        let limits = Vec::from_iter(outcome.writes("limit", inverter).map(|it| it.value.to_f64()));
        let cut = limits.iter().position(|&it| it == 0.0).unwrap();
        assert!(limits[cut..].iter().all(|&it| it < 5.0), "{inverter}: {limits:?}");
    }
}

#[test]
fn a_deploy_beside_a_dark_gateway_keeps_no_latch_from_tripping() {
    let rules = |top| {
        format!(
            "state trip(inverter; on: 0..1 starts 0) at inverter.
            high(F) if voltage(B, V), bus(B, F, _), V > {top}.
            next trip(I, 1) if inverter(I, B), bus(B, F, _), high(F).
            limit(I, 5) if inverter(I, _). limit(I, 0) if trip(I, 1)."
        )
    };
    let mut stage = tolerant(&rules(1.2), 12.0).deploy(3.0, tolerant(&rules(1.21), 0.0).0.program);
    swell(&mut stage, 9.0, 3.0);
    let outcome = Outcome::but_for_bystanders(&with_fault_at("f1b2", stage, 1.0, CUT, 11.0).0);
    assert!(matches!(cuts(&outcome, "f1i1")[..], [9.0..10.0]), "{:?}", cuts(&outcome, "f1i1"));
}

/// Every other second a gateway is heard for the last time. Long after the first is given up, others lose their links in turn.
#[test]
fn under_a_total_the_healthy_keep_a_quarter_of_their_leases_however_many_gateways_die() {
    let rules = "top(max V) if voltage(_, V). limit(I, 5) if inverter(I, _), top(V), V < 1.5.";
    let mut stage = tolerant(rules, 80.0);
    let grid = stage.0.grid.clone();
    let buses = cells(&grid, "bus", ["id", "feeder"]);
    for (turn, [bus, _]) in (0..).zip(buses.iter().filter(|[_, feeder]| *feeder == "f1")) {
        stage = with_fault_at(bus, stage, 0.5, KILL, 1.0 + 2.0 * f64::from(turn));
        stage = with_fault_at(bus, stage, 3.0 + 2.0 * f64::from(turn), KILL, 100.0);
    }
    for (turn, [bus, _]) in (0..).zip(buses.iter().filter(|[_, feeder]| *feeder == "f2")) {
        stage = with_fault_at(bus, stage, 58.0 + 0.7 * f64::from(turn), CUT, 14.0);
    }
    let outcome = Outcome::with_nothing_to_converge(&stage.0, Default::default());
    for inverter in outcome.inverters("feeder", "f2") {
        let mut writes = outcome.writes("limit", inverter).filter(|it| outcome.seconds(it.at) > 0.0);
        assert_eq!(writes.find(|it| it.source != Source::Rule), None, "{inverter}");
    }
}
