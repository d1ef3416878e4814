//! Long messages between controllers, over QUIC with mutual TLS. It has no socket and no clock.
//!
//! Give it each UDP packet that arrives and drain [`Transport::poll_message`]. After any calls, [`Transport::advance`]
//! sends what is pending and says when to call it again. A connection is made when there is something to send, and ends
//! when it has been idle for a while. Control never depends on one.

mod admission;
mod bulk;
mod connection;
mod lifecycle;
mod peer;
mod settings;
mod window;

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use admission::Admission;
use bulk::Limits;
use connection::{Change, Connection, Stage};
use peer::Peer;
use poletop_plan::{Contact, Floors, NodeId};
use poletop_protocol::link::{Datagram, Paths, Route};
use poletop_trust::{Credentials, Role};
use quinn_proto::{ConnectionHandle, DatagramEvent, Endpoint, Transmit};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

#[derive(Debug, PartialEq, Eq)]
pub struct Message {
    pub from: NodeId,
    pub role: Role,
    pub bytes: Vec<u8>,
}

/// Totals since the start. The daemon's `metrics.rs` says what each means.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub udp_in: u64,
    pub udp_out: u64,
    pub udp_bytes_in: u64,
    pub udp_bytes_out: u64,
    pub dials: u64,
    pub connected: u64,
    pub refused: u64,
    pub revoked: u64,
    pub deferred: u64,
    pub stray: u64,
    pub bulk_dropped: u64,
}

pub struct Transport {
    id: NodeId,
    credentials: Credentials,
    endpoint: Endpoint,
    wire: Wire,
    connections: FxHashMap<ConnectionHandle, Box<Connection>>,
    peers: FxHashMap<NodeId, Peer>,
    revoked: BTreeSet<NodeId>,
    floors: Floors,
    admission: Admission,
    dials_under_way: u32,
    /// Connections that may have something to send. They wait for `advance`, so that it shares packets.
    touched: Vec<ConnectionHandle>,
    alarms: BTreeSet<(Instant, ConnectionHandle)>,
    messages: VecDeque<Message>,
    foreigners: BTreeSet<NodeId>,
    counters: Counters,
}

type SendTo = Box<dyn FnMut(SocketAddr, &[u8]) + Send>;

/// The way out.
struct Wire {
    send_to: SendTo,
    paths: Paths,
    began: Instant,
    buffer: Vec<u8>,
    packets: u64,
    bytes: u64,
}

impl Wire {
    fn buffer(&mut self) -> &mut Vec<u8> {
        self.buffer.clear();
        &mut self.buffer
    }

    fn send(&mut self, now: Instant, transmit: &Transmit) {
        let (to, datagram) = (transmit.destination, &self.buffer[..transmit.size]);
        if self.paths.lets_pass(self.clock(now), Route::Origin(to), datagram) {
            (self.send_to)(to, datagram);
            (self.packets, self.bytes) = (self.packets + 1, self.bytes + datagram.len() as u64);
        }
        self.send_for_paths();
    }

    /// Gives the datagram that this packet is, or completes.
    fn receive<'a>(&mut self, now: Instant, from: SocketAddr, packet: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        let datagram = self.paths.receive(self.clock(now), from, packet);
        self.send_for_paths();
        datagram
    }

    fn send_for_paths(&mut self) {
        while let Some(Datagram { to: Route::Origin(to), bytes }) = self.paths.poll_datagram() {
            (self.send_to)(to, &bytes);
            (self.packets, self.bytes) = (self.packets + 1, self.bytes + bytes.len() as u64);
        }
    }

    fn clock(&self, now: Instant) -> poletop_protocol::Instant {
        poletop_protocol::Instant(0) + now.saturating_duration_since(self.began)
    }
}

