//! Keeps former keepers from beginning a second cluster.
//!
//! An empty disk names the first keepers, and an old one those of its time. The seats may all have moved since, and only
//! the controllers' slices then show who has them. Such a keeper, named by a slice and not by the ledger, is a *successor*.
//!
//! A stolen substation controller can seal any list of keepers, and can claim any revision. So the list alone never stops
//! keepers that have their disks, and nor does the word of one successor.

use std::collections::BTreeSet;

use poletop_plan::{NodeId, Revision};

use crate::Keeper;
use crate::wire::Report;

impl Keeper {
    /// By the slices on this board and on those that it hears. Only a ledger that is behind the slices has any.
    pub(crate) fn successors(&self) -> BTreeSet<NodeId> {
        let is_behind = self.lacks_what_was_seen() || self.ledger().loss.is_some();
        let named = self.rumoured.iter().chain(self.reports().flat_map(|(_, report)| &report.rumoured));
        named.copied().filter(|&keeper| is_behind && !self.knows(keeper)).collect()
    }

    /// Whether two successors have saved changes that this keeper lacks. It must then neither lead nor found an era.
    pub(crate) fn is_superseded(&self) -> bool {
        let successors = self.successors();
        self.reports().filter(|(keeper, report)| successors.contains(keeper) && self.has_less_than(report)).count() > 1
    }

    /// A founding is sure to find the newest log only if one disk at most is empty. With more, every successor must
    /// first say that it has no more than this keeper.
    pub(crate) fn waits_for_successors(&self) -> bool {
        let kept = self.reports().filter(|(keeper, _)| self.knows(*keeper)).map(|(_, report)| report.kept);
        let empty_disks = kept.chain([self.ledger().kept()]).filter(|&kept| kept == Revision(0)).count();
        let has_no_more = |successor| self.reports().any(|(it, report)| it == successor && !self.has_less_than(report));
        empty_disks > 1 && !self.successors().into_iter().all(has_no_more)
    }

    fn has_less_than(&self, report: &Report) -> bool {
        self.ledger().kept() < report.kept
    }
}
