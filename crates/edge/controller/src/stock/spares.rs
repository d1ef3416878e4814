//! If an area's depots are all keepers, each site's slice is on only two other boards. A third controller then has a *spare*.
//!
//! The leader goes on offering it that, and it offers it to the site's hosts when it begins, and while it hears no keeper.

use std::collections::{BTreeMap, BTreeSet};

use poletop_plan::{Label, NodeId, SealedSlice, SiteId};

use super::copies::Keepers;
use super::{LOST, Stock, is_for, is_time_to_remind};
use crate::outside::Outside;

/// How often a spare is offered to the hosts, in rounds of chores.
const ROUNDS_PER_OFFER: u64 = 2;

/// On a keeper's board.
#[derive(Default)]
pub struct Spares {
    /// Every controller that is not revoked, by its area's first depot.
    ring: BTreeSet<(Option<NodeId>, NodeId)>,
    holders: BTreeMap<SiteId, NodeId>,
}

fn place(label: &Label) -> (Option<NodeId>, NodeId) {
    (label.depots.first().copied(), label.site.home())
}

impl Spares {
    pub fn holder(&self, site: SiteId) -> Option<NodeId> {
        self.holders.get(&site).copied()
    }

    pub fn forget(&mut self, label: &Label) {
        self.ring.remove(&place(label));
        self.holders.remove(&label.site);
    }

    /// Each that needs a spare has it at the next controller that is free, in its own area if there is one.
    pub fn choose(&mut self, slices: &[SealedSlice], keepers: &Keepers) {
        let labels = slices.iter().map(|slice| &slice.label);
        self.ring.extend(labels.filter(|label| label.hosts.contains(&label.site.home())).map(place));
        for slice in slices.iter().filter(|slice| keepers.have_most_copies(&slice.label)) {
            let own @ (area, _) = place(&slice.label);
            let in_its_area =
                self.ring.range(own..=(area, NodeId(u64::MAX))).chain(self.ring.range((area, NodeId(0))..own));
            let mut all = in_its_area.chain(self.ring.range(own..)).chain(self.ring.range(..own));
            let free = all.find(|(_, node)| keepers.lack(node) && !is_for(*node, slice));
            self.holders.extend(free.map(|&(_, node)| (slice.label.site, node)));
        }
    }
}

impl Stock {
    /// Tells some holders which spares they are to have.
    pub(super) fn mention_spares(&mut self, is_due: impl Fn(NodeId) -> bool, out: &Outside) {
        let due = self.spares.holders.iter().filter(|(_, holder)| is_due(**holder));
        let due = due.filter_map(|(&site, &holder)| Some((holder, self.published_in_force(site)?.clone())));
        for (holder, slice) in Vec::from_iter(due) {
            self.courier.mention(holder, &slice);
            self.look_up(holder, out);
        }
    }

    pub(super) fn offer_spares(&mut self, out: &Outside) {
        if self.is_pushing && is_time_to_remind(out) {
            self.mention_spares(|_| true, out);
        }
        let is_heard = |&keeper: &NodeId| out.links.heard(keeper).is_some_and(|heard| out.now - heard < LOST);
        let are_all_due = out.round.is_some_and(|round| round % ROUNDS_PER_OFFER == 0)
            && !self.sources.keepers().iter().any(is_heard);
        let are_new = self.shelf.take_news_of_spares();
        if !are_new && !are_all_due {
            return;
        }
        for slice in self.shelf.spares() {
            for &host in slice.label.hosts.iter().filter(|host| self.sources.all_keepers().lack(host)) {
                self.courier.mention(host, slice);
            }
        }
    }
}
