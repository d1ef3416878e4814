//! Whether a node, or the network around it, has more to do than it can manage.
//!
//! Hedging answers silence with more packets. If the silence comes from a queue, that would feed itself, so a node that
//! sees signs of one is *strained* for a while, and puts off all that can wait. If the queue is long it is *overloaded*, and
//! its edges stop hedging too.

use std::time::Duration;

use poletop_plan::NodeId;

use super::clock::Sample;
use crate::Instant;
use crate::budget::Budget;
use crate::edge::{Peers, Queue};
use crate::timing::{CALL_LIFE, LATE, OVERLOADED, PATIENCE, RESERVE, STRAIN};

/// Links that merely hold a few packets back seldom give so many late ones in a row.
const LATE_IN_A_ROW: u8 = 3;
/// The same for slow round trips, which are commoner, since a packet may be held back either way.
const SLOW_IN_A_ROW: u8 = 16;
/// The same for round trips that have waited in a long queue.
const QUEUED_IN_A_ROW: u8 = 5;
/// A queue that takes up the lease's whole reserve overloads a node. It stays so until a lease after the queue has become short.
const LONG_QUEUE: Duration = RESERVE;
const SHORT_QUEUE: Duration = Duration::from_millis(100);
/// Round trips through a long queue are far apart. So at a node that was swamped, it lasts this long unless a quick one ends it.
const LONG_QUEUE_LIFE: Duration = PATIENCE.saturating_mul(3);

/// After a pause a node is strained only while it reads what has waited, so that nobody fails back to it in the middle of that.
const BACKLOG: Duration = Duration::from_millis(100);
/// A node that stops for long more often than this is overloaded.
const PAUSES_APART: Duration = Duration::from_secs(10);

/// A link that fills again within a quarter of this is narrow, and is spared for this long. Each new try of it costs fail-safes.
const NARROW: Duration = Duration::from_secs(32);

