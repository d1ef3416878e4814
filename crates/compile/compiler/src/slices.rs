//! Names each scope's plan by its content, and gathers each site's parts into its slice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_plan::{Contact, DroppedByGateway, Label, NodeId, Part, PlanName, Revision, SiteId, Slice};
use rayon::prelude::*;
use serde::Serialize;

use crate::site_list::{DEPOTS, Site, SiteList};
use crate::tree::{Position, Tree};
use crate::{Options, leaves, naming, standbys};

/// The parts of one scope, by node.
#[derive(Clone, Debug)]
pub struct ScopePlan {
    pub hash: u64,
    revision: Revision,
    pub parts: Vec<Arc<Part>>,
    /// The nodes, in the order of their sites.
    nodes: Vec<Position>,
    /// What each leaf of each part adds to its gateway's assignment, in order.
    pub duty_bytes: Vec<usize>,
}

impl ScopePlan {
    pub fn new(mut parts: Vec<Part>, tree: &Tree, site_list: &SiteList, options: &Options) -> ScopePlan {
        let names = (naming::of_tree(&parts, tree.site_id(0, site_list)), naming::of_lanes(&parts));
        parts.iter_mut().for_each(|part| (part.tree, part.lanes) = names);
        let each = parts.par_iter().enumerate().map(|(node, part)| hash(&(tree.site_id(node, site_list), part)));
        let hash_of_all = hash(&each.collect::<Vec<u64>>());
        let duty_bytes = parts.iter().flat_map(leaves::duty_bytes).collect();
        let parts = parts.into_iter().map(Arc::new).collect();
        let mut nodes = Vec::from_iter(0..tree.sites.len());
        nodes.sort_by_key(|&node| tree.sites[node]);
        let mut plan = ScopePlan { hash: hash_of_all, revision: Revision(0), parts, nodes, duty_bytes };
        plan.name(options);
        plan
    }

    /// Makes a plan that was kept bear the revision that the lineage gives it. It has another only if the lineage is not
    /// that of the last plan, as when the last was never saved.
    pub fn date(&mut self, options: &Options) {
        if self.revision != since(self.hash, options) {
            self.name(options);
        }
    }

