//! Decides in which pass, and at which node of its tree, each of a scope's derivations runs.
//!
//! Going up, a derivation runs at the lowest node that sees all the readings behind it, and shares of its head are
//! merged on the way. Going down, it runs at the lowest node above all that read its head. What is read going up must
//! be computed going up; where that gathers rows at one node, it is the fallback that is always right.
//!
//! A third choice is to *gather*: to compute a cell on the way down, but at a node that also sees all its readings. Then
//! only the result travels down, which pays when many cells each read many readings.
//!
//! A fourth is to stop short of the gateways: a site computes the cell, and sends each gateway only its own rows. That pays
//! when the cell reads a long table. But a setpoint that needs only its own gateway's readings is always computed there.

use std::collections::BTreeMap;
use std::ops::Range;

use poletop_plan::{Derivation, FEWEST_PACKED, Fold, Mode};

use crate::cost::constants::{
    BUDGET_BYTES_PER_S, DEFAULT_CORES, FRAMES_PER_S, OPERATION_CPU_S, PACKED_KEY_BYTES, PACKED_VALUE_BYTES,
    STATUS_BYTES, STEP_OPERATIONS, TIMED_COPIES, UNMERGED_ROWS, VALUE_BYTES, VALUE_OPERATIONS,
};
use crate::cost::sizes::{Sizes, merge_operations};
use crate::ground::Ground;
use crate::leaves::Nodes;
use crate::lists::Lists;
use crate::scope::Scope;
use crate::tree::{Position, Tree};

/// What it is worth, in bytes for each edge, to compute a view going up, where a change in its rows is noticed at once.
/// It is worth as much to leave a stratum beside the sites that need it, and not gather it.
const PROMPTNESS_BYTES: f64 = 10.0;
/// What it is worth to keep a timer's row at its gateway. Otherwise its end waits for a round trip, and no frame is good under another plan.
const TIMER_BYTES: f64 = 10.0 * PROMPTNESS_BYTES;
/// The weight of all nodes' costs together, beside that of the busiest. It decides what does not touch the busiest.
const WEIGHT_OF_ALL: f64 = 0.01;
/// Of all the trials of one search together. Each arranges every stratum, so thousands of them would take many minutes.
/// Any placement is right, and one of 500 strata still gets two rounds.
const MOST_STRATA_ARRANGED: usize = 1_500_000;

/// Where one stratum is computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Choice {
    Up,
    Down,
    Gather,
    /// As `Down`, but at no gateway.
    AtSites,
}

/// By stage.
type Choices = BTreeMap<usize, Choice>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pass {
    Up,
    Down,
}

pub struct Placement {
    /// By cell: where and when it is whole. Constants are everywhere, and their entries mean nothing.
    pub cells: Vec<(Position, Pass)>,
    /// By derivation, in the order of the scope's.
    pub derivations: Vec<Position>,
}

/// What crosses an edge of the tree, and in which direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// A subtree's share of the cell goes up.
    Share,
    /// The whole cell goes up, to a node that reads it.
    Up,
    /// The whole cell comes down.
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
    pub node: Position,
    pub way: Way,
    /// In words, which for a share may be more than its columns.
    pub width: u32,
    /// The words that travel and are numbers of full size. The others, such as a share's count, take about a byte.
    pub values: u32,
    pub unread: u64,
    /// The first rule for whose sake it crosses.
    pub rule: u32,
    /// The most rows that the cell can have.
    pub rows: f64,
    /// Whether a timer on the far side could depend on it, so that its past crosses too.
    pub is_timed: bool,
}

impl Crossing {
    /// How often it is in one frame.
    pub fn copies(&self) -> f64 {
        if self.is_timed { TIMED_COPIES } else { 1.0 }
    }

    /// The most bytes that its values can take.
    pub fn value_bytes(&self) -> f64 {
        let further = self.width - self.values - self.unread.count_ones();
        self.rows * (f64::from(self.values) * VALUE_BYTES + f64::from(further))
    }

    /// The bytes that its values take if some of a long table's rows merge, and the rest are round numbers.
    pub fn likely_bytes(&self) -> f64 {
        let packed =
            || UNMERGED_ROWS * self.rows * (PACKED_KEY_BYTES + PACKED_VALUE_BYTES * f64::from(self.values.max(1) - 1));
        let plain = |rows| Crossing { rows, ..*self }.value_bytes();
        plain(self.rows).min(plain((FEWEST_PACKED as f64 / f64::from(self.width.max(1))).max(1.0)) + packed())
    }

