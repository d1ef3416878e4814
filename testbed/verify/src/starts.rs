//! What one start of one controller or gateway traced, arranged for looking up by number.

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use poletop_language::Number;
use poletop_plan::{
    Command, Input, Lane, NodeId, Output, OutputKind, PlanName, ProgramName, Revision, SharesName, Snug,
};
use poletop_protocol::report::is_clock;
use poletop_protocol::{Instant, Remote, Trace};
use poletop_record::{Record, Series, Time, Traces};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::ages::Ages;
use crate::cuts::{Gap, Known, Lanes, Origin};

pub struct Start<'a> {
    pub node: NodeId,
    pub name: &'a str,
    pub boot: u64,
    pub parts: Vec<Part<'a>>,
    pub choices: FxHashMap<u64, Choice>,
    pub answers: FxHashMap<u64, Answer>,
    traces: &'a Traces,
}

/// A controller's part, or a gateway's duty. Only a duty has inputs, outputs and servings.
pub struct Part<'a> {
    pub node: NodeId,
    pub plan: PlanName,
    pub revision: Revision,
    /// Each with the plant's record of it.
    pub inputs: Vec<(Input, Option<&'a Series>)>,
    /// What its revision's program allows the readings of each input, and its setpoints.
    pub fresh: Vec<Duration>,
    pub lease: Duration,
    pub outputs: Vec<Output>,
    pub servings: Vec<Serving>,
    /// The names of what its frames have, and of what it takes from below.
    sends: Vec<SharesName>,
    takes: FxHashSet<SharesName>,
}

impl Part<'_> {
    /// Whether its plan computes that part's shares just as that one's own does.
    pub fn takes_from(&self, below: &Part) -> bool {
        below.sends.iter().any(|name| self.takes.contains(name))
    }
}

/// One answer that a gateway obeyed.
pub struct Serving {
    /// The gateway's start, and its place among the traces of that.
    pub order: (u64, usize),
    pub host: NodeId,
    /// The host's, or the gateway's own.
    pub answer: Remote,
    /// When it was obeyed, as the plant saw. If the record lacks that, it is the latest that it can have been.
    pub at: Time,
    pub expires: Time,
    /// Each output's index in the duty, ascending, with its version and command.
    pub outputs: Arc<[(u32, u64, Command)]>,
    pub origin: Known<Origin>,
}

impl Serving {
    /// When the lease of this duty's program began for it. That is no later than when it was obeyed.
    pub fn dated(&self, duty: &Part) -> Time {
        self.expires - duty.lease
    }

    /// Whether it was to last for longer than that lease.
    pub fn outlasts(&self, duty: &Part) -> bool {
        self.dated(duty) > self.at
    }
}

/// A large run has a hundred million, so what one rests on stays encoded until it is [opened](Start::open).
pub struct Choice {
    part: u32,
    /// How many parts had started by then.
    parts_before: u32,
    /// Of its trace.
    offset: usize,
    pub lanes: OnceLock<Box<Result<Lanes, Gap>>>,
}

/// What a choice rests on.
pub struct Chosen<'s, 'a> {
    pub part: &'s Part<'a>,
    pub readings: Vec<Reading>,
    pub children: Vec<Remote>,
}

pub struct Reading {
    /// Its index in the duty.
    pub input: usize,
    pub at: Time,
    /// The values of a state or a clock.
    pub own: Option<Box<[Number]>>,
}

pub struct Answer {
    lane: Lane,
    pub parent: Option<Remote>,
}

impl Answer {
    /// Those whose readings come from its own choice.
    pub fn lanes(&self) -> RangeInclusive<Lane> {
        (if self.parent.is_some() { self.lane } else { 0 })..=self.lane
    }
}

/// The plant has already put its gateways' times on its own clock.
pub fn time(instant: Instant) -> Time {
    Time(instant.0.try_into().unwrap_or(0))
}

impl<'a> Start<'a> {
    /// Whether the input is a schedule, a clock or one of this gateway's states. Only their values are taken from a trace.
    fn keeps(&self, input: &Input, choice: &Choice) -> bool {
        let is_the_state =
            |it: &Output| matches!(it.kind, OutputKind::State(_)) && it.name == input.name && it.device == input.device;
        let parts = &self.parts[..choice.parts_before as usize];
        input.is_scheduled
            || is_clock(&input.name)
            || parts.iter().rev().flat_map(|part| &part.outputs).any(is_the_state)
    }

