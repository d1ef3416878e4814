//! Which of two frames from one neighbour a node keeps. Hosts, aggregators and gateways all use this one rule.
//!
//! Every frame is right for some cut of real readings, so the choice is a matter of time. Another host's cut may have
//! some older readings, and the gateway sees to it that this takes no output back.

use std::cmp::Ordering;
use std::sync::Arc;

use poletop_plan::NodeId;

use crate::timing::{SOONEST, TICK};
use crate::{Frame, Instant, Remote};

/// A frame, and the start of the host that made it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Heard {
    pub host: NodeId,
    /// The host's place among those of its part.
    pub rank: usize,
    pub boot: u64,
    pub frame: Arc<Frame>,
    /// Its news had happened by then.
    pub came: Instant,
}

/// Why a host would rather have a new frame than the one that it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Favour {
    None,
    /// Its maker wants this host's answers, and can use one to another's frame only if no mirror was lost.
    AtWork,
    /// It has come directly, and the other by a twin, which could claim any id or count.
    FirstHand,
}

impl Heard {
    /// Whether `new` should be held in its place. A frame is *late* if it has a reading from before `late`.
    pub fn yields_to(&self, new: &Heard, favour: Favour, late: Instant) -> bool {
        let (held, frame) = (&*self.frame, &*new.frame);
        let is_level =
            frame.oldest + TICK / 2 >= held.oldest && frame.news >= held.news && frame.moves_beside(held).is_ge();
        let is_favoured = match favour {
            Favour::None => false,
            Favour::AtWork => is_level,
            Favour::FirstHand => is_level && !new.is_from_same_start(self) || frame.oldest >= held.oldest,
        };
        if is_favoured && frame.fullness_beside(held).is_ge() {
            return true;
        }
        if new.is_from_same_start(self) {
            return frame.id > held.id && (held.oldest < late || frame.fullness_beside(held).is_ge());
        }
        if held.oldest.min(frame.oldest) < late {
            // The same readings look a little younger by one way than by another.
            return frame.oldest > held.oldest + TICK / 2;
        }
        // Moves are not worth much of a lease, nor leaving a better host that is about to send them too.
        let is_followed = self.rank < new.rank && new.came - self.came < SOONEST;
        let are_of_an_age = frame.oldest.max(held.oldest) - frame.oldest.min(held.oldest) < 2 * TICK;
        let moves = match frame.moves_beside(held) {
            Ordering::Greater if is_followed => Ordering::Equal,
            moves if are_of_an_age => moves,
            _ => Ordering::Equal,
        };
        // Counts fall when a node restarts. But readings that were all taken after a change cannot have missed it.
        let changes = match frame.news.cmp(&held.news).then(moves) {
            Ordering::Less if frame.oldest > self.came => Ordering::Equal,
            changes => changes,
        };
        // Each change of host is a new route, so the best is favoured.
        let date = |it: &Heard| it.frame.oldest - TICK / 4 * it.rank as u32;
        frame.fullness_beside(held).then(changes).then(date(new).cmp(&date(self))).is_gt()
    }

    pub fn remote(&self) -> Remote {
        Remote { controller: self.host, boot: self.boot, number: self.frame.id }
    }

    pub fn is_from_same_start(&self, other: &Heard) -> bool {
        (self.host, self.boot) == (other.host, other.boot)
    }
}
