//! No bytes make the decoding of a slice panic: its envelope as it is sent and stored, its deflated body, or its circuits.
//!
//! Those that the engine calls sound are then run, unless they have a cycle, which a keeper could make endless.

#![no_main]

use std::sync::{Arc, LazyLock};

use poletop_engine::is_sound;
use poletop_fuzz::{PLAN, damaged, evaluate};
use poletop_plan::{Part, SealedSlice, Slice};

static ENVELOPE: LazyLock<Vec<u8>> =
    LazyLock::new(|| postcard::to_stdvec(&PLAN.slices[0].seal(|_| vec![0; 64])).unwrap());
static PLAIN: LazyLock<Vec<u8>> = LazyLock::new(|| postcard::to_stdvec(&PLAN.slices[0]).unwrap());

fn run(part: &Arc<Part>) {
    if part.circuit.up.iter().chain(&part.circuit.down).all(|step| step.cycle == 0) {
        evaluate(part, None);
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for bytes in [input, &damaged(&ENVELOPE, input)] {
        if let Ok(sealed) = postcard::from_bytes::<SealedSlice>(bytes) {
            sealed.text();
            assert!(sealed.open().is_none_or(|slice| slice.label == sealed.label));
        }
    }
    for bytes in [input, &damaged(&PLAIN, input)] {
        if let Ok(slice) = postcard::from_bytes::<Slice>(bytes) {
            slice.assignments();
            slice.parts.iter().filter(|part| is_sound(part)).for_each(run);
        }
    }
});
