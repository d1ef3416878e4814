//! How connections begin and end.

use std::net::SocketAddr;
use std::time::Instant;

use poletop_plan::NodeId;
use poletop_trust::Identity;
use quinn_proto::{AcceptError, ConnectionError, ConnectionHandle, EndpointEvent, Incoming, TransportErrorCode};

use super::admission::Verdict;
use super::bulk::Limits;
use super::connection::{Connection, HANDSHAKE_TIME, Stage};
use super::{Transport, settings};
use crate::totals::warn_of_another_protocol;

/// Whether either end has found that the two have no protocol in common.
fn is_for_protocol(reason: &ConnectionError) -> bool {
    let code = TransportErrorCode::crypto(rustls::AlertDescription::NoApplicationProtocol.into());
    match reason {
        ConnectionError::TransportError(error) => error.code == code,
        ConnectionError::ConnectionClosed(close) => close.error_code == code,
        _ => false,
    }
}

impl Transport {
    pub(super) fn dial(&mut self, now: Instant, to: NodeId) {
        let role = self.role();
        let Some(peer) = self.peers.get_mut(&to).filter(|_| to != self.id && !self.revoked.contains(&to)) else {
            return;
        };
        let Some(dial) = peer.dial(now, role, self.dials_under_way) else { return };
        let config = settings::client(&self.credentials, to, dial.initial_rtt);
        match self.endpoint.connect(now, config, dial.address, "poletop") {
            Ok((handle, quic)) => {
                peer.dialling = Some(handle);
                self.dials_under_way += 1;
                self.counters.dials += 1;
                let mut connection = Box::new(Connection::new(now, quic, Some(to), now + dial.patience));
                connection.is_persistent = dial.is_persistent;
                self.connections.insert(handle, connection);
                self.touched.push(handle);
            }
            Err(error) => tracing::warn!(address = %dial.address, %error, "cannot dial"),
        }
    }

    pub(super) fn answer(&mut self, now: Instant, incoming: Incoming) {
        let verdict = self.admission.judge(now, incoming.remote_address(), incoming.remote_address_validated());
        self.counters.deferred += u64::from(verdict != Verdict::Accept);
        match verdict {
            Verdict::Accept => self.accept(now, incoming),
            Verdict::Retry => match self.endpoint.retry(incoming, self.wire.buffer()) {
                Ok(transmit) => self.wire.send(now, &transmit),
                Err(error) => self.endpoint.ignore(error.into_incoming()),
            },
            Verdict::Ignore => self.endpoint.ignore(incoming),
        }
    }

    fn accept(&mut self, now: Instant, incoming: Incoming) {
        let address = incoming.remote_address();
        match self.endpoint.accept(incoming, now, self.wire.buffer(), None) {
            Ok((handle, quic)) => {
                self.connections.insert(handle, Box::new(Connection::new(now, quic, None, now + HANDSHAKE_TIME)));
                if let Some(oldest) = self.admission.begin(handle, address) {
                    self.remove(oldest);
                }
                self.attend(now, handle);
            }
            Err(AcceptError { cause, response: Some(transmit) }) => {
                self.wire.send(now, &transmit);
                self.count_refusal(address, &cause);
            }
            // It could not be decrypted, as happens to the later packets of a handshake that we have given up.
            Err(_) => self.counters.stray += 1,
        }
    }

    /// The handshake is over, and the certificate is this grid's.
    pub(super) fn welcome(&mut self, now: Instant, handle: ConnectionHandle, identity: &Identity) {
        let id = NodeId::of(&identity.name);
        let key = self.connection(handle).peer_key();
        if self.revoked.contains(&id) || key.is_none_or(|key| self.floors.have_retired(key)) {
            self.counters.revoked += 1;
            if self.counters.revoked.is_power_of_two() {
                tracing::warn!(
                    peer = identity.name,
                    total = self.counters.revoked,
                    "refused a revoked controller or a retired key"
                );
            }
            return self.close(now, handle, "revoked");
        }
        tracing::debug!(peer = identity.name, "connected");
        self.counters.connected += 1;
        self.end_handshake(handle);
        let limits = Limits::between(self.role(), identity.role);
        let peer = self.peers.entry(id).or_default();
        let connection = self.connections.get_mut(&handle).expect("it has just spoken");
        connection.open(id, identity.role, limits);
        connection.outbox = std::mem::take(&mut peer.waiting);
        peer.caller = Some(connection.quic.remote_address());
        peer.round_trip = Some(connection.quic.min_rtt());
        for displaced in peer.adopt(handle) {
            self.close(now, displaced, "replaced");
        }
    }

