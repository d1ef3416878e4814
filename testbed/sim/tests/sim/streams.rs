//! A stream of saves costs a few plans' traffic, and one slow link in its midst costs nobody else a fail-safe.

use poletop_lakeshore::{Size, generate};
use poletop_language::Attachment;
use poletop_scenario::{ConditionsChange, Fault, Happening, PlantEvent, ProgramText, Request, cells};

use crate::outcome::Outcome;
use crate::stage::{Stage, named, seconds};
use crate::still::with_links_to_gateways;
use crate::storms::packets;

/// The whole grid is one scope, so each `mark` is a new plan for every gateway.
const MARKED: &str = "
    table feeder(id; controller) at controller.
    table bus(id; feeder, controller) at controller.
    table inverter(id; bus) at bus.
    fact mark(; n: number) everywhere.
    input voltage(bus; pu: number) at bus.
    input power(inverter; kw: number) at inverter optional.
    output limit(inverter; kw: number) at inverter.
    failsafe limit(I, 1.5) if inverter(I, _).
    marked(N) if mark(N).
    marked(0) if not mark(_).
    peak(F, max V) if voltage(B, V), bus(B, F, _).
    fleet(count) if power(_, _).
    limit(I, V + Count + N) if peak(F, V), fleet(Count), marked(N), bus(B, F, _), inverter(I, B).";

fn marked(length: f64) -> Stage {
    let size = Size { controllers: 14, inverters: Some(80), feeders: Some(4), largest: Some(24) };
    let program = ProgramText { name: "marked.rules".into(), text: MARKED.into() };
    let mut stage = Stage::on(generate(size, 7).unwrap(), program, length).attached(Attachment::Standard);
    stage.0.trace = false;
    stage
}

fn put(mark: u32) -> Request {
    Request::Put { relation: "mark".into(), row: [("n".into(), mark.to_string())].into() }
}

/// Three facts a second are saved, from second 1 to second 13.
fn amid_saves() -> Stage {
    (0..36).fold(marked(16.0), |stage, mark| stage.ask(1.0 + f64::from(mark) / 3.0, put(mark)))
}

fn play(stage: Stage) -> Outcome {
    Outcome::with_nothing_to_converge(&stage.0, Default::default())
}

fn slower_by(millis: f64) -> ConditionsChange {
    ConditionsChange { extra_delay_ms: Some(millis), ..Default::default() }
}

#[test]
fn three_saves_a_second_take_under_nine_times_the_usual_packets() {
    let mut without = amid_saves();
    without.0.events.clear();
    let [usual, busy] =
        [without, amid_saves()].map(|it| it.draws(3).map(|stage| packets(&play(stage), 5..11)).sum::<u32>());
    assert!(busy < usual * 9, "{busy} packets, against {usual}");
}

/// Each order is put and then deleted, in the midst of other saves for its site.
#[test]
fn a_brief_fact_amid_saves_comes_into_force() {
    let mut stage = amid_saves();
    let rules = "fact order(inverter) at inverter.
        output bell(inverter; n: number) at inverter.
        failsafe bell(I, 0) if inverter(I, _).
        bell(I, 1) if order(I), power(I, _).
        bell(I, 2) if not order(I), power(I, _).";
    stage.0.program.text = format!("{MARKED}\n{rules}");
    let orders = [("f1i1", 2.1, 0.3), ("f1i2", 4.4, 0.4), ("f2i1", 6.7, 0.6), ("f1i1", 9.0, 0.3), ("f2i2", 11.2, 0.3)];
    for (inverter, at, lasting) in orders {
        let (relation, row) = (|| "order".into(), || [("inverter".into(), inverter.into())].into());
        stage = stage.ask(at, Request::Put { relation: relation(), row: row() });
        stage = stage.ask(at + lasting, Request::Delete { relation: relation(), row: row() });
    }
    for outcome in stage.draws(3).map(play) {
        for (inverter, at, _) in orders {
            let mut rings = outcome.writes("bell", inverter).filter(|write| write.value.to_f64() == 1.0);
            assert!(rings.any(|write| (at..at + 5.0).contains(&outcome.seconds(write.at))), "{inverter}, at {at} s");
        }
    }
}

#[test]
fn a_pole_whose_link_is_slow_amid_saves_costs_no_failsafe() {
    let pole = amid_saves().hosts_of("bus/f1b1").remove(0);
    for slow in [500.0, 900.0, 3_000.0].map(slower_by) {
        let stage = with_links_to_gateways(amid_saves(), 3.0, slow, &[&pole], 8.0);
        play(stage.fault(3.0, Fault::Links(slow), named(&[&pole]), 8.0)).assert_no_failsafe();
    }
}

/// How many inverters of other feeders fail safe, while a gateway of f1 and one of f2 are this slow each way.
fn bystanders_in_failsafe(mut stage: Stage, millis: f64) -> usize {
    let first_of = |feeder| cells(&stage.0.grid, "bus", ["id", "feeder"]).into_iter().rfind(|it| it[1] == feeder);
    let buses = ["f1", "f2"].map(|feeder| first_of(feeder).unwrap()[0].to_owned()).into();
    let (fault, lasting) = (Fault::Links(slower_by(millis)), Some(seconds(5.0)));
    stage.0.add(seconds(3.0), Happening::Plant(PlantEvent::Field { buses, controllers: Vec::new(), fault, lasting }));
    let outcome = play(stage);
    let own = ["f1", "f2"].map(|feeder| outcome.inverters("feeder", feeder)).concat();
    outcome.failsafes().into_iter().filter(|(inverter, _)| !own.contains(inverter)).count()
}

#[test]
fn gateways_whose_links_are_slow_amid_saves_cost_other_feeders_no_failsafe() {
    for millis in [250.0, 500.0, 650.0, 900.0, 3_000.0] {
        amid_saves().draws(2).for_each(|stage| assert_eq!(bystanders_in_failsafe(stage, millis), 0, "{millis} ms"));
    }
}
