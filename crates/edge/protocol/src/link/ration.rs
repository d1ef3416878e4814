//! What one peer may cost this node. A key may be stolen, so each has a ration, which is far more than honest use needs.
//!
//! What is over the ration is dropped before it is worked on, as if the network had lost it. It is counted as `excessive`.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_plan::{NodeId, Rows};

use super::Links;
use crate::budget::Budget;
use crate::edge::Bands;
use crate::message::SliceTalk;
use crate::{Instant, Message};

/// Reading is measured in bytes, with a word that is unpacked as one more. These are added for what they set off.
const DATAGRAM_WEIGHT: usize = 500;
const MESSAGE_WEIGHT: usize = 50;
/// What any peer may have read each second. That takes about a hundredth of a core.
const WEIGHT_PER_S: usize = 1_000_000;
/// For each edge that a peer has here, it may send this many more of its largest notes. A hurried edge sends 60.
const NOTES_PER_S: usize = 100;
/// On the wire and unpacked together, at most.
const WORD_WEIGHT: usize = 16;
/// No byte is unpacked to more words than this.
const MOST_WORDS_IN_A_BYTE: usize = 48;
/// Any frame may have this many words more than the plan's rows need, for its heading. So a small one for a plan that has
/// yet to arrive is heard too, and shows that there is one.
const SPARE_WORDS: usize = 1_024;

/// A peer may make forty requests a second. A gateway in a hurry makes thirteen.
const REQUEST: Duration = Duration::from_millis(25);
/// Each request that a depot passes on. Its gateways may all be asking at once.
const RELAYED: Duration = Duration::from_micros(100);
/// A new session makes a node say much of what it knows again.
const SESSION: Duration = Duration::from_millis(100);
/// How much of its ration a peer may use ahead of time.
const BURST: Duration = Duration::from_secs(2);

/// What the plans give a peer reason to send.
#[derive(Clone, Copy, Debug, Default)]
pub struct Expected {
    weight_per_s: usize,
    most_words: usize,
}

impl Expected {
    /// The peer may speak on one more edge, where a frame has at most this many words and bytes of shape.
    pub fn add_edge(&mut self, words: usize) {
        let words = words.min(Rows::MOST_WORDS);
        let note = DATAGRAM_WEIGHT + MESSAGE_WEIGHT + WORD_WEIGHT * words;
        self.weight_per_s = self.weight_per_s.saturating_add(NOTES_PER_S * note);
        self.most_words = self.most_words.max(words);
    }
}

/// It outlasts sessions, so that a new one brings no new ration.
pub struct Ration {
    expected: Expected,
    reading: Account,
    /// Kept apart, so that a peer which asks too much is still heard on its edges.
    requests: Account,
    /// Signatures that were checked in vain.
    forgeries: Budget<16, 100>,
}

/// The time until which a ration has been used.
struct Account(Instant);

impl Account {
    fn is_open(&self, now: Instant) -> bool {
        self.0 <= now + BURST
    }

    fn charge(&mut self, now: Instant, cost: Duration) {
        self.0 = self.0.max(now) + cost;
    }

    /// Charges it, and says so, if it is open.
    fn take(&mut self, now: Instant, cost: Duration) -> bool {
        let is_open = self.is_open(now);
        self.charge(now, if is_open { cost } else { Duration::ZERO });
        is_open
    }
}

impl Default for Ration {
    fn default() -> Ration {
        let (reading, requests) = (Account(Instant::LONG_AGO), Account(Instant::LONG_AGO));
        Ration { expected: Expected::default(), reading, requests, forgeries: Budget::FULL }
    }
}

impl Ration {
    /// Whether to unpack a datagram with this much in it.
    pub fn admits_datagram(&mut self, now: Instant, length: usize) -> bool {
        self.reading.take(now, self.time_for(DATAGRAM_WEIGHT + length))
    }

