//! No bytes make the decoding of a slice panic: its envelope as it is sent and stored, its deflated body, or its circuits.
//!
//! Those that the engine calls sound are then run, and must end, even if they have a cycle.

#![no_main]

use std::sync::LazyLock;

use poletop_engine::is_sound;
use poletop_fuzz::{PLAN, damaged, evaluate};
use poletop_plan::{SealedSlice, Slice};

static ENVELOPE: LazyLock<Vec<u8>> =
    LazyLock::new(|| postcard::to_stdvec(&PLAN.slices[0].seal(|_| vec![0; 64])).unwrap());
static PLAIN: LazyLock<Vec<u8>> = LazyLock::new(|| postcard::to_stdvec(&PLAN.slices[0]).unwrap());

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
            slice.parts.iter().filter(|part| is_sound(part)).for_each(|part| evaluate(part, None));
        }
    }
});
