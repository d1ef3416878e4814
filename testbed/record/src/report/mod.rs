//! The figures of a run. `docs/reports.md` says what each means.

mod cost;
mod hosts;
mod overrides;
mod reached;
mod reaction;
mod service;
mod summary;

use std::collections::BTreeMap;

pub use cost::{Costs, GatewayBytes, Memory, Spread};
pub use hosts::{FeederHosts, Hosts};
pub use overrides::OverrideTimes;
use poletop_plan::Revision;
use poletop_scenario::{Traffic, cells};
pub use reached::Reached;
pub use reaction::{Apart, Reaction, Reactions, Slowest};
use serde::Serialize;
pub use service::{Offered, Servable};

use crate::{Answer, Customer, Moment, Operation, Peak, Record, Source, Time, Write};

/// Serializes as the report file, and displays as a summary for a person.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub simulated: bool,
    pub seed: u64,
    pub seconds: f64,
    pub controllers: usize,
    pub inverters: usize,
    pub void: bool,
    pub void_reasons: Vec<String>,
    pub reaction_ms: Reactions,
    pub episodes_apart: Apart,
    pub offered: Offered,
    pub servable: Servable,
    pub violations: Promises,
    pub checked: Promises,
    pub controller: Costs,
    pub gateway_bytes_per_s: GatewayBytes,
    pub total_bytes: u64,
    pub total_packets: u64,
    /// Dropped because a pole's link could not carry them.
    pub overflowed_packets: u64,
    /// Answers that came back too old to act on.
    pub late_answers: u64,
    pub failsafe_inverter_s: f64,
    pub over_limit_bus_s: f64,
    pub energy_kwh: f64,
    /// What the inverters would have produced if nothing had held them back, and how much of that they did not.
    pub available_kwh: f64,
    pub energy_lost_kwh: f64,
    pub peak_voltage: Option<Peak>,
    pub worst_customer: Option<Customer>,
    pub writes_per_inverter_s: f64,
    pub plant_lag_p99_ms: f64,
    /// By how much the relay overshot the delays that it was asked for.
    pub relay_lag_p99_ms: f64,
    /// From the plant's start until every device had had a computed setpoint; `None` if that never came.
    pub startup_s: Option<f64>,
    pub changes: Vec<Change>,
    pub overrides: Vec<OverrideTimes>,
    pub memory: Vec<Memory>,
    /// The highest voltage and the total power through the run, in moments that each last `moment_s`.
    pub moment_s: f64,
    pub course: Vec<Moment>,
}

/// A count for each check.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Promises {
    pub convergence: u64,
    pub stale: u64,
    pub mixed_revision: u64,
    pub phantom: u64,
    pub lost_save: u64,
    pub order: u64,
    pub duplicate: u64,
    pub reversal: u64,
    pub in_force: u64,
    pub omission: u64,
    pub overrides: u64,
    #[serde(default)]
    pub schedules: u64,
    pub bystanders: u64,
}

impl Promises {
    pub fn named(&self) -> [(&'static str, u64); 13] {
        [
            ("convergence", self.convergence),
            ("stale", self.stale),
            ("mixed_revision", self.mixed_revision),
            ("phantom", self.phantom),
            ("lost_save", self.lost_save),
            ("order", self.order),
            ("duplicate", self.duplicate),
            ("reversal", self.reversal),
            ("in_force", self.in_force),
            ("omission", self.omission),
            ("overrides", self.overrides),
            ("schedules", self.schedules),
            ("bystanders", self.bystanders),
        ]
    }

    pub fn total(&self) -> u64 {
        self.named().iter().map(|(_, count)| count).sum()
    }
}

/// One request of an operator. Its times count from when it was sent.
#[derive(Clone, Debug, Serialize)]
pub struct Change {
    /// From second 0.
    pub at_s: f64,
    #[serde(rename = "do")]
    pub verb: String,
    pub what: String,
    pub outcome: &'static str,
    pub answered_ms: f64,
    /// Until the last device that got a setpoint of its revision, or of a later one that it may have been planned with,
    /// first did; `None` if none did.
    pub in_force_ms: Option<f64>,
    /// Unlike the others, it counts from the answer. It is `None` until [`Report::note_times_in_force`].
    pub reachable_ms: Option<Reached>,
}

impl Report {
    pub fn new(record: &Record, violations: Promises, checked: Promises) -> Report {
        Report::with_hosts(record, violations, checked, &Hosts::default())
    }

