//! Builds a plant, or one shard of it, from a scenario.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::{Diagnostic, Diagnostics};
use poletop_plan::{DeviceName, Revision};
use poletop_record::{Series, Time};
use poletop_scenario::{Devices, Happening, Scenario};
use rand::RngExt;
use rayon::prelude::*;

use super::{Events, FailsafeClock, PHASES, Plant, STEP_PHASES};
use crate::devices::{Body, Device, Sensor};
use crate::episodes::Episodes;
use crate::feeder::Feeder;
use crate::field::Field;
use crate::inventory::{Inventory, Placed, equipment};
use crate::wiring::Wiring;
use crate::writes::Writes;
use crate::{Facts, GatewayInfo, random_for};

impl Plant {
    /// The whole plant, at time 0.
    pub fn new(scenario: &Scenario) -> Result<Plant, Diagnostics> {
        Plant::shard(scenario, |_| true)
    }

    /// The areas that `serves` picks, such as one of [`shards`](crate::shards). They behave as in the whole plant.
    pub fn shard(scenario: &Scenario, serves: impl Fn(&str) -> bool) -> Result<Plant, Diagnostics> {
        let mut inventory = Inventory::of(scenario)?;
        inventory.areas.retain(|area| serves(area));
        Plant::of(scenario, inventory, events_of(scenario), &Facts::of(&scenario.grid))
    }

    /// Every one of [`shards`](crate::shards).
    pub fn divided(scenario: &Scenario, count: usize) -> Result<Vec<Plant>, Diagnostics> {
        let (shares, events, facts) =
            (Inventory::of(scenario)?.divide(count), events_of(scenario), Facts::of(&scenario.grid));
        let plants: Vec<_> =
            shares.into_par_iter().map(|share| Plant::of(scenario, share, events.clone(), &facts)).collect();
        plants.into_iter().collect()
    }

    fn of(scenario: &Scenario, mut inventory: Inventory, events: Events, facts: &Facts) -> Result<Plant, Diagnostics> {
        let wirings = feeders_within(&mut inventory).map_err(|error| Diagnostics(vec![error]))?;
        let mut plant = Plant::empty(scenario, &inventory, events);

        let mut bodies = BTreeMap::new();
        for wiring in &wirings {
            bodies.extend(plant.add_feeder(scenario, &inventory, wiring));
        }
        plant.inputs = std::mem::take(&mut inventory.inputs);
        plant.add_devices(scenario.seed, &inventory, &bodies);
        plant.prepare_playbacks();
        plant.feeders.iter_mut().for_each(|feeder| feeder.learn(facts));
        plant.episodes.learn(facts);
        plant.episodes.remodel(Time(0), &inventory.first_model, &plant.feeders);
        Ok(plant)
    }

    /// For a plant that runs without end: it keeps no readings, and only the last write of each output.
    pub fn without_record(mut self) -> Plant {
        self.inputs.iter_mut().for_each(crate::inputs::Input::offer_everything);
        self.field.keeps_record = false;
        Plant { keeps_record: false, times_reactions: false, ..self }
    }

    /// Its calendar begins this long after 1970, and not on the day that scenarios have.
    pub fn starting_at(self, since_1970: std::time::Duration) -> Plant {
        Plant { calendar_ms: since_1970.as_millis() as i64, ..self }
    }

    fn empty(scenario: &Scenario, inventory: &Inventory, events: Events) -> Plant {
        let mut gateways = BTreeMap::new();
        for (_, Placed { area, later_areas, controller, gateways: names, .. }) in inventory.served_devices() {
            for name in names {
                let info = || GatewayInfo {
                    name: name.clone(),
                    area: area.clone(),
                    later_areas: BTreeSet::new(),
                    controller: controller.clone(),
                };
                gateways
                    .entry(name)
                    .or_insert_with(info)
                    .later_areas
                    .extend(later_areas.intersection(&inventory.areas).cloned());
            }
        }
        Plant {
            areas: inventory.areas.iter().cloned().collect(),
            field: Field::new(scenario, gateways.into_values().collect()),
            devices: Vec::new(),
            phases: vec![Vec::new(); PHASES],
            by_name: Default::default(),
            inputs: Vec::new(),
            settings: scenario.devices,
            meters: scenario.meters.clone(),
            feeders: Vec::new(),
            detached: None,
            episodes: Episodes::new(scenario.meters.values().copied().fold(scenario.devices.measure_every, Ord::max)),
            step_phases: vec![Vec::new(); STEP_PHASES],
            events,
            playbacks: Default::default(),
            next_tick: Time(0),
            zero: None,
            length: scenario.length,
            start_over: scenario.start_over,
            begun: false,
            calendar_ms: poletop_scenario::CALENDAR_S * 1_000,
            frozen_until: Time(0),
            frozen: Default::default(),
            frozen_for: Default::default(),
            late_failsafes: 0,
            unattended: Default::default(),
            times_reactions: inventory.times_reactions,
            keeps_record: true,
            has_requests: scenario.events.iter().any(|event| matches!(event.happening, Happening::Operator(_))),
            driven: 0,
            controlled: 0,
            failsafe: FailsafeClock::default(),
        }
    }

