//! Gives each scope a tree: as flat as the bound on fan-in allows, and grouped by area beyond that.
//!
//! Two rules shape it further. A cluster is never spread over two branches, so that its news is answered inside one.
//! And a node that is above several areas, or several such branches, is a *hub*: a site with no devices, whose hosts are
//! in different areas. So losing one area takes nothing from the others but its readings.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use poletop_plan::SiteId;

use crate::FAN_IN;
use crate::clusters::Weights;
use crate::site_list::{Site, SiteList};

/// This many sites are worth putting under a substation controller that has nothing else in their scope.
const WORTH_A_RELAY: usize = 8;

/// So few sites are put under the one with most devices, even if it is a pole. What that one reads reaches its own
/// setpoints with no hop at all, and the others' with one.
const FEW: usize = 5;

/// A scope of more sites than two levels of [`FAN_IN`] can hold has this many children to a node, if that saves a third level.
pub const WIDE_FAN_IN: usize = 128;

/// A position in a tree. The root is 0, and a parent comes before its children.
pub type Position = usize;

#[derive(Debug, Default, PartialEq)]
pub struct Tree {
    /// For a hub, its first host.
    pub sites: Vec<Site>,
    pub is_hub: Vec<bool>,
    /// The root is its own parent.
    pub parents: Vec<Position>,
    /// By cluster.
    bundles: Vec<Bundle>,
    /// The nodes that have each site's devices: one for each bundle that the site is in.
    seats: BTreeMap<(Site, Bundle), Position>,
}

/// Some clusters of one area that share a branch. One branch for many is fewer nodes and frames than one for each.
type Bundle = u32;

impl Tree {
    /// The node for a cell that lives at this site.
    pub fn seat(&self, site: Site, cluster: Option<u32>) -> Position {
        let bundle = cluster.map_or(0, |cluster| self.bundles[cluster as usize]);
        *self.seats.range((site, bundle)..).next().expect("each of a scope's sites has a node").1
    }

    pub fn site_id(&self, node: Position, site_list: &SiteList) -> SiteId {
        if self.is_hub[node] { site_list.hub_id(self.sites[node]) } else { site_list.site_id(self.sites[node]) }
    }

    pub fn lowest_common(&self, mut a: Position, mut b: Position) -> Position {
        while a != b {
            (a, b) = (a.min(b), self.parents[a.max(b)]);
        }
        a
    }

    /// The nodes from `node` up to but without its ancestor `top`. Each stands for the edge to its parent.
    pub fn edges(&self, node: Position, top: Position) -> impl Iterator<Item = Position> {
        std::iter::successors(Some(node), |&node| Some(self.parents[node])).take_while(move |&node| node != top)
    }

    /// Each node but the root, with its site and its parent's.
    pub fn links(&self) -> impl Iterator<Item = (Position, Site, Site)> {
        (1..self.sites.len()).map(|node| (node, self.sites[node], self.sites[self.parents[node]]))
    }

    pub fn height(&self) -> usize {
        (0..self.sites.len()).map(|node| self.edges(node, 0).count()).max().unwrap_or(0)
    }

    pub fn children(&self) -> Vec<Vec<Position>> {
        let mut children = vec![Vec::new(); self.sites.len()];
        (1..self.sites.len()).for_each(|node| children[self.parents[node]].push(node));
        children
    }
}

/// Plans one tree after another, keeping count of the channels into each controller.
pub struct Forest<'a> {
    site_list: &'a SiteList,
    usual_fan_in: usize,
    /// This and the next are of the tree that is being grown.
    fan_in: usize,
    only_user: Option<Site>,
    children: BTreeMap<Site, usize>,
}

/// A site's place in a tree, and how much of the scope lives there.
#[derive(Clone, Copy, PartialEq)]
struct Member {
    site: Site,
    bundle: Bundle,
    weight: usize,
}

/// What a tree must be like, as far as its scope decides that.
#[derive(Debug)]
pub struct Needs {
    pub sites: Weights,
    pub clusters: Vec<Weights>,
    /// Whether one cell alone could overload its root, so that the root should have as few children as its height allows.
    pub is_heavy: bool,
    /// The site that has all the scope's setpoints, if one does. Nothing is lost if the root fails with it.
    pub only_user: Option<Site>,
}

