//! Sessions between nodes: authenticated datagrams that are dated, packed, and never acknowledged or sent again.
//!
//! Give [`Links`] the time and each datagram that arrives, and drain [`Links::poll_event`]. After sending, call
//! [`Links::flush`] and drain [`Links::poll_datagram`]. A message to a peer with no session is dropped, and starts a
//! handshake instead; [`Event::Connected`] then tells the sender to say it again.

mod clock;
mod fragments;
mod handshake;
mod security;
mod session;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use clock::{PeerClock, Stamp, USUAL_ROUND_TRIP};
use fragments::{PIECE, Reassembly};
use handshake::{Dial, Unproven};
use poletop_plan::NodeId;
use rustc_hash::FxHashMap;
pub use security::{Agreed, Cipher, Handshake, Security, TAG_BYTES, Unsecured};
use serde::{Deserialize, Serialize};
use session::{DATA, HEADER_BYTES, HELLO, Index, RESET, Refusal, Session, WELCOME};

use crate::budget::Budget;
use crate::edge::Post;
use crate::message::{Note, encode};
use crate::timing::{OVERLOADED, SHORTEST_TIMEOUT, STRAIN};
use crate::{Instant, Message};

/// No datagram is longer. With UDP and IPv6 that fits an MTU of 1,280.
pub const MAX_DATAGRAM: usize = 1_200;
const MAX_PLAIN: usize = MAX_DATAGRAM - HEADER_BYTES - TAG_BYTES;

/// A session that a failover would need is pinged when it has been idle this long, since clocks drift apart.
const KEEP_WARM: Duration = Duration::from_secs(60);
/// How often such a peer is called while there is no session.
const REWARM: Duration = Duration::from_secs(5);
/// Any other session ends when it has been silent this long.
const FORGET: Duration = Duration::from_secs(180);

/// Whether a datagram that starts with this byte is for [`Links`], and not for QUIC.
pub fn is_for_links(first_byte: u8) -> bool {
    first_byte < 0x40
}

#[derive(Debug)]
pub struct Datagram {
    pub to: Route,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// To the address in this node's contact.
    Contact(NodeId),
    /// Back to where a datagram came from. A gateway needs no fixed address.
    Origin(SocketAddr),
}

#[derive(Debug)]
pub enum Event {
    /// The peer has started, or this node has: what was sent before went nowhere.
    Connected {
        peer: NodeId,
        is_gateway: bool,
        origin: SocketAddr,
    },
    Message(Sender, Message),
}

/// Who sent a message, and when.
#[derive(Clone, Copy, Debug)]
pub struct Sender {
    pub id: NodeId,
    pub is_gateway: bool,
    /// Random, and new at each start of the sender.
    pub boot: u64,
    /// On our clock. The message was sent at this time or later.
    pub sent: Instant,
}

/// Totals since the start.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub dials: u64,
    pub connected: u64,
    /// Handshakes with a bad certificate, or from another node than the one that was called.
    pub refused: u64,
    pub revoked: u64,
    /// Handshakes that were ignored because too many came at once.
    pub deferred: u64,
    /// Datagrams of no session.
    pub stray: u64,
    pub forged: u64,
    pub replayed: u64,
    pub malformed: u64,
}

pub struct Links {
    me: NodeId,
    boot: u64,
    now: Instant,
    /// How late the node was for its own timer, this time round.
    lateness: Duration,
    /// When it was last overloaded.
    strained: Instant,
    /// The round trip to the controller last heard, or the usual one if that is longer. It is the guess for a new peer.
    likely_round_trip: Duration,
    security: Box<dyn Security>,
    random: fastrand::Rng,
    peers: BTreeMap<NodeId, Peer>,
    /// Whose session or call each of our indexes names.
    owners: FxHashMap<Index, NodeId>,
    /// Oldest first.
    unproven: VecDeque<Unproven>,
    /// Bounds the work that strangers can cause.
    handshakes: Budget<256, 1>,
    revoked: BTreeSet<NodeId>,
    /// The peers that have messages waiting.
    waiting: Vec<NodeId>,
    numbered: u64,
    plain: Vec<u8>,
    events: VecDeque<Event>,
    datagrams: VecDeque<Datagram>,
    pub counters: Counters,
}

