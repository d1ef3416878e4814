//! The proof that one frame has no older reading than another, though different hosts have made them.
//!
//! A host tells its twins the [`Course`] of each frame that it sends. One whose own frame is made from those sources, or from later ones, says that
//! it has [passed](Frame::passed) that frame. So by induction down to the gateways, none of its readings is older.

use serde::{Deserialize, Serialize};

use crate::trace::mix;
use crate::{Frame, Remote};

/// Names a frame by its place on its [route](Frame::route).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waypoint {
    /// The low half of the route's [name](Remote::name).
    #[serde(with = "postcard::fixint::le")]
    route: u32,
    id: u64,
    /// Twins often make the same cut, before either has heard of the other's.
    digest: Option<Digest>,
}

/// Names one frame from each gateway. A cut that lacks any has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "postcard::fixint::le")] u32);

impl Digest {
    /// Of a frame that is made from these. Each comes with whether it is a gateway's.
    pub fn of(mut sources: impl Iterator<Item = (Option<Waypoint>, bool)>) -> Option<Digest> {
        let add = |sum, (source, is_gateway): (Option<Waypoint>, bool)| {
            let Waypoint { route, id, digest } = source?;
            Some(if is_gateway { mix(mix(sum, route.into()), id) } else { mix(sum, digest?.0.into()) })
        };
        sources.try_fold(1, add).map(|sum| Digest(sum as u32))
    }
}

impl Waypoint {
    pub const OUT_OF_REACH: Waypoint = Waypoint { route: 0, id: u64::MAX, digest: None };

    pub fn new(name_of_the_route: u64, id: u64, digest: Option<Digest>) -> Waypoint {
        Waypoint { route: name_of_the_route as u32, id, digest }
    }

    pub fn of(name: Remote, frame: &Frame) -> Waypoint {
        frame.stands_for.unwrap_or(Waypoint::new(
            Remote { number: frame.route, ..name }.name(),
            name.number,
            frame.digest,
        ))
    }

    /// It is shorter so, and stands for its own route alone.
    pub fn without_digest(self) -> Waypoint {
        Waypoint { digest: None, ..self }
    }

    /// Whether it is on the same route and no earlier, or has the same cut.
    pub fn follows(self, earlier: Waypoint) -> bool {
        self.route == earlier.route && self.id >= earlier.id || self.digest.is_some() && self.digest == earlier.digest
    }

    /// Whether the frame at `later`, which has `passed` those, is known to have no older reading than this one.
    pub fn is_reached_by(self, later: Waypoint, passed: &[Waypoint]) -> bool {
        later.follows(self) || passed.iter().any(|it| it.follows(self))
    }
}

/// What a frame was made from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Course {
    pub is_an_answer: bool,
    pub at: Waypoint,
    /// Each with its age in milliseconds, which tells for how long it is still worth naming.
    pub passed: Vec<(Waypoint, u16)>,
    /// For each neighbour and lane, the latest frame that its route has lately used.
    pub sources: Vec<Option<Waypoint>>,
    /// A few places among those, each with an age in milliseconds. Only a frame with no reading that old has reached that source.
    pub floors: Vec<(u32, u16)>,
}

impl Course {
    pub fn has_reached(&self, other: Waypoint) -> bool {
        self.at.follows(other) || self.passed.iter().any(|(at, _)| at.follows(other))
    }
}
