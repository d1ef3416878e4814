//! Writes each node's share of a scope as the circuit that its engine will run, and gathers those into parts.

use std::sync::Arc;
use std::time::Duration;

use poletop_engine::Evaluator;
use poletop_language::{Column, Kind, OwnBounds, Program, Relation, Role};
use poletop_plan::{
    CellId, Child, Circuit, DeviceName, Field, Input, Lane, Leaf, Neighbour, Output, OutputKind, Part, Repeats, Shape,
    SharesName, StateColumn, StateKind, StateSpec, Step, TimedAtom, TimerTest, TreeName, View,
};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::atoms::Digests;
use crate::ground::Ground;
use crate::leaves::{Nodes, Shapes};
use crate::localize::{Local, Task};
use crate::naming::Naming;
use crate::place::{Crossing, Way};
use crate::scope::{Scope, renamed};
use crate::site_list::SiteList;
use crate::skeleton::Failsafes;
use crate::slices::hash;
use crate::syntax::measured;
use crate::tree::Position;
use crate::{fallback, lanes, limits};

pub struct Lowering<'a> {
    ground: &'a Ground<'a>,
    site_list: &'a SiteList,
    failsafes: &'a Failsafes,
    own_bounds: &'a OwnBounds,
    /// By relation, so that parts share them.
    names: Vec<Arc<str>>,
    columns: Vec<Arc<[Arc<str>]>>,
    /// For the commands of each state.
    states: Vec<Option<Arc<StateSpec>>>,
    /// For each output that is declared `hold`.
    repeats: Vec<Option<Repeats>>,
    awaits_reports: Vec<bool>,
    shapes: Shapes,
    naming: Naming,
}

/// One node, be it a controller's or a gateway's.
#[derive(Default)]
pub struct Draft {
    pub depth: Lane,
    pub inputs: Vec<Input>,
    outputs: Vec<Output>,
    pub circuit: Circuit,
    fallback: Option<Circuit>,
}

impl<'a> Lowering<'a> {
    pub fn new(
        ground: &'a Ground,
        site_list: &'a SiteList,
        failsafes: &'a Failsafes,
        own_bounds: &'a OwnBounds,
    ) -> Self {
        let relations = &ground.skeleton.program.relations;
        let names = relations.iter().map(|relation| relation.name.as_str().into()).collect();
        let columns =
            relations.iter().map(|it| measured(it, &it.columns).map(|it| it.name.as_str().into()).collect()).collect();
        let states = relations.iter().map(|relation| state_spec(relations, relation).map(Arc::new)).collect();
        let repeats = (0..relations.len()).map(|it| repeats(ground.skeleton.program, it)).collect();
        Lowering {
            ground,
            site_list,
            failsafes,
            own_bounds,
            names,
            columns,
            states,
            repeats,
            awaits_reports: (0..relations.len())
                .map(|it| ground.skeleton.program.longest_wait_for_reports(it).is_some())
                .collect(),
            shapes: Shapes::default(),
            naming: Naming::new(ground),
        }
    }

