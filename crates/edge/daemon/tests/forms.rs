//! Two builds that say the same [`PROTOCOL`] are upgraded a board at a time, so they must read the same bytes in the same way.

use poletop_edge::PROTOCOL;
use poletop_plan::{Assignment, Part, Rows, Slice};
use poletop_protocol::message::{Message, Note, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Adds what this build makes of many strings of small numbers. A change to any field or variant alters which of them
/// can be read, or how much of each is, or how it is written again.
fn add_form_of<T: Serialize + DeserializeOwned>(fingerprint: &mut blake3::Hasher) {
    let mut dice = blake3::Hasher::new().finalize_xof();
    for attempt in 0..100_000_u32 {
        let mut bytes = [0; 256];
        dice.fill(&mut bytes);
        // Zeros end lists, so most of them are needed to get to the end of a long form.
        let bytes = bytes.map(|byte| [0, 0, 0, 0, 0, 1, 1, byte / 8][usize::from(byte % 8)]);
        if let Ok((value, rest)) = postcard::take_from_bytes::<T>(&bytes) {
            fingerprint.update(&encode(&(attempt, rest.len(), value)));
        }
    }
}

#[test]
fn the_protocol_is_raised_whenever_the_form_of_a_message_changes() {
    let (mut fingerprint, mut table) = (blake3::Hasher::new(), Rows::default());
    let forms = [
        add_form_of::<Message>,
        add_form_of::<Note>,
        add_form_of::<Slice>,
        add_form_of::<Part>,
        add_form_of::<Assignment>,
    ];
    forms.into_iter().for_each(|add| add(&mut fingerprint));
    table.push((0..100).map(|row| row * row));
    let found = fingerprint.update(&encode(&table)).finalize().to_hex();
    let advice = "raise `PROTOCOL` and `SLICE_FORMAT`, and then put both new values here";
    assert_eq!((PROTOCOL, &found[..16]), (&b"poletop/10"[..], "d15d57e4a4c8d080"), "{advice}");
}
