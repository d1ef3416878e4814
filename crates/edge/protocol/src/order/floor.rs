//! What the next frame from one neighbour must meet. Hosts and gateways use the same rule.

use std::time::Duration;

use smallvec::SmallVec;

use super::{Digest, Proof, Stamps, Waypoint};
use crate::Instant;

/// Twice a part's hosts. Beyond that the earliest bars become one, which only dates and stamps can meet.
const MOST_BARS: usize = 8;
const NAMELESS: Waypoint = Waypoint { route: 0, id: u64::MAX };

/// It is usually one bar: that of the last frame that was taken. An earlier one stays beside that if only dates or stamps have
/// shown it to be met, and some gateway was missing, since that could come back with an older reading.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Floor(SmallVec<[Bar; 1]>);

/// Some readings that have been used, with four ways to show that others are no older.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Bar {
    pub at: Waypoint,
    pub digest: Option<Digest>,
    pub made: Option<Stamps>,
    /// They had all been taken by then.
    pub by: Instant,
}

impl Bar {
    fn of(proof: &Proof, came: Instant) -> Bar {
        Bar { at: proof.at, digest: proof.digest.filter(|_| !proof.is_behind), made: proof.made, by: came }
    }

    /// A sensor's newest sample never goes back. So a frame that is [as of](crate::Dates::as_of) a later time has none that is older.
    pub fn is_met_by(&self, proof: &Proof, as_of: Instant) -> bool {
        !proof.is_behind && proof.covers(self.at)
            || self.digest.is_some() && self.digest == proof.digest
            || self.by < as_of
            || proof.made.zip(self.made).is_some_and(|(new, old)| new.are_after(old))
    }

    /// Whether any frame that meets the bar of this one meets it too.
    pub fn gives_way_to(&self, proof: &Proof, as_of: Instant) -> bool {
        proof.covers(self.at) || proof.digest.is_some() && self.is_met_by(proof, as_of)
    }
}

impl Floor {
    /// That of a node which has taken only this frame.
    pub fn of(proof: &Proof, came: Instant) -> Floor {
        Floor([Bar::of(proof, came)].into())
    }

    /// If the frame may have an older reading: the time after which readings would settle that.
    pub fn doubts(&self, proof: &Proof, as_of: Instant) -> Option<Instant> {
        self.0.iter().filter(|bar| !bar.is_met_by(proof, as_of)).map(|bar| bar.by).max()
    }

    /// The frame has been used, whether it met the floor or not.
    pub fn raise(&mut self, proof: &Proof, as_of: Instant, came: Instant) {
        self.leave_to(proof, as_of);
        self.add(Bar::of(proof, came));
    }

    /// The same, if another floor is to keep the frame's own bar.
    pub fn leave_to(&mut self, proof: &Proof, as_of: Instant) {
        self.0.retain(|bar| !bar.gives_way_to(proof, as_of));
    }

    /// No frame with a reading from over a lease ago is used.
    pub fn expire(&mut self, lease: Duration, now: Instant) {
        self.0.retain(|bar| now - bar.by < lease);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Says whether that has raised it.
    pub(super) fn add(&mut self, new: Bar) -> bool {
        if new.at != NAMELESS && self.0.iter().any(|bar| bar.at.follows(new.at)) {
            return false;
        }
        self.0.retain(|bar| bar.at == NAMELESS || !new.at.follows(bar.at));
        self.0.push(new);
        if self.0.len() > MOST_BARS {
            let (first, second) = (self.0.remove(0), self.0[0]);
            let made = Stamps::of([first.made, second.made].into_iter());
            self.0[0] = Bar { at: NAMELESS, digest: None, made, by: first.by.max(second.by) };
        }
        true
    }

    /// Whether the name of one frame says all of it.
    pub(super) fn is_simple(&self) -> bool {
        self.0.len() <= 1 && self.0.iter().all(|bar| bar.at != NAMELESS)
    }

    /// The last to be added is last.
    pub(super) fn bars(&self) -> &[Bar] {
        &self.0
    }
}
