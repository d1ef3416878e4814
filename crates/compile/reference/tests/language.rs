//! The corners of the language's definition that the cases do not reach, each worked out by hand.

use poletop_language::{Diagnostics, Fault, Grid, Model, Number, Program, Readings, Value};
use poletop_reference::{Explanation, Reference, Run, Source};

const DECLARATIONS: &str = "
    table bus(id; controller, zone: text, size: number) at controller.
    input must(bus; x: number) at bus.
    input may(bus; x: number) at bus optional.
    output out(bus; x: number) at bus.
    failsafe out(B, -1) if bus(B, _, _, _).
";

/// Buses `a` and `b` are in the north, and `c` is in the south. Readings are for those three, with `-` for none.
fn run<T>(rules: &str, must: &str, may: &str, look: impl Fn(&Program, &Run) -> T) -> Result<T, Diagnostics> {
    let sheet = |values: &str| {
        let rows = ["a", "b", "c"].into_iter().zip(values.split(' ')).filter(|(_, value)| *value != "-");
        rows.fold("bus,x\n".to_string(), |text, (bus, value)| format!("{text}{bus},{value}\n"))
    };
    let program = poletop_language::check("test.rules", &format!("{DECLARATIONS}{rules}"))?;
    let grid = Grid::parse([
        ("controller".into(), "id,substation,kind\nk,s,pole\n".into()),
        ("bus".into(), "id,controller,zone,size\na,k,north,1\nb,k,north,2\nc,k,south,0\n".into()),
    ])?;
    let model = Model::bind(&program, &grid)?;
    let files = Grid::parse([("must".into(), sheet(must)), ("may".into(), sheet(may))])?;
    let readings = Readings::bind(&program, &model, &files)?;
    Ok(look(&program, &Reference::prepare(&program, &model)?.evaluate(&readings)))
}

/// `expected` has `-` for a fail-safe.
#[track_caller]
fn gives(rules: &str, must: &str, may: &str, expected: &str) {
    let computed =
        |_: &Program, run: &Run| run.setpoints().map(|it| (it.source == Source::Rule).then_some(it.value)).collect();
    let expected: Vec<Option<Number>> = expected.split(' ').map(|value| value.parse().ok()).collect();
    assert_eq!(run::<Vec<_>>(rules, must, may, computed).unwrap(), expected);
}

#[track_caller]
fn refused(rules: &str, reason: &str) {
    let message = run(rules, "1 1 1", "1 1 1", |_, _| ()).unwrap_err().to_string();
    assert!(message.contains(reason), "{message}");
}

#[test]
fn with_no_take_a_candidate_that_needs_no_reading_bounds_no_failsafe() {
    let rules = "out(B, -5) if bus(B, _, _, _). out(B, -5) if must(B, _).";
    let values = |_: &Program, run: &Run| Vec::from_iter(run.setpoints().map(|it| it.value.to_f64()));
    assert_eq!(run(rules, "- 1 1", "- - -", values).unwrap(), [-1.0, -5.0, -5.0]);
    assert_eq!(run(&rules.replace("-5", "5"), "- 1 1", "- - -", values).unwrap(), [-1.0, 5.0, 5.0]);
}

#[test]
fn a_missing_reading_reaches_only_what_could_depend_on_it() {
    let rules = "top(Z, max X) if must(B, X), bus(B, _, Z, _). out(B, X) if top(Z, X), bus(B, _, Z, _).";
    gives(rules, "- 5 7", "- - -", "- - 7");
    gives(&rules.replace("must", "may"), "1 1 1", "- 5 7", "5 5 7");
}

#[test]
fn marks_pass_through_negation_by_its_structural_columns() {
    let hot = "hot(Z, X) if must(B, X), bus(B, _, Z, _).";
    gives(&format!("{hot} out(B, 1) if bus(B, _, Z, _), not hot(Z, 9)."), "- 1 1", "- - -", "- - 1");
    gives(&format!("{hot} out(B, 1) if bus(B, _, _, _), not hot(_, 9)."), "- 1 1", "- - -", "- - -");
}

#[test]
fn a_measured_variable_in_a_negated_atom_matches_anything() {
    let rules = "sized(S) if must(B, _), bus(B, _, _, S). out(B, 1) if may(B, X), not sized(X).";
    gives(rules, "1 1 1", "5 2 5", "1 - 1");
    gives(rules, "- 1 1", "5 5 5", "- - -");
}

#[test]
fn a_structural_comparison_narrows_the_skeleton_and_a_measured_one_does_not() {
    let rules = "t(sum X) if must(B, X), bus(B, _, _, S), S > 0. out(B, X) if t(X), bus(B, _, _, _).";
    gives(rules, "1 1 -", "- - -", "2 2 2");
    gives(&rules.replace("S > 0", "S + X > X"), "1 1 -", "- - -", "- - -");
}

