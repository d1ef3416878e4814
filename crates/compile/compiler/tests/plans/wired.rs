//! Every part of a plan, with those of its gateways, in one process, passing encoded frames to each other.
//!
//! The evaluators last from one round to the next, so each round also tests that they rerun all that has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use poletop_compiler::Plan;
use poletop_engine::{Allowances, Evaluator, Known};
use poletop_language::Readings;
use poletop_plan::{
    Band, Cell, Circuit, Command, Field, Input, Lane, Memory, Output, OutputKind, Part, PlanName, Rows, SharesName,
    SiteId, View,
};

pub struct Wired {
    /// Each scope's nodes, by position.
    scopes: Vec<Vec<Node>>,
}

struct Node {
    part: Arc<Wiring>,
    evaluator: Evaluator,
    /// Its frame to the parent for each set of readings in this round.
    reports: Vec<Rows>,
}

/// What a controller's part and a gateway's have in common.
struct Wiring {
    /// `None` for a gateway.
    site: Option<SiteId>,
    depth: Lane,
    shares: SharesName,
    /// Their positions.
    children: Vec<usize>,
    inputs: Arc<[Input]>,
    outputs: Arc<[Output]>,
    circuit: Arc<Circuit>,
    failsafes: Option<Arc<Circuit>>,
}

impl Wiring {
    /// With the fail-safes that the schedules and states among each lane's readings give them.
    fn outputs_under<'a>(&self, readings: impl Fn(Lane) -> &'a Readings) -> Vec<Output> {
        let mut outputs = self.outputs.to_vec();
        let Some(mut failsafes) = self.failsafes.clone().map(|it| Evaluator::new(it).skipping_faults()) else {
            return outputs;
        };
        for (at, input) in self.inputs.iter().enumerate() {
            failsafes.set_reading(at, reading(readings(input.lane), input));
        }
        for (at, output) in outputs.iter_mut().enumerate() {
            if let Command::Set(failsafe) = failsafes.command(at, &output.kind) {
                output.kind = OutputKind::leased(failsafe);
            }
        }
        outputs
    }
}

/// That of one of the part's gateways.
pub fn circuit_of(part: &Part, gateway: usize) -> Arc<Circuit> {
    let duty = part.duty(&part.gateways[gateway]);
    let circuit = duty.circuit(Memory::UNLIMITED).unwrap();
    assert!(poletop_engine::is_sound_for(&duty, &circuit), "a gateway would refuse this duty");
    circuit.into()
}

#[derive(Default)]
pub struct Round {
    pub setpoints: Vec<(Output, Command)>,
    pub views: Vec<(View, Cell)>,
    /// Those of the silent site, and of the sites below it.
    pub cut_off_setpoints: Vec<(Output, Command)>,
    pub cut_off_inputs: Vec<Input>,
    /// For each cell that is sent: whether it is marked, and its rows.
    pub row_counts: Vec<(bool, u32)>,
    /// In bytes.
    pub largest_frame: usize,
}

