//! Prepares the reference for each revision, and shares out the effort between them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use poletop_language::{Diagnostics, Kind, Model, Number, Readings, Relation};
use poletop_plan::Revision;
use poletop_record::{Record, Sample, Saved, Series, Time};
use poletop_reference::Reference;
use rayon::prelude::*;

use crate::ages::Age;
use crate::starts::{Part, Reading};
use crate::tally::{Finding, Tallies};

/// Devices times reference runs. Lakeshore gets about 400 runs, and a grid of 50 devices more than it can use.
/// It counts work and not seconds, so that the verdict does not depend on the machine.
const BUDGET: usize = 35_000_000;
/// A revision is worth preparing only if it gets about this many runs.
const RUNS_FOR_A_REVISION: usize = 32;
/// Prepared together. On a large grid each takes a few hundred megabytes.
const REVISIONS_AT_ONCE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// On a large grid, runs the reference on an even sample of revisions and cuts. On a small one, on all.
    Bounded,
    Everything,
}

pub struct Prepared<'a> {
    pub revision: Revision,
    pub reference: Reference<'a>,
    /// How many reference runs it may spend on cuts.
    pub runs: usize,
    /// The program's inputs.
    pub inputs: Vec<Binding<'a>>,
    /// By state or `hold` output: see [`Program::longest_wait_for_reports`](poletop_language::Program::longest_wait_for_reports).
    pub(crate) waits_for_reports: BTreeMap<&'a str, Duration>,
}

impl Prepared<'_> {
    /// Adds a reading of a cut. The values of equipment come from the plant's record; the traces give only the times.
    pub(crate) fn add(&self, readings: &mut Readings, part: &Part, Reading { input, at, own }: &Reading) {
        let (input, series) = &part.inputs[*input];
        if let Some(values) = own {
            let devices = readings.inputs.entry(input.name.to_string()).or_default();
            return drop(devices.insert(input.device.id.clone(), values.to_vec()));
        }
        let binding = self.inputs.iter().find(|binding| binding.name == &*input.name);
        if let Some((binding, sample)) = binding.zip(series.and_then(|series| series.taken_at(*at))) {
            binding.add(readings, &input.device.id, &sample);
        }
    }

    /// The latest of each device, unless that is too old.
    pub fn readings_at(&self, at: Time) -> Readings {
        let mut readings = Readings::default();
        for input in &self.inputs {
            for (device, series) in &input.devices {
                if let Some(sample) = series.latest(at).filter(|sample| at - sample.at < input.age.fresh) {
                    input.add(&mut readings, device, &sample);
                }
            }
        }
        readings
    }
}

/// An input as the plant recorded it.
pub struct Binding<'a> {
    pub name: &'a str,
    pub is_optional: bool,
    pub is_a_state: bool,
    pub age: Age,
    /// Where the plant has each of the program's value columns. `None` if it lacks one, and so never reports.
    columns: Option<Vec<usize>>,
    pub devices: Vec<(&'a Arc<str>, &'a Series)>,
}

impl Binding<'_> {
    pub fn values(&self, sample: &Sample) -> Option<Vec<Number>> {
        self.columns.as_ref()?.iter().map(|&column| sample.values.get(column).copied()).collect()
    }

    pub fn differ(&self, a: &Sample, b: &Sample) -> bool {
        self.columns.iter().flatten().any(|&column| a.values.get(column) != b.values.get(column))
    }

    pub fn add(&self, readings: &mut Readings, device: &Arc<str>, sample: &Sample) {
        if let Some(values) = self.values(sample) {
            self.insert(readings, device, values);
        }
    }

    pub fn insert(&self, readings: &mut Readings, device: &Arc<str>, values: Vec<Number>) {
        match readings.inputs.get_mut(self.name) {
            Some(devices) => drop(devices.insert(device.clone(), values)),
            None => drop(readings.inputs.insert(self.name.into(), [(device.clone(), values)].into())),
        }
    }
}

