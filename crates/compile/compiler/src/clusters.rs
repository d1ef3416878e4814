//! Finds the *clusters* of a scope: the groups of cells that work closely together, and so should share a subtree.
//!
//! Take a program that curtails each feeder by its voltage, and also caps the grid's total power. The total makes the
//! whole grid one scope. But set that one cell aside, and the rest falls apart into feeders. Each is a cluster, and if
//! its sites have a common parent, a new voltage is answered there.
//!
//! So each cell joins the clusters of the cells that it reads, unless the result would be *wide*: it would have sites in
//! two areas, make the tree deeper, or be most of a scope that is too large for one parent. A wide cell is set aside, and ties nothing.

use std::collections::{BTreeMap, BTreeSet};

use poletop_plan::Derivation;

use crate::ground::Ground;
use crate::scope::Scope;
use crate::site_list::{Site, SiteList};
use crate::tree::branch_capacity;

/// How many readings, setpoints and view rows live at each site.
pub type Weights = BTreeMap<Site, usize>;

/// Even a pole's link has room for this many children.
const SMALL: usize = 16;

#[derive(Default)]
pub struct Clusters {
    /// Only those with several sites. One that has a single site is computed there, wherever that is in the tree.
    pub sites: Vec<Weights>,
    /// By cell. It is empty if there are no clusters.
    of_cell: Vec<Option<u32>>,
}

impl Clusters {
    pub fn find(scope: &Scope, ground: &Ground, site_list: &SiteList, fan_in: usize) -> Clusters {
        if scope.sites.len() <= fan_in && site_list.common_area(scope.sites.keys().copied()).is_some() {
            return Clusters::default();
        }
        if scope.sites.len() <= fan_in.min(SMALL) && !has_an_areas_own_setpoint(scope, ground, site_list) {
            return Clusters::default();
        }
        let most_sites = fan_in.max(branch_capacity(scope.sites.len(), fan_in).min(scope.sites.len() / 2));
        let mut sets = Sets { site_list, most_sites, leaders: Vec::new(), sites: Vec::new() };
        // By cell: a set that it is in.
        let mut set_of: Vec<Option<usize>> = vec![None; scope.cells.len()];
        for cells in scope.components() {
            let derivations = &scope.derivations.items[scope.derivations.span(cells.clone())];
            let reads = derivations.iter().flat_map(Derivation::reads).filter_map(|read| set_of[read as usize]);
            let reads: Vec<usize> = reads.collect();
            let homes = scope.cells[cells.clone()].iter().filter_map(|cell| cell.home);
            let homes: Vec<usize> = homes.map(|home| sets.add(home)).collect();
            let all: Vec<usize> = homes.iter().chain(&reads).copied().collect();
            // What is computed from wide cells alone is as wide.
            let Some(&own) = all.first() else { continue };
            let is_narrow = sets.try_to_join(all);
            if !is_narrow && homes.len() == 1 && cells.len() == 1 {
                // A setpoint that reads something from afar still belongs with what it reads nearby.
                reads.into_iter().for_each(|read| _ = sets.try_to_join(vec![own, read]));
            } else if !is_narrow {
                continue;
            }
            set_of[cells].fill(Some(own));
        }

        let (mut clusters, mut numbers) = (Clusters::default(), BTreeMap::new());
        for (cell, set) in scope.cells.iter().zip(set_of) {
            let set = set.map(|set| sets.leader(set)).filter(|&set| sets.sites[set].len() > 1);
            let number = set.zip(cell.home).map(|(set, home)| {
                let number = *numbers.entry(set).or_insert(clusters.sites.len());
                clusters.sites.resize(numbers.len(), Weights::new());
                *clusters.sites[number].entry(home).or_default() += 1;
                number as u32
            });
            clusters.of_cell.push(number);
        }
        clusters
    }

    /// For a cell that has a home.
    pub fn of(&self, cell: usize) -> Option<u32> {
        self.of_cell.get(cell).copied().flatten()
    }
}

/// Whether any setpoint rests on several sites, all of one area. Only such a one gains from a branch, which serves it while
/// the area is cut off. The others pay for the branch with two more hops, which on harsh links is most of what a lease can spare.
fn has_an_areas_own_setpoint(scope: &Scope, ground: &Ground, site_list: &SiteList) -> bool {
    let mut rests_on = vec![BTreeSet::new(); scope.cells.len()];
    scope.components().into_iter().any(|cells| {
        let derivations = &scope.derivations.items[scope.derivations.span(cells.clone())];
        let reads = derivations.iter().flat_map(Derivation::reads).flat_map(|read| &rests_on[read as usize]);
        let own = &scope.cells[cells.clone()];
        let sites: BTreeSet<Site> = reads.copied().chain(own.iter().filter_map(|cell| cell.home)).collect();
        let is_an_areas = sites.len() > 1 && site_list.common_area(sites.iter().copied()).is_some();
        rests_on[cells].fill(sites);
        is_an_areas && own.iter().any(|cell| ground.relation(cell.id).kind.is_output())
    })
}

/// Disjoint sets of cells, each with its sites, which are in one area.
struct Sets<'a> {
    site_list: &'a SiteList,
    most_sites: usize,
    /// The set that each has been joined to, or itself.
    leaders: Vec<usize>,
    /// Only a leader's are kept.
    sites: Vec<BTreeSet<Site>>,
}

impl Sets<'_> {
    fn add(&mut self, site: Site) -> usize {
        self.leaders.push(self.sites.len());
        self.sites.push(BTreeSet::from([site]));
        self.sites.len() - 1
    }

    fn leader(&mut self, mut set: usize) -> usize {
        while self.leaders[set] != set {
            self.leaders[set] = self.leaders[self.leaders[set]];
            set = self.leaders[set];
        }
        set
    }

    /// Joins all or none.
    fn try_to_join(&mut self, mut sets: Vec<usize>) -> bool {
        sets.iter_mut().for_each(|set| *set = self.leader(*set));
        sets.sort_unstable_by_key(|&set| (self.sites[set].len(), set));
        sets.dedup();
        let largest = sets.pop().expect("there is a set to join");
        let known = &self.sites[largest];
        let added: BTreeSet<Site> =
            sets.iter().flat_map(|&set| &self.sites[set]).filter(|site| !known.contains(site)).copied().collect();
        let sample = known.first().into_iter().chain(&added).copied();
        if known.len() + added.len() > self.most_sites || self.site_list.common_area(sample).is_none() {
            return false;
        }
        self.sites[largest].extend(added);
        sets.into_iter().for_each(|set| self.leaders[set] = largest);
        true
    }
}