impl Wired {
    /// Takes each part from its slice as it would come off the wire.
    pub fn new(plan: &Plan) -> Wired {
        let mut scopes = BTreeMap::<PlanName, BTreeMap<u32, Node>>::new();
        let mut add = |plan, position, part: Wiring| {
            let node = Node { evaluator: Evaluator::new(part.circuit.clone()), part: part.into(), reports: Vec::new() };
            assert!(scopes.entry(plan).or_default().insert(position, node).is_none());
        };
        // Each edge between sites, as either end has it.
        let (mut from_above, mut from_below) = (BTreeSet::new(), BTreeSet::new());
        for slice in plan.slices.iter().map(|slice| slice.seal(|_| Vec::new()).open().unwrap()) {
            for part in slice.parts {
                assert!(poletop_engine::is_sound(&part), "a controller would refuse this part");
                let (own, depth) = ((slice.label.site, part.position), part.depth);
                from_above.extend(part.children.iter().map(|it| (part.plan, own, (it.site, it.position), depth + 1)));
                from_below.extend(part.parent.map(|it| (part.plan, (it.site, it.position), own, depth)));
                let below =
                    part.children.iter().map(|it| it.position).chain(part.gateways.iter().map(|it| it.position));
                let (children, circuit) = (below.map(|it| it as usize).collect(), part.circuit.clone());
                add(
                    part.plan,
                    own.1,
                    Wiring {
                        site: Some(own.0),
                        shares: part.shares,
                        depth,
                        children,
                        inputs: [].into(),
                        outputs: [].into(),
                        circuit,
                        failsafes: None,
                    },
                );
                for (at, leaf) in part.gateways.iter().enumerate() {
                    let (inputs, outputs, circuit) = (leaf.inputs.clone(), leaf.outputs.clone(), circuit_of(&part, at));
                    let duty = part.duty(leaf);
                    let failsafes =
                        duty.shape.fill(&duty.constants, Memory::UNLIMITED).unwrap().failsafes.map(Arc::new);
                    assert!(failsafes.iter().all(|it| poletop_engine::is_sound_for(&duty, it)));
                    add(
                        part.plan,
                        leaf.position,
                        Wiring {
                            site: None,
                            shares: leaf.shares,
                            depth: depth + 1,
                            children: Vec::new(),
                            inputs,
                            outputs,
                            circuit,
                            failsafes,
                        },
                    );
                }
            }
        }
        assert_eq!(from_above, from_below);
        Wired { scopes: scopes.into_values().map(|nodes| nodes.into_values().collect()).collect() }
    }

    /// One pass up and one down. The `silent` site and its parents do not hear each other.
    pub fn round(&mut self, readings: &Readings, silent: Option<SiteId>) -> Round {
        self.round_by_lane(&[readings], silent)
    }

    /// As when the parts at different depths answer at different times. Each set of readings is reported up the whole
    /// tree. Then the lanes take the sets in turn, so the answers must be those for [`Wired::cut`].
    pub fn round_by_lane(&mut self, sets: &[&Readings], silent: Option<SiteId>) -> Round {
        let mut round = Round::default();
        for nodes in &mut self.scopes {
            let mut passes = Passes { unheard: unheard(nodes, silent), nodes, sets, round: &mut round };
            // A parent's position is before its children's.
            (0..passes.nodes.len()).rev().for_each(|at| passes.go_up(at));
            passes.go_down(0, None, false);
        }
        round
    }

    /// What each node sent up in the last round, which had these readings, beside a digest of those that are below it.
    pub fn sent_up(&self, readings: &Readings) -> Vec<(SharesName, u64, Rows)> {
        fn digest(nodes: &[Node], at: usize, readings: &Readings) -> u64 {
            let Wiring { inputs, children, .. } = &*nodes[at].part;
            let own = Vec::from_iter(inputs.iter().map(|input| reading(readings, input)));
            let below = Vec::from_iter(children.iter().map(|&child| digest(nodes, child, readings)));
            BuildHasherDefault::<DefaultHasher>::new().hash_one((own, below))
        }
        let nodes = self.scopes.iter().flat_map(|nodes| nodes.iter().enumerate().map(move |it| (nodes, it)));
        nodes.map(|(all, (at, it))| (it.part.shares, digest(all, at, readings), it.reports[0].clone())).collect()
    }

    /// The band of each value of each reading in the last round. The room that setpoints have goes up the tree, and
    /// what is left of it is dealt out on the way down.
    pub fn bands(&mut self) -> Vec<(Input, Vec<Band>)> {
        let mut found = Vec::new();
        for nodes in &mut self.scopes {
            let (mut on_answers, mut on_reports) = (vec![Vec::new(); nodes.len()], vec![Vec::new(); nodes.len()]);
            let count = nodes.len();
            for (at, is_final) in (0..count).rev().map(|at| (at, false)).chain((0..count).map(|at| (at, true))) {
                let Node { part, evaluator, .. } = &mut nodes[at];
                let children = part.children.iter().copied();
                let allowed = children.clone().map(|child| &on_answers[child][..]).collect();
                let bands = evaluator.bands(&Allowances {
                    parent: &on_reports[at],
                    children: allowed,
                    ..Allowances::default()
                });
                on_answers[at] = bands.of_parent();
                children.enumerate().for_each(|(index, child)| on_reports[child] = bands.of_child(index));
                let inputs = part.inputs.iter().enumerate().filter(|_| is_final);
                found.extend(inputs.map(|(index, input)| (input.clone(), bands.of_reading(index).collect())));
            }
        }
        found
    }

