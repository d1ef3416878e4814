//! Makes sure that some controller beside the keepers sees each revision.
//!
//! Keepers that have all been restored from a backup learn what they have lost only from a slice that is newer than their
//! log. So a change that alters no slice, such as the revocation of an operator, gives its revision to a few that are
//! otherwise the same. Those are its *witnesses*.

use std::collections::BTreeSet;

use poletop_plan::Slice;

use crate::{Lineage, Options, Plan};

/// Each is in another area, so that one area that is cut off hides no loss.
const WITNESSES: usize = 3;

impl Plan {
    /// Its slices and lineage with witnesses, or `None` if it needs none. Given that lineage, the compiler makes those slices.
    pub fn with_witnesses(&self, options: &Options) -> Option<(Vec<Slice>, Lineage)> {
        // A backup of a keeper's board has its slices too.
        let is_only_on_keepers = |slice: &Slice| slice.label.hosts.iter().all(|host| slice.keepers.contains(host));
        if self.slices.iter().any(|slice| slice.label.revision == options.revision && !is_only_on_keepers(slice)) {
            return None;
        }
        let mut best_first = Vec::from_iter(self.slices.iter().enumerate());
        best_first.sort_by_cached_key(|(_, slice)| {
            (is_only_on_keepers(slice), slice.parts.iter().map(|part| part.gateways.len()).sum::<usize>())
        });
        let (mut slices, mut lineage, mut areas) = (self.slices.clone(), self.lineage.clone(), BTreeSet::new());
        for (site, _) in best_first.into_iter().filter(|(_, slice)| areas.insert(&slice.label.depots)).take(WITNESSES) {
            slices[site].label.revision = options.revision;
            lineage.insert(self.slice_hashes[site], options.revision);
        }
        Some((slices, lineage))
    }
}