#[derive(Default)]
struct Peer {
    has_address: bool,
    is_warm: bool,
    dial: Option<Box<Dial>>,
    connection: Option<Box<Connection>>,
    /// When `upkeep` last called or pinged it.
    tended: Option<Instant>,
}

/// All that is known of one start of one peer.
struct Connection {
    /// Never empty. We send on the first.
    sessions: Vec<Session>,
    origin: SocketAddr,
    is_gateway: bool,
    clock: PeerClock,
    heard: Instant,
    reassembly: Reassembly,
    /// Encoded messages, and whether each goes twice.
    outbox: Vec<(Vec<u8>, bool)>,
}

impl Connection {
    fn new(clock: PeerClock, origin: SocketAddr, is_gateway: bool, heard: Instant) -> Connection {
        let (sessions, reassembly, outbox) = Default::default();
        Connection { sessions, origin, is_gateway, clock, heard, reassembly, outbox }
    }

    fn boot(&self) -> u64 {
        self.sessions[0].boot
    }
}

impl Links {
    /// `boot` must be random, and new at each start.
    pub fn new(now: Instant, me: NodeId, boot: u64, security: Box<dyn Security>) -> Links {
        let (peers, owners, unproven, revoked, waiting, plain, events, datagrams, counters) = Default::default();
        let (random, handshakes, lateness) = (fastrand::Rng::with_seed(boot), Budget::FULL, Duration::ZERO);
        Links {
            numbered: 0,
            me,
            boot,
            now,
            lateness,
            strained: Instant::LONG_AGO,
            likely_round_trip: USUAL_ROUND_TRIP,
            security,
            random,
            peers,
            owners,
            unproven,
            handshakes,
            revoked,
            waiting,
            plain,
            events,
            datagrams,
            counters,
        }
    }

    /// `due` is when the node had asked to be woken.
    pub fn set_time(&mut self, now: Instant, due: Instant) {
        (self.now, self.lateness) = (now, now - due);
        self.strained = if self.is_overloaded() { now } else { self.strained };
    }

    pub fn boot(&self) -> u64 {
        self.boot
    }

    /// The driver knows this node's address, so it can be called.
    pub fn introduce(&mut self, id: NodeId) {
        self.peer(id).has_address = true;
    }

    /// Keeps sessions with these nodes open, and only these, so that a failover waits for no handshake.
    pub fn keep_warm(&mut self, warm: &BTreeSet<NodeId>) {
        self.peers.iter_mut().for_each(|(id, peer)| peer.is_warm = warm.contains(id));
    }

    /// Shuts a node out for good.
    pub fn revoke(&mut self, id: NodeId) {
        self.revoked.insert(id);
        self.hang_up(id);
    }

    pub fn round_trip(&self, peer: NodeId) -> Duration {
        let unknown = if peer == self.me { Duration::ZERO } else { USUAL_ROUND_TRIP };
        self.connection(peer).map_or(unknown, |connection| connection.clock.round_trip())
    }

    /// When anything last came from the peer.
    pub fn heard(&self, peer: NodeId) -> Option<Instant> {
        self.connection(peer).map(|connection| connection.heard)
    }

    pub fn session_count(&self) -> usize {
        self.peers.values().filter(|peer| peer.connection.is_some()).count()
    }

    fn peer(&mut self, id: NodeId) -> &mut Peer {
        self.peers.entry(id).or_default()
    }

    fn connection(&self, peer: NodeId) -> Option<&Connection> {
        self.peers.get(&peer)?.connection.as_deref()
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        self.send_copies(to, message, false);
    }

