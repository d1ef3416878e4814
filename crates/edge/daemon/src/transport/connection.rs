//! One QUIC connection, and the messages on their way through it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use poletop_plan::{KeyId, NodeId};
use poletop_trust::{Identity, Role, key_of_peer};
use quinn_proto::{ConnectionError, ConnectionEvent, Dir, StreamEvent, StreamId, VarInt};
use rustls::pki_types::CertificateDer;

use super::bulk::{Inbox, Limits, Outbox, Read};
use super::{Counters, Message, Wire};

/// QUIC's own probes back off for as long as a partition lasts, and a stuck stream would wait as long again after it.
const STALL_PING: Duration = Duration::from_millis(500);
/// For a handshake in which each end has heard from the other.
pub const HANDSHAKE_TIME: Duration = Duration::from_secs(6);

pub struct Connection {
    pub quic: quinn_proto::Connection,
    /// Whom we dialled, or once the handshake is over, who dialled us.
    pub peer: Option<NodeId>,
    pub stage: Stage,
    pub outbox: Outbox,
    inbox: Inbox,
    /// Its entry among the transport's alarms.
    pub alarm: Option<Instant>,
    /// It was dialled, and goes on calling until it is answered.
    pub is_persistent: bool,
    is_answered: bool,
    /// When to ping, if something is still waiting for the peer by then.
    next_ping: Instant,
}

#[derive(Clone, Copy)]
pub enum Stage {
    Handshake { give_up: Instant },
    Open { role: Role, limits: Limits },
}

/// What only the transport can deal with.
pub enum Change {
    Authenticated(Identity),
    Lost(ConnectionError),
}

impl Connection {
    pub fn new(now: Instant, quic: quinn_proto::Connection, peer: Option<NodeId>, give_up: Instant) -> Self {
        Connection {
            is_answered: quic.side().is_server(),
            quic,
            peer,
            stage: Stage::Handshake { give_up },
            outbox: Outbox::default(),
            inbox: Inbox::default(),
            alarm: None,
            is_persistent: false,
            next_ping: now + STALL_PING,
        }
    }

    pub fn handle_event(&mut self, now: Instant, event: ConnectionEvent) {
        self.quic.handle_event(event);
        if let (Stage::Handshake { give_up }, false) = (&mut self.stage, self.is_answered) {
            (*give_up, self.is_answered) = (now + HANDSHAKE_TIME, true);
        }
    }

    /// Passes on what has arrived, up to the next change. Nothing is passed on unless the stage is `Open`.
    pub fn poll(&mut self, messages: &mut VecDeque<Message>, counters: &mut Counters) -> Option<Change> {
        use quinn_proto::Event as Quic;
        loop {
            match self.quic.poll()? {
                Quic::Connected => return Some(self.identify()),
                Quic::ConnectionLost { reason } => return Some(Change::Lost(reason)),
                Quic::Stream(StreamEvent::Opened { .. }) => {
                    while let Some(id) = self.quic.streams().accept(Dir::Uni) {
                        messages.extend(self.read(id, counters));
                    }
                }
                Quic::Stream(StreamEvent::Readable { id }) => messages.extend(self.read(id, counters)),
                Quic::Stream(StreamEvent::Finished { id }) => self.outbox.remove(id),
                Quic::Stream(StreamEvent::Stopped { id, error_code }) => {
                    let _ = self.quic.send_stream(id).reset(error_code);
                    self.outbox.remove(id);
                }
                _ => {}
            }
        }
    }

    fn certificates(&self) -> Option<Vec<CertificateDer<'static>>> {
        Some(*self.quic.crypto_session().peer_identity()?.downcast().ok()?)
    }

    /// `None` until the peer has shown it.
    pub fn peer_key(&self) -> Option<KeyId> {
        key_of_peer(self.certificates().as_deref())
    }

    fn identify(&self) -> Change {
        let identity = Identity::of_peer(self.certificates().as_deref());
        Change::Authenticated(identity.expect("the handshake has read the same certificate"))
    }

    fn speaker(&self) -> Option<(NodeId, Role, Limits)> {
        let Stage::Open { role, limits } = self.stage else { return None };
        Some((self.peer?, role, limits))
    }

    fn read(&mut self, id: StreamId, counters: &mut Counters) -> Option<Message> {
        let (from, role, limits) = self.speaker()?;
        match self.inbox.read(&mut self.quic, id, limits) {
            Read::Whole(bytes) => return Some(Message { from, role, bytes }),
            Read::Dropped => counters.bulk_dropped += 1,
            Read::Unfinished => {}
        }
        None
    }

    pub fn open(&mut self, peer: NodeId, role: Role, limits: Limits) {
        (self.peer, self.stage) = (Some(peer), Stage::Open { role, limits });
    }

    pub fn close(&mut self, now: Instant, reason: &'static str, wire: &mut Wire) {
        self.quic.close(now, VarInt::from_u32(0), Bytes::from_static(reason.as_bytes()));
        if let Some(transmit) = self.quic.poll_transmit(now, 1, wire.buffer()) {
            wire.send(now, &transmit);
        }
    }

    pub fn queue_bulk(&mut self, message: Bytes) -> bool {
        self.speaker().is_some_and(|(.., limits)| self.outbox.push(message, limits))
    }

    pub fn transmit(&mut self, now: Instant, wire: &mut Wire) {
        if let Stage::Open { limits, .. } = self.stage {
            self.outbox.write(now, &mut self.quic, limits);
        }
        while let Some(transmit) = self.quic.poll_transmit(now, 1, wire.buffer()) {
            wire.send(now, &transmit);
            self.next_ping = self.next_ping.max(now + STALL_PING);
        }
    }

    fn is_waiting(&self) -> bool {
        !self.outbox.is_empty() || (self.is_persistent && !self.is_answered)
    }

    /// A ping in a handshake is padded to 1,200 bytes, so those are at least `dialling_gap` apart.
    pub fn handle_timeout(&mut self, now: Instant, dialling_gap: Duration) {
        if self.is_waiting() && now >= self.next_ping {
            self.quic.ping();
            // Even if QUIC may not send it yet, or this would be due again at once.
            self.next_ping = now + if self.is_answered { STALL_PING } else { STALL_PING.max(dialling_gap) };
        }
        self.quic.handle_timeout(now);
    }

    pub fn deadline(&mut self) -> Option<Instant> {
        let give_up = if let Stage::Handshake { give_up } = self.stage { Some(give_up) } else { None };
        [self.quic.poll_timeout(), give_up, self.is_waiting().then_some(self.next_ping)].into_iter().flatten().min()
    }
}
