//! Follows controllers' traces from a setpoint to the cut behind it.

use std::fmt;
use std::sync::OnceLock;
use std::time::Duration;

use poletop_controller::{Remote, Trace};
use poletop_device::DeviceTime;
use poletop_language::Number;
use poletop_plan::{ControllerId, Input, Output, PlanName, Revision};
use poletop_record::{FaultKind, Record, Series, Time, Traces};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

/// No tree is this deep, so a longer chain of traces is a circle.
const DEEPEST: usize = 64;

/// A killed controller may not have written down what it did in this much time before.
const TAIL: Duration = Duration::from_secs(2);

pub struct Cuts<'a> {
    pub record: &'a Record,
    pub starts: Vec<Start<'a>>,
    by_boot: FxHashMap<(ControllerId, u64), usize>,
    kills: Vec<(ControllerId, Time)>,
}

/// What one start of one controller traced, by number.
pub struct Start<'a> {
    pub controller: ControllerId,
    pub name: &'a str,
    boot: u64,
    pub parts: Vec<Part<'a>>,
    choices: FxHashMap<u64, Choice>,
    answers: FxHashMap<u64, (u64, Option<Remote>)>,
}

pub struct Part<'a> {
    pub plan: PlanName,
    pub revision: Revision,
    /// Each with the plant's record of it.
    pub inputs: Vec<(Input, Option<&'a Series>)>,
    pub outputs: Vec<Output>,
    pub servings: Vec<Serving>,
}

pub struct Serving {
    pub answer: Remote,
    pub expires: Time,
    /// Each output's index in the part, ascending, with its version and value.
    pub outputs: Vec<(u32, u64, Number)>,
    origin: OnceLock<Result<Origin, Gap>>,
}

pub struct Choice {
    pub part: usize,
    /// For each of the part's inputs that had a reading: its index, and when it was taken.
    pub readings: Box<[(usize, Time)]>,
    children: Box<[Remote]>,
    summary: OnceLock<Result<Summary, Gap>>,
}

/// Where an answer came from.
#[derive(Clone, Copy)]
pub struct Origin {
    /// The choice at the top of the tree, which fixes the whole cut.
    pub top: Remote,
    pub summary: Summary,
}

#[derive(Clone, Copy)]
pub struct Summary {
    /// When the oldest and the newest readings were taken, if there are any.
    pub taken: Option<(Time, Time)>,
    /// The least and the greatest plan that any node ran. They are the same unless the cut is mixed.
    pub plans: [(Revision, PlanName); 2],
}

/// Why a cut is not known.
#[derive(Clone)]
pub enum Gap {
    /// Its trace may have been lost with a killed controller, or was never collected.
    Lost,
    /// The traces do not hold together, or contradict the plant.
    False(Box<str>),
}

impl Summary {
    fn with(self, other: Summary) -> Summary {
        let taken = self.taken.into_iter().chain(other.taken).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        Summary { taken, plans: [self.plans[0].min(other.plans[0]), self.plans[1].max(other.plans[1])] }
    }

    pub fn is_mixed(&self) -> bool {
        self.plans[0] != self.plans[1]
    }
}

impl<'a> Cuts<'a> {
    pub fn new(record: &'a Record) -> Self {
        let mut starts: Vec<Start> = record.traces.par_iter().map(|traces| Start::read(record, traces)).collect();
        // So that the sample of cuts does not depend on the order in which traces were collected.
        starts.sort_by_key(|start| (start.controller, start.boot));
        let by_boot = starts.iter().enumerate().map(|(index, start)| ((start.controller, start.boot), index)).collect();
        let kills = record.faults.iter().filter(|fault| fault.kind == FaultKind::Kill);
        Cuts {
            record,
            starts,
            by_boot,
            kills: kills.map(|kill| (ControllerId::of(&kill.controller), kill.at)).collect(),
        }
    }

    /// Whether a trace of this time could be lost: that of one controller, or of any.
    pub fn may_have_lost(&self, controller: Option<ControllerId>, at: Time) -> bool {
        let mut kills = self.kills.iter().filter(|(killed, _)| controller.is_none_or(|it| it == *killed));
        kills.any(|&(_, killed)| at - TAIL <= killed && killed <= at + TAIL)
            || controller.is_some_and(|it| self.starts.iter().all(|start| start.controller != it))
    }