    pub(super) fn lose(&mut self, now: Instant, handle: ConnectionHandle, reason: &ConnectionError) {
        let connection = self.connection(handle);
        let (stage, peer, address) = (connection.stage, connection.peer, connection.quic.remote_address());
        let unacknowledged = std::mem::take(&mut connection.outbox);
        match (stage, reason) {
            (Stage::Handshake { .. }, _) if is_for_protocol(reason) => {
                self.count_refusal(address, reason);
                if let Some(peer) = peer {
                    self.peers.entry(peer).or_default().has_refused_protocol = true;
                    self.foreigners.insert(peer);
                }
            }
            (Stage::Handshake { .. }, ConnectionError::TransportError(_)) => self.count_refusal(address, reason),
            (_, ConnectionError::Reset | ConnectionError::TimedOut) => tracing::debug!(%address, %reason, "lost"),
            (Stage::Open { .. }, _) => tracing::info!(%address, %reason, "a connection ended"),
            _ => {}
        }
        self.close(now, handle, "");
        // A reset comes from a peer that has restarted or let the connection idle out, and is there to be dialled.
        if let (Some(peer), ConnectionError::Reset) = (peer, reason) {
            unacknowledged.into_messages().for_each(|message| self.send_bulk(now, peer, message.into()));
        }
    }

    /// Strangers decide how often this happens, so the log thins out.
    fn count_refusal(&mut self, address: SocketAddr, reason: &ConnectionError) {
        self.counters.refused += 1;
        if is_for_protocol(reason) {
            warn_of_another_protocol(&format_args!("the controller at {address}"), "another protocol");
        } else if self.counters.refused.is_power_of_two() {
            tracing::warn!(%address, %reason, total = self.counters.refused, "refused a handshake");
        }
    }

    pub(super) fn close_all(&mut self, now: Instant, reason: &'static str, which: impl Fn(&Connection) -> bool) {
        let chosen = self.connections.iter().filter(|(_, connection)| which(connection));
        for handle in chosen.map(|(&handle, _)| handle).collect::<Vec<_>>() {
            self.close(now, handle, reason);
        }
    }

    /// Says so once and forgets the connection. If that packet is lost, the peer's next one draws a stateless reset.
    fn close(&mut self, now: Instant, handle: ConnectionHandle, reason: &'static str) {
        let connection = self.connections.get_mut(&handle).expect("a handle is dropped with its connection");
        connection.close(now, reason, &mut self.wire);
        self.remove(handle);
    }

    pub(super) fn remove(&mut self, handle: ConnectionHandle) {
        self.end_handshake(handle);
        self.set_alarm(handle, None);
        let peer = self.connections.remove(&handle).and_then(|connection| connection.peer);
        if let Some(peer) = peer.and_then(|peer| self.peers.get_mut(&peer)) {
            self.counters.bulk_dropped += peer.forget(handle) as u64;
        }
        self.endpoint.handle_event(handle, EndpointEvent::drained());
    }

    fn end_handshake(&mut self, handle: ConnectionHandle) {
        let connection = self.connection(handle);
        match (connection.stage, connection.quic.side().is_client()) {
            (Stage::Handshake { .. }, true) => self.dials_under_way -= 1,
            (Stage::Handshake { .. }, false) => self.admission.end(handle),
            (Stage::Open { .. }, _) => {}
        }
    }
}
