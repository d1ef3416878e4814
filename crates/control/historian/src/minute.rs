//! Turns the gateways' summaries of one minute into rows. A gateway sums up whatever it reads; the meaning is given here.
//!
//! It knows voltages, powers and limits by [the equipment's names](poletop_plan::vocabulary). The program need not read them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use poletop_language::{Column, Number, Relation};
use poletop_plan::ProgramName;
use poletop_plan::vocabulary::{AVAILABLE_KW, BUS, CURTAILING, KW, LIMIT, LOWEST_PU, POWER, PU, VOLTAGE};
use poletop_protocol::history::{Cause, Control, InputName, InputSummary, OutputSummary, Page, Period, Spread};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::deployed::Deployed;
use crate::explain::{self, Replay};
use crate::places::{self, Places};
use crate::store::{Batch, Causes, DeviceRow, FeederRow, SetpointRow, Time};

/// The rows of so many periods are made on one core.
const PERIODS_IN_A_RUN: usize = 512;

/// One period of one gateway. It stays encoded until its minute's turn, since an hour of a large grid may be waiting.
#[derive(Serialize, Deserialize)]
pub struct Collected {
    pub gateway: Arc<str>,
    pub page: Arc<Page>,
    pub number: u32,
    pub bytes: Vec<u8>,
    /// Whether it ended with the minute, so that its last readings can be put beside those of other gateways.
    pub is_aligned: bool,
}

pub struct Opened<'c> {
    /// Which of the minute's batches it is in.
    batch: usize,
    pub source: &'c Collected,
    pub period: Period,
}

