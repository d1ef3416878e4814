//! Decides in which pass, and at which node of its tree, each of a scope's derivations runs.
//!
//! Going up, a derivation runs at the lowest node that sees all the readings behind it, and shares of its head are
//! merged on the way. Going down, it runs at the lowest node above all that read its head. What is read going up must
//! be computed going up; where that gathers rows at one node, it is the fallback that is always right.

use std::ops::Range;

use poletop_plan::Derivation;
use rustc_hash::FxHashMap;

use crate::ground::Ground;
use crate::lists::Lists;
use crate::scope::Scope;
use crate::syntax::is_output;
use crate::tree::{Node, Tree};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pass {
    Up,
    Down,
}

pub struct Placement {
    /// By cell: where and when it is whole. Constants are everywhere, and their entries mean nothing.
    pub cells: Vec<(Node, Pass)>,
    /// By derivation, in the order of the scope's.
    pub derivations: Vec<Node>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// A subtree's share of the cell goes up.
    Share,
    Up,
    Down,
}

impl Way {
    pub fn pass(self) -> Pass {
        if self == Way::Down { Pass::Down } else { Pass::Up }
    }
}

/// A cell in a frame between a node and its parent.
#[derive(Clone, Copy)]
pub struct Crossing {
    pub cell: usize,
    pub node: Node,
    pub way: Way,
    pub width: u32,
    pub unread: u64,
    /// The first rule for whose sake it crosses.
    pub rule: u32,
}

pub struct Placer<'a> {
    ground: &'a Ground<'a>,
    scope: &'a Scope,
    tree: &'a Tree,
    components: Vec<Range<usize>>,
    /// By cell: the node of its home.
    pub homes: Vec<Option<Node>>,
    /// By cell: each derivation that reads it, and which columns.
    readers: Lists<(u32, u64)>,
    /// Where each cell and derivation would be if all went up.
    lowest: Placement,
}

impl<'a> Placer<'a> {
    pub fn new(ground: &'a Ground, scope: &'a Scope, tree: &'a Tree) -> Self {
        let nodes: FxHashMap<_, Node> = tree.sites.iter().zip(0..).collect();
        let reads = scope.derivations.items.iter().zip(0..).flat_map(|(derivation, at): (&Derivation, u32)| {
            let reads = &ground.residuals[derivation.template as usize].reads;
            let negated =
                derivation.negated.iter().map(|it| (it.cell, &reads[derivation.cells.len() + it.negation as usize]));
            derivation
                .cells
                .iter()
                .copied()
                .zip(reads)
                .chain(negated)
                .map(move |(cell, &columns)| (cell, (at, columns)))
        });
        let mut placer = Placer {
            ground,
            scope,
            tree,
            components: scope.components(),
            homes: scope.cells.iter().map(|cell| cell.home.map(|site| nodes[&site])).collect(),
            readers: Lists::grouped(scope.cells.len(), reads),
            lowest: Placement { cells: vec![(0, Pass::Up); scope.constants.len()], derivations: Vec::new() },
        };
        placer.components.clone().into_iter().for_each(|cells| placer.place_lowest(cells));
        placer
    }

    /// Starts with everything going down, and moves each stratum up in turn unless that puts more in the frames.
    /// Outputs stay down on a tie, where a node need not compute them to answer a child.
    pub fn best(&self) -> Placement {
        let derived = self.components.iter().filter(|cells| !self.scope.derivations[cells.start].is_empty());
        let mut stages: Vec<(usize, bool)> = derived
            .map(|cells| self.scope.cells[cells.start].id)
            .map(|id| (self.ground.family(id).stage, is_output(self.ground.relation(id))))
            .collect();
        stages.dedup();
        let mut raised = Vec::new();
        let mut best = self.arrange(&raised);
        let mut least = self.cost(&best);
        for (stage, is_output) in stages {
            raised.push(stage);
            let placement = self.arrange(&raised);
            let cost = self.cost(&placement);
            if cost < least || (cost == least && !is_output) {
                (best, least) = (placement, cost);
            } else {
                raised.pop();
            }
        }
        best
    }

    fn common(&self, nodes: impl Iterator<Item = Node>) -> Option<Node> {
        nodes.reduce(|a, b| self.tree.lowest_common(a, b))
    }

