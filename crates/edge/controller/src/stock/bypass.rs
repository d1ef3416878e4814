//! A pole takes many seconds to conclude that its depots are gone. So the leader asks the depots whether they have what it
//! has pushed, and offers the hosts any slice that no depot has confirmed.

use std::time::Duration;

use poletop_plan::{NodeId, Revision, SealedSlice, SiteId};
use poletop_protocol::message::SliceTalk;

use super::Stock;
use crate::outside::Outside;

/// How long the depots have.
const PATIENCE: Duration = Duration::from_millis(1_500);

impl Stock {
    /// The peer has these slices.
    pub(super) fn note_confirmed(&mut self, peer: NodeId, versions: &[(SiteId, Revision)]) {
        for (site, revision) in versions {
            if self
                .published
                .get(site)
                .is_some_and(|it| it.label.revision <= *revision && it.label.depots.contains(&peer))
            {
                self.unconfirmed.remove(site);
            }
        }
    }

    /// Gives the slices that have just been offered to their hosts, whose addresses are in them.
    pub fn bypass_silent_depots(&mut self, out: &mut Outside) -> Vec<SealedSlice> {
        let overdue = self.unconfirmed.extract_if(.., |_, pushed| out.now - *pushed >= PATIENCE);
        let overdue = Vec::from_iter(overdue.filter_map(|(site, _)| self.published.get(&site).cloned()));
        for slice in &overdue {
            slice.label.hosts.iter().for_each(|&host| self.mention(host, slice));
        }
        let waiting = self.unconfirmed.keys().filter_map(|site| self.published.get(site));
        for &depot in std::collections::BTreeSet::from_iter(waiting.flat_map(|slice| &slice.label.depots)) {
            if depot != out.me {
                out.tell(depot, SliceTalk::WhatHaveYou);
            }
        }
        overdue
    }
}
