//! Programs that run together: their names, and what they must agree on.

use poletop_language::{Programs, check, program_name};

const GRID: &str = "table bus(id; controller) at controller.\ntable inverter(id; bus) at bus.\n";
const LIMIT: &str = "output limit(inverter; kw: number) at inverter take min.\n";
const RULES: &str = "failsafe limit(I, 0) if inverter(I, _).\nlimit(I, 5) if inverter(I, _).\n";

fn link(one: &str, other: &str) -> Result<Programs, String> {
    let program = |name: &str, text: &str| {
        let checked = check(&format!("{name}.rules"), &format!("program {name}.\n{GRID}{text}"));
        checked.unwrap_or_else(|errors| panic!("{errors}"))
    };
    Programs::link(vec![program("voltage", one), program("market", other)]).map_err(|errors| errors.to_string())
}

#[test]
fn a_disagreement_about_a_take_shows_both_places() {
    let refusal = link(&format!("{LIMIT}{RULES}"), &format!("{}{RULES}", LIMIT.replace("min", "max"))).unwrap_err();
    insta::assert_snapshot!(refusal);
}

#[test]
fn programs_must_agree_on_all_that_they_share() {
    let output = |clauses: &str| format!("output vars(inverter; kvar: number) at inverter {clauses}.\n");
    let leased = |clauses: &str| output(clauses) + &RULES.replace("limit", "vars");
    let held = output("hold") + "vars(I, 1) if inverter(I, _).";
    let cases: [(&str, &str, &str); 9] = [
        (&leased(""), &leased(""), "need the same `take` for `vars`"),
        (&leased("take min"), &leased("take min stop 0"), "disagree about the `stop` of `vars`"),
        (&leased("take min"), &held, "both set `vars`"),
        (
            "fact cap(; kw: number) everywhere.",
            "fact cap(; kw: 0..9) everywhere.",
            "declare the fact `cap` differently",
        ),
        ("schedule most(inverter; kw: number).", "schedule most(inverter; w: number).", "declare the schedule `most`"),
        ("fact cap(; kw: number) everywhere.", "input cap(bus; kw: number).", "mean different things by `cap`"),
        ("input v(bus; pu: number).", "input v(inverter; pu: number).", "disagree about the devices of `v`"),
        ("input v(bus; pu: number).", "input v(bus; pu: number) as voltage.", "disagree about the `as` of `v`"),
        ("table t(id; bus) at bus.", "table t(id; controller) at controller.", "the key or the `at` of `t`"),
    ];
    for (one, other, expected) in cases {
        let refusal = link(one, other).expect_err(expected);
        let shows_both = refusal.contains("voltage.rules:4") && refusal.contains("market.rules:4");
        assert!(refusal.contains(expected) && shows_both, "{refusal}");
    }
}

#[test]
fn views_and_states_are_each_programs_own_and_inputs_may_differ_in_their_columns() {
    let own = |range: &str, columns: &str| {
        format!("state ramp(inverter; x: {range} starts 0).\ninput power(inverter; {columns}).\nview on(bus) at bus.")
    };
    let programs = link(&own("0..1", "kw: number"), &own("0..9", "kw: 0..9, limit_kw: number")).unwrap();
    let names = Vec::from_iter(programs.declared().map(|it| it.relation.name.as_str()));
    assert_eq!(names, ["bus", "controller", "inverter", "market.ramp", "power", "voltage.ramp"]);
    assert_eq!(programs[0].relation_named("ramp"), programs[0].relation_named("market.ramp"));
}

#[test]
fn an_output_of_a_shared_file_is_set_only_by_the_programs_that_have_rules_for_it() {
    let shared = format!("use \"grid.rules\".\n#file \"grid.rules\"\n{GRID}{LIMIT}output tap(bus; step: number) hold.");
    let program = |name, rules| check(name, &format!("program {name}.\n{rules}{shared}")).unwrap();
    let programs = Programs::link(vec![program("solar", RULES), program("taps", "tap(B, 1) if bus(B, _).")]).unwrap();
    let setters = |output| Vec::from_iter(programs.declarations_of(output).map(|it| it.program.name.as_str()));
    assert_eq!((setters("limit"), setters("tap")), (vec!["solar"], vec!["taps"]));
    assert!(programs.iter().all(|program| program.warnings.is_empty()));
}

