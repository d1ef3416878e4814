//! The newest reading of each input of each device, and which of them its gateway has yet to be told. There is no I/O here.
//!
//! Nothing is stored, so a value is taken only if the driver has witnessed it: it was measured since the driver started, and was
//! heard as it was published. Of any other, nobody can tell whether it has since been withdrawn, or was dated in the future.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use poletop_language::{Gateways, Grid};
use serde::Serialize;
use serde_json::Value;

use crate::clock::Now;
use crate::mapping::{InputConfig, Mapping, Record};
use crate::refusals::Refusal;

pub const LONGEST_MESSAGE: usize = 1 << 20;
/// How many of a sensor's messages from the future are remembered. A broker retains only the last.
const MOST_FUTURES: usize = 32;
/// The records of a backlog come closer together than this.
const BACKLOG_GAP: Duration = Duration::from_secs(5);
/// A gateway takes lines of 4 MiB.
const FULL_LINE: usize = 64 << 10;

pub struct Meters {
    inputs: Vec<Input>,
    sensors: Vec<Sensor>,
    gateways: Vec<Gateway>,
    /// On the clock of the gateways' sockets.
    started: Duration,
}

pub struct Message<'a> {
    pub topic: &'a str,
    pub payload: &'a [u8],
    /// It comes from the broker's store, since it was published before the subscription.
    pub is_retained: bool,
}

/// How a message came.
#[derive(Clone, Copy)]
struct Arrival {
    now: Now,
    started: Duration,
    is_retained: bool,
}

struct Input {
    mapping: Mapping,
    /// By the cells that name it. A device whose gateway is on another machine has none.
    sensors: HashMap<Vec<String>, Option<SensorId>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SensorId(usize);

struct Sensor {
    device: String,
    input: usize,
    gateway: usize,
    divisors: Box<[f64]>,
    newest: Option<Reading>,
    is_untold: bool,
    /// Digests of readings that were dated in the future. One that comes again when its date has passed is older than it says.
    futures: VecDeque<u64>,
    /// Until then it is taken to be sending a backlog, whose bad records are no wills.
    backlog_ends: Duration,
    /// How old its last live message was. Of a local time's two meanings, the one that leaves it about as late is taken.
    delay: Duration,
}

struct Reading {
    stamp: Timestamp,
    /// The earliest that it can have been measured, on the clock of the gateways' sockets.
    taken: Duration,
    values: Box<[Option<f64>]>,
}

struct Gateway {
    name: String,
    sensors: Vec<SensorId>,
    untold: VecDeque<SensorId>,
}

/// As in `docs/driver-socket.md`.
#[derive(Serialize)]
struct Observation<'a> {
    device: &'a str,
    input: &'a str,
    taken: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    every_s: Option<u32>,
    values: BTreeMap<&'a str, Option<f64>>,
}

impl Meters {
    pub fn new(
        configs: Vec<InputConfig>,
        grid: &Grid,
        is_here: impl Fn(&str) -> bool,
        started: Duration,
    ) -> Result<Meters> {
        ensure!(!configs.is_empty(), "there must be an [[input]]");
        let mut meters = Meters { inputs: Vec::new(), sensors: Vec::new(), gateways: Vec::new(), started };
        let (names, mut gateways) = (Gateways::of(grid), HashMap::new());
        for (number, config) in (1..).zip(configs) {
            let (name, table) = (config.name.clone(), config.table.clone());
            let gateway_of = |id: &str| {
                let (name, next) = (Some(names.name(&table, id)).filter(|name| is_here(name))?, gateways.len());
                Some(*gateways.entry(name).or_insert(next))
            };
            meters.add(config, grid, gateway_of).with_context(|| format!("in [[input]] number {number}, `{name}`"))?;
        }
        let in_order = BTreeMap::from_iter(gateways.into_iter().map(|(name, index)| (index, name)));
        let gateway = |name| Gateway { name, sensors: Vec::new(), untold: VecDeque::new() };
        meters.gateways.extend(in_order.into_values().map(gateway));
        for (index, sensor) in meters.sensors.iter().enumerate() {
            meters.gateways[sensor.gateway].sensors.push(SensorId(index));
        }
        meters.check_one_source_each()?;
        Ok(meters)
    }