    /// The work of encoding it, or of decoding it.
    pub fn operations(&self) -> f64 {
        VALUE_OPERATIONS * (1.0 + self.rows * f64::from(self.width))
    }
}

/// What one round asks of a node, as a share of a board's budget for bytes plus a share of its budget for CPU.
fn burden(bytes: f64, operations: f64) -> f64 {
    FRAMES_PER_S * (bytes / BUDGET_BYTES_PER_S + operations * OPERATION_CPU_S / DEFAULT_CORES)
}

pub struct Placer<'a> {
    ground: &'a Ground<'a>,
    scope: &'a Scope,
    sizes: &'a Sizes,
    tree: &'a Tree,
    components: Vec<Range<usize>>,
    nodes: &'a Nodes,
    /// By derivation: whether it needs the past of what it reads, to move a timer or to test one.
    is_timed: Vec<bool>,
    /// By cell: whether it could depend on a timer's row.
    shows_a_timer: Vec<bool>,
    /// By cell: each derivation that reads it, and which columns.
    readers: Lists<(u32, u64)>,
    /// Where each cell and derivation would be if all went up.
    lowest: Placement,
}

impl<'a> Placer<'a> {
    pub fn new(ground: &'a Ground, scope: &'a Scope, sizes: &'a Sizes, nodes: &'a Nodes) -> Self {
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
            sizes,
            tree: &nodes.tree,
            components: scope.components(),
            nodes,
            is_timed: timed_derivations(ground, scope),
            shows_a_timer: Vec::from_iter(scope.cells.iter().map(|cell| ground.relation(cell.id).is_timer())),
            readers: Lists::grouped(scope.cells.len(), reads),
            lowest: Placement { cells: vec![(0, Pass::Up); scope.constants.len()], derivations: Vec::new() },
        };
        placer.components.clone().into_iter().for_each(|cells| placer.place_lowest(cells));
        placer
    }

    /// Starts with rows flowing the natural way: a stratum goes up if most of its cells have all their readings beneath
    /// the node that needs them. Outputs start down, where a node need not compute them to answer a child. Then each
    /// stratum in turn takes the choice that costs least, until none changes.
    pub fn best(&self) -> Placement {
        let stage = |cells: &Range<usize>| self.ground.family(self.scope.cells[cells.start].id).stage;
        let derived = self.components.partition_point(|cells| self.scope.derivations[cells.start].is_empty());
        let stages = self.components[derived..].chunk_by(|a, b| stage(a) == stage(b));
        let is_view = |cells: &Range<usize>| !self.ground.relation(self.scope.cells[cells.start].id).kind.is_output();
        let choose = |choice: &dyn Fn(&[Range<usize>]) -> Choice| -> Choices {
            stages.clone().map(|all| (stage(&all[0]), choice(all))).collect()
        };

        let all_down = self.arrange(&choose(&|_| Choice::Down));
        let flows_up = |cells: &&Range<usize>| {
            let needed_at = all_down.cells[cells.start].0;
            is_view(cells) && self.tree.lowest_common(self.lowest.cells[cells.start].0, needed_at) == needed_at
        };
        let natural =
            choose(&|all| if 2 * all.iter().filter(flows_up).count() > all.len() { Choice::Up } else { Choice::Down });

        let edges = self.tree.children().iter().map(Vec::len).max().unwrap_or(0);
        let promptness = burden(PROMPTNESS_BYTES * edges as f64, 0.0);
        let score = |choices: &Choices| {
            let penalty = |all: &[Range<usize>]| match choices[&stage(&all[0])] {
                Choice::Up => 0,
                choice => u32::from(is_view(&all[0])) + u32::from(choice != Choice::Down),
            };
            self.cost(&self.arrange(choices)) + promptness * f64::from(stages.clone().map(penalty).sum::<u32>())
        };
        let improve = |mut least: f64, mut choices: Choices| {
            let mut trials = 0..MOST_STRATA_ARRANGED / choices.len().max(1);
            loop {
                let before = least;
                for stage in stages.clone().rev().map(|all| stage(&all[0])) {
                    let present = choices[&stage];
                    for choice in [Choice::Down, Choice::Up, Choice::Gather, Choice::AtSites]
                        .into_iter()
                        .filter(|&it| it != present)
                    {
                        if trials.next().is_none() {
                            return (least, choices);
                        }
                        let mut other = choices.clone();
                        other.insert(stage, choice);
                        let cost = score(&other);
                        if cost < least {
                            (least, choices) = (cost, other);
                        }
                    }
                }
                if least >= before {
                    return (least, choices);
                }
            }
        };
        let (least, mut choices) = improve(score(&natural), natural);
        // If two strata read the same readings, gathering either alone saves nothing. So gathering all is tried too.
        let gathered = choose(&|all| if is_view(&all[0]) { Choice::Gather } else { Choice::Down });
        let cost = score(&gathered);
        if cost < least + promptness * 2.0 * gathered.len() as f64 {
            choices = Some(improve(cost, gathered)).filter(|it| it.0 < least).map_or(choices, |it| it.1);
        }
        self.arrange(&choices)
    }

    fn common(&self, nodes: impl Iterator<Item = Position>) -> Option<Position> {
        nodes.reduce(|a, b| self.tree.lowest_common(a, b))
    }

    /// Puts one cell, or one cycle of cells, at the lowest node that has all that it reads beneath it.
    fn place_lowest(&mut self, cells: Range<usize>) {
        let derivations = &self.scope.derivations.items[self.scope.derivations.span(cells.clone())];
        let earlier = self.scope.constants.len()..cells.start;
        let lowest = |derivation: &Derivation| {
            let reads = derivation.reads().map(|read| read as usize).filter(|read| earlier.contains(read));
            self.common(reads.map(|read| self.lowest.cells[read].0))
        };
        let each: smallvec::SmallVec<[Option<Position>; 8]> = derivations.iter().map(lowest).collect();
        if derivations.iter().flat_map(Derivation::reads).any(|read| self.shows_a_timer[read as usize]) {
            self.shows_a_timer[cells.clone()].fill(true);
        }
        let node = self.common(each.iter().flatten().copied()).or(self.nodes.homes[cells.start]);
        let node = node.expect("a cell that is not constant is a reading, or depends on one");
        let in_cycle = self.scope.cells[cells.start].cycle > 0;
        self.lowest.derivations.extend(each.into_iter().map(|own| own.filter(|_| !in_cycle).unwrap_or(node)));
        self.lowest.cells.resize(cells.end, (node, Pass::Up));
    }

    /// The placement that these choices give. It goes from the last cell to the first, since a cell that is computed on
    /// the way down must be above all its readers.
    fn arrange(&self, choices: &Choices) -> Placement {
        let scope = self.scope;
        let mut placement =
            Placement { cells: self.lowest.cells.clone(), derivations: self.lowest.derivations.clone() };
        let mut passes = vec![Pass::Down; placement.derivations.len()];
        for cells in self.components.iter().rev() {
            let own = scope.derivations.span(cells.clone());
            let readers = &self.readers.items[self.readers.span(cells.clone())];
            let readers = readers.iter().map(|&(reader, _)| reader as usize).filter(|reader| !own.contains(reader));
            let choice = choices.get(&self.ground.family(scope.cells[cells.start].id).stage).copied();
            // A marked cell has no rows to send, so latches must run at their output's gateway.
            let mode = |it: &Derivation| &self.ground.residuals[it.template as usize].template.mode;
            let has_a_latch = scope.derivations.items[own.clone()].iter().any(|it| matches!(mode(it), Mode::Latch(_)));
            let choice = if has_a_latch { Some(Choice::Down) } else { choice };
            let lowest = self.lowest.cells[cells.start].0;
            let is_local = self.nodes.is_gateway(lowest) && self.nodes.homes[cells.start] == Some(lowest);
            if own.is_empty()
                || is_local
                || choice == Some(Choice::Up)
                || readers.clone().any(|reader| passes[reader] == Pass::Up)
            {
                passes[own].fill(Pass::Up);
                continue;
            }
            let homes = self.nodes.homes[cells.clone()].iter().flatten().copied();
            let above_readings = (choice == Some(Choice::Gather)).then_some(lowest);
            let node =
                self.common(readers.map(|reader| placement.derivations[reader]).chain(homes).chain(above_readings));
            let node = node.expect("a cell is in a scope because something needs it");
            let is_lifted = choice == Some(Choice::AtSites) && self.nodes.is_gateway(node);
            let node = if is_lifted { self.tree.parents[node] } else { node };
            placement.cells[cells.clone()].fill((node, Pass::Down));
            placement.derivations[own].fill(node);
        }
        placement
    }

    /// The burden of the busiest node, and a little of the others'.
    fn cost(&self, placement: &Placement) -> f64 {
        let mut burdens = vec![0.0; self.tree.sites.len()];
        for (&node, size) in placement.derivations.iter().zip(&self.sizes.derivations) {
            burdens[node] += burden(0.0, size.operations);
        }
        for &(node, _) in &placement.cells[self.scope.constants.len()..] {
            burdens[node] += burden(0.0, STEP_OPERATIONS);
        }
        self.route(placement, |mut crossing| {
            if crossing.way == Way::Share && crossing.rows > 1.0 {
                crossing.rows *= UNMERGED_ROWS;
            }
            let parent = self.tree.parents[crossing.node];
            let each_end = crossing.copies() * burden(STATUS_BYTES + crossing.value_bytes(), crossing.operations());
            let leaves_home = crossing.way != Way::Down && self.nodes.is_gateway(crossing.node);
            let each_end = each_end
                + if leaves_home && self.shows_a_timer[crossing.cell] { burden(TIMER_BYTES, 0.0) } else { 0.0 };
            burdens[crossing.node] += each_end;
            burdens[parent] += each_end;
            if crossing.way == Way::Share {
                burdens[parent] += burden(0.0, crossing.rows * merge_operations(self.sizes.rows[crossing.cell]));
            }
        });
        burdens.iter().copied().fold(0.0, f64::max) + WEIGHT_OF_ALL * burdens.iter().sum::<f64>()
    }

    /// Every crossing, in the order of the cells. A cell crosses an edge once, however many read it beyond.
    pub fn route(&self, placement: &Placement, mut visit: impl FnMut(Crossing)) {
        let (scope, tree) = (self.scope, self.tree);
        let mut read_beyond: Vec<[Option<(u64, bool)>; 3]> = vec![[None; 3]; tree.sites.len()];
        let mut rows_beneath = vec![0.0; tree.sites.len()];
        let mut crossed = Vec::new();
        for cell in scope.constants.len()..scope.cells.len() {
            let mut cross = |from: Position, top: Position, way: Way, columns: u64, derivation: usize| {
                for node in tree.edges(from, top) {
                    let read = &mut read_beyond[node][way as usize];
                    crossed.extend(read.is_none().then_some((node, way, derivation)));
                    let (earlier, is_timed) = read.unwrap_or_default();
                    *read = Some((earlier | columns, is_timed || self.is_timed[derivation]));
                    if way == Way::Share {
                        rows_beneath[node] += self.sizes.derivations[derivation].rows;
                    }
                }
            };
            let whole = placement.cells[cell].0;
            let own = scope.derivations.span(cell..cell + 1);
            own.clone().for_each(|at| cross(placement.derivations[at], whole, Way::Share, u64::MAX, at));
            let readers = self.readers[cell]
                .iter()
                .map(|&(at, columns)| (placement.derivations[at as usize], columns, at as usize));
            for (node, columns, at) in readers.chain(self.nodes.homes[cell].map(|home| (home, u64::MAX, own.start))) {
                let top = tree.lowest_common(whole, node);
                cross(whole, top, Way::Up, columns, at);
                cross(node, top, Way::Down, columns, at);
            }
            for (node, way, derivation) in crossed.drain(..) {
                let folds = &self.ground.family(scope.cells[cell].id).folds;
                let width = Fold::width(folds, way != Way::Share);
                let columns = 1u64.unbounded_shl(width as u32).wrapping_sub(1);
                let (read, is_timed) = read_beyond[node][way as usize].take().unwrap_or_default();
                let (unread, is_timed) = (columns & !read, is_timed && self.ground.is_timed(scope.cells[cell].id));
                let rule = scope.derivations.items[derivation].template;
                let is_running = Fold::are_running(folds);
                let counts = folds.iter().filter(|&&fold| fold == Fold::Count && (is_running || way == Way::Share));
                let values = (folds.len() - counts.count() - usize::from(is_running)) as u32 - unread.count_ones();
                let beneath = if way == Way::Share { std::mem::take(&mut rows_beneath[node]) } else { f64::INFINITY };
                let rows = self.sizes.rows[cell].min(beneath);
                visit(Crossing { cell, node, way, width: width as u32, values, unread, rule, rows, is_timed });
            }
        }
    }
}

fn timed_derivations(ground: &Ground, scope: &Scope) -> Vec<bool> {
    let is_timer = |&cell: &u32| ground.relation(scope.cells[cell as usize].id).is_timer();
    let of_cell = |cell: usize| {
        let is_timed = ground.is_timed(scope.cells[cell].id);
        scope.derivations[cell].iter().map(move |derivation| is_timed || derivation.cells.iter().any(is_timer))
    };
    (0..scope.cells.len()).flat_map(of_cell).collect()
}
