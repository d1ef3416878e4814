//! What a plant, or one shard of it, saw.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use poletop_language::Number;
pub use poletop_plan::write::Source;
use poletop_plan::{NodeId, Revision};
use poletop_scenario::{Burst, Conditions, Traffic};
use serde::{Deserialize, Serialize};

use crate::{Fault, Obedience, Quality, Series, Spans, Time, Traces};

/// A gateway that is back in reach is still out of service for this long.
pub const GRACE: Duration = Duration::from_secs(2);

/// By device id.
pub type ByDevice<T> = BTreeMap<Arc<str>, T>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlantRecord {
    /// By input name: each sample that reached a gateway, and its states and clocks at those times.
    pub readings: BTreeMap<String, InputRecord>,
    /// By output name, in order of time. A device's last write is what it holds at the end, as in `final.csv`.
    pub writes: BTreeMap<String, ByDevice<Vec<Write>>>,
    /// What gateways had in force for each state, and each output that is declared `hold`.
    pub commands: Vec<CommandSpell>,
    /// The `hold` commands that gateways withheld, each for as long as the keepers had an alarm for it.
    pub commands_in_doubt: Vec<CommandSpell>,
    pub obedience: Obedience,
    pub field: FieldRecord,
    /// Those of gateways, in order of time. On disk they are with the controllers'.
    pub faults: Vec<Fault>,
    /// The gateways' own, with their times turned into the plant's. On disk they too are with the controllers'.
    pub traces: Vec<Traces>,
    pub episodes: Vec<Episode>,
    pub offers: Vec<Offer>,
    /// When readings, states and calendars stood still.
    pub frozen: Spans,
    pub totals: Totals,
}

/// A line of `final.csv`: an output or a column of a state, a device, a value and its source.
pub type CommandLine = (String, String, Option<Number>, String);

/// A command, and when it was in force.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommandSpell {
    pub line: CommandLine,
    pub from: Time,
    /// It is [`Time::NEVER`] for one that was in force at the end.
    pub until: Time,
}

/// The links between gateways and controllers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FieldRecord {
    /// The worst conditions on any of them, from each of these times on.
    pub links: Vec<(Time, Conditions)>,
    /// The long runs of packets that they lost.
    #[serde(default)]
    pub bursts: Vec<Burst>,
    /// The long runs of packets that a node lost on all of them together.
    #[serde(default)]
    pub silences: Vec<Burst>,
    /// By gateway: the controller that it is wired to, or that is alone in its area. Most have no entry.
    #[serde(default)]
    pub only_controller: BTreeMap<String, String>,
    /// By gateway: each area that a grid model puts it in.
    #[serde(default)]
    pub areas: BTreeMap<String, Vec<Arc<str>>>,
    /// Whether the devices cannot be read back.
    #[serde(default)]
    pub is_write_only: bool,
    /// By controller, from second 0.
    pub traffic: BTreeMap<String, Traffic>,
    /// By controller: packets in and out, for each second since the plant started.
    pub packets_by_second: BTreeMap<String, Vec<u32>>,
    /// By controller, from second 0: what its link to other controllers carried for gateways that are wired.
    #[serde(default)]
    pub forwarded: BTreeMap<String, Traffic>,
    /// By gateway: bytes a second, in plus out, from second 0 until the readings are frozen for good.
    #[serde(default)]
    pub gateways: BTreeMap<String, f64>,
    /// By gateway, in order: when not even a perfect system could have served it. Most have no entry.
    #[serde(default)]
    pub out_of_service: BTreeMap<String, Spans>,
}

impl FieldRecord {
    fn merge(&mut self, other: FieldRecord) {
        let all = [&self.links, &other.links];
        let at = |time: Time| all.map(|links| links.iter().rfind(|(since, _)| *since <= time).map(|(_, it)| *it));
        let times: BTreeSet<Time> = all.into_iter().flatten().map(|(since, _)| *since).collect();
        let worst = |time| Some((time, at(time).into_iter().flatten().reduce(Conditions::worst)?));
        self.links = times.into_iter().filter_map(worst).collect();
        self.bursts.extend(other.bursts);
        self.silences.extend(other.silences);
        self.only_controller.extend(other.only_controller);
        self.areas.extend(other.areas);
        self.is_write_only |= other.is_write_only;
        self.forwarded.extend(other.forwarded);
        self.gateways.extend(other.gateways);
        self.out_of_service.extend(other.out_of_service);
        self.add_counts(other.traffic, other.packets_by_second, |name| name);
    }

