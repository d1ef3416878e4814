//! What the reference gives each output or state through a run.
//!
//! It need only be run when an input changes, but on a large grid that is thousands of times a second. So it is run at steps, and then
//! between any two that differ, by halving, until the very reading is found or the budget is spent. One run serves every scope, each at a time
//! of its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use poletop_language::{Number, Readings, Role};
use poletop_record::{Record, Spans, Time};
use poletop_reference::{Command, Override, Run, Source};
use poletop_verify::Prepared;
use rayon::prelude::*;

use crate::inputs::{Input, Known, Memory};
use crate::periods::{Period, Service};

/// No device is sampled more often, so no reading can come and go between two steps.
const STEP: Duration = Duration::from_millis(200);

/// What an output should have.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Owed {
    /// The two differ only while some reading may rightly be lacking.
    Between { least: Number, most: Number, is_failsafe: bool },
    /// It is declared `hold`, and has no command.
    Nothing,
    /// It hangs on whether a reading is lacking.
    Unsure,
}

pub struct Turn<'a, T> {
    pub at: Time,
    pub given: T,
    /// The scope whose input changed; `None` if it was the program, a fact or an override that did.
    pub scope: Option<usize>,
    /// When the device's gateway was out of service.
    pub out: &'a Spans,
}

pub struct Courses<'a, T> {
    /// By output or state, and device; in order of time.
    pub turns: BTreeMap<(String, String), Vec<Turn<'a, T>>>,
    /// The most by which any turn may be dated too early.
    pub resolution: Duration,
}

/// What a state is told.
#[derive(Clone, Debug, PartialEq)]
pub enum Told {
    /// A timer's atom holds, and this is its length.
    Count(Number),
    Reset,
    Jump(Vec<Number>),
    /// A state moves by a rate or stands still.
    Drift,
    /// A timer's atom hangs on whether a reading is lacking.
    Unsure,
}

impl<'a> Courses<'a, Owed> {
    pub fn of_outputs(record: &'a Record, periods: &[Period<'a>], memory: &Memory, runs_a_second: f64) -> Self {
        let ports = |prepared: &Prepared| {
            let relations = prepared.reference.program().relations.iter().enumerate();
            relations.filter(|(_, it)| it.has_setpoints()).map(|(output, _)| (output, output)).collect()
        };
        let owed = |runs: [&Run; 2], name: &str, device: &str, _: &Prepared| {
            let given = runs.map(|run| match (run.setpoint(name, device), run.command(name, device)) {
                (Some(setpoint), _) => Some((setpoint.value, setpoint.source == Source::Failsafe)),
                (None, Some(Command::Set(value) | Command::Numbered(value, _))) => Some((value, false)),
                (None, _) => None,
            });
            match given {
                [Some((one, is_failsafe)), Some((other, is_too))] if is_failsafe == is_too => {
                    Owed::Between { least: one.min(other), most: one.max(other), is_failsafe }
                }
                [None, None] => Owed::Nothing,
                _ => Owed::Unsure,
            }
        };
        Courses::of(record, periods, memory, runs_a_second, ports, owed)
    }
}

