//! No bytes make the check of a signature or its certificate panic, and no damage makes one pass as somebody else's.
//! The same holds of the two messages of a Noise handshake.

#![no_main]

use std::sync::LazyLock;

use poletop_edge::noise::Noise;
use poletop_fuzz::damaged;
use poletop_plan::NodeId;
use poletop_protocol::link::Security;
use poletop_trust::{Authority, Credentials, Identity, Purpose, Role};

static POLE: LazyLock<Credentials> =
    LazyLock::new(|| Authority::generate().unwrap().issue(&Identity::controller("p1", Role::Pole, "s1")).unwrap());
static SIGNATURE: LazyLock<Vec<u8>> = LazyLock::new(|| POLE.sign(Purpose::Seal, b"body"));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for signature in [input, &damaged(&SIGNATURE, input)] {
        let signer = POLE.trust().signer(Purpose::Seal, b"body", signature);
        assert!(signer.is_err() || signer.is_ok_and(|signer| signer == *POLE.identity()));
        assert!(POLE.trust().sealer(b"body", signature).is_none(), "a pole may not seal");
    }
    if let [b'n', rest @ ..] = input {
        let mut noise = Noise::new(&POLE);
        let (first, mut call) = noise.initiate(b"call");
        let (second, _) = noise.respond(&first, b"answer").unwrap();
        let callers = [rest, &damaged(&first, rest)].map(|first| noise.respond(first, b"").map(|(_, it)| it));
        let called = [rest, &damaged(&second, rest)].map(|second| call.finish(second));
        assert!(callers.into_iter().chain(called).flatten().all(|agreed| agreed.peer == NodeId::of("p1")));
    }
});