    fn place_lowest(&mut self, cells: Range<usize>) {
        let derivations = &self.scope.derivations.items[self.scope.derivations.span(cells.clone())];
        let earlier = self.scope.constants.len()..cells.start;
        let lowest = |derivation: &Derivation| {
            let reads = derivation.reads().map(|read| read as usize).filter(|read| earlier.contains(read));
            self.common(reads.map(|read| self.lowest.cells[read].0))
        };
        let each: smallvec::SmallVec<[Option<Node>; 8]> = derivations.iter().map(lowest).collect();
        let node = self.common(each.iter().flatten().copied()).or(self.homes[cells.start]);
        let node = node.expect("a cell that is not constant is a reading, or depends on one");
        let in_cycle = self.scope.cells[cells.start].cycle > 0;
        self.lowest.derivations.extend(each.into_iter().map(|own| own.filter(|_| !in_cycle).unwrap_or(node)));
        self.lowest.cells.resize(cells.end, (node, Pass::Up));
    }

    /// Readers are placed before what they read.
    fn arrange(&self, raised_stages: &[usize]) -> Placement {
        let scope = self.scope;
        let mut placement =
            Placement { cells: self.lowest.cells.clone(), derivations: self.lowest.derivations.clone() };
        let mut passes = vec![Pass::Down; placement.derivations.len()];
        for cells in self.components.iter().rev() {
            let own = scope.derivations.span(cells.clone());
            let readers = &self.readers.items[self.readers.span(cells.clone())];
            let readers = readers.iter().map(|&(reader, _)| reader as usize).filter(|reader| !own.contains(reader));
            let raised = raised_stages.contains(&self.ground.family(scope.cells[cells.start].id).stage);
            if own.is_empty() || raised || readers.clone().any(|reader| passes[reader] == Pass::Up) {
                passes[own].fill(Pass::Up);
                continue;
            }
            let homes = self.homes[cells.clone()].iter().flatten().copied();
            let node = self.common(readers.map(|reader| placement.derivations[reader]).chain(homes));
            let node = node.expect("a cell is in a scope because something needs it");
            placement.cells[cells.clone()].fill((node, Pass::Down));
            placement.derivations[own].fill(node);
        }
        placement
    }

    /// About the words in all the frames of one round.
    fn cost(&self, placement: &Placement) -> u64 {
        let mut cost = 0;
        self.route(placement, |crossing| cost += u64::from(1 + crossing.width - crossing.unread.count_ones()));
        cost
    }

    /// Every crossing, in the order of the cells. A cell crosses an edge once, however many read it beyond.
    pub fn route(&self, placement: &Placement, mut visit: impl FnMut(Crossing)) {
        let (scope, tree) = (self.scope, self.tree);
        let mut read_beyond: Vec<[Option<u64>; 3]> = vec![[None; 3]; tree.sites.len()];
        let mut crossed = Vec::new();
        for cell in scope.constants.len()..scope.cells.len() {
            let mut cross = |from: Node, top: Node, way: Way, columns: u64, derivation: usize| {
                for node in tree.edges(from, top) {
                    let read = &mut read_beyond[node][way as usize];
                    crossed.extend(read.is_none().then_some((node, way, derivation)));
                    *read = Some(read.unwrap_or(0) | columns);
                }
            };
            let whole = placement.cells[cell].0;
            let own = scope.derivations.span(cell..cell + 1);
own.clone().for_each(|at| cross(placement.derivations[at], whole, Way::Share, u64::MAX, at));
            let readers = self.readers[cell].iter().map(|&(at, columns)| (placement.derivations[at as usize], columns, at as usize));
            for (node, columns, at) in readers.chain(self.homes[cell].map(|home| (home, u64::MAX, own.start))) {
                let top = tree.lowest_common(whole, node);
                cross(whole, top, Way::Up, columns, at);
                cross(node, top, Way::Down, columns, at);
            }
            for (node, way, derivation) in crossed.drain(..) {
                let folds = &self.ground.family(scope.cells[cell].id).folds;
                let width =
                    if way == Way::Share { folds.iter().map(|fold| fold.share_width()).sum() } else { folds.len() };
                let columns = 1u64.unbounded_shl(width as u32).wrapping_sub(1);
                let unread = columns & !read_beyond[node][way as usize].take().unwrap_or(0);
                let rule = scope.derivations.items[derivation].template;
visit(Crossing { cell, node, way, width: width as u32, unread, rule });
            }
        }
    }
}