#[test]
fn reading_back_a_shared_limit_is_warned_of() {
    let reading = |held: &str| {
        let power = "input power(inverter; kw: number, limit_kw: number).";
        format!("{LIMIT}{RULES}{power}\nlimit(I, {held}) if power(I, P, {}).", held.replace('P', "_"))
    };
    let warnings = |one: &str, other: &str| link(one, other).unwrap().warnings.to_string();
    let plain = format!("{LIMIT}{RULES}");
    assert!(warnings(&reading("Held"), &plain).contains("`voltage` reads back `limit`, which `market` sets too"));
    assert_eq!(warnings(&reading("P"), &plain) + &warnings(&reading("Held"), ""), "");
}

#[test]
fn a_text_has_one_name_which_is_main_unless_it_says_otherwise() {
    let name = |text: &str| program_name(text).to_string();
    assert_eq!(name("// program no.\nbroken(.\nprogram market abstains."), "market");
    assert_eq!([name(""), name("program if hot(_)."), name("program(1).")], ["main"; 3]);
    assert!(check("old.rules", "hot(1). program if hot(_).").unwrap().name.is_main());

    let refusal = |text: &str| check("a.rules", text).unwrap_err().0.remove(0).title;
    assert_eq!(refusal("program a. program b."), "a program has one name");
    assert_eq!(refusal("program a abstains."), "this program has no output at which it could abstain");
    assert!(refusal("use \"b\".\n#file \"b\"\nprogram b.").contains("cannot be a program"));
    assert!(refusal(&format!("program {}.", "a".repeat(33))).contains("up to 32 letters"));
    let twins = Programs::link(vec![check("a.rules", "").unwrap(), check("b.rules", "program main.").unwrap()]);
    assert!(twins.unwrap_err().to_string().contains("two programs are called `main`"));
}

#[test]
fn topologies_are_compared_by_the_columns_that_their_rules_read() {
    let on = |columns: &str, cells: &str| {
        let tables = format!("table feeder(id; controller) at controller.\ntable tie(id; {columns}) at bus.\n");
        format!("{tables}view on(bus, feeder) topology.\non(B, F) if tie(_, {cells}).")
    };
    let usual = on("bus, feeder, backup: feeder", "B, F, _");
    let differs = |other: String| !link(&usual, &other).unwrap().hazards.is_empty();
    assert!(differs(on("bus, backup: feeder, feeder", "B, F, _")));
    assert!(!differs(on("feeder, bus", "F, B")));
}

#[test]
fn what_is_shared_does_not_depend_on_the_programs_names() {
    let narrow =
        "input power(inverter; kw: 1..9, odd: number).\noutput limit(inverter; kw: 1..9) at inverter take min.\n";
    let wide = "input power(inverter; limit_kw: number, kw: 0..5) optional.\noutput limit(inverter; kw: 0..5) at inverter take min.\n";
    let [narrow, wide] = [narrow, wide].map(|it| format!("{it}{}", RULES.replace("(I, 0)", "(I, 1)")));
    for programs in [link(&narrow, &wide), link(&wide, &narrow)] {
        let shared = programs.unwrap().overview();
        let values = ["power", "limit"].map(|name| {
            let columns = shared.relations[shared.relation_named(name).unwrap()].columns[1..].iter();
            Vec::from_iter(
                columns.map(|it| format!("{} {}..{}", it.name, it.range.unwrap().low, it.range.unwrap().high)),
            )
        });
        assert_eq!(values, [["kw 0.000000..9.000000"]; 2]);
    }
}