impl<'c> Opened<'c> {
    /// Without the devices that it does not stand for.
    fn new(batch: usize, source: &'c Collected, stands_for: impl Fn(&str, &str) -> bool) -> Option<Opened<'c>> {
        let (page, mut period) = (&source.page, Period::decode(&source.bytes)?);
        let input = |at: u32| page.inputs.get(at as usize).map(|it| &it.device);
        let output = |at: u32| page.outputs.get(at as usize).map(|it| &it.0);
        period.inputs.retain(|it| input(it.input).is_some_and(|device| stands_for(&device.table, &device.id)));
        period.outputs.retain(|it| output(it.output).is_some_and(|device| stands_for(&device.table, &device.id)));
        Some(Opened { batch, source, period })
    }

    fn end(&self) -> Time {
        let length_ms = i64::from(self.period.length_ms);
        Time(self.period.began_ms.saturating_add(self.source.page.to_unix_ms).saturating_add(length_ms))
    }

    fn overridden_s(&self, summary: &OutputSummary) -> Option<f64> {
        let all = &self.period.overridden_ms;
        Some(seconds(all[all.binary_search_by_key(&summary.output, |it| it.0).ok()?].1))
    }

    /// The gateway's own word on why the output was in fail-safe, if it gave one.
    fn held_back(&self, summary: &OutputSummary) -> Option<String> {
        let its = self.period.held_back.iter().find(|it| it.outputs.contains(&summary.output))?;
        Some(format!("its gateway held the rules' command back: {}", its.because.replace(char::is_control, " ")))
    }

    /// Operators' own words are quoted, so that they cannot pass for the rest of a sentence.
    fn overridden_by(&self, summary: &OutputSummary) -> Option<String> {
        let its = self.period.overrides.iter().filter(|it| it.outputs.contains(&summary.output));
        let each = its.map(|it| format!("{:?}, by {}, because {:?}", it.name, it.owner.escape_debug(), it.reason));
        each.reduce(|all, next| format!("{all}, and {next}"))
    }

    /// Each that decided the output, with whether it did so at the end.
    fn causes(&self, summary: &OutputSummary) -> impl Iterator<Item = (&Cause, bool)> {
        let place = |outputs: &[(u32, bool)]| outputs.binary_search_by_key(&summary.output, |it| it.0).ok();
        self.period.causes.iter().filter_map(move |it| Some((&it.cause, it.outputs[place(&it.outputs)?].1)))
    }

    /// The program whose claim had won at the end, and one whose fail-safe did at any time.
    fn programs(&self, summary: &OutputSummary) -> [Option<&ProgramName>; 2] {
        let last = self.causes(summary).find_map(|(cause, is_last)| match cause {
            Cause::Rules(program) | Cause::Failsafe(program) if is_last => Some(program),
            _ => None,
        });
        let failed = self.causes(summary).filter_map(|(cause, is_last)| match cause {
            Cause::Failsafe(program) => Some((is_last, program)),
            _ => None,
        });
        [last, failed.max().map(|(_, program)| program)]
    }

    /// What the device has lost, and how much of that each cause's limits have withheld.
    fn losses(&self, device: &Device) -> (Option<f64>, Causes) {
        let mut causes = Causes::default();
        for ((_, limit), summary) in device.limits().cartesian_product(&self.period.causes) {
            if let Ok(at) = summary.withheld.binary_search_by_key(&limit.output, |it| it.0) {
                causes.charge(&summary.cause, summary.withheld[at].1.to_f64() / 3_600.0);
            }
        }
        let Some(by_the_period) = device.lost_kwh() else { return (None, Causes::default()) };
        // An earlier release's gateway names no causes, and nor does any for a `hold` output.
        let is_whole = device.is_held_by_limits_alone() && device.limits().all(|it| self.causes(it.1).next().is_some());
        let withheld: f64 = causes.0.values().fold(0.0, |sum, kwh| sum + kwh);
        (Some(if is_whole { withheld } else { by_the_period.max(withheld) }), causes)
    }

    /// The table and id of each of its devices, some of them twice.
    fn device_names(&self) -> impl Iterator<Item = (&str, &str)> {
        let read = self.inputs().map(|(name, _)| (&*name.device.table, &*name.device.id));
        read.chain(self.outputs().map(|(device, ..)| device))
    }

    /// By table and id.
    fn devices<'o>(&'o self, deployed: &'o Deployed) -> BTreeMap<(&'o str, &'o str), Device<'o>> {
        let mut devices: BTreeMap<(&str, &str), Device> = BTreeMap::new();
        self.inputs().for_each(|it| devices.entry((&it.0.device.table, &it.0.device.id)).or_default().inputs.push(it));
        self.outputs().for_each(|(device, name, it)| devices.entry(device).or_default().outputs.push((name, it)));
        // A named program may be another team's, which must not decide what every customer is credited with.
        let main = deployed.programs.iter().map(|it| &it.program).find(|it| it.name.is_main());
        for (power, table) in main.unwrap_or(&deployed.program).inputs_known_as(POWER) {
            devices.iter_mut().filter(|(name, _)| name.0 == table).for_each(|(_, device)| device.powers.push(power));
        }
        devices
    }

    pub fn inputs(&self) -> impl Iterator<Item = (&InputName, &InputSummary)> {
        self.period.inputs.iter().filter_map(|it| Some((self.source.page.inputs.get(it.input as usize)?, it)))
    }

    /// Each with its device's table and id, and its own name.
    fn outputs(&self) -> impl Iterator<Item = ((&str, &str), &str, &OutputSummary)> {
        self.period.outputs.iter().filter_map(|it| {
            let (device, name) = self.source.page.outputs.get(it.output as usize)?;
            Some(((&*device.table, &*device.id), &**name, it))
        })
    }
}

/// What one gateway has for one device.
#[derive(Default)]
struct Device<'o> {
    inputs: Vec<(&'o InputName, &'o InputSummary)>,
    outputs: Vec<(&'o str, &'o OutputSummary)>,
    /// As `main` declares it for this device, or the others if there is no `main`.
    powers: Vec<&'o Relation>,
}

