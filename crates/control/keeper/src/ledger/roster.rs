//! All that a permit needs to know of the plan: each gateway's site, and the revision of each site's slice.
//!
//! It is saved with each revision, so that a leader can give permits after a blackout before it has compiled anything.

use std::collections::BTreeSet;
use std::ops::RangeBounds;
use std::sync::Arc;

use imbl::OrdMap;
use poletop_plan::{NodeId, Revision, SealedSlice, SiteId};
use serde::{Deserialize, Serialize};

use super::changed_keys;
use crate::job::Sealed;

/// For each site that has any gateways, the revision of its slice, and those.
type Sites = OrdMap<SiteId, (Revision, Arc<[NodeId]>)>;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "(Revision, Sites)")]
pub struct Roster {
    /// The revision of the plan. It lags only if that was saved by an earlier release, or without a compile.
    pub planned: Revision,
    sites: Sites,
    #[serde(skip)]
    site_of: OrdMap<NodeId, SiteId>,
}

#[derive(Serialize, Deserialize)]
pub struct RosterChange {
    /// Each with its gateways, if those have changed.
    changed: Vec<(SiteId, Revision, Option<Vec<NodeId>>)>,
    removed: Vec<SiteId>,
}

impl From<(Revision, Sites)> for Roster {
    fn from((planned, sites): (Revision, Sites)) -> Roster {
        let each = sites.iter().flat_map(|(&site, (_, gateways))| gateways.iter().map(move |&gateway| (gateway, site)));
        Roster { planned, site_of: each.collect(), sites }
    }
}

impl Roster {
    /// Its site, with the revision of that site's slice. `None` if it has no work.
    pub fn post_of(&self, gateway: NodeId) -> Option<(SiteId, Revision)> {
        let site = *self.site_of.get(&gateway)?;
        Some((site, self.sites.get(&site)?.0))
    }

    pub fn gateways(&self, among: impl RangeBounds<NodeId>) -> impl Iterator<Item = NodeId> {
        self.site_of.range(among).map(|(&gateway, _)| gateway)
    }

    /// `own` is the plan that the roster is of, if that is at hand. Only the slices that differ are then looked at.
    pub fn change_to(&self, slices: &Sealed, own: Option<&Sealed>) -> RosterChange {
        let sites: BTreeSet<SiteId> = match own {
            Some(own) => changed_keys(own, slices).collect(),
            None => self.sites.keys().chain(slices.keys()).copied().collect(),
        };
        let (mut changed, mut removed) = (Vec::new(), Vec::new());
        for site in sites {
            let known = self.sites.get(&site);
            let Some(SealedSlice { label, gateways, .. }) = slices.get(&site).filter(|it| !it.gateways.is_empty())
            else {
                removed.extend(known.map(|_| site));
                continue;
            };
            let has_the_same = known.is_some_and(|known| known.1 == *gateways);
            if !has_the_same || known.is_some_and(|known| known.0 != label.revision) {
                changed.push((site, label.revision, (!has_the_same).then(|| gateways.to_vec())));
            }
        }
        RosterChange { changed, removed }
    }

    pub(super) fn apply(&mut self, RosterChange { changed, removed }: RosterChange, planned: Revision) {
        self.planned = planned;
        let regrouped = changed.iter().filter(|(.., gateways)| gateways.is_some()).map(|&(site, ..)| site);
        for site in removed.into_iter().chain(regrouped) {
            for gateway in self.sites.remove(&site).unwrap_or_default().1.iter() {
                self.site_of.remove(gateway);
            }
        }
        for (site, revision, gateways) in changed {
            let known = self.sites.entry(site).or_default();
            known.0 = revision;
            if let Some(gateways) = gateways {
                self.site_of.extend(gateways.iter().map(|&gateway| (gateway, site)));
                known.1 = gateways.into();
            }
        }
    }
}
