//! Carries out the writes that reach devices, and keeps the record of them.

use std::time::Duration;

use poletop_device::{Actuation, Effect};
use poletop_record::{ByDevice, InputRecord, Outcome, PlantRecord, Source, Time, Write};

use super::Plant;
use crate::devices::{Body, Device};

/// Totals the time that inverters spend in fail-safe.
#[derive(Default)]
pub struct FailsafeClock {
    pub inverters: usize,
    /// `None` before second 0.
    counted_to: Option<Time>,
    total: Duration,
}

impl FailsafeClock {
    pub fn start(&mut self, now: Time) {
        self.counted_to = Some(now);
    }

    fn count_to(&mut self, now: Time) {
        if let Some(counted_to) = &mut self.counted_to {
            self.total += (now - *counted_to) * self.inverters as u32;
            *counted_to = now.max(*counted_to);
        }
    }
}

impl Plant {
    /// The plant's lag is not in it: only a driver with a real clock can know that.
    pub fn finish(mut self, end: Time) -> PlantRecord {
        self.advance(end);
        self.failsafe.count_to(end);
        let mut record = PlantRecord::default();
        for device in std::mem::take(&mut self.devices) {
            self.hand_in(device, &mut record);
        }
        record.clock_offsets = self.areas.iter().map(|area| (area.name.to_string(), area.clock_offset)).collect();
        record.episodes = self.episodes.finish();
        record.episodes.sort_by(|a, b| (a.start, &a.feeder).cmp(&(b.start, &b.feeder)));
        record.totals.failsafe_inverter_s = self.failsafe.total.as_secs_f64();
        self.feeders.iter().for_each(|feeder| record.totals.merge(feeder.totals()));
        record
    }

    fn hand_in(&self, device: Device, record: &mut PlantRecord) {
        for sensor in device.sensors {
            let input = &self.inputs[sensor.input];
            let Some(key) = input.key.clone() else { continue };
            let readings = record.readings.entry(input.offered.name.to_string()).or_insert_with(|| {
                let columns = input.offered.columns.iter().map(ToString::to_string).collect();
                InputRecord { key, columns, devices: ByDevice::new() }
            });
            if !sensor.series.is_empty() {
                readings.devices.insert(device.name.id.clone(), sensor.series);
            }
        }
        let area = &self.areas[device.area];
        let expiry = |output: &str| Some(area.plant_time(area.gateway.expiry(device.id, output)?));
        for (output, writes) in device.writes.finish(expiry) {
            record.writes.entry(output.to_string()).or_default().insert(device.name.id.clone(), writes);
        }
    }

    pub(super) fn actuate(&mut self, area: usize, actuation: &Actuation) {
        let Some(write) = self.note_write(area, actuation).filter(|write| write.outcome == Outcome::Applied) else {
            return;
        };
        let area = &self.areas[area];
        let device = &mut self.devices[area.devices[actuation.device.0 as usize]];
        if write.source == Source::Rule && std::mem::take(&mut device.writes.awaits_control) {
            self.controlled += 1;
        }
        device.body.obey(write.at, &actuation.output, write.value, &mut self.feeders);
        let Body::Inverter(feeder, inverter) = device.body else { return };

        // An output that a new program has dropped lapses for good, and that is no failure.
        let in_failsafe = write.source != Source::Rule && area.gateway.is_claimed(device.id, &actuation.output);
        self.failsafe.count_to(write.at);
        self.failsafe.inverters -= usize::from(device.writes.in_failsafe());
        device.writes.set_failsafe(&actuation.output, in_failsafe);
        self.failsafe.inverters += usize::from(device.writes.in_failsafe());

        if &*actuation.output == "limit" && write.source == Source::Rule {
            self.episodes.note_computed_limit(write.at, (feeder, inverter), write.value, &self.feeders);
        }
    }

    fn note_write(&mut self, area: usize, actuation: &Actuation) -> Option<Write> {
        let Actuation { at, device, ref output, setpoint, effect, ends } = *actuation;
        let area = &self.areas[area];
        let writes = &mut self.devices[area.devices[device.0 as usize]].writes;
        let mut held = writes.held(output);
        if let (Some(held), Some(expiry)) = (&mut held, ends) {
            held.expires = area.plant_time(expiry);
        }
        let at = area.plant_time(at);
        let write = match effect {
            Effect::Lapsed => Write { at, value: setpoint.failsafe, source: Source::Lapse, ..*held? },
            Effect::Applied { by } | Effect::Expired { by } => Write {
                at,
                controller: self.links.get(by)?.controller,
                revision: setpoint.revision,
                version: setpoint.version,
                value: setpoint.value,
                source: setpoint.source.into(),
                outcome: if effect == (Effect::Applied { by }) { Outcome::Applied } else { Outcome::Expired },
                expires: area.plant_time(setpoint.expires),
            },
        };
        writes.add(output, write, self.keeps_record);
        Some(write)
    }
}
