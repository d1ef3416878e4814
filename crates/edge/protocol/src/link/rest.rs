//! For how long a node puts off all that holds no lease, because the processors around it are short of time.
//!
//! A shared processor starves the nodes that have most to do, while those that keep it full hardly notice. So a controller that is
//! late again and again says so in each datagram, and its gateways *rest* too. Repeats are then a rest apart, and new work waits
//! for [room](Links::has_room). A node that is on time, among others that are, has no rest.

use std::cmp::Reverse;
use std::time::Duration;

use poletop_plan::NodeId;

use super::Links;
use crate::Instant;
use crate::edge::Post;
use crate::timing::{OVERLOADED, PATIENCE, TICK};
use crate::trace::mix;

const LONGEST_REST: Duration = PATIENCE.saturating_mul(2);
/// A rest grows at most this much faster than the clock runs it down.
const STEEPEST: f64 = 16.0;
/// A site that is served gains more than a session with a standby, so that waits so many times as long for room.
const STANDBYS_WAIT: u32 = 8;

pub struct Rest {
    /// The last time for which the node was woken, when that was, and how late.
    due: Instant,
    woke: Instant,
    late: Duration,
    /// By its own lateness.
    own_until: Instant,
    /// The two controllers that have said that they rest for longest, and until when.
    controllers: [(NodeId, Instant); 2],
    gateways_until: Instant,
    /// At a gateway: when it last began a call, or found no room for one.
    dialled: Option<Instant>,
    first_host: Option<NodeId>,
}

impl Rest {
    /// The first turn counts by itself, since that is when a gateway would call all its controllers.
    pub const NONE: Rest = Rest {
        due: Instant::LONG_AGO,
        woke: Instant::LONG_AGO,
        late: Duration::MAX,
        own_until: Instant::LONG_AGO,
        controllers: [(NodeId(0), Instant::LONG_AGO); 2],
        gateways_until: Instant::LONG_AGO,
        dialled: None,
        first_host: None,
    };

    /// `due` is when the node had asked to be woken. One pause is over when it is noticed, so the lesser of two delays counts.
    /// The rest grows while that is over half of [`OVERLOADED`], and runs down up to three times as fast while it is far less.
    pub fn note_turn(&mut self, now: Instant, due: Instant) {
        if now < due || std::mem::replace(&mut self.due, due) == due {
            return;
        }
        let late = std::mem::replace(&mut self.late, now - due).min(now - due);
        let span = (now - std::mem::replace(&mut self.woke, now)).min(TICK);
        let growth = span.mul_f64(late.div_duration_f64(OVERLOADED / 2).min(STEEPEST));
        let relief = span.saturating_sub(growth * 2) * 2;
        self.own_until = (self.own_until.max(now - span) + growth - relief).min(now + LONGEST_REST);
    }

    /// Of each datagram. One that says nothing has no rest.
    pub fn hear(&mut self, now: Instant, (peer, is_gateway): (NodeId, bool), rest: Duration) {
        let (until, at) = (now + rest.min(LONGEST_REST), usize::from(self.controllers[0].0 != peer));
        if is_gateway {
            self.gateways_until = self.gateways_until.max(until);
        } else if self.controllers[at].0 == peer || self.controllers[at].1 < until {
            self.controllers[at] = (peer, until);
            self.controllers.sort_by_key(|&(_, until)| Reverse(until));
        }
    }

    /// By its own lateness, or the word of so many controllers.
    fn until(&self, controllers: usize) -> Instant {
        self.own_until.max(self.controllers[controllers - 1].1)
    }

    /// One controller's word is enough for a gateway, which may have met no other.
    fn left(&self, now: Instant) -> Duration {
        self.until(if self.dialled.is_some() { 1 } else { 2 }) - now
    }

    /// What to tell a peer. Controllers pass no word on to each other, so it cannot go round in a circle.
    pub fn word_for(&self, is_gateway: bool, now: Instant) -> Duration {
        if is_gateway || self.dialled.is_some() { self.left(now) } else { self.own_until - now }
    }

