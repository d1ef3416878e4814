//! No gateway's disk, of any build, makes it panic as it starts. Nor does any log of alarms upset the historian.
//!
//! The first byte chooses the file. A gateway's is damaged behind its checksum.

#![no_main]

use std::sync::LazyLock;

use poletop_fuzz::{OnlyThePlan, PLAN, SLICES, damaged};
use poletop_gateway::{Config, Gateway, Instant, Saved};
use poletop_language::Number;
use poletop_plan::kept::SavedState;
use poletop_plan::permit::{Later, SentCommand};
use poletop_plan::write::{Delivery, Sending};
use poletop_plan::{Assignments, DeviceName, NodeId, Revision};
use poletop_protocol::link::Unsecured;
use poletop_protocol::message::encode;

const GATEWAY: &str = "bus/b0";

/// Each field has something in it, apart from the revocations. It is of format 3.
static SAVED: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let (me, device) = (NodeId::of(GATEWAY), DeviceName { table: "bus".into(), id: "b0".into() });
    let sealed = Assignments::of(&PLAN.slices[0]).excerpt(me, &SLICES[0]).unwrap();
    let states = vec![SavedState { device: device.clone(), name: "wear".into(), columns: vec![("x".into(), Number::ONE)], stamp: Default::default() }];
    let in_force = Some((Number::ONE, Sending { delivery: Delivery::Unknown, place: Some(1) }, me));
    let commands = vec![SentCommand { in_force, ..SentCommand::none(device.clone(), "excess".into(), 1, Later::OnDiskOf(me)) }];
    let (owed, revocations) = (vec![(&device, "limit", Revision(1), Number::ONE)], Vec::<u8>::new());
    encode(&(Some(&sealed), revocations, &states, 100_001_u64, vec![&device], &states, owed, vec![&sealed], commands))
});

fn start(saved: Saved) {
    let (name, me) = (GATEWAY.into(), NodeId::of(GATEWAY));
    let (signatures, security) = (Box::new(OnlyThePlan), Box::new(Unsecured { me, is_gateway: true }));
    let config = Config { name, boot: 1, memory: poletop_plan::Memory::UNLIMITED, sign: Box::new(|_| Vec::new()), contacts: Vec::new(), trace: true, signatures, security };
    let mut gateway = Gateway::new(Instant(0), config, saved);
    (0..8).for_each(|step| _ = gateway.advance(Instant(step * 500_000)));
}

static FOLDER: LazyLock<tempfile::TempDir> = LazyLock::new(|| tempfile::tempdir().unwrap());

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let bytes = match input {
        [b'g', blows @ ..] => damaged(&SAVED, blows),
        [b'{', ..] => return poletop_historian::fuzzing::as_the_log_of_alarms(&FOLDER.path().join("log"), input),
        _ => input.to_vec(),
    };
    // Otherwise the target would no longer reach the code that it is for.
    assert!(input != b"g" || Saved::read(3, &bytes, |_, _| None).is_some());
    (1..=Saved::FORMAT)
        .filter_map(|heading| Saved::read(heading, &bytes, |_, _| None))
        .for_each(|(saved, _)| start(saved));
});
