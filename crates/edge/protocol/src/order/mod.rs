//! The proof that one cut has no older reading than another, though different hosts have made them.
//!
//! Each host keeps a [`Floor`] for each child, and holds frames that meet it. So its table never goes back, and its place on its
//! [`Route`] stands for all that it has ever used. While one host sends, that place is the whole proof.
//!
//! A host tells its twins its floors in a [`Mark`]. A twin whose table meets them has *passed* that place, and says so in its own
//! frames. So by induction from the gateways, none of its readings is older.
//!
//! Only tables are ordered. Each lane of an answer is from one table, and has that host's [`Proof`], which the parts below pass on
//! as it is. A gateway keeps a floor for each lane. `journal/a-proof-of-order.md` has the reasons.

mod floor;
#[cfg(test)]
mod model;
mod route;
mod stamps;

pub use floor::Floor;
use poletop_plan::Lane;
pub use route::{Mark, Route};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
pub use stamps::{LogicalClock, Stamps};

use crate::Remote;
use crate::trace::mix;

/// A place on a route. It stands for every reading that its host had used by then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Waypoint {
    /// Names one host's time with one part, or one start of a gateway.
    #[serde(with = "postcard::fixint::le")]
    pub route: u32,
    pub id: u64,
}

impl Waypoint {
    fn follows(self, earlier: Waypoint) -> bool {
        self.route == earlier.route && self.id >= earlier.id
    }
}

/// Names one frame from each gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "postcard::fixint::le")] u32);

impl Digest {
    pub fn of_a_place(at: Waypoint) -> Digest {
        Digest(mix(mix(1, at.route.into()), at.id) as u32)
    }

    fn of(digests: impl Iterator<Item = Digest>) -> Digest {
        Digest(digests.fold(1, |sum, digest| mix(sum, digest.0.into())) as u32)
    }
}

/// Where one table stands among all that a part's hosts have had.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Proof {
    /// In an answer: the lane whose readings are from that table.
    pub lane: Lane,
    pub at: Waypoint,
    /// The furthest that it has passed on each twin's route, until dates show as much.
    pub passed: SmallVec<[Waypoint; 1]>,
    /// It holds a frame that may not meet its floor. Those places then bound its readings from above, and prove nothing of them.
    pub is_behind: bool,
    /// `None` if it lacks any gateway. Twins often make the same cut, before either has heard of the other's.
    pub digest: Option<Digest>,
    /// From the least of its gateways' frames to the greatest of all that `at` stands for. `None` if any has only just started.
    pub made: Option<Stamps>,
}

impl Proof {
    /// A gateway's frame is one frame of its readings, and none of those is older than in the one before.
    pub fn of_a_gateway(frame: Remote, made: Option<Stamps>) -> Proof {
        let at = Waypoint { route: Remote { number: 0, ..frame }.name() as u32, id: frame.number };
        Proof { lane: 0, at, passed: SmallVec::new(), is_behind: false, digest: Some(Digest::of_a_place(at)), made }
    }

    /// Whether its place stands for all that this one does.
    fn covers(&self, earlier: Waypoint) -> bool {
        self.at.follows(earlier) || self.passed.iter().any(|it| it.follows(earlier))
    }
}