impl Transport {
    /// `send_to` sends one UDP packet at once, or drops it.
    pub fn new(
        now: Instant,
        credentials: Credentials,
        send_to: impl FnMut(SocketAddr, &[u8]) + Send + 'static,
    ) -> Self {
        Transport {
            id: NodeId::of(&credentials.identity().name),
            endpoint: settings::endpoint(&credentials),
            credentials,
            wire: Wire {
                send_to: Box::new(send_to),
                paths: Paths::under_quic(),
                began: now,
                buffer: Vec::new(),
                packets: 0,
                bytes: 0,
            },
            connections: FxHashMap::default(),
            peers: FxHashMap::default(),
            revoked: BTreeSet::new(),
            floors: Floors::default(),
            admission: Admission::new(now),
            dials_under_way: 0,
            touched: Vec::new(),
            alarms: BTreeSet::new(),
            messages: VecDeque::new(),
            foreigners: BTreeSet::new(),
            counters: Counters::default(),
        }
    }

    /// A contact from the configuration. Nothing that is learned later displaces it.
    pub fn configure(&mut self, contact: &Contact) {
        self.peers.entry(contact.id()).or_default().addresses.configure(&contact.address);
    }

    pub fn add_contact(&mut self, contact: &Contact) {
        self.peers.entry(contact.id()).or_default().addresses.learn(&contact.address);
    }

    /// Where a session with the peer has just begun.
    pub fn add_origin(&mut self, peer: NodeId, origin: SocketAddr) {
        self.peers.entry(peer).or_default().caller = Some(origin);
    }

    /// Says how long ago the peer was last heard outside QUIC. A message for such a neighbour outlasts a partition as it
    /// would on an open connection, while one for any other peer is dropped if the first dial fails.
    pub fn note_silence(&mut self, now: Instant, peer: NodeId, silence: Duration) {
        if let Some(peer) = self.peers.get_mut(&peer) {
            peer.expected_until = Some(now + settings::IDLE_TIMEOUT.saturating_sub(silence));
        }
    }

    /// All who are revoked now. Their connections are closed.
    pub fn set_revoked(&mut self, now: Instant, revoked: &[NodeId]) {
        self.revoked = revoked.iter().copied().collect();
        self.close_all(now, "revoked", |it| it.peer.is_some_and(|peer| revoked.contains(&peer)));
    }

    /// The connections of keys below these are closed.
    pub fn raise_floors(&mut self, now: Instant, floors: &Floors) {
        self.floors = floors.clone();
        self.close_all(now, "retired", |it| it.peer_key().is_some_and(|key| floors.have_retired(key)));
    }

    /// Its credentials have been renewed. Its connections end now, and not when the slices that retire the old key are on them.
    /// The endpoint is made again, so that the resets of the next start are believed.
    pub fn note_new_key(&mut self, now: Instant) {
        self.close_all(now, "a new key", |_| true);
        self.endpoint = settings::endpoint(&self.credentials);
    }

    /// Tells every peer, so that none goes on sending to nobody.
    pub fn shut_down(&mut self, now: Instant) {
        self.close_all(now, "stopping", |_| true);
    }

    /// It arrives whole or not at all, and a shorter one may overtake it. If the peer restarts, both starts may get it.
    pub fn send_bulk(&mut self, now: Instant, to: NodeId, bytes: Vec<u8>) {
        let queued = match self.route(now, to) {
            Some(handle) => {
                self.touched.push(handle);
                self.connection(handle).queue_bulk(bytes.into())
            }
            None => {
                // The peer's role is not known yet.
                let limits = Limits::between(self.role(), Role::Substation);
                let peer = self.peers.get_mut(&to).filter(|peer| peer.dialling.is_some());
                peer.is_some_and(|peer| peer.waiting.push(bytes.into(), limits))
            }
        };
        self.counters.bulk_dropped += u64::from(!queued);
        self.foreigners.extend(self.peers.get(&to).is_some_and(|peer| peer.is_foreign(now)).then_some(to));
    }

