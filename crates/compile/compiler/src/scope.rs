//! One scope's share of the ground graph, in a form that depends on nothing outside it.
//!
//! Cells are ordered by their keys and texts are ranked afresh, so a fact that another scope uses, or the order of a
//! CSV file, cannot change this scope's plan.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use petgraph::graph::DiGraph;
use poletop_plan::{Cell, CellId, Derivation, NodeId, Word};
use rustc_hash::FxHashMap;

use crate::clusters::Clusters;
use crate::ground::Ground;
use crate::lists::Lists;
use crate::site_list::Site;

pub struct Scope {
    /// Constants, then readings, then each derived cell after those that it reads.
    pub cells: Vec<ScopeCell>,
    /// The contents of the first cells.
    pub constants: Vec<Cell>,
    /// By cell. They name cells by their place in the scope.
    pub derivations: Lists<Derivation>,
    /// How many of the scope's readings, setpoints and view rows live at each site.
    pub sites: BTreeMap<Site, usize>,
    pub clusters: Clusters,
    /// Whether it holds every tiny connected piece that has these sites, rather than one large one.
    pub is_packed: bool,
    /// Those that have one of its tiny pieces to themselves.
    pub lone_gateways: BTreeSet<NodeId>,
}

pub struct ScopeCell {
    /// In the ground graph.
    pub id: CellId,
    /// Where a reading is taken, or where any other cell is wanted.
    pub home: Option<Site>,
    /// As [`poletop_plan::Step::cycle`].
    pub cycle: u32,
}

impl Scope {
    /// Copies the constants that `members` read.
    pub fn new(ground: &Ground, members: &[CellId], homes: &[Option<Site>]) -> Scope {
        Scope::with_only(ground, members, homes, &BTreeMap::new())
    }

    /// The same, but some members have only the `chosen` derivations.
    pub fn with_only(
        ground: &Ground,
        members: &[CellId],
        homes: &[Option<Site>],
        chosen: &BTreeMap<CellId, Vec<Derivation>>,
    ) -> Scope {
        let constant =
            |cell: CellId| ground.constants[cell as usize].as_deref().filter(|_| !chosen.contains_key(&cell));
        let derivations = |cell: CellId| match chosen.get(&cell) {
            Some(chosen) => &chosen[..],
            None if constant(cell).is_some() => &[],
            None => &ground.derivations[cell as usize],
        };
        let own = members.iter().map(|&id| ScopeCell { id, home: homes.get(id as usize).copied().flatten(), cycle: 0 });
        let copies = members.iter().flat_map(|&cell| derivations(cell)).flat_map(Derivation::reads);
        let copies = copies.filter(|&id| constant(id).is_some()).map(|id| ScopeCell { id, home: None, cycle: 0 });
        let mut cells: Vec<ScopeCell> = own.chain(copies).collect();
        cells.sort_by_cached_key(|&ScopeCell { id, .. }| {
            (constant(id).is_none(), ground.family(id).stage, ground.family_of[id as usize], ground.key(id))
        });
        cells.dedup_by_key(|cell| cell.id);

        let constants: Vec<Cell> = cells.iter().map_while(|cell| constant(cell.id).cloned()).collect();
        let same_stage = |a: &ScopeCell, b: &ScopeCell| ground.family(a.id).stage == ground.family(b.id).stage;
        for stage in cells[constants.len()..].chunk_by_mut(same_stage) {
            if ground.family(stage[0].id).recursive {
                order_recursion(ground, stage);
            }
        }

        let places = places(&cells);
        let (sites, clusters, lone_gateways) = Default::default();
        let mut scope =
            Scope { cells, constants, derivations: Lists::new(), sites, clusters, is_packed: false, lone_gateways };
        for cell in &scope.cells {
            let renamed = derivations(cell.id).iter().map(|derivation| renamed(derivation, |read| places[&read]));
            scope.derivations.push(renamed.map(with_sorted_negations)).sort_unstable();
            cell.home.into_iter().for_each(|site| *scope.sites.entry(site).or_default() += 1);
        }
        scope
    }

