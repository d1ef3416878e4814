//! One QUIC connection, and when its timers are allowed to run.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use poletop_plan::ControllerId;
use poletop_trust::{Identity, Role};
use quinn_proto::{ConnectionError, ConnectionEvent, Dir, StreamEvent, StreamId, VarInt};
use rustls::pki_types::CertificateDer;

use super::bulk::{Inbox, Limits, Outbox, Read};
use super::{Counters, Event, Wire};

/// Packets that come closer together than this are a flow.
const FLOW_GAP: Duration = Duration::from_millis(500);
/// The longest that a flow may put off a timer.
const MAX_LATENESS: Duration = Duration::from_secs(2);
/// QUIC's own probes back off for as long as a cut lasts, and a stuck stream would wait as long again after it.
const STALL_PING: Duration = Duration::from_millis(500);
/// For a handshake in which each end has heard from the other.
pub const HANDSHAKE_TIME: Duration = Duration::from_secs(6);

pub struct Connection {
    pub quic: quinn_proto::Connection,
    /// Whom we dialled, or once the handshake is over, who dialled us.
    pub peer: Option<ControllerId>,
    pub stage: Stage,
    pub outbox: Outbox,
    inbox: Inbox,
    /// Its entry among the transport's alarms.
    pub alarm: Option<Instant>,
    /// Frames of the kinds that every real packet has one of.
    frames_in: u64,
    /// For a client, whether the server is known to have finished the handshake too.
    confirmed: bool,
    last_transmit: Instant,
    last_packet: Option<Instant>,
    flowing_until: Instant,
    reading_until: Instant,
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
    pub fn new(now: Instant, quic: quinn_proto::Connection, peer: Option<ControllerId>, give_up: Instant) -> Self {
        Connection {
            confirmed: quic.side().is_server(),
            quic,
            peer,
            stage: Stage::Handshake { give_up },
            outbox: Outbox::default(),
            inbox: Inbox::default(),
            alarm: None,
            frames_in: 0,
            last_transmit: now,
            last_packet: None,
            flowing_until: now,
            reading_until: now,
        }
    }

    /// Says whether QUIC believed the packet. It drops a replayed or forged one without a word.
    pub fn handle_event(&mut self, now: Instant, event: ConnectionEvent) -> bool {
        self.quic.handle_event(event);
        let frames = self.quic.stats().frame_rx;
        self.confirmed |= frames.handshake_done > 0;
        if let Stage::Handshake { give_up } = &mut self.stage {
            if self.frames_in == 0 && self.quic.side().is_client() {
                *give_up = now + HANDSHAKE_TIME;
            }
            self.frames_in = 1;
            return true;
        }
        let control = frames.acks + frames.ping + frames.immediate_ack + frames.ack_frequency + frames.crypto;
        let credit = frames.max_data + frames.max_stream_data + frames.max_streams_uni + frames.new_connection_id;
        let frames_in = frames.datagram + frames.stream + control + credit;
        std::mem::replace(&mut self.frames_in, frames_in) != frames_in || self.quic.is_closed()
    }

    /// Passes on what has arrived, up to the next change. Nothing is passed on unless the stage is `Open`.
    pub fn poll(&mut self, now: Instant, events: &mut VecDeque<Event>, counters: &mut Counters) -> Option<Change> {
        use quinn_proto::Event as Quic;
        loop {
            match self.quic.poll()? {
                Quic::Connected => return Some(self.identify()),
                Quic::ConnectionLost { reason } => return Some(Change::Lost(reason)),
                Quic::DatagramReceived => {
                    while let Some(bytes) = self.quic.datagrams().recv() {
                        events.extend(self.speaker().map(|(from, ..)| Event::Packet { from, bytes }));
                    }
                }
                Quic::Stream(StreamEvent::Opened { .. }) => {
                    while let Some(id) = self.quic.streams().accept(Dir::Uni) {
                        events.extend(self.read(now, id, counters));
                    }
                }
                Quic::Stream(StreamEvent::Readable { id }) => events.extend(self.read(now, id, counters)),
                Quic::Stream(StreamEvent::Finished { id }) => self.outbox.remove(id),
                Quic::Stream(StreamEvent::Stopped { id, error_code }) => {
                    let _ = self.quic.send_stream(id).reset(error_code);
                    self.outbox.remove(id);
                }
                _ => {}
            }
        }
    }

