//! Any bytes, as the rows of a frame from a child or a parent, are refused or evaluated without a panic.

#![no_main]

use poletop_fuzz::{PLAN, evaluate};
use poletop_plan::Rows;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(rows) = postcard::from_bytes::<Rows>(bytes) else { return };
    let again: Rows = postcard::from_bytes(&postcard::to_stdvec(&rows).unwrap()).unwrap();
    assert_eq!((&again.shape, &again.words), (&rows.shape, &rows.words));
    PLAN.slices.iter().flat_map(|slice| &slice.parts).for_each(|part| evaluate(part, Some(&rows)));
});