#[test]
fn a_binding_faults_only_if_all_that_can_be_computed_holds() {
    let otherwise = "out(B, 7) if must(B, 0).";
    gives(&format!("{otherwise} out(B, Y) if must(B, X), Y = 6 / X, X > 0."), "0 2 3", "- - -", "7 3 2");
    gives(&format!("{otherwise} out(B, Y) if must(B, X), Y = 6 / X, Y > 0."), "0 2 3", "- - -", "- 3 2");
    gives("out(B, 1) if must(B, X), Unused = sqrt(X).", "-1 0 1", "- - -", "- 1 1");
    gives("out(B, 1) if must(B, X), Y = 1 / X, not may(B, Y). out(B, 1) if must(B, _).", "0 1 1", "- - -", "- 1 1");
}

#[test]
fn a_fault_marks_its_group_though_the_others_still_give_it_a_row() {
    let rules = "t(Z, sum Y) if may(B, X), bus(B, _, Z, _), Y = 1 / X. out(B, X) if t(Z, X), bus(B, _, Z, _).";
    gives(rules, "1 1 1", "0 1 4", "- - 0.25");
}

#[test]
fn only_the_final_total_must_be_in_range() {
    let rules = "t(sum X) if may(_, X). out(B, X) if t(X), bus(B, _, _, _).";
    gives(rules, "1 1 1", "900000000000 900000000000 -900000000000", "900000000000 900000000000 900000000000");
    gives(rules, "1 1 1", "900000000000 900000000000 -", "- - -");
    gives(&rules.replace("sum", "avg"), "1 1 1", "900000000000 900000000000 -", "- - -");
    gives(&rules.replace("sum", "avg"), "1 1 1", "-1 -1 0", "-0.666666 -0.666666 -0.666666");
}

#[test]
fn aggregates_range_over_bindings_and_may_group_by_readings() {
    gives("n(X, count) if may(_, X). out(B, N) if may(B, X), n(X, N).", "1 1 1", "4 5 4", "2 1 2");
    gives(
        "last(max Z) if may(B, _), bus(B, _, Z, _). out(B, 1) if last(Z), bus(B, _, Z, _).",
        "1 1 1",
        "1 - 1",
        "- - 1",
    );
}

#[test]
fn candidates_must_agree_without_take() {
    gives("out(B, X) if must(B, X). out(B, X) if may(B, X). out(\"nobody\", 1).", "1 2 3", "1 5 -", "1 - 3");
}

#[test]
fn a_recursion_may_have_just_as_many_rows_as_its_limit() {
    let rules = |rows| format!("n(1). n(N + 1) if n(N), N < {rows}. out(B, X) if must(B, X), n({rows}).");
    gives(&rules(poletop_language::MAX_STATIC_ROWS), "1 2 3", "- - -", "1 2 3");
    refused(&rules(poletop_language::MAX_STATIC_ROWS + 1), "does not seem to end");
}

#[test]
fn what_goes_wrong_before_any_reading_refuses_the_program() {
    refused("v(1 / S) if bus(_, _, _, S).", "division by zero");
    refused("out(B, 1 / S) if bus(B, _, _, S). out(B, X) if may(B, X).", "division by zero");
    refused("out(B, X) if may(B, X), X > 5, bus(B, _, _, S), Y = 1 / S.", "division by zero");
    refused("failsafe out(B, S) if bus(B, _, _, S).", "several fail-safe values");
    refused("output other(bus; x: number) at bus. failsafe other(B, 0) if bus(B, _, \"north\", _).", "`c` has no");
    refused("step(1). step(A + B) if step(A), step(B).", "does not seem to end");
    // The skeleton drops an output's value, so this one faults only when it fires.
    gives("out(B, 2 / S) if may(B, _), bus(B, _, _, S).", "1 1 1", "1 1 1", "2 1 -");
}

#[test]
fn each_setpoint_has_an_explanation() {
    let rules = "out(B, 6 / X) if must(B, X), X < 9. out(B, X) if may(B, X).";
    let explain = |must, may| run(rules, must, may, |_, run| run.explain("out", "a").unwrap()).unwrap();
    let Explanation::Rule { winner, others } = explain("2 1 1", "- - -") else { panic!("not computed") };
    assert_eq!((winner.value, others), ("3".parse().unwrap(), vec![]));
    assert!(winner.variables.contains(&("X".into(), Value::Number("2".parse().unwrap()))));
    assert!(matches!(explain("- 1 1", "1 - -"), Explanation::MissingReading { device, .. } if device == "a"));
    assert!(matches!(explain("0 1 1", "1 - -"), Explanation::Fault { fault: Fault::DivisionByZero, .. }));
    assert!(matches!(explain("2 1 1", "1 - -"), Explanation::Conflict(candidates) if candidates.len() == 2));
    assert_eq!(explain("9 1 1", "- - -"), Explanation::NoCandidate);
}