    pub fn with_hosts(record: &Record, violations: Promises, checked: Promises, hosts: &Hosts) -> Report {
        let (run, totals) = (&record.run, &record.plant.totals);
        let seconds = (run.end - run.zero).as_secs_f64();
        let grid = record.revisions.values().next().map(|saved| saved.grid.clone()).unwrap_or_default();
        let inverters = cells(&grid, "inverter", ["id"]).len();
        let writes = all_writes(record).flatten().filter(|write| write.at >= run.zero && write.source != Source::Lapse);
        let traffic = run.usage.values().map(|usage| &usage.traffic).chain(record.plant.field.forwarded.values());
        let traffic = traffic.fold(Traffic::default(), |sum, traffic| sum + *traffic);
        let (reaction_ms, episodes_apart) = reaction::reactions(record, &grid, hosts);
        let void_reasons = void_reasons(record, violations, checked);
        Report {
            simulated: run.simulated,
            seed: run.seed,
            seconds,
            controllers: run.roster.0.len(),
            inverters,
            void: !void_reasons.is_empty(),
            void_reasons,
            reaction_ms,
            episodes_apart,
            offered: Offered::of(record),
            servable: Servable::of(record),
            violations,
            checked,
            controller: Costs::of(run, &record.plant.field),
            gateway_bytes_per_s: GatewayBytes::of(&record.plant.field),
            total_bytes: traffic.bytes_out,
            total_packets: traffic.packets_out,
            overflowed_packets: traffic.overflowed,
            late_answers: run.usage.values().map(|usage| usage.late_answers).sum(),
            failsafe_inverter_s: totals.failsafe_inverter_s,
            over_limit_bus_s: totals.over_limit_bus_s,
            energy_kwh: totals.energy_kwh,
            available_kwh: totals.quality.available_kwh,
            energy_lost_kwh: (totals.quality.available_kwh - totals.energy_kwh).max(0.0),
            peak_voltage: totals.quality.peak.clone(),
            worst_customer: totals.quality.worst_customer.clone(),
            writes_per_inverter_s: rate(writes.count() as f64, inverters as f64 * seconds),
            plant_lag_p99_ms: totals.lag.p99_ms(),
            relay_lag_p99_ms: run.relay_lag.p99_ms(),
            startup_s: startup(record).map(Time::seconds),
            changes: changes(record),
            overrides: OverrideTimes::all(record),
            memory: Memory::over_time(run),
            moment_s: totals.quality.moment_s,
            course: totals.quality.course.clone(),
        }
    }

    /// The energy lost, as a percentage of what was available.
    pub fn lost_percent(&self) -> f64 {
        100.0 * rate(self.energy_lost_kwh, self.available_kwh)
    }
}

fn rate(amount: f64, per: f64) -> f64 {
    if per > 0.0 { amount / per } else { 0.0 }
}

fn milliseconds(from: Time, to: Time) -> f64 {
    (to - from).as_micros() as f64 / 1000.0
}

fn all_writes(record: &Record) -> impl Iterator<Item = &Vec<Write>> {
    record.plant.writes.values().flat_map(BTreeMap::values)
}

fn startup(record: &Record) -> Option<Time> {
    let is_computed = |write: &&Write| write.source == Source::Rule;
    let firsts = all_writes(record).filter_map(|writes| Some(writes.iter().find(is_computed)?.at));
    // A program whose outputs all hold may have had nothing to write by then.
    let last = firsts.filter(|at| *at <= record.run.zero).max().unwrap_or(record.run.zero);
    record.run.all_controlled.then_some(last)
}

fn void_reasons(record: &Record, violations: Promises, checked: Promises) -> Vec<String> {
    let mut reasons = record.run.errors.clone();
    if violations.total() > 0 {
        reasons.push("a promise was broken".to_owned());
    }
    let mut requests = record.operator.iter().chain(record.run.overrides.iter().map(|it| &it.operation));
    if let Some(Operation { verb, what, .. }) = requests.find(|it| it.answer == Answer::Refused) {
        reasons.push(format!("`{verb} {what}` was refused, so the scenario was not played as it is written"));
    }
    if record.run.ends_frozen && checked.convergence == 0 {
        reasons.push("its readings were frozen, but no lull came in which convergence could be checked".to_owned());
    }
    let lag = record.plant.totals.lag.p99_ms();
    if record.plant.totals.lag.is_too_long() {
        reasons.push(format!("the plant itself ran {lag} ms late at p99, so the machine was too busy for these times"));
    }
    reasons
}

fn changes(record: &Record) -> Vec<Change> {
    let mut in_force: BTreeMap<Revision, Time> = BTreeMap::new();
    for writes in all_writes(record) {
        for same_revision in writes.chunk_by(|a, b| a.revision == b.revision) {
            if let Some(first) = same_revision.first() {
                let last = in_force.entry(first.revision).or_default();
                *last = first.at.max(*last);
            }
        }
    }
    // Facts that wait together are planned together, under the last one's revision.
    let saved =
        |it| if let &Operation { answer: Answer::Saved(revision), .. } = it { Some((revision, it)) } else { None };
    let saved: BTreeMap<Revision, &Operation> = record.operator.iter().filter_map(saved).collect();
    let in_force = |revision: Revision, answered: Time| {
        saved.range(revision..).take_while(|(_, later)| later.sent <= answered).find_map(|(it, _)| in_force.get(it))
    };
    let changes = record.operator.iter().map(|operation| Change {
        at_s: operation.sent.seconds() - record.run.zero.seconds(),
        verb: operation.verb.clone(),
        what: operation.what.clone(),
        outcome: operation.answer.word(),
        answered_ms: milliseconds(operation.sent, operation.answered),
        reachable_ms: None,
        in_force_ms: match operation.answer {
            Answer::Saved(revision) => {
                in_force(revision, operation.answered).map(|at| milliseconds(operation.sent, *at))
            }
            _ => None,
        },
    });
    changes.collect()
}

/// The least of the sorted values that this many in a hundred do not exceed.
fn percentile(sorted: &[f64], percent: usize) -> Option<f64> {
    sorted.get((sorted.len() * percent).div_ceil(100).checked_sub(1)?).copied()
}