    fn name(&mut self, options: &Options) {
        let ((plan, revision), is_tied) = (name(self.hash, options), naming::is_tied_to_its_plan(&self.parts));
        for part in self.parts.iter_mut().map(Arc::make_mut) {
            if is_tied {
                naming::salt(part, part.plan.0 ^ plan.0);
            }
            (part.plan, part.revision) = (plan, revision);
        }
        self.revision = revision;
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
pub fn since(hash: u64, options: &Options) -> Revision {
    options.lineage.get(&hash).copied().unwrap_or(options.revision)
}

/// Who keeps a copy of each site's slice: its hosts, and its area's depots. Here the hubs are sites too, numbered after
/// the controllers'.
#[derive(Debug, Default)]
pub struct Custody {
    pub site_list: Arc<SiteList>,
    /// As in [`Options`].
    keeper_names: Vec<String>,
    revoked_names: Vec<String>,
    /// The first host of each hub that is in use, in order.
    hubs: Vec<Site>,
    /// By site.
    pub hosts: Vec<Vec<Site>>,
    /// By area.
    pub depots: Vec<Vec<Site>>,
    /// For each controller, the sites whose slices it keeps.
    keeps: Vec<Vec<Site>>,
    keepers: Vec<Site>,
    /// As in every slice.
    pub merges_claims: bool,
}

/// What a change of custody may have changed.
#[derive(Default)]
pub struct Outdated {
    pub sites: BTreeSet<Site>,
    /// The first host of each hub that has other hosts now. Its neighbours' slices name those.
    pub hubs: Vec<Site>,
}

impl Custody {
    /// `areas` are those in which the site list has changed.
    pub fn follow(
        &mut self,
        site_list: &Arc<SiteList>,
        options: &Options,
        hubs: Vec<Site>,
        areas: &BTreeSet<usize>,
    ) -> Outdated {
        let contact = |list: &SiteList, name| list.site_named(name).map(|site| list.at(site).contact.clone());
        let is_local = (&self.keeper_names, &self.revoked_names) == (&options.keepers, &options.revoked)
            && options.keepers.iter().all(|name| contact(&self.site_list, name) == contact(site_list, name));
        let areas = if is_local { areas } else { &site_list.all_areas() };
        if areas.is_empty() && hubs == self.hubs {
            self.site_list = site_list.clone();
            return Outdated::default();
        }
        let (before, old_hubs) = (self.hosts_of_hubs(), self.site_list.controllers.len()..self.hosts.len());
        self.choose(site_list, options, hubs, areas);
        let after = self.hosts_of_hubs();
        let mut outdated = Outdated::default();
        outdated.sites.extend(areas.iter().flat_map(|&area| &site_list.areas[area]));
        outdated.sites.extend(old_hubs.start as Site..old_hubs.end.max(self.hosts.len()) as Site);
        for (first, hosts) in before.iter().chain(&after).filter(|(first, _)| before.get(first) != after.get(first)) {
            outdated.hubs.push(*first);
            outdated.sites.extend(hosts.iter().map(|(host, _)| host));
        }
        outdated
    }

    /// By each one's first.
    fn hosts_of_hubs(&self) -> BTreeMap<Site, Vec<(Site, Contact)>> {
        let known = |hosts: &Vec<Site>| hosts.iter().map(|&it| (it, self.site_list.at(it).contact.clone())).collect();
        self.hubs.iter().copied().zip(self.hosts[self.site_list.controllers.len()..].iter().map(known)).collect()
    }

    /// For the sites of these areas, and for all hubs.
    fn choose(&mut self, site_list: &Arc<SiteList>, options: &Options, hubs: Vec<Site>, areas: &BTreeSet<usize>) {
        let (mut hosts, first_hub) = (std::mem::take(&mut self.hosts), self.site_list.controllers.len());
        for host in hosts.drain(first_hub..).flatten() {
            self.keeps[host as usize].retain(|&kept| (kept as usize) < first_hub);
        }
        hosts.resize(site_list.controllers.len(), Vec::new());
        self.keeps.resize(hosts.len(), Vec::new());
        let by_name = site_list.sites_by_name();
        let sites = |names: &[String]| names.iter().filter_map(|name| by_name.get(name.as_str()).copied()).collect();
        let revoked: Vec<Site> = sites(&options.revoked);
        let trusted = |site: &Site| !revoked.contains(site);
        let mut chosen = Vec::new();
        for (site, own) in standbys::hosts(site_list, areas).iter_mut() {
            (hosts[site as usize], self.keeps[site as usize]) = (std::mem::take(own), Vec::new());
            chosen.push(site);
        }
        chosen.extend((hosts.len() as Site..).take(hubs.len()));
        hosts.extend(hubs.iter().map(|&first| standbys::hub_hosts(site_list, first)));
        // A host's place is its rank of preference, so those after a revoked one move up. Nobody is added in its stead,
        // which would move standbys all over the area just when the operator wants the least change.
        chosen.iter().for_each(|&site| hosts[site as usize].retain(trusted));
        let keepers: Vec<Site> = sites(&options.keepers);
        for hub in site_list.controllers.len()..hosts.len() {
            if hosts[hub].iter().all(|host| keepers.contains(host))
                && let Some(reserve) =
                    standbys::hub_reserve(site_list, &hosts, |it| trusted(it) && !keepers.contains(it))
            {
                hosts[hub].truncate(standbys::HOSTS - 1);
                hosts[hub].push(reserve);
            }
        }
        self.depots.resize(site_list.areas.len(), Vec::new());
        for &area in areas {
            self.depots[area] = site_list.substations(area).filter(trusted).take(DEPOTS).collect();
        }
        (self.keeper_names, self.revoked_names) = (options.keepers.clone(), options.revoked.clone());
        (self.site_list, self.hubs, self.hosts, self.keepers) = (site_list.clone(), hubs, hosts, keepers);
        for site in chosen {
            for controller in [&self.hosts[site as usize], self.depots_of(site)].concat() {
                let kept = &mut self.keeps[controller as usize];
                kept.extend((kept.last() != Some(&site)).then_some(site));
            }
        }
    }

    /// The controller whose site or hub this is.
    pub fn first_host(&self, site: Site) -> Site {
        self.hub_at(site).unwrap_or(site)
    }

    /// A hub has none: its hosts get its slice straight from the keepers.
    fn depots_of(&self, site: Site) -> &[Site] {
        self.site_list.controllers.get(site as usize).map_or(&[], |controller| &self.depots[controller.area])
    }

    pub fn sites_of(&self, tree: &Tree) -> impl Iterator<Item = Site> {
        (0..tree.sites.len()).map(|node| self.site_of(tree, node))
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

    /// A site's slice, with its hash. It depends on nothing but the custody, the outputs dropped there, and these scopes, which
    /// are all that have a node there.
    pub fn slice<'a>(
        &self,
        site: Site,
        scopes: impl Iterator<Item = (&'a ScopePlan, &'a Tree)>,
        dropped: DroppedByGateway,
        options: &Options,
    ) -> (u64, Slice) {
        let mut parts = Vec::new();
        for (plan, tree) in scopes {
            let first = plan.nodes.partition_point(|&node| tree.sites[node] < self.first_host(site));
            let near = plan.nodes[first..].iter().take_while(|&&node| tree.sites[node] == self.first_host(site));
            let own = near.filter(|&&node| self.site_of(tree, node) == site);
            parts.extend(own.map(|&node| (plan.hash, &plan.parts[node], tree)));
        }
        let mut neighbours = BTreeSet::new();
        for (_, part, tree) in &parts {
            neighbours
                .extend(part.parent.iter().chain(&part.children).map(|it| self.site_of(tree, it.position as Position)));
        }
        let site_list = &self.site_list;
        let ids = |sites: &[Site]| sites.iter().map(|&site| site_list.at(site).id).collect();
        let named = |names: &[String]| names.iter().map(|name| NodeId::of(name)).collect();
        let hosts = |site: Site| &self.hosts[site as usize];
        let depots = self.depots_of(site);
        let known: BTreeSet<&Site> =
            neighbours.iter().chain([&site]).flat_map(|&it| hosts(it)).chain(depots).chain(&self.keepers).collect();
        let mut slice = Slice {
            label: Label { site: self.id(site), revision: Revision(0), hosts: ids(hosts(site)), depots: ids(depots) },
            parts: Vec::new(),
            dropped,
            merges_claims: self.merges_claims,
            neighbours: BTreeMap::from_iter(neighbours.iter().map(|&it| (self.id(it), ids(hosts(it))))),
            keeps: self.keeps.get(site as usize).into_iter().flatten().map(|&kept| self.id(kept)).collect(),
            keepers: named(&self.keeper_names),
            drops: Default::default(),
            revocations: Vec::new(),
            contacts: known.into_iter().map(|&known| site_list.at(known).contact.clone()).collect(),
        };
        let plans: Vec<(u64, Revision)> = parts.iter().map(|(hash, part, _)| (*hash, part.revision)).collect();
        // The keeper adds the revocations themselves, and each must make every slice new.
        let hash = hash(&(&slice, plans, &self.revoked_names));
        slice.label.revision = since(hash, options);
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