    /// Returns the bodies of its devices.
    fn add_feeder(&mut self, scenario: &Scenario, inventory: &Inventory, wiring: &Wiring) -> Vec<(DeviceName, Body)> {
        let index = self.feeders.len();
        let feeder = Feeder::new(wiring, scenario);
        let inverters = equipment(wiring).skip(wiring.buses.len()).take(wiring.inverters.len());
        let gateways = inverters.filter_map(|(name, _)| self.field.named(&inventory.devices[&name].gateways[0]));
        self.episodes.add_feeder(wiring, gateways);
        self.feeders.push(feeder);
        self.step_phases[random_for(scenario.seed, "physics", &wiring.name).random_range(0..STEP_PHASES)].push(index);

        equipment(wiring).map(|(name, _)| name).zip(Body::all_of(index, wiring)).collect()
    }

    fn add_devices(&mut self, seed: u64, inventory: &Inventory, bodies: &BTreeMap<DeviceName, Body>) {
        let mut phase_of = Vec::new();
        for (gateway, node) in self.field.nodes.iter().enumerate() {
            phase_of.push(random_for(seed, "phase", &node.info.name).random_range(0..PHASES));
            self.phases[phase_of[gateway]].push(gateway);
        }
        let gateway = |name: &Arc<str>| self.field.named(name).expect("every device's gateway is in the field");
        let gateways =
            |(name, placed): (_, &Placed)| (name, placed.driven, placed.gateways.iter().map(gateway).collect());
        let mut devices: Vec<(&DeviceName, bool, Vec<usize>)> = inventory.served_devices().map(gateways).collect();
        devices.sort_by_key(|(.., gateways)| (phase_of[gateways[0]], gateways[0]));
        let polls = self.settings.measure_every.div_duration_f64(Devices::POLL).round() as u8;
        self.devices.reserve_exact(devices.len());
        for (name, driven, gateways) in devices {
            let first_poll =
                if polls > 1 { random_for(seed, "meter", &name.to_string()).random_range(0..polls) } else { 0 };
            let inputs = (0..self.inputs.len()).filter(|&input| self.inputs[input].table == *name.table);
            self.by_name.insert(name.clone(), self.devices.len());
            gateways.iter().for_each(|&gateway| self.field.nodes[gateway].devices.push(self.devices.len()));
            self.driven += usize::from(driven);
            self.failsafe.inverters += usize::from(driven && matches!(bodies.get(name), Some(Body::Inverter(..))));
            self.devices.push(Device {
                name: name.clone(),
                gateway: gateways[0],
                reader: (gateways[0], Revision(0)),
                body: bodies.get(name).copied().unwrap_or(Body::None),
                random: random_for(seed, &name.table, &name.id),
                muted_until: Time(0),
                measures_from: Time(0) + Devices::POLL * first_poll.into(),
                wave: None,
                sensors: inputs
                    .map(|input| Sensor {
                        input,
                        last: None,
                        taken: None,
                        next_report: None,
                        series: Series::default(),
                    })
                    .collect(),
                writes: Writes::new(driven),
            });
        }
    }
}

fn events_of(scenario: &Scenario) -> Events {
    scenario.plant_events().map(|(at, event)| (at, Arc::new(event.clone()))).collect()
}

/// Takes out the feeders that lie in the inventory's areas, in order of name.
fn feeders_within(inventory: &mut Inventory) -> Result<Vec<Wiring>, Diagnostic> {
    for (feeder, crossed) in &inventory.crossings {
        let area = |served| crossed.iter().find(|area| inventory.areas.contains(*area) == served);
        if let (Some(inside), Some(outside)) = (area(true), area(false)) {
            let title = format!("feeder `{feeder}` runs through areas `{inside}` and `{outside}`");
            return Err(Diagnostic::error(title).help("one plant must serve both"));
        }
    }
    let mut within = std::mem::take(&mut inventory.feeders);
    within.retain(|wiring| inventory.areas_of(wiring).next().is_some_and(|area| inventory.areas.contains(area)));
    within.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(within)
}
