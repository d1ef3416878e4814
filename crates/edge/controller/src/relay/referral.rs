//! When a pole may pass requests to the keepers itself.
//!
//! A gateway that has waited 3 s asks its poles to do so, in case the depots cannot. After a blackout every gateway has waited
//! that long, and the handshakes alone of all the poles would swamp the keepers. So a pole that hears a depot *refers* the
//! requests to it, and calls the keepers only if it sends one back, or falls silent.

use std::collections::BTreeSet;

use poletop_plan::NodeId;

use super::window::REQUEST_LIFE;
use crate::Instant;
use crate::stock::LOST_DEPOTS;

/// A pole's side.
#[derive(Default)]
pub struct Referral {
    /// When a depot last sent a request back, or a keeper last answered.
    let_through: Option<Instant>,
    /// When it first referred requests that no depot has been heard since.
    unanswered: Option<Instant>,
}

impl Referral {
    pub fn let_through(&mut self, now: Instant) {
        self.let_through = Some(now);
    }

    /// Takes the depot that was last heard, and when. Gives it back unless the requests are to go to the keepers.
    pub fn refer(&mut self, now: Instant, last_heard: Option<(Instant, NodeId)>) -> Option<NodeId> {
        let (heard, depot) = last_heard.filter(|&(heard, _)| now - heard <= LOST_DEPOTS)?;
        if self.let_through.is_some_and(|at| now - at < REQUEST_LIFE) {
            return None;
        }
        let since = *self.unanswered.insert(self.unanswered.filter(|&since| since > heard).unwrap_or(now));
        (now - since < REQUEST_LIFE).then_some(depot)
    }
}

/// A depot's side. It cannot know that it reaches the leader, so it lets its poles try, one at a time.
#[derive(Default)]
pub struct Turns {
    last: Option<Instant>,
    /// Those that have had one. Each has another only once no other has asked for a while.
    served: BTreeSet<NodeId>,
}

impl Turns {
    pub fn is_turn_of(&self, pole: NodeId, now: Instant) -> bool {
        let gap = if self.served.contains(&pole) { LOST_DEPOTS + REQUEST_LIFE } else { LOST_DEPOTS };
        self.last.is_none_or(|last| now - last >= gap)
    }

    pub fn give_to(&mut self, pole: NodeId, now: Instant) {
        if !self.served.insert(pole) {
            self.served = [pole].into();
        }
        self.last = Some(now);
    }
}