    pub fn handle_udp(&mut self, now: Instant, from: SocketAddr, bytes: &[u8]) {
        self.counters.udp_in += 1;
        self.counters.udp_bytes_in += bytes.len() as u64;
        let Some(bytes) = self.wire.receive(now, from, bytes) else { return };
        if bytes.len() > settings::MAX_UDP.into() {
            return self.counters.stray += 1;
        }
        match self.endpoint.handle(now, from, None, None, (*bytes).into(), self.wire.buffer()) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                self.connection(handle).handle_event(now, event);
                self.attend(now, handle);
            }
            Some(DatagramEvent::NewConnection(incoming)) => self.answer(now, incoming),
            Some(DatagramEvent::Response(transmit)) => {
                self.counters.stray += 1;
                self.wire.send(now, &transmit);
            }
            None => self.counters.stray += 1,
        }
    }

    pub fn poll_message(&mut self) -> Option<Message> {
        self.messages.pop_front()
    }

    /// A peer whose messages have been dropped, since it speaks another protocol.
    pub fn poll_foreigner(&mut self) -> Option<NodeId> {
        self.foreigners.pop_first()
    }

    /// Sends all that is pending or due, and says when to call again.
    pub fn advance(&mut self, now: Instant) -> Option<Instant> {
        self.flush_touched(now);
        while let Some(&(_, handle)) = self.alarms.first().filter(|(at, _)| *at <= now) {
            self.set_alarm(handle, None);
            let dialling_gap = peer::dialling_gap(self.role(), self.dials_under_way);
            let connection = self.connection(handle);
            if matches!(connection.stage, Stage::Handshake { give_up } if give_up <= now) {
                self.remove(handle);
            } else {
                connection.handle_timeout(now, dialling_gap);
                self.attend(now, handle);
            }
        }
        self.flush_touched(now);
        self.alarms.first().map(|&(at, _)| at)
    }

    pub fn counters(&self) -> Counters {
        Counters { udp_out: self.wire.packets, udp_bytes_out: self.wire.bytes, ..self.counters }
    }

    /// Open, or in a handshake.
    pub fn connection_count(&self) -> usize {
        self.connections.len()
    }

    fn role(&self) -> Role {
        self.credentials.identity().role
    }

    fn connection(&mut self, handle: ConnectionHandle) -> &mut Connection {
        self.connections.get_mut(&handle).expect("a handle is dropped with its connection")
    }

    /// The connection to send on. If there is none, this dials.
    fn route(&mut self, now: Instant, to: NodeId) -> Option<ConnectionHandle> {
        let current = self.peers.get(&to)?.current;
        if current.is_none() {
            self.dial(now, to);
        }
        current
    }

    /// Takes what a connection has for us, after a packet or a timer.
    fn attend(&mut self, now: Instant, handle: ConnectionHandle) {
        self.touched.push(handle);
        while let Some(connection) = self.connections.get_mut(&handle) {
            match connection.poll(&mut self.messages, &mut self.counters) {
                Some(Change::Authenticated(identity)) => self.welcome(now, handle, &identity),
                Some(Change::Lost(reason)) => self.lose(now, handle, &reason),
                None => break,
            }
        }
    }

    fn flush_touched(&mut self, now: Instant) {
        self.touched.sort_unstable();
        self.touched.dedup();
        while let Some(handle) = self.touched.pop() {
            self.flush(now, handle);
        }
    }

    fn flush(&mut self, now: Instant, handle: ConnectionHandle) {
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        while let Some(event) = connection.quic.poll_endpoint_events() {
            if let Some(answer) = self.endpoint.handle_event(handle, event) {
                connection.quic.handle_event(answer);
            }
        }
        connection.transmit(now, &mut self.wire);
        if connection.quic.is_drained() {
            // quinn gives up on the spot when a key has been used too often.
            return self.remove(handle);
        }
        let deadline = connection.deadline();
        self.set_alarm(handle, deadline);
    }

    fn set_alarm(&mut self, handle: ConnectionHandle, at: Option<Instant>) {
        let old = std::mem::replace(&mut self.connection(handle).alarm, at);
        if old != at {
            if let Some(old) = old {
                self.alarms.remove(&(old, handle));
            }
            self.alarms.extend(at.map(|at| (at, handle)));
        }
    }
}
