//! Turns the gateways' summaries of one minute into rows. A gateway sums up whatever it reads; the meaning is given here.
//!
//! It knows `voltage(pu)`, `power(kw, available_kw)` and `limit` by name. The program need not read them.

use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_protocol::history::{Control, InputName, InputSummary, OutputSummary, Page, Period, Spread};

use crate::deployed::Deployed;
use crate::explain;
use crate::store::{Batch, DeviceRow, FeederRow, SetpointRow, Time};

/// One period of one gateway. It stays encoded until its minute's turn, since an hour of a large grid may be waiting.
pub struct Collected {
    pub gateway: Arc<str>,
    pub page: Arc<Page>,
    pub number: u32,
    pub bytes: Vec<u8>,
    /// Whether it ended with the minute, so that its last readings can be put beside those of other gateways.
    pub is_aligned: bool,
}

pub struct Opened<'c> {
    pub source: &'c Collected,
    pub period: Period,
}

impl Opened<'_> {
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
}

impl Device<'_> {
    /// With the seconds that it covers.
    fn spread(&self, input: &str, column: &str) -> Option<(Spread, f64)> {
        let (name, summary) = self.inputs.iter().find(|(name, _)| *name.name == *input)?;
        let spread = summary.spreads.get(name.columns.iter().position(|it| **it == *column)?)?;
        Some((*spread, seconds(summary.covered_ms)))
    }
}

pub fn rows(time: Time, collected: &[Collected], newest: &Deployed, in_force: Option<&Deployed>) -> Batch {
    let opened = collected
        .iter()
        .filter_map(|source| Some(Opened { source, period: postcard::from_bytes(&source.bytes).ok()? }));
    let opened: Vec<Opened> = opened.collect();
    let replay = in_force.map(|deployed| explain::Replay::of(deployed, &opened));
    let (deployed, mut batch) = (in_force.unwrap_or(newest), Batch::default());
    let mut feeders: BTreeMap<String, (FeederRow, Option<String>)> = BTreeMap::new();
    // A gateway can have two periods in a minute as it learns the time, and its power must not be counted twice.
    let last_periods: BTreeMap<&str, u32> = collected.iter().map(|it| (&*it.gateway, it.number)).collect();

    for opened in &opened {
        let mut devices: BTreeMap<(&str, &str), Device> = BTreeMap::new();
        opened
            .inputs()
            .for_each(|it| devices.entry((&it.0.device.table, &it.0.device.id)).or_default().inputs.push(it));
        opened.outputs().for_each(|(device, name, it)| devices.entry(device).or_default().outputs.push((name, it)));
        for (&(table, id), device) in &devices {
            let place = deployed.place(table, id);
            let at_its_bus = || devices.get(&("bus", place.bus.as_deref()?))?.spread("voltage", "pu");
            let voltage = device.spread("voltage", "pu").or_else(at_its_bus).map(|(spread, _)| spread);
            let mean = |column| device.spread("power", column).map(|(spread, _)| spread.mean.to_f64());
            let (kw, available_kw) = (mean("kw"), mean("available_kw"));
            let metered_s = device.spread("power", "kw").map_or(0.0, |(_, seconds)| seconds);
            let row = DeviceRow {
                time,
                seconds: seconds(opened.period.length_ms),
                kind: table.to_owned(),
                device: id.to_owned(),
                feeder: place.feeder.as_deref().map(str::to_owned),
                metered_s,
                energy_kwh: kw.map(|kw| kw * metered_s / 3_600.0),
                lost_kwh: kw.zip(available_kw).map(|(kw, available)| (available - kw).max(0.0) * metered_s / 3_600.0),
                lowest_pu: voltage.map(|it| it.least.to_f64()),
                highest_pu: voltage.map(|it| it.most.to_f64()),
                failsafe_s: device.outputs.iter().map(|(_, it)| failsafe_s(it)).fold(0.0, f64::max),
                gateway: opened.source.gateway.to_string(),
                boot: opened.source.page.boot.into(),
                period: opened.source.number.into(),
            };
            for &(output, summary) in &device.outputs {
                let mut setpoint = SetpointRow { rated_kw: place.rated_kw, ..setpoint_row(&row, output, summary) };
                explain::add_reasons(&mut setpoint, summary, replay.as_ref().filter(|_| opened.source.is_aligned));
                batch.setpoints.push(setpoint);
            }
            if let Some(feeder) = &row.feeder {
                let first = FeederRow {
                    time,
                    feeder: feeder.clone(),
                    ceiling_pu: Some(deployed.ceiling_pu(feeder)),
                    ..<_>::default()
                };
                let (sums, peak_bus) = feeders.entry(feeder.clone()).or_insert((first, None));
                if row.highest_pu > sums.highest_pu {
                    peak_bus.clone_from(&place.bus);
                }
                let is_last = last_periods[&*opened.source.gateway] == opened.source.number;
                let limit_kw = device.outputs.iter().find(|it| it.0 == "limit").map(|it| it.1.values.mean.to_f64());
                let [output_kw, available_kw, limit_kw] = [kw, available_kw, limit_kw].map(|it| it.filter(|_| is_last));
                let (lowest_pu, highest_pu) = (row.lowest_pu, row.highest_pu);
                sums.add(&FeederRow { lowest_pu, highest_pu, output_kw, available_kw, limit_kw, ..<_>::default() });
            }
            batch.devices.push(row);
        }
    }
    for row in &mut batch.setpoints {
        if let Some((feeder, peak_bus)) = row.feeder.as_ref().and_then(|feeder| feeders.get(feeder)) {
            (row.peak_bus, row.peak_pu) = (peak_bus.clone(), feeder.highest_pu);
            row.ceiling_pu = feeder.ceiling_pu.filter(|_| in_force.is_some());
        }
    }
    Batch { feeders: feeders.into_values().map(|(row, _)| row).collect(), ..batch }
}

fn setpoint_row(device: &DeviceRow, output: &str, summary: &OutputSummary) -> SetpointRow {
    let source = match summary.last.1 {
        Control::Rule => "rule",
        Control::Hold => "hold",
        Control::Failsafe => "failsafe",
        Control::Lapsed => "lapsed",
        Control::Unwritten => "unwritten",
    };
    SetpointRow {
        time: device.time,
        device: device.device.clone(),
        feeder: device.feeder.clone(),
        output: output.to_owned(),
        value: summary.last.0.to_f64(),
        source: source.to_owned(),
        least: summary.values.least.to_f64(),
        mean: summary.values.mean.to_f64(),
        most: summary.values.most.to_f64(),
        failsafe_s: failsafe_s(summary),
        ..SetpointRow::default()
    }
}

fn failsafe_s(summary: &OutputSummary) -> f64 {
    [Control::Failsafe, Control::Lapsed, Control::Unwritten].iter().map(|&it| seconds(summary.ms[it as usize])).sum()
}

fn seconds(ms: u32) -> f64 {
    f64::from(ms) / 1_000.0
}
