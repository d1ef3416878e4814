//! The plant with another program as its physics: what it tells that program, and what it hears from it.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use num_complex::Complex64;
use poletop_drivers::{Sample, Source, Write};
use poletop_language::Number;
use poletop_plan::{DeviceName, NodeId, Revision};

use super::Plant;
use crate::apparatus::Kind;
use crate::devices::Body;
use crate::feeder::Truth;

/// What the other program has yet to be told.
pub struct Detached {
    writes: Vec<Write>,
    /// As last written. `None` before second 0.
    weather: [Option<f64>; 3],
    controllers: BTreeMap<NodeId, std::sync::Arc<str>>,
}

impl Detached {
    /// It carries no lease, because the plant itself plays the timer by which equipment falls back.
    pub fn pass_on(&mut self, device: &DeviceName, output: &str, write: &poletop_record::Write) {
        let host = self.controllers.get(&write.controller).cloned().unwrap_or_default();
        let bare = unleased(device.clone(), output, write.value);
        self.writes.push(Write {
            source: write.source,
            revision: write.revision,
            version: write.version,
            host,
            ..bare
        });
    }
}

impl Plant {
    pub(crate) fn detach_physics<'a>(&mut self, controllers: impl Iterator<Item = &'a str>) -> Result<()> {
        ensure!(self.feeders.len() == 1, "the OpenDSS plant has one feeder, as `poletop import opendss` makes it");
        if let Some(it) = self.feeders[0].apparatus.iter().find(|it| !matches!(it.kind, Kind::Meter)) {
            anyhow::bail!("the OpenDSS plant has only buses and inverters, and the grid has {}/{}", it.table, it.name);
        }
        self.feeders[0].detach();
        let controllers = controllers.map(|name| (NodeId::of(name), name.into())).collect();
        self.detached = Some(Detached { writes: Vec::new(), weather: [None; 3], controllers });
        Ok(())
    }

    /// What has reached the equipment since the last call. The weather goes with it, as outputs of the feeder.
    pub(crate) fn take_writes(&mut self) -> Vec<Write> {
        let Some(Detached { writes, weather, .. }) = &mut self.detached else { return Vec::new() };
        let feeder = &self.feeders[0];
        let outputs = ["sun", "load", "source"].into_iter().zip(feeder.weather(self.next_tick));
        for ((output, value), last) in outputs.zip(weather).filter(|_| self.begun) {
            if last.replace(value) != Some(value) {
                let device = DeviceName { table: "feeder".into(), id: feeder.name.clone() };
                writes.push(unleased(device, output, Number::from_f64(value)));
            }
        }
        std::mem::take(writes)
    }

    /// A true value, which its sensor has yet to measure.
    pub(crate) fn handle_truth(&mut self, Sample { device, input, columns, values, .. }: &Sample) {
        let Some(&index) = self.by_name.get(device) else { return };
        let value = |name: &str| columns.iter().position(|it| **it == *name).map_or(0.0, |at| values[at].to_f64());
        self.feeders[0].hear(match (self.devices[index].body, &**input) {
            (Body::Bus(_, bus), "voltage") => Truth::BusVoltage(bus, value("pu")),
            (Body::Inverter(_, inverter), "voltage") => Truth::InverterVoltage(inverter, value("pu")),
            (Body::Inverter(_, inverter), "power") => {
                let kva = Complex64::new(value("kw"), value("kvar"));
                Truth::Output { inverter, kva, available_kw: value("available_kw") }
            }
            _ => return,
        });
    }
}

fn unleased(device: DeviceName, output: &str, value: Number) -> Write {
    let (output, source, revision, host) = (output.into(), Source::Rule, Revision(0), "".into());
    Write { device, output, value, source, revision, version: 0, host, lease: None, hold: None }
}
