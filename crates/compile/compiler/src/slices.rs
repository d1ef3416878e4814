//! Names each scope's plan by its content, and gathers each site's parts into its slice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_plan::{Label, NodeId, Part, PlanName, Revision, SiteId, Slice};
use rayon::prelude::*;
use serde::Serialize;

use crate::layout::ScopeLayout;
use crate::site_list::{DEPOTS, Site, SiteList};
use crate::tree::{Position, Tree};
use crate::{Lineage, Options, leaves, standbys};

/// The parts of one scope, by node.
#[derive(Debug)]
pub struct ScopePlan {
    hash: u64,
    revision: Revision,
    pub parts: Vec<Arc<Part>>,
    /// What each leaf of each part adds to its gateway's assignment, in order.
    pub duty_bytes: Vec<usize>,
}

impl ScopePlan {
    pub fn new(parts: Vec<Part>, tree: &Tree, site_list: &SiteList, options: &Options) -> ScopePlan {
        let each = parts.par_iter().enumerate().map(|(node, part)| hash(&(tree.site_id(node, site_list), part)));
        let hash_of_all = hash(&each.collect::<Vec<u64>>());
        let (plan, revision) = name(hash_of_all, options);
        let duty_bytes = parts.iter().flat_map(leaves::duty_bytes).collect();
        let parts = parts.into_iter().map(|part| Arc::new(Part { plan, revision, ..part })).collect();
        ScopePlan { hash: hash_of_all, revision, parts, duty_bytes }
    }

    /// Makes a plan that was kept bear the revision that the lineage gives it. It has another only if the lineage is not
    /// that of the last plan, as when the last was never saved.
    pub fn date(&mut self, options: &Options) {
        if self.revision != since(self.hash, options) {
            let (plan, revision) = name(self.hash, options);
            self.parts.iter_mut().for_each(|part| *part = Arc::new(Part { plan, revision, ..Part::clone(part) }));
            self.revision = revision;
        }
    }
}

fn name(hash_of_parts: u64, options: &Options) -> (PlanName, Revision) {
    let revision = since(hash_of_parts, options);
    (PlanName(hash(&(hash_of_parts, revision))), revision)
}