    pub fn origin<'s>(&self, serving: &'s Serving) -> &'s Result<Origin, Gap> {
        serving.origin.get_or_init(|| self.climb(serving.answer, DEEPEST))
    }

    /// Visits each choice of a cut whose origin is known.
    pub fn descend(&self, top: Remote, visit: &mut impl FnMut(&Start<'a>, &Choice)) {
        if let Ok((start, choice)) = self.find(top, |start| &start.choices) {
            visit(start, choice);
            choice.children.iter().for_each(|&child| self.descend(child, visit));
        }
    }

    /// The choices on the way up should all be in the top one's cut, but they count whether they are or not.
    fn climb(&self, answer: Remote, depth_left: usize) -> Result<Origin, Gap> {
        let (_, &(choice, parent)) = self.find(answer, |start| &start.answers)?;
        let choice = Remote { number: choice, ..answer };
        let summary = self.summary(choice, DEEPEST)?;
        let Some(parent) = parent else { return Ok(Origin { top: choice, summary }) };
        let above = self.climb(parent, deeper(depth_left)?)?;
        Ok(Origin { summary: above.summary.with(summary), ..above })
    }

    fn summary(&self, name: Remote, depth_left: usize) -> Result<Summary, Gap> {
        let (start, choice) = self.find(name, |start| &start.choices)?;
        if let Some(known) = choice.summary.get() {
            return known.clone();
        }
        // Not within `get_or_init`, where a circle of traces would deadlock.
        let summary = start.confirm(choice).and_then(|own| {
            choice.children.iter().try_fold(own, |all, &child| Ok(all.with(self.summary(child, deeper(depth_left)?)?)))
        });
        choice.summary.get_or_init(|| summary).clone()
    }

    fn find<'s, T>(
        &'s self,
        name: Remote,
        within: impl Fn(&'s Start<'a>) -> &'s FxHashMap<u64, T>,
    ) -> Result<(&'s Start<'a>, &'s T), Gap> {
        let start = &self.starts[*self.by_boot.get(&(name.controller, name.boot)).ok_or(Gap::Lost)?];
        match within(start).get(&name.number) {
            Some(found) => Ok((start, found)),
            None if self.kills.iter().any(|&(killed, _)| killed == name.controller) => Err(Gap::Lost),
            None => Err(falsely(format_args!("{} never traced its number {}", start.name, name.number))),
        }
    }
}

fn deeper(depth_left: usize) -> Result<usize, Gap> {
    depth_left.checked_sub(1).ok_or_else(|| falsely("the traces go round in a circle"))
}

fn falsely(why: impl fmt::Display) -> Gap {
    Gap::False(why.to_string().into())
}

impl<'a> Start<'a> {
    fn read(record: &'a Record, traces: &Traces) -> Self {
        let Traces { controller, boot, .. } = *traces;
        let member = record.run.roster.0.iter().find(|member| ControllerId::of(&member.name) == controller);
        // A controller reaches only its own area's devices, so their times are on that gateway's clock.
        let offset = member.and_then(|member| record.plant.clock_offsets.get(&member.area)).copied().unwrap_or(0);
        let plant_time = |time: DeviceTime| Time(time.0.saturating_sub(offset));
        let name = member.map_or("an unknown controller", |member| &member.name);
        let mut start =
            Start { controller, name, boot, parts: Vec::new(), choices: <_>::default(), answers: <_>::default() };
        let mut part_numbers = FxHashMap::default();
        for trace in traces.iter() {
            match trace {
                Trace::Started { part, plan, revision, inputs, outputs, .. } => {
                    let series = |input: &Input| record.plant.readings.get(&*input.name)?.devices.get(&input.device.id);
                    let inputs = inputs.into_iter().map(|input| (series(&input), input)).map(|(a, b)| (b, a)).collect();
                    part_numbers.insert(part, start.parts.len());
                    start.parts.push(Part { plan, revision, inputs, outputs, servings: Vec::new() });
                }
                Trace::Chose { part, choice, readings, children } => {
                    let Some(&part) = part_numbers.get(&part) else { continue };
                    let readings = readings.into_iter().take(start.parts[part].inputs.len()).enumerate();
                    let readings = readings.filter_map(|(input, taken)| Some((input, plant_time(taken?)))).collect();
                    let children = children.into_iter().flatten().collect();
                    start.choices.insert(choice, Choice { part, readings, children, summary: OnceLock::new() });
                }
                Trace::Answered { answer, choice, parent } => drop(start.answers.insert(answer, (choice, parent))),
                Trace::Served { answer, expires, outputs } => start.note_serving(answer, plant_time(expires), outputs),
            }
        }
        start
    }

    /// One that belongs to no part is dropped, and its writes are then found to have no trace.
    fn note_serving(&mut self, answer: u64, expires: Time, mut outputs: Vec<(u32, u64, Number)>) {
        let Some(choice) = self.answers.get(&answer).and_then(|(choice, _)| self.choices.get(choice)) else { return };
        let part = &mut self.parts[choice.part];
        outputs.retain(|&(index, ..)| (index as usize) < part.outputs.len());
        outputs.sort_unstable();
        let answer = Remote { controller: self.controller, boot: self.boot, number: answer };
        part.servings.push(Serving { answer, expires, outputs, origin: OnceLock::new() });
    }

    /// Sums up a choice's own readings, each of which the plant must have sent.
    fn confirm(&self, choice: &Choice) -> Result<Summary, Gap> {
        let part = &self.parts[choice.part];
        let plans = [(part.revision, part.plan); 2];
        choice.readings.iter().try_fold(Summary { taken: None, plans }, |summary, &(input, at)| {
            let (Input { name, device, .. }, series) = &part.inputs[input];
            match series.and_then(|series| series.taken_at(at)) {
                Some(_) => Ok(summary.with(Summary { taken: Some((at, at)), plans })),
                None => {
                    Err(falsely(format_args!("{} used a {name} reading that {device} did not take at {at}", self.name)))
                }
            }
        })
    }
}
