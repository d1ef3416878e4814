//! Another controller: which connection to use for it, and when to dial it again.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use poletop_trust::Role;
use quinn_proto::ConnectionHandle;

use super::bulk::Outbox;
use super::settings::BRISK_RTT;
use crate::host::Addresses;

#[derive(Default)]
pub struct Peer {
    pub addresses: Addresses,
    /// Where it last called from, over QUIC or otherwise. Its contact may be stale, or there may be none.
    pub caller: Option<SocketAddr>,
    /// Of the last handshake with it.
    pub round_trip: Option<Duration>,
    /// The connection that we send on: the newest, since the peer may have restarted.
    pub current: Option<ConnectionHandle>,
    /// The one before. If both ends dialled at once the peer may be using it, so it is left to idle out.
    pub spare: Option<ConnectionHandle>,
    pub dialling: Option<ConnectionHandle>,
    /// Messages for the connection that is being dialled. They are dropped if it fails.
    pub waiting: Outbox,
    /// A dial is kept up until this time, since the peer was there not long ago.
    pub expected_until: Option<Instant>,
    /// It has refused a dial, since it speaks another protocol, and has not connected since.
    pub has_refused_protocol: bool,
    /// Dials since there was last a connection.
    attempts: u32,
    next_dial: Option<Instant>,
}

/// How to make one attempt at a connection.
pub struct Dial {
    pub address: SocketAddr,
    pub initial_rtt: Duration,
    /// How long to wait for the first answer.
    pub patience: Duration,
    /// Whether to call again and again until then.
    pub is_persistent: bool,
}

/// The least time between the packets of each dial, with this many under way, so that they do not fill the link.
pub fn dialling_gap(own_role: Role, dials: u32) -> Duration {
    Duration::from_millis(if own_role == Role::Substation { 20 } else { 300 }) * dials
}

impl Peer {
    const MAX_PATIENCE: Duration = Duration::from_secs(5);

    /// Whether it has refused our protocol so lately that it may not be dialled again yet.
    pub fn is_foreign(&self, now: Instant) -> bool {
        self.has_refused_protocol && self.dialling.is_none() && self.next_dial.is_some_and(|next| now < next)
    }

    /// Dials take turns among all the places where it may be, beginning where it last was.
    fn next_address(&self) -> Option<SocketAddr> {
        let others = self.addresses.all().filter(|&address| Some(address) != self.caller);
        let all = Vec::from_iter(self.caller.into_iter().chain(others));
        Some(all[(self.attempts as usize).checked_rem(all.len())?])
    }

    /// `None` if it is too soon, or there is nowhere to dial. `others` is how many dials of ours are under way.
    ///
    /// A neighbour that was heard lately gets one long attempt. For any other peer,
    /// the first attempt lets QUIC repeat itself briskly, so that one lost packet costs 300 ms. After that the peer is
    /// probably away, and each attempt is a single packet, about once a second: QUIC would back off without bound.
    /// Such a packet is padded to 1,200 bytes, so a pole with many peers away waits longer, or it would fill its link.
    /// So does one whose peer is on a slow link, or has never answered and may be.
    pub fn dial(&mut self, now: Instant, own_role: Role, others: u32) -> Option<Dial> {
        if self.dialling.is_some() || self.next_dial.is_some_and(|next| now < next) {
            return None;
        }
        self.next_dial = Some(now + Duration::from_millis(250) * (self.attempts + 1).min(4));
        let address = self.next_address()?;
        self.attempts = self.attempts.saturating_add(1);
        let expected = self.expected_until.map_or(Duration::ZERO, |until| until.saturating_duration_since(now));
        if self.attempts == 1 || !expected.is_zero() {
            let patience = expected.max(Duration::from_secs(2));
            return Some(Dial { address, initial_rtt: BRISK_RTT, patience, is_persistent: !expected.is_zero() });
        }
        let path = self.round_trip.map_or(Duration::from_millis(400) * self.attempts.min(20), |known| known * 5);
        let patience = dialling_gap(own_role, others).max(path).max(Duration::from_millis(1_200));
        let patience = patience.mul_f32(rand::random_range(0.6..1.4)).min(Self::MAX_PATIENCE);
        Some(Dial { address, initial_rtt: Self::MAX_PATIENCE / 3, patience, is_persistent: false })
    }

    /// Returns the connections that it displaces.
    ///
    /// A dial of ours that is still under way is one. It would finish here before it did at the peer, and if its last
    /// packet were lost we would leave a connection that works for one that the peer cannot read yet.
    pub fn adopt(&mut self, connection: ConnectionHandle) -> impl Iterator<Item = ConnectionHandle> + use<> {
        (self.attempts, self.has_refused_protocol) = (0, false);
        let overtaken = self.dialling.take().filter(|&dialling| dialling != connection);
        std::mem::replace(&mut self.spare, self.current.replace(connection)).into_iter().chain(overtaken)
    }

    /// Returns how many messages were waiting for it, and are now dropped.
    pub fn forget(&mut self, connection: ConnectionHandle) -> usize {
        self.spare.take_if(|spare| *spare == connection);
        if self.current == Some(connection) {
            self.current = self.spare.take();
        }
        let failed = self.dialling.take_if(|dialling| *dialling == connection);
        failed.map_or(0, |_| std::mem::take(&mut self.waiting).len())
    }
}