    /// The part of each controller's node, by position. Their plan has yet to be named.
    pub fn parts(&self, scope: &Scope, nodes: &Nodes, locals: &[Local]) -> Vec<Part> {
        let (tree, atoms) = (&nodes.tree, Digests::new(self.ground, scope));
        let children = tree.children();
        let draft = |node: Position| {
            let below = Vec::from_iter(children[node].iter().map(|&child| &locals[child]));
            Draft { depth: tree.edges(node, 0).count() as Lane, ..self.draft(scope, &atoms, &locals[node], &below) }
        };
        let mut drafts: Vec<Draft> = (0..locals.len()).into_par_iter().map(draft).collect();
        bound_rows(&mut drafts, &children);
        lanes::assign(&mut drafts, &children);

        let neighbour = |node: Position, gateways, shares| Neighbour {
            site: tree.site_id(node, self.site_list),
            position: node as u32,
            gateways,
            shares,
        };
        let timing = self.ground.skeleton.program.timing;
        let is_watched = locals.iter().any(|it| it.to_parent.iter().chain(&it.from_parent).any(|it| it.is_timed));
        let timing = if is_watched { timing.watched() } else { timing };
        let wanted = scope.last_wanted();
        let known_by =
            TreeName(hash(&(&self.names[self.ground.family(wanted).relation], self.ground.show_key(wanted))));
        // A child comes after its parent.
        let mut parts = vec![Part::default(); nodes.controllers];
        for node in (0..nodes.controllers).rev() {
            let Draft { depth, mut circuit, .. } = std::mem::take(&mut drafts[node]);
            let parent = (node > 0).then(|| neighbour(tree.parents[node], 0, SharesName::default()));
            let mut part = Part { timing, tree: known_by, position: node as u32, depth, parent, ..Part::default() };
            for (&child, ends) in children[node].iter().zip(&mut circuit.children) {
                if let Some(below) = parts.get(child) {
                    let beyond: u32 = below.children.iter().map(|it| it.gateways).sum();
                    part.children.push(neighbour(child, beyond + below.gateways.len() as u32, below.shares));
                    ends.silent = Evaluator::new(below.circuit.clone()).rows_up();
                } else {
                    let name = nodes.gateways[child - nodes.controllers].clone();
                    self.add_leaf(&mut part, (name, child), std::mem::take(&mut drafts[child]), ends);
                }
            }
            (part.program, part.circuit) = (self.ground.skeleton.program.name.clone(), Arc::new(circuit));
            parts[node] = Part { shares: self.naming.of_part(&part), ..part };
        }
        parts
    }

    /// `ends` are the part's ends of the edge to that gateway.
    fn add_leaf(&self, part: &mut Part, (name, position): (Arc<str>, Position), draft: Draft, ends: &mut Child) {
        let circuit = Arc::new(draft.circuit);
        ends.silent = Evaluator::new(circuit.clone()).rows_up();
        ends.limits = limits::of_frames(&circuit).into();
        let readings = SharesName::of_readings(&self.ground.skeleton.program.name, &draft.inputs, &draft.outputs);
        let shares = self.naming.of_gateway(&circuit, readings);
        let (shape, constants) = match (Arc::unwrap_or_clone(circuit), draft.fallback) {
            (circuit, Some(fallback)) => Shape::of_both(circuit, fallback),
            (circuit, None) => Shape::of(circuit),
        };
        let place = part.shapes.iter().position(|known| *known == shape).unwrap_or_else(|| {
            part.shapes.push(self.shapes.share(shape));
            part.shapes.len() - 1
        });
        let (inputs, outputs, constants) = (draft.inputs.into(), draft.outputs.into(), constants.into());
        part.gateways.push(Leaf {
            name,
            position: position as u32,
            inputs,
            outputs,
            shape: place as u32,
            constants,
            shares,
        });
    }

