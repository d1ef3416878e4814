//! Cuts the schedules into one bundle for each site. After a change it looks only at the sites that the change can reach.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use poletop_language::Gateways;
use poletop_plan::schedule::{Bundle, Edition, SealedBundle};
use poletop_plan::{NodeId, SealedSlice, SiteId};
use rayon::prelude::*;
use rustc_hash::FxHashSet;

use super::Directory;
use crate::ledger::{Schedules, changed_keys};
use crate::{Seal, Sealed};

/// If more devices than this have changed, it is quicker to look at every site than to find the gateway of each.
const MOST_SOUGHT: usize = 500;

/// All that the bundles follow from.
#[derive(Clone)]
pub struct Basis {
    pub schedules: Arc<Schedules>,
    pub directory: Arc<Directory>,
    pub plan: Sealed,
}

pub struct Cut {
    pub basis: Basis,
    pub edition: Edition,
    pub bundles: OrdMap<SiteId, Arc<SealedBundle>>,
}

/// A site that has gone has `None`.
pub type Changed<T> = Vec<(SiteId, Option<T>)>;

impl Basis {
    /// The bundles that may differ from those of the old basis.
    pub fn bundles_since(&self, old: Option<&Basis>) -> Changed<Bundle> {
        let gateways = old.and_then(|old| self.gateways_changed_since(old));
        let is_reached = |slice: &SealedSlice| {
            gateways.as_ref().is_none_or(|changed| slice.gateways.iter().any(|it| changed.contains(it)))
        };
        let mut sites = BTreeSet::from_iter(old.into_iter().flat_map(|old| changed_keys(&old.plan, &self.plan)));
        if gateways.as_ref().is_none_or(|changed| !changed.is_empty()) {
            sites.extend(self.plan.iter().filter(|(_, slice)| is_reached(slice)).map(|(&site, _)| site));
        }
        Vec::from_iter(sites).into_par_iter().map(|site| (site, self.bundle(site))).collect()
    }

    /// `None` if they are many.
    fn gateways_changed_since(&self, old: &Basis) -> Option<FxHashSet<NodeId>> {
        let (grid, none, mut devices) = (self.directory.grid(), OrdMap::new(), Vec::new());
        for key in BTreeSet::from_iter(old.schedules.all.keys().chain(self.schedules.all.keys())) {
            let [was, is] = [old, self].map(|basis| basis.schedules.all.get(key).map_or(&none, |it| &it.timetables));
            for DiffItem::Add(id, _) | DiffItem::Remove(id, _) | DiffItem::Update { new: (id, _), .. } in was.diff(is) {
                devices.push((&key.1, id));
                if devices.len() > MOST_SOUGHT {
                    return None;
                }
            }
        }
        let moves = Gateways::changes(old.directory.grid(), grid).into_iter().flat_map(|it| [it.old, it.new]).flatten();
        let names = devices.into_iter().map(|(table, id)| Gateways::of_device(grid, table, id)).chain(moves);
        Some(names.map(|name| NodeId::of(&name)).collect())
    }

    pub fn bundle(&self, site: SiteId) -> Option<Bundle> {
        let SealedSlice { label, gateways, .. } = self.plan.get(&site).filter(|slice| !slice.gateways.is_empty())?;
        let booklets = gateways.iter().map(|&it| self.schedules.booklet(self.directory.devices_of(it))).collect();
        Some(Bundle {
            site,
            hosts: label.hosts.clone(),
            depots: label.depots.clone(),
            gateways: gateways.clone(),
            booklets,
        })
    }
}

impl Cut {
    /// With the bundles that differ from those before.
    pub fn after(
        before: Option<&Cut>,
        basis: Basis,
        edition: Edition,
        seal: &Seal,
    ) -> (Cut, Changed<Arc<SealedBundle>>) {
        // After a revocation or a loss, the field may have a later bundle for any site than the one that was cut here.
        let epoch = |it: Edition, basis: &Basis| (it.generation, it.planned.last_before_a_leap(), basis.schedules.era);
        let gone = before.iter().flat_map(|it| changed_keys(&it.basis.plan, &basis.plan)).map(|site| (site, None));
        let gone = Vec::from_iter(gone.filter(|(site, _)| !basis.plan.contains_key(site)));
        let before = before.filter(|it| it.edition < edition && epoch(it.edition, &it.basis) == epoch(edition, &basis));
        let mut bundles = before.map(|before| before.bundles.clone()).unwrap_or_default();
        let made = basis.bundles_since(before.map(|before| &before.basis)).into_par_iter();
        let new = made.filter(|(site, bundle)| bundles.get(site).map(|old| &old.bundle) != bundle.as_ref());
        let sealed = |bundle: Bundle| Arc::new(bundle.seal(edition, &**seal));
        let mut changed: Vec<_> = new.map(|(site, bundle)| (site, bundle.map(sealed))).collect();
        changed.extend(gone);
        for (site, bundle) in changed.clone() {
            match bundle {
                Some(bundle) => bundles.insert(site, bundle),
                None => bundles.remove(&site),
            };
        }
        (Cut { basis, edition, bundles }, changed)
    }
}
