//! Neighbours that say they do not hear a holder. Across a split no complaint would come, so they show a one-way cut.

use std::collections::BTreeSet;

use poletop_plan::Slice;

use super::inquiry::{others, slowest_round_trip};
use crate::Instant;
use crate::outside::Outside;
use crate::time::Stamp;
use crate::timing::{SUSPICION, TICK};
use crate::wire::{Message, MissedBy};

#[derive(Default)]
pub struct Complaints {
    latest: Option<Instant>,
    /// The first and last of an unbroken run from parents.
    from_above: Option<(Instant, Instant)>,
    /// Since when the holder has been asking whether they are right.
    asking_since: Option<Instant>,
}

impl Complaints {
    pub fn hear(&mut self, by: MissedBy, now: Instant) {
        self.latest = Some(now);
        if by == MissedBy::Parent {
            let run = self.from_above.filter(|&(_, last)| now - last < SUSPICION);
            self.from_above = Some((run.map_or(now, |(first, _)| first), now));
        }
    }

    /// A parent complains at each tick. Once is common, as a tree forms again after a takeover.
    pub fn does_a_parent_insist(&self, now: Instant) -> bool {
        self.from_above.is_some_and(|(first, last)| now - last < SUSPICION && last - first > TICK / 2)
    }

    /// Whether there are any, and it is this end that is not heard, and not the other that is deaf or lying. They are
    /// taken to be right until half of the site's live hosts and depots have answered. Meanwhile this host takes no site.
    pub fn are_right(&mut self, slice: &Slice, out: &mut Outside) -> bool {
        // On links that have gone slow everybody complains, and asking would only add to the load.
        if self.latest.is_none_or(|at| out.now - at >= SUSPICION) || out.peers.have_slowed() {
            self.asking_since = None;
            return false;
        }
        let asked: BTreeSet<_> = others(slice, out.me).collect();
        if self.asking_since.is_none() || out.tick.is_some() {
            asked.iter().for_each(|&peer| out.send(peer, Message::Ping(Stamp::of(out.now))));
        }
        let (began, round_trip) = (*self.asking_since.get_or_insert(out.now), slowest_round_trip(slice, out));
        let since = began.max(out.now - SUSPICION - round_trip);
        let answering = asked.iter().filter(|&&peer| out.peers.has_answered(peer, since)).count();
        // One that is dead says nothing of this host's links.
        let alive =
            asked.iter().filter(|&&peer| out.peers.heard(peer).is_some_and(|at| out.now - at < SUSPICION + round_trip));
        let are_right = answering * 2 < alive.count().max(1);
        if are_right {
            // While the answers may be on their way, it holds back no longer than they take.
            let answered = began + round_trip * 2;
            out.unheard_until = out.unheard_until.max(if out.due(answered) { out.now + SUSPICION } else { answered });
        }
        are_right
    }
}
