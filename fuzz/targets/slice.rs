//! No bytes make the decoding of a slice panic: its envelope as it is sent and stored, its deflated body, or its circuits.
//!
//! The circuits are not run. Only a keeper's seal says that one is sound: see `docs/threat-model.md`.

#![no_main]

use std::sync::LazyLock;

use poletop_fuzz::{PLAN, damaged};
use poletop_plan::{SealedSlice, Slice};

static ENVELOPE: LazyLock<Vec<u8>> =
    LazyLock::new(|| postcard::to_stdvec(&PLAN.slices[0].seal(|_| vec![0; 64])).unwrap());
static PLAIN: LazyLock<Vec<u8>> = LazyLock::new(|| postcard::to_stdvec(&PLAN.slices[0]).unwrap());

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for bytes in [input, &damaged(&ENVELOPE, input)] {
        if let Ok(sealed) = postcard::from_bytes::<SealedSlice>(bytes) {
            sealed.is_truly_labelled();
            assert!(sealed.open().is_none_or(|slice| slice.label == sealed.label));
        }
    }
    for bytes in [input, &damaged(&PLAIN, input)] {
        if let Ok(slice) = postcard::from_bytes::<Slice>(bytes) {
            assert_eq!(slice.seal(|_| Vec::new()).open(), Some(slice));
        }
    }
});