    /// Whether to act on a message that has been decoded.
    pub fn admits(&mut self, now: Instant, message: &Message) -> bool {
        if let Message::Mirror(mirror) = message {
            let sizes = || mirror.sizes();
            let weight = sizes().map(|words| MESSAGE_WEIGHT + words).sum::<usize>() + mirror.bytes_of_bands();
            self.reading.charge(now, self.time_for(weight));
            return sizes().all(|words| words <= self.expected.most_words + SPARE_WORDS);
        }
        // Every datagram may have one, and has been charged for its bytes.
        if let Message::Rest(_) = message {
            return true;
        }
        let Message::Note(note) = message else {
            self.reading.charge(now, self.time_for(MESSAGE_WEIGHT));
            return cost_of_request(message).is_none_or(|cost| self.requests.take(now, cost));
        };
        let words = note.frame.as_ref().map_or(0, |dated| dated.frame.size());
        let bands = note.bands.as_ref().map_or(0, Bands::size);
        self.reading.charge(now, self.time_for(MESSAGE_WEIGHT + words + bands));
        // An edge keeps several frames of each host, so none may be larger than the plan allows.
        words <= self.expected.most_words + SPARE_WORDS
    }

    pub fn admits_session(&self, now: Instant) -> bool {
        self.requests.is_open(now)
    }

    /// Only once the caller has used its keys, since anyone can replay a call.
    pub fn charge_for_session(&mut self, now: Instant) {
        self.requests.charge(now, SESSION);
    }

    /// There is no knowing how much was unpacked before the fault was found, so the most is charged.
    pub fn charge_for_malformed(&mut self, now: Instant, length: usize) {
        self.reading.charge(now, self.time_for(MOST_WORDS_IN_A_BYTE.saturating_mul(length).min(Rows::MOST_WORDS)));
    }

    /// Whether the plans give the peer an edge here.
    pub fn has_edges(&self) -> bool {
        self.expected.weight_per_s > 0
    }

    fn time_for(&self, weight: usize) -> Duration {
        let per_s = WEIGHT_PER_S.saturating_add(self.expected.weight_per_s) as u64;
        Duration::from_micros((weight as u64 * 1_000_000).div_ceil(per_s))
    }
}

/// A request draws a reply, or has a signature checked. Any other message costs only in proportion to its length.
fn cost_of_request(message: &Message) -> Option<Duration> {
    match message {
        Message::CheckIn(_) | Message::Assignment(..) | Message::Question(_) | Message::Reminder(_) => Some(REQUEST),
        Message::Wanted(_) => Some(REQUEST),
        Message::Slices(
            SliceTalk::Have(_)
            | SliceTalk::HaveStill { .. }
            | SliceTalk::Want(_)
            | SliceTalk::WantPending(_)
            | SliceTalk::WhatHaveYou,
        ) => Some(REQUEST),
        Message::PermitRequests(requests) => Some(RELAYED * (10 + requests.len() as u32)),
        _ => None,
    }
}

impl Links {
    /// Replaces what is expected of each peer. Nothing is expected of one that is left out.
    pub fn expect(&mut self, expected: &BTreeMap<NodeId, Expected>) {
        let me = self.me;
        expected.keys().filter(|&&id| id != me).for_each(|&id| _ = self.peer(id));
        for (id, peer) in &mut self.peers {
            peer.ration.expected = expected.get(id).copied().unwrap_or_default();
        }
    }

    /// The peer has had a signature checked that was bad, or a revoked sealer's.
    pub fn note_forgery(&mut self, peer: NodeId) {
        let now = self.now;
        self.peer(peer).ration.forgeries.take(now);
    }

    /// Whether to check another signature for this peer.
    pub fn may_show_a_seal(&mut self, peer: NodeId) -> bool {
        let may = self.peers.get(&peer).is_none_or(|peer| peer.ration.forgeries.ready_at() <= self.now);
        self.counters.excessive += u64::from(!may);
        may
    }
}
