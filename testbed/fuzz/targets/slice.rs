//! No bytes make the decoding of a slice panic: its envelope as it is sent and stored, its deflated body, or its circuits.
//!
//! Those that the engine calls sound are then run, unless they have a cycle, which a keeper could make endless.

#![no_main]

use std::sync::{Arc, LazyLock};

use poletop_engine::{Evaluator, is_sound, watched_inputs};
use poletop_fuzz::{PLAN, damaged};
use poletop_language::Number;
use poletop_plan::{Part, SealedSlice, Slice};

static ENVELOPE: LazyLock<Vec<u8>> =
    LazyLock::new(|| postcard::to_stdvec(&PLAN.slices[0].seal(|_| vec![0; 64])).unwrap());
static PLAIN: LazyLock<Vec<u8>> = LazyLock::new(|| postcard::to_stdvec(&PLAN.slices[0]).unwrap());

fn run(part: &Arc<Part>) {
    watched_inputs(part);
    let mut evaluator = Evaluator::new(part.clone());
    if part.circuit.up.iter().chain(&part.circuit.down).any(|step| step.cycle > 0) {
        return;
    }
    (0..part.inputs.len()).for_each(|input| _ = evaluator.set_reading(input, Some(&[Number::ZERO])));
    (0..part.children.len()).for_each(|child| _ = evaluator.set_child(child, None));
    let choice = evaluator.choose();
    let mut answer = evaluator.answer(&choice, None).unwrap();
    (0..part.children.len()).for_each(|child| _ = answer.rows_down(child));
    (0..part.circuit.views.len()).for_each(|view| _ = answer.view(view));
    answer.setpoints();
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for bytes in [input, &damaged(&ENVELOPE, input)] {
        if let Ok(sealed) = postcard::from_bytes::<SealedSlice>(bytes) {
            sealed.is_truly_labelled();
            assert!(sealed.open().is_none_or(|slice| slice.label == sealed.label));
        }
    }
    for bytes in [input, &damaged(&PLAIN, input)] {
        if let Ok(slice) = postcard::from_bytes::<Slice>(bytes) {
            slice.parts.iter().filter(|part| is_sound(part)).for_each(run);
        }
    }
});