impl<'a> Courses<'a, Told> {
    pub fn of_states(
        record: &'a Record,
        periods: &[Period<'a>],
        memory: &Memory,
        runs_a_second: f64,
        is_wanted: impl Fn(Role) -> bool + Sync,
    ) -> Self {
        let ports = |prepared: &Prepared| {
            let program = prepared.reference.program();
            let states = (0..program.relations.len()).filter(|&it| is_wanted(program.relations[it].role));
            states.filter_map(|state| Some((state, program.commands_of(state)?))).collect()
        };
        let told = |runs: [&Run; 2], name: &str, device: &str, prepared: &Prepared| {
            let program = prepared.reference.program();
            let timer = program.relation_named(name).map(|it| &program.relations[it]).filter(|it| it.is_timer());
            let [one, other] = runs.map(|run| run.command(name, device));
            match (timer.and_then(|timer| timer.columns[1].range), one.filter(|one| Some(one) == other.as_ref())) {
                (Some(range), Some(Command::Rate(_))) => Told::Count(range.high),
                (Some(_), Some(Command::Next(_) | Command::Hold)) => Told::Reset,
                (Some(_), _) => Told::Unsure,
                (None, Some(Command::Next(row))) => Told::Jump(row),
                (None, _) => Told::Drift,
            }
        };
        let has_any = |period: &Period| {
            let program = poletop_language::check(&period.saved.program.name, &period.saved.program.text);
            program.is_ok_and(|program| program.relations.iter().any(|it| is_wanted(it.role)))
        };
        let periods = if periods.iter().unique_by(|it| &it.saved.program.text).any(has_any) { periods } else { &[] };
        Courses::of(record, periods, memory, runs_a_second, ports, told)
    }
}

impl<'a, T: Clone + PartialEq + Send + Sync> Courses<'a, T> {
    /// `ports` gives the relations to follow, each with the one that has its candidates. `read` has the run with every reading that
    /// may be known, and that with only the sure ones.
    fn of(
        record: &'a Record,
        periods: &[Period<'a>],
        memory: &Memory,
        runs_a_second: f64,
        ports: impl Fn(&Prepared) -> Vec<(usize, usize)>,
        read: impl Fn([&Run; 2], &str, &str, &Prepared) -> T + Sync,
    ) -> Self {
        let mut courses = Courses { turns: BTreeMap::new(), resolution: Duration::ZERO };
        for period in periods {
            let follow = |prepared: &Prepared| {
                let mut scopes = Scope::all(record, period, memory, prepared, &ports(prepared));
                let overrides = poletop_verify::overrides_at(record, period.from, period.revision);
                let mut runs_left = (runs_a_second * (period.until - period.from).as_secs_f64()) as usize;
                let mut wanted = Vec::from_iter(scopes.iter().map(Scope::steps));
                while let Some(runs @ 1..) = wanted.iter().map(Vec::len).max() {
                    probe(&mut scopes, &wanted, prepared, &overrides, &read);
                    runs_left = runs_left.saturating_sub(runs);
                    wanted = scopes.iter().map(|scope| scope.halves(runs_left)).collect();
                }
                let resolution = scopes.iter().flat_map(Scope::gaps).map(|(width, _)| width).max();
                (Vec::from_iter(scopes.iter().flat_map(Scope::turns)), resolution.unwrap_or_default())
            };
            let Ok((found, resolution)) = poletop_verify::prepare(record, period.revision, period.saved, 0, &follow)
            else {
                continue;
            };
            courses.resolution = courses.resolution.max(resolution);
            for (port, turns) in found {
                courses.turns.entry(port).or_default().extend(turns);
            }
        }
        courses
    }
}

struct Scope<'p, 'a, T> {
    number: usize,
    inputs: Vec<Input<'p>>,
    /// Each with its name, its device, and when that was out of service.
    ports: Vec<(&'p str, &'p str, &'a Spans)>,
    /// The start of the period, and then each time at which an input changes.
    times: Vec<Time>,
    /// By a place in `times`: what each port is given.
    probes: BTreeMap<usize, Arc<[T]>>,
}

impl<'p, 'a: 'p, T: Clone + PartialEq + Send + Sync> Scope<'p, 'a, T> {
    fn all(
        record: &'a Record,
        period: &Period<'a>,
        memory: &'p Memory,
        prepared: &'p Prepared,
        ports: &[(usize, usize)],
    ) -> Vec<Self> {
        let (reference, service, mut scopes) = (&prepared.reference, Service::during(record, period), BTreeMap::new());
        let program = reference.program();
        for &(port, candidates) in ports {
            for device in reference.devices(port) {
                let Some(number) = reference.scope(&program.relations[candidates].name, device) else { continue };
                let new = || Scope {
                    number,
                    inputs: Vec::new(),
                    ports: Vec::new(),
                    times: Vec::new(),
                    probes: BTreeMap::new(),
                };
                scopes.entry(number).or_insert_with(new).ports.push((
                    &*program.relations[port].name,
                    device,
                    service.out(program, port, device),
                ));
            }
        }
        for binding in &prepared.inputs {
            let Some(input) = program.relation_named(binding.name) else { continue };
            for &(device, series) in &binding.devices {
                if let Some(scope) = reference.scope(binding.name, device).and_then(|scope| scopes.get_mut(&scope)) {
                    let (role, out) = (program.relations[input].role, service.out(program, input, device));
                    scope.inputs.push(Input::new(binding, role, (device, series), memory, out));
                }
            }
        }
        let mut scopes = Vec::from_iter(scopes.into_values());
        scopes.par_iter_mut().for_each(|scope| {
            let turns = scope.inputs.iter().flat_map(|input| input.turns(period.from, period.until));
            scope.times = turns.chain([period.from]).sorted_unstable().dedup().collect();
        });
        scopes
    }

