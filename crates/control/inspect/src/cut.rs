//! Follows an answer that a gateway obeyed back to the very readings that it came from.
//!
//! The search goes up the tree from answer to answer. Each answer gives the readings of one lane, that of its own depth,
//! and for those the search goes down again from choice to choice, as far as the gateways' frames.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use poletop_controller::Remote;
use poletop_controller::inspect::{Question, Reply, Step};
use poletop_language::Number;
use poletop_plan::{Lane, PlanName};
use poletop_protocol::leaf::{numbers, split_readings};

use crate::Inspector;
use crate::api::{Missing, Reading, Variable};
use crate::post::PATIENCE;
use crate::readings::Live;
use crate::scope::{Lanes, Position, Scope};
use crate::world::World;

#[derive(Default)]
pub struct Cut {
    /// For each part that is in it, the step that gives its readings of some lanes.
    steps: BTreeMap<Position, Vec<(Lanes, Step)>>,
    /// The parent that some part on the way up could not reach, and answered without.
    pub lost_parent: Option<Position>,
}

/// A step that is still to be fetched.
struct Wanted {
    remote: Remote,
    position: Position,
    /// `None` for an answer.
    lanes: Option<Lanes>,
}

/// What a cut has and lacks, of all that one part's setpoints can rest on.
#[derive(Default)]
pub struct Opened {
    pub live: Live,
    pub readings: Vec<Reading>,
    pub missing: Vec<Missing>,
}

impl Inspector {
    /// Has every host in the scope remember its steps for a few seconds. It does not wait for them.
    pub(crate) fn capture(&self, world: &World, plan: PlanName) {
        let hosts: BTreeSet<_> = world.scope(plan).sites().flat_map(|site| &world.sites[site].label.hosts).collect();
        hosts.into_iter().for_each(|&host| _ = self.post.ask(host, Question::Recall(plan, Vec::new()), PATIENCE));
    }

    /// `None` if some step was made before the capture began, or its controller does not reply. The plan says where
    /// each step must come from, so a controller can make up nothing but the readings below it.
    pub(crate) fn follow(&self, world: &World, plan: PlanName, position: Position, answer: Remote) -> Option<Cut> {
        let (scope, mut cut) = (world.scope(plan), Cut::default());
        let mut wanted = vec![Wanted { remote: answer, position, lanes: None }];
        while !wanted.is_empty() {
            let is_a_host =
                |it: &Wanted| world.sites[scope.nodes[&it.position].site].label.hosts.contains(&it.remote.controller);
            wanted.iter().all(is_a_host).then_some(())?;
            let recalled = self.recall(world, plan, &wanted);
            for next in std::mem::take(&mut wanted) {
                let step = recalled.get(&next.remote).filter(|step| step.position == next.position)?;
                wanted.extend(cut.add(scope, &next, step.clone()));
            }
        }
        Some(cut)
    }

    fn recall(&self, world: &World, plan: PlanName, wanted: &[Wanted]) -> HashMap<Remote, Step> {
        let mut by_controller: BTreeMap<_, Vec<_>> = BTreeMap::new();
        wanted.iter().for_each(|it| by_controller.entry(it.remote.controller).or_default().push(it.remote));
        let questions =
            by_controller.into_iter().map(|(controller, steps)| (controller, Question::Recall(plan, steps)));
        let mut recalled = HashMap::new();
        for inquiry in self.post.ask_all(world, questions) {
            if let Some(Reply::Recalled(steps)) = inquiry.reply() {
                recalled.extend(steps.iter().filter(|(remote, _)| remote.controller == inquiry.controller).cloned());
            }
        }
        recalled
    }
}

impl Cut {
    /// Gives the steps that this one leads to.
    fn add(&mut self, scope: &Scope, wanted: &Wanted, step: Step) -> Vec<Wanted> {
        let (node, mut next) = (&scope.nodes[&wanted.position], Vec::new());
        let lanes = match (wanted.lanes, step.parent.zip(node.parent)) {
            (Some(lanes), _) => lanes,
            (None, Some((remote, position))) => {
                next.push(Wanted { remote, position, lanes: None });
                1 << node.depth
            }
            // With no answer from above, its own readings stand for every lane.
            (None, None) => {
                self.lost_parent = node.parent;
                (2 << node.depth) - 1
            }
        };
        for (&(position, sent), remote) in node.children.iter().zip(&step.children) {
            let remote = remote.filter(|_| sent & lanes != 0);
            next.extend(remote.map(|remote| Wanted { remote, position, lanes: Some(sent & lanes) }));
        }
        self.steps.entry(wanted.position).or_default().push((lanes, step));
        next
    }

    fn step(&self, position: Position, lane: Lane) -> Option<&Step> {
        self.steps.get(&position)?.iter().find(|(lanes, _)| lanes >> lane & 1 == 1).map(|(_, step)| step)
    }

    /// Each input that could matter to the part at `subject` is either in the cut or missing from it.
    pub fn open(&self, world: &World, scope: &Scope, subject: Position) -> Opened {
        let (program, mut opened) = (world.in_force.program(), Opened::default());
        for (&position, node) in &scope.nodes {
            let deepest = scope.meeting_depth(position, subject);
            for (place, (gateway, inputs)) in node.gateways.iter().enumerate() {
                let widths = || inputs.iter().map(|input| input.columns.len());
                for (at, wanted) in inputs.iter().enumerate().filter(|(_, input)| input.lane <= deepest) {
                    let step = self.step(position, wanted.lane);
                    let frame = step.and_then(|step| step.gateways.get(place)?.as_ref());
                    let values = frame.and_then(|(_, rows)| numbers(split_readings(rows, widths()).nth(at)??));
                    let id = program.relation_named(&wanted.name);
                    let values = values.filter(|values| id.is_none_or(|id| program.relations[id].admits(values)));
                    let (input, device) = (wanted.name.to_string(), wanted.device.id.to_string());
                    let site = world.name(node.site);
                    let Some((&(age_ms, _), values)) = frame.zip(values) else {
                        let (site_silent, gateway_silent) = (step.is_none(), step.is_some() && frame.is_none());
                        let gateway = gateway.to_string();
                        opened.missing.push(Missing { input, device, site, site_silent, gateway, gateway_silent });
                        continue;
                    };
                    let named = named(wanted.columns.iter().map(|column| &**column), &values);
                    opened.readings.push(Reading { input, device, site, values: named, age_ms });
                    let reading =
                        poletop_protocol::report::Reading { device: wanted.device.id.clone(), age_ms, values };
                    if let Some(id) = id {
                        opened.live.readings.entry(id).or_default().push(reading);
                    }
                }
            }
        }
        opened
    }
}

pub fn named<'a>(columns: impl Iterator<Item = &'a str>, values: &[Number]) -> Vec<Variable> {
    columns.zip(values).map(|(name, &value)| Variable { name: name.to_owned(), value: value.into() }).collect()
}
