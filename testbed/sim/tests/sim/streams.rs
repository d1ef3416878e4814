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

/// Three facts a second are saved, from second 1 to second 13.
fn amid_saves() -> Stage {
    let size = Size { controllers: 14, inverters: Some(80), feeders: Some(4), largest: Some(24) };
    let program = ProgramText { name: "marked.rules".into(), text: MARKED.into() };
    let mut stage = Stage::on(generate(size, 7).unwrap(), program, 16.0).attached(Attachment::Standard);
    stage.0.trace = false;
    let put = |mark: u32| Request::Put { relation: "mark".into(), row: [("n".into(), mark.to_string())].into() };
    (0..36).fold(stage, |stage, mark| stage.ask(1.0 + f64::from(mark) / 3.0, put(mark)))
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
