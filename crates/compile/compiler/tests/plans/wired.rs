//! Every part of a plan in one process, passing encoded frames to each other.

use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_compiler::Plan;
use poletop_engine::{Choice, Evaluator};
use poletop_language::Readings;
use poletop_plan::{Cell, Command, Input, Output, OutputKind, Part, PlanName, SiteId, View};

pub struct Wired {
    /// Each scope's nodes, by position.
    scopes: Vec<Vec<Node>>,
}

struct Node {
    site: SiteId,
    part: Arc<Part>,
    evaluator: Evaluator,
}

#[derive(Default)]
pub struct Round {
    pub setpoints: Vec<(Output, Command)>,
    pub views: Vec<(View, Cell)>,
    /// Those of the silent site, and of the sites below it.
    pub cut_off_setpoints: Vec<(Output, Command)>,
    pub cut_off_inputs: Vec<Input>,
    pub largest_frame: usize,
}

impl Wired {
    /// Takes each part from its slice as it would come off the wire.
    pub fn new(plan: &Plan) -> Wired {
        let mut scopes = BTreeMap::<PlanName, BTreeMap<u32, Node>>::new();
        for slice in plan.slices.iter().map(|slice| slice.seal(|_| Vec::new()).open().unwrap()) {
            for part in slice.parts {
                assert!(poletop_engine::is_sound(&part), "a controller would refuse this part");
                let node = Node { site: slice.label.site, evaluator: Evaluator::new(part.clone()), part: part.clone() };
                assert!(scopes.entry(part.plan).or_default().insert(part.position, node).is_none());
            }
        }
        Wired { scopes: scopes.into_values().map(|nodes| nodes.into_values().collect()).collect() }
    }

    /// One pass up and one down. The `silent` site and its parents do not hear each other.
    pub fn round(&mut self, readings: &Readings, silent: Option<SiteId>) -> Round {
        let mut round = Round::default();
        for nodes in &mut self.scopes {
            let mut choices = BTreeMap::new();
            go_up(nodes, 0, readings, silent, &mut choices);
            Down { choices: &choices, silent, round: &mut round }.go(nodes, 0, None, false);
        }
        round
    }
}

fn go_up(
    nodes: &mut [Node],
    at: usize,
    readings: &Readings,
    silent: Option<SiteId>,
    choices: &mut BTreeMap<usize, Choice>,
) {
    let part = nodes[at].part.clone();
    for (index, child) in part.children.iter().enumerate() {
        let position = child.position as usize;
        assert_eq!(nodes[position].site, child.site);
        assert_eq!(nodes[position].part.parent.map(|it| (it.site, it.position)), Some((nodes[at].site, at as u32)));
        go_up(nodes, position, readings, silent, choices);
        let rows = (Some(child.site) != silent).then(|| &*choices[&position].rows_up().bytes);
        nodes[at].evaluator.set_child(index, rows).unwrap();
    }
    for (index, input) in part.inputs.iter().enumerate() {
        let values = readings.inputs.get(&*input.name).and_then(|devices| devices.get(&input.device.id));
        nodes[at].evaluator.set_reading(index, values.map(Vec::as_slice));
    }
    choices.insert(at, nodes[at].evaluator.choose());
}

struct Down<'a> {
    choices: &'a BTreeMap<usize, Choice>,
    silent: Option<SiteId>,
    round: &'a mut Round,
}

impl Down<'_> {
    fn go(&mut self, nodes: &mut [Node], at: usize, from_parent: Option<&[u8]>, cut_off: bool) {
        let (part, choice) = (nodes[at].part.clone(), &self.choices[&at]);
        let mut answer = nodes[at].evaluator.answer(choice, from_parent).unwrap();
        let frames: Vec<_> = (0..part.children.len()).map(|child| answer.rows_down(child).bytes).collect();
        let setpoints = part.outputs.iter().cloned().zip(answer.commands(&part));
        if cut_off {
            self.round.cut_off_setpoints.extend(setpoints);
            self.round.cut_off_inputs.extend(part.inputs.iter().cloned());
        } else {
            self.round.setpoints.extend(setpoints);
            let views = part.circuit.views.iter().enumerate();
            self.round.views.extend(views.map(|(index, view)| (view.clone(), answer.view(index).clone())));
        }
        self.round.largest_frame = self.round.largest_frame.max(choice.rows_up().bytes.len());
        for (child, frame) in part.children.iter().zip(frames) {
            self.round.largest_frame = self.round.largest_frame.max(frame.len());
            let heard = Some(child.site) != self.silent;
            self.go(nodes, child.position as usize, heard.then_some(&frame), cut_off || !heard);
        }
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
                Command::Next(values) => (values.to_vec(), "next"),
                Command::Rate(values) => (values.to_vec(), "rate"),
            };
            let names = match &output.kind {
                OutputKind::State(state) => {
                    state.columns.iter().map(|it| format!("{}.{}", output.name, it.name)).collect()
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
