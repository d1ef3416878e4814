//! Which slices a lift must not overtake.
//!
//! A lift travels faster than a slice. So it is passed on with the newest revisions that this controller has, or has been told of.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_plan::{NodeId, Revision, SealedSlice, SiteId};
use poletop_protocol::directives::SliceRevisions;

use crate::Instant;
use crate::stock::Stock;

/// Word of a slice has no seal, so it is not kept for ever.
const MEMORY: Duration = Duration::from_secs(60);
/// A peer is told of so many of its sites, the last changed first.
const MOST_SITES: usize = 256;

#[derive(Default)]
pub struct Precedence {
    /// With when each was heard of.
    told: BTreeMap<SiteId, (Revision, Instant)>,
}

impl Precedence {
    pub fn hear(&mut self, slices: impl IntoIterator<Item = (SiteId, Revision)>, now: Instant) {
        self.told.retain(|_, &mut (_, at)| now < at + MEMORY);
        for (site, revision) in slices {
            let known = self.told.entry(site).or_insert((revision, now));
            *known = (revision, now).max(*known);
        }
    }

    /// Returns true if the peer knows of a slice that this controller lacks.
    pub fn hear_from_a_peer(&mut self, slices: &SliceRevisions, stock: &Stock, now: Instant) -> bool {
        let lacked = Vec::from_iter(slices.iter().copied().filter(|&slice| stock.is_behind_any_of(&[slice])));
        let is_behind = !lacked.is_empty();
        if is_behind {
            self.hear(lacked, now);
        }
        is_behind
    }

    /// For each depot and host, and for the gateways of this controller's own slices.
    pub fn by_peer(&self, stock: &Stock, now: Instant) -> BTreeMap<NodeId, SliceRevisions> {
        let mut all = BTreeMap::<_, BTreeMap<_, Revision>>::new();
        let own = stock.current().map(|slice| (slice, &slice.gateways[..]));
        for (SealedSlice { label, gateways, .. }, served) in stock.published().map(|slice| (slice, &[][..])).chain(own)
        {
            let told = self.told.get(&label.site).filter(|&&(_, at)| now < at + MEMORY);
            let newest = told.map_or(label.revision, |&(told, _)| told.max(label.revision));
            for &peer in label.depots.iter().chain(&label.hosts).chain(served).filter(|_| !gateways.is_empty()) {
                let known = all.entry(peer).or_default().entry(label.site).or_default();
                *known = newest.max(*known);
            }
        }
        all.into_iter().map(|(peer, sites)| (peer, last_changed(sites))).collect()
    }
}

pub fn last_changed(sites: BTreeMap<SiteId, Revision>) -> SliceRevisions {
    let mut sites = SliceRevisions::from_iter(sites);
    sites.sort_by_key(|&(_, revision)| std::cmp::Reverse(revision));
    sites.truncate(MOST_SITES);
    sites
}