    /// A setpoint or view row by which to know the scope.
    pub fn last_wanted(&self) -> CellId {
        self.cells.iter().rfind(|cell| cell.home.is_some()).expect("something is wanted of a scope").id
    }

    /// Each cycle, and each other cell by itself, that is not a constant.
    pub fn components(&self) -> Vec<Range<usize>> {
        let from = |start: usize| self.cells.get(start).map(|cell| start..start + cell.cycle.max(1) as usize);
        std::iter::successors(from(self.constants.len()), |last| from(last.end)).collect()
    }

    /// Replaces each text's rank among all texts with its rank among this scope's.
    pub fn rank_texts(&mut self, ground: &Ground) {
        let mut texts = Vec::new();
        self.each_text(ground, |word| texts.push(*word));
        texts.sort_unstable();
        texts.dedup();
        self.each_text(ground, |word| *word = texts.partition_point(|text| text < word) as Word);
    }

    fn each_text(&mut self, ground: &Ground, mut visit: impl FnMut(&mut Word)) {
        let mut each = |words: &mut [Word], is_text: &mut dyn Iterator<Item = &bool>| {
            words.iter_mut().zip(is_text).filter(|(_, is_text)| **is_text).for_each(|(word, _)| visit(word));
        };
        for (constant, cell) in self.constants.iter_mut().zip(&self.cells) {
            each(&mut constant.words, &mut ground.family(cell.id).text_columns.iter().cycle());
        }
        for derivation in &mut self.derivations.items {
            let residual = &ground.residuals[derivation.template as usize];
            each(&mut derivation.constants, &mut residual.constants.iter().map(|(_, is_text)| is_text));
            for negated in &mut derivation.negated {
                each(&mut negated.key, &mut residual.text_keys[negated.negation as usize].iter());
            }
        }
    }
}

pub fn renamed(derivation: &Derivation, name: impl Fn(CellId) -> CellId) -> Derivation {
    let mut renamed = derivation.clone();
    let negated = renamed.negated.iter_mut().map(|negated| &mut negated.cell);
    renamed.cells.iter_mut().chain(negated).for_each(|cell| *cell = name(*cell));
    renamed
}

fn with_sorted_negations(mut derivation: Derivation) -> Derivation {
    derivation.negated.sort_unstable();
    derivation
}

fn places(cells: &[ScopeCell]) -> FxHashMap<CellId, CellId> {
    cells.iter().map(|cell| cell.id).zip(0..).collect()
}

/// Puts the cells of a recursive stratum in an order in which only those of a real cycle need repeating.
fn order_recursion(ground: &Ground, stage: &mut [ScopeCell]) {
    let places = places(stage);
    let mut graph = DiGraph::<(Option<Site>, CellId), ()>::new();
    stage.iter().for_each(|cell| _ = graph.add_node((cell.home, cell.id)));
    for (cell, place) in stage.iter().zip(0..) {
        let reads = ground.derivations[cell.id as usize].iter().flat_map(Derivation::reads);
        let mut reads: Vec<CellId> = reads.filter_map(|read| places.get(&read).copied()).collect();
        reads.sort_unstable();
        graph.extend_with_edges(reads.into_iter().map(|read| (place, read)));
    }
    let ordered = petgraph::algo::kosaraju_scc(&graph).into_iter().flat_map(|component| {
        let cyclic = component.len() > 1 || graph.contains_edge(component[0], component[0]);
        let cycle = if cyclic { component.len() as u32 } else { 0 };
        component.into_iter().zip(std::iter::once(cycle).chain(std::iter::repeat(0)))
    });
    for (slot, (node, cycle)) in stage.iter_mut().zip(ordered) {
        let (home, id) = graph[node];
        *slot = ScopeCell { id, home, cycle };
    }
}