    /// The start, and the last change in each step.
    fn steps(&self) -> Vec<usize> {
        let step_of = |place: usize| self.times.get(place).map(|&at| (at - Time(0)).as_micros() / STEP.as_micros());
        (0..self.times.len()).filter(|&place| place == 0 || step_of(place) != step_of(place + 1)).collect()
    }

    /// Wherever two probes differ and there is more than one change between them: how far apart those are, and the middle one.
    fn gaps(&self) -> impl Iterator<Item = (Duration, usize)> {
        let pairs = self.probes.iter().tuple_windows();
        let unsettled = pairs.filter(|((first, was), (last, is))| **last > **first + 1 && was != is);
        unsettled.map(|((&first, _), (&last, _))| (self.times[last] - self.times[first + 1], (first + last) / 2))
    }

    /// Of the widest gaps.
    fn halves(&self, most: usize) -> Vec<usize> {
        self.gaps().k_largest(most.min(self.probes.len())).map(|(_, middle)| middle).collect()
    }

    /// Each is dated at the first change that can have caused it.
    fn turns(&self) -> impl Iterator<Item = ((String, String), Vec<Turn<'a, T>>)> {
        let probes = Vec::from_iter(&self.probes);
        self.ports.iter().enumerate().map(move |(port, &(name, device, out))| {
            let first = Turn { at: self.times[0], given: probes[0].1[port].clone(), scope: None, out };
            let changes = probes.array_windows().filter(|[(_, was), (_, is)]| was[port] != is[port]);
            let later = changes.map(|[(before, _), (_, is)]| Turn {
                at: self.times[**before + 1],
                given: is[port].clone(),
                scope: Some(self.number),
                out,
            });
            ((name.to_owned(), device.to_owned()), [first].into_iter().chain(later).collect())
        })
    }
}

/// Runs the reference at the `wanted` places of each scope.
fn probe<T: Send + Sync>(
    scopes: &mut [Scope<T>],
    wanted: &[Vec<usize>],
    prepared: &Prepared,
    overrides: &[Override],
    read: &(impl Fn([&Run; 2], &str, &str, &Prepared) -> T + Sync),
) {
    let run = |turn: usize| {
        let places = wanted.iter().enumerate().filter_map(|(scope, places)| Some((scope, *places.get(turn)?)));
        let (mut all, mut doubted) = (Readings::default(), Vec::new());
        for (scope, place) in places.clone() {
            for input in &scopes[scope].inputs {
                let known = input.at(scopes[scope].times[place]);
                doubted.extend(matches!(known, Known::Perhaps(_)).then_some(input));
                if let Known::Sure(values) | Known::Perhaps(values) = known {
                    input.binding.insert(&mut all, input.device, values);
                }
            }
        }
        let evaluate = |readings: &Readings| prepared.reference.evaluate(readings).under(overrides.to_vec());
        let with_all = evaluate(&all);
        for input in &doubted {
            all.inputs.get_mut(input.binding.name).and_then(|devices| devices.remove(input.device));
        }
        let with_sure = (!doubted.is_empty()).then(|| evaluate(&all));
        let runs = [&with_all, with_sure.as_ref().unwrap_or(&with_all)];
        let given = |scope: usize| {
            Arc::from_iter(scopes[scope].ports.iter().map(|(name, device, _)| read(runs, name, device, prepared)))
        };
        Vec::from_iter(places.map(|(scope, place)| (scope, place, given(scope))))
    };
    let found: Vec<_> =
        (0..wanted.iter().map(Vec::len).max().unwrap_or(0)).into_par_iter().flat_map_iter(run).collect();
    for (scope, place, given) in found {
        scopes[scope].probes.insert(place, given);
    }
}
