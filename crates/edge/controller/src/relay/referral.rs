//! When a pole may pass requests to the keepers itself.
//!
//! A gateway that has waited 3 s asks its poles to do so, in case the depots cannot. After a blackout every gateway has waited
//! that long, and the handshakes alone of all the poles would swamp the keepers. So a pole *refers* the requests to its
//! depots, and calls the keepers only if one sends some back, or none answers.

use std::collections::BTreeSet;

use poletop_plan::NodeId;

use super::window::REQUEST_LIFE;
use crate::Instant;
use crate::outside::Outside;
use crate::stock::{EAGER_GAP, LOST_DEPOTS};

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

    pub fn is_let_through(&self, now: Instant) -> bool {
        self.let_through.is_some_and(|at| now - at < REQUEST_LIFE)
    }

    /// Whether requests are to go to these depots, and not to the keepers.
    pub fn refer(&mut self, depots: &[NodeId], out: &Outside) -> bool {
        let heard = depots.iter().filter_map(|&depot| out.links.heard(depot)).max();
        let Some(round_trip) = depots.iter().map(|&depot| out.links.round_trip(depot)).max() else { return false };
        if heard.is_some_and(|heard| out.now - heard > LOST_DEPOTS) || self.is_let_through(out.now) {
            return false;
        }
        let since = *self.unanswered.insert(self.unanswered.filter(|&since| Some(since) > heard).unwrap_or(out.now));
        out.now - since < round_trip + EAGER_GAP
    }
}

/// A depot's side. It cannot know that it reaches the leader, so it lets its poles try, one at a time. A turn ends early if
/// the leader answers, so poles call slowly only while calling gains nothing.
#[derive(Default)]
pub struct Turns {
    /// Whose turn it is, and since when.
    current: Option<(NodeId, Instant)>,
    /// Those that have had one. They ask for a little longer before they get another, so the rest come first.
    served: BTreeSet<NodeId>,
}

impl Turns {
    pub fn hear_from(&mut self, pole: NodeId, now: Instant) {
        let gap = if self.served.contains(&pole) { LOST_DEPOTS + REQUEST_LIFE } else { LOST_DEPOTS };
        if self.current.is_none_or(|(holder, since)| holder != pole && now - since >= gap) {
            self.current = Some((pole, now));
            if !self.served.insert(pole) {
                self.served = [pole].into();
            }
        }
    }

    pub fn is_turn_of(&self, pole: NodeId) -> bool {
        self.current.is_some_and(|(holder, _)| holder == pole)
    }

    pub fn end_turn_of(&mut self, pole: NodeId) {
        self.current.take_if(|(holder, _)| *holder == pole);
    }
}
