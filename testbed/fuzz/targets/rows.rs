//! Any bytes, as the rows of a frame from a child or a parent, are refused or evaluated without a panic.

#![no_main]

use poletop_engine::Evaluator;
use poletop_fuzz::PLAN;
use poletop_language::Number;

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