    /// Counts each controller's traffic as that of the node which stands in for it.
    pub fn credit(&mut self, stand_in: impl Fn(String) -> String) {
        let (traffic, packets) = (std::mem::take(&mut self.traffic), std::mem::take(&mut self.packets_by_second));
        self.add_counts(traffic, packets, stand_in);
    }

    fn add_counts(
        &mut self,
        traffic: BTreeMap<String, Traffic>,
        packets: BTreeMap<String, Vec<u32>>,
        owner: impl Fn(String) -> String,
    ) {
        for (name, theirs) in traffic {
            let ours = self.traffic.entry(owner(name)).or_default();
            *ours = *ours + theirs;
        }
        for (name, theirs) in packets {
            let ours = self.packets_by_second.entry(owner(name)).or_default();
            *ours = crate::merge::added(ours, &theirs);
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InputRecord {
    /// The name of the key column, such as `bus`.
    pub key: String,
    /// The names of each reading's values. A program may use fewer, in any order.
    pub columns: Vec<String>,
    pub devices: ByDevice<Series>,
}

/// A setpoint that reached a device, or a lapse. Renewals are left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub at: Time,
    /// The host whose answer it was. A lapse repeats the controller, revision, version and expiry of the write before it.
    pub controller: NodeId,
    pub revision: Revision,
    pub version: u64,
    pub value: Number,
    /// A lapse may also be by the equipment's own timer.
    pub source: Source,
    /// As far as its renewals moved it. It is [`Time::NEVER`] for an output that is declared `hold`.
    pub expires: Time,
}

/// When, within this span, an output with these writes had no computed value.
pub fn in_failsafe(writes: &[Write], (from, until): (Time, Time)) -> Vec<(Time, Time)> {
    let (mut since, mut spells) = (Some(from), Vec::new());
    for write in writes.iter().take_while(|write| write.at < until) {
        match write.source {
            Source::Rule => {
                spells.extend(since.take().filter(|&since| since < write.at).map(|since| (since, write.at)))
            }
            _ => since = since.or(Some(write.at.max(from))),
        }
    }
    spells.extend(since.filter(|&since| since < until).map(|since| (since, until)));
    spells
}

/// From an over-limit reading on a calm feeder until the last of its sharing inverters has been curtailed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Episode {
    pub feeder: String,
    pub start: Time,
    /// `None` if it was still open after 3 s, or at the end of the run.
    pub end: Option<Time>,
    /// When all the feeder's readings were first back within the limit, if that was while it was open.
    pub back_within_limit: Option<Time>,
    /// When it would have ended if a limit below an inverter's latest reading were enough. This only explains a late
    /// one: such a limit may be above the true output, and then cuts nothing.
    pub below_readings: Option<Time>,
    /// How many inverters it waited for. With none, there was no reaction to time.
    pub inverters: u32,
    /// How many it did not, since they were silent, producing nothing or out of every running controller's reach.
    pub left_out: u32,
    /// How many are wired to the feeder, but were not on it in the grid model in force at the start.
    #[serde(default)]
    pub not_in_model: u32,
    /// How many it did not wait for because a new model put them on the feeder, or took them off it, while it was open.
    #[serde(default)]
    pub remodelled: u32,
}

impl Episode {
    /// An episode that takes longer is late.
    pub const DEADLINE: Duration = Duration::from_secs(1);
    /// An episode still open after this long is unanswered.
    pub const LIMIT: Duration = Duration::from_secs(3);
}

/// An episode that the scenario offered, by holding a reading over the limit. Which there are, and how many inverters
/// each has, follows from the scenario and its faults, and not from anything that the system does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub feeder: String,
    pub start: Time,
    /// The sharing inverters that could be served for the whole of its first second. If the sensor could not, it is 0.
    pub inverters: u32,
    /// How many of those were in fail-safe or held back at the start. With any, the episode never began.
    pub unready: u32,
    /// How many of them had accepted no computed limit below their output within that second.
    pub late: u32,
}

