//! Makes sure that some controller beside the keepers sees each revision.
//!
//! Keepers that have all been restored from a backup learn what they have lost only from a slice that is newer than their
//! log. So a change that alters no slice, such as the revocation of an operator, gives its revision to a few that are
//! otherwise the same. Those are its *witnesses*.

use std::collections::BTreeSet;

use poletop_plan::Slice;

use crate::slices::hash;
use crate::{Lineage, Options, Plan};

/// Each is in another area, so that one area that is cut off hides no loss.
const WITNESSES: usize = 3;

impl Plan {
    /// Its slices and lineage with witnesses, or `None` if it needs none. Given that lineage, the compiler makes those slices.
    ///
    /// They are the smallest slices, unless they are drawn by `lot`. That is for a change whose loss must show even if another
    /// that alters nothing is saved under its revision.
    pub fn with_witnesses(&self, options: &Options, lot: Option<&str>) -> Option<(Vec<Slice>, Lineage)> {
        // A backup of a keeper's board has its slices too.
        let is_only_on_keepers = |slice: &Slice| slice.label.hosts.iter().all(|host| slice.keepers.contains(host));
        if self.slices.iter().any(|slice| slice.label.revision == options.revision && !is_only_on_keepers(slice)) {
            return None;
        }
        let mut best_first = Vec::from_iter(self.slices.iter().enumerate());
        best_first.sort_by_cached_key(|(_, slice)| {
            let size = || slice.parts.iter().map(|part| part.gateways.len() as u64).sum();
            (is_only_on_keepers(slice), lot.map_or_else(size, |lot| hash(&(lot, slice.label.site))))
        });
        let (mut slices, mut lineage, mut areas) = (self.slices.clone(), self.lineage.clone(), BTreeSet::new());
        let (firsts, others): (Vec<_>, Vec<_>) =
            best_first.into_iter().partition(|(_, it)| areas.insert(&it.label.depots));
        for (site, _) in firsts.into_iter().chain(others.into_iter().filter(|_| lot.is_some())).take(WITNESSES) {
            slices[site].label.revision = options.revision;
            lineage.insert(self.slice_hashes[site], options.revision);
        }
        Some((slices, lineage))
    }
}
