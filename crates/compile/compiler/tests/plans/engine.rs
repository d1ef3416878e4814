//! What the engine promises a controller beyond the right setpoints. The compiler is the only maker of its parts.

use std::sync::Arc;

use poletop_engine::{Allowances, Evaluator, Malformed};
use poletop_language::{Grid, check};
use poletop_plan::{Band, Circuit, Command, OutputKind, Rows, Word};

use crate::plan;
use crate::wired::circuit_of;

const PROGRAM: &str = "
table bus(id; controller) at controller.
input voltage(bus; pu: number) at bus optional.
output excess(bus; pu: number) at bus.
failsafe excess(B, 0) if bus(B, _).

volts(B, V * 120) if voltage(B, V).
over(count) if volts(_, V), V > 126.
levels(V, sum V, avg V) if voltage(_, V).
top(max V) if levels(V, _, _).
excess(B, Top - V + N) if voltage(B, V), top(Top), over(N).
";

/// A site and the first of its two gateways, each of which has this many buses.
fn circuits(program: &str, buses: usize) -> [Arc<Circuit>; 2] {
    let rows: String = (0..buses).map(|bus| format!("c{bus},root,child\no{bus},root,other\n")).collect();
    let files = [("controller", "id\nroot\n".into()), ("bus", format!("id,controller,gateway\n{rows}"))];
    let grid = Grid::parse(files.map(|(name, text): (&str, String)| (name.to_owned(), text))).unwrap();
    let part = &plan(&check("test.rules", program).unwrap(), &grid).slices[0].parts[0];
    [part.circuit.clone(), circuit_of(part, 0)]
}

fn ends(program: &str, buses: usize) -> [Evaluator; 2] {
    circuits(program, buses).map(Evaluator::new)
}

fn root_and_child() -> [Evaluator; 2] {
    ends(PROGRAM, 2)
}

fn read(evaluator: &mut Evaluator, input: usize, value: &str) {
    evaluator.set_reading(input, Some(&[value.parse().unwrap()]));
}

fn commands(evaluator: &mut Evaluator) -> [Command; 2] {
    [0, 1].map(|output| evaluator.command(output, &OutputKind::leased(Default::default())))
}

fn set(value: &str) -> Command {
    Command::Set(value.parse().unwrap())
}

#[test]
fn a_readings_firm_band_ends_at_a_threshold_a_rule_further_on() {
    let [_, mut child] = root_and_child();
    let mut firm_band = |value| {
        read(&mut child, 0, value);
        let bands: Vec<Band> = child.bands(&Allowances::default()).of_reading(0).collect();
        bands[0].firm
    };
    let (below, above) = (firm_band("1.00"), firm_band("1.06"));
    assert!(below.contains(1_040_000) && !below.contains(1_050_001), "{below:?}");
    assert!(above.contains(1_070_000) && !above.contains(1_050_000), "{above:?}");
}

#[test]
fn a_child_that_has_given_no_bands_makes_nothing_busy() {
    let [mut root, mut child] = root_and_child();
    read(&mut child, 0, "1.10");
    root.set_child(0, 0, Some(&child.rows_up())).unwrap();
    let busy: Vec<Band> = root.rows_down(0).words.iter().map(|&word| Band::busy(word)).collect();
    let mut is_busy = |allowed: &[Band]| {
        let bands = root.bands(&Allowances { children: vec![allowed], ..Allowances::default() }).of_child(0);
        bands.iter().any(|band| band.calm.low == 1_100_000 && band.calm.high == 1_100_000)
    };
    assert!(is_busy(&busy) && !is_busy(&[]));
}

#[test]
fn a_frames_shape_changes_when_a_row_comes_or_goes() {
    let [_, mut child] = root_and_child();
    let mut shape = child.rows_up().shape;
    for (value, is_new) in [("1.00", true), ("1.01", false), ("1.06", true)] {
        read(&mut child, 0, value);
        let new = child.rows_up().shape;
        assert_eq!(std::mem::replace(&mut shape, new) != shape, is_new);
    }
}

#[test]
fn an_answer_is_joined_with_the_readings_that_it_answers_whatever_was_reported_since() {
    let [mut root, mut child] = root_and_child();
    read(&mut child, 0, "1.10");
    let first = child.rows_up();
    read(&mut child, 0, "1.20");
    read(&mut child, 1, "1.30");
    assert_ne!(child.rows_up(), first);

    root.set_child(0, 0, Some(&first)).unwrap();
    read(&mut child, 0, "1.10");
    child.set_reading(1, None);
    child.set_parent(Some(&root.rows_down(0))).unwrap();
    assert_eq!(commands(&mut child), [set("1"), Command::Failsafe]);
    child.set_parent(None).unwrap();
    assert_eq!(commands(&mut child), [Command::Failsafe, Command::Failsafe]);
}

#[test]
fn only_the_steps_that_a_change_reaches_are_run_again() {
    let [_, mut child] = root_and_child();
    let mut work = |value| {
        read(&mut child, 0, value);
        commands(&mut child);
        child.take_work()
    };
    let (first, changed, same) = (work("1.00"), work("1.01"), work("1.01"));
    assert!(first > changed && changed > same && same == 1, "{first}, {changed}, {same}");
}

