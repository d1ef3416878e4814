//! Ties each setpoint to the required readings that it could depend on by way of a state. A state is *blind* while it lacks one.
//!
//! Under `rate ramp(I, 0.1) if not high(I)` and `limit(I, X) if ramp(I, X)`, the cell of `limit` gets one more derivation. That reads the
//! voltage behind `high`, and never gives a row, so all that it can do is pass a mark on.
//!
//! It does not read the commands themselves. Those are computed on the way down, and an output that averages a feeder's states
//! would have to gather them all at the root. Where many readings are behind a state, a *flag* stands for them: a cell with no
//! rows, whose shares are merged on the way up like any other's.

use std::collections::BTreeMap;

use petgraph::graph::{DiGraph, NodeIndex};
use poletop_language::{Atom, Column, Compare, Expr, HeadTerm, Home, Kind, Number, Program, Relation, RelationId};
use poletop_language::{Role, Rule, RuleId, Term, Variable};
use poletop_plan::{CellId, Derivation, Formula, Mode, Negated, Word};
use rustc_hash::FxHashMap;

use crate::ground::Ground;
use crate::lists::Lists;
use crate::syntax::read_by;

/// More readings and flags than this get a flag of their own.
const MOST_READ_DIRECTLY: usize = 3;
const SUFFIX: &str = ".blind";

/// Gives each output that needs them a view for its flags, and two rules that can pass marks: to a flag, and to a setpoint.
/// The view has no skeleton rows, so [`tie`] makes all their derivations.
pub fn declare(mut program: Program) -> Program {
    let outputs = (0..program.relations.len()).filter(|&id| program.relations[id].has_setpoints());
    for output in Vec::from_iter(outputs.filter(|&output| may_be_blinded(&program, output))) {
        let Relation { name, columns, span, .. } = program.relations[output].clone();
        let (flags, name) = (program.relations.len(), format!("{name}{SUFFIX}"));
        let atom = Atom { relation: flags, terms: vec![Term::Variable(0)], span };
        let rule = |head: RelationId, values: &[Expr], text: String| Rule {
            head,
            failsafe: false,
            terms: [&[Expr::Variable(0)], values].concat().into_iter().map(HeadTerm::Expr).collect(),
            atoms: vec![atom.clone()],
            negated: vec![atom.clone()],
            assignments: Vec::new(),
            comparisons: Vec::new(),
            variables: vec![Variable { name: "D".to_owned(), ty: columns[0].ty, measured: false }],
            span,
            implied: Some(text),
            is_unfolded: false,
        };
        let failing = format!("{}(D, failsafe) if {name}(D)", program.relations[output].name);
        program.rules.push(rule(flags, &[], format!("{name}(D) if a required reading behind a state is missing")));
        program.rules.push(rule(output, &vec![Expr::number(Number::ZERO); columns.len() - 1], failing));
        program.relations.push(Relation {
            name,
            kind: Kind::View,
            columns: vec![Column { range: None, ..columns[0].clone() }],
            role: Role::Plain,
            home: Home::Free,
            live: true,
            ..program.relations[output].clone()
        });
    }
    program
}

/// Whether any required input lies behind a state that the output reads.
fn may_be_blinded(program: &Program, output: RelationId) -> bool {
    let name = &program.relations[output].name;
    let mut is_read = read_by(program, |it| it.name == *name, false);
    loop {
        let commands = (0..is_read.len()).filter(|&id| is_read[id]).filter_map(|id| program.commands_behind(id));
        let names = Vec::from_iter(commands.map(|id| &program.relations[id].name));
        let is_behind = read_by(program, |it| names.contains(&&it.name), false);
        if program.relations.iter().zip(&is_behind).any(|(it, &is_behind)| is_behind && is_required(it)) {
            return true;
        }
        if is_behind.iter().zip(&is_read).all(|(is_behind, is_read)| is_behind <= is_read) {
            return false;
        }
        is_read.iter_mut().zip(is_behind).for_each(|(is_read, is_behind)| *is_read |= is_behind);
    }
}

fn is_required(relation: &Relation) -> bool {
    relation.kind == Kind::Input { optional: false }
}

