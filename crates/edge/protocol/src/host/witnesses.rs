//! A host that hears no child may be the one that is cut off. It takes none for dead until it can show otherwise.
//!
//! That takes word from most of its part's hosts, or from a substation controller, since the child was first called.
//! A part's only host needs none, and nor does a substation controller.

use poletop_plan::NodeId;
use smallvec::SmallVec;

use super::{Host, Post};
use crate::Instant;
use crate::edge::Queue;
use crate::timing::{PATIENCE, TICK};

pub struct Witnesses {
    /// The substation controllers of the site's area.
    pub depots: Vec<NodeId>,
    /// When it last had enough.
    heard: Instant,
    /// It would like to have had them since this, and has yet to ask.
    needed: Option<Instant>,
    asked: Instant,
}

impl Witnesses {
    pub const NONE: Witnesses =
        Witnesses { depots: Vec::new(), heard: Instant::LONG_AGO, needed: None, asked: Instant::LONG_AGO };

    pub fn has_one_since(&self, time: Instant) -> bool {
        time <= self.heard
    }

    pub fn need_one_since(&mut self, time: Instant) {
        self.needed = self.needed.max(Some(time));
    }
}

impl Host {
    /// Notes whom its node has heard, and pings them if that is too few. Call it before [`Host::expire`].
    pub fn find_witnesses(&mut self, is_a_substations: bool, post: &mut impl Post) {
        let (now, witnesses) = (post.now(), &mut self.witnesses);
        let mut hosts = SmallVec::<[_; 4]>::from_iter(self.twins.iter().map(|&twin| post.heard(twin)).chain([now]));
        hosts.sort_unstable();
        let depots = witnesses.depots.iter().map(|&depot| post.heard(depot)).chain(is_a_substations.then_some(now));
        witnesses.heard = depots.fold(hosts[(hosts.len() - 1) / 2], Instant::max).max(witnesses.heard);
        // In a queue they are more likely just late.
        let gap = || if post.queue() == Queue::None { TICK / 2 } else { PATIENCE };
        if witnesses.needed.take().is_some_and(|since| witnesses.heard < since) && now - witnesses.asked >= gap() {
            witnesses.asked = now;
            let depots = witnesses.depots.iter().filter(|depot| !self.twins.contains(depot));
            self.twins.iter().chain(depots).for_each(|&node| post.ping(node));
        }
    }
}
