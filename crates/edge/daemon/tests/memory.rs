//! A whole node on a board of 64 MB. The memory that is counted is the process's, so this has a binary to itself.

#[allow(dead_code)]
#[path = "daemon/rig.rs"]
mod rig;

use std::time::Instant;

use poletop_edge::memory::Counting;
use poletop_plan::{NodeId, Slice};
use poletop_trust::{Purpose, Role};
use rig::{Caller, Rig, empty_slice, node_id};

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[test]
fn no_slice_is_opened_that_a_board_has_no_memory_for() {
    let mut rig = Rig::new();
    let key = rig.issue("stolen", Role::Substation);
    let keeps = vec![NodeId(0).home_site(); 8_100_000];
    let sealed = Slice { keeps, ..empty_slice(9) }.seal(|text| key.sign(Purpose::Seal, text));

    rig.config.memory_mb = Some(64);
    rig.start();
    let mut thief = Caller::new(key, rig.config.listen);
    thief.transport.send_bulk(
        Instant::now(),
        node_id(),
        postcard::to_extend(&vec![poletop_controller::Parcel::from(sealed)], vec![0]).unwrap(),
    );
    thief.pump_until("it has been read", |_| rig.totals().controller.malformed + rig.totals().revision > 0);
    assert_eq!(rig.totals().revision, 0, "it took more memory than a board has");
    thief.send_slice(2, &[]);
    thief.pump_until("a small one is taken", |_| rig.totals().revision == 2);
}
