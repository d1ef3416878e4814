//! A gateway's turn: each of its devices is read, and it is given the samples.

use std::time::Duration;

use poletop_record::Time;
use rand::RngExt;

use super::Plant;
use crate::devices::Body;
use crate::inputs::{Meter, Values};

impl Plant {
    pub(super) fn sample(&mut self, now: Time, gateway: usize) {
        let elapsed_ms = ((now - self.frozen_for) - Time(0)).as_millis() as i64;
        self.field.nodes[gateway].tell_time(now, self.calendar_ms + elapsed_ms, now < self.frozen_until);
        if !self.keeps_record {
            self.field.nodes[gateway].reach_its_devices(|name| self.by_name.get(name).copied());
        }
        let mut turn = 0;
        for place in 0..self.field.nodes[gateway].devices.len() {
            let index = self.field.nodes[gateway].devices[place];
            for sensor in 0..self.devices[index].sensors.len() {
                let input = &self.inputs[self.devices[index].sensors[sensor].input];
                let every = self.meters.get(&*input.offered.name).copied();
                let values = self.measure(now, gateway, (index, sensor), every);
                let (device, node) = (&mut self.devices[index], &mut self.field.nodes[gateway]);
                let is_muted = now < device.muted_until;
                let (name, sensor) = (&device.name, &mut device.sensors[sensor]);
                let input = &self.inputs[sensor.input];
                // A meter with a period of its own repeats its last report to a gateway that has missed it.
                let last = sensor.taken.zip(sensor.last.as_ref()).filter(|_| every.is_some() && !is_muted);
                node.sample(turn, name, input, values.as_ref().map(|values| (now, values)).or(last));
                turn += 1;
                if self.keeps_record && input.key.is_some() {
                    let is_kept = input.is_kept && !input.is_offered();
                    let revision = is_kept.then(|| node.reads_as_of(name)).flatten();
                    if let Some(revision) = revision.filter(|&revision| revision > device.reader.1) {
                        device.reader = (gateway, revision);
                    }
                    let is_own = is_kept && device.reader.0 == gateway;
                    let values = if is_own { node.read_own(name, input) } else { values };
                    values.into_iter().for_each(|values| sensor.series.push(now, &values));
                }
            }
        }
        self.field.run(now, gateway);
        if self.keeps_record {
            self.field.nodes[gateway].note_rows(now, (self.calendar_ms + elapsed_ms) / 1_000);
        }
    }

    /// `None` if the device has nothing new to say, is muted, or its sample is lost.
    fn measure(
        &mut self,
        now: Time,
        gateway: usize,
        (index, sensor): (usize, usize),
        every: Option<Duration>,
    ) -> Option<Values> {
        let device = &mut self.devices[index];
        let is_due = match every {
            Some(every) => device.reports(now, sensor, every),
            None => device.is_due(now, self.settings.measure_every),
        };
        if !is_due || now < device.muted_until {
            return None;
        }
        let input = &self.inputs[device.sensors[sensor].input];
        let values = match now < self.frozen_until || device.sensors[sensor].taken == Some(now) {
            true => device.sensors[sensor].last.clone(),
            false => device.read(now, input, &self.feeders, &self.settings),
        };
        let is_lost =
            values.is_some() && self.settings.loss > 0.0 && device.random.random::<f64>() < self.settings.loss;
        if !is_lost {
            device.sensors[sensor].last.clone_from(&values);
            device.sensors[sensor].taken = Some(now);
        }
        let values = values?;
        match (input.meter.as_ref().filter(|_| self.times_reactions), device.body) {
            (Some((Meter::Power, _)), Body::Inverter(feeder, inverter)) => {
                self.episodes.note_power(now, (feeder, inverter), input.measurement(&values).filter(|_| !is_lost));
            }
            (Some((Meter::Voltage, _)), Body::Bus(feeder, bus)) => {
                if let Some(hold) = device.wave.as_ref().filter(|wave| wave.is_a_hold(now)) {
                    self.episodes.note_hold(now, (feeder, bus), gateway, values[0], hold.end, &self.feeders);
                }
                // No controller can know of a reading whose gateway is down, so it is like one that is muted.
                if self.field.nodes[gateway].is_heard(now)
                    && let Some(watch) =
                        self.episodes.note_voltage(now, (feeder, bus), values[0]).filter(|_| self.begun)
                {
                    self.episodes.start(now, watch, &self.feeders, &self.field.reachable);
                }
            }
            _ => {}
        }
        (!is_lost).then_some(values)
    }
}
