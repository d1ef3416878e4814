//! Who must have a copy of a slice, so that its change can do without the keepers.

use std::collections::{BTreeMap, BTreeSet};

use poletop_plan::{Label, NodeId, SealedSlice, SiteId};

use super::{audience, is_for};

/// A site with fewer copies than this off the keepers' boards is given a spare.
const ENOUGH: usize = 3;

/// The boards that a change must be able to do without.
pub struct Keepers<'a>(pub &'a [NodeId]);

impl Keepers<'_> {
    pub fn lack(&self, node: &NodeId) -> bool {
        !self.0.contains(node)
    }

    /// Whether a slice is *delivered*, if these have it on their disks. It takes two of its hosts, and one that is no keeper.
    pub fn can_leave(&self, label: &Label, holders: &BTreeSet<NodeId>) -> bool {
        let mut holding = label.hosts.iter().filter(|host| holders.contains(host));
        holding.clone().count() >= label.hosts.len().min(2)
            && (holding.any(|host| self.lack(host)) || !label.hosts.iter().any(|host| self.lack(host)))
    }

    pub fn have_most_copies(&self, label: &Label) -> bool {
        audience(label).filter(|node| self.lack(node)).count() < ENOUGH
    }

    /// A gateway that moves to another site does not know its new hosts. So two of those that it does know have a spare of the
    /// new site's slice, and give it its assignment. Takes each new slice with the one that it replaces.
    pub fn spares_for_moves<'s>(
        &self,
        slices: impl Iterator<Item = (&'s SealedSlice, Option<&'s SealedSlice>)> + Clone,
    ) -> BTreeMap<SiteId, BTreeSet<NodeId>> {
        let altered = slices.filter(|(new, old)| old.is_none_or(|old| old.gateways != new.gateways));
        let before = altered.clone().filter_map(|(_, old)| old);
        let former = BTreeMap::from_iter(before.flat_map(|old| old.gateways.iter().map(|it| (it, &old.label))));
        let spares = |new: &SealedSlice| {
            let left = new.gateways.iter().filter_map(|it| former.get(it)).filter(|it| it.site != new.label.site);
            let known = left.flat_map(|label| audience(label).filter(|node| self.lack(node)).take(2));
            known.filter(|&node| !is_for(node, new)).collect()
        };
        altered.map(|(new, _)| (new.label.site, spares(new))).collect()
    }
}
