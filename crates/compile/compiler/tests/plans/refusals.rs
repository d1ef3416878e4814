//! What operators are told about programs that only the grid shows to be wrong or unwise.

use poletop_compiler::{Options, compile};
use poletop_language::{Diagnostics, Grid, check};
use poletop_plan::{Assignment, Assignments};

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

/// It takes a few seconds. A search that tried every choice took many minutes.
#[test]
fn a_chain_of_as_many_views_as_a_program_may_have_is_planned() {
    let views: String = (0..9_990).map(|n| format!("v{}(B, V) if v{n}(B, V).\n", n + 1)).collect();
    let ends = "v0(B, V) if voltage(B, V).\nlimit(I, V) if inverter(I, B, _), v9990(B, V).";
    let (tell, told) = std::sync::mpsc::channel();
    std::thread::spawn(move || tell.send(messages(&[FAILSAFE, &views, ends])));
    let said = told.recv_timeout(std::time::Duration::from_secs(240)).expect("it should end");
    assert!(!said.contains("error"), "{said}");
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

    let live = with_facts.source.text.replace("fact position", "input position").replace(" topology.", ".");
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
fn a_silent_sensor_is_not_said_to_fail_an_output_safe_that_holds() {
    let holds = "output switch(bus; on: 0..1) at bus hold.\n";
    let rule = "switch(B, 1) if voltage(B, Own), voltage(\"f2b1\", V), V < Own.";
    let warned = messages(&[FAILSAFE, holds, rule]);
    assert!(warned.contains("48 of the 48 `switch` setpoints are left as they are"), "{warned}");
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

/// Two controllers, which share these buses and inverters equally.
fn farm(buses: usize, inverters: usize) -> Grid {
    let inverters = String::from_iter((0..inverters).map(|it| format!("inverter{it},b{},5\n", it % buses)));
    let buses = String::from_iter((0..buses).map(|it| format!("b{it},c{}\n", it % 2)));
    let files = [
        ("controller", "id,kind\nc0,substation\nc1,substation\n".to_owned()),
        ("bus", format!("id,controller\n{buses}")),
        ("inverter", format!("id,bus,rated_kw\n{inverters}")),
    ];
    Grid::parse(files.map(|(name, text)| (name.to_owned(), text))).unwrap()
}

#[test]
fn a_gateway_whose_assignment_could_not_be_sent_is_refused() {
    let rules = "input power(inverter; kw: number) at inverter optional.\nlimit(I, 4) if power(I, _).";
    let program = check("farm.rules", &[DECLARATIONS, FAILSAFE, rules].concat()).unwrap();
    let longest = |inverters| {
        let slices = compile(&program, &farm(1, inverters), &Options::default())?.slices;
        let sealed = slices.iter().map(|slice| (Assignments::of(slice), slice.seal(|_| Vec::new())));
        let assignments = sealed.flat_map(|(all, sealed)| Vec::from_iter(all.excerpts(&sealed)));
        Ok::<_, Diagnostics>(assignments.map(|it| postcard::to_stdvec(&it).unwrap().len()).max().unwrap())
    };
    let (size, nearly) = (longest(45_000).unwrap(), Assignment::LONGEST / 4);
    assert!((nearly..Assignment::LONGEST).contains(&size), "{size}");
    assert!(longest(55_000).unwrap_err().to_string().contains("gateway `bus/b0` has too many devices"));
}

#[test]
fn a_gateway_whose_permit_could_not_be_sent_is_refused() {
    let program = check("farm.rules", &[DECLARATIONS, FAILSAFE, "limit(I, 4) if inverter(I, _, _)."].concat()).unwrap();
    let with_ids_of = |length: usize| {
        let mut grid = farm(1, 15_000);
        let text = grid.sheets["inverter"].text().replace("inverter", &"i".repeat(length));
        grid.sheets.extend(Grid::parse([("inverter".to_owned(), text)]).unwrap().sheets);
        compile(&program, &grid, &Options::default()).map(drop)
    };
    with_ids_of(120).unwrap();
    assert!(with_ids_of(150).unwrap_err().to_string().contains("their ids would take 2.5 MB"));
}

#[test]
fn a_plan_whose_frames_could_not_be_sent_is_unfit() {
    let list = |item: fn(usize) -> String| Vec::from_iter((0..200).map(item)).join(", ");
    let (columns, values) = (list(|it| format!("c{it}: number")), list(|it| format!("V{it}")));
    let rules = format!(
        "input wave(inverter; {columns}) at inverter optional.
        seen({values}) if wave(_, {values}).
        kinds(count) if seen({values}).
        limit(I, N) if inverter(I, _, _), kinds(N)."
    );
    let program = check("waves.rules", &[DECLARATIONS, FAILSAFE, &rules].concat()).unwrap();
    let unfit = |inverters| {
        crate::plan(&program, &crate::attached(farm(40, inverters), poletop_language::Attachment::Local))
            .unfit
            .to_string()
    };
    assert_eq!([100, 16_000].map(|inverters| unfit(inverters).contains("can need a frame of")), [false, true]);
}
