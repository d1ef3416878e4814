//! The cores that boards and gateways share when they all run on one machine. Each datagram waits for its turn on those, so
//! one node's traffic makes every other late. No node is told why, unless the wait [is felt](Options::is_felt).

use std::ops::Range;
use std::time::Duration;

use poletop_protocol::link::is_a_welcome;
use poletop_record::Time;

use crate::Options;

/// Sockets overflow when datagrams wait for this long.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// What a handshake costs its two ends, in datagrams.
const HANDSHAKE: u32 = 15;

pub struct Machine {
    /// What one datagram takes.
    cost: Duration,
    limited: Range<Time>,
    is_felt: bool,
    busy_until: Time,
}

impl Machine {
    /// With no limit, nothing waits.
    pub fn new(Options { datagrams_per_s, unlimited_for, limited_until, is_felt, .. }: Options) -> Machine {
        let cost = datagrams_per_s.map_or(Duration::ZERO, |rate| Duration::from_secs(1) / rate);
        let limited = unlimited_for.into()..limited_until.map_or(Time::NEVER, Time::from);
        Machine { cost, limited, is_felt, busy_until: Time(0) }
    }

    /// How long one more datagram waits. `None` if it is lost.
    pub fn carry(&mut self, now: Time, bytes: &[u8]) -> Option<Duration> {
        let wait = Some(self.busy_until - now).filter(|&wait| wait < LONGEST_WAIT)?;
        let datagrams = if self.is_felt && is_a_welcome(bytes[0]) { HANDSHAKE } else { 1 };
        self.busy_until = now + wait + self.cost * datagrams * u32::from(self.limited.contains(&now));
        Some(wait)
    }

    /// How late each node finds itself.
    pub fn lateness(&self, now: Time) -> Option<Duration> {
        self.is_felt.then(|| self.busy_until - now)
    }
}
