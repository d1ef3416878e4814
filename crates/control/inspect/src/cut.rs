//! Follows an answer that a gateway obeyed back to the very readings that it came from.
//!
//! The search goes up the tree from answer to answer. Each answer gives the readings of one lane, that of its own depth,
//! and for those the search goes down again from choice to choice, as far as the gateways. Only they have the readings, and each is
//! asked through a host that has heard it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use poletop_controller::Remote;
use poletop_controller::inspect::{Question, Reply, Step};
use poletop_language::Number;
use poletop_plan::{Lane, NodeId, PlanName};
use poletop_protocol::leaf::{numbers, split_readings};
use poletop_protocol::report::GatewayStep;

use crate::Inspector;
use crate::api::{Missing, Reading, Variable};
use crate::post::PATIENCE;
use crate::readings::Live;
use crate::scope::{Lanes, Position, Scope};
use crate::survey::Picture;
use crate::world::{Output, SiteIndex, World};

#[derive(Default)]
pub struct Cut {
    /// For each part that is in it, the step that gives its readings of some lanes.
    steps: BTreeMap<Position, Vec<(Lanes, Step)>>,
    /// The parent that some part on the way up could not reach, and answered without.
    pub lost_parent: Option<Position>,
    /// For each gateway that is in it, under its part: the frame that gives its readings of some lanes.
    frames: BTreeMap<(Position, NodeId), Vec<(Lanes, UsedStep)>>,
    /// Whether the command needed no readings but its own gateway's.
    is_local: bool,
}

/// A gateway's step, with the age of its frame when that was used.
struct UsedStep {
    step: GatewayStep,
    age_ms: u32,
}

impl UsedStep {
    fn age_of(&self, input: usize) -> u32 {
        let on_the_way = self.age_ms.saturating_sub(self.step.age_ms);
        self.step.ages_ms.get(input).map_or(self.age_ms, |own| own.saturating_add(on_the_way))
    }
}

/// A gateway's choice that is still to be fetched.
struct WantedChoice {
    remote: Remote,
    /// The part that took it, and the host that did.
    position: Position,
    host: NodeId,
    lanes: Lanes,
    age_ms: u32,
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

    /// The cut of the `answer` that an output has obeyed, whose gateway can be asked through this host. The picture shows
    /// which hosts reach the other gateways, if it has their sites.
    ///
    /// It fails if some step was made before the capture began, or its node does not reply, and gives the sites of any such gateways.
    /// The plan says where each step must come from, so a node can make up nothing but the readings below it.
    pub(crate) fn follow(
        &self,
        (world, picture): (&World, &Picture),
        output: &Output,
        (gateway, host): (NodeId, NodeId),
        answer: Remote,
    ) -> Result<Cut, Vec<SiteIndex>> {
        let (plan, position) = (output.plan, output.position);
        let (scope, mut cut, mut answer) = (world.scope(plan), Cut::default(), Some(answer));
        if let Some(own) = answer.filter(|answer| answer.controller == gateway) {
            let step = self.recall_readings(world, [(host, own)]).remove(&own).ok_or(Vec::new())?;
            (answer, cut.is_local) = (step.parent, step.parent.is_none());
            let lanes = if cut.is_local { Lanes::MAX } else { 2 << scope.nodes[&position].depth };
            cut.frames.insert((position, gateway), vec![(lanes, UsedStep { age_ms: step.age_ms, step })]);
        }
        let mut wanted = Vec::from_iter(answer.map(|remote| Wanted { remote, position, lanes: None }));
        let mut choices = Vec::new();
        while !wanted.is_empty() {
            let is_a_host =
                |it: &Wanted| world.sites[scope.nodes[&it.position].site].label.hosts.contains(&it.remote.controller);
            wanted.iter().all(is_a_host).then_some(()).ok_or(Vec::new())?;
            let recalled = self.recall(world, plan, &wanted);
            for next in std::mem::take(&mut wanted) {
                let step = recalled.get(&next.remote).filter(|step| step.position == next.position).ok_or(Vec::new())?;
                choices.extend(choices_in(scope, &next, step));
                wanted.extend(cut.add(scope, &next, step.clone()));
            }
        }
        // The host that took a choice may have had it only from a twin.
        let through = |it: &WantedChoice| {
            let told = picture.report(scope.nodes[&it.position].site, it.remote.controller);
            told.map_or(it.host, |told| told.through)
        };
        let recalled = self.recall_readings(world, choices.iter().map(|it| (through(it), it.remote)));
        let unanswered = choices.iter().filter(|it| !recalled.contains_key(&it.remote));
        let sites = Vec::from_iter(unanswered.map(|it| scope.nodes[&it.position].site));
        if !sites.is_empty() {
            return Err(sites);
        }
        for WantedChoice { remote, position, lanes, age_ms, .. } in choices {
            let step = recalled[&remote].clone();
            cut.frames.entry((position, remote.controller)).or_default().push((lanes, UsedStep { step, age_ms }));
        }
        Ok(cut)
    }