    /// A second copy goes in a datagram of its own, to be lost separately. A message to this node itself is an event.
    pub fn send_copies(&mut self, to: NodeId, message: Message, twice: bool) {
        if to == self.me {
            let sender = Sender { id: to, is_gateway: false, boot: self.boot, sent: self.now };
            return self.events.push_back(Event::Message(sender, message));
        }
        let Some(connection) = self.peers.get_mut(&to).and_then(|peer| peer.connection.as_mut()) else {
            return self.dial(to, false);
        };
        if connection.outbox.is_empty() {
            self.waiting.push(to);
        }
        let bytes = encode(&message);
        if bytes.len() <= PIECE {
            connection.outbox.push((bytes, twice));
        } else {
            self.numbered += 1;
            connection.outbox.extend(fragments::split(self.numbered as u32, &bytes).map(|it| (encode(&it), twice)));
        }
    }

    /// Everything for one peer shares a datagram, and second copies share another. Ages in the messages were worked
    /// out for the present time, so this must be called before that moves on.
    pub fn flush(&mut self) {
        for to in std::mem::take(&mut self.waiting) {
            let Some(connection) = self.peers.get_mut(&to).and_then(|peer| peer.connection.as_mut()) else { continue };
            let (stamp, outbox) = (encode(&connection.clock.stamp(self.now)), std::mem::take(&mut connection.outbox));
            for is_second_copy in [false, true] {
                let mut messages = outbox.iter().filter(|(_, twice)| *twice || !is_second_copy).peekable();
                while messages.peek().is_some() {
                    self.plain.clone_from(&stamp);
                    while let Some((bytes, _)) =
                        messages.next_if(|(bytes, _)| self.plain.len() + bytes.len() <= MAX_PLAIN)
                    {
                        self.plain.extend_from_slice(bytes);
                    }
                    let sealed = connection.sessions[0].seal(&self.plain);
                    self.datagrams.extend(sealed.map(|bytes| Datagram { to: Route::Origin(connection.origin), bytes }));
                }
            }
            if connection.sessions[0].is_worn() {
                self.dial(to, false);
            }
        }
    }

    pub fn handle_datagram(&mut self, origin: SocketAddr, datagram: &[u8]) {
        let Some((&[kind, a, b, c], rest)) = datagram.split_first_chunk() else { return self.counters.stray += 1 };
        match (kind, [a, b, c]) {
            (DATA, ours) => self.hear_data(origin, ours, rest),
            (HELLO, theirs) => self.hear_hello(origin, theirs, rest),
            (WELCOME, ours) => self.hear_welcome(origin, ours, rest),
            (RESET, theirs) => {
                let uses_it = |peer: &Peer| peer.connection.as_ref().is_some_and(|it| it.sessions[0].theirs == theirs);
                if let Some((&id, _)) = self.peers.iter().find(|(_, peer)| uses_it(peer)) {
                    self.dial(id, true);
                }
            }
            _ => self.counters.stray += 1,
        }
    }

    fn hear_data(&mut self, origin: SocketAddr, ours: Index, rest: &[u8]) {
        match self.decrypt(origin, ours, rest) {
            Ok(Some(from)) => self.counters.malformed += u64::from(self.unpack(from, origin).is_none()),
            Ok(None) => {
                self.counters.stray += 1;
                self.datagrams.push_back(Datagram { to: Route::Origin(origin), bytes: [&[RESET][..], &ours].concat() });
            }
            Err(Refusal::Forged) => self.counters.forged += 1,
            Err(Refusal::Replayed) => self.counters.replayed += 1,
        }
    }