    pub fn maker_of(&self, choice: &Choice) -> &Part<'a> {
        &self.parts[choice.part as usize]
    }

    pub fn open(&self, choice: &Choice) -> Chosen<'_, 'a> {
        let part = &self.parts[choice.part as usize];
        match self.traces.since(choice.offset).next() {
            Some((_, Trace::Chose { children, .. })) => Chosen { part, readings: Vec::new(), children },
            Some((_, Trace::Read { readings, .. })) => {
                let readings =
                    readings.into_iter().take(part.inputs.len()).enumerate().filter_map(|(input, reading)| {
                        let reading = reading?;
                        let own = reading.own.filter(|_| self.keeps(&part.inputs[input].0, choice));
                        Some(Reading { input, at: time(reading.taken), own: own.map(|own| own[..].into()) })
                    });
                Chosen { part, readings: readings.collect(), children: Vec::new() }
            }
            _ => unreachable!("a choice was read at that offset"),
        }
    }

    /// Only controllers have a `name`. A trace of no known part is dropped, and whatever rests on it is then found false.
    pub fn read(
        record: &'a Record,
        (judged, ages): (&ProgramName, &Ages),
        traces: &'a Traces,
        name: Option<&'a str>,
    ) -> Self {
        let is_a_gateway = name.is_none();
        let (name, parts, choices, answers) = (name.unwrap_or("a gateway"), Vec::new(), <_>::default(), <_>::default());
        let mut start = Start { node: traces.controller, name, boot: traces.boot, parts, choices, answers, traces };
        let (mut numbers, mut served_at) = (FxHashMap::default(), traces.served_at.iter().copied());
        for (place, (offset, trace)) in traces.since(0).enumerate() {
            match trace {
                // A record of one program's claims has the traces of all.
                Trace::Started { program, .. } if is_a_gateway && program != *judged => {}
                Trace::Started { part, plan, revision, inputs, outputs, .. } => {
                    let series = |input: &Input| record.plant.readings.get(&*input.name)?.devices.get(&input.device.id);
                    let fresh = inputs.iter().map(|input| ages.fresh(revision, &input.name)).collect();
                    let inputs = inputs.into_iter().map(|input| (series(&input), input)).map(|(a, b)| (b, a)).collect();
                    numbers.insert(part, start.parts.len());
                    let (node, lease, servings) = (start.node, ages.lease(revision), Vec::new());
                    start.parts.push(Part {
                        node,
                        plan,
                        revision,
                        inputs,
                        fresh,
                        lease,
                        outputs,
                        servings,
                        sends: Vec::new(),
                        takes: FxHashSet::default(),
                    });
                }
                Trace::Named { part, sends, takes } => {
                    let Some(part) = numbers.get(&part).map(|&part| &mut start.parts[part]) else { continue };
                    (part.sends, part.takes) = (sends, takes.into_iter().collect());
                }
                Trace::Read { part, choice, .. } | Trace::Chose { part, choice, .. } => {
                    let Some(&part) = numbers.get(&part) else { continue };
                    let (part, parts_before) = (part as u32, start.parts.len() as u32);
                    start.choices.insert(choice, Choice { part, parts_before, offset, lanes: OnceLock::new() });
                }
                Trace::Claimed { .. } => {}
                Trace::Answered { answer, lane, parent } => drop(start.answers.insert(answer, Answer { lane, parent })),
                Trace::Served { part, host, answer, expires, mut outputs } => {
                    let at = served_at.next().unwrap_or(time(expires));
                    let Some(part) = numbers.get(&part).map(|&part| &mut start.parts[part]) else { continue };
                    outputs.retain(|&(index, ..)| (index as usize) < part.outputs.len());
                    outputs.sort_by_key(|&(index, ..)| index);
                    // Most only renew the one before.
                    let same = part.servings.last().map(|last| &last.outputs).filter(|last| last[..] == outputs);
                    let outputs = same.cloned().unwrap_or_else(|| outputs.into());
                    part.servings.push_snug(Serving {
                        order: (traces.boot, place),
                        host,
                        answer,
                        at,
                        expires: time(expires),
                        outputs,
                        origin: Known::new(),
                    });
                }
            }
        }
        start
    }
}