pub fn hash(content: &impl Serialize) -> u64 {
    let bytes = postcard::to_stdvec(content).expect("plans always encode");
    u64::from_le_bytes(*blake3::hash(&bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// The revision at which something with this hash appeared, if it has not changed since. Otherwise it is new now.
fn since(hash: u64, options: &Options) -> Revision {
    options.lineage.get(&hash).copied().unwrap_or(options.revision)
}

/// Who keeps a copy of each site's slice: its hosts, and its area's depots. Here the hubs are sites too, numbered after
/// the controllers'.
pub struct Custody<'a> {
    site_list: &'a SiteList,
    options: &'a Options,
    /// The first host of each hub that is in use, in order.
    hubs: Vec<Site>,
    /// By site.
    pub hosts: Vec<Vec<Site>>,
    /// By area.
    pub depots: Vec<Vec<Site>>,
    /// For each controller, the sites whose slices it keeps.
    keeps: Vec<Vec<Site>>,
    keepers: Vec<Site>,
}

impl<'a> Custody<'a> {
    pub fn new(site_list: &'a SiteList, options: &'a Options, hubs: Vec<Site>) -> Self {
        let by_name = site_list.sites_by_name();
        let sites = |names: &[String]| names.iter().filter_map(|name| by_name.get(name.as_str()).copied()).collect();
        let revoked: Vec<Site> = sites(&options.revoked);
        let trusted = |site: &Site| !revoked.contains(site);
        let mut hosts = standbys::hosts(site_list);
        hosts.extend(hubs.iter().map(|&first| standbys::hub_hosts(site_list, first)));
        // A host's place is its rank of preference, so those after a revoked one move up. Nobody is added in its stead,
        // which would move standbys all over the area just when the operator wants the least change.
        hosts.iter_mut().for_each(|hosts| hosts.retain(trusted));
        let keepers: Vec<Site> = sites(&options.keepers);
        for hub in site_list.controllers.len()..hosts.len() {
            if hosts[hub].iter().all(|host| keepers.contains(host)) {
                let reserve = standbys::hub_reserve(site_list, &hosts, |site| trusted(site) && !keepers.contains(site));
                hosts[hub].extend(reserve);
            }
        }
        let depots = |area| site_list.substations(area).filter(trusted).take(DEPOTS).collect();
        let depots: Vec<Vec<Site>> = (0..site_list.areas.len()).map(depots).collect();
        let keeps = vec![Vec::new(); site_list.controllers.len()];
        let mut custody = Custody { site_list, options, hubs, hosts, depots, keeps, keepers };
        for site in 0..custody.hosts.len() as Site {
            for controller in [&custody.hosts[site as usize], custody.depots_of(site)].concat() {
                let kept = &mut custody.keeps[controller as usize];
                kept.extend((kept.last() != Some(&site)).then_some(site));
            }
        }
        custody
    }

    /// A hub has none: its hosts get its slice straight from the keepers.
    fn depots_of(&self, site: Site) -> &[Site] {
        self.site_list.controllers.get(site as usize).map_or(&[], |controller| &self.depots[controller.area])
    }

    fn site_of(&self, tree: &Tree, node: Position) -> Site {
        let hub = || self.site_list.controllers.len() + self.hubs.partition_point(|&hub| hub < tree.sites[node]);
        if tree.is_hub[node] { hub() as Site } else { tree.sites[node] }
    }

    /// The first host of the site, if it is a hub.
    fn hub_at(&self, site: Site) -> Option<Site> {
        (site as usize).checked_sub(self.site_list.controllers.len()).map(|hub| self.hubs[hub])
    }

    fn id(&self, site: Site) -> SiteId {
        self.hub_at(site).map_or_else(|| self.site_list.site_id(site), |first| self.site_list.hub_id(first))
    }

    /// Each site's slice, with its hash. `earlier` has those of a plan with the same custody, or is empty. A slice may
    /// depend on nothing but the custody and its own parts, so one whose parts were all kept is used again.
    pub fn slices(
        &self,
        layouts: &[ScopeLayout],
        plans: &[&ScopePlan],
        earlier: Vec<(u64, Slice)>,
    ) -> (Vec<u64>, Vec<Slice>, Lineage) {
        let mut parts = vec![Vec::new(); self.hosts.len()];
        for (ScopeLayout { tree, .. }, plan) in layouts.iter().zip(plans) {
            for (node, part) in plan.parts.iter().enumerate() {
                parts[self.site_of(tree, node) as usize].push((plan.hash, part, tree));
            }
        }
        let mut earlier: Vec<Option<(u64, Slice)>> = earlier.into_iter().map(Some).collect();
        earlier.resize(parts.len(), None);
        let each = parts.into_par_iter().zip(earlier).enumerate();
        let (hashes, slices): (Vec<u64>, Vec<Slice>) = each
            .map(|(site, (parts, earlier))| {
                let is_current = |(hash, slice): &(u64, Slice)| {
                    slice.parts.iter().map(Arc::as_ptr).eq(parts.iter().map(|(_, part, _)| Arc::as_ptr(part)))
                        && slice.label.revision == since(*hash, self.options)
                };
                earlier.filter(is_current).unwrap_or_else(|| self.slice(site as Site, parts))
            })
            .unzip();
        let all = hashes.iter().copied().chain(plans.iter().map(|plan| plan.hash));
        let lineage = all.map(|hash| (hash, since(hash, self.options))).collect();
        (hashes, slices, lineage)
    }

    fn slice(&self, site: Site, parts: Vec<(u64, &Arc<Part>, &Tree)>) -> (u64, Slice) {
        let mut neighbours = BTreeSet::new();
        for (_, part, tree) in &parts {
            neighbours
                .extend(part.parent.iter().chain(&part.children).map(|it| self.site_of(tree, it.position as Position)));
        }
        let site_list = self.site_list;
        let ids = |sites: &[Site]| sites.iter().map(|&site| site_list.at(site).id).collect();
        let named = |names: &[String]| names.iter().map(|name| NodeId::of(name)).collect();
        let hosts = |site: Site| &self.hosts[site as usize];
        let depots = self.depots_of(site);
        let known: BTreeSet<&Site> =
            neighbours.iter().chain([&site]).flat_map(|&it| hosts(it)).chain(depots).chain(&self.keepers).collect();
        let mut slice = Slice {
            label: Label { site: self.id(site), revision: Revision(0), hosts: ids(hosts(site)), depots: ids(depots) },
            parts: Vec::new(),
            neighbours: BTreeMap::from_iter(neighbours.iter().map(|&it| (self.id(it), ids(hosts(it))))),
            keeps: self.keeps.get(site as usize).into_iter().flatten().map(|&kept| self.id(kept)).collect(),
            keepers: named(&self.options.keepers),
            revocations: Vec::new(),
            contacts: known.into_iter().map(|&known| site_list.at(known).contact.clone()).collect(),
        };
        let plans: Vec<(u64, Revision)> = parts.iter().map(|(hash, part, _)| (*hash, part.revision)).collect();
        // The keeper adds the revocations themselves, and each must make every slice new.
        let hash = hash(&(&slice, plans, &self.options.revoked));
        slice.label.revision = since(hash, self.options);
        slice.parts = parts.into_iter().map(|(_, part, _)| part.clone()).collect();
        (hash, slice)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_revisions_of_a_scope_have_one_name() {
        let named = |revision| name(7, &Options { revision: Revision(revision), ..Options::default() }).0;
        assert_eq!(BTreeSet::from_iter((0..400_000).map(named)).len(), 400_000);
    }
}
