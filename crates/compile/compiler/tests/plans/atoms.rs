//! A timer starts again for whatever could make its device's atom false, and not for what plainly could not.

use std::collections::BTreeMap;

use poletop_language::{Grid, check};
use poletop_plan::{OutputKind, TimedAtom};

use crate::{plan, with_sheet};

const RULES: &str = r#"
    table feeder(id; controller) at controller.
    table bus(id; feeder, controller) at controller.
    table line(to_bus: bus; from_bus: bus) at to_bus.
    table inverter(id; bus) at bus.
    fact ceiling(feeder; pu: number) at feeder.
    fact apart(bus) at bus.
    fact cap(inverter; kw: number) at inverter.
    input voltage(bus; pu: number) at bus.
    output limit(inverter; kw: number) at inverter take min.
    failsafe limit(I, 1) if inverter(I, _).
    limit(I, Kw) if cap(I, Kw).
    over(B) if voltage(B, V), bus(B, F, _), not apart(B), ceiling(F, Top), V > Top.
    over(B) if over(A), line(B, A).
    over(A) if over(B), line(B, A).
    worst(F, min B) if over(B), bus(B, F, _).
    hot(I) if inverter(I, B), bus(B, F, _), worst(F, W), W != "c1".
    limit(I, 0) if hot(I) for 30 s.
"#;

const SHEETS: [(&str, &str); 6] = [
    ("controller", "id,substation,kind\ns1,a,substation\ns2,a,substation"),
    ("feeder", "id,controller\nf1,s1\nf2,s1"),
    ("bus", "id,feeder,controller\nb1,f1,s1\nb2,f1,s1\nc1,f2,s1\nc2,f2,s1"),
    ("line", "to_bus,from_bus\nb2,b1\nc2,c1"),
    ("inverter", "id,bus\ni1,b1\ni2,c2"),
    ("ceiling", "feeder,pu\nf1,1.05\nf2,1.05"),
];

fn digests(rules: &str, sheet: Option<(&str, &str)>) -> BTreeMap<String, TimedAtom> {
    let grid = Grid::parse(SHEETS.map(|(name, text)| (name.to_owned(), text.to_owned()))).unwrap();
    let grid = sheet.into_iter().fold(grid, |grid, (name, text)| with_sheet(grid, name, text));
    let slices = plan(&check("timed.rules", rules).unwrap(), &grid).slices;
    let outputs = slices.iter().flat_map(|slice| &slice.parts).flat_map(|part| &part.outputs);
    let digest = |output: &poletop_plan::Output| match &output.kind {
        OutputKind::State(spec) => Some((output.device.id.to_string(), spec.atom()?.clone())),
        _ => None,
    };
    outputs.filter_map(digest).collect()
}

/// The inverters whose timers would start again.
fn changed_by(rules: &str, sheet: Option<(&str, &str)>) -> Vec<String> {
    let after = digests(rules, sheet);
    digests(RULES, None)
        .into_iter()
        .filter(|(device, atom)| !atom.implies(&after[device]))
        .map(|(device, _)| device)
        .collect()
}

#[test]
fn a_fact_or_a_row_changes_only_the_atoms_that_could_depend_on_it() {
    let cases: [(_, _, &[&str]); 7] = [
        ("ceiling", "feeder,pu\nf1,1.06\nf2,1.05", &["i1"]),
        ("apart", "bus\nc1", &["i2"]),
        ("line", "to_bus,from_bus\nb2,b1", &["i2"]),
        ("bus", "id,feeder,controller\na0,f2,s1\nb1,f1,s1\nb2,f1,s1\nc1,f2,s1\nc2,f2,s1", &["i2"]),
        ("bus", "id,feeder,controller\nc2,f2,s2\nc1,f2,s1\nb2,f1,s2\nb1,f1,s1", &[]),
        ("inverter", "id,bus\na1,b1\ni1,b1\ni2,c2", &[]),
        ("cap", "inverter,kw\ni1,3", &[]),
    ];
    for (name, text, expected) in cases {
        assert_eq!(changed_by(RULES, Some((name, text))), expected, "{text}");
    }
}

#[test]
fn a_rule_changes_only_the_atoms_that_could_depend_on_it() {
    let cases = [
        ("V > Top", "V > Top + 0.01", true),
        ("V > Top", "V >= Top", true),
        ("min B", "max B", true),
        ("\"c1\"", "\"c2\"", true),
        ("voltage(bus; pu: number)", "voltage(bus; pu: 0..1.1)", true),
        ("limit(I, 0) if", "limit(I, 2) if", false),
        ("limit(I, Kw) if cap(I, Kw).", "limit(I, V * Kw) if cap(I, Kw), inverter(I, B), voltage(B, V).", false),
    ];
    for (old, new, is_changed) in cases {
        assert_eq!(changed_by(&RULES.replace(old, new), None).len(), if is_changed { 2 } else { 0 }, "{new}");
    }
}

#[test]
fn a_threshold_may_be_eased_unless_that_could_make_the_atom_false() {
    let with = |rule: &str, ceiling: &str| {
        let rules = format!("{}{rule}\nlimit(I, 0) if hot(I) for 30 s.", &RULES[..RULES.find("over(B) if").unwrap()]);
        let rules = format!("{rules}\nsees(I, B, Top) if inverter(I, A), bus(A, F, _), bus(B, F, _), ceiling(F, Top).");
        digests(&rules, Some(("ceiling", &format!("feeder,pu\nf1,{ceiling}\nf2,1")))).remove("i1").unwrap()
    };
    let high = "high(I, B) if sees(I, B, Top), voltage(B, V), V > Top.";
    // Each with whether it runs on when the ceiling is lowered, and when it is raised.
    let cases = [
        ("hot(I) if sees(I, B, Top), voltage(B, V), V > Top, V < 1.4.".to_owned(), [true, false]),
        ("hot(I) if sees(I, B, Top), voltage(B, V), Top - 0.1 >= V.".to_owned(), [false, true]),
        (
            "peak(I, max V) if sees(I, B, _), voltage(B, V). hot(I) if peak(I, V), sees(I, _, Top), V > Top."
                .to_owned(),
            [true, false],
        ),
        (format!("{high} hot(I) if high(I, _)."), [true, false]),
        (format!("{high} hot(I) if inverter(I, _), not high(I, _)."), [false, false]),
        (format!("{high} highs(I, count) if high(I, B). hot(I) if highs(I, 1)."), [false, false]),
        ("hot(I) if sees(I, B, Top), voltage(B, V), V > Top, V - Top < 0.1.".to_owned(), [false, false]),
        ("hot(I) if sees(I, B, Top), voltage(B, V), V > Top, V < Top + 0.1.".to_owned(), [false, false]),
    ];
    for (rule, expected) in cases {
        assert_eq!(["1.04", "1.06"].map(|new| with(&rule, "1.05").implies(&with(&rule, new))), expected, "{rule}");
    }
}