    /// Each of these steps of gateways comes with the host to ask.
    fn recall_readings(
        &self,
        world: &World,
        steps: impl IntoIterator<Item = (NodeId, Remote)>,
    ) -> HashMap<Remote, GatewayStep> {
        let mut by_host: BTreeMap<_, Vec<_>> = BTreeMap::new();
        steps.into_iter().for_each(|(host, step)| by_host.entry(host).or_default().push(step));
        let questions = by_host.iter().map(|(&host, steps)| (host, Question::Readings(steps.clone())));
        let mut recalled = HashMap::new();
        for inquiry in self.post.ask_all(world, questions) {
            let told = |step: &Remote| inquiry.report(step.controller)?.report.steps.iter().find(|it| it.0 == *step);
            recalled.extend(by_host[&inquiry.controller].iter().filter_map(told).cloned());
        }
        recalled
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

impl Wanted {
    /// Those whose readings this step gives.
    fn lanes_of(&self, scope: &Scope, step: &Step) -> Lanes {
        let node = &scope.nodes[&self.position];
        // With no answer from above, its own readings stand for every lane.
        self.lanes.unwrap_or(if step.parent.and(node.parent).is_some() {
            1 << node.depth
        } else {
            (2 << node.depth) - 1
        })
    }
}

/// Those of gateways that the step takes any readings from.
fn choices_in(scope: &Scope, wanted: &Wanted, step: &Step) -> Vec<WantedChoice> {
    let (position, host, lanes) = (wanted.position, wanted.remote.controller, wanted.lanes_of(scope, step));
    let gateways = scope.nodes[&position].gateways.iter().zip(&step.gateways);
    let choices = gateways.filter_map(|((name, inputs), choice)| {
        let (age_ms, remote) = choice.filter(|_| inputs.iter().any(|input| lanes >> input.lane & 1 == 1))?;
        Some(WantedChoice { remote: Remote { controller: NodeId::of(name), ..remote }, position, host, lanes, age_ms })
    });
    choices.collect()
}

fn in_lane<T>(all: Option<&Vec<(Lanes, T)>>, lane: Lane) -> Option<&T> {
    all?.iter().find(|(lanes, _)| lanes >> lane & 1 == 1).map(|(_, it)| it)
}

impl Cut {
    /// Gives the controllers' steps that this one leads to.
    fn add(&mut self, scope: &Scope, wanted: &Wanted, step: Step) -> Vec<Wanted> {
        let (node, lanes, mut next) = (&scope.nodes[&wanted.position], wanted.lanes_of(scope, &step), Vec::new());
        match (wanted.lanes, step.parent.zip(node.parent)) {
            (Some(_), _) => {}
            (None, Some((remote, position))) => next.push(Wanted { remote, position, lanes: None }),
            (None, None) => self.lost_parent = node.parent,
        }
        for (&(position, sent), remote) in node.children.iter().zip(&step.children) {
            let remote = remote.filter(|_| sent & lanes != 0);
            next.extend(remote.map(|remote| Wanted { remote, position, lanes: Some(sent & lanes) }));
        }
        self.steps.entry(wanted.position).or_default().push((lanes, step));
        next
    }

    /// Each input that could matter to that gateway of the part at `subject` is either in the cut or missing from it.
    pub fn open(&self, world: &World, scope: &Scope, subject: Position, its_gateway: NodeId) -> Opened {
        let (program, mut opened) = (world.in_force.program(), Opened::default());
        for (&position, node) in &scope.nodes {
            let deepest = scope.meeting_depth(position, subject);
            for (gateway, inputs) in &node.gateways {
                let frames = self.frames.get(&(position, NodeId::of(gateway)));
                let is_subject = position == subject && NodeId::of(gateway) == its_gateway;
                if self.is_local && !is_subject {
                    continue;
                }
                let widths = || inputs.iter().map(|input| input.columns.len());
                for (at, wanted) in inputs.iter().enumerate().filter(|(_, input)| is_subject || input.lane <= deepest) {
                    let step = in_lane(self.steps.get(&position), wanted.lane);
                    let frame = in_lane(frames, wanted.lane);
                    let values = frame.and_then(|it| numbers(split_readings(&it.step.readings, widths()).nth(at)??));
                    let id = program.relation_named(&wanted.name);
                    let values = values.filter(|values| id.is_none_or(|id| program.relations[id].admits(values)));
                    let (input, device) = (wanted.name.to_string(), wanted.device.id.to_string());
                    let site = world.name(node.site);
                    let Some((age_ms, values)) = frame.map(|it| it.age_of(at)).zip(values) else {
                        let (site_silent, gateway_silent) =
                            (step.is_none() && frame.is_none(), step.is_some() && frame.is_none());
                        let (gateway, is_scheduled) = (gateway.to_string(), wanted.is_scheduled);
                        opened.missing.push(Missing {
                            input,
                            device,
                            site,
                            site_silent,
                            gateway,
                            gateway_silent,
                            is_scheduled,
                            is_timer: id.is_some_and(|id| program.relations[id].is_timer()),
                        });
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
