//! What operators are told about programs that only the grid shows to be wrong or unwise.

use poletop_compiler::{Options, compile};
use poletop_language::check;

use crate::{case_grid, example, lakeshore, with_sheet};

const DECLARATIONS: &str = "\
table bus(id; controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
input voltage(bus; pu: number) at bus.
output limit(inverter; kw: number) at inverter.
";
const FAILSAFE: &str = "failsafe limit(I, 0) if inverter(I, _, _).\n";

fn messages(rules: &[&str]) -> String {
    let program = check("test.rules", &(DECLARATIONS.to_owned() + &rules.concat())).unwrap();
    compile(&program, &case_grid("curtail"), &Options::default()).map_or_else(|why| why, |it| it.warnings).to_string()
}

#[test]
fn faults_that_need_no_reading() {
    insta::assert_snapshot!(
        [
            "limit(I, 1 / (Rated - 5)) if inverter(I, _, Rated).",
            "limit(I, V * X) if inverter(I, B, Rated), voltage(B, V), X = sqrt(6 - Rated).",
            "all(sum X) if inverter(_, _, Rated), X = Rated * 10000000000.\nlimit(I, X) if inverter(I, _, _), all(X).",
        ]
        .map(|rule| messages(&[FAILSAFE, rule]))
        .concat()
    );
}

#[test]
fn a_fault_that_is_guarded_or_needs_a_reading_is_no_reason_to_refuse() {
    let guarded = "limit(I, X) if inverter(I, _, Rated), X = 1 / (Rated - 5), Rated != 5.\n";
    assert_eq!(messages(&[FAILSAFE, guarded, "limit(I, 1) if inverter(I, _, 5)."]), "");
    assert_eq!(messages(&[FAILSAFE, "limit(I, 1 / (Rated - 5)) if inverter(I, B, Rated), voltage(B, _)."]), "");
}

#[test]
fn fail_safes_that_miss_a_device_or_disagree() {
    let rule = "limit(I, Rated) if inverter(I, _, Rated).";
    let some = "failsafe limit(I, 1) if inverter(I, _, Rated), Rated > 5.\n";
    insta::assert_snapshot!(messages(&[some, rule]) + &messages(&[FAILSAFE, some, rule]));
}

#[test]
fn a_product_too_large_to_plan() {
    let rule = "limit(I, V) if inverter(I, B, _), voltage(B, V), inverter(_, _, J), inverter(_, _, K), \
                inverter(_, _, L), inverter(_, _, M), J + K + L + M < 0.";
    insta::assert_snapshot!(messages(&[FAILSAFE, rule]));
}

#[test]
fn a_live_input_that_makes_a_plan_too_large_is_named_with_the_remedy() {
    // Each feeder is tied to the next, so any bus could be on any of them.
    let grid = lakeshore(1000);
    let ties = (1..grid.sheets["feeder"].row_count()).map(|it| format!("t{it},f{it}b0,f{}b1,0\n", it + 1));
    let grid = with_sheet(grid, "switch", &format!("id,near,far,normal\n{}", ties.collect::<String>()));
    let with_facts = example("switching");
    assert!(compile(&with_facts, &grid, &Options::default()).is_ok());

    let live = with_facts.source.text.replace("fact position", "input position");
    let refusal = compile(&check("live.rules", &live).unwrap(), &grid, &Options::default()).err().unwrap().to_string();
    assert!(refusal.contains("`position` is a live input, and it decides the rows of `on`"), "{refusal}");
    assert!(refusal.contains("declare it as a `fact`") && !refusal.contains("share no variable"), "{refusal}");
}

#[test]
fn one_sensor_that_the_whole_grid_depends_on() {
    let rule = "limit(I, V + Own) if inverter(I, B, _), voltage(B, Own), voltage(\"f2b1\", V).";
    insta::assert_snapshot!(messages(&[FAILSAFE, rule]));
}

#[test]
fn devices_that_no_rule_can_reach() {
    let ahead = "ahead(I, sum Kw) if inverter(I, _, _), inverter(J, _, Kw), J < I.\n";
    let first_has_no_sum = "limit(I, V * Kw) if inverter(I, B, _), voltage(B, V), ahead(I, Kw).";
    let waits_for_a_fact = "fact cap(; kw: number) everywhere.\nlimit(I, Kw) if inverter(I, _, _), cap(Kw).";
    insta::assert_snapshot!(messages(&[FAILSAFE, ahead, first_has_no_sum]) + &messages(&[FAILSAFE, waits_for_a_fact]));
    assert_eq!(messages(&[FAILSAFE, "limit(I, 1) if inverter(I, B, _), voltage(B, V), V > 9."]), "");
    assert_eq!(messages(&[FAILSAFE]), "");
}
