//! Sessions with other controllers: greetings, clocks, and messages packed into packets.

mod fragments;
mod session;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

pub use fragments::PIECE;
use poletop_plan::ControllerId;
use session::Session;
pub use session::USUAL_ROUND_TRIP;

use crate::time::Stamp;
use crate::timing::SLOW_ROUND_TRIP;
use crate::wire::{self, GREETING, Greeting, Message};
use crate::{Action, Counters, Instant, MAX_PACKET};

const GREETING_GAP: Duration = Duration::from_millis(80);
/// A link that a takeover would need is kept up, so that the takeover waits for no handshake.
const KEEP_WARM: Duration = Duration::from_secs(20);
const REWARM: Duration = Duration::from_secs(2);
const FORGET: Duration = Duration::from_secs(30);

pub struct Peers {
    me: ControllerId,
    boot: u64,
    peers: BTreeMap<ControllerId, Peer>,
    warm: BTreeSet<ControllerId>,
    /// Those with something to send.
    waiting: BTreeSet<ControllerId>,
    /// Between two sites that this controller hosts.
    pub looped: VecDeque<Message>,
    /// When any peer was last heard.
    pub heard_any: Option<Instant>,
    /// Which of the latest round trips, to any peer, were slow. The last is the lowest bit.
    slow_round_trips: u32,
}

#[derive(Default)]
struct Peer {
    session: Option<Session>,
    /// Encoded messages, and whether each goes twice.
    outbox: Vec<(Vec<u8>, bool)>,
    must_greet: bool,
    greeted: Option<Instant>,
    sent: Option<Instant>,
}

/// What a packet held.
pub enum Received {
    /// The peer has started, or this controller has: what was sent before went nowhere.
    NewSession,
    Messages(Vec<Message>),
}

impl Peers {
    pub fn new(me: ControllerId, boot: u64) -> Peers {
        let (peers, warm, waiting, looped, heard_any, slow_round_trips) = Default::default();
        Peers { me, boot, peers, warm, waiting, looped, heard_any, slow_round_trips }
    }

    fn session(&self, peer: ControllerId) -> Option<&Session> {
        self.peers.get(&peer)?.session.as_ref()
    }

    pub fn boot_of(&self, peer: ControllerId) -> Option<u64> {
        if peer == self.me { Some(self.boot) } else { self.session(peer).map(|session| session.boot) }
    }

    /// With no session the stamp is never used, since nothing is sent.
    pub fn stamp(&self, peer: ControllerId, moment: Instant) -> Stamp {
        self.session(peer).map_or(Stamp::of(moment), |session| session.stamp(moment))
    }

    pub fn round_trip(&self, peer: ControllerId) -> Duration {
        self.session(peer).and_then(|session| session.round_trip).unwrap_or(USUAL_ROUND_TRIP)
    }

    /// It shows sooner what each session's own estimate takes seconds to learn. Where packets are held back, two slow
    /// round trips in a row are common. So for each recent spell that ended, however short, the next must be longer.
    pub fn have_slowed(&self) -> bool {
        let spell = self.slow_round_trips.trailing_ones();
        let ended = (self.slow_round_trips & !(self.slow_round_trips << 1) & !1).count_ones();
        spell >= 2 + ended.min(4)
    }

    /// Whether a message for the peer would cost no packet of its own.
    pub fn has_packet_for(&self, peer: ControllerId) -> bool {
        self.waiting.contains(&peer)
    }

    pub fn heard(&self, peer: ControllerId) -> Option<Instant> {
        self.session(peer).map(|session| session.heard)
    }

    /// Whether the peer has answered a ping sent at or after `since`, which proves both directions.
    pub fn has_answered(&self, peer: ControllerId, since: Instant) -> bool {
        let since = Stamp::of(since).before(since);
        peer == self.me || self.session(peer).and_then(|session| session.answered).is_some_and(|at| at >= since)
    }

    /// With no session yet the message is dropped, and a greeting goes instead.
    pub fn queue(&mut self, now: Instant, to: ControllerId, message: Message, twice: bool) {
        if to == self.me {
            return self.looped.push_back(message);
        }
        let peer = self.peers.entry(to).or_default();
        if peer.session.is_none() {
            return self.greet(now, to);
        }
        let bytes = wire::encode(&message);
        if bytes.len() <= PIECE {
            peer.outbox.push((bytes, twice));
        } else {
            peer.outbox.extend(fragments::split(&bytes).map(|fragment| (wire::encode(&fragment), twice)));
        }
        self.waiting.insert(to);
    }

    fn greet(&mut self, now: Instant, to: ControllerId) {
        if self.peers.get(&to).and_then(|peer| peer.greeted).is_none_or(|at| now - at >= GREETING_GAP) {
            self.greet_at_once(to);
        }
    }

    pub fn greet_at_once(&mut self, to: ControllerId) {
        self.peers.entry(to).or_default().must_greet = true;
        self.waiting.insert(to);
    }