    /// Each cell that was computed in the last round, with what is known of it if each reading is exact until the time that is given for it.
    pub fn witnessed(&mut self, until: impl Fn(&Input) -> i64) -> Vec<(Cell, Known)> {
        let mut found = Vec::new();
        for nodes in &mut self.scopes {
            let mut given = Vec::from_iter(nodes.iter().map(|node| {
                Vec::from_iter((0..).zip(node.part.inputs.iter()).map(|(cell, it)| (cell, Known::exactly(until(it)))))
            }));
            let count = nodes.len();
            for (at, is_down) in (0..count).rev().map(|at| (at, false)).chain((0..count).map(|at| (at, true))) {
                let (part, known) = (nodes[at].part.clone(), nodes[at].evaluator.witnesses(&given[at], is_down));
                let carried = |from: &[Field], to: &[Field]| {
                    Vec::from_iter(from.iter().zip(to).map(|(from, to)| (to.cell, known[from.cell as usize])))
                };
                for (other, Node { part: its, .. }) in nodes.iter().enumerate() {
                    if let Some(place) = its.children.iter().position(|&child| child == at && !is_down) {
                        given[other].extend(carried(&part.circuit.to_parent, &its.circuit.children[place].up));
                    } else if let Some(place) = part.children.iter().position(|&child| child == other && is_down) {
                        given[other].extend(carried(&part.circuit.children[place].down, &its.circuit.from_parent));
                    }
                }
                // A column that nobody reads crosses an edge as 0 only while its cell has one row.
                let is_own = |&(cell, _): &(u32, _)| is_down && given[at].iter().all(|it| it.0 != cell);
                let cells = (0..).zip(nodes[at].evaluator.cells().iter().cloned().zip(known));
                found.extend(cells.filter(is_own).map(|(_, it)| it));
            }
        }
        found
    }

    /// Each reading from the set that its lane takes.
    pub fn cut(&self, sets: &[&Readings]) -> Readings {
        let mut cut = sets[0].clone();
        for input in self.scopes.iter().flatten().flat_map(|node| node.part.inputs.iter()) {
            let devices = cut.inputs.entry(input.name.to_string()).or_default();
            devices.remove(&input.device.id);
            let values = reading(sets[usize::from(input.lane) % sets.len()], input);
            devices.extend(values.map(|values| (input.device.id.clone(), values.to_vec())));
        }
        cut
    }
}

pub fn reading<'a>(readings: &'a Readings, input: &Input) -> Option<&'a [poletop_language::Number]> {
    readings.inputs.get(&*input.name)?.get(&input.device.id).map(Vec::as_slice)
}

/// The site's highest nodes below the root. One site may have another node beneath one of those, which is still heard there.
fn unheard(nodes: &[Node], silent: Option<SiteId>) -> Vec<usize> {
    let (mut found, mut pending) = (Vec::new(), nodes[0].part.children.clone());
    while let Some(at) = pending.pop() {
        match silent.is_some() && nodes[at].part.site == silent {
            true => found.push(at),
            false => pending.extend(&nodes[at].part.children),
        }
    }
    found
}

struct Passes<'a> {
    nodes: &'a mut [Node],
    sets: &'a [&'a Readings],
    unheard: Vec<usize>,
    round: &'a mut Round,
}