    fn draft(&self, scope: &Scope, atoms: &Digests, local: &Local, children: &[&Local]) -> Draft {
        let ground = self.ground;
        let id = |cell: &usize| scope.cells[*cell].id;
        let numbering = Numbering::new(scope, local, children);
        let (setpoints, views): (Vec<usize>, Vec<usize>) =
            local.wanted.iter().partition(|cell| ground.relation(id(cell)).kind.is_output());
        let fields = |crossings: &[Crossing], cell: &dyn Fn(usize, &Crossing) -> CellId| {
            let field = |(at, it): (usize, &Crossing)| Field {
                cell: cell(at, it),
                width: it.width,
                most_rows: 0,
                unread: it.unread,
                lane: 0,
                is_timed: it.is_timed,
            };
            crossings.iter().enumerate().map(field).collect()
        };
        let child = |(at, child): (usize, &&Local)| Child {
            up: fields(&child.to_parent, &|field, _| numbering.children[at] + field as CellId),
            down: fields(&child.from_parent, &|_, crossing| numbering.whole[&crossing.cell]),
            ..Child::default()
        };
        let inputs = Vec::from_iter(local.readings.iter().map(|cell| self.input(id(cell))));
        let mut steps =
            Steps { ground, scope, numbering: &numbering, rules: Vec::new(), families: Vec::new(), tests: Vec::new() };
        let circuit = Circuit {
            optional: local.readings.iter().map(|cell| !ground.relation(id(cell)).marks_when_missing()).collect(),
            reading_ranges: local.readings.iter().map(|cell| ground.family(id(cell)).ranges.clone()).collect(),
            constants: numbering.constants.iter().map(|&cell| scope.constants[cell].clone()).collect(),
            children: children.iter().enumerate().map(child).collect(),
            up: local.up.iter().map(|task| steps.step(task)).collect(),
            to_parent: fields(&local.to_parent, &|_, crossing| numbering.outgoing(crossing)),
            from_parent: fields(&local.from_parent, &|_, crossing| numbering.whole[&crossing.cell]),
            down: local.down.iter().map(|task| steps.step(task)).collect(),
            setpoints: setpoints.iter().map(|cell| numbering.whole[cell]).collect(),
            views: views.iter().map(|cell| self.view(id(cell), numbering.whole[cell])).collect(),
            templates: steps.rules.iter().map(|&rule| ground.residuals[rule as usize].template.clone()).collect(),
            merges: steps.families.iter().map(|&family| ground.families[family as usize].folds.clone()).collect(),
            merge_ranges: steps.families.iter().map(|&it| ground.families[it as usize].ranges.clone()).collect(),
            timer_tests: steps.tests,
        };
        let outputs = Vec::from_iter(setpoints.iter().map(|cell| self.output(id(cell), atoms)));
        let fallback = Some(self.own_bounds).filter(|bounds| !bounds.rules.is_empty()).and_then(|bounds| {
            let outputs = Vec::from_iter(setpoints.iter().map(id).zip(&outputs));
            fallback::circuit(ground, bounds, &Vec::from_iter(local.readings.iter().map(id)), &outputs)
        });
        Draft { depth: 0, inputs, outputs, circuit, fallback }
    }

    fn device(&self, cell: CellId) -> DeviceName {
        let table = self.ground.relation(cell).device_table().expect("inputs and outputs have devices");
        DeviceName {
            table: self.names[table].clone(),
            id: self.ground.skeleton.texts.text(self.ground.key(cell)[0]).clone(),
        }
    }

    fn input(&self, cell: CellId) -> Input {
        let (relation, lease) = (self.ground.family(cell).relation, self.ground.skeleton.program.timing.promised_age());
        Input {
            device: self.device(cell),
            name: self.names[relation].clone(),
            known_as: self.ground.relation(cell).known_as.as_deref().map(Arc::from),
            columns: self.columns[relation].clone(),
            lane: 0,
            is_optional: self.ground.relation(cell).kind == Kind::Input { optional: true },
            is_timed: self.ground.is_timed(cell),
            is_scheduled: self.ground.relation(cell).role == Role::Schedule,
            held_for: self.ground.relation(cell).fresh.map_or(Duration::ZERO, |fresh| fresh - lease),
        }
    }

    fn output(&self, cell: CellId, atoms: &Digests) -> Output {
        let relation = self.ground.family(cell).relation;
        let (named, kind) = match (self.ground.relation(cell).role, &self.states[relation]) {
            (Role::Commands { state }, Some(spec)) if spec.is_timer() => {
                let kind = StateKind::Timer { atom: atoms.timed_by(cell), is_afresh: spec.is_afresh() };
                let spec = StateSpec { kind, ..StateSpec::clone(spec) };
                (state, OutputKind::State(Arc::new(spec)))
            }
            (Role::Commands { state }, Some(spec)) => (state, OutputKind::State(spec.clone())),
            (Role::Hold, _) => (relation, OutputKind::Hold(self.repeats[relation].expect("it is declared `hold`"))),
            _ => {
                let take = match self.ground.relation(cell).kind {
                    Kind::Output { take } => take.map(Into::into),
                    _ => None,
                };
                let failsafe = self.failsafes[relation][self.ground.row(cell) as usize].expect("it is claimed");
                (relation, OutputKind::Leased { failsafe, take, stop: self.ground.relation(cell).stop })
            }
        };
        let awaits_reports = self.awaits_reports[relation];
        Output { device: self.device(cell), name: self.names[named].clone(), kind, awaits_reports }
    }

