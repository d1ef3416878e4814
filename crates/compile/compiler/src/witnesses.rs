//! Makes sure that some controller beside the keepers sees each revision.
//!
//! Keepers that have all been restored from a backup learn what they have lost only from a slice that is newer than their
//! log. So a change that alters no slice, such as the revocation of an operator, gives its revision to a few that are
//! otherwise the same. Those are its *witnesses*.

use std::collections::BTreeSet;

use poletop_plan::{Revision, Slice};

use crate::site_list::Site;
use crate::slices::hash;
use crate::{Plan, SliceEntry};

/// Each is in another area, so that one area that is cut off hides no loss.
const WITNESSES: usize = 3;

/// What choosing them needs to know of all the slices.
#[derive(Debug, Default)]
pub struct Witnesses {
    /// Of the slices that are not only on keepers.
    revisions: BTreeSet<(Revision, Site)>,
    best_first: BTreeSet<(bool, usize, Site)>,
}

/// A backup of a keeper's board has its slices too.
fn is_only_on_keepers(slice: &Slice) -> bool {
    slice.label.hosts.iter().all(|host| slice.keepers.contains(host))
}

fn rank(site: Site, slice: &Slice) -> (bool, usize, Site) {
    (is_only_on_keepers(slice), slice.parts.iter().map(|part| part.gateways.len()).sum(), site)
}

impl Witnesses {
    pub fn insert(&mut self, site: Site, slice: &Slice) {
        self.revisions.extend((!is_only_on_keepers(slice)).then_some((slice.label.revision, site)));
        self.best_first.insert(rank(site, slice));
    }

    pub fn remove(&mut self, site: Site, slice: &Slice) {
        self.revisions.remove(&(slice.label.revision, site));
        self.best_first.remove(&rank(site, slice));
    }
}

impl Plan {
    /// The slices that are to be given this revision, if it needs any. With that in the lineage, the compiler gives it to them.
    ///
    /// They are the smallest slices, unless they are drawn by `lot`. That is for a change whose loss must show even if another
    /// that alters nothing is saved under its revision.
    pub fn witnesses(&self, revision: Revision, lot: Option<&str>) -> Vec<SliceEntry> {
        if self.witnesses.revisions.range((revision, 0)..=(revision, Site::MAX)).next().is_some() {
            return Vec::new();
        }
        let chosen = match lot {
            None => in_different_areas(self.witnesses.best_first.iter().map(|it| &self.slices[it.2 as usize])),
            Some(lot) => {
                let mut drawn = Vec::from_iter(&self.slices);
                drawn.sort_by_cached_key(|slice| (is_only_on_keepers(slice), hash(&(lot, slice.label.site))));
                let firsts = in_different_areas(drawn.iter().copied());
                drawn.retain(|slice| firsts.iter().all(|first| first.label.site != slice.label.site));
                let mut rest = firsts.into_iter().chain(drawn);
                let mut chosen = Vec::from_iter(rest.by_ref().take(WITNESSES));
                // Only a gateway can then have it when every keeper is lost.
                let has_a_gateway = |slice: &&Slice| slice.parts.iter().any(|part| !part.gateways.is_empty());
                if chosen.iter().all(|slice| is_only_on_keepers(slice) && !has_a_gateway(slice)) {
                    chosen.extend(rest.find(has_a_gateway));
                }
                chosen
            }
        };
        chosen.into_iter().map(|slice| self.entries[&slice.label.site]).collect()
    }
}

fn in_different_areas<'a>(mut slices: impl Iterator<Item = &'a Slice>) -> Vec<&'a Slice> {
    let mut chosen = Vec::<&Slice>::new();
    while chosen.len() < WITNESSES
        && let Some(next) = slices.find(|slice| chosen.iter().all(|it| it.label.depots != slice.label.depots))
    {
        chosen.push(next);
    }
    chosen
}
