//! Replayed, forged and malformed datagrams, sent to the real sockets of a controller and of a gateway.

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use poletop_plan::{NodeId, Revision};
use poletop_protocol::Message;
use poletop_protocol::message::{CheckIn, Receipt};
use poletop_trust::{Access, Authority, Identity, Role};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::connected;
use crate::rig::{Caller, Rig, eventually};

/// Sends each, and gives the bytes that were sent and the bytes that came back.
fn barrage(to: SocketAddr, packets: impl IntoIterator<Item = Vec<u8>>) -> (usize, usize) {
    let (socket, mut sent, mut received) = (UdpSocket::bind("127.0.0.1:0").unwrap(), 0, 0);
    let mut listen = |patience| {
        socket.set_read_timeout(Some(patience)).unwrap();
        received += std::iter::from_fn(|| socket.recv(&mut [0; 1_500]).ok()).sum::<usize>();
    };
    for (number, packet) in packets.into_iter().enumerate() {
        sent += socket.send_to(&packet, to).unwrap();
        // Slowly enough that the socket's buffer drops none.
        if number % 50 == 49 {
            listen(Duration::from_millis(2));
        }
    }
    listen(Duration::from_millis(300));
    (sent, received)
}

/// Real datagrams that are cut short or have a byte changed, and noise that starts with each possible byte.
fn garbage(real: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut random = StdRng::seed_from_u64(1);
    let mut packets = Vec::new();
    for packet in real {
        for at in (0..packet.len()).filter(|at| *at < 40 || at % 8 == 0) {
            let mut bent = packet.clone();
            bent[at] ^= random.random_range(1..=255u8);
            packets.extend([packet[..at].to_vec(), bent]);
        }
    }
    for first in 0..=255 {
        for length in [0, 3, 7, 30, 1_199, 2_000] {
            packets.push([first].into_iter().chain((0..length).map(|_| random.random())).collect());
        }
    }
    packets
}

#[test]
fn garbage_reaches_no_controller_and_ends_no_session() {
    let rig = Rig::started();
    let mut caller = connected(&rig, "p", Role::Pole);
    caller.send_nonsense();
    eventually("the real one is counted", || rig.totals().controller.malformed == 1);

    let (sent, received) = barrage(rig.config.listen, garbage(&caller.sent));
    assert!(received < sent, "{sent} bytes drew {received}");
    caller.send_nonsense();
    eventually("the session still works", || rig.totals().controller.malformed == 2);
    let controller = rig.totals().controller;
    assert_eq!((controller.forged, controller.links.malformed, controller.links.connected), (0, 0, 1));
    assert!(controller.links.refused > 0 && controller.links.forged > 0 && controller.links.stray > 0);
}

#[test]
fn garbage_reaches_no_gateway_and_ends_no_session() {
    let rig = Rig::started();
    let gateway = rig.start_gateway();
    let mut caller = Caller::new(rig.issue("p", Role::Pole), gateway.config.listen.unwrap());
    caller.callee = NodeId::of("bus/b1");
    caller.connect();

    let (sent, received) = barrage(gateway.config.listen.unwrap(), garbage(&caller.sent));
    assert!(received < sent, "{sent} bytes drew {received}");
    // A gateway has no business with slices, so it counts this as forged.
    caller.send_nonsense();
    eventually("the session still works", || gateway.totals().gateway.forged > 0);
    let totals = gateway.totals().gateway;
    assert_eq!((totals.forged, totals.malformed, totals.links.malformed, totals.links.connected), (1, 0, 0, 2));
}

#[test]
fn a_whole_session_that_is_replayed_is_not_believed_even_after_a_restart() {
    let mut rig = Rig::started();
    let mut caller = connected(&rig, "p", Role::Pole);
    caller.send_nonsense();
    eventually("the real one is counted", || rig.totals().controller.malformed == 1);

    for real in [1, 0] {
        barrage(rig.config.listen, caller.sent.clone());
        eventually("the replay is counted", || {
            let links = rig.totals().controller.links;
            links.replayed + links.stray > 0
        });
        let controller = rig.totals().controller;
        assert_eq!((controller.malformed, controller.links.connected), (real, real));
        rig.stop();
        rig.start();
    }
}

#[test]
fn the_start_of_a_recorded_call_draws_no_long_reply() {
    let rig = Rig::started();
    let mut caller = Caller::new(rig.issue("p", Role::Pole), rig.config.listen);
    caller.send(Message::Ping);
    let (_, received) = barrage(rig.config.listen, vec![caller.sent[0][..4].to_vec(); 100]);
    assert_eq!(received, 0);
}

#[test]
fn an_operator_or_another_grids_node_gets_no_session() {
    let rig = Rig::started();
    let foreign = Authority::generate().unwrap().issue(&Identity::gateway("bus/b1")).unwrap();
    for credentials in [foreign, rig.authority.issue(&Identity::operator("ann", Access::Administer)).unwrap()] {
        let mut caller = Caller::new(credentials, rig.config.listen);
        caller.send_nonsense();
        assert_eq!(barrage(rig.config.listen, caller.sent).1, 0);
    }
    eventually("each is counted twice", || rig.totals().controller.links.refused == 4);
}

#[test]
fn a_gateway_cannot_speak_as_a_controller_nor_a_controller_as_a_gateway() {
    let rig = Rig::started();
    let mut gateway = Caller::new(rig.authority.issue(&Identity::gateway("bus/b1")).unwrap(), rig.config.listen);
    gateway.connect();
    gateway.send_nonsense();
    let mut pole = connected(&rig, "p", Role::Pole);
    pole.send(Message::CheckIn(CheckIn {
        site: None,
        revision: Revision(0),
        revocations: 0,
        request: None,
        lacks_a_depot: false,
        remit: None,
    }));
    pole.send(Message::Receipt(Receipt {
        revision: Revision(9),
        is_assigned: true,
        is_depot: true,
        is_strained: false,
        remit: None,
        record: Default::default(),
    }));
    eventually("all are counted", || rig.totals().controller.forged == 3);
    assert_eq!((rig.totals().controller.malformed, rig.totals().revision), (0, 0));
}
