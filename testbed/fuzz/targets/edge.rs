//! No series of notes, with any frames, bands and terms, makes a child panic or spin, or makes a frame look fresher than now.
//!
//! The input is one event after another: a wait in milliseconds, a host, our own new rows, and that host's note.

#![no_main]

use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{NodeId, TreeName};
use poletop_protocol::edge::{Channel, Child, Post, Role, Unaddressed};
use poletop_protocol::link::{Links, Sender, Unsecured};
use poletop_protocol::{Frame, Instant};

type Event = (u8, u8, Vec<i64>, Unaddressed);

fn play(role: Role, mut bytes: &[u8]) {
    let (me, channel, mut now) = (NodeId(9), Channel { tree: TreeName(1), child: 1 }, Instant(0));
    let mut links = Links::new(now, me, 1, Box::new(Unsecured { me, is_gateway: false }));
    let mut child = Child::new(channel, (0..3).map(NodeId).collect(), role, poletop_plan::Timing::USUAL);
    while let Ok(((wait, host, words, note), rest)) = postcard::take_from_bytes::<Event>(bytes) {
        (bytes, now) = (rest, now + Duration::from_millis(4 * u64::from(wait)));
        links.set_time(now, now);
        let mut frame = Frame::empty(links.next_number(), now);
        frame.rows.push(words);
        child.offer(Arc::new(frame));
        child.send(&mut links);

        let sender = Sender { id: NodeId((host % 4).into()), is_gateway: false, boot: (host / 128).into(), sent: now };
        if let Ok(Some(answer)) = child.hear(sender, note.on(channel), &links) {
            assert!(answer.frame.oldest <= now);
            child.take(answer);
        }
        // The bands that were decoded go back through the encoder, around the host's own words.
        child.wish(&child.allowed());
        child.send(&mut links);
        assert!(child.next_timer(&links) > now);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for role in [Role::Gateway, Role::Aggregator] {
        play(role, bytes);
    }
});