/// From second 0 to the end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub failsafe_inverter_s: f64,
    /// The time that inverters' gateways were in service, and how much of that they spent with no computed setpoint.
    #[serde(default)]
    pub servable_inverter_s: f64,
    #[serde(default)]
    pub unserved_inverter_s: f64,
    /// The time that they were out of service.
    #[serde(default)]
    pub left_out_inverter_s: f64,
    pub over_limit_bus_s: f64,
    pub energy_kwh: f64,
    pub lag: Lag,
    #[serde(default)]
    pub quality: Quality,
    /// By inverter, the kWh that it produced and that it lost.
    #[serde(default)]
    pub by_inverter: BTreeMap<String, [f64; 2]>,
    /// Unnumbered fail-safes that came out of order from a gateway with an old disk, and that equipment ignored.
    #[serde(default)]
    pub late_failsafes: u64,
}

/// How late the plant was with its readings, or the relay with its packets: a count for each tenth of a millisecond.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lag(BTreeMap<u64, u64>);

impl Lag {
    pub fn add(&mut self, late: Duration, count: u64) {
        *self.0.entry(Time::from(late).0.div_ceil(100)).or_default() += count;
    }

    pub fn merge(&mut self, other: Lag) {
        for (tenths, count) in other.0 {
            *self.0.entry(tenths).or_default() += count;
        }
    }

    /// Whether a plant with this lag was too busy to time anything, which makes its run void.
    pub fn is_too_long(&self) -> bool {
        self.p99_ms() > 20.0
    }

    pub fn p99_ms(&self) -> f64 {
        let mut left = self.0.values().sum::<u64>() / 100;
        for (&tenths, &count) in self.0.iter().rev() {
            if count > left {
                return tenths as f64 / 10.0;
            }
            left -= count;
        }
        0.0
    }
}

impl PlantRecord {
    /// Takes in another shard, which has other devices.
    pub fn merge(&mut self, other: PlantRecord) {
        for (name, InputRecord { key, columns, devices }) in other.readings {
            let ours = self.readings.entry(name).or_insert(InputRecord { key, columns, devices: ByDevice::new() });
            ours.devices.extend(devices);
        }
        for (name, devices) in other.writes {
            self.writes.entry(name).or_default().extend(devices);
        }
        self.commands.extend(other.commands);
        self.commands_in_doubt.extend(other.commands_in_doubt);
        self.obedience.merge(other.obedience);
        self.field.merge(other.field);
        self.faults.extend(other.faults);
        self.faults.sort_by_key(|fault| fault.at);
        self.traces.extend(other.traces);
        self.episodes.extend(other.episodes);
        self.episodes.sort_by(|a, b| (a.start, &a.feeder).cmp(&(b.start, &b.feeder)));
        self.offers.extend(other.offers);
        self.offers.sort_by(|a, b| (a.start, &a.feeder).cmp(&(b.start, &b.feeder)));
        self.frozen = self.frozen.with(&other.frozen);
        self.totals.merge(other.totals);
    }

    /// What every device has been left with, as the reference run would print it.
    pub fn final_lines(&self) -> Vec<CommandLine> {
        let leased = self.held_at_end().filter(|(.., write)| write.expires != Time::NEVER);
        let line = |(output, device, write): (&str, &str, &Write)| {
            let source = if write.source == Source::Rule { "rule" } else { "failsafe" };
            (output.into(), device.into(), Some(write.value), source.into())
        };
        let commands = self.commands.iter().filter(|spell| spell.until == Time::NEVER).map(|spell| spell.line.clone());
        let mut lines: Vec<CommandLine> = leased.map(line).chain(commands).collect();
        lines.sort();
        lines
    }

    /// The last applied write or lapse of each output and device that has had one, in the reference run's order.
    pub fn held_at_end(&self) -> impl Iterator<Item = (&str, &str, &Write)> {
        self.writes.iter().flat_map(|(output, devices)| {
            devices.iter().filter_map(|(device, writes)| Some((output.as_str(), &**device, writes.last()?)))
        })
    }
}

impl Totals {
    /// Takes in those of other feeders.
    pub fn merge(&mut self, other: Totals) {
        self.failsafe_inverter_s += other.failsafe_inverter_s;
        self.servable_inverter_s += other.servable_inverter_s;
        self.unserved_inverter_s += other.unserved_inverter_s;
        self.left_out_inverter_s += other.left_out_inverter_s;
        self.over_limit_bus_s += other.over_limit_bus_s;
        self.energy_kwh += other.energy_kwh;
        self.lag.merge(other.lag);
        self.quality.merge(other.quality);
        self.by_inverter.extend(other.by_inverter);
        self.late_failsafes += other.late_failsafes;
    }
}
