//! No damage makes a sealed assignment pass as another, and nothing that a stolen keeper seals makes a gateway panic.

#![no_main]

use std::sync::LazyLock;

use poletop_fuzz::{OnlyThePlan, PLAN, SLICES, damaged};
use poletop_gateway::{Config, Gateway, Instant, Saved};
use poletop_plan::{Assignments, NodeId, SealedAssignment, Signatures};
use poletop_protocol::link::Unsecured;
use poletop_protocol::message::encode;

static SEALED: LazyLock<Vec<u8>> = LazyLock::new(|| {
    encode(&Assignments::of(&PLAN.slices[0]).excerpt(NodeId::of("bus/b0"), &SLICES[0]).unwrap())
});

struct AnySeal;

impl Signatures for AnySeal {
    fn sealed_by(&self, _: &[u8], _: &[u8]) -> Option<NodeId> {
        Some(NodeId::of("thief"))
    }

    fn is_an_administrators(&self, _: &str, _: &[u8]) -> bool {
        false
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for bytes in [input, &damaged(&SEALED, input)] {
        let Ok(sealed) = postcard::from_bytes::<SealedAssignment>(bytes) else { continue };
        if let Some((assignment, _)) = sealed.open(&OnlyThePlan) {
            assert!(PLAN.slices.iter().any(|slice| slice.assignments().contains(&assignment)));
        }
        // A disk with this assignment and nothing else. There are zeros to spare for any later fields.
        let saved: Saved = postcard::from_bytes(&encode(&(Some(sealed), [0_u8; 32]))).unwrap();
        let (name, me) = ("bus/b0".into(), NodeId::of("bus/b0"));
        let (signatures, security) = (Box::new(AnySeal), Box::new(Unsecured { me, is_gateway: true }));
        let config = Config { name, boot: 1, sign: Box::new(|_| Vec::new()), contacts: Vec::new(), trace: true, signatures, security };
        let mut gateway = Gateway::new(Instant(0), config, saved);
        (0..4).for_each(|second| _ = gateway.advance(Instant(second * 1_000_000)));
    }
});
