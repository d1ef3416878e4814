//! Makes each site's [manifest](poletop_plan::manifest) from a plan and all else that was saved with it.
//!
//! A site is given a new one only if something that it names has changed. If that is only its slice, the new one keeps its
//! number, and goes nowhere but with that slice.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdMap;
use poletop_plan::manifest::{Manifest, SealedManifest};
use poletop_plan::schedule::{Edition, SealedBundle};
use poletop_plan::{SealedSlice, SiteId};
use rayon::prelude::*;

use crate::ledger::{Content, Ledger, Numbering, Overrides, Schedules, changed_keys};
use crate::overrides::Names;
use crate::{Seal, Sealed};

type Bundles = OrdMap<SiteId, Arc<SealedBundle>>;

/// What had been saved as of one committed entry of the log.
#[derive(Clone)]
pub struct Saves {
    pub content: Arc<Content>,
    pub overrides: Arc<Overrides>,
    pub schedules: Arc<Schedules>,
    pub edition: Edition,
    pub numbering: Numbering,
}

impl Saves {
    pub fn of(ledger: &Ledger) -> Saves {
        let Ledger { content, overrides, schedules, numbering, .. } = ledger;
        let (content, overrides, schedules) = (content.clone(), overrides.clone(), schedules.clone());
        Saves { content, overrides, schedules, edition: ledger.edition(), numbering: *numbering }
    }
}

/// The manifests that were last made, with what they were made from.
#[derive(Default)]
pub struct Issuer {
    manifests: OrdMap<SiteId, SealedManifest>,
    plan: Sealed,
    bundles: Bundles,
    names: Names,
    number: u64,
    generation: u64,
}

impl Issuer {
    /// Gives the manifests that are new.
    pub fn follow(&mut self, plan: &Sealed, bundles: Bundles, saves: &Saves, seal: &Seal) -> Vec<SealedManifest> {
        let (overrides, before) = (&saves.overrides, self.names.followed.clone());
        // A piece that has been saved and lifted since the last may be at any gateway, and would look like no change.
        let may_hide_a_lift = saves.numbering.grown > self.number && overrides.lifted.len() > before.lifted.len();
        let is_afresh =
            may_hide_a_lift || saves.numbering.reissued > self.number || saves.edition.generation != self.generation;
        self.names.follow(overrides);
        let mut sites = BTreeSet::from_iter(changed_keys(&self.plan, plan));
        if is_afresh || saves.numbering.number != self.number {
            sites.extend(plan.keys());
        }
        (self.plan, self.bundles) = (plan.clone(), bundles);
        (self.number, self.generation) = (saves.numbering.number, saves.edition.generation);
        let (sites, gone): (Vec<_>, Vec<_>) = sites.into_iter().partition(|site| plan.contains_key(site));
        let made = sites.into_par_iter().filter_map(|site| self.next(&plan[&site], saves, is_afresh));
        let new: Vec<_> = made.map(|manifest| manifest.seal(&**seal)).collect();
        gone.iter().for_each(|site| drop(self.manifests.remove(site)));
        self.manifests.extend(new.iter().map(|sealed| (sealed.manifest.site, sealed.clone())));
        new
    }

    /// `None` if the site's last will do.
    fn next(
        &self,
        SealedSlice { label, gateways, .. }: &SealedSlice,
        saves: &Saves,
        is_afresh: bool,
    ) -> Option<Manifest> {
        let mut new = Manifest::bare(label.site, label.revision, gateways);
        if !gateways.is_empty() {
            (new.number, new.coverage) = (saves.numbering.number, saves.overrides.coverage.clone());
            new.bundle = self.bundles.get(&label.site).map(|sealed| sealed.mark());
            (new.overrides, new.lifted) = (self.names.of_a_site(gateways), saves.overrides.lifted_by_name.clone());
        }
        let has_its_parts =
            |old: &&Manifest| (old.gateways, old.bundle, &old.overrides) == (new.gateways, new.bundle, &new.overrides);
        match self.manifests.get(&label.site).map(|old| &*old.manifest).filter(has_its_parts) {
            Some(old) if !is_afresh => {
                (old.slices != new.slices).then(|| Manifest { slices: new.slices, ..old.clone() })
            }
            _ => Some(new),
        }
    }

    /// The slice must be of the plan that was last followed.
    pub fn attach(&self, slice: &SealedSlice) -> SealedSlice {
        slice.clone().with_manifest(&self.manifests[&slice.label.site])
    }
}
