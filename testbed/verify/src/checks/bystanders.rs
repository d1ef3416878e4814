//! A device that could be served, and that needs nothing that has failed, does not stay in fail-safe.
//!
//! A case is a spell in which a leased output is in fail-safe after second 0, or has had no setpoint yet. It fails if [`LONGEST`] of
//! it has no cause. Spells that follow each other more closely than that count as one. Only the scenario and the reference decide
//! what is a cause, so the check needs no traces:
//!
//! - the device's gateway is [in trouble](crate::troubles);
//! - the reference gives the fail-safe, on the latest readings or without those that may be missing. So a gateway in trouble is no cause
//!   if all that the rules need of it is `optional`;
//! - the device's scope spans several areas, and controllers are out in two;
//! - a deploy is spreading, or any save that the keepers may have failed to finish.
//!
//! A case is unchecked if the reference could not be afforded for all of its times. All are if the plant itself ran late, since it
//! has the gateways. Such a run is void in any case.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

use itertools::Itertools;
use poletop_language::{Gateways, Readings, Role};
use poletop_plan::Revision;
use poletop_record::{Record, Source, Spans, Time};
use poletop_scenario::cells;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::convergence::{WITHIN, saved_as};
use super::omission::steady_sample;
use crate::cuts::Cuts;
use crate::history::History;
use crate::reach::Span;
use crate::revisions::Prepared;
use crate::tally::{Finding, Tally};
use crate::troubles::Troubles;

/// A cause lasts for [`WITHIN`] after its end, so with this a device has the 5 s that promise 1 gives it.
pub const LONGEST: Duration = Duration::from_secs(2);
/// Between two runs of the reference.
const STEP: Duration = Duration::from_millis(500);

pub struct Bystanders<'a> {
    record: &'a Record,
    troubles: Troubles<'a>,
    /// By table and device: every gateway that a deploy has given it.
    gateways: FxHashMap<String, FxHashMap<&'a str, BTreeSet<String>>>,
    /// Each revision, from when it may have been in force anywhere until it must have been replaced.
    revisions: Vec<(Revision, Span)>,
    spells: u64,
    suspects: Vec<Suspect<'a>>,
    /// The times at which the reference is run, each with the suspects that it is asked about.
    probes: BTreeMap<Time, Vec<usize>>,
    /// Each suspect, with a time at which the reference has found a cause.
    found: Mutex<BTreeSet<(usize, Time)>>,
}

/// An output that is in fail-safe for too long, unless the reference finds a cause.
struct Suspect<'a> {
    output: String,
    device: &'a str,
    stretches: Vec<Span>,
}

impl<'a> Bystanders<'a> {
    /// It may run the reference about so many times.
    pub fn new(Cuts { record, ages, .. }: &Cuts<'a>, runs: usize) -> Self {
        let (mut gateways, mut leased) = (FxHashMap::<_, FxHashMap<_, BTreeSet<_>>>::default(), BTreeSet::new());
        let deploys = record.operator.iter().filter(|it| it.verb == "deploy");
        for saved in deploys.filter_map(|it| record.revisions.get(&saved_as(record, it)?)) {
            let Ok(program) = poletop_language::check(&saved.program.name, &saved.program.text) else { continue };
            let (named, table_of) = (Gateways::of(&saved.grid), |id: usize| &program.relations[id].name);
            for table in program.relations.iter().filter_map(|it| it.device_table()).unique().map(table_of) {
                let devices = gateways.entry(table.clone()).or_default();
                for [id] in cells(&saved.grid, table, ["id"]) {
                    devices.entry(id).or_default().insert(named.name(table, id));
                }
            }
            let outputs = program.relations.iter().filter(|it| it.has_setpoints() && it.role != Role::Hold);
            leased.extend(outputs.filter_map(|it| Some((it.name.clone(), table_of(it.device_table()?).clone()))));
        }
        let troubles = Troubles::new(record);
        let (mut spells, mut suspects) = (0, Vec::new());
        for (output, table) in leased {
            for (&device, its) in gateways[&table].iter().sorted() {
                let mut stretches = in_failsafe(record, &History::of(record, &output, device));
                spells += stretches.len() as u64;
                if first_too_long(&stretches).is_some() {
                    stretches = troubles.of_gateways(its).with(&troubles.saves).outside(&stretches);
                }
                suspects.extend(first_too_long(&stretches).map(|_| Suspect {
                    output: output.clone(),
                    device,
                    stretches,
                }));
            }
        }
        let mut probes = BTreeMap::<_, Vec<_>>::new();
        for (place, suspect) in suspects.iter().enumerate() {
            suspect.times().for_each(|at| probes.entry(at).or_default().push(place));
        }
        let (probes, revisions) = (probes.into_iter().take(runs / 2).collect(), troubles.revisions(ages));
        Bystanders { record, troubles, gateways, revisions, spells, suspects, probes, found: Mutex::default() }
    }

    fn probes_under(&self, revision: Revision) -> impl Iterator<Item = (&Time, &Vec<usize>)> {
        let spans = self.revisions.iter().filter(move |(it, _)| *it == revision);
        spans.flat_map(|&(_, (from, until))| self.probes.range(from..=until))
    }

    pub fn needs(&self, revision: Revision) -> bool {
        self.probes_under(revision).next().is_some()
    }