    /// Leaves the content in `self.plain`, and says who sent it. `None` if there is no such session.
    fn decrypt(&mut self, origin: SocketAddr, ours: Index, rest: &[u8]) -> Result<Option<NodeId>, Refusal> {
        if let Some(&from) = self.owners.get(&ours) {
            let connection = self.peers.get_mut(&from).and_then(|peer| peer.connection.as_mut());
            let session = connection.and_then(|it| it.sessions.iter_mut().find(|session| session.ours == ours));
            return session.map(|session| session.open(rest, &mut self.plain).map(|()| from)).transpose();
        }
        let Some(at) = self.unproven.iter().position(|call| call.session.ours == ours) else { return Ok(None) };
        self.unproven[at].session.open(rest, &mut self.plain)?;
        Ok(self.unproven.remove(at).and_then(|call| self.believe(call, origin)))
    }

    fn unpack(&mut self, from: NodeId, origin: SocketAddr) -> Option<()> {
        let connection = self.peers.get_mut(&from)?.connection.as_mut()?;
        let (stamp, mut rest): (Stamp, _) = postcard::take_from_bytes(&self.plain).ok()?;
        (connection.heard, connection.origin) = (self.now, origin);
        let sent = connection.clock.hear(self.now, &stamp);
        if !connection.is_gateway {
            self.likely_round_trip = connection.clock.round_trip().max(USUAL_ROUND_TRIP);
        }
        let sender = Sender { id: from, is_gateway: connection.is_gateway, boot: connection.boot(), sent };
        let mut is_pinged = false;
        while !rest.is_empty() {
            let message;
            (message, rest) = postcard::take_from_bytes(rest).ok()?;
            match message {
                Message::Ping => is_pinged = true,
                Message::Pong => {}
                Message::Fragment { id, index, count, bytes } => {
                    if let Some((sent, whole)) = connection.reassembly.add(sent, id, index, count, bytes) {
                        self.events
                            .push_back(Event::Message(Sender { sent, ..sender }, postcard::from_bytes(&whole).ok()?));
                    }
                }
                message => self.events.push_back(Event::Message(sender, message)),
            }
        }
        if is_pinged {
            self.send(from, Message::Pong);
        }
        Some(())
    }

    /// Keeps warm sessions warm, and ends silent ones. Call it every second or so.
    pub fn upkeep(&mut self) {
        let now = self.now;
        self.unproven.retain(|call| now - call.at < REWARM);
        let (mut to_ping, mut to_end) = (Vec::new(), Vec::new());
        for (&id, peer) in &mut self.peers {
            let silence = peer.connection.as_ref().map(|connection| now - connection.heard);
            if peer.is_warm
                && silence.is_none_or(|it| it >= KEEP_WARM)
                && peer.tended.is_none_or(|at| now - at >= REWARM)
            {
                peer.tended = Some(now);
                to_ping.push(id);
            }
            to_end.extend(silence.filter(|&silence| silence >= FORGET).map(|_| id));
        }
        to_end.into_iter().for_each(|id| self.hang_up(id));
        to_ping.into_iter().for_each(|id| self.send(id, Message::Ping));
        self.peers.retain(|_, peer| peer.has_address || peer.connection.is_some());
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn poll_datagram(&mut self) -> Option<Datagram> {
        self.datagrams.pop_front()
    }
}

impl Post for Links {
    fn now(&self) -> Instant {
        self.now
    }

    fn is_overloaded(&self) -> bool {
        self.lateness > OVERLOADED
    }

    fn is_strained(&self) -> bool {
        self.now - self.strained < STRAIN
    }

    fn next_number(&mut self) -> u64 {
        self.numbered += 1;
        self.numbered
    }

    fn timeout(&self, host: NodeId) -> Duration {
        // With no session there is a handshake to wait for as well.
        let unknown = if host == self.me { SHORTEST_TIMEOUT } else { self.likely_round_trip * 2 };
        self.connection(host).map_or(unknown, |connection| connection.clock.timeout())
    }

    fn post(&mut self, to: NodeId, note: Note, twice: bool) {
        self.send_copies(to, Message::Note(note), twice);
    }
}
