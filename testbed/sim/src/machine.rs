//! The cores that boards and gateways share when they all run on one machine. Each datagram waits for its turn on those, so
//! one node's traffic makes every other late. No node is told why.

use std::time::Duration;

use poletop_record::Time;

/// Sockets overflow when datagrams wait for this long.
const LONGEST_WAIT: Duration = Duration::from_secs(3);

pub struct Machine {
    /// What one datagram takes.
    cost: Duration,
    limited_from: Time,
    busy_until: Time,
}

impl Machine {
    /// With no limit, nothing waits.
    pub fn new(datagrams_per_s: Option<u32>, limited_from: Time) -> Machine {
        let cost = datagrams_per_s.map_or(Duration::ZERO, |rate| Duration::from_secs(1) / rate);
        Machine { cost, limited_from, busy_until: Time(0) }
    }

    /// How long one more datagram waits. `None` if it is lost.
    pub fn carry(&mut self, now: Time) -> Option<Duration> {
        let wait = Some(self.busy_until - now).filter(|&wait| wait < LONGEST_WAIT)?;
        self.busy_until = now + wait + self.cost * u32::from(now >= self.limited_from);
        Some(wait)
    }
}
