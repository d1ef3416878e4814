//! While its node is short of time, a host lets its gateways in as a whole site, and only when there is room.
//!
//! A feeder is served only once all its gateways are, so it is of no use to serve each a little. Those that hold no lease rest,
//! and now and then send an urgent note. A host that puts those off neither computes nor calls, and so gives nobody up. Once it takes
//! one it calls all the others, and they reply at once. A site that is being served never waits, even at a standby.

use super::{Host, Post};
use crate::Instant;
use crate::edge::{Kind, Up};
use crate::timing::PATIENCE;

/// A resting gateway calls another host once its own has been silent for three rests.
const RESTS_TO_COME: u32 = 4;

impl Host {
    /// Takes a gateway's note. Says whether the host is to act on it.
    pub(super) fn take_turn(&mut self, up: Up, post: &impl Post) -> bool {
        let now = post.now();
        let was_in = now < self.admitted_until.max(self.better_twin_heard() + self.lease());
        let is_served = matches!(up.kind, Kind::Plain | Kind::News);
        if !(was_in || is_served || post.has_room(now - std::mem::replace(&mut self.put_off, now))) {
            return false;
        }
        if !was_in {
            self.admitted_until = now + self.lease() + PATIENCE / 2;
            self.wait_for_the_resting(post);
        } else if is_served {
            self.admitted_until = self.admitted_until.max(now + self.rhythm.limit);
        }
        self.put_off = Instant::NEVER;
        true
    }

    /// One that has put off its session with this host cannot be called, and counts as alive.
    fn wait_for_the_resting(&mut self, post: &impl Post) {
        let (now, rest) = (post.now(), post.longest_rest());
        for at in (0..self.callers.len()).filter(|_| !rest.is_zero()) {
            let (place, node) = (self.callers[at].place, self.callers[at].node);
            if self.places[place].is_gateway && post.heard(node) == Instant::LONG_AGO {
                self.count_as_alive(place, now + rest * RESTS_TO_COME, now);
            }
        }
    }
}