impl Passes<'_> {
    fn is_heard(&self, at: usize) -> bool {
        !self.unheard.contains(&at)
    }

    fn go_up(&mut self, at: usize) {
        self.nodes[at].reports.clear();
        for set in 0..self.sets.len() {
            self.load(at, |_| set);
            let rows = self.nodes[at].evaluator.rows_up();
            let rows = self.send(&rows);
            self.nodes[at].reports.push(rows);
        }
    }

    fn go_down(&mut self, at: usize, from_parent: Option<&Rows>, cut_off: bool) {
        let (part, count) = (self.nodes[at].part.clone(), self.sets.len());
        self.load(at, |lane| usize::from(lane) % count);
        let evaluator = &mut self.nodes[at].evaluator;
        evaluator.set_parent(from_parent).unwrap();
        let outputs = part.outputs_under(|lane| self.sets[usize::from(lane) % count]);
        let setpoints =
            outputs.iter().enumerate().map(|(at, output)| (output.clone(), evaluator.command(at, &output.kind)));
        if cut_off {
            // A gateway takes no latch's value from an answer that has not been to the root.
            let (setpoints, cells) = (Vec::from_iter(setpoints), evaluator.cells());
            let is_marked = part.circuit.setpoints.iter().map(|&cell| cells[cell as usize].marked);
            let unlatched =
                |((output, command), is_marked)| (output, if is_marked { Command::Failsafe } else { command });
            self.round.cut_off_setpoints.extend(setpoints.into_iter().zip(is_marked).map(unlatched));
            self.round.cut_off_inputs.extend(part.inputs.iter().cloned());
        } else {
            self.round.setpoints.extend(setpoints);
            let (views, cells) = (part.circuit.views.iter(), evaluator.cells());
            self.round.views.extend(views.map(|view| (view.clone(), cells[view.cell as usize].clone())));
        }
        let sent = part.circuit.to_parent.iter().chain(&part.circuit.from_parent).map(|field| field.cell);
        let cells = evaluator.cells();
        let shown = sent.map(|cell| &cells[cell as usize]);
        self.round.row_counts.extend(shown.map(|cell| (cell.marked, cell.count)));
        for (index, &child) in part.children.iter().enumerate() {
            let rows = self.nodes[at].evaluator.rows_down(index);
            let (rows, heard) = (self.send(&rows), self.is_heard(child));
            self.go_down(child, heard.then_some(&rows), cut_off || !heard);
        }
    }

    /// Gives a node each lane from the set of readings that `set_of` picks for it.
    fn load(&mut self, at: usize, set_of: impl Fn(Lane) -> usize) {
        let part = self.nodes[at].part.clone();
        for (index, &child) in part.children.iter().enumerate() {
            let is_heard = self.is_heard(child);
            let [node, below] = self.nodes.get_disjoint_mut([at, child]).unwrap();
            for lane in 0..=part.depth {
                let rows = is_heard.then(|| &below.reports[set_of(lane)]);
                let is_credible = |rows| poletop_engine::is_credible(&part.circuit.children[index], rows);
                assert!(rows.is_none_or(is_credible), "an honest frame is beyond its limits");
                node.evaluator.set_child(index, lane, rows).unwrap();
            }
        }
        for (index, input) in part.inputs.iter().enumerate() {
            self.nodes[at].evaluator.set_reading(index, reading(self.sets[set_of(input.lane)], input));
        }
    }

    /// The rows as they come off the wire.
    fn send(&mut self, rows: &Rows) -> Rows {
        let bytes = postcard::to_stdvec(rows).unwrap();
        self.round.largest_frame = self.round.largest_frame.max(bytes.len());
        postcard::from_bytes(&bytes).unwrap()
    }
}

impl Round {
    /// As the reference run prints it.
    pub fn to_csv(&self) -> String {
        let mut lines = Vec::new();
        for (output, command) in &self.setpoints {
            let (values, source) = match command {
                Command::Failsafe => (Vec::from_iter(output.kind.failsafe()), "failsafe"),
                Command::Hold => (Vec::new(), "hold"),
                Command::Set(value) => (vec![*value], "rule"),
                Command::Numbered(value, number) => (vec![*value, *number], "rule"),
                Command::Next(values) => (values.to_vec(), "next"),
                Command::Rate(values) => (values.to_vec(), "rate"),
            };
            let names = match &output.kind {
                OutputKind::State(state) => {
                    state.columns.iter().map(|it| format!("{}.{}", output.name, it.name)).collect()
                }
                OutputKind::Hold(poletop_plan::Repeats::ByNumber) => {
                    vec![output.name.to_string(), format!("{}.number", output.name)]
                }
                _ => vec![output.name.to_string()],
            };
            let value = |at: usize| values.get(at).map(|value| value.to_string()).unwrap_or_default();
            lines.extend(names.into_iter().enumerate().map(|(at, name)| (name, &output.device.id, value(at), source)));
        }
        lines.sort();
        let lines = lines.iter().map(|(name, device, value, source)| format!("{name},{device},{value},{source}\n"));
        "output,device,value,source\n".to_owned() + &lines.collect::<String>()
    }
}
