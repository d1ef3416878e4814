//! Whether a node, or the network around it, has more to do than it can manage.
//!
//! Hedging answers silence with more packets. If the silence comes from a queue, that would feed itself, so a node that
//! sees signs of one is *strained* for a while, and sends as little as it can.

use std::time::Duration;

use poletop_plan::NodeId;

use super::clock::Sample;
use crate::Instant;
use crate::budget::Budget;
use crate::timing::{LATE, LEASE, OVERLOADED, STRAIN};

/// Links that merely hold a few packets back seldom give so many late ones in a row.
const LATE_IN_A_ROW: u8 = 3;
/// The same for slow round trips, which are commoner, since a packet may be held back either way.
const SLOW_IN_A_ROW: u8 = 16;

/// After a pause a node is strained only while it reads what has waited, so that nobody fails back to it in the middle of that.
const BACKLOG: Duration = Duration::from_millis(100);
/// A node that stops for long more often than this is overloaded.
const PAUSES_APART: Duration = Duration::from_secs(10);

pub struct Load {
    /// Whether the node was late for its own timer, this time round.
    pub is_overloaded: bool,
    /// The last time that it was late for.
    missed: Instant,
    /// One pause, however long, is over when it is noticed. Only a node that is late again and again is short of time.
    hiccups: Budget<2, 500>,
    /// When it last came out of a long pause. What was waiting for it then is late, though there is no queue.
    resumed: Instant,
    strained_until: Instant,
    /// When the worst recent delay will have been forgotten. See [`Load::queueing`].
    drained: Instant,
    /// Of datagrams from controllers.
    late: Run,
    /// Of round trips to controllers, and to gateways. Either link may be full while the other is not.
    slow: [Run; 2],
    /// The latest round trips to gateways: with which, and by how much each was longer than usual.
    excess: [(NodeId, Duration); 4],
}

/// An unbroken run of signs of a queue.
#[derive(Clone, Copy)]
struct Run {
    /// Who gave the first.
    first: NodeId,
    length: u8,
    has_others: bool,
}

impl Run {
    const NONE: Run = Run { first: NodeId(0), length: 0, has_others: false };

    fn note(&mut self, from: NodeId, is_sign: bool) {
        let first = if self.length == 0 { from } else { self.first };
        let longer = Run { first, length: self.length.saturating_add(1), has_others: self.has_others || from != first };
        *self = if is_sign { longer } else { Run::NONE };
    }

    /// One slow peer strains nobody, since its standby may be quick. Once two have been slow, either keeps it up.
    fn is_telling(self, length: u8, is_strained: bool) -> bool {
        self.length >= length && (self.has_others || is_strained)
    }
}

impl Load {
    pub const NONE: Load = Load {
        is_overloaded: false,
        missed: Instant::LONG_AGO,
        hiccups: Budget::FULL,
        resumed: Instant::LONG_AGO,
        strained_until: Instant::LONG_AGO,
        drained: Instant::LONG_AGO,
        late: Run::NONE,
        slow: [Run::NONE; 2],
        excess: [(NodeId(0), Duration::ZERO); 4],
    };

    /// `due` is when the node had asked to be woken.
    pub fn note_turn(&mut self, now: Instant, due: Instant) {
        self.is_overloaded = now - due > OVERLOADED;
        if self.is_overloaded && std::mem::replace(&mut self.missed, due) != due {
            self.note_delay(now, now - due);
            if now - due >= LATE && due - self.resumed > PAUSES_APART {
                (self.resumed, self.strained_until) = (now, self.strained_until.max(now + BACKLOG));
            }
            if !self.hiccups.take(now) {
                self.strain(now, now - due);
            }
        }
    }

    /// It is from a controller, along a link on which it is late after that long.
    pub fn note_datagram(&mut self, now: Instant, from: NodeId, sent: Instant, late: Duration) {
        self.late.note(from, now - sent.max(self.resumed) >= late);
        if self.late.is_telling(LATE_IN_A_ROW, self.is_strained(now)) {
            self.strain(now, now - sent);
        }
    }

