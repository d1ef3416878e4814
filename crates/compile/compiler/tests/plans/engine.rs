//! What the engine promises a controller beyond the right setpoints. The compiler is the only maker of its parts.

use poletop_engine::{Change, Evaluator, Malformed};
use poletop_language::{Grid, Number, check};

use crate::plan;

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

/// A root and its child, with two buses each.
fn root_and_child() -> [Evaluator; 2] {
    let files = [
        ("controller", "id,kind\nroot,substation\nchild,pole\n"),
        ("bus", "id,controller\na,root\nb,child\nc,child\nd,root\n"),
    ];
    let grid = Grid::parse(files.map(|(name, text)| (name.to_owned(), text.to_owned()))).unwrap();
    let plan = plan(&check("test.rules", PROGRAM).unwrap(), &grid);
    [0, 1].map(|site| Evaluator::new(plan.slices[site].parts[0].clone()))
}

fn read(evaluator: &mut Evaluator, input: usize, value: &str) -> Change {
    evaluator.set_reading(input, Some(&[value.parse().unwrap()]))
}

#[test]
fn a_reading_is_urgent_when_it_comes_or_goes_or_crosses_a_threshold_a_rule_further_on() {
    let [_, mut child] = root_and_child();
    let changes = ["1.00", "1.01", "1.06", "1.07", "1.04"].map(|value| read(&mut child, 0, value));
    assert_eq!(changes, [Change::Rows, Change::Values, Change::Rows, Change::Values, Change::Rows]);
    assert_eq!([(); 2].map(|()| child.set_reading(0, None)), [Change::Rows, Change::Values]);
}

#[test]
fn a_frame_is_urgent_when_its_shape_changes() {
    let [mut root, mut child] = root_and_child();
    let mut shape = child.choose().rows_up().shape;
    for (value, expected) in [("1.00", Change::Rows), ("1.01", Change::Values), ("1.06", Change::Rows)] {
        read(&mut child, 0, value);
        let rows = child.choose().rows_up().clone();
        assert_eq!(root.set_child(0, Some(&rows.bytes)), Ok(expected));
        assert_eq!(std::mem::replace(&mut shape, rows.shape) == rows.shape, expected == Change::Values);
    }
    assert_eq!(root.set_child(0, None), Ok(Change::Rows));
}

#[test]
fn an_answer_is_joined_with_the_choice_that_it_answers() {
    let [mut root, mut child] = root_and_child();
    read(&mut child, 0, "1.10");
    let first = child.choose();
    read(&mut child, 0, "1.20");
    read(&mut child, 1, "1.30");
    child.choose();

    root.set_child(0, Some(&first.rows_up().bytes)).unwrap();
    let choice = root.choose();
    let down = root.answer(&choice, None).unwrap().rows_down(0);
    assert_eq!(child.answer(&first, Some(&down.bytes)).unwrap().setpoints(), [Number::from_integer(1).ok(), None]);
    assert_eq!(child.answer(&first, None).unwrap().setpoints(), [None, None]);
}

#[test]
fn a_damaged_frame_is_refused_whole_or_does_no_harm() {
    let [mut root, mut child] = root_and_child();
    read(&mut root, 0, "1.00");
    read(&mut child, 0, "1.10");
    read(&mut child, 1, "1.20");
    let good = child.choose().rows_up().bytes.to_vec();
    let setpoints = |root: &mut Evaluator| {
        let choice = root.choose();
        root.answer(&choice, None).unwrap().setpoints()
    };
    root.set_child(0, Some(&good)).unwrap();
    let before = setpoints(&mut root);
    assert_eq!(before, ["2.2".parse().ok(), None]);

    for damaged in (0..good.len()).map(|len| good[..len].to_vec()).chain([[&good[..], &[0]].concat()]) {
        assert_eq!(root.set_child(0, Some(&damaged)), Err(Malformed));
        assert_eq!(setpoints(&mut root), before);
    }
    let largest_word = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01];
    for (at, byte) in (0..good.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
        for patch in [&[byte][..], &largest_word] {
            let _ = root.set_child(0, Some(&[&good[..at], patch, &good[at + 1..]].concat()));
            setpoints(&mut root);
        }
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
        let rows: String = (0..buses).map(|bus| format!("r{bus},root\nc{bus},child\n")).collect();
        let files = [
            ("controller", "id,kind\nroot,substation\nchild,pole\n".into()),
            ("bus", format!("id,controller\n{rows}")),
        ];
        let grid = Grid::parse(files.map(|(name, text): (&str, String)| (name.to_owned(), text))).unwrap();
        let plan = plan(&check("test.rules", program).unwrap(), &grid);
        let mut ends = [0, 1].map(|site| Evaluator::new(plan.slices[site].parts[0].clone()));
        for (end, bus) in (0..2).flat_map(|end| (0..buses).map(move |bus| (end, bus))) {
            read(&mut ends[end], bus, &format!("1.{end}{bus}"));
        }
        ends
    };
    let frames = |[mut root, mut child]: [Evaluator; 2]| {
        let up = child.choose().rows_up().bytes.clone();
        root.set_child(0, Some(&up)).unwrap();
        let choice = root.choose();
        (up, root.answer(&choice, None).unwrap().rows_down(0).bytes)
    };
    let [mut root, mut child] = ends(4);
    let choice = child.choose();
    for (buses, fits) in [(4, true), (5, false)] {
        let (up, down) = frames(ends(buses));
        assert_eq!(root.set_child(0, Some(&up)).is_ok(), fits);
        assert_eq!(child.answer(&choice, Some(&down)).is_ok(), fits);
    }
}