impl Device<'_> {
    /// Of some columns of an input, over each part of the period in which it had them all, with the seconds of that part.
    fn spreads<const N: usize>(&self, input: &str, columns: [&str; N]) -> Vec<([Spread; N], f64)> {
        let part = |(name, summary): &(&InputName, &InputSummary)| {
            let spread = |column| summary.spreads.get(name.columns.iter().position(|it| &**it == column)?).copied();
            let spreads: Vec<_> = columns.into_iter().map(spread).collect::<Option<_>>()?;
            Some((spreads.try_into().ok()?, seconds(summary.covered_ms)))
        };
        self.inputs.iter().filter(|(name, _)| *name.name == *input).filter_map(part).collect()
    }

    /// The lowest and the highest.
    fn voltages(&self) -> Option<(f64, f64)> {
        let parts = [PU, LOWEST_PU].into_iter().flat_map(|column| self.spreads(VOLTAGE, [column]));
        let parts = parts.map(|([it], _)| (it.least.to_f64(), it.most.to_f64()));
        parts.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)))
    }

    /// The kWh of a power that follows from the means of some columns, with the seconds for which it was known.
    /// A power that is out of every range that is declared for it is not known.
    fn energy<const N: usize>(&self, columns: [&str; N], kw: impl Fn([f64; N]) -> f64) -> Option<(f64, f64)> {
        let kwh = |(spreads, s): ([Spread; N], f64)| (kw(spreads.map(|it| it.mean.to_f64())) * s / 3_600.0, s);
        let is_sound = |(name, it): (&str, &Spread)| {
            let columns = self.powers.iter().flat_map(|power| &power.columns).filter(|column| column.name == name);
            let admits =
                |column: &Column| column.range.is_none_or(|all| all.contains(it.least) && all.contains(it.most));
            columns.map(admits).max().unwrap_or(true)
        };
        let parts = self
            .spreads(POWER, columns)
            .into_iter()
            .filter(|(spreads, _)| columns.into_iter().zip(spreads).all(is_sound));
        parts.map(kwh).reduce(|one, other| (one.0 + other.0, one.1 + other.1))
    }

    fn limits(&self) -> impl Iterator<Item = (&str, &OutputSummary)> + Clone {
        self.outputs.iter().copied().filter(|(name, _)| CURTAILING.contains(name))
    }

    /// Whether it has limits, which were known all along, and no other setpoint that could have held it back.
    fn is_held_by_limits_alone(&self) -> bool {
        let is_known = |it: &OutputSummary| it.ms[Control::Unwritten.place()] == 0;
        let is_idle = |it: &OutputSummary| [it.values.least, it.values.most] == [Number::ZERO; 2];
        let is_accounted_for =
            |(name, it): &(&str, &OutputSummary)| is_known(it) && (CURTAILING.contains(name) || is_idle(it));
        self.limits().next().is_some() && self.outputs.iter().all(is_accounted_for)
    }

    /// So far as the period's sums can tell. What it draws is not lost. Nor is more lost than its lowest limit could withhold, if
    /// no other setpoint holds it back: the rest went elsewhere, as into a battery of its own.
    fn lost_kwh(&self) -> Option<f64> {
        let limit = self.limits().map(|(_, it)| it.values.least).min().filter(|_| self.is_held_by_limits_alone());
        let available = self.spreads(POWER, [AVAILABLE_KW]).into_iter().map(|([it], _)| it.most).max()?;
        let most_kw = limit.map_or(f64::INFINITY, |it| available.to_f64() - it.to_f64());
        let lost_kw = |[kw, available]: [f64; 2]| (available - kw.max(0.0)).min(most_kw).max(0.0);
        self.energy([KW, AVAILABLE_KW], lost_kw).map(|(kwh, _)| kwh)
    }

    fn mean_kw(&self, column: &str) -> Option<f64> {
        self.energy([column], |[kw]| kw).filter(|&(_, s)| s > 0.0).map(|(kwh, s)| kwh * 3_600.0 / s)
    }
}

/// By table and id, each gateway that has metered a device in one minute.
#[derive(Default)]
pub struct Metered(BTreeMap<(String, String), Vec<Metering>>);

struct Metering {
    gateway: String,
    /// Its period, in seconds into the minute. A gateway's first is short.
    span: [f64; 2],
    counted_s: f64,
}

fn span(row: &DeviceRow) -> [f64; 2] {
    let began = row.began.map_or(0.0, |began| (began.0 as f64 - row.time.0 as f64) / 1e3);
    [began, began + row.seconds]
}

impl Metered {
    fn has(&self, (table, id): (&str, &str)) -> bool {
        !self.0.is_empty() && self.0.contains_key(&(table.to_owned(), id.to_owned()))
    }

    pub fn add(&mut self, row: &DeviceRow) {
        let metering = Metering { gateway: row.gateway.clone(), span: span(row), counted_s: row.metered_s };
        self.0.entry((row.kind.clone(), row.device.clone())).or_default().push(metering);
    }

