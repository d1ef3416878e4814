//! Which disks had each gateway's boot record, and when. Promise 4 assumes that one of them survives.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_plan::{NodeId, Revision};

use crate::Time;

/// A boot number and a revision. Both are 0 for no record.
pub type Mark = (u32, Revision);

/// Only a simulation knows all of this, and it is not saved with the record.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct BootLog {
    /// Those of each disk are in order of time.
    pub copies: Vec<BootCopy>,
    pub choices: Vec<BootChoice>,
}

/// From this time on, this is what one disk has of one gateway's record.
#[derive(Clone, Debug, PartialEq)]
pub struct BootCopy {
    pub at: Time,
    pub gateway: NodeId,
    pub disk: NodeId,
    pub mark: Mark,
    /// Whether a fault did that to the disk.
    pub is_damage: bool,
}

/// A start of a gateway has chosen its number.
#[derive(Clone, Debug, PartialEq)]
pub struct BootChoice {
    pub at: Time,
    pub gateway: NodeId,
    /// The highest that was written under by the last start that wrote.
    pub written: Mark,
    /// Each output and device that any earlier start wrote to.
    pub outputs: BTreeSet<(Arc<str>, Arc<str>)>,
}

impl BootLog {
    /// Whether the number that this start had to rise above was lost.
    pub fn has_lost_number(&self, choice: &BootChoice) -> bool {
        self.has_lost_every_copy(choice, |(number, _)| number >= choice.written.0)
    }

    /// Whether the revision that this start had to reach was lost. An earlier record may still have the number.
    pub fn has_lost_revision(&self, choice: &BootChoice) -> bool {
        self.has_lost_every_copy(choice, |(_, revision)| revision >= choice.written.1)
    }

    /// Whether a record that would do had been on at least two disks, and faults had destroyed it on all.
    fn has_lost_every_copy(&self, choice: &BootChoice, would_do: impl Fn(Mark) -> bool) -> bool {
        // For each disk that ever had it: `None` while it does, and then whether it was a fault that took it away.
        let mut fates = BTreeMap::new();
        for copy in self.copies.iter().filter(|copy| copy.gateway == choice.gateway && copy.at <= choice.at) {
            if would_do(copy.mark) {
                fates.insert(copy.disk, None);
            } else if let Some(fate) = fates.get_mut(&copy.disk) {
                fate.get_or_insert(copy.is_damage);
            }
        }
        fates.len() >= 2 && fates.values().all(|&fate| fate == Some(true))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each change is a disk, the number that it now has, and whether that is damage. The last write was under number 2.
    fn is_lost(changes: &[(u64, u32, bool)]) -> bool {
        let (at, gateway) = (Time(0), NodeId(9));
        let copy = |&(disk, number, is_damage)| BootCopy {
            at,
            gateway,
            disk: NodeId(disk),
            mark: (number, Revision(1)),
            is_damage,
        };
        let log = BootLog { copies: changes.iter().map(copy).collect(), choices: Vec::new() };
        log.has_lost_number(&BootChoice { at, gateway, written: (2, Revision(1)), outputs: BTreeSet::new() })
    }

    #[test]
    fn only_damage_to_every_one_of_two_or_more_copies_counts() {
        assert!(is_lost(&[(1, 2, false), (2, 2, false), (3, 1, false), (1, 0, true), (2, 1, true)]));
        assert!(!is_lost(&[(1, 2, false), (2, 2, false), (1, 0, true)]), "one survives");
        assert!(!is_lost(&[(1, 2, false), (1, 0, true)]), "it was saved only once");
        assert!(!is_lost(&[(1, 2, false), (2, 2, false), (1, 0, true), (2, 1, false)]), "one was overwritten");
        assert!(!is_lost(&[(1, 2, false), (2, 2, false), (1, 0, true), (2, 0, true), (1, 2, false)]), "one is back");
    }

    #[test]
    fn a_number_can_outlive_its_revision() {
        let (at, gateway) = (Time(0), NodeId(9));
        let copy = |(disk, revision, is_damage)| BootCopy {
            at,
            gateway,
            disk: NodeId(disk),
            mark: (2, Revision(revision)),
            is_damage,
        };
        let copies = [(1, 5, false), (2, 5, false), (1, 4, true), (2, 4, true)].map(copy).into();
        let log = BootLog { copies, choices: Vec::new() };
        let choice = BootChoice { at, gateway, written: (2, Revision(5)), outputs: BTreeSet::new() };
        assert!(log.has_lost_revision(&choice) && !log.has_lost_number(&choice));
    }
}
