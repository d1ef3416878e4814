//! Builds a plant, or one shard of it, from a scenario.

use std::collections::BTreeMap;

use poletop_device::Gateway;
use poletop_language::{Diagnostic, Diagnostics};
use poletop_plan::DeviceName;
use poletop_record::{Series, Time};
use poletop_scenario::{Roster, Scenario};
use rand::RngExt;

use super::{Area, FailsafeClock, PHASES, Plant, STEP_PHASES};
use crate::devices::{Body, Device, Sensor};
use crate::episodes::Episodes;
use crate::feeder::Feeder;
use crate::inventory::{Inventory, equipment};
use crate::links::Links;
use crate::wiring::Wiring;
use crate::writes::Writes;
use crate::{Facts, random_for};

/// Up to about eleven days.
const MAX_CLOCK_OFFSET: u64 = 1_000_000_000_000;

impl Plant {
    /// The whole plant, at time 0.
    pub fn new(scenario: &Scenario) -> Result<Plant, Diagnostics> {
        Plant::shard(scenario, |_| true)
    }

    /// The areas that `serves` picks, such as one of [`shards`](crate::shards). They behave as in the whole plant.
    pub fn shard(scenario: &Scenario, serves: impl Fn(&str) -> bool) -> Result<Plant, Diagnostics> {
        let mut inventory = Inventory::of(scenario)?;
        inventory.areas.retain(|area| serves(area));
        Plant::of(scenario, inventory)
    }

    /// Every one of [`shards`](crate::shards).
    pub fn divided(scenario: &Scenario, count: usize) -> Result<Vec<Plant>, Diagnostics> {
        Inventory::of(scenario)?.divide(count).into_iter().map(|share| Plant::of(scenario, share)).collect()
    }

    fn of(scenario: &Scenario, mut inventory: Inventory) -> Result<Plant, Diagnostics> {
        let wirings = feeders_within(&mut inventory).map_err(|error| Diagnostics(vec![error]))?;
        let mut plant = Plant::empty(scenario, &inventory);

        let mut bodies = BTreeMap::new();
        for wiring in &wirings {
            bodies.extend(plant.add_feeder(scenario, &inventory, wiring));
        }
        plant.inputs = std::mem::take(&mut inventory.inputs);
        plant.add_devices(scenario.seed, &inventory, &bodies);
        let facts = Facts::of(&scenario.grid);
        plant.feeders.iter_mut().for_each(|feeder| feeder.learn(&facts));
        plant.episodes.learn(&facts);
        plant.episodes.remodel(Time(0), &inventory.first_model, &plant.feeders);
        Ok(plant)
    }

    /// For a plant that runs without end: it keeps no readings, and only the last write of each output.
    pub fn without_record(mut self) -> Plant {
        self.inputs.iter_mut().for_each(crate::inputs::Input::offer_everything);
        Plant { keeps_record: false, times_reactions: false, ..self }
    }

    fn empty(scenario: &Scenario, inventory: &Inventory) -> Plant {
        let areas = inventory.areas.iter().map(|name| Area {
            name: name.clone(),
            gateway: Gateway::default(),
            clock_offset: random_for(scenario.seed, "gateway", name).random_range(0..MAX_CLOCK_OFFSET),
            devices: Vec::new(),
        });
        let areas: Vec<_> = areas.collect();
        Plant {
            links: Links::new(&Roster::of(&scenario.grid), areas.len(), |name| area_named(&areas, name)),
            areas,
            devices: Vec::new(),
            phases: Vec::new(),
            by_name: BTreeMap::new(),
            inputs: Vec::new(),
            settings: scenario.devices,
            feeders: Vec::new(),
            episodes: Episodes::default(),
            step_phases: vec![Vec::new(); STEP_PHASES],
            events: scenario.plant_events().map(|(at, event)| (at, event.clone())).collect(),
            next_tick: Time(0),
            zero: None,
            begun: false,
            frozen_until: Time(0),
            times_reactions: inventory.times_reactions,
            keeps_record: true,
            driven: 0,
            controlled: 0,
            failsafe: FailsafeClock::default(),
        }
    }

    /// Returns the bodies of its devices.
    fn add_feeder(&mut self, scenario: &Scenario, inventory: &Inventory, wiring: &Wiring) -> Vec<(DeviceName, Body)> {
        let index = self.feeders.len();
        let feeder = Feeder::new(wiring, scenario);
        let inverter_areas = inventory.areas_of(wiring).skip(wiring.buses.len()).take(wiring.inverters.len());
        self.episodes.add_feeder(wiring, inverter_areas.filter_map(|name| area_named(&self.areas, name)));
        self.feeders.push(feeder);
        self.step_phases[random_for(scenario.seed, "physics", &wiring.name).random_range(0..STEP_PHASES)].push(index);

        equipment(wiring).map(|(name, _)| name).zip(Body::all_of(index, wiring)).collect()
    }

    fn add_devices(&mut self, seed: u64, inventory: &Inventory, bodies: &BTreeMap<DeviceName, Body>) {
        let mut by_phase = vec![Vec::new(); PHASES];
        for (name, placed) in &inventory.devices {
            if let Some(area) = area_named(&self.areas, &placed.area) {
                let mut random = random_for(seed, &name.table, &name.id);
                by_phase[random.random_range(0..PHASES)].push((name, placed.driven, area, random));
            }
        }
        for phase in by_phase {
            self.phases.push(self.devices.len()..self.devices.len() + phase.len());
            for (name, driven, area, random) in phase {
                let inputs = (0..self.inputs.len()).filter(|&input| self.inputs[input].table == *name.table);
                self.by_name.insert(name.clone(), self.devices.len());
                self.areas[area].devices.push(self.devices.len());
                self.driven += usize::from(driven);
                self.devices.push(Device {
                    name: name.clone(),
                    area,
                    id: self.areas[area].gateway.add_device(name.clone()),
                    body: bodies.get(name).copied().unwrap_or(Body::None),
                    random,
                    muted_until: Time(0),
                    wave: None,
                    sensors: inputs.map(|input| Sensor { input, last: None, series: Series::default() }).collect(),
                    writes: Writes::new(driven),
                });
            }
        }
    }
}

fn area_named(areas: &[Area], name: &str) -> Option<usize> {
    areas.binary_search_by(|area| (*area.name).cmp(name)).ok()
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