    fn add(
        &mut self,
        config: InputConfig,
        grid: &Grid,
        mut gateway_of: impl FnMut(&str) -> Option<usize>,
    ) -> Result<()> {
        let mapping = Mapping::new(config)?;
        let (table, mut sensors) = (&mapping.config.table, HashMap::new());
        let sheet = grid.sheets.get(table).with_context(|| format!("the grid has no {table}.csv"))?;
        for (row, id, key) in mapping.rows(sheet)? {
            let (device, mut sensor) = (format!("{table}/{id}"), None);
            ensure!(!sensors.contains_key(&key), "{device} and an earlier row both have {}", named(&mapping, &key));
            if let Some(gateway) = gateway_of(id) {
                let divisors = mapping.divisors(sheet, row).with_context(|| format!("for {device}"))?;
                let (input, futures) = (self.inputs.len(), VecDeque::new());
                sensor = Some(SensorId(self.sensors.len()));
                self.sensors.push(Sensor {
                    device,
                    input,
                    gateway,
                    divisors,
                    newest: None,
                    is_untold: false,
                    futures,
                    backlog_ends: Duration::ZERO,
                    delay: Duration::ZERO,
                });
            }
            sensors.insert(key, sensor);
        }
        ensure!(
            sensors.values().any(Option::is_some),
            "no {table} that it could be for has its gateway under `gateways`"
        );
        self.inputs.push(Input { mapping, sensors });
        Ok(())
    }

    /// A gateway keeps one sample of an input, so two sources would each replace the other's columns.
    fn check_one_source_each(&self) -> Result<()> {
        let mut sources = HashMap::new();
        for Sensor { device, input, .. } in &self.sensors {
            let name = &self.inputs[*input].mapping.config.name;
            if let Some(other) = sources.insert((device, name), input) {
                bail!("[[input]] number {} and number {} both give `{name}` of {device}", other + 1, input + 1);
            }
        }
        Ok(())
    }

    pub fn gateways(&self) -> impl Iterator<Item = &str> {
        self.gateways.iter().map(|gateway| &*gateway.name)
    }

    pub fn gateway_of(&self, sensor: SensorId) -> usize {
        self.sensors[sensor.0].gateway
    }

    pub fn filters(&self) -> BTreeSet<String> {
        self.inputs.iter().map(|input| input.mapping.pattern.filter()).collect()
    }

    pub fn describe(&self) -> impl Iterator<Item = String> {
        self.inputs.iter().map(|Input { mapping, sensors }| {
            let (InputConfig { name, table, .. }, here) = (&mapping.config, sensors.values().flatten().count());
            let (filter, all) = (mapping.pattern.filter(), sensors.len());
            format!("{name} from {filter}: {here} of {all} rows of {table}.csv have their gateways here")
        })
    }

    pub fn never_heard(&self) -> usize {
        self.sensors.iter().filter(|sensor| sensor.newest.is_none()).count()
    }