/// Adds the flags, and the derivations of the rules that [`declare`] has added.
pub fn tie(ground: &mut Ground) {
    let program = ground.skeleton.program;
    let is_of_flags = |&id: &RuleId| program.relations[program.rules[id].head].name.ends_with(SUFFIX);
    for flagging in (0..program.rules.len()).filter(is_of_flags) {
        let failing = flagging + 1;
        let outputs = ground.cells_of(program.rules[failing].head);
        let Ties { flags, setpoints } = Walk::from(ground, outputs.clone()).ties(outputs.len());
        let first = ground.add_flags(program.rules[flagging].head, flags.len());
        let passing = |rule: RuleId, heads: CellId, sources: Vec<Vec<Source>>| {
            (heads..).zip(sources).flat_map(move |(head, sources)| {
                sources.into_iter().map(move |source| (head, passing_on(rule, source.cell(first))))
            })
        };
        let known = std::mem::replace(&mut ground.derivations, Lists::new()).into_items();
        let all = known.chain(passing(flagging, first, flags)).chain(passing(failing, outputs.start, setpoints));
        ground.derivations = Lists::grouped(ground.family_of.len(), all);
    }
}

/// It needs the cell both to have a row and to have none.
fn passing_on(rule: RuleId, cell: CellId) -> Derivation {
    let negated = vec![Negated { negation: 0, cell, key: Default::default() }];
    Derivation { template: rule as u32, cells: [cell][..].into(), constants: Default::default(), negated }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Source {
    Reading(CellId),
    Flag(u32),
}

impl Source {
    fn cell(self, first_flag: CellId) -> CellId {
        match self {
            Source::Reading(cell) => cell,
            Source::Flag(number) => first_flag + number,
        }
    }
}

/// What each flag and each setpoint reads.
struct Ties {
    flags: Vec<Vec<Source>>,
    setpoints: Vec<Vec<Source>>,
}

/// Something that a setpoint could depend on.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Stop {
    cell: CellId,
    /// For running totals whose order the skeleton decides: only so many of their rows, from the first.
    rows: Option<usize>,
    /// Whether a state lies between it and the setpoint.
    is_behind_a_state: bool,
}

/// Follows the ground graph back from the setpoints, and through each state to its commands.
struct Walk<'a> {
    ground: &'a Ground<'a>,
    /// The setpoints come first. An edge leads to what is read.
    graph: DiGraph<Stop, ()>,
    nodes: FxHashMap<Stop, NodeIndex>,
    /// By relation.
    commands: Vec<Option<RelationId>>,
    /// For each such cell of running totals, its derivations in order, with their keys.
    sorted: FxHashMap<CellId, Vec<(Word, &'a Derivation)>>,
}

