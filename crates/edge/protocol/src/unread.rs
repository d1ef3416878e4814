//! Names what a frame was made without, so that a gateway can tell a command that has ended from one that a fault hides.
//!
//! A count would not do: one reading may return in the very answer in which another goes.

use std::mem::discriminant;

use poletop_plan::{Input, Lane, NodeId, SiteId};
use serde::{Deserialize, Serialize};

/// More than this many of one kind in one lane go as a digest, which is new whenever any of them comes or goes.
const MOST_NAMES: usize = 32;

/// Each has a hash of its name, which is the same under every plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Absence {
    /// An optional reading, or all those below a silent site.
    Optional(u32),
    /// The row that a state would have, had it not started afresh for a fault or a deploy.
    State(u32),
    /// The same, for a state that may have its row only because of another absence.
    Follower(u32),
}

impl Absence {
    pub fn of_reading(input: &Input) -> Absence {
        Absence::Optional(hash(input))
    }

    pub fn of_site(site: SiteId) -> Absence {
        Absence::Optional(site.home().0 as u32)
    }

    pub fn of_state(input: &Input, is_follower: bool) -> Absence {
        if is_follower { Absence::Follower(hash(input)) } else { Absence::State(hash(input)) }
    }

    pub fn is_state(self) -> bool {
        !matches!(self, Absence::Optional(_))
    }

    fn name(&mut self) -> &mut u32 {
        let (Absence::Optional(name) | Absence::State(name) | Absence::Follower(name)) = self;
        name
    }
}

fn hash(Input { device, name, .. }: &Input) -> u32 {
    NodeId::of(&format!("{name} {device}")).0 as u32
}

/// Each with its lane, so that an answer takes it from the same choice as the readings of that lane.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unread(Vec<(Lane, Absence)>);

impl Unread {
    /// Those in some of the lanes.
    pub fn within(&self, is_wanted: impl Fn(Lane) -> bool) -> impl Iterator<Item = (Lane, Absence)> {
        self.0.iter().copied().filter(move |&(lane, _)| is_wanted(lane))
    }

    /// What this lacks and the other does not.
    pub fn beyond(&self, other: &Unread) -> impl Iterator<Item = Absence> {
        self.0.iter().map(|it| it.1).filter(|&absence| other.0.iter().all(|it| it.1 != absence))
    }

    pub fn size(&self) -> usize {
        self.0.len()
    }
}

impl FromIterator<(Lane, Absence)> for Unread {
    fn from_iter<All: IntoIterator<Item = (Lane, Absence)>>(all: All) -> Unread {
        let (mut all, mut kept) = (Vec::from_iter(all), Vec::new());
        all.sort_unstable();
        for alike in all.chunk_by(|one, other| (one.0, discriminant(&one.1)) == (other.0, discriminant(&other.1))) {
            let mut digest = alike[0];
            *digest.1.name() = alike.iter().fold(0, |sum: u32, &(_, mut absence)| sum.wrapping_add(*absence.name()));
            kept.extend(if alike.len() <= MOST_NAMES { alike } else { std::slice::from_ref(&digest) });
        }
        Unread(kept)
    }
}
