//! Seals the slices that have changed, and does not so much as look at the others.

use std::collections::BTreeSet;

use imbl::OrdMap;
use poletop_compiler::{Plan, SliceEntry};
use poletop_language::Diagnostic;
use poletop_plan::{Label, SealedSlice, SiteId, Slice};
use rayon::prelude::*;

use crate::ledger::changed_keys;

/// All the slices of one revision. Copies share what they have in common, so one is made, and two are compared, in the time
/// that their difference takes.
pub type Sealed = OrdMap<SiteId, SealedSlice>;

/// The last plan that was sealed.
#[derive(Default)]
pub struct Sealer {
    entries: OrdMap<SiteId, SliceEntry>,
    sealed: Sealed,
    /// Those of its slices that were new.
    pub gateways_sealed: usize,
}

impl Sealer {
    /// Each slice gets the revision of its entry. One of the `earlier` is used again if it has the same label. Also says if a new
    /// one is too large.
    pub fn seal(
        &mut self,
        plan: &Plan,
        entries: OrdMap<SiteId, SliceEntry>,
        earlier: &Sealed,
        seal: impl Fn(Slice) -> SealedSlice + Sync,
    ) -> (Sealed, Option<Diagnostic>) {
        let sites =
            BTreeSet::from_iter(changed_keys(&self.entries, &entries).chain(changed_keys(&self.sealed, earlier)));
        let (sites, gone): (Vec<_>, Vec<_>) = sites.into_iter().partition(|site| entries.contains_key(site));
        let renew = |site: SiteId| {
            let SliceEntry { place, revision, .. } = entries[&site];
            let label = Label { revision, ..plan.slices[place].label.clone() };
            let is_new = earlier.get(&site).is_none_or(|old| old.label != label);
            is_new.then(|| (&plan.slices[place], seal(Slice { label, ..plan.slices[place].clone() })))
        };
        let new: Vec<_> = sites.into_par_iter().filter_map(renew).collect();
        let oversized = new.iter().find(|(_, sealed)| !sealed.can_be_delivered()).map(|it| too_large(it.0, &it.1));
        let (mut sealed, gateways_sealed) = (earlier.clone(), new.iter().map(|(_, it)| it.gateways.len()).sum());
        sealed.extend(new.into_iter().map(|(_, new)| (new.label.site, new)));
        gone.iter().for_each(|site| drop(sealed.remove(site)));
        *self = Sealer { entries, sealed: sealed.clone(), gateways_sealed };
        (sealed, oversized)
    }
}

/// A slice that cannot be delivered would also keep every later change from its site.
fn too_large(slice: &Slice, sealed: &SealedSlice) -> Diagnostic {
    let megabytes = |bytes: usize| bytes as f64 / 1e6;
    let (name, size, most) = (slice.name(), megabytes(sealed.body.len()), megabytes(SealedSlice::LONGEST_BODY));
    Diagnostic::error(format!("the slice of site {name} would be too large to deliver: {size:.1} MB, compressed")).help(
        format!("a controller can be sent {most:.1} MB; `poletop explain` shows what the program gives each site"),
    )
}