#[test]
fn a_damaged_frame_is_refused_whole_or_does_no_harm() {
    let [mut root, mut child] = root_and_child();
    read(&mut child, 0, "1.10");
    read(&mut child, 1, "1.20");
    let good = child.rows_up();
    root.set_child(0, 0, Some(&good)).unwrap();
    let before = root.rows_down(0);
    child.set_parent(Some(&before)).unwrap();
    assert_eq!(commands(&mut child), [set("2.1"), set("2")]);

    let damaged = |damage: &dyn Fn(&mut Rows)| {
        let mut rows = good.clone();
        damage(&mut rows);
        rows
    };
    let short = (0..good.words.len()).map(|len| damaged(&|rows| rows.words.truncate(len)));
    let others = [damaged(&|it| it.words.push(0)), damaged(&|it| it.shape.push(0)), damaged(&|it| it.shape.clear())];
    for rows in short.chain(others) {
        assert_eq!(root.set_child(0, 0, Some(&rows)), Err(Malformed));
        assert_eq!(root.rows_down(0), before);
    }
    let shapes = (0..good.shape.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte)));
    let extremes = [Word::MIN, Word::MIN + 1, Word::MAX].into_iter().chain(-128..128);
    let words = extremes.flat_map(|word| (0..good.words.len()).map(move |at| (at, word)));
    let shapes = shapes.map(|(at, byte)| damaged(&|rows| rows.shape[at] = byte));
    for rows in shapes.chain(words.map(|(at, word)| damaged(&|rows| rows.words[at] = word))) {
        let _ = root.set_child(0, 0, Some(&rows));
        let _ = child.set_parent(Some(&root.rows_down(0)));
        commands(&mut child);
        root.bands(&Allowances::default()).of_child(0);
    }
}

#[test]
fn a_frame_with_more_rows_than_any_readings_could_give_is_refused() {
    let program = "table bus(id; controller) at controller.
        input voltage(bus; pu: number) at bus optional.
        output spread(bus; pu: number) at bus take max.
        failsafe spread(B, 0) if bus(B, _).
        level(V) if voltage(_, V).
        spread(B, V - W) if bus(B, _), level(V), level(W).";
    // The same program on more buses makes frames of the same form, with more rows.
    let ends = |buses: usize| {
        let mut ends = ends(program, buses);
        (0..buses).for_each(|bus| read(&mut ends[1], bus, &format!("1.0{bus}")));
        ends
    };
    let frames = |buses| {
        let [mut root, mut child] = ends(buses);
        let up = child.rows_up();
        root.set_child(0, 0, Some(&up)).unwrap();
        (0..buses).for_each(|bus| read(&mut child, bus, &format!("1.1{bus}")));
        root.set_child(1, 0, Some(&child.rows_up())).unwrap();
        (up, root.rows_down(0))
    };
    let [mut root, mut child] = ends(4);
    for (buses, fits) in [(4, true), (5, false)] {
        let (up, down) = frames(buses);
        assert_eq!(root.set_child(0, 0, Some(&up)).is_ok(), fits);
        assert_eq!(child.set_parent(Some(&down)).is_ok(), fits);
    }
}

/// A thief runs the gateway's rules without their ranges and guards.
#[test]
fn a_gateway_can_claim_no_more_than_its_devices_could_have_read() {
    let program = |column: &str, rule: &str| {
        format!(
            "table bus(id; controller) at controller. input load(bus; kw: {column}) at bus optional.
             output share(bus; kw: number) at bus take max. failsafe share(B, 0) if bus(B, _).
             {rule}. share(B, X) if bus(B, _), all(X)."
        )
    };
    let sum = "all(sum P) if load(_, P)";
    let cases = [
        ("0..10", sum, sum, ["10", "10"], ["10", "10.1"]),
        ("0..10", sum, sum, ["0", "0"], ["0", "-0.1"]),
        ("0..10", "all(max P) if load(_, P)", "all(max P) if load(_, P)", ["1", "10"], ["1", "10.1"]),
        ("0..10", "all(avg P) if load(_, P)", "all(avg P) if load(_, P)", ["10", "10"], ["10", "10.1"]),
        ("number", "all(sum P) if load(_, P), P < 5", sum, ["4.9", "4.9"], ["5", "5"]),
        ("number", "all(sum Q) if load(_, P), Q = min(P, 5)", sum, ["5", "5"], ["5", "5.1"]),
        // A mark would send the whole scope to its fail-safe, which no optional reading in range can.
        ("0..10", sum, "all(sum Q) if load(_, P), Q = 1 / P", ["1", "1"], ["1", "0"]),
    ];
    for (column, rule, thiefs_rule, possible, impossible) in cases {
        let [site, _] = circuits(&program(column, rule), 2);
        let [_, mut thief] = ends(&program("number", thiefs_rule), 2);
        let is_believed = |values: [&str; 2]| {
            (0..2).for_each(|input| read(&mut thief, input, values[input]));
            poletop_engine::is_credible(&site.children[0], &thief.rows_up())
        };
        assert_eq!([possible, impossible].map(is_believed), [true, false], "{rule}");
    }
}