    /// Around a move two gateways may both read a device. The later to be counted has only the time that the other left.
    /// Says whether any other had metered it.
    fn trim(&mut self, row: &mut DeviceRow) -> bool {
        let counted = self.0.get(&(row.kind.clone(), row.device.clone())).into_iter().flatten();
        let others = counted.filter(|it| it.gateway != row.gateway);
        let by_others: f64 = others.clone().map(|it| it.counted_s).sum();
        let [began, ended] =
            others.fold(span(row), |[began, ended], it| [began.min(it.span[0]), ended.max(it.span[1])]);
        let left = (ended - began - by_others).max(0.0);
        if by_others > 0.0 && row.metered_s > left {
            let energies = [&mut row.energy_kwh, &mut row.lost_kwh, &mut row.unassessed_kwh, &mut row.drawn_kwh];
            energies
                .into_iter()
                .flatten()
                .chain(row.causes.0.values_mut())
                .for_each(|kwh| *kwh *= left / row.metered_s);
            row.metered_s = left;
        }
        self.add(row);
        by_others > 0.0
    }
}

/// The rows of each of a minute's batches. `metered` has those that are stored already, which are all but the last's.
/// Every setpoint is explained from all of them, so that it does not matter
/// which gateways came late. `newest` says where the devices were if the revision that was in force is not known.
pub fn rows(
    time: Time,
    batches: &[Vec<Collected>],
    (newest, in_force): (&Deployed, Option<&Deployed>),
    unbuilt: &FxHashSet<&str>,
    mut metered: Metered,
) -> Vec<Batch> {
    let deployed = in_force.unwrap_or(newest);
    let is_its_own = |gateway: &str, device: (&str, &str)| deployed.stands_for(gateway, device, time);
    let mut opened = open(batches, is_its_own);
    // If nobody knows where the devices were, one that its own gateway did not read may have been behind any other.
    if in_force.is_none() && newest.moves.are_unknown_at(time) {
        let devices = opened.iter().flat_map(Opened::inputs).map(|(name, _)| (&*name.device.table, &*name.device.id));
        let read: FxHashSet<_> = devices.collect();
        opened = open(batches, |gateway, device| is_its_own(gateway, device) || !read.contains(&device));
    }
    let end = opened.iter().filter(|it| it.source.is_aligned).map(Opened::end).min().unwrap_or(time);
    let places = in_force.map_or_else(|| newest.places_at(end), |deployed| Cow::Borrowed(&deployed.layout.places));
    let replay = in_force.map(|deployed| Replay::of_each(deployed, &opened, unbuilt));
    // A gateway can have two periods in a minute as it learns the time, and its power must not be counted twice.
    let last_periods: FxHashMap<&str, u32> = opened.iter().map(|it| (&*it.source.gateway, it.source.number)).collect();

    let rows_of = |run: &[Opened], mut metered: Option<&mut Metered>| {
        let mut batch = Batch::default();
        for opened in run {
            let was_obeyed = deployed.had_reached(&opened.source.gateway, opened.period.revision.0);
            let replay = replay.as_deref().filter(|_| opened.source.is_aligned && was_obeyed);
            let is_last = last_periods[&*opened.source.gateway] == opened.source.number;
            add_rows(&mut batch, time, opened, (&places, deployed), replay, is_last, metered.as_deref_mut());
        }
        batch
    };
    // Order matters only for a device that two gateways may have metered.
    let moved = moved_devices(&opened, deployed);
    let needs_order = |it: &Opened| {
        it.batch + 1 == batches.len() && it.device_names().any(|device| moved.contains(&device) || metered.has(device))
    };
    let runs = opened.chunk_by(|one, next| one.batch == next.batch).flat_map(|all| all.chunks(PERIODS_IN_A_RUN));
    let runs = Vec::from_iter(runs);
    let made: Vec<_> = runs.par_iter().map(|run| (!run.iter().any(needs_order)).then(|| rows_of(run, None))).collect();

    let mut all: Vec<Batch> = batches.iter().map(|_| Batch::default()).collect();
    let gather = || {
        for (run, made) in runs.iter().zip(made) {
            all[run[0].batch].append(made.unwrap_or_else(|| rows_of(run, Some(&mut metered))));
        }
    };
    let tables = deployed.layout.inverter_tables.iter().filter_map(|table| places.get(table));
    let count = || tables.flatten().filter_map(|(_, it)| it.feeder.as_deref()).counts();
    let ((), inverters) = rayon::join(gather, count);
    add_peaks(&mut all, &places, deployed);
    for row in all.iter_mut().flat_map(|batch| batch.feeders.values_mut()) {
        row.ceiling_pu = in_force.map(|deployed| deployed.ceiling_pu(&row.feeder));
        row.inverters = inverters.get(&*row.feeder).map_or(0, |&count| count as i64);
    }
    all
}

