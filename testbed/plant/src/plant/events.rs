//! Second 0, and the scenario's events.

use std::sync::Arc;
use std::time::Duration;

use poletop_language::Grid;
use poletop_plan::DeviceName;
use poletop_record::Time;
use poletop_scenario::PlantEvent;

use super::Plant;
use crate::devices::{Body, Wave};
use crate::feeder::Feeder;
use crate::inputs::{Input, Played};

impl Plant {
    /// An event that is not in the scenario, such as the press of a button. Names from other shards are ignored.
    pub fn handle_event(&mut self, now: Time, event: &PlantEvent) {
        self.advance(now);
        self.happen(now, event);
    }

    pub(super) fn play_events(&mut self, now: Time) {
        let Some(zero) = self.zero.filter(|&zero| zero <= now) else { return };
        if !std::mem::replace(&mut self.begun, true) {
            self.feeders.iter_mut().for_each(Feeder::begin);
            self.failsafe.start(now);
            self.field.begin(now);
        }
        while let Some((at, event)) = self.events.pop_front_if(|(at, _)| zero + *at <= now) {
            match self.playbacks.pop_front_if(|_| matches!(*event, PlantEvent::Readings(_))) {
                Some(playback) => self.play(playback),
                None => self.happen(zero + at, &event),
            }
        }
    }

    pub(super) fn prepare_playbacks(&mut self) {
        let read = |(_, event): &(Duration, Arc<PlantEvent>)| match &**event {
            PlantEvent::Readings(files) => Some(self.read_playback(files)),
            _ => None,
        };
        self.playbacks = self.events.iter().filter_map(read).collect();
    }

    /// A scenario's files were tried when the plant was built. Any other that is bad plays nothing.
    fn read_playback(&self, files: &Grid) -> Vec<Played> {
        let read = |input: &Input| {
            let table: Arc<str> = input.table.as_str().into();
            let is_here = |id: &str| self.by_name.contains_key(&DeviceName { table: table.clone(), id: id.into() });
            input.read(files, is_here).unwrap_or_else(|_| input.silence())
        };
        self.inputs.iter().map(read).collect()
    }

    fn play(&mut self, playback: Vec<Played>) {
        self.inputs.iter_mut().zip(playback).for_each(|(input, played)| input.played = played);
    }

    fn happen(&mut self, start: Time, event: &PlantEvent) {
        let end = |lasting: &Option<Duration>| start + lasting.unwrap_or(Duration::MAX);
        match event {
            PlantEvent::Ramp { quantity, feeders, to, over } => {
                for feeder in self.feeders_named(feeders.as_deref()) {
                    self.feeders[feeder].ramp(start, *quantity, *to, *over);
                }
            }
            &PlantEvent::Oscillate { ref buses, centre_pu, amplitude_pu, period, ref lasting } => {
                let wave = Box::new(Wave { start, end: end(lasting), centre_pu, amplitude_pu, period });
                for device in self.devices_named("bus", buses) {
                    self.devices[device].wave = Some(wave.clone());
                }
            }
            PlantEvent::Freeze { lasting } => {
                self.frozen_until = self.frozen_until.max(end(lasting));
                self.frozen.add(start, self.frozen_until);
                // A closing freeze costs little, and would flatter a short run more than a long one.
                if let Some(zero) = self.zero.filter(|&zero| self.frozen_until >= zero + self.length) {
                    self.field.read_meters(start - zero);
                }
            }
            PlantEvent::Mute { buses, inverters, lasting } => {
                for index in [self.devices_named("bus", buses), self.devices_named("inverter", inverters)].concat() {
                    let device = &mut self.devices[index];
                    device.muted_until = device.muted_until.max(end(lasting));
                    if let Body::Inverter(feeder, inverter) = device.body {
                        self.episodes.note_muted(start, (feeder, inverter), device.muted_until);
                    }
                }
            }
            PlantEvent::Switch { switches, closed } => {
                for index in self.devices_named("switch", switches) {
                    let position = poletop_language::Number::from_f64((*closed).into());
                    self.devices[index].body.obey(start, "close", position, &mut self.feeders);
                }
            }
            PlantEvent::Readings(files) => self.play(self.read_playback(files)),
            PlantEvent::Field { buses, controllers, fault, lasting } => {
                let gateways = self.gateways_at(buses).into_iter();
                let mut nodes = Vec::from_iter(gateways.map(|it| self.field.nodes[it].info.name.to_string()));
                nodes.extend_from_slice(controllers);
                let is_for_all = buses.is_empty() && controllers.is_empty();
                self.field.add_fault(start, Some(nodes).filter(|_| !is_for_all), *fault, *lasting);
            }
            PlantEvent::LeaveOut { buses, lasting } => {
                let gateways =
                    if buses.is_empty() { (0..self.field.nodes.len()).collect() } else { self.gateways_at(buses) };
                for gateway in gateways {
                    self.field.nodes[gateway].service.leave_out(start, end(lasting));
                }
            }
        }
    }

    /// Some may come twice.
    fn gateways_at(&self, buses: &[String]) -> Vec<usize> {
        let sensors = self.devices_named("bus", buses).into_iter().map(|bus| self.devices[bus].gateway);
        // A bus with no sensor may still have a gateway, for its other devices.
        sensors.chain(buses.iter().filter_map(|bus| self.field.named(&format!("bus/{bus}")))).collect()
    }

    /// `None` means all.
    fn feeders_named(&self, names: Option<&[String]>) -> Vec<usize> {
        let find = |name: &String| self.feeders.binary_search_by(|feeder| (*feeder.name).cmp(name)).ok();
        names.map_or_else(|| (0..self.feeders.len()).collect(), |names| names.iter().filter_map(find).collect())
    }

    fn devices_named(&self, table: &str, ids: &[String]) -> Vec<usize> {
        let find = |id: &String| self.by_name.get(&DeviceName { table: table.into(), id: id.as_str().into() }).copied();
        ids.iter().filter_map(find).collect()
    }
}
