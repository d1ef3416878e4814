//! A name outlasts its keys, so each certificate says which generation of key it is for.
//!
//! Keys are *retired* by a *floor*: the lowest generation that still counts, for one name or for the whole grid.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The authority counts these for the whole grid, so a key that it certifies later never has a lower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyGeneration(pub u32);

impl KeyGeneration {
    /// That of a certificate which names none.
    pub const FIRST: KeyGeneration = KeyGeneration(1);
}

impl Default for KeyGeneration {
    fn default() -> KeyGeneration {
        KeyGeneration::FIRST
    }
}

impl fmt::Display for KeyGeneration {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a certificate says of the key behind a seal or a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyId {
    /// It may be an operator, since those share no name with a node.
    pub holder: NodeId,
    pub generation: KeyGeneration,
}

impl KeyId {
    pub fn first_of(holder: NodeId) -> KeyId {
        KeyId { holder, generation: KeyGeneration::FIRST }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Floor {
    /// `None` is everyone.
    holder: Option<NodeId>,
    lowest: KeyGeneration,
}

impl Floor {
    pub fn new(name: Option<&str>, lowest: KeyGeneration) -> Floor {
        Floor { holder: name.map(NodeId::of), lowest }
    }

    pub fn retires(self, key: KeyId) -> bool {
        self.holder.is_none_or(|holder| holder == key.holder) && key.generation < self.lowest
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Floors(pub(crate) BTreeSet<Floor>);

impl Floors {
    pub fn have_retired(&self, key: KeyId) -> bool {
        let highest = |holder| self.0.range(..=Floor { holder, lowest: KeyGeneration(u32::MAX) }).next_back();
        [None, Some(key.holder)].into_iter().filter_map(highest).any(|floor| floor.retires(key))
    }
}

impl FromIterator<Floor> for Floors {
    fn from_iter<I: IntoIterator<Item = Floor>>(floors: I) -> Floors {
        Floors(floors.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_must_reach_both_the_grids_floor_and_its_names() {
        let floors = [(None, 3), (None, 2), (Some("a"), 5), (Some("b"), 2)];
        let floors = Floors::from_iter(floors.map(|(name, lowest)| Floor::new(name, KeyGeneration(lowest))));
        let lowest = |name| {
            (1..).find(|&it| !floors.have_retired(KeyId { holder: NodeId::of(name), generation: KeyGeneration(it) }))
        };
        assert_eq!(["a", "b", "c"].map(lowest), [5, 3, 3].map(Some));
    }
}