    /// Gives each sensor that has a new reading, and each reason for ignoring a part of the message.
    pub fn take(&mut self, message: Message<'_>, now: Option<Now>) -> Vec<Result<SensorId, Refusal>> {
        let Message { topic, payload, is_retained } = message;
        // An empty message only clears what the broker retains.
        if payload.is_empty() {
            return Vec::new();
        }
        let (message, now) = match (parse(payload), now.ok_or(Refusal::NoClock)) {
            (Ok(message), Ok(now)) => (message, now),
            (Err(refusal), _) | (_, Err(refusal)) => return vec![Err(refusal)],
        };
        let arrival = Arrival { now, started: self.started, is_retained };
        let (mut outcomes, mut unconcerned, mut is_for_any) = (Vec::new(), None, false);
        // Each sensor that it names, and whether it gives that no value at all.
        let mut withdraws = BTreeMap::new();
        for Input { mapping, sensors } in &self.inputs {
            let Some(cells) = mapping.pattern.cells(topic) else { continue };
            let records = mapping.records(&message).map_err(|refusal| unconcerned = Some(refusal));
            for record in records.into_iter().flatten() {
                if let Err(refusal) = mapping.check_concerns(record) {
                    unconcerned = Some(refusal);
                    continue;
                }
                is_for_any = true;
                let found = mapping.key(cells.clone(), record).and_then(|key| {
                    let stranger =
                        || Refusal::Stranger { table: mapping.config.table.clone(), key: named(mapping, &key) };
                    sensors.get(&key).copied().ok_or_else(stranger)
                });
                let lacked = mapping.lacked_quality(record).filter(|_| matches!(found, Ok(Some(_))));
                outcomes.extend(lacked.map(|field| (None, Err(Refusal::NoQuality(field.into())))));
                let take = |id: SensorId| {
                    let values = mapping.values(record, &self.sensors[id.0].divisors);
                    *withdraws.entry(id).or_insert(true) &= values.as_deref().is_ok_and(is_empty);
                    (Some(id), values.and_then(|it| self.sensors[id.0].take(mapping, record, it, arrival)).map(|()| id))
                };
                outcomes.extend(found.transpose().map(|found| found.map_or_else(|refusal| (None, Err(refusal)), take)));
            }
        }
        // Old records that come with a new one are repeats, and no backlog.
        let renewed = BTreeSet::from_iter(outcomes.iter().filter_map(|(_, outcome)| outcome.as_ref().ok().copied()));
        let repeated =
            outcomes.iter().filter_map(|(id, outcome)| id.filter(|_| matches!(outcome, Err(Refusal::Repeated))));
        repeated.filter(|id| renewed.contains(id)).for_each(|id| self.sensors[id.0].backlog_ends = Duration::ZERO);
        let heed = |(id, outcome): (Option<SensorId>, Result<_, _>)| match id {
            Some(id)
                if matches!(outcome, Err(Refusal::Repeated)) && now.since_boot < self.sensors[id.0].backlog_ends =>
            {
                outcome
            }
            Some(id) if withdraws[&id] && !is_retained && self.sensors[id.0].withdraw(self.started) => Ok(id),
            _ => outcome,
        };
        let mut outcomes = Vec::from_iter(outcomes.into_iter().map(heed));
        for &sensor in outcomes.iter().flatten() {
            self.tell_later(sensor);
        }
        outcomes.extend(unconcerned.filter(|_| !is_for_any).map(Err));
        outcomes
    }

    fn tell_later(&mut self, id: SensorId) {
        let sensor = &mut self.sensors[id.0];
        if sensor.newest.is_some() && !std::mem::replace(&mut sensor.is_untold, true) {
            self.gateways[sensor.gateway].untold.push_back(id);
        }
    }

    /// A gateway that has restarted has no readings.
    pub fn tell_again(&mut self, gateway: usize) {
        self.gateways[gateway].sensors.clone().into_iter().for_each(|sensor| self.tell_later(sensor));
    }

    /// The next line for a gateway's socket, if it has yet to be told anything.
    pub fn next_line(&mut self, gateway: usize) -> Option<Vec<u8>> {
        self.gateways[gateway].untold.front()?;
        let mut line = br#"{"type":"observed","readings":["#.to_vec();
        while line.len() < FULL_LINE
            && let Some(sensor) = self.gateways[gateway].untold.pop_front()
        {
            self.sensors[sensor.0].is_untold = false;
            serde_json::to_writer(&mut line, &self.observation(sensor)).expect("its keys are strings");
            line.push(b',');
        }
        line.pop();
        line.extend(b"]}\n");
        Some(line)
    }

    /// For a person.
    pub fn show(&self, sensor: SensorId, now: Duration) -> String {
        let Observation { device, input, taken, values, .. } = self.observation(sensor);
        let show = |(column, value): (&str, Option<f64>)| match value {
            Some(value) => format!("{column}={}", (value * 1e6).round() / 1e6),
            None => format!("no {column}"),
        };
        let values = Vec::from_iter(values.into_iter().map(show)).join(" ");
        format!("{device} {input} {values}, {:.1} s old", now.as_secs_f64() - taken)
    }

    fn observation(&self, sensor: SensorId) -> Observation<'_> {
        let Sensor { device, input, newest, .. } = &self.sensors[sensor.0];
        let (config, reading) = (&self.inputs[*input].mapping.config, newest.as_ref().expect("it has been taken"));
        let values = config.columns.keys().map(String::as_str).zip(reading.values.iter().copied()).collect();
        Observation { device, input: &config.name, taken: reading.taken.as_secs_f64(), every_s: config.every_s, values }
    }
}

impl Sensor {
    /// A last will is written when its meter connects, so its time says nothing. It disowns the newest reading, even one that the
    /// gateway has from an earlier driver. Returns true if that is news.
    fn withdraw(&mut self, started: Duration) -> bool {
        let is_news = self.newest.as_ref().is_none_or(|last| !is_empty(&last.values) || last.taken < started);
        let (stamp, taken) = self.newest.as_ref().map_or((Timestamp::MIN, started), |last| (last.stamp, last.taken));
        self.newest =
            Some(Reading { stamp, taken: taken.max(started), values: vec![None; self.divisors.len()].into() });
        is_news
    }

