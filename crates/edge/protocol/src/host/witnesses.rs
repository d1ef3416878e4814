//! A host that hears no child may be the one that is cut off. It takes none for dead until it can show otherwise.
//!
//! That takes word from most of its part's hosts, or from a substation controller, since the child was first called.
//! Half of the hosts will do while most of the other children answer, since control must outlast every substation controller.
//! A substation controller then needs nobody, since it must outlast every pole, and otherwise any twin or keeper. A part's only host needs none.

use poletop_plan::NodeId;
use smallvec::SmallVec;

use super::{Host, Post};
use crate::Instant;
use crate::edge::Queue;
use crate::timing::{PATIENCE, RETRY, TICK};

pub struct Witnesses {
    /// See [`Family::depots`](super::Family::depots).
    pub depots: Vec<NodeId>,
    /// When it last had enough, and when it last heard half of the hosts, with some twin among them.
    heard: Instant,
    half_heard: Instant,
    /// It would like to have had them since this, and has yet to ask.
    needed: Option<Instant>,
    asked: Instant,
}

impl Witnesses {
    pub const NONE: Witnesses = Witnesses {
        depots: Vec::new(),
        heard: Instant::LONG_AGO,
        half_heard: Instant::LONG_AGO,
        needed: None,
        asked: Instant::LONG_AGO,
    };

    pub fn need_one_since(&mut self, time: Instant) {
        self.needed = self.needed.max(Some(time));
    }
}

impl Host {
    /// With only half of the hosts, it looks at every child.
    pub(super) fn has_witnesses_since(&self, time: Instant) -> bool {
        time <= self.witnesses.heard || time <= self.witnesses.half_heard && self.hears_most_children()
    }

    fn hears_most_children(&self) -> bool {
        let all = self.places.iter().zip(self.frames());
        2 * all.filter(|(it, held)| held.is_some() && it.called == Instant::NEVER).count() >= self.places.len()
    }

    /// Notes whom its node has heard, and pings them if that is too few. Call it before [`Host::expire`].
    pub fn find_witnesses(&mut self, is_a_substations: bool, post: &mut impl Post) {
        // A substation controller soon hears some other unasked.
        let may_wait = |since: Instant| post.now() - since < RETRY || self.hears_most_children();
        let needed = self.witnesses.needed.filter(|&since| !(is_a_substations && may_wait(since)));
        let (now, witnesses) = (post.now(), &mut self.witnesses);
        let mut hosts = SmallVec::<[_; 4]>::from_iter(self.twins.iter().map(|&twin| post.heard(twin)).chain([now]));
        hosts.sort_unstable();
        let depots = witnesses.depots.iter().map(|&depot| post.heard(depot));
        let (most, one_twin) = ((hosts.len() - 1) / 2, hosts.len().saturating_sub(2));
        let enough = hosts[if is_a_substations { one_twin } else { most }];
        (witnesses.heard, witnesses.needed) = (depots.fold(enough, Instant::max).max(witnesses.heard), None);
        witnesses.half_heard = if is_a_substations { now } else { hosts[(hosts.len() / 2).min(one_twin)] };
        // In a queue they are more likely just late.
        let gap = || if post.queue() == Queue::None { TICK / 2 } else { PATIENCE };
        if needed.is_some_and(|since| witnesses.heard < since) && now - witnesses.asked >= gap() {
            witnesses.asked = now;
            let depots = witnesses.depots.iter().filter(|depot| !self.twins.contains(depot));
            self.twins.iter().chain(depots).for_each(|&node| post.ping(node));
        }
    }
}
