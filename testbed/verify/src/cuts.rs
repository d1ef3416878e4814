//! Follows traces from a gateway's command to the cut behind it.
//!
//! A command came from an answer, which rests on its parent's answer, and so on up to the root. Each answer on that
//! chain adds the readings of one lane, from the choice that has its number.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::OnceLock;

use poletop_plan::{Lane, NodeId, PlanName, Revision};
use poletop_protocol::Remote;
use poletop_record::{FaultKind, Record, Time};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::ages::Ages;
use crate::overrides::Overrides;
use crate::starts::{Answer, Chosen, Part, Reading, Serving, Start};

/// No tree is this deep, so a longer chain of traces is a circle.
const DEEPEST: usize = 64;

pub struct Cuts<'a> {
    pub record: &'a Record,
    pub starts: Vec<Start<'a>>,
    pub overrides: Overrides<'a>,
    pub ages: Ages,
    by_boot: FxHashMap<(NodeId, u64), usize>,
    /// These may not have written down the last that they did.
    killed: FxHashSet<NodeId>,
}

/// Where an answer came from.
#[derive(Clone, Copy)]
pub struct Origin {
    /// The lowest answer on the chain that added any readings. It fixes the whole cut.
    pub cut: Remote,
    pub summary: Summary,
}

#[derive(Clone, Copy)]
pub struct Summary {
    /// When the oldest and the newest readings were taken, if there are any.
    pub taken: Option<(Time, Time)>,
    /// When the first of them becomes older than its program allows.
    pub good_until: Time,
    /// The least and the greatest plan that any node ran, but for those whose shares the plan above computes alike. They are the same
    /// unless the cut is mixed.
    pub plans: [(Revision, PlanName); 2],
}

/// The readings of one lane of a cut. All the cuts that rest on one answer of a root share its layer.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Layer {
    choice: Remote,
    pub lane: Lane,
    /// When the oldest and the newest were taken.
    pub taken: (Time, Time),
}

/// A [`Summary`] of a choice, with the times kept apart by lane.
#[derive(Clone)]
pub struct Lanes {
    taken: SmallVec<[Times; 1]>,
    plans: [(Revision, PlanName); 2],
}

/// The `taken` and the `good_until` of a [`Summary`].
type Times = (Option<(Time, Time)>, Time);

/// Why a cut is not known.
#[derive(Clone)]
pub enum Gap {
    /// Its trace may have been lost with a killed controller, or was never collected.
    Lost,
    /// The traces do not hold together, or contradict the plant.
    False(Box<str>),
}

pub type Known<T> = OnceLock<Result<T, Gap>>;

fn spanning(one: Option<(Time, Time)>, other: Option<(Time, Time)>) -> Option<(Time, Time)> {
    one.into_iter().chain(other).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
}

fn widest<T: Ord + Copy>(one: [T; 2], other: [T; 2]) -> [T; 2] {
    [one[0].min(other[0]), one[1].max(other[1])]
}

impl Summary {
    fn of_no_readings(plans: [(Revision, PlanName); 2]) -> Summary {
        Summary { taken: None, good_until: Time::NEVER, plans }
    }

    fn with(self, other: Summary) -> Summary {
        let good_until = self.good_until.min(other.good_until);
        Summary { taken: spanning(self.taken, other.taken), good_until, plans: widest(self.plans, other.plans) }
    }

    pub fn is_mixed(&self) -> bool {
        self.plans[0] != self.plans[1]
    }
}

impl Lanes {
    fn add(&mut self, lane: usize, (taken, good_until): Times) {
        self.taken.resize(self.taken.len().max(lane + 1), (None, Time::NEVER));
        self.taken[lane] = (spanning(self.taken[lane].0, taken), self.taken[lane].1.min(good_until));
    }

    fn within(&self, lanes: &RangeInclusive<Lane>) -> Summary {
        let wanted = (0..).zip(&self.taken).filter(|(lane, _)| lanes.contains(lane));
        let summaries = wanted.map(|(_, &(taken, good_until))| Summary { taken, good_until, plans: self.plans });
        summaries.fold(Summary::of_no_readings(self.plans), Summary::with)
    }
}

