//! Lateness adds no traffic, so a queue that has filled empties again.

use std::ops::Range;

use poletop_lakeshore::{Size, generate};
use poletop_language::Attachment;
use poletop_record::{Report, Source, Write};
use poletop_scenario::{ConditionsChange, Fault, Happening, PlantEvent, ProgramText, Who};
use poletop_sim::Options;

use crate::outcome::Outcome;
use crate::stage::{Stage, example, seconds};
use crate::still::with_links_to_gateways;

/// With 24 controllers it has 241 gateways, and sends about 1,400 datagrams a second.
pub fn calm(controllers: usize, length: f64) -> Stage {
    let mut stage = Stage::on(generate(Size::of(controllers), 7).unwrap(), example("curtail"), length);
    (stage.0.sun, stage.0.trace) = (0.3, false);
    stage.0.add(seconds(0.0), Happening::Plant(PlantEvent::Freeze { lasting: None }));
    stage.attached(Attachment::Standard)
}

fn next() -> ProgramText {
    ProgramText { name: "next.rules".into(), text: example("curtail").text.replace("0.003", "0.004") }
}

fn on_one_machine(stage: Stage) -> Outcome {
    let outcome = Outcome::with(&stage.0, Options { datagrams_per_s: Some(10_000), ..Options::default() });
    assert!(outcome.record.run.all_controlled, "seed {}: the start never ended", stage.0.seed);
    outcome
}

fn failsafes_after(outcome: &Outcome, time: f64) -> usize {
    let writes = outcome.record.plant.writes["limit"].values().flatten();
    writes.filter(|write| write.source != Source::Rule && outcome.seconds(write.at) > time).count()
}

pub fn packets(Outcome { record, .. }: &Outcome, span: Range<usize>) -> u32 {
    Report::new(record, Default::default(), Default::default()).controller.packets_by_second[span].iter().sum()
}

#[test]
fn a_deploy_on_a_machine_that_is_short_of_time_costs_no_failsafe() {
    for outcome in calm(24, 18.0).deploy(8.0, next()).draws(3).map(on_one_machine) {
        outcome.assert_all_saved();
        assert_eq!(failsafes_after(&outcome, 7.0), 0, "seed {}", outcome.record.run.seed);
    }
}

/// The grid has 600 gateways, and sends about 3,500 datagrams a second.
#[test]
fn a_deploy_on_a_machine_with_room_for_under_four_times_the_calm_traffic_costs_no_failsafe() {
    for Stage(scenario) in calm(60, 16.0).deploy(8.0, next()).draws(2) {
        let machine = Options { datagrams_per_s: Some(12_000), unlimited_for: seconds(6.0), ..Options::default() };
        let outcome = Outcome::with(&scenario, machine);
        outcome.assert_all_saved();
        assert_eq!(failsafes_after(&outcome, 7.0), 0, "seed {}", scenario.seed);
    }
}

#[test]
fn control_and_the_usual_traffic_are_back_five_seconds_after_every_link_has_been_slow() {
    let slow = ConditionsChange { delay_ms: Some(700.0), ..Default::default() };
    let stage =
        with_links_to_gateways(calm(24, 20.0), 8.0, slow, &[], 3.0).fault(8.0, Fault::Links(slow), Who::All, 3.0);
    for outcome in stage.draws(3).map(on_one_machine) {
        let (seed, before, after) = (outcome.record.run.seed, packets(&outcome, 4..6), packets(&outcome, 16..18));
        assert_eq!(failsafes_after(&outcome, 16.0), 0, "seed {seed}");
        assert!(after < before * 3 / 2, "seed {seed}: {after} packets, against {before}");
    }
}

/// Every lease ends in the pause, and every gateway then asks every host.
#[test]
fn overload_ends_by_itself_on_a_machine_with_room_for_three_times_the_calm_traffic() {
    for Stage(scenario) in calm(24, 22.0).fault(6.0, Fault::Pause, Who::All, 3.0).draws(2) {
        let machine = Options { datagrams_per_s: Some(3_500), unlimited_for: seconds(6.0), ..Options::default() };
        let record = crate::outcome::simulate(&scenario, machine).unwrap();
        let is_back = |write: &Write| write.source == Source::Rule && write.at < record.run.zero + seconds(19.0);
        let late = record.plant.writes["limit"].values().filter(|writes| !writes.last().is_some_and(is_back));
        assert_eq!(late.count(), 0, "seed {}", scenario.seed);
    }
}

/// The grid sends about 12,000 datagrams a second. If all its areas began together, this machine would collapse.
#[test]
fn the_areas_of_a_large_grid_begin_a_change_in_turn() {
    let machine = Options { datagrams_per_s: Some(28_000), unlimited_for: seconds(7.0), ..Options::default() };
    let record = crate::outcome::simulate(&calm(200, 11.0).deploy(7.0, next()).0, machine).unwrap();
    assert_eq!(record.plant.totals.failsafe_inverter_s, 0.0);
    assert!(record.plant.writes["limit"].values().all(|writes| writes.last().unwrap().revision.0 == 2));
}

#[test]
fn turns_are_short_where_there_is_room() {
    let record = crate::outcome::simulate(&calm(200, 3.5).deploy(0.5, next()).0, Options::default()).unwrap();
    let switch = |writes: &Vec<Write>| writes.iter().find(|write| write.revision.0 == 2).expect("it is in force").at;
    let mut switched = Vec::from_iter(record.plant.writes["limit"].values().map(switch));
    switched.sort();
    let most = switched[switched.len() * 95 / 100] - switched[0];
    assert!(most < seconds(0.9), "95% of the grid switched within {most:?}");
}