    fn identify(&self) -> Change {
        let certificates = self.quic.crypto_session().peer_identity();
        let certificates = certificates.and_then(|any| any.downcast::<Vec<CertificateDer<'static>>>().ok());
        let identity = Identity::of_peer(certificates.as_deref().map(Vec::as_slice));
        Change::Authenticated(identity.expect("the handshake has read the same certificate"))
    }

    fn speaker(&self) -> Option<(ControllerId, Role, Limits)> {
        let Stage::Open { role, limits } = self.stage else { return None };
        Some((self.peer?, role, limits))
    }

    fn read(&mut self, now: Instant, id: StreamId, counters: &mut Counters) -> Option<Event> {
        let (from, role, limits) = self.speaker()?;
        self.reading_until = now + FLOW_GAP;
        match self.inbox.read(&mut self.quic, id, limits) {
            Read::Whole(bytes) => return Some(Event::Bulk { from, role, bytes }),
            Read::Dropped => counters.bulk_dropped += 1,
            Read::Unfinished => {}
        }
        None
    }

    pub fn open(&mut self, peer: ControllerId, role: Role, limits: Limits) {
        (self.peer, self.stage) = (Some(peer), Stage::Open { role, limits });
    }

    pub fn close(&mut self, now: Instant, reason: &'static str, wire: &mut Wire) {
        self.quic.close(now, VarInt::from_u32(0), Bytes::from_static(reason.as_bytes()));
        if let Some(transmit) = self.quic.poll_transmit(now, 1, wire.buffer()) {
            wire.send(&transmit);
        }
    }

    /// The caller transmits before it gives the next, so that no two share a UDP packet.
    pub fn queue_packet(&mut self, now: Instant, bytes: Vec<u8>) -> bool {
        if self.last_packet.replace(now).is_some_and(|last| now < last + FLOW_GAP) {
            self.flowing_until = now + FLOW_GAP;
        }
        self.quic.datagrams().send(bytes.into(), true).is_ok()
    }

    pub fn queue_bulk(&mut self, message: Bytes) -> bool {
        self.speaker().is_some_and(|(.., limits)| self.outbox.push(message, limits))
    }

    pub fn transmit(&mut self, now: Instant, wire: &mut Wire) {
        if let Stage::Open { limits, .. } = self.stage {
            self.outbox.write(now, &mut self.quic, limits);
        }
        while let Some(transmit) = self.quic.poll_transmit(now, 1, wire.buffer()) {
            wire.send(&transmit);
            self.last_transmit = now;
        }
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if !self.outbox.is_empty() && now >= self.last_transmit + STALL_PING {
            self.quic.ping();
            // Even if QUIC may not send it yet, or this would be due again at once.
            self.last_transmit = now;
        }
        self.quic.handle_timeout(now);
    }

    /// quinn will not hold an acknowledgement for longer than a round trip, and frames are further apart than that.
    /// So while only frames flow its timers are run late: the acknowledgement rides on the next frame, and that frame
    /// also moves the loss probe out of reach. Handshakes and streams need their timers, and get them on time.
    pub fn deadline(&mut self, now: Instant) -> Option<Instant> {
        let due = self.quic.poll_timeout();
        match self.stage {
            Stage::Handshake { give_up } => Some(due.map_or(give_up, |due| due.min(give_up))),
            Stage::Open { .. } if !self.outbox.is_empty() => Some(due?.min(self.last_transmit + STALL_PING)),
            Stage::Open { .. } if self.confirmed && now >= self.reading_until => {
                Some(self.flowing_until.clamp(due?, due? + MAX_LATENESS))
            }
            Stage::Open { .. } => due,
        }
    }
}
