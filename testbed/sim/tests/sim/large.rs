//! What only a large grid meets. A sheet that no rule reads stands in for its size.

use std::num::NonZeroUsize;
use std::time::Duration;

use poletop_language::{Grid, Number};
use poletop_record::Answer;
use poletop_scenario::{START_LIMIT, Scenario};
use poletop_sim::{Options, simulate};

use crate::areas;
use crate::outcome::Outcome;
use crate::stage::{Stage, example};

fn add_sheet(scenario: &mut Scenario, name: &str, text: String) {
    scenario.grid.sheets.extend(Grid::parse([(name.to_owned(), text)]).unwrap().sheets);
}

#[test]
fn a_leader_is_charged_for_compressing_a_large_grid_model_unless_keepers_work_for_free() {
    let Stage(mut scenario) = Stage::village("curtail", 0.1);
    add_sheet(&mut scenario, "notes", "text\n".to_owned() + &("x".repeat(9_999) + "\n").repeat(1_000));
    let [charged, free] = [false, true].map(|keepers_work_for_free| {
        let record = simulate(&scenario, Options { keepers_work_for_free, ..Options::default() }).unwrap();
        assert!(record.run.all_controlled);
        record.operator[0].answered
    });
    assert!(charged > free + Duration::from_millis(300), "saved at {charged}, and at {free} for free");
}

fn enlarged(Stage(mut scenario): Stage, rows: usize) -> Scenario {
    let idle = String::from_iter((0..1_000).map(|number| format!("idle{number},spare{},pole,\n", number / 50)));
    let controllers = scenario.grid.sheets["controller"].source().text.clone() + &idle;
    add_sheet(&mut scenario, "controller", controllers);
    add_sheet(&mut scenario, "notes", "n\n".to_owned() + &"0\n".repeat(rows));
    scenario
}

#[test]
fn second_0_waits_for_a_large_grid_that_is_slow_to_start() {
    // It takes 21 s or more to compile.
    let scenario = enlarged(Stage::village("curtail", 0.1), 2_600_000);
    let record = simulate(&scenario, Options::default()).unwrap();
    assert!(matches!(record.operator[0].answer, Answer::Saved(_)));
    assert!(record.run.all_controlled && record.run.zero > START_LIMIT.into(), "second 0 was at {}", record.run.zero);
}

#[test]
fn a_fact_for_one_feeder_of_a_large_grid_is_not_charged_as_a_whole_compile() {
    // That takes 2.4 s or more.
    let scenario = enlarged(Stage::village("curtail", 4.0).put_ceiling(0.0, 1.04), 300_000);
    let record = simulate(&scenario, Options::default()).unwrap();
    let fact = &record.operator[1];
    assert!(matches!(fact.answer, Answer::Saved(_)) && fact.answered - fact.sent < Duration::from_secs(2), "{fact:?}");
}

#[test]
fn with_traces_of_only_some_areas_those_get_every_check_and_the_rest_all_that_need_none() {
    let options = Options { trace_every: NonZeroUsize::new(2), gateways_last: true, ..Options::default() };
    let Outcome { mut record, verdict, .. } = Stage::on(areas::grid(), example("curtail"), 1.0).play_with(options);
    assert!((1..record.plant.field.areas.len()).contains(&record.plant.traces.len()));
    assert!(verdict.checked.phantom > 0 && verdict.checked.convergence == 600, "{verdict}");
    let (saved, written) = (record.operator[0].answered, record.plant.writes["limit"].values().flatten());
    assert!(written.map(|write| write.at).all(|at| at > saved));

    let writes = record.plant.writes.get_mut("limit").unwrap().values_mut();
    writes.for_each(|writes| writes.last_mut().unwrap().value = Number::from_f64(0.123));
    let wrong = poletop_verify::verify(&record).violations;
    assert!(wrong.convergence == 600 && (1..600).contains(&wrong.phantom), "{wrong:?}");
}