    fn take(
        &mut self,
        mapping: &Mapping,
        record: Record<'_>,
        values: Box<[Option<f64>]>,
        arrival: Arrival,
    ) -> Result<(), Refusal> {
        let Arrival { now, started, is_retained } = arrival;
        let [earlier, later] = mapping.times(record)?;
        let age_of = |stamp| Duration::try_from(now.time.duration_since(stamp)).ok();
        let lead_of = |stamp: Timestamp| Duration::try_from(stamp.duration_since(now.time)).unwrap_or_default();
        if !self.futures.is_empty() && [earlier, later].iter().any(|&it| self.futures.contains(&digest(it, &values))) {
            return Err(Refusal::OnceFuture);
        }
        // A front end whose meter has died may repeat its last message until the clocks show that time again.
        let is_the_last = self.newest.as_ref().is_some_and(|last| last.stamp == earlier && last.values == values);
        let surprise = |stamp| age_of(stamp).unwrap_or_default().abs_diff(self.delay);
        let is_the_earlier = is_the_last || lead_of(later) > mapping.clock_error || surprise(earlier) < surprise(later);
        let stamp = if is_the_earlier { earlier } else { later };
        if lead_of(stamp) > mapping.clock_error {
            self.futures.truncate(MOST_FUTURES - 1);
            self.futures.push_front(digest(stamp, &values));
            return Err(Refusal::Future(lead_of(stamp)));
        }
        // A front end that loses its source sends the last value again, with its time and a bad quality. And a backlog that spans the
        // change of the clocks has two readings with one time.
        if let Some(last) = self.newest.as_mut().filter(|last| stamp == last.stamp && last.values != values)
            && !is_empty(&last.values)
            && (is_empty(&values) || earlier != later && !is_retained)
        {
            last.values = values;
            return Ok(());
        }
        // If the last is now in the future, this machine's clock has been put back, and that one proves nothing.
        if self.newest.as_ref().is_some_and(|last| stamp <= last.stamp && lead_of(last.stamp) <= mapping.clock_error) {
            let is_older = !is_retained && self.newest.as_ref().is_some_and(|last| stamp < last.stamp);
            if is_older && (!is_empty(&values) || now.since_boot < self.backlog_ends) {
                self.backlog_ends = now.since_boot + BACKLOG_GAP;
            }
            return Err(Refusal::Repeated);
        }
        if !is_retained && !is_empty(&values) {
            self.delay = age_of(stamp).unwrap_or_default();
        }
        let age = age_of(stamp).unwrap_or_default() + mapping.clock_error - lead_of(stamp);
        // A withdrawal needs no witness. The gateway may have a reading from an earlier driver, and keeps whichever is later.
        let taken = match now.since_boot.checked_sub(age) {
            taken if is_empty(&values) => taken.unwrap_or_default(),
            _ if is_retained => return Err(Refusal::Retained),
            taken => taken.filter(|&taken| taken >= started).ok_or(Refusal::BeforeStart)?,
        };
        self.newest = Some(Reading { stamp, taken, values });
        Ok(())
    }
}

fn is_empty(values: &[Option<f64>]) -> bool {
    values.iter().all(Option::is_none)
}

/// Some publishers begin with a byte order mark, and some end with a NUL.
fn parse(payload: &[u8]) -> Result<Value, Refusal> {
    if payload.len() > LONGEST_MESSAGE {
        return Err(Refusal::TooLong(payload.len()));
    }
    let text = payload.strip_prefix("\u{feff}".as_bytes()).unwrap_or(payload);
    serde_json::from_slice(text.strip_suffix(b"\0").unwrap_or(text))
        .map_err(|error| Refusal::NotJson(error.to_string()))
}

fn digest(stamp: Timestamp, values: &[Option<f64>]) -> u64 {
    let mut hasher = DefaultHasher::new();
    stamp.hash(&mut hasher);
    values.iter().for_each(|value| value.map(f64::to_bits).hash(&mut hasher));
    hasher.finish()
}

/// Such as `serial "A1"`.
fn named(mapping: &Mapping, key: &[String]) -> String {
    let cell = |(column, cell): (&str, &String)| format!("{column} {:?}", String::from_iter(cell.chars().take(60)));
    Vec::from_iter(mapping.key_columns().zip(key).map(cell)).join(" and ")
}
