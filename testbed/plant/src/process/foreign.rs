//! A plant that is not this crate's: it is steered as ours is, but cannot read a scenario or write a packed record. So
//! it gets a briefing in JSON after its `Setup`, and leaves its record in JSON. `docs/opendss.md` lays both out.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use poletop_language::{Number, Sheet};
use poletop_plan::{ControllerId, Revision};
use poletop_record::{ByDevice, Episode, InputRecord, Outcome, PlantRecord, Quality, Series, Source, Time, Write};
use poletop_scenario::{PlantEvent, Scenario};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::Facts;
use crate::inputs::Input;
use crate::inventory::Inventory;

const SHEETS: [&str; 4] = ["controller", "feeder", "bus", "inverter"];
const NO_PLAYBACK: &str = "the OpenDSS plant does not play back `readings`";

pub struct Briefing {
    pub(super) json: Value,
    /// By input that the scenario's programs use: the name of its key column.
    keys: BTreeMap<String, String>,
}

impl Briefing {
    /// Refuses a scenario that needs more than one feeder's physics.
    pub fn new(scenario: &Scenario, model: &Path) -> Result<Briefing> {
        ensure!(scenario.readings.is_none(), NO_PLAYBACK);
        let events: Vec<_> = scenario.plant_events().map(|(at, event)| describe(at, event)).collect::<Result<_>>()?;
        let inputs = inputs(scenario)?;
        let keys = inputs.iter().filter_map(|it| Some((it.offered.name.to_string(), it.key.clone()?))).collect();
        let recorded = inputs.iter().filter(|it| it.key.is_some()).map(|it| (&it.table, &it.offered.name));
        let mut meters = json!({});
        inputs.iter().for_each(|it| meters[&it.table][&*it.offered.name] = json!(it.offered.columns));
        let grid: BTreeMap<_, _> =
            SHEETS.map(|name| (name, scenario.grid.sheets.get(name).map_or(Vec::new(), rows))).into();
        let devices = scenario.devices;
        let json = json!({
            "model": model,
            "grid": grid,
            "inputs": recorded.collect::<Vec<_>>(),
            "meters": meters,
            "moment_s": Quality::moment_for(scenario.length).as_secs_f64(),
            "facts": Facts::of(&scenario.grid),
            "seed": scenario.seed,
            "sun": scenario.sun,
            "devices": {
                "noise_pu": devices.noise_pu,
                "noise_kw": devices.noise_kw,
                "loss": devices.loss,
                "response_s": devices.response_s,
                "delay_s": devices.delay_s,
                "kva_per_kw": devices.kva_per_kw,
                "curves": devices.curves,
            },
            "events": events,
        });
        Ok(Briefing { json, keys })
    }

    pub(super) fn read_record(&self, json: &[u8]) -> Result<PlantRecord> {
        let plain: PlainRecord = serde_json::from_slice(json).context("cannot understand the plant's record")?;
        let mut record = PlantRecord { episodes: plain.episodes, ..PlantRecord::default() };
        for (name, PlainInput { columns, devices }) in plain.readings {
            let key = self.keys.get(&name).with_context(|| format!("no program reads `{name}`"))?.clone();
            let devices = devices.into_iter().map(|(id, flat)| (id, series(&flat, columns.len()))).collect();
            record.readings.insert(name, InputRecord { key, columns, devices });
        }
        for (output, device, at, controller, revision, version, value, source, outcome, expires) in plain.writes {
            let controller = ControllerId::of(&controller);
            let write = Write { at, controller, revision, version, value, source, outcome, expires };
            record.writes.entry(output).or_default().entry(device).or_default().push(write);
        }
        let totals = &mut record.totals;
        (totals.failsafe_inverter_s, totals.over_limit_bus_s) = (plain.failsafe_inverter_s, plain.over_limit_bus_s);
        (totals.energy_kwh, totals.quality) = (plain.energy_kwh, plain.quality);
        plain.lag.into_iter().for_each(|(late, count)| totals.lag.add(Duration::from_micros(late), count));
        Ok(record)
    }
}

/// Those that its devices report.
fn inputs(scenario: &Scenario) -> Result<Vec<Input>> {
    let Inventory { areas, devices, feeders, mut inputs, .. } = Inventory::of(scenario)?;
    let is_one = areas.len() == 1 && feeders.len() == 1;
    ensure!(is_one, "the OpenDSS plant has one feeder in one area, as `poletop import opendss` makes them");
    if let Some(device) = devices.keys().find(|device| !["bus", "inverter"].contains(&&*device.table)) {
        bail!("the OpenDSS plant has only buses and inverters, and a program needs {device}");
    }
    if let Some(unknown) = inputs.iter().find(|input| input.key.is_some() && input.meter.is_none()) {
        bail!("the OpenDSS plant cannot measure `{}`", unknown.offered.name);
    }
    inputs.retain(|input| input.meter.is_some());
    Ok(inputs)
}

fn rows(sheet: &Arc<Sheet>) -> Vec<BTreeMap<&str, &str>> {
    (0..sheet.row_count()).map(|row| sheet.header().zip(sheet.row(row)).collect()).collect()
}

fn describe(at: Duration, event: &PlantEvent) -> Result<Value> {
    let seconds = |lasting: &Option<Duration>| lasting.map(|lasting| lasting.as_secs_f64());
    let mut json = match event {
        PlantEvent::Ramp { quantity, to, over, .. } => {
            json!({ "do": "ramp", "quantity": quantity, "to": to, "over_s": over.as_secs_f64() })
        }
        PlantEvent::Oscillate { buses, centre_pu, amplitude_pu, period, lasting } => json!({
            "do": "oscillate",
            "buses": buses,
            "centre_pu": centre_pu,
            "amplitude_pu": amplitude_pu,
            "period_s": period.as_secs_f64(),
            "for_s": seconds(lasting),
        }),
        PlantEvent::Freeze { lasting } => json!({ "do": "freeze", "for_s": seconds(lasting) }),
        PlantEvent::Mute { buses, inverters, lasting } => {
            json!({ "do": "mute", "buses": buses, "inverters": inverters, "for_s": seconds(lasting) })
        }
        PlantEvent::Switch { .. } => bail!("the OpenDSS plant does not work switches"),
        PlantEvent::Readings(_) => bail!(NO_PLAYBACK),
    };
    json["at_s"] = at.as_secs_f64().into();
    Ok(json)
}

#[derive(Deserialize)]
struct PlainRecord {
    readings: BTreeMap<String, PlainInput>,
    writes: Vec<PlainWrite>,
    episodes: Vec<Episode>,
    failsafe_inverter_s: f64,
    over_limit_bus_s: f64,
    energy_kwh: f64,
    #[serde(default)]
    quality: Quality,
    /// Microseconds late, and how many devices' turns were.
    lag: Vec<(u64, u64)>,
}

#[derive(Deserialize)]
struct PlainInput {
    columns: Vec<String>,
    /// A time and its values, then the next. A `Number` counts millionths, and so serves for microseconds too.
    devices: ByDevice<Vec<Number>>,
}

/// Output, device and then the fields of a [`Write`], with the controller's name.
type PlainWrite = (String, Arc<str>, Time, String, Revision, u64, Number, Source, Outcome, Time);

fn series(flat: &[Number], width: usize) -> Series {
    let mut series = Series::default();
    for reading in flat.chunks_exact(1 + width) {
        series.push(Time(reading[0].millionths().unsigned_abs()), &reading[1..]);
    }
    series
}