impl<'a> Walk<'a> {
    fn from(ground: &'a Ground<'a>, setpoints: impl Iterator<Item = CellId>) -> Walk<'a> {
        let program = ground.skeleton.program;
        let commands = (0..program.relations.len()).map(|id| program.commands_behind(id)).collect();
        let (graph, nodes, sorted) = Default::default();
        let mut walk = Walk { ground, graph, nodes, commands, sorted };
        for cell in setpoints {
            walk.node(Stop { cell, rows: None, is_behind_a_state: false });
        }
        for node in (0..).map(NodeIndex::new) {
            let Some(&stop) = walk.graph.node_weight(node) else { break };
            for read in walk.reads(stop) {
                let read = walk.node(read);
                walk.graph.add_edge(node, read, ());
            }
        }
        walk
    }

    fn node(&mut self, stop: Stop) -> NodeIndex {
        *self.nodes.entry(stop).or_insert_with(|| self.graph.add_node(stop))
    }

    fn reads(&mut self, stop: Stop) -> Vec<Stop> {
        let (ground, mut reads) = (self.ground, Vec::new());
        let derivations = match stop.rows {
            None => &ground.derivations[stop.cell as usize],
            Some(0) => &[],
            Some(rows) => {
                reads.push(Stop { rows: Some(rows - 1), ..stop });
                std::slice::from_ref(self.sorted[&stop.cell][rows - 1].1)
            }
        };
        for derivation in derivations {
            let totals = self.looked_up(derivation);
            let rows = |cell| totals.filter(|it| it.0 == cell).map(|it| it.1);
            reads.extend(derivation.reads().map(|cell| Stop { cell, rows: rows(cell), ..stop }));
        }
        // A state and its commands have the same devices, in the same order.
        if let Some(commands) = self.commands[ground.family(stop.cell).relation] {
            let cell = ground.cells_of(commands).start + ground.row(stop.cell);
            reads.push(Stop { cell, rows: None, is_behind_a_state: true });
        }
        reads
    }

    /// If the derivation looks up running totals, and the skeleton decides how many rows it includes: their cell, and that number.
    fn looked_up(&mut self, derivation: &Derivation) -> Option<(CellId, usize)> {
        let ground = self.ground;
        let template = |it: &Derivation| &ground.residuals[it.template as usize].template;
        let value = |formula: &Formula, of: &Derivation| match *formula {
            Formula::Register(register) => of.constants[(register - template(of).variables) as usize],
            Formula::Literal(word) => word,
            _ => unreachable!("what is structural has been computed"),
        };
        let Mode::LookUp { test, threshold, is_structural: true, .. } = &template(derivation).mode else { return None };
        let (totals, threshold) = (*derivation.cells.last()?, value(threshold, derivation));
        let sign = if matches!(test, Compare::Lt | Compare::Le) { 1 } else { -1 };
        let sorted = self.sorted.entry(totals).or_insert_with(|| {
            let keyed = ground.derivations[totals as usize].iter().map(|it| (value(&template(it).head[0], it), it));
            let mut keyed = Vec::from_iter(keyed.map(|(key, it)| (key.saturating_mul(sign), it)));
            keyed.sort_by_cached_key(|&(key, it)| (key, Vec::from_iter(it.reads().map(|cell| order(ground, cell)))));
            keyed
        });
        let (threshold, includes_it) = (threshold.saturating_mul(sign), matches!(test, Compare::Le | Compare::Ge));
        Some((totals, sorted.partition_point(|&(key, _)| key < threshold || includes_it && key == threshold)))
    }

    fn ties(&self, setpoints: usize) -> Ties {
        let (ground, graph) = (self.ground, &self.graph);
        let mut sources: Vec<Vec<Source>> = vec![Vec::new(); graph.node_count()];
        // What each flag reads; with its number, and the least of the stops that it stands for.
        let mut flags = BTreeMap::new();
        for cycle in petgraph::algo::kosaraju_scc(graph) {
            let stops = cycle.iter().map(|&node| graph[node]);
            let own = stops.clone().filter(|it| it.is_behind_a_state && is_required(ground.relation(it.cell)));
            let read = cycle.iter().flat_map(|&node| graph.neighbors(node)).flat_map(|it| &sources[it.index()]);
            let mut all = Vec::from_iter(own.map(|it| Source::Reading(it.cell)).chain(read.copied()));
            all.sort_unstable();
            all.dedup();
            if all.len() > MOST_READ_DIRECTLY && cycle[0].index() >= setpoints {
                let least = stops.map(|it| (order(ground, it.cell), it.rows, it.is_behind_a_state)).min();
                let next = flags.len() as u32;
                let (number, earlier) = flags.entry(all).or_insert((next, least));
                *earlier = least.min(*earlier);
                all = vec![Source::Flag(*number)];
            }
            cycle.iter().for_each(|node| sources[node.index()].clone_from(&all));
        }
        // A scope's plan must not depend on the order of the grid's rows.
        let mut flags = Vec::from_iter(flags);
        flags.sort_by_key(|&(_, (_, least))| least);
        let places = FxHashMap::from_iter(flags.iter().map(|&(_, (number, _))| number).zip(0..));
        let renumber = |source| if let Source::Flag(number) = source { Source::Flag(places[&number]) } else { source };
        let renumbered = |all: Vec<Source>| Vec::from_iter(all.into_iter().map(renumber));
        Ties {
            flags: flags.into_iter().map(|(read, _)| renumbered(read)).collect(),
            setpoints: sources.into_iter().take(setpoints).map(renumbered).collect(),
        }
    }
}

/// The same among any cells, whatever else is in the grid.
fn order<'a>(ground: &'a Ground, cell: CellId) -> (u32, &'a [Word]) {
    (ground.family_of[cell as usize], ground.key(cell))
}
