//! What only a large grid meets. A sheet that no rule reads stands in for its size.

use std::time::Duration;

use poletop_language::Grid;
use poletop_record::Answer;
use poletop_scenario::{START_LIMIT, Scenario};
use poletop_sim::{Options, simulate};

use crate::stage::Stage;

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

#[test]
fn second_0_waits_for_a_large_grid_that_is_slow_to_start() {
    let Stage(mut scenario) = Stage::village("curtail", 0.1);
    let idle = String::from_iter((0..1_000).map(|number| format!("idle{number},spare{},pole,\n", number / 50)));
    let controllers = scenario.grid.sheets["controller"].source().text.clone() + &idle;
    add_sheet(&mut scenario, "controller", controllers);
    // It takes 21 s or more to compile.
    add_sheet(&mut scenario, "notes", "n\n".to_owned() + &"0\n".repeat(2_600_000));
    let record = simulate(&scenario, Options::default()).unwrap();
    assert!(matches!(record.operator[0].answer, Answer::Saved(_)));
    assert!(record.run.all_controlled && record.run.zero > START_LIMIT.into(), "second 0 was at {}", record.run.zero);
}