/// By table and id, those that some gateway speaks for which is not theirs in this revision.
fn moved_devices<'o>(opened: &'o [Opened], deployed: &Deployed) -> FxHashSet<(&'o str, &'o str)> {
    let of_others =
        |it: &'o Opened| it.device_names().filter(|(table, id)| deployed.place(table, id).gateway != it.source.gateway);
    opened.par_iter().flat_map_iter(of_others).collect()
}

/// A gateway is believed only about the devices that it `stands_for`, by table and id.
fn open(batches: &[Vec<Collected>], stands_for: impl Fn(&str, (&str, &str)) -> bool + Sync) -> Vec<Opened<'_>> {
    let sources = batches.iter().enumerate().flat_map(|(batch, all)| all.iter().map(move |source| (batch, source)));
    let sources = Vec::from_iter(sources).into_par_iter();
    sources.filter_map(|(batch, it)| Opened::new(batch, it, |table, id| stands_for(&it.gateway, (table, id)))).collect()
}

/// `is_last` says whether this is its gateway's last period in the minute.
fn add_rows(
    batch: &mut Batch,
    time: Time,
    opened: &Opened,
    (places, deployed): (&Places, &Deployed),
    replays: Option<&[Replay]>,
    is_last: bool,
    mut metered: Option<&mut Metered>,
) {
    let (devices, source) = (opened.devices(deployed), opened.source);
    for (&(table, id), device) in &devices {
        let place = places::find(places, table, id);
        let place = place.is_nowhere().then(|| deployed.changes.last_place(table, id)).flatten().unwrap_or(place);
        let voltages = device.voltages().or_else(|| devices.get(&(BUS, place.bus.as_deref()?))?.voltages());
        let (energy_kwh, metered_s) = device.energy([KW], |[kw]| kw).unzip();
        let drawn = device.energy([KW, AVAILABLE_KW], |[kw, _]| if kw < 0.0 { -kw } else { 0.0 });
        let assessed_kwh = device.energy([KW, AVAILABLE_KW], |[kw, _]| kw).map_or(0.0, |(kwh, _)| kwh);
        let (lost_kwh, causes) = opened.losses(device);
        let mut row = DeviceRow {
            time,
            began: Some(Time(opened.period.began_ms.saturating_add(source.page.to_unix_ms))),
            seconds: seconds(opened.period.length_ms),
            kind: table.to_owned(),
            known_as: deployed.kind_of(table).map(str::to_owned),
            device: id.to_owned(),
            feeder: place.feeder.as_deref().map(str::to_owned),
            metered_s: metered_s.unwrap_or(0.0),
            energy_kwh,
            lost_kwh,
            causes,
            drawn_kwh: drawn.map(|(kwh, _)| kwh),
            unassessed_kwh: energy_kwh.map(|kwh| kwh - assessed_kwh),
            lowest_pu: voltages.map(|(lowest, _)| lowest),
            highest_pu: voltages.map(|(_, highest)| highest),
            failsafe_s: device.outputs.iter().map(|(_, it)| failsafe_s(it)).fold(0.0, f64::max),
            gateway: source.gateway.to_string(),
            boot: source.page.boot.into(),
            period: source.number.into(),
        };
        let is_last = !metered.as_mut().is_some_and(|metered| metered.trim(&mut row)) && is_last;
        let mut limit_kw = None;
        for &(output, summary) in &device.outputs {
            let (override_s, overridden_by) = (opened.overridden_s(summary), opened.overridden_by(summary));
            let programs = opened.programs(summary);
            let mut setpoint = SetpointRow {
                program: programs[0].map(ToString::to_string),
                override_s,
                overridden_by,
                rated_kw: place.rated_kw,
                ..setpoint_row(&row, output, summary)
            };
            explain::add_reasons(&mut setpoint, summary, programs.map(|it| Replay::deciding(replays?, output, it)));
            setpoint.cause = opened.held_back(summary).or(setpoint.cause);
            limit_kw = limit_kw.or(setpoint.mean.filter(|_| output == LIMIT));
            batch.setpoints.push(setpoint);
        }
        if let Some(feeder) = &row.feeder {
            let [output_kw, available_kw, limit_kw] = [device.mean_kw(KW), device.mean_kw(AVAILABLE_KW), limit_kw]
                .map(|it| it.filter(|_| is_last && deployed.has_inverters(table)));
            let (lowest_pu, highest_pu) = (row.lowest_pu, row.highest_pu);
            let first = || FeederRow { time, feeder: feeder.clone(), ..<_>::default() };
            let sums = batch.feeders.entry(feeder.clone()).or_insert_with(first);
            let recorded = (is_last && deployed.has_inverters(table)).into();
            sums.add(&FeederRow {
                lowest_pu,
                highest_pu,
                output_kw,
                available_kw,
                limit_kw,
                recorded,
                ..<_>::default()
            });
        }
        batch.devices.push(row);
    }
}

