//! A real controller, as its peers' keys and its own are replaced.

use poletop_edge::noise::Noise;
use poletop_plan::{Floor, Floors, KeyGeneration};
use poletop_protocol::Message;
use poletop_trust::{Access, Role};

use crate::connected;
use crate::rig::{Rig, node_id};

const SECOND: KeyGeneration = KeyGeneration(2);

#[test]
fn a_retired_key_has_no_session_stream_or_seal_even_after_a_restart_and_its_names_new_key_has_all() {
    let mut rig = Rig::started();
    let (mut old, mut other) = (connected(&rig, "s", Role::Substation), connected(&rig, "other", Role::Substation));
    old.send_slice(999_999_999, &[]);
    old.pump_until("its slice is in force", |_| rig.totals().revision == 999_999_999);
    let floor = [rig.revocation_below("s", Some(SECOND), Access::Administer)];
    other.send_slice(1_000_000_000, &floor);
    other.pump_until("the slice is in force", |_| rig.totals().revision == 1_000_000_000);
    old.pump_until("it is cut off", |old| old.transport.connection_count() == 0);

    rig.authority.generation = SECOND;
    for start in 1..=2 {
        old.pump_until("it is refused twice", |old| {
            old.send_nonsense();
            old.send_long_nonsense();
            rig.totals().transport.revoked >= 2 && rig.totals().controller.links.revoked >= 2
        });
        assert_eq!(rig.totals().controller.malformed, 0, "nothing of it reaches the controller");

        let mut new = connected(&rig, "s", Role::Substation);
        let new_key = std::mem::replace(&mut new.sealer, old.sealer.clone());
        new.send_slice(1_999_999_999, &floor);
        new.pump_until("the old seal is counted", |_| rig.totals().controller.forged == 1);
        new.sealer = new_key;
        new.send_slice(1_000_000_000 + start, &floor);
        new.pump_until("the new seal is in force", |_| rig.totals().revision == 1_000_000_000 + start);
        rig.stop();
        rig.start();
    }
}

#[test]
fn a_session_moves_to_the_new_keys_of_both_its_ends_before_the_old_ones_are_retired() {
    let mut rig = Rig::started();
    let mut peer = connected(&rig, "s", Role::Substation);
    rig.authority.generation = SECOND;
    let await_sessions = |peer: &mut crate::rig::Caller, count| {
        peer.pump_until("there is a new session", |peer| {
            peer.send(Message::Ping);
            rig.totals().controller.links.connected >= count && peer.links.counters.connected >= count
        });
    };
    peer.links.change_key(Box::new(Noise::new(&rig.issue("s", Role::Substation))));
    await_sessions(&mut peer, 2);
    // The controller has no address for this peer, as for a gateway.
    rig.issue("node", Role::Pole).save(&rig.config.credentials).unwrap();
    await_sessions(&mut peer, 3);
    assert_eq!(peer.links.raise_floors(&Floors::from_iter([Floor::new(None, SECOND)])), []);
    assert_eq!(peer.sessions_made, 1, "the connection never ended");
    assert_eq!(peer.links.raise_floors(&Floors::from_iter([Floor::new(None, KeyGeneration(3))])), [node_id()]);
}