    /// Whether even the edges that hold leases must stop hedging. That takes two controllers' word, since one may be a thief.
    pub fn is_long(&self, now: Instant) -> bool {
        self.until(2) - now > LONGEST_REST / 2
    }

    /// The longest of any node that it hears, itself included.
    pub fn longest(&self, now: Instant) -> Duration {
        self.until(1).max(self.gateways_until) - now
    }
}

impl Links {
    /// It is a gateway's, and this host is enough to serve it. While it rests, it calls other controllers one by one.
    pub fn set_first_host(&mut self, host: Option<NodeId>) {
        (self.rest.first_host, self.rest.dialled) = (host, self.rest.dialled.or(Some(Instant::LONG_AGO)));
    }

    /// The least time between tries that save no lease. Nodes that rest together must not try together.
    pub fn rest(&self) -> Duration {
        self.rest.left(self.now) * (512 + (self.boot % 512) as u32) / 1_024
    }

    /// Whether to take on new work, which has `waited` since that was last asked. It is drawn by lot, so that nodes which share a
    /// processor do not all begin at once. The chance in each second falls with the square of the rest, and of the queue.
    pub(super) fn has_room(&self, waited: Duration) -> bool {
        let depth = 1.0 + self.queueing().div_duration_f64(TICK / 2);
        let surely = self.rest().mul_f64(self.rest().as_secs_f64() * depth * depth);
        waited >= surely * (mix(self.boot, self.now.0.cast_unsigned()) % 1_024) as u32 / 1_024
    }

    /// Whether to begin a handshake, which costs as much as several seconds of service. If so, that is noted.
    pub(super) fn take_turn_to_dial(&mut self, to: NodeId) -> bool {
        let (now, rest) = (self.now(), self.rest());
        let Some(last) = self.rest.dialled else { return true };
        let is_first = self.rest.first_host == Some(to);
        if now - last < rest && !is_first {
            return false;
        }
        self.rest.dialled = Some(now);
        let others = self.peers.iter().filter(|&(&id, peer)| id != to && peer.ration.has_edges());
        let has_a_host = others.flat_map(|(_, peer)| &peer.connection).any(|it| now - it.heard < rest * 3);
        is_first || !has_a_host || self.has_room((now - last).min(rest * 2) / STANDBYS_WAIT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant(10_000_000);

    /// Of a node that has been on time, and is then woken so late, once in each tick.
    fn rest_after(delays_ms: &[u64]) -> Duration {
        let (mut rest, mut now) = (Rest::NONE, NOW);
        for &delay in [0].iter().chain(delays_ms) {
            now = now + TICK;
            rest.note_turn(now, now - Duration::from_millis(delay));
        }
        rest.left(now)
    }

    #[test]
    fn a_node_rests_for_being_late_again_and_again_and_not_for_one_pause() {
        assert_eq!(rest_after(&[9; 50]), Duration::ZERO);
        assert_eq!(rest_after(&[3_000, 0, 3_000]), Duration::ZERO);
        assert_eq!(rest_after(&[20; 6]), TICK * 5);
        assert_eq!(rest_after(&[20, 20, 20, 0, 0]), Duration::ZERO);
        assert_eq!(rest_after(&[500; 50]), LONGEST_REST);
    }

    #[test]
    fn a_controller_rests_on_the_word_of_two_others_and_passes_that_on_only_to_gateways() {
        let mut rest = Rest::NONE;
        for peer in [(NodeId(1), false), (NodeId(1), false), (NodeId(8), true), (NodeId(9), true)] {
            rest.hear(NOW, peer, PATIENCE * 9);
        }
        assert_eq!((rest.left(NOW), rest.is_long(NOW), rest.longest(NOW)), (Duration::ZERO, false, LONGEST_REST));
        rest.hear(NOW, (NodeId(2), false), TICK);
        assert_eq!([true, false].map(|is_gateway| rest.word_for(is_gateway, NOW)), [TICK, Duration::ZERO]);
    }
}