/// Tells each setpoint which bus of its feeder went highest. Of two that are level it is the same in any order.
fn add_peaks(batches: &mut [Batch], places: &Places, deployed: &Deployed) {
    let (devices, setpoints): (Vec<_>, Vec<_>) = batches.iter_mut().map(|it| (&it.devices, &mut it.setpoints)).unzip();
    let mut peaks = FxHashMap::<&str, (f64, Option<&String>)>::default();
    for row in devices.into_iter().flatten() {
        let Some((feeder, pu)) = row.feeder.as_deref().zip(row.highest_pu) else { continue };
        let own = || (pu, places::find(places, &row.kind, &row.device).bus.as_ref());
        let peak = peaks.entry(feeder).or_insert_with(own);
        if peak.0 <= pu && *peak < own() {
            *peak = own();
        }
    }
    setpoints.into_par_iter().flatten().for_each(|row| {
        let Some(feeder) = row.feeder.as_deref() else { return };
        (row.peak_pu, row.peak_bus) = peaks.get(feeder).map_or((None, None), |(pu, bus)| (Some(*pu), bus.cloned()));
        row.ceiling_pu = row.revision.map(|_| deployed.ceiling_pu(feeder));
    });
}

fn setpoint_row(device: &DeviceRow, output: &str, summary: &OutputSummary) -> SetpointRow {
    let source = match summary.last.1 {
        Control::Rule => "rule",
        Control::Hold => "hold",
        Control::Override => "override",
        Control::Failsafe => "failsafe",
        Control::Lapsed => "lapsed",
        Control::Unwritten => "unwritten",
    };
    let unwritten_ms = summary.ms[Control::Unwritten.place()];
    let watched_ms = summary.ms.into_iter().fold(0, u32::saturating_add) - unwritten_ms;
    let if_known = |value: Number| (watched_ms > 0 || summary.last.1 != Control::Unwritten).then(|| value.to_f64());
    SetpointRow {
        time: device.time,
        began: device.began,
        watched_s: Some(seconds(watched_ms)),
        unwritten_s: (unwritten_ms > 0).then(|| seconds(unwritten_ms)),
        device: device.device.clone(),
        feeder: device.feeder.clone(),
        output: output.to_owned(),
        value: (summary.last.1 != Control::Unwritten).then(|| summary.last.0.to_f64()),
        source: source.to_owned(),
        least: if_known(summary.values.least),
        mean: if_known(summary.values.mean),
        most: if_known(summary.values.most),
        failsafe_s: failsafe_s(summary),
        ..SetpointRow::default()
    }
}

fn failsafe_s(summary: &OutputSummary) -> f64 {
    [Control::Failsafe, Control::Lapsed].iter().map(|&it| seconds(summary.ms[it as usize])).sum()
}

fn seconds(ms: u32) -> f64 {
    f64::from(ms) / 1_000.0
}
