//! No series of notes, with any frames and any bands, makes an edge panic or spin, or makes a frame look fresher than now.
//!
//! The input is one event after another: a wait in milliseconds, a host, our own new rows, and that host's note.

#![no_main]

use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{NodeId, PlanName, Rows};
use poletop_protocol::edge::{Edge, Facing, Post, Stance};
use poletop_protocol::link::{Links, Sender, Unsecured};
use poletop_protocol::message::{Channel, Flags, Note};
use poletop_protocol::{Frame, Instant};

type Event = (u8, u8, Vec<i64>, u8, u64, Option<(u16, Arc<Frame>)>, Vec<u8>);

fn play(facing: Facing, mut bytes: &[u8]) {
    let (me, channel, mut now) = (NodeId(9), Channel { plan: PlanName(1), child: 1 }, Instant(0));
    let mut links = Links::new(now, me, 1, Box::new(Unsecured { me, is_gateway: false }));
    let mut edge = Edge::new(channel, facing, (0..3).map(NodeId));
    while let Ok(((wait, host, words, flags, echo, frame, bands), rest)) = postcard::take_from_bytes::<Event>(bytes) {
        (bytes, now) = (rest, now + Duration::from_millis(4 * u64::from(wait)));
        links.set_time(now, now);
        let (id, mut rows, (stirs, answers)) = (links.next_number(), Rows::default(), Default::default());
        rows.push(words);
        edge.offer(now, Arc::new(Frame { id, oldest: now, younger_ms: Default::default(), missing: 0, unread: Default::default(), is_half_delivered: false, has_a_straggler: false, unreached: 0, is_frail: false, is_recovering: false, silence: Default::default(), partial: Default::default(), ramping: Default::default(), premature: Default::default(), watched: None, restarted: None, news: 0, route: 0, timing_ms: 0, stirs, answers, rows, past: Default::default() }));
        edge.send(Stance { wants: true, is_stuck: false }, &mut links);

        let sender =
            Sender { id: NodeId((host % 4).into()), is_gateway: false, boot: (host / 128).into(), sent: now };
        let (flags, bands) = (Flags::from_bits_retain(flags), Some((id, bands.into())));
        edge.hear(sender, Note { channel, flags, number: id, echo, frame, bands, awaits_ms: None }, &mut links);
        edge.review(&mut links);
        // The bands that were decoded go back through the encoder, around the host's own words.
        let allowed = edge.allowed().to_vec();
        edge.wish(&allowed);
        edge.send(Stance { wants: true, is_stuck: false }, &mut links);
        assert!(edge.believed().is_none_or(|heard| heard.frame.oldest <= now));
        assert!(edge.next_timer(now) > now);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    [Facing::Site, Facing::Parent, Facing::Child, Facing::Gateway].into_iter().for_each(|facing| play(facing, bytes));
});
