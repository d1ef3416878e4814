//! Who votes: one incarnation for each keeper.

use std::collections::BTreeSet;

use poletop_plan::{Contact, NodeId};
use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState};
use serde::{Deserialize, Serialize};

/// A Raft id. It lives in one process's memory and belongs to one Raft group, so it never forgets a vote or an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation(#[serde(with = "postcard::fixint::le")] pub u64);

impl Incarnation {
    pub fn draw(random: &mut fastrand::Rng) -> Incarnation {
        Incarnation(random.u64(1..))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub keeper: Contact,
    pub holder: Incarnation,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seats {
    pub voters: Vec<Seat>,
    /// The voters before a change of seats, until it is complete. Raft calls this a joint configuration.
    pub outgoing: Vec<Seat>,
}

impl Seats {
    pub fn all(&self) -> impl Iterator<Item = &Seat> {
        self.voters.iter().chain(&self.outgoing)
    }

    /// The newer, if the seat is changing hands.
    pub fn holder_of(&self, keeper: NodeId) -> Option<Incarnation> {
        self.all().find(|seat| seat.keeper.id() == keeper).map(|seat| seat.holder)
    }

    /// One seat for each keeper, with the holder that [`Seats::holder_of`] gives.
    pub fn newest(&self) -> impl Iterator<Item = &Seat> {
        let is_leaving = |old: &&Seat| self.voters.iter().all(|seat| seat.keeper.name != old.keeper.name);
        self.voters.iter().chain(self.outgoing.iter().filter(is_leaving))
    }

    pub fn keeper_of(&self, holder: Incarnation) -> Option<&Contact> {
        self.all().find(|seat| seat.holder == holder).map(|seat| &seat.keeper)
    }

    /// Whether these keepers may begin a new era. They must meet every majority in two seats, so that they hold every
    /// saved change even if one of their disks is old: four of five, or all of three.
    pub fn can_found(&self, present: impl Fn(NodeId) -> bool) -> bool {
        !self.voters.is_empty()
            && self.each_half(|seat| present(seat.keeper.id()), |seats| seats.min(seats + 2 - majority(seats)))
    }

    pub fn can_elect(&self, present: impl Fn(&Seat) -> bool) -> bool {
        self.each_half(present, |seats| seats.min(majority(seats)))
    }

    fn each_half(&self, present: impl Fn(&Seat) -> bool, needed: impl Fn(usize) -> usize) -> bool {
        let enough = |half: &[Seat]| half.iter().filter(|seat| present(seat)).count() >= needed(half.len());
        enough(&self.voters) && enough(&self.outgoing)
    }

    /// Raft panics on any others.
    pub fn are_valid(&self) -> bool {
        let distinct = |half: &[Seat]| holders(half).len() == half.len() && !holders(half).contains(&0);
        !self.voters.is_empty() && distinct(&self.voters) && distinct(&self.outgoing)
    }

    pub fn conf_state(&self) -> ConfState {
        ConfState {
            voters: holders(&self.voters).into_iter().collect(),
            voters_outgoing: holders(&self.outgoing).into_iter().collect(),
            ..ConfState::default()
        }
    }

    pub fn change_to(&self, voters: &[Seat]) -> ConfChangeV2 {
        let (old, new) = (holders(&self.voters), holders(voters));
        let single = |change_type, &node_id: &u64| ConfChangeSingle { change_type, node_id, ..Default::default() };
        let added = new.difference(&old).map(|id| single(ConfChangeType::AddNode, id));
        let removed = old.difference(&new).map(|id| single(ConfChangeType::RemoveNode, id));
        let changes = added.chain(removed).collect();
        ConfChangeV2 { transition: ConfChangeTransition::Explicit, changes, ..ConfChangeV2::default() }
    }
}

fn majority(seats: usize) -> usize {
    seats / 2 + 1
}

fn holders(seats: &[Seat]) -> BTreeSet<u64> {
    seats.iter().map(|seat| seat.holder.0).collect()
}
