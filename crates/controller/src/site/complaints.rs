//! Neighbours that say they do not hear a holder. Across a split no complaint would come, so they show a one-way cut.

use crate::Instant;
use crate::timing::{SUSPICION, TICK};
use crate::wire::MissedBy;

#[derive(Default)]
pub struct Complaints {
    latest: Option<Instant>,
    /// The first and last of an unbroken run from parents.
    from_above: Option<(Instant, Instant)>,
}

impl Complaints {
    pub fn hear(&mut self, by: MissedBy, now: Instant) {
        self.latest = Some(now);
        if by == MissedBy::Parent {
            let run = self.from_above.filter(|&(_, last)| now - last < SUSPICION);
            self.from_above = Some((run.map_or(now, |(first, _)| first), now));
        }
    }

    pub fn is_any_fresh(&self, now: Instant) -> bool {
        self.latest.is_some_and(|at| now - at < SUSPICION)
    }

    /// A parent complains at each tick. Once is common, as a tree forms again after a takeover.
    pub fn does_a_parent_insist(&self, now: Instant) -> bool {
        self.from_above.is_some_and(|(first, last)| now - last < SUSPICION && last - first > TICK / 2)
    }
}