/// Of the reference, on the whole grid.
pub fn affordable_runs(record: &Record, effort: Effort) -> usize {
    let inputs = record.plant.readings.values().map(|input| input.devices.len());
    let devices: usize = inputs.chain(record.plant.writes.values().map(BTreeMap::len)).sum();
    if effort == Effort::Bounded { BUDGET / devices.max(1) } else { usize::MAX }
}

/// `wanted` says how many runs it would take to check all of each revision's cuts. Those `needed` are never left out.
pub fn judge_each(
    record: &Record,
    effort: Effort,
    wanted: &BTreeMap<Revision, usize>,
    needed: impl Fn(Revision) -> bool,
    judge: impl Fn(&Prepared) -> Tallies + Sync,
) -> Tallies {
    let runs = affordable_runs(record, effort);
    let sample = thinned(record.revisions.keys().collect(), (runs / RUNS_FOR_A_REVISION).max(2));
    let revisions: Vec<_> = record.revisions.iter().filter(|(it, _)| sample.contains(it) || needed(**it)).collect();
    let wanted = |revision: &Revision| wanted.get(revision).copied().unwrap_or(0);
    let all_wanted: usize = revisions.iter().map(|(revision, _)| wanted(revision)).sum();
    let one = |&(revision, saved): &(&Revision, &Saved)| {
        let share = runs as u128 * wanted(revision) as u128 / all_wanted.max(1) as u128;
        prepare(record, *revision, saved, share as usize, &judge).unwrap_or_else(|why| {
            let mut tallies = Tallies::default();
            let what = format!("revision {revision} was saved, but the reference refuses it:\n{why}");
            tallies.convergence.violated(Time(0), || Finding::new(Time(0), what));
            tallies
        })
    };
    let some = |chunk: &[_]| chunk.par_iter().map(one).reduce(Tallies::default, Tallies::merged);
    revisions.chunks(REVISIONS_AT_ONCE).map(some).fold(Tallies::default(), Tallies::merged)
}

/// At most `most` of the items, evenly spaced, with the first and the last among them.
pub fn thinned<T: Clone>(items: Vec<T>, most: usize) -> Vec<T> {
    if items.len() <= most {
        return items;
    }
    (0..most).map(|kept| items[kept * (items.len() - 1) / (most - 1).max(1)].clone()).collect()
}

pub fn prepare<T>(
    record: &Record,
    revision: Revision,
    saved: &Saved,
    runs: usize,
    judge: &impl Fn(&Prepared) -> T,
) -> Result<T, Diagnostics> {
    let program = poletop_language::check(&saved.program.name, &saved.program.text)?;
    let model = Model::bind(&program, &saved.grid)?;
    let reference = Reference::prepare(&program, &model)?;
    let inputs = program.relations.iter().enumerate().filter(|(_, input)| matches!(input.kind, Kind::Input { .. }));
    let inputs = inputs.filter_map(|(id, input)| {
        let recorded = record.plant.readings.get(&input.name)?;
        let position = |name| recorded.columns.iter().position(|column| column == name);
        let columns = input.columns[1..].iter().map(|column| position(&column.name)).collect();
        let devices = reference.devices(id).filter_map(|device| recorded.devices.get_key_value(device)).collect();
        Some(Binding {
            name: &input.name,
            is_optional: input.kind == Kind::Input { optional: true },
            is_a_state: input.is_state(),
            age: Age::of(&program, input),
            columns,
            devices,
        })
    });
    let wait = |(id, it): (usize, &'_ Relation)| {
        program.longest_wait_for_reports(if it.is_state() { program.commands_of(id)? } else { id })
    };
    let waits_for_reports =
        program.relations.iter().enumerate().filter_map(|it| Some((&*it.1.name, wait(it)?))).collect();
    Ok(judge(&Prepared { revision, inputs: inputs.collect(), waits_for_reports, reference, runs: runs.max(1) }))
}
