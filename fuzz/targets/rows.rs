//! Any bytes, as the rows of a frame from a child or a parent, are refused or evaluated without a panic.

#![no_main]

use std::sync::LazyLock;

use poletop_compiler::{Options, Plan, compile_with_fan_in};
use poletop_engine::Evaluator;
use poletop_language::{Grid, Number};

/// Its frames have shares of every aggregate, cells of many rows, and an unread column.
const PROGRAM: &str = "
table bus(id; controller) at controller.
input voltage(bus; pu: number) at bus optional.
output excess(bus; pu: number) at bus.
failsafe excess(B, 0) if bus(B, _).

levels(V, sum V, avg V, min V, max V, count) if voltage(_, V).
excess(B, S / A + V * N) if voltage(B, V), levels(V, S, A, _, _, N), not levels(_, V, _, _, _, 1).
";

static PLAN: LazyLock<Plan> = LazyLock::new(|| {
    let buses: String = (0..60).map(|bus| format!("b{bus},c{}\n", bus % 5)).collect();
    let files = [("controller", "id\nc0\nc1\nc2\nc3\nc4\n".to_owned()), ("bus", format!("id,controller\n{buses}"))];
    let grid = Grid::parse(files.map(|(name, text)| (name.to_owned(), text))).unwrap();
    let program = poletop_language::check("fuzz.rules", PROGRAM).unwrap();
    compile_with_fan_in(&program, &grid, &Options::default(), 2).unwrap()
});

libfuzzer_sys::fuzz_target!(|rows: &[u8]| {
    for part in PLAN.slices.iter().flat_map(|slice| &slice.parts) {
        let mut evaluator = Evaluator::new(part.clone());
        evaluator.set_reading(0, Some(&[Number::ZERO]));
        (0..part.children.len()).for_each(|child| _ = evaluator.set_child(child, Some(rows)));
        let choice = evaluator.choose();
        for parent in [None, Some(rows)] {
            if let Ok(mut answer) = evaluator.answer(&choice, parent) {
                (0..part.children.len()).for_each(|child| _ = answer.rows_down(child));
                answer.setpoints();
            }
        }
    }
});