impl<'a> Forest<'a> {
    pub fn new(site_list: &'a SiteList, fan_in: usize) -> Self {
        Forest {
            site_list,
            usual_fan_in: fan_in.max(2),
            fan_in: fan_in.max(2),
            only_user: None,
            children: BTreeMap::new(),
        }
    }

    pub fn grow(&mut self, needs: &Needs) -> Tree {
        let is_wide =
            self.usual_fan_in == FAN_IN && (FAN_IN.pow(2) + 1..=WIDE_FAN_IN.pow(2)).contains(&needs.sites.len());
        self.fan_in = if is_wide { WIDE_FAN_IN } else { self.usual_fan_in };
        self.only_user = needs.only_user;
        let (bundles, mut members) = self.bundle(needs);
        members.sort_by_key(|it| (self.site_list.at(it.site).area, it.bundle));
        let mut tree = Tree { bundles, ..Tree::default() };
        self.branch(&mut tree, 0, &members, needs.is_heavy, &mut needs.sites.keys().copied().collect());
        tree
    }

    /// Packs the clusters, largest first, into as few bundles as will each fit under one parent. The sites that are in
    /// no cluster fill what room is left. Gives each cluster's bundle, and all the members.
    fn bundle(&self, Needs { sites, clusters, .. }: &Needs) -> (Vec<Bundle>, Vec<Member>) {
        if clusters.is_empty() {
            return (Vec::new(), sites.iter().map(|(&site, &weight)| Member { site, bundle: 0, weight }).collect());
        }
        let clustered: BTreeSet<&Site> = clusters.iter().flat_map(Weights::keys).collect();
        let loose = sites.iter().filter(|(site, _)| !clustered.contains(site));
        let loose: Vec<Weights> = loose.map(|(&site, &weight)| Weights::from([(site, weight)])).collect();
        let mut all: Vec<(usize, &Weights)> = clusters.iter().chain(&loose).enumerate().collect();
        all.sort_by_key(|(_, cluster)| Reverse(cluster.len()));

        let (mut bundles, mut bundle_of) = (Vec::<Weights>::new(), vec![0; all.len()]);
        let mut by_area = BTreeMap::<_, Vec<usize>>::new();
        for (at, cluster) in all {
            let open = by_area.entry(self.site_list.common_area(cluster.keys().copied())).or_default();
            let has_room = |bundle: &Weights| {
                let added = cluster.keys().filter(|site| !bundle.contains_key(site)).count();
                bundle.len() + added <= self.fan_in
            };
            let bundle = open.iter().copied().find(|&bundle| has_room(&bundles[bundle])).unwrap_or_else(|| {
                open.push(bundles.len());
                bundles.push(Weights::new());
                bundles.len() - 1
            });
            cluster.iter().for_each(|(&site, weight)| *bundles[bundle].entry(site).or_default() += weight);
            bundle_of[at] = bundle as Bundle;
        }
        bundle_of.truncate(clusters.len());
        let members = bundles
            .into_iter()
            .zip(0..)
            .flat_map(|(sites, bundle)| sites.into_iter().map(move |(site, weight)| Member { site, bundle, weight }));
        (bundle_of, members.collect())
    }

    /// `taken` are the sites that have a node in this tree, or will have.
    fn branch(
        &mut self,
        tree: &mut Tree,
        parent: Position,
        members: &[Member],
        is_heavy: bool,
        taken: &mut BTreeSet<Site>,
    ) {
        let bundles: Vec<&[Member]> = members.chunk_by(|a, b| a.bundle == b.bundle).collect();
        let is_hub = bundles.len() > 1 || self.by_area(members).count() > 1;
        let top = if is_hub { self.hub(members) } else { self.top(members, tree, taken) };
        let node = tree.sites.len();
        taken.insert(top);
        tree.sites.push(top);
        tree.is_hub.push(is_hub);
        tree.parents.push(parent);
        let (own, rest): (Vec<Member>, Vec<Member>) = members.iter().partition(|it| it.site == top && !is_hub);
        tree.seats.extend(own.iter().map(|it| ((it.site, it.bundle), node)));
        let groups = if bundles.len() > 1 { runs(members, bundles, self.fan_in) } else { self.groups(&rest, is_heavy) };
        *self.children.entry(top).or_default() += groups.len();
        groups.into_iter().for_each(|group| self.branch(tree, node, group, false, taken));
    }