    fn view(&self, id: CellId, cell: CellId) -> View {
        let alarm = self.ground.relation(id).role == Role::Alarm;
        View { name: self.names[self.ground.family(id).relation].clone(), key: self.ground.show_key(id), cell, alarm }
    }
}

/// `None` unless the relation is an output that is declared `hold`.
fn repeats(program: &Program, output: usize) -> Option<Repeats> {
    let relation = Some(&program.relations[output]).filter(|it| it.role == Role::Hold)?;
    if relation.is_numbered() {
        return Some(Repeats::ByNumber);
    }
    if program.frailty_behind(output).is_some() {
        return Some(Repeats::IfNotShown);
    }
    let states = program.inputs_behind(output).into_iter().map(|it| &program.relations[it]).filter(|it| it.is_state());
    let digest = |state: &Relation| hash(&(&state.name, Vec::from_iter(state.columns.iter().map(|it| &it.name))));
    Some(Repeats::AfterAGap { memory: states.map(digest).fold(0, u64::wrapping_add) as u32 })
}

/// The state that these commands are for, if they are a state's.
fn state_spec(relations: &[Relation], commands: &Relation) -> Option<StateSpec> {
    let Role::Commands { state } = commands.role else { return None };
    let column = |column: &Column| {
        let (range, start) = column.range.zip(column.start).expect("a state's values have ranges and starts");
        StateColumn { name: column.name.as_str().into(), low: range.low, high: range.high, start }
    };
    let kind = match relations[state].role {
        Role::State { kept: true } => StateKind::Kept,
        Role::Timer { is_afresh, .. } => StateKind::Timer { atom: TimedAtom::NEVER, is_afresh },
        _ => StateKind::Plain,
    };
    Some(StateSpec { columns: relations[state].columns[1..].iter().map(column).collect(), kind })
}

/// Gives both ends of every edge the most rows of each field. Parents come before their children, so the bounds go up
/// the tree from the last node, and then down it, just as the rows do.
fn bound_rows(parts: &mut [Draft], children: &[Vec<Position>]) {
    let bound =
        |fields: &mut [Field], rows: &[u32]| fields.iter_mut().for_each(|it| it.most_rows = rows[it.cell as usize]);
    let copy =
        |from: &[Field], to: &mut [Field]| to.iter_mut().zip(from).for_each(|(to, from)| to.most_rows = from.most_rows);
    for node in (0..parts.len()).rev() {
        for (at, &child) in children[node].iter().enumerate() {
            let [parent, child] = parts.get_disjoint_mut([node, child]).expect("no node is its own child");
            let rows = child.circuit.most_rows();
            bound(&mut child.circuit.to_parent, &rows);
            copy(&child.circuit.to_parent, &mut parent.circuit.children[at].up);
        }
    }
    for node in (0..parts.len()).filter(|&node| !children[node].is_empty()) {
        let rows = parts[node].circuit.most_rows();
        for (at, &child) in children[node].iter().enumerate() {
            let [parent, child] = parts.get_disjoint_mut([node, child]).expect("no node is its own child");
            bound(&mut parent.circuit.children[at].down, &rows);
            copy(&parent.circuit.children[at].down, &mut child.circuit.from_parent);
        }
    }
}

/// From a cell's place in the scope to its numbers in one circuit.
#[derive(Default)]
struct Numbering {
    count: CellId,
    whole: FxHashMap<usize, CellId>,
    /// The children's shares, then the node's own if it makes one.
    shares: FxHashMap<usize, Vec<CellId>>,
    /// Those that the node needs.
    constants: Vec<usize>,
    /// The first cell of each.
    children: Vec<CellId>,
}