pub struct Load {
    /// Until when its queue counts as short, and as long.
    queued_until: Instant,
    overloaded_until: Instant,
    long_queue_at: Instant,
    /// See [`Post::was_swamped`](crate::edge::Post::was_swamped). It is of round trips to controllers, and to gateways.
    swamped_at: [Instant; 2],
    /// See [`Post::is_narrow`](crate::edge::Post::is_narrow).
    pub narrow_until: Instant,
    /// See [`Post::is_jammed`](crate::edge::Post::is_jammed). It lasts for as long as the link then counts as narrow.
    pub jammed_until: Instant,
    has_relapsed: bool,
    /// Until when a change of plan may be the cause of any delay.
    pub changing_until: Instant,
    /// The round trip, when it is empty, of the link that last showed a long one.
    pub quickest: Duration,
    /// The least of all since its start. No queue that has come since can make that look long.
    pub quickest_ever: Duration,
    /// The last time that it was late for.
    missed: Instant,
    /// When it came round to that.
    woke: Instant,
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
    /// The same, of round trips that have waited in any queue, and in a long one.
    queued: [[Run; 2]; 2],
    /// The latest round trips to gateways: with which, and by how much each was longer than usual.
    excess: [(NodeId, Duration); 4],
    /// The last round trips to controllers and to gateways, newest first: when each ended, and how long it had waited in queues.
    waits: [[(Instant, Duration); 4]; 2],
    /// As `drained`, of its own lateness alone.
    caught_up: Instant,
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
        quickest: Duration::ZERO,
        quickest_ever: Duration::MAX,
        queued_until: Instant::LONG_AGO,
        overloaded_until: Instant::LONG_AGO,
        changing_until: Instant::LONG_AGO,
        long_queue_at: Instant::LONG_AGO,
        swamped_at: [Instant::LONG_AGO; 2],
        narrow_until: Instant::LONG_AGO,
        jammed_until: Instant::LONG_AGO,
        has_relapsed: false,
        missed: Instant::LONG_AGO,
        woke: Instant::LONG_AGO,
        hiccups: Budget::FULL,
        resumed: Instant::LONG_AGO,
        strained_until: Instant::LONG_AGO,
        drained: Instant::LONG_AGO,
        late: Run::NONE,
        slow: [Run::NONE; 2],
        queued: [[Run::NONE; 2]; 2],
        excess: [(NodeId(0), Duration::ZERO); 4],
        waits: [[(Instant::LONG_AGO, Duration::ZERO); 4]; 2],
        caught_up: Instant::LONG_AGO,
    };

    /// `due` is when the node had asked to be woken.
    pub fn note_turn(&mut self, now: Instant, due: Instant) {
        if now - due > OVERLOADED && std::mem::replace(&mut self.missed, due) != due {
            self.woke = now;
            self.note_delay(now, now - due);
            self.caught_up = self.caught_up.max(now + ((now - due) * 2).min(STRAIN));
            if now - due >= LATE && due - self.resumed > PAUSES_APART {
                (self.resumed, self.strained_until) = (now, self.strained_until.max(now + BACKLOG));
            }
            if !self.hiccups.take(now) {
                self.strain(now, now - due);
                self.queued_until = now + STRAIN;
                if now - due >= SHORT_QUEUE {
                    self.overloaded_until = now + PATIENCE;
                }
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
        self.quickest_ever = self.quickest_ever.min(sample.took);
        self.note_wait(now, from, is_gateway, sample);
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

    /// A link that was quick when it was last `watched` has a queue. One that has been idle since may just have become long.
    pub fn note_lag(
        &mut self,
        now: Instant,
        is_gateway: bool,
        Sample { took, quickest, .. }: Sample,
        watched: &mut Instant,
    ) {
        let wait = if quickest < SHORT_QUEUE { took.saturating_sub(quickest * 2) } else { Duration::ZERO };
        if wait.is_zero() || now - *watched < CALL_LIFE {
            let waits = &mut self.waits[usize::from(is_gateway)];
            waits.rotate_right(1);
            (waits[0], *watched) = ((now, wait), now);
        }
    }

    /// A link's own jitter may double its round trip. A queue that stays full looks like a long link, but one of half a lease
    /// is of no use anyway.
    fn note_wait(&mut self, now: Instant, from: NodeId, is_gateway: bool, Sample { took, quickest, .. }: Sample) {
        let (queue, [any, long]) = (self.queue(now), &mut self.queued[usize::from(is_gateway)]);
        any.note(from, took > (quickest * 2 + SHORT_QUEUE).min(PATIENCE / 2));
        long.note(from, took > (quickest + LONG_QUEUE).min(PATIENCE / 2));
        if any.is_telling(QUEUED_IN_A_ROW, queue != Queue::None) {
            self.queued_until = now + STRAIN;
            // It drains as soon as less is sent, and would fill again at once. A lease on a long link hangs on its copies.
            // A round trip in which the node itself was held up says nothing of its link.
            if !is_gateway && quickest < SHORT_QUEUE && now - took >= self.woke {
                if now >= self.narrow_until {
                    self.has_relapsed = now - self.narrow_until < NARROW / 4;
                }
                self.narrow_until = now + if self.has_relapsed { NARROW } else { PATIENCE * 2 };
                if any.length >= SLOW_IN_A_ROW || now < self.jammed_until {
                    self.jammed_until = self.narrow_until;
                }
            }
        }
        // No packet is merely held back for half a lease, and a gateway would take seconds to see more of those.
        let is_swamped = took > PATIENCE / 2 && self.quickest_ever < SHORT_QUEUE;
        let enough = if is_swamped { 2 } else { QUEUED_IN_A_ROW };
        if long.is_telling(enough, false) || queue == Queue::Long && any.is_telling(LATE_IN_A_ROW, true) {
            (self.overloaded_until, self.long_queue_at, self.quickest) = (now + PATIENCE, now, quickest);
            if is_swamped {
                self.swamped_at[usize::from(is_gateway)] = now;
            }
        } else if took < SHORT_QUEUE {
            self.long_queue_at = Instant::LONG_AGO;
        }
    }

    fn strain(&mut self, now: Instant, delay: Duration) {
        self.strained_until = now + STRAIN;
        self.note_delay(now, delay);
    }

    fn note_delay(&mut self, now: Instant, delay: Duration) {
        self.drained = self.drained.max(now + (delay * 2).min(PATIENCE));
    }

    /// How much longer than usual a reply may take. It is twice the worst recent delay, and runs down with the clock.
    pub fn queueing(&self, now: Instant) -> Duration {
        self.drained - now
    }

    /// How much longer than usual to wait for a reply. One packet may merely have been held back, so it goes by the least
    /// wait of the last few round trips. A calm gateway has under two a second, and cannot wait for several.
    pub fn lag(&self, now: Instant, peers: Peers) -> Duration {
        let (waits, within) = match peers {
            Peers::Hosts => (&self.waits[0], SHORT_QUEUE),
            Peers::Gateways => (&self.waits[1], Duration::MAX),
        };
        let (latest, _) = waits[0];
        let recent = waits.iter().filter(|&&(at, _)| latest - at <= within && now - latest < STRAIN);
        // A lease on a slow link has no time to give.
        let own = if self.quickest_ever < SHORT_QUEUE { self.caught_up - now } else { Duration::ZERO };
        (recent.map(|&(_, wait)| wait).min().unwrap_or_default() * 2).max(own).min(RESERVE)
    }

    pub fn queue(&self, now: Instant) -> Queue {
        let was_swamped = self.was_swamped(now, Peers::Hosts) || self.was_swamped(now, Peers::Gateways);
        if now < self.overloaded_until || was_swamped && now - self.long_queue_at < LONG_QUEUE_LIFE {
            Queue::Long
        } else if now < self.queued_until {
            Queue::Short
        } else {
            Queue::None
        }
    }

    pub fn was_swamped(&self, now: Instant, peers: Peers) -> bool {
        now - self.swamped_at[usize::from(matches!(peers, Peers::Gateways))] < LONG_QUEUE_LIFE
    }

    /// Whether round trips have lately shown a long queue.
    pub fn was_overloaded(&self, now: Instant) -> bool {
        now - self.long_queue_at < PATIENCE * 2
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
        assert!(load.queue(NOW) == Queue::None && !load.is_strained(NOW));
        assert_eq!(load.queueing(NOW), pause * 2);
        [NOW + pause, NOW + pause * 2].into_iter().for_each(|now| load.note_turn(now, now - pause));
        assert!(load.is_strained(NOW + pause * 2));
    }

    #[test]
    fn what_has_waited_out_a_pause_strains_a_node_only_for_a_moment_unless_pauses_come_often() {
        let mut load = Load::NONE;
        for (now, is_strained) in [(NOW, false), (NOW + PATIENCE * 2, true)] {
            load.note_turn(now, now - PATIENCE);
            (0..10).for_each(|from| load.note_datagram(now, NodeId(from), now - PATIENCE, LATE));
            assert_eq!([now, now + BACKLOG].map(|time| load.is_strained(time)), [true, is_strained]);
        }
    }

    #[test]
    fn a_queue_is_judged_by_round_trips_to_two_peers_and_a_long_one_lasts_until_it_has_drained() {
        let mut load = Load::NONE;
        let mut after = |now, peers, took| {
            let sample = Sample { took, mean: took, timeout: took, late: LATE, quickest: LATE / 8 };
            for peer in (0..QUEUED_IN_A_ROW.into()).map(|turn: u64| turn % peers) {
                load.note_round_trip(now, NodeId(peer), false, sample);
            }
            load.queue(now)
        };
        assert_eq!(after(NOW, 1, PATIENCE), Queue::None);
        assert_eq!(after(NOW, 2, LATE), Queue::Short);
        assert_eq!(after(NOW, 2, PATIENCE), Queue::Long);
        assert_eq!(after(NOW + STRAIN, 2, LATE), Queue::Long);
        assert_eq!(after(NOW + PATIENCE, 2, LATE / 8), Queue::Long);
        assert_eq!(after(NOW + STRAIN + PATIENCE, 2, LATE / 8), Queue::None);
    }

    #[test]
    fn a_link_that_fills_again_is_spared_for_longer_and_a_pause_does_not_count() {
        let spared_for = |load: &mut Load, now| {
            let sample = Sample { took: LATE, mean: LATE, timeout: LATE, late: LATE, quickest: LATE / 8 };
            (0..10).for_each(|peer| load.note_round_trip(now, NodeId(peer), false, sample));
            load.narrow_until - now
        };
        let mut load = Load::NONE;
        load.note_turn(NOW, NOW - LATE);
        let spans = [0, 1, 2, 5, 50].map(|leases| spared_for(&mut load, NOW + PATIENCE * leases));
        assert_eq!(spans, [Duration::ZERO, PATIENCE * 2, PATIENCE * 2, NARROW, PATIENCE * 2]);
    }

    #[test]
    fn only_a_long_run_of_slow_round_trips_shows_a_link_to_be_jammed() {
        let sample = |took| Sample { took, mean: LATE, timeout: LATE, late: LATE, quickest: LATE / 8 };
        let mut load = Load::NONE;
        for peer in 0..100 {
            load.note_round_trip(NOW, NodeId(peer), false, sample(if peer % 10 == 9 { LATE / 8 } else { LATE }));
        }
        assert!(load.jammed_until < NOW && NOW < load.narrow_until);
        (0..SLOW_IN_A_ROW).for_each(|peer| load.note_round_trip(NOW, NodeId(peer.into()), false, sample(LATE)));
        assert_eq!(load.jammed_until, load.narrow_until);
    }

    #[test]
    fn late_replies_from_one_gateway_stretch_no_timeout_until_another_is_late_too() {
        let late = Sample { took: PATIENCE, mean: LATE / 8, timeout: LATE / 4, late: LATE, quickest: LATE / 8 };
        let mut load = Load::NONE;
        (0..10).for_each(|_| load.note_round_trip(NOW, NodeId(1), true, late));
        assert_eq!(load.queueing(NOW), Duration::ZERO);
        load.note_round_trip(NOW, NodeId(2), true, late);
        assert_eq!(load.queueing(NOW), PATIENCE);
    }

    #[test]
    fn late_replies_from_gateways_stretch_timeouts_and_then_strain_a_node_whose_other_link_is_quick() {
        let usual = Sample { took: LATE / 8, mean: LATE / 8, timeout: LATE / 4, late: LATE, quickest: LATE / 8 };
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