#[test]
fn a_missing_timer_is_blamed_only_if_nothing_is_wrong_with_its_atom() {
    let rules = "hot(B) if must(B, X), 6 / X > 1. out(B, 1) if hot(B) for 5 s.";
    let explain = |must| run(rules, must, "- - -", |_, run| run.explain("out", "a").unwrap()).unwrap();
    assert!(matches!(explain("0 1 1"), Explanation::Fault { .. }));
    assert!(matches!(explain("1 1 1"), Explanation::MissingReading { .. }));
}

#[test]
fn a_run_shows_the_rows_of_any_view() {
    let rows = |program: &Program, run: &Run| run.rows(program.relation_named("zone").unwrap());
    let rows = run("zone(Z) if may(B, _), bus(B, _, Z, _).", "1 1 1", "1 1 -", rows).unwrap();
    assert_eq!(rows, [[Value::Text("north".into())].into()]);
}

#[test]
fn a_rule_that_pairs_too_many_rows_is_refused() {
    let rules = format!("n(count) if {}. out(B, N) if bus(B, _, _, _), n(N).", ["bus(_, _, _, _)"; 30].join(", "));
    let refusal = run(&rules, "1 1 1", "1 1 1", |_, _| ()).unwrap_err();
    assert!(refusal.to_string().contains("pairs too many rows"), "{refusal}");
}

/// A tag on `a` gives 0 through a view of so many rules, beside two unions. Every sensor is dead.
fn failsafe_behind_views(rules: usize, unions: usize) -> Result<f64, Diagnostics> {
    let mut text = "table bus(id; controller, size: number) at controller. fact tag(bus) at bus.
        input v(bus; x: number) at bus. output out(bus; x: number) at bus take min.
        failsafe out(B, 2) if bus(B, _, _). cap(B, min 0) if tag(B)."
        .to_owned();
    text.extend((0..rules).map(|n| format!("cap(B, min {n}) if v(B, X), X > {n}.")));
    for union in 0..unions {
        text.extend((0..3).map(|n| format!("u{union}(B) if bus(B, _, S), S > -{n}.")));
        text += &format!("u{union}(B) if v(B, _).");
    }
    text += &format!("out(B, X) if cap(B, X){}.", String::from_iter((0..unions).map(|it| format!(", u{it}(B)"))));
    let program = poletop_language::check("test.rules", &text)?.refusing_hazards()?;
    let files =
        [("controller", "id,substation,kind\nk,s,pole\n"), ("bus", "id,controller,size\na,k,1\n"), ("tag", "bus\na\n")];
    let model = Model::bind(&program, &Grid::parse(files.map(|(name, text)| (name.into(), text.into())))?)?;
    Ok(Reference::prepare(&program, &model)?.failsafe("out", "a").unwrap().to_f64())
}

#[test]
fn a_tag_behind_views_of_many_rules_bounds_the_failsafe_or_the_program_is_refused() {
    for (rules, unions) in [(4, 2), (200, 0), (70, 4)] {
        assert_eq!(failsafe_behind_views(rules, unions).unwrap(), 0.0);
    }
    assert!(failsafe_behind_views(1, 12).unwrap_err().to_string().contains("too many ways"));
}

#[test]
fn a_latch_behind_a_view_of_many_rules_has_a_way_round_it_or_the_program_is_refused() {
    let latches = |rules: usize, depth: usize| {
        let mut text = "table bus(id; controller) at controller. table inverter(id; bus) at bus.
            input v(bus; x: number) at bus. state trip(bus; x: 0..1 starts 0) at bus. next trip(B, 1) if v(B, X), X > 1.
            output limit(inverter; kw: number) at inverter take min. failsafe limit(I, 2) if inverter(I, _)."
            .to_owned();
        text.extend((0..rules).map(|n| format!("c0(I, min {n}) if inverter(I, B), v(B, X), X > {n}.")));
        text += "c0(I, min 0) if inverter(I, B), trip(B, 1).";
        text.extend((0..depth).map(|n| format!("c{}(I, X) if c{n}(I, X).", n + 1)));
        text += &format!("limit(I, X) if c{depth}(I, X).");
        // Beside the written rule there is its way round, and its unfolding. Both bound the fail-safe, since the latch is a bus's.
        let counts = |program: poletop_language::Program| {
            let (latches, bounds) = (program.latches(), program.own_bounds().rules);
            (latches.keys().filter(|it| !bounds.contains(it)).count(), bounds.len())
        };
        poletop_language::check("test.rules", &text)?.refusing_hazards().map(counts)
    };
    assert_eq!([latches(2, 0).unwrap(), latches(100, 0).unwrap(), latches(2, 8).unwrap()], [(1, 2); 3]);
    assert!(latches(2, 20).unwrap_err().to_string().contains("too many ways"));
}