impl Numbering {
    fn new(scope: &Scope, local: &Local, children: &[&Local]) -> Numbering {
        let derivations = local.up.iter().chain(&local.down).flat_map(|task| &task.derivations);
        let reads = derivations.flat_map(|&at| scope.derivations.items[at as usize].reads()).map(|it| it as usize);
        let mut constants: Vec<usize> =
            reads.chain(local.wanted.iter().copied()).filter(|&cell| cell < scope.constants.len()).collect();
        constants.sort_unstable();
        constants.dedup();

        let mut numbering = Numbering::default();
        local.readings.iter().chain(&constants).for_each(|&cell| numbering.add(cell, true));
        for child in children {
            numbering.children.push(numbering.count);
            child.to_parent.iter().for_each(|crossing| numbering.add(crossing.cell, crossing.way != Way::Share));
        }
        local.up.iter().for_each(|task| numbering.add(task.cell, task.whole));
        local.from_parent.iter().for_each(|crossing| numbering.add(crossing.cell, true));
        local.down.iter().for_each(|task| numbering.add(task.cell, true));
        Numbering { constants, ..numbering }
    }

    fn add(&mut self, cell: usize, whole: bool) {
        if whole {
            self.whole.insert(cell, self.count);
        } else {
            self.shares.entry(cell).or_default().push(self.count);
        }
        self.count += 1;
    }

    fn shares(&self, cell: usize) -> &[CellId] {
        self.shares.get(&cell).map_or(&[], Vec::as_slice)
    }

    fn outgoing(&self, crossing: &Crossing) -> CellId {
        match (crossing.way, self.shares(crossing.cell)) {
            (Way::Share, [.., own]) => *own,
            _ => self.whole[&crossing.cell],
        }
    }
}

/// Makes steps, and notes which templates and merges they need.
struct Steps<'a> {
    ground: &'a Ground<'a>,
    scope: &'a Scope,
    numbering: &'a Numbering,
    rules: Vec<u32>,
    families: Vec<u32>,
    tests: Vec<TimerTest>,
}

impl Steps<'_> {
    /// Notes each timer that a derivation reads beside the atom that it times.
    fn note_tests(&mut self, task: &Task) {
        let (ground, scope, numbering) = (self.ground, self.scope, self.numbering);
        let id = |cell: CellId| scope.cells[cell as usize].id;
        for cells in task.derivations.iter().map(|&at| &scope.derivations.items[at as usize].cells) {
            for &timer in cells.iter().filter(|&&cell| ground.relation(id(cell)).is_timer()) {
                let timed = ground.skeleton.program.timed_by(ground.family(id(timer)).relation);
                let is_its_atom = |cell| {
                    Some(ground.family(id(cell)).relation) == timed && ground.key(id(cell)) == ground.key(id(timer))
                };
                let Some(&atom) = cells.iter().find(|&&cell| is_its_atom(cell)) else { continue };
                let own_share = numbering.shares(task.cell).last().filter(|_| !task.whole);
                let [atom, timer_cell] = [atom, timer].map(|cell| numbering.whole[&(cell as usize)]);
                let test = TimerTest {
                    step: own_share.copied().unwrap_or_else(|| numbering.whole[&task.cell]),
                    atom,
                    timer: timer_cell,
                    end: ground.relation(id(timer)).columns[1].range.map_or(0, |range| range.high.millionths()),
                };
                self.tests.extend(Some(test).filter(|test| self.tests.last() != Some(test)));
            }
        }
    }

    fn step(&mut self, task: &Task) -> Step {
        self.note_tests(task);
        let (cell, numbering) = (&self.scope.cells[task.cell], self.numbering);
        let derivation = |&at: &u32| {
            let derivation = &self.scope.derivations.items[at as usize];
            let template = enlist(&mut self.rules, derivation.template);
            poletop_plan::Derivation { template, ..renamed(derivation, |read| numbering.whole[&(read as usize)]) }
        };
        let shares = numbering.shares(task.cell);
        Step {
            derivations: task.derivations.iter().map(derivation).collect(),
            merge: enlist(&mut self.families, self.ground.family_of[cell.id as usize]),
            whole: task.whole,
            cycle: cell.cycle,
            shares: shares[..shares.len() - usize::from(!task.whole)].to_vec(),
        }
    }
}

pub fn enlist(list: &mut Vec<u32>, item: u32) -> u32 {
    let place = list.iter().position(|&listed| listed == item).unwrap_or(list.len());
    list.extend((place == list.len()).then_some(item));
    place as u32
}