    pub fn receive(&mut self, now: Instant, from: ControllerId, packet: &[u8], counters: &mut Counters) -> Received {
        let mut messages = Vec::new();
        let well_formed = match packet.split_first_chunk().map(|(tag, rest)| (u32::from_le_bytes(*tag), rest)) {
            None => false,
            Some((GREETING, rest)) => match postcard::from_bytes(rest) {
                Ok(greeting) if self.hear_greeting(now, from, &greeting) => return Received::NewSession,
                greeting => greeting.is_ok(),
            },
            Some((tag, rest)) if self.boot_of(from).is_some_and(|boot| tag == wire::tag(boot, self.boot)) => {
                self.unpack(now, from, rest, &mut messages).is_some()
            }
            Some(_) => {
                counters.replayed += 1;
                self.greet(now, from);
                true
            }
        };
        counters.malformed += u64::from(!well_formed);
        Received::Messages(messages)
    }

    /// A greeting from an earlier boot may come late and displace the right session. That is safe, since tags and
    /// stamps stay true, and the next packet's wrong tag mends it.
    fn hear_greeting(&mut self, now: Instant, from: ControllerId, greeting: &Greeting) -> bool {
        let is_new = self.boot_of(from) != Some(greeting.boot);
        if is_new {
            let peer = self.peers.entry(from).or_default();
            peer.session = Some(Session::new(now, greeting));
            peer.outbox.clear();
        }
        if greeting.knows != Some(self.boot) {
            self.greet_at_once(from);
        } else if is_new {
            self.waiting.insert(from);
        }
        is_new
    }

    fn unpack(&mut self, now: Instant, from: ControllerId, mut bytes: &[u8], into: &mut Vec<Message>) -> Option<()> {
        while !bytes.is_empty() {
            let message;
            (message, bytes) = postcard::take_from_bytes(bytes).ok()?;
            let session = self.peers.get_mut(&from)?.session.as_mut()?;
            (session.heard, self.heard_any) = (now, Some(now));
            if let Message::Clock(_, sent) | Message::Pong(sent) = message {
                let is_slow = now - sent.before(now) >= SLOW_ROUND_TRIP;
                self.slow_round_trips = self.slow_round_trips << 1 | u32::from(is_slow);
            }
            match message {
                Message::Clock(theirs, ours) => session.hear_clock(now, theirs, ours),
                Message::Pong(stamp) => session.hear_pong(now, stamp.before(now)),
                Message::Fragment { id, index, count, bytes } => {
                    if let Some(whole) = session.reassembly.add(id, index, count, bytes) {
                        into.push(postcard::from_bytes(&whole).ok()?);
                    }
                }
                other => into.push(other),
            }
        }
        Some(())
    }

    pub fn keep_warm(&mut self, peers: BTreeSet<ControllerId>) {
        self.warm = peers;
        self.warm.remove(&self.me);
    }

    pub fn tick(&mut self, now: Instant) {
        for &id in &self.warm {
            let peer = self.peers.entry(id).or_default();
            let period = if peer.session.is_some() { KEEP_WARM } else { REWARM };
            if peer.sent.is_none_or(|at| now - at >= period) {
                peer.must_greet |= peer.session.is_none();
                self.waiting.insert(id);
            }
        }
        let (warm, waiting) = (&self.warm, &self.waiting);
        self.peers.retain(|id, peer| {
            peer.sent.is_some_and(|at| now - at < FORGET) || warm.contains(id) || waiting.contains(id)
        });
    }

    /// Everything for one peer shares a packet, and second copies share another.
    pub fn flush(&mut self, now: Instant, actions: &mut VecDeque<Action>) {
        while let Some(to) = self.waiting.pop_first() {
            let Some(peer) = self.peers.get_mut(&to) else { continue };
            peer.sent = Some(now);
            if std::mem::take(&mut peer.must_greet) {
                peer.greeted = Some(now);
                let knows = peer.session.as_ref().map(|session| session.boot);
                let greeting = wire::encode(&Greeting { boot: self.boot, clock: now.0, knows });
                actions.push_back(Action::Packet { to, bytes: [&GREETING.to_le_bytes()[..], &greeting].concat() });
            }
            let Some(session) = &mut peer.session else { continue };
            let tag = wire::tag(self.boot, session.boot);
            let clock = session.clock_if_due(now).map(|clock| wire::encode(&clock));
            let mut emit = |bytes| actions.push_back(Action::Packet { to, bytes });
            pack(tag, clock.iter().chain(peer.outbox.iter().map(|(bytes, _)| bytes)), &mut emit);
            pack(tag, peer.outbox.iter().filter(|(_, twice)| *twice).map(|(bytes, _)| bytes), &mut emit);
            peer.outbox.clear();
        }
    }
}

fn pack<'a>(tag: u32, messages: impl Iterator<Item = &'a Vec<u8>>, emit: &mut impl FnMut(Vec<u8>)) {
    let mut packet = Vec::new();
    for message in messages {
        if packet.len() + message.len() > MAX_PACKET {
            emit(std::mem::take(&mut packet));
        }
        if packet.is_empty() {
            packet.reserve(128);
            packet.extend(tag.to_le_bytes());
        }
        packet.extend_from_slice(message);
    }
    if !packet.is_empty() {
        emit(packet);
    }
}