    /// A round trip shows a queue whichever way that faces. It is slow if a reply would have been given up by then.
    pub fn note_round_trip(&mut self, now: Instant, from: NodeId, is_gateway: bool, sample: Sample) {
        let (is_strained, run) = (self.is_strained(now), &mut self.slow[usize::from(is_gateway)]);
        run.note(from, sample.took > sample.timeout.min(sample.late));
        if run.is_telling(SLOW_IN_A_ROW, is_strained) {
            self.strain(now, sample.took.saturating_sub(sample.timeout));
        }
        // A site writes to all its gateways at once. If each reply in turn is late, the rest are in the same queue.
        // Those of one gateway say nothing of the rest. It may have been paused, and be answering all that has waited.
        if is_gateway {
            self.excess.rotate_left(1);
            self.excess[0] = (from, sample.took.saturating_sub(sample.mean));
            if self.excess.iter().any(|&(gateway, _)| gateway != from) {
                self.note_delay(now, self.excess.iter().map(|&(_, excess)| excess).min().unwrap_or_default());
            }
        }
    }

    fn strain(&mut self, now: Instant, delay: Duration) {
        self.strained_until = now + STRAIN;
        self.note_delay(now, delay);
    }

    fn note_delay(&mut self, now: Instant, delay: Duration) {
        self.drained = self.drained.max(now + (delay * 2).min(LEASE));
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
            load.note_datagram(NOW, NodeId(from), if is_late { NOW - LATE } else { NOW }, LATE);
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

    #[test]
    fn a_node_is_strained_by_being_late_again_and_again_and_not_by_one_pause() {
        let (mut load, pause) = (Load::NONE, OVERLOADED * 3);
        (0..10).for_each(|_| load.note_turn(NOW, NOW - pause));
        assert!(load.is_overloaded && !load.is_strained(NOW));
        assert_eq!(load.queueing(NOW), pause * 2);
        [NOW + pause, NOW + pause * 2].into_iter().for_each(|now| load.note_turn(now, now - pause));
        assert!(load.is_strained(NOW + pause * 2));
    }

    #[test]
    fn what_has_waited_out_a_pause_strains_a_node_only_for_a_moment_unless_pauses_come_often() {
        let mut load = Load::NONE;
        for (now, is_strained) in [(NOW, false), (NOW + LEASE * 2, true)] {
            load.note_turn(now, now - LEASE);
            (0..10).for_each(|from| load.note_datagram(now, NodeId(from), now - LEASE, LATE));
            assert_eq!([now, now + BACKLOG].map(|time| load.is_strained(time)), [true, is_strained]);
        }
    }

    #[test]
    fn late_replies_from_one_gateway_stretch_no_timeout_until_another_is_late_too() {
        let late = Sample { took: LEASE, mean: LATE / 8, timeout: LATE / 4, late: LATE };
        let mut load = Load::NONE;
        (0..10).for_each(|_| load.note_round_trip(NOW, NodeId(1), true, late));
        assert_eq!(load.queueing(NOW), Duration::ZERO);
        load.note_round_trip(NOW, NodeId(2), true, late);
        assert_eq!(load.queueing(NOW), LEASE);
    }

    #[test]
    fn late_replies_from_gateways_stretch_timeouts_and_then_strain_a_node_whose_other_link_is_quick() {
        let usual = Sample { took: LATE / 8, mean: LATE / 8, timeout: LATE / 4, late: LATE };
        let mut load = Load::NONE;
        for gateway in 0..SLOW_IN_A_ROW {
            assert!(!load.is_strained(NOW));
            assert_eq!(load.queueing(NOW).is_zero(), usize::from(gateway) < load.excess.len());
            load.note_round_trip(NOW, NodeId(gateway.into()), true, Sample { took: LATE / 2, ..usual });
            load.note_round_trip(NOW, NodeId(99), false, usual);
        }
        assert!(load.is_strained(NOW));
    }
}
