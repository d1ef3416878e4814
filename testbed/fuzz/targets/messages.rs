//! No series of messages from a peer with a key makes a node's links panic, or ask to be woken in the past. Nor do any
//! bytes upset the decoders of what those messages carry.
//!
//! The input is one event after another: a wait in milliseconds, the length of a message that the node sends, and the
//! peer's message, which may be any piece of a long one or an ask for any pieces.

#![no_main]

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use poletop_plan::{Memory, NodeId, deflate};
use poletop_protocol::history::{Page, Period};
use poletop_protocol::link::{Links, MAX_DATAGRAM, Unsecured};
use poletop_protocol::report::{Query, Report};
use poletop_protocol::{Instant, Message};

const NODE: NodeId = NodeId(1);
const PEER: NodeId = NodeId(2);

fn start(me: NodeId) -> Links {
    Links::new(Instant(0), me, me.0, Box::new(Unsecured { me, is_gateway: false }))
}

fn carry(from: &mut Links, to: &mut Links) {
    from.flush();
    while let Some(datagram) = from.poll_datagram() {
        assert!(datagram.bytes.len() <= MAX_DATAGRAM);
        to.handle_datagram(SocketAddr::from((Ipv4Addr::LOCALHOST, 1)), &datagram.bytes);
    }
    while to.poll_event().is_some() {}
}

/// The peer's own links would never make such a piece, and could not send it.
fn is_too_long_a_piece(message: &Message) -> bool {
    matches!(message, Message::Fragment(_)) && poletop_protocol::message::encode(message).len() > 1_000
}

fn play(mut bytes: &[u8]) {
    let (mut node, mut peer, mut now) = (start(NODE), start(PEER), Instant(0));
    peer.introduce(NODE);
    peer.send(NODE, Message::Ping);
    carry(&mut peer, &mut node);
    carry(&mut node, &mut peer);
    while let Ok(((wait, length, message), rest)) = postcard::take_from_bytes::<(u8, u16, Message)>(bytes) {
        (bytes, now) = (rest, now + Duration::from_millis(wait.into()));
        [&mut node, &mut peer].into_iter().for_each(|links| links.set_time(now, now));
        node.send(PEER, Message::Reply(vec![0; length.into()]));
        if !is_too_long_a_piece(&message) {
            peer.send(NODE, message);
        }
        carry(&mut peer, &mut node);
        carry(&mut node, &mut peer);
        assert!(node.next_timer() > now);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    play(bytes);
    _ = (postcard::from_bytes::<Query>(bytes), postcard::from_bytes::<Report>(bytes));
    _ = (postcard::from_bytes::<Page>(bytes), Period::decode(bytes));
    for packed in [bytes.to_vec(), deflate(bytes)] {
        Report { packed, ..Report::default() }.unpacked(Memory::UNLIMITED, || 100_000);
    }
});
