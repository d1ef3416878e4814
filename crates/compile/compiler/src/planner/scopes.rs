//! The scopes of each program, and the ways to find one. A copy costs nothing, so a change is tried on a copy.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;
use std::sync::Arc;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use poletop_plan::{NodeId, ProgramName};
use smallvec::SmallVec;

use super::outline::Outline;
use super::rows::LinkId;
use crate::SharedMap;
use crate::layout::{Layout, ScopeLayout};
use crate::site_list::{Site, SiteList};
use crate::slices::ScopePlan;
use crate::warnings::Doubts;

/// No two scopes that one planner has made have the same.
pub type ScopeKey = u64;

#[derive(Clone, Debug)]
pub struct PlannedScope {
    pub outline: Arc<Outline>,
    pub layout: Arc<ScopeLayout>,
    pub plan: ScopePlan,
    pub doubts: Doubts,
    /// Those of its tree's sites.
    pub areas: BTreeSet<usize>,
    pub gateways: Vec<NodeId>,
}

#[derive(Clone, Debug, Default)]
pub struct Scopes {
    all: OrdMap<ScopeKey, Kept>,
    next_key: ScopeKey,
    by_hash: Index<u64>,
    by_anchor: Index<LinkId>,
    by_site: Index<Site>,
    by_area: Index<usize>,
    by_gateway: Index<NodeId>,
    /// By a hub's first host.
    by_hub: Index<Site>,
    /// The ends of each bridge between two pieces that some rule crosses, both ways round.
    crossings: Index<LinkId, LinkId>,
}

#[derive(Clone, Debug)]
struct Kept(Arc<PlannedScope>);

impl PartialEq for Kept {
    fn eq(&self, other: &Kept) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

#[derive(Clone, Debug)]
struct Index<K: Hash + Eq, V = ScopeKey>(SharedMap<K, SmallVec<[V; 2]>>);

impl<K: Hash + Eq, V> Default for Index<K, V> {
    fn default() -> Self {
        Index(SharedMap::default())
    }
}

impl<K: Copy + Hash + Eq, V: Copy + PartialEq> Index<K, V> {
    fn get(&self, key: K) -> &[V] {
        self.0.get(&key).map_or(&[], |values| values)
    }

    fn set(&mut self, keys: impl IntoIterator<Item = K>, value: V, is_there: bool) {
        for key in keys {
            let values = self.0.entry(key).or_default();
            values.retain(|other| *other != value);
            if is_there {
                values.push(value);
            } else if values.is_empty() {
                self.0.remove(&key);
            }
        }
    }
}

pub type Found<'a> = (ScopeKey, &'a PlannedScope);

impl Scopes {
    pub fn insert(&mut self, scope: PlannedScope) {
        self.index(self.next_key, &scope, true);
        self.all.insert(self.next_key, Kept(Arc::new(scope)));
        self.next_key += 1;
    }

    pub fn remove(&mut self, key: ScopeKey) {
        if let Some(Kept(scope)) = self.all.remove(&key) {
            self.index(key, &scope, false);
        }
    }

    fn index(&mut self, key: ScopeKey, scope: &PlannedScope, is_there: bool) {
        let tree = &scope.layout.tree;
        self.by_hash.set([scope.plan.hash], key, is_there);
        self.by_anchor.set(scope.outline.anchors.iter().copied(), key, is_there);
        self.by_site.set(tree.sites.iter().copied(), key, is_there);
        self.by_area.set(scope.areas.iter().copied(), key, is_there);
        self.by_gateway.set(scope.gateways.iter().copied(), key, is_there);
        self.by_hub.set(tree.sites.iter().zip(&tree.is_hub).filter(|it| *it.1).map(|it| *it.0), key, is_there);
    }

    pub fn emptied(&self) -> Scopes {
        Scopes { next_key: self.next_key, ..Scopes::default() }
    }

    pub fn set_crossing(&mut self, [near, far]: [LinkId; 2], is_crossed: bool) {
        self.crossings.set([near], far, is_crossed);
        self.crossings.set([far], near, is_crossed);
    }

    pub fn joined_to(&self, id: LinkId) -> &[LinkId] {
        self.crossings.get(id)
    }

    fn find<'a>(&'a self, keys: impl IntoIterator<Item = &'a ScopeKey>) -> impl Iterator<Item = Found<'a>> {
        keys.into_iter().map(|&key| (key, &*self.all[&key].0))
    }

    /// Each once, in the order of their outlines.
    fn in_order<'a>(&'a self, keys: impl IntoIterator<Item = &'a ScopeKey>) -> Vec<Found<'a>> {
        let mut found = Vec::from_iter(self.find(BTreeSet::from_iter(keys)));
        found.sort_by(|(_, a), (_, b)| a.outline.order().cmp(&b.outline.order()));
        found
    }

