//! Whether a node, or the network around it, has more to do than it can manage.
//!
//! Hedging answers silence with more packets. If the silence comes from a queue, that would feed itself, so a node that
//! sees signs of one is *strained* for a while, and sends as little as it can.

use std::time::Duration;

use poletop_plan::NodeId;

use crate::Instant;
use crate::timing::{LATE, OVERLOADED, STRAIN};

/// Links that merely hold a few packets back seldom give so many late ones in a row.
const LATE_IN_A_ROW: u8 = 3;

pub struct Load {
    /// Whether the node was late for its own timer, this time round.
    pub is_overloaded: bool,
    strained_until: Instant,
    /// When the worst recent delay will have been forgotten. See [`Load::queueing`].
    drained: Instant,
    /// The sender of the first of an unbroken run of late datagrams, and the length of that run.
    late: Option<(NodeId, u8)>,
}

impl Load {
    pub const NONE: Load =
        Load { is_overloaded: false, strained_until: Instant::LONG_AGO, drained: Instant::LONG_AGO, late: None };

    /// `due` is when the node had asked to be woken.
    pub fn note_turn(&mut self, now: Instant, due: Instant) {
        self.is_overloaded = now - due > OVERLOADED;
        if self.is_overloaded {
            self.strain(now, now - due);
        }
    }

    /// One slow controller strains nobody, since its standby may be quick. Once two have been slow, either keeps it up.
    pub fn note_datagram(&mut self, now: Instant, from: NodeId, sent: Instant) {
        if now - sent < LATE {
            return self.late = None;
        }
        let is_strained = self.is_strained(now);
        let (first, count) = self.late.get_or_insert((from, 0));
        *count = count.saturating_add(1);
        if *count >= LATE_IN_A_ROW && (*first != from || is_strained) {
            self.strain(now, now - sent);
        }
    }

    fn strain(&mut self, now: Instant, delay: Duration) {
        (self.strained_until, self.drained) = (now + STRAIN, self.drained.max(now + (delay * 2).min(STRAIN)));
    }

    /// How much longer than usual a reply may take. It is twice the worst recent delay, and runs down with the clock.
    pub fn queueing(&self, now: Instant) -> Duration {
        self.drained - now
    }

    pub fn is_strained(&self, now: Instant) -> bool {
        now < self.strained_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant(10_000_000);

    /// Each datagram is given by its sender, and whether it is late.
    fn after(datagrams: &[(u64, bool)]) -> Load {
        let mut load = Load::NONE;
        for &(from, is_late) in datagrams {
            load.note_datagram(NOW, NodeId(from), if is_late { NOW - LATE } else { NOW });
        }
        load
    }

    #[test]
    fn only_an_unbroken_run_of_late_datagrams_from_two_peers_strains_a_node() {
        assert!(!after(&[(1, true); 20]).is_strained(NOW));
        assert!(!after(&[(1, true), (2, true), (1, false), (1, true), (2, true)]).is_strained(NOW));
        let load = after(&[(1, true), (1, true), (2, true)]);
        assert!(load.is_strained(NOW) && !load.is_strained(NOW + STRAIN));
        assert_eq!([NOW, NOW + STRAIN].map(|now| load.queueing(now)), [LATE * 2, Duration::ZERO]);
    }
}
