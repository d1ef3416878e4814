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
    /// The end that a timer would have reached, had it not started afresh for a fault or a deploy.
    Timer(u32),
    /// The same for any other state, which may matter at any point of its way.
    Ramp(u32),
    /// A state that may have its row only because of another absence. It keeps its name until something that it lacked returns.
    Follower(u32, Following),
    /// An optional reading that is there, and was missing in the past that a timer reads.
    Gap(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Following {
    /// How many steps it is from an absence that is no follower.
    pub distance: u8,
    /// Counts the faults that have moved it.
    pub faults: u8,
    /// The last of them is moving it still, and so may yet take away a value that it has left alone so far.
    pub drifts: bool,
}

impl Following {
    /// A name is seen in all the tree below the highest part that needs it, so a follower of a real cause is no further than a tree is deep.
    /// Counting this far takes longer than a lease, in which the next state of a chain has had an answer.
    pub const FURTHEST: u8 = 16;
}

impl Absence {
    pub fn of_reading(Input { device, name, .. }: &Input) -> Absence {
        Absence::Optional(NodeId::of(&format!("{name} {device}")).0 as u32)
    }

    pub fn of_gap_in(input: &Input) -> Absence {
        Absence::Gap(Absence::of_reading(input).name())
    }

    pub fn of_site(site: SiteId) -> Absence {
        Absence::Optional(site.home().0 as u32)
    }

    pub fn is_state(self) -> bool {
        !matches!(self, Absence::Optional(_) | Absence::Gap(_))
    }

    pub fn name(self) -> u32 {
        let (Absence::Optional(name)
        | Absence::Gap(name)
        | Absence::Timer(name)
        | Absence::Ramp(name)
        | Absence::Follower(name, _)) = self;
        name
    }

    pub fn distance(self) -> u8 {
        self.following().map_or(0, |it| it.distance)
    }

    fn following(self) -> Option<Following> {
        if let Absence::Follower(_, following) = self { Some(following) } else { None }
    }

    fn is(self, other: Absence) -> bool {
        (discriminant(&self), self.name()) == (discriminant(&other), other.name())
    }

    /// One that stands for this and another of its kind.
    fn digest(self, other: Absence) -> Absence {
        let name = self.name().wrapping_add(other.name());
        match self {
            Absence::Optional(_) => Absence::Optional(name),
            Absence::Gap(_) => Absence::Gap(name),
            Absence::Timer(_) => Absence::Timer(name),
            Absence::Ramp(_) => Absence::Ramp(name),
            Absence::Follower(_, own) => {
                let Following { distance, faults, drifts } = other.following().unwrap_or(own);
                let (distance, faults) = (distance.min(own.distance), faults.wrapping_add(own.faults));
                Absence::Follower(name, Following { distance, faults, drifts: drifts || own.drifts })
            }
        }
    }
}

/// Each with its lane, so that an answer takes it from the same choice as the readings of that lane.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unread(Vec<(Lane, Absence)>);

impl Unread {
    /// Those in some of the lanes.
    pub fn within(&self, is_wanted: impl Fn(Lane) -> bool) -> impl Iterator<Item = (Lane, Absence)> {
        self.0.iter().copied().filter(move |&(lane, _)| is_wanted(lane))
    }

    pub fn without(&self, is_unwanted: impl Fn(Absence) -> bool) -> Unread {
        Unread(self.0.iter().copied().filter(|it| !is_unwanted(it.1)).collect())
    }

    /// Those that have done all that they will. What an answer gives in spite of them does not need them.
    pub fn settled(&self) -> Unread {
        self.without(|absence| absence.following().is_some_and(|it| it.drifts))
    }

    /// What this lacks and an `earlier` one did not, or did only for an earlier fault.
    pub fn beyond(&self, earlier: &Unread) -> impl Iterator<Item = Absence> {
        let faults = |absence: Absence| absence.following().map(|it| it.faults);
        let is_old = move |new: Absence| earlier.0.iter().any(|it| it.1.is(new) && faults(it.1) == faults(new));
        self.0.iter().map(|it| it.1).filter(move |&absence| !is_old(absence))
    }

    /// What this lacks and a `later` one has back. A gap only falls out of the past, and a follower that is far from any cause gives up.
    pub fn back_in(&self, later: &Unread) -> impl Iterator<Item = Absence> {
        let fades =
            |absence: Absence| matches!(absence, Absence::Gap(_)) || absence.distance() > Following::FURTHEST * 3 / 4;
        self.0
            .iter()
            .map(|it| it.1)
            .filter(move |&absence| !fades(absence) && later.0.iter().all(|it| !it.1.is(absence)))
    }

    pub fn has_a_ramp_beyond(&self, other: &Unread) -> bool {
        self.beyond(other).any(|absence| matches!(absence, Absence::Ramp(_)))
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
            let digest = (alike[0].0, alike[1..].iter().fold(alike[0].1, |sum, it| sum.digest(it.1)));
            kept.extend(if alike.len() <= MOST_NAMES { alike } else { std::slice::from_ref(&digest) });
        }
        Unread(kept)
    }
}