impl<'a> Cuts<'a> {
    pub fn new(record: &'a Record, whole: &'a Record) -> Self {
        let traces = Vec::from_iter(record.all_traces());
        let judged = crate::claims::programs(record).pop_first().unwrap_or_default();
        let names = record.run.roster.0.iter().map(|member| (NodeId::of(&member.name), member.name.as_str()));
        let names: FxHashMap<_, _> = names.collect();
        let ages = Ages::new(record);
        let read = |traces: &&'a poletop_record::Traces| {
            Start::read(record, (&judged, &ages), traces, names.get(&traces.controller).copied())
        };
        let mut starts: Vec<Start> = traces.par_iter().map(read).collect();
        // So that the sample of cuts does not depend on the order in which traces were collected.
        starts.sort_by_key(|start| (start.node, start.boot));
        let by_boot = starts.iter().enumerate().map(|(index, start)| ((start.node, start.boot), index)).collect();
        let kills = record.faults.iter().filter(|fault| fault.kind == FaultKind::Kill);
        Cuts {
            record,
            starts,
            overrides: Overrides::new(whole),
            ages,
            by_boot,
            killed: kills.map(|kill| NodeId::of(&kill.controller)).collect(),
        }
    }

    /// Those of gateways.
    pub fn duties(&self) -> impl Iterator<Item = &Part<'a>> {
        self.starts.iter().flat_map(|start| &start.parts).filter(|part| part.inputs.len() + part.outputs.len() > 0)
    }

    /// The gateway's own plan counts too.
    pub fn origin<'s>(&self, duty: &Part, serving: &'s Serving) -> &'s Result<Origin, Gap> {
        serving.origin.get_or_init(|| {
            let Origin { cut, summary } = self.climb(serving.answer, DEEPEST)?;
            Ok(Origin { cut, summary: summary.with(Summary::of_no_readings([(duty.revision, duty.plan); 2])) })
        })
    }

    /// Visits each reading of a cut whose origin is known.
    pub fn visit<'s>(&'s self, cut: Remote, visit: &mut impl FnMut(&'s Part<'a>, &Reading)) {
        self.chain(cut).for_each(|(choice, lanes)| self.descend(choice, &lanes, visit));
    }

    /// Such a cut lane by lane, leaving out those with no reading.
    pub fn layers(&self, cut: Remote) -> impl Iterator<Item = Layer> {
        self.chain(cut).flat_map(|(choice, lanes)| lanes.map(move |lane| (choice, lane))).filter_map(
            |(choice, lane)| {
                let taken = self.lanes(choice, DEEPEST).ok()?.within(&(lane..=lane)).taken?;
                Some(Layer { choice, lane, taken })
            },
        )
    }

    pub fn visit_layer<'s>(&'s self, layer: &Layer, visit: &mut impl FnMut(&'s Part<'a>, &Reading)) {
        self.descend(layer.choice, &(layer.lane..=layer.lane), visit);
    }

    /// Each answer from this one up to the root, with the lanes that its choice gives.
    fn chain(&self, cut: Remote) -> impl Iterator<Item = (Remote, RangeInclusive<Lane>)> {
        let find = |name| Some((name, self.find(name, |start| &start.answers).ok()?.1));
        let answers = std::iter::successors(find(cut), move |(_, answer): &(_, &Answer)| find(answer.parent?));
        answers.map(|(name, answer)| (name, answer.lanes()))
    }

    fn descend<'s>(
        &'s self,
        name: Remote,
        lanes: &RangeInclusive<Lane>,
        visit: &mut impl FnMut(&'s Part<'a>, &Reading),
    ) {
        if let Ok((start, choice)) = self.find(name, |start| &start.choices) {
            let Chosen { part, readings, children } = start.open(choice);
            let wanted = readings.iter().filter(|reading| lanes.contains(&part.inputs[reading.input].0.lane));
            wanted.for_each(|reading| visit(part, reading));
            children.iter().for_each(|&child| self.descend(child, lanes, visit));
        }
    }

    fn climb(&self, name: Remote, depth_left: usize) -> Result<Origin, Gap> {
        let (_, answer): (_, &Answer) = self.find(name, |start| &start.answers)?;
        let summary = self.lanes(name, DEEPEST)?.within(&answer.lanes());
        let Some(parent) = answer.parent else { return Ok(Origin { cut: name, summary }) };
        let above = self.climb(parent, deeper(depth_left)?)?;
        Ok(Origin { cut: if summary.taken.is_some() { name } else { above.cut }, summary: above.summary.with(summary) })
    }

    fn lanes(&self, name: Remote, depth_left: usize) -> Result<&Lanes, Gap> {
        let (start, choice) = self.find(name, |start| &start.choices)?;
        if choice.lanes.get().is_none() {
            // Not within `get_or_init`, where a circle of traces would deadlock.
            let Chosen { part, readings, children } = start.open(choice);
            let lanes = confirm(part, &readings).and_then(|own| {
                children.iter().try_fold(own, |mut all, &child| {
                    let below = self.lanes(child, deeper(depth_left)?)?;
                    let (start, choice) = self.find(child, |start| &start.choices)?;
                    for (lane, &(taken, good_until)) in below.taken.iter().enumerate() {
                        all.add(lane, (taken, self.good_under(part.revision, start.maker_of(choice), good_until)));
                    }
                    let is_alike = below.plans[0] == below.plans[1] && part.takes_from(start.maker_of(choice));
                    Ok(Lanes { plans: if is_alike { all.plans } else { widest(all.plans, below.plans) }, ..all })
                })
            });
            choice.lanes.get_or_init(|| Box::new(lanes));
        }
        choice.lanes.get().expect("it has just been worked out").as_ref().as_ref().map_err(Gap::clone)
    }

    /// Readings that a gateway sent under one revision may be used under another, whose program then says how old they may be.
    fn good_under(&self, revision: Revision, maker: &Part, good_until: Time) -> Time {
        let ages = maker.inputs.iter().zip(&maker.fresh).filter(|_| revision != maker.revision);
        let each = ages.map(|((input, _), &own)| good_until + self.ages.fresh(revision, &input.name) - own);
        each.min().filter(|_| good_until != Time::NEVER).unwrap_or(good_until)
    }

    fn find<'s, T>(
        &'s self,
        name: Remote,
        within: impl Fn(&'s Start<'a>) -> &'s FxHashMap<u64, T>,
    ) -> Result<(&'s Start<'a>, &'s T), Gap> {
        let start = &self.starts[*self.by_boot.get(&(name.controller, name.boot)).ok_or(Gap::Lost)?];
        match within(start).get(&name.number) {
            Some(found) => Ok((start, found)),
            None if self.killed.contains(&name.controller) => Err(Gap::Lost),
            None => Err(falsely(format_args!("{} never traced its number {}", start.name, name.number))),
        }
    }
}

/// Sums up a choice's own readings. Each one from equipment must be in the plant's record.
fn confirm(part: &Part, readings: &[Reading]) -> Result<Lanes, Gap> {
    let mut lanes = Lanes { taken: SmallVec::new(), plans: [(part.revision, part.plan); 2] };
    for Reading { input, at, own } in readings {
        let ((input, series), fresh) = (&part.inputs[*input], part.fresh[*input]);
        if own.is_none() && series.and_then(|series| series.taken_at(*at)).is_none() {
            let (name, device) = (&input.name, &input.device);
            return Err(falsely(format_args!("a gateway sent a {name} reading that {device} did not take at {at}")));
        }
        lanes.add(input.lane.into(), (Some((*at, *at)), *at + fresh));
    }
    Ok(lanes)
}

fn deeper(depth_left: usize) -> Result<usize, Gap> {
    depth_left.checked_sub(1).ok_or_else(|| falsely("the traces go round in a circle"))
}

fn falsely(why: impl fmt::Display) -> Gap {
    Gap::False(why.to_string().into())
}