    /// Call it for each revision that it [needs](Bystanders::needs).
    pub fn note(&self, prepared: &Prepared) {
        let probes = Vec::from_iter(self.probes_under(prepared.revision));
        let wide = if probes.is_empty() { return } else { self.wide_scopes(prepared) };
        probes.par_iter().for_each(|&(&at, suspects)| {
            let readings = [prepared.readings_at(at), self.sure_readings(prepared, at)];
            let runs = readings.each_ref().map(|readings| prepared.reference.evaluate(readings));
            let has_a_cause = |Suspect { output, device, .. }: &Suspect| {
                let is_wide = || prepared.reference.scope(output, device).is_some_and(|scope| wide.contains(&scope));
                runs.iter().any(|run| {
                    run.setpoint(output, device).is_none_or(|it| it.source != poletop_reference::Source::Rule)
                }) || is_under_way(&self.troubles.in_two_areas, at) && is_wide()
            };
            let found = suspects.iter().filter(|&&place| has_a_cause(&self.suspects[place]));
            let found = Vec::from_iter(found.map(|&place| (place, at)));
            self.found.lock().expect("no holder panics").extend(found);
        });
    }

    fn gateways_of(&self, prepared: &Prepared, relation: &str, device: &str) -> Option<&BTreeSet<String>> {
        let program = prepared.reference.program();
        let table = program.relations[program.relation_named(relation)?].device_table()?;
        self.gateways.get(&program.relations[table].name)?.get(device)
    }

    /// Those with devices in several areas, which may be computed in any.
    fn wide_scopes(&self, prepared: &Prepared) -> FxHashSet<usize> {
        let (reference, mut areas) = (&prepared.reference, FxHashSet::default());
        let ports = reference.program().relations.iter().enumerate();
        for (id, port) in ports.filter(|(_, it)| it.kind.is_input() || it.has_setpoints()) {
            for device in reference.devices(id) {
                let gateways = self.gateways_of(prepared, &port.name, device).into_iter().flatten();
                let its = gateways.flat_map(|gateway| self.troubles.areas_of(gateway));
                areas.extend(its.filter_map(|area| Some((reference.scope(&port.name, device)?, area))));
            }
        }
        areas.into_iter().map(|(scope, _)| scope).duplicates().collect()
    }

    /// Those that no gap in their samples, and no trouble of their gateways, can have made missing in the last step.
    fn sure_readings(&self, prepared: &Prepared, at: Time) -> Readings {
        let mut readings = Readings::default();
        for input in &prepared.inputs {
            for &(device, series) in &input.devices {
                let mut gateways = self.gateways_of(prepared, input.name, device).into_iter().flatten();
                if !gateways.any(|gateway| self.troubles.of(gateway).any(|spans| is_under_way(spans, at)))
                    && let Some(sample) = steady_sample((series, input.age), &[], (at - STEP, at), at)
                {
                    input.add(&mut readings, device, &sample);
                }
            }
        }
        readings
    }

    pub fn check(self, tally: &mut Tally) {
        if self.record.plant.totals.lag.is_too_long() {
            return tally.unchecked += self.spells;
        }
        let found = self.found.into_inner().expect("no holder panics");
        tally.checked += self.spells;
        for (place, suspect) in self.suspects.iter().enumerate() {
            let is_probed = |at: &Time| self.probes.contains_key(at);
            let causes = suspect.times().filter(|at| !is_probed(at) || found.contains(&(place, *at)));
            let causes = Spans::from_iter(causes.map(|at| (at - STEP, at + WITHIN)));
            if let Some((from, until, total)) = first_too_long(&causes.outside(&suspect.stretches)) {
                let mut writes = History::of(self.record, &suspect.output, suspect.device).until(from).iter();
                let since = writes
                    .rposition(|it| it.source == Source::Rule)
                    .map_or("had never had a setpoint", |_| "was in fail-safe");
                let what = format!(
                    "{since} for {total:.3?} until {until}, though it could be served and needed nothing that had failed"
                );
                tally.violated(from, || Finding::new(from, what).about(&suspect.output, suspect.device));
            } else if !suspect.times().all(|at| is_probed(&at)) {
                (tally.checked, tally.unchecked) = (tally.checked - 1, tally.unchecked + 1);
            }
        }
    }
}

impl Suspect<'_> {
    /// Each at which a cause would bear on it, in order.
    fn times(&self) -> impl Iterator<Item = Time> {
        let step = Time::from(STEP).0;
        let steps = self.stretches.iter().map(move |&(from, until)| ((from - WITHIN).0 / step, until.0 / step));
        let steps = steps.coalesce(|one, next| if next.0 <= one.1 { Ok((one.0, next.1)) } else { Err((one, next)) });
        steps.flat_map(|(first, last)| first..=last).map(move |count| Time(count * step))
    }
}

/// Whether one of these troubles, without the time that it allows for recovering, met the step that ends at this time.
fn is_under_way(troubles: &Spans, at: Time) -> bool {
    troubles.iter().any(|(from, until)| from <= at && at - STEP <= until - WITHIN)
}

/// From second 0. In one machine's share of a run, a device with no writes may be another's.
fn in_failsafe(record: &Record, history: &History) -> Vec<Span> {
    if record.run.share.is_some() && history.writes.is_empty() {
        return Vec::new();
    }
    poletop_record::in_failsafe(history.writes, (record.run.zero, record.run.end))
}

/// The first run of stretches that lie close together and add up to [`LONGEST`]: its start, its end and its sum.
fn first_too_long(stretches: &[Span]) -> Option<(Time, Time, Duration)> {
    let mut runs = stretches
        .chunk_by(|one, next| next.0 - one.1 < LONGEST)
        .map(|run| (run[0].0, run[run.len() - 1].1, run.iter().map(|&(from, until)| until - from).sum::<Duration>()));
    runs.find(|&(.., total)| total >= LONGEST)
}