    /// The first host of a hub: a controller in one of the members' areas, with room and with least else to do.
    fn hub(&self, members: &[Member]) -> Site {
        let hosts =
            self.by_area(members).flat_map(|area| self.site_list.hub_hosts(self.site_list.at(area[0].site).area));
        let rank = |&site: &Site| {
            let (controller, excess) = (self.site_list.at(site), self.excess(site, members.len()));
            (!controller.is_substation, excess, controller.buses, controller.wards, site)
        };
        hosts.min_by_key(rank).expect("an area has a controller")
    }

    /// By how many a controller would pass the bound on fan-in, with this many more channels.
    fn excess(&self, site: Site, channels: usize) -> usize {
        (self.children.get(&site).unwrap_or(&0) + channels.min(self.fan_in)).saturating_sub(self.fan_in)
    }

    /// The best of those with room for the channels. Load only breaks a tie once none has room, so that a change to
    /// one scope seldom moves another.
    fn top(&self, members: &[Member], tree: &Tree, taken: &BTreeSet<Site>) -> Site {
        let count = members.len();
        // Even if that makes the tree deeper: a pole with every channel in use would fill a link of 256 kbit/s.
        let relayed = count >= WORTH_A_RELAY;
        let strands_others = |site| count > 1 && self.only_user != Some(site) && self.site_list.most_twins(site) == 0;
        let needs_relay = relayed || members.iter().all(|it| strands_others(it.site));
        let areas = self.by_area(members).filter(|_| needs_relay).map(|area| self.site_list.at(area[0].site).area);
        let relays = areas.flat_map(|area| self.site_list.substations(area)).filter(|site| !taken.contains(site));
        let rank = |&(site, weight, channels): &(Site, usize, usize)| {
            let (excess, is_pole) = (self.excess(site, channels), !self.site_list.at(site).is_substation);
            let has_root = relayed && tree.sites.first() == Some(&site);
            let wards = self.site_list.at(site).wards;
            ((strands_others(site), excess), is_pole && count > FEW, has_root, Reverse(weight), is_pole, wards, site)
        };
        let own = members.iter().map(|it| (it.site, it.weight, count - 1));
        own.chain(relays.map(|site| (site, 0, count))).min_by_key(rank).expect("a scope has a site").0
    }

    fn by_area<'m>(&self, members: &'m [Member]) -> impl Iterator<Item = &'m [Member]> {
        members.chunk_by(|a, b| self.site_list.at(a.site).area == self.site_list.at(b.site).area)
    }

    /// At most `fan_in` groups, each as shallow as can be: areas if there are few enough and light enough, or else runs of
    /// whole areas, or else equal runs of sites.
    fn groups<'m>(&self, members: &'m [Member], is_heavy: bool) -> Vec<&'m [Member]> {
        let capacity = branch_capacity(members.len(), self.fan_in);
        let evenly = |run: &'m [Member]| run.chunks(run.len().div_ceil(run.len().div_ceil(capacity)));
        let areas: Vec<&[Member]> = self.by_area(members).flat_map(evenly).collect();
        if areas.len() <= self.fan_in && !is_heavy {
            return areas;
        }
        let mut sizes: Vec<usize> = Vec::new();
        for size in areas.iter().map(|area| area.len()) {
            match sizes.last_mut() {
                Some(last) if *last + size <= capacity => *last += size,
                _ => sizes.push(size),
            }
        }
        if sizes.len() > self.fan_in {
            return evenly(members).collect();
        }
        let mut rest = members;
        sizes.into_iter().filter_map(|size| rest.split_off(..size)).collect()
    }
}

/// The most sites in one branch, in the shallowest tree that has this many under its top. A branch's own top is not
/// counted on to be one of them, since it may be a relay.
pub fn branch_capacity(count: usize, fan_in: usize) -> usize {
    let mut capacity = 1;
    while capacity * fan_in.max(2) < count {
        capacity *= fan_in.max(2);
    }
    capacity
}

/// Joins neighbouring groups, which are all of `members` in order, until there are no more than `most`.
fn runs<'m>(mut members: &'m [Member], groups: Vec<&[Member]>, most: usize) -> Vec<&'m [Member]> {
    // The fewest runs that fit under one parent each keep the tree shallow.
    let count = if groups.len() <= most { groups.len() } else { groups.len().div_ceil(most).clamp(2, most) };
    let run = |at: usize| &groups[at * groups.len() / count..(at + 1) * groups.len() / count];
    (0..count).filter_map(|at| members.split_off(..run(at).iter().map(|group| group.len()).sum())).collect()
}