    pub fn anchored_at(&self, id: LinkId) -> impl Iterator<Item = Found<'_>> {
        self.find(self.by_anchor.get(id))
    }

    pub fn with_gateway(&self, gateway: NodeId) -> impl Iterator<Item = Found<'_>> {
        self.find(self.by_gateway.get(gateway))
    }

    pub fn with_hash(&self, hash: u64) -> impl Iterator<Item = Found<'_>> {
        self.find(self.by_hash.get(hash))
    }

    pub fn in_areas(&self, areas: &BTreeSet<usize>) -> Vec<Found<'_>> {
        self.in_order(areas.iter().flat_map(|&area| self.by_area.get(area)))
    }

    /// The districts that have these areas. A *district* is the fewest areas that no scope leaves, and is usually one.
    pub fn districts(&self, mut areas: BTreeSet<usize>) -> Vec<BTreeSet<usize>> {
        let (mut districts, mut met) = (Vec::new(), BTreeSet::new());
        while let Some(first) = areas.pop_first() {
            let (mut district, mut waiting) = (BTreeSet::new(), vec![first]);
            while let Some(area) = waiting.pop() {
                areas.remove(&area);
                if district.insert(area) {
                    for (key, scope) in self.find(self.by_area.get(area)).filter(|(_, it)| it.areas.len() > 1) {
                        if met.insert(key) {
                            waiting.extend(&scope.areas);
                        }
                    }
                }
            }
            districts.push(district);
        }
        districts
    }

    /// Of whole districts.
    pub fn layout<'a>(&'a self, site_list: &'a SiteList, areas: BTreeSet<usize>) -> Layout<'a> {
        let scopes = self.in_areas(&areas).into_iter().map(|(_, scope)| &*scope.layout).collect();
        Layout { site_list, areas, scopes }
    }

    /// The scopes that have gone since an earlier copy, and those that have come.
    pub fn since<'a>(&'a self, earlier: &'a Scopes) -> [Vec<&'a PlannedScope>; 2] {
        let (mut gone, mut come) = (Vec::new(), Vec::new());
        for difference in earlier.all.diff(&self.all) {
            match difference {
                DiffItem::Remove(_, Kept(scope)) => gone.push(&**scope),
                DiffItem::Add(_, Kept(scope)) => come.push(&**scope),
                DiffItem::Update { .. } => unreachable!("no key is used twice"),
            }
        }
        [gone, come]
    }
}

/// Those of all the programs of a plan. They meet only in slices and at gateways.
#[derive(Clone, Debug, Default)]
pub struct AllScopes(BTreeMap<ProgramName, Scopes>);

impl AllScopes {
    pub fn get(&self, program: &ProgramName) -> Option<&Scopes> {
        self.0.get(program)
    }

    /// A copy, which is empty if there is no such program.
    pub fn of(&self, program: &ProgramName) -> Scopes {
        self.get(program).cloned().unwrap_or_default()
    }

    pub fn set(&mut self, program: &ProgramName, scopes: Scopes) {
        self.0.insert(program.clone(), scopes);
    }

    pub fn each_mut(&mut self) -> impl Iterator<Item = &mut Scopes> {
        self.0.values_mut()
    }

    pub fn all(&self) -> impl Iterator<Item = &PlannedScope> {
        self.0.values().flat_map(|scopes| scopes.all.values()).map(|Kept(scope)| &**scope)
    }

    pub fn count(&self) -> usize {
        self.0.values().map(|scopes| scopes.all.len()).sum()
    }

    pub fn has_hash(&self, hash: u64) -> bool {
        self.0.values().any(|scopes| !scopes.by_hash.get(hash).is_empty())
    }

    /// Those with a node at this controller's site, or at its hub.
    pub fn at(&self, site: Site) -> impl Iterator<Item = &PlannedScope> {
        self.0.values().flat_map(move |scopes| scopes.in_order(scopes.by_site.get(site))).map(|(_, scope)| scope)
    }

    pub fn sharing_a_gateway_with<'a>(&'a self, others: &[&PlannedScope]) -> impl Iterator<Item = &'a PlannedScope> {
        let gateways = || others.iter().flat_map(|scope| &scope.gateways);
        let sharing = move |scopes: &'a Scopes| scopes.in_order(gateways().flat_map(|&it| scopes.by_gateway.get(it)));
        self.0.values().flat_map(sharing).map(|(_, scope)| scope)
    }

    /// The first host of each hub, in order.
    pub fn hubs(&self) -> Vec<Site> {
        BTreeSet::from_iter(self.0.values().flat_map(|scopes| scopes.by_hub.0.keys().copied())).into_iter().collect()
    }

    /// As [`Scopes::since`].
    pub fn since<'a>(&'a self, earlier: &'a AllScopes) -> [Vec<&'a PlannedScope>; 2] {
        let (mut gone, mut come) = (Vec::new(), Vec::new());
        let every = |scopes: Option<&'a Scopes>| {
            Vec::from_iter(scopes.into_iter().flat_map(|it| it.all.values()).map(|Kept(scope)| &**scope))
        };
        for program in BTreeSet::from_iter(self.0.keys().chain(earlier.0.keys())) {
            let [went, came] = match (earlier.get(program), self.get(program)) {
                (Some(before), Some(after)) => after.since(before),
                (before, after) => [every(before), every(after)],
            };
            gone.extend(went);
            come.extend(came);
        }
        [gone, come]
    }
}
