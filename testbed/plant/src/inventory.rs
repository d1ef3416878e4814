//! Everything that a scenario's plant must have, and which substation area each device stands in.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use petgraph::unionfind::UnionFind;
use poletop_language::{Diagnostic, Diagnostics, Gateways, Grid, Kind, Model, Program, Relation, Role};
use poletop_plan::DeviceName;
use poletop_scenario::{Happening, ProgramText, Request, Roster, Scenario};
use rustc_hash::FxHashMap;

use crate::GridModel;
use crate::inputs::{Declared, Input, Meter};
use crate::kinds::Kinds;
use crate::wiring::{Wiring, survey};

pub struct Inventory {
    pub areas: BTreeSet<Arc<str>>,
    pub devices: BTreeMap<DeviceName, Placed>,
    pub feeders: Vec<Wiring>,
    /// The feeders that run through several areas, by their wires or in any grid model, with those areas.
    pub crossings: Crossings,
    pub first_model: Arc<GridModel>,
    pub inputs: Vec<Input>,
    /// Whether a program reads the voltages of buses and sets limits. Reaction times mean nothing otherwise.
    pub times_reactions: bool,
}

type Crossings = BTreeMap<Arc<str>, BTreeSet<Arc<str>>>;

pub struct Placed {
    pub area: Arc<str>,
    /// Any others that later models put it in.
    pub later_areas: BTreeSet<Arc<str>>,
    /// The controller that it belongs to in the first grid model that has it.
    pub controller: Arc<str>,
    /// Its gateway in that model, and then any others that later models give it.
    pub gateways: Vec<Arc<str>>,
    /// Whether the first program gives it a setpoint, so that second 0 waits for it.
    pub driven: bool,
}

/// Shares the areas among at most `count` plants, with about as many devices in each. Areas that a feeder runs
/// through stay together.
pub fn shards(scenario: &Scenario, count: usize) -> Result<Vec<Vec<String>>, Diagnostics> {
    Ok(Inventory::of(scenario)?.shards(count))
}

impl Inventory {
    pub fn of(scenario: &Scenario) -> Result<Inventory, Diagnostics> {
        let mut deployments = scenario.deployments();
        deployments.extend(other_pairings(scenario));
        deployments.dedup_by(|a, b| a.0 == b.0 && std::ptr::eq(a.1, b.1));
        let mut found = Found::default();
        let mut grids: Vec<&Grid> = Vec::new();
        for (index, (text, grid)) in deployments.into_iter().enumerate() {
            let checked = poletop_language::check(&text.name, &text.text);
            match checked.and_then(|program| Ok((Model::bind(&program, grid)?, program))) {
                Ok((model, program)) => found.add_deployment(&program, &model, grid, index == 0),
                Err(refusal) if index == 0 => return Err(refusal),
                // The keepers will refuse it too.
                Err(_) => continue,
            }
            grids.push(grid);
        }
        grids.dedup_by(|a, b| std::ptr::eq(*a, *b));
        found.into_inventory(scenario, &grids).map_err(|error| Diagnostics(vec![error]))
    }

    fn shards(&self, count: usize) -> Vec<Vec<String>> {
        let areas: Vec<_> = self.areas.iter().collect();
        let index_of = |area: &Arc<str>| areas.partition_point(|other| *other < area);
        let mut joined = UnionFind::new(areas.len());
        for crossed in self.crossings.values() {
            let crossed: Vec<_> = crossed.iter().map(index_of).collect();
            for &area in &crossed {
                joined.union(crossed[0], area);
            }
        }

        let mut groups: BTreeMap<usize, (usize, Vec<String>)> = BTreeMap::new();
        for (index, area) in areas.iter().enumerate() {
            groups.entry(joined.find(index)).or_insert((1, Vec::new())).1.push(area.to_string());
        }
        for placed in self.devices.values() {
            groups.entry(joined.find(index_of(&placed.area))).and_modify(|group| group.0 += 1);
        }
        let mut groups: Vec<_> = groups.into_values().collect();
        groups.sort();

        let mut shards = vec![(0, Vec::new()); count.min(groups.len()).max(1)];
        for (devices, areas) in groups.into_iter().rev() {
            let lightest = shards.iter_mut().min_by_key(|shard| shard.0).expect("there is a shard");
            lightest.0 += devices;
            lightest.1.extend(areas);
        }
        shards.into_iter().map(|shard| shard.1).collect()
    }

    /// One for each of [`shards`].
    pub fn divide(mut self, count: usize) -> Vec<Inventory> {
        let empty = |areas: Vec<String>| Inventory {
            areas: areas.into_iter().map(Arc::from).collect(),
            devices: BTreeMap::new(),
            feeders: Vec::new(),
            crossings: Crossings::new(),
            first_model: self.first_model.clone(),
            inputs: self.inputs.clone(),
            times_reactions: self.times_reactions,
        };
        let mut shares: Vec<_> = self.shards(count).into_iter().map(empty).collect();
        let areas = shares.iter().zip(0..).flat_map(|(share, at)| share.areas.iter().map(move |it| (it.clone(), at)));
        let share_of: FxHashMap<Arc<str>, usize> = areas.collect();
        for feeder in std::mem::take(&mut self.feeders) {
            let share = self.areas_of(&feeder).next().map_or(0, |area| share_of[area]);
            shares[share].feeders.push(feeder);
        }
        for (name, placed) in self.devices {
            shares[share_of[&placed.area]].devices.insert(name, placed);
        }
        shares
    }

    /// Those in its areas.
    pub fn served_devices(&self) -> impl Iterator<Item = (&DeviceName, &Placed)> {
        self.devices.iter().filter(|(_, placed)| self.areas.contains(&placed.area))
    }

    /// The area of each of a feeder's devices, in the order of [`equipment`].
    pub fn areas_of(&self, feeder: &Wiring) -> impl Iterator<Item = &Arc<str>> {
        equipment(feeder).map(|(name, _)| &self.devices[&name].area)
    }
}

/// A deploy may be refused, or overtaken by a later one. So a program that comes with no grid model may run on any.
fn other_pairings(scenario: &Scenario) -> Vec<(&ProgramText, &Grid)> {
    let mut grids = Vec::from_iter(scenario.deployments().into_iter().map(|(_, grid)| grid));
    grids.dedup_by(|a, b| std::ptr::eq(*a, *b));
    let programs = scenario.events.iter().filter_map(|event| match &event.happening {
        Happening::Operator(Request::Deploy { program, grid: None, .. }) if grids.len() > 1 => Some(program),
        _ => None,
    });
    // And each stays through the models that come with the others.
    let all = Vec::from_iter(scenario.deployments().into_iter().map(|(program, _)| program));
    let are_several = grids.len() > 1 && all.iter().any(|it| !poletop_language::program_name(&it.text).is_main());
    let programs = programs.chain(all.into_iter().filter(|_| are_several));
    programs.flat_map(|program| grids.iter().map(move |&grid| (program, grid))).collect()
}

/// A feeder's buses, then its inverters, then its other apparatus, each with the controller that it belongs to.
pub fn equipment(feeder: &Wiring) -> impl Iterator<Item = (DeviceName, &str)> {
    let bus = Arc::<str>::from("bus");
    let buses = feeder.buses.iter().enumerate().map(move |(index, wired)| (bus.clone(), &wired.name, index));
    let inverters = feeder.inverters.iter().map(|wired| (wired.table.clone(), &wired.name, wired.bus));
    let apparatus = feeder.apparatus.iter().map(|wired| (wired.table.clone(), &wired.name, wired.bus));
    buses
        .chain(inverters)
        .chain(apparatus)
        .map(|(table, id, bus)| (DeviceName { table, id: id.clone() }, &*feeder.buses[bus].controller))
}

/// An episode waits for inverters wherever they are wired, so one plant must have all that a model puts on a feeder.
fn crossings(feeders: &[Wiring], later_grids: &[&Grid], devices: &BTreeMap<DeviceName, Placed>) -> Crossings {
    let models: Vec<_> = later_grids.iter().map(|grid| GridModel::of(grid)).collect();
    let mut crossings = Crossings::new();
    for wiring in feeders {
        for (name, _) in equipment(wiring) {
            let modelled = models.iter().filter_map(|model| match &*name.table {
                "bus" => model.buses.get(&name.id),
                "inverter" => model.inverters.get(&name.id).map(|(feeder, _)| feeder),
                _ => None,
            });
            for feeder in modelled.chain([&wiring.name]) {
                let Placed { area, later_areas, .. } = &devices[&name];
                crossings.entry(feeder.clone()).or_default().extend(later_areas.iter().chain([area]).cloned());
            }
        }
    }
    crossings.retain(|_, areas| areas.len() > 1);
    crossings
}

/// What the programs ask for.
#[derive(Default)]
struct Found {
    /// By controller.
    areas: FxHashMap<String, Arc<str>>,
    devices: BTreeMap<DeviceName, Placed>,
    declared: Vec<Declared>,
    kinds: Kinds,
    sets_limits: bool,
}

impl Found {
    fn add_deployment(&mut self, program: &Program, model: &Model, grid: &Grid, is_first: bool) {
        for member in Roster::of(grid).0 {
            self.areas.entry(member.name).or_insert(member.area.into());
        }
        self.kinds.learn(program, grid);
        let gateways = Gateways::of(grid);
        for (index, relation) in program.relations.iter().enumerate() {
            let Some(table) = relation.device_table() else { continue };
            let table: Arc<str> = program.relations[table].name.as_str().into();
            let is_output = matches!(relation.kind, Kind::Output { .. });
            for id in model.devices(program, index) {
                let controller = model.controller_of_device(program, index, id);
                let name = DeviceName { table: table.clone(), id: id.clone() };
                if let Some(placed) = controller.and_then(|controller| self.place(name, controller, &gateways)) {
                    placed.driven |= is_first && is_output && relation.role == Role::Plain;
                }
            }
            if is_output {
                self.sets_limits |= relation.name == "limit";
            } else {
                self.declare(relation, &table);
            }
        }
    }

    /// `None` if there is no such controller.
    fn place(&mut self, name: DeviceName, controller: &str, gateways: &Gateways) -> Option<&mut Placed> {
        let (area, gateway) = (self.areas.get(controller)?.clone(), gateways.name(&name.table, &name.id).into());
        let new = || Placed {
            area: area.clone(),
            later_areas: BTreeSet::new(),
            controller: controller.into(),
            gateways: Vec::new(),
            driven: false,
        };
        let placed = self.devices.entry(name).or_insert_with(new);
        placed.later_areas.extend((area != placed.area).then_some(area));
        if !placed.gateways.contains(&gateway) {
            placed.gateways.push(gateway);
        }
        Some(placed)
    }

    fn declare(&mut self, input: &Relation, table: &str) {
        let known = self.declared.iter().position(|known| known.name == input.known_name() && known.table == table);
        let index = known.unwrap_or_else(|| {
            let (name, key) = (input.known_name().to_owned(), input.columns[0].name.clone());
            let is_kept = input.role != poletop_language::Role::Plain || poletop_protocol::report::is_clock(&name);
            let (own_names, columns) = (Vec::new(), Vec::new());
            self.declared.push(Declared { name, own_names, table: table.into(), key, columns, is_kept });
            self.declared.len() - 1
        });
        if !self.declared[index].own_names.contains(&input.name) {
            self.declared[index].own_names.push(input.name.clone());
        }
        for column in &input.columns[1..] {
            if !self.declared[index].columns.contains(&column.name) {
                self.declared[index].columns.push(column.name.clone());
            }
        }
    }

    fn into_inventory(mut self, scenario: &Scenario, grids: &[&Grid]) -> Result<Inventory, Diagnostic> {
        let none = Grid::default();
        // Each is tried now, so that none fails in mid-run. The first comes last, and stays.
        let playbacks: Vec<&Grid> =
            scenario.later_readings().chain([scenario.readings.as_ref().unwrap_or(&none)]).collect();
        let mut inputs =
            Input::all(std::mem::take(&mut self.declared), &self.kinds, &playbacks, scenario.readings_only);
        // Nearly half of all samples would be of a meter that is there for `probe.rules`.
        inputs.retain(|input| input.key.is_some() || !input.measures(Meter::Stamp) || !scenario.is_large());
        for files in playbacks {
            inputs.iter_mut().try_for_each(|input| input.play(files))?;
        }

        // A program that plays back all its inputs may run on a grid that is not electrical at all.
        let feeders = match survey(grids, &self.kinds) {
            Err(_) if !inputs.iter().any(|input| input.needs_physics(&self.kinds, &scenario.grid)) => Vec::new(),
            surveyed => surveyed?,
        };
        let gateways: Vec<Gateways> = grids.iter().map(|grid| Gateways::of(grid)).collect();
        for (name, controller) in feeders.iter().flat_map(equipment) {
            // A device that no program uses is behind the gateway of the first model that gives it a bus.
            let own = format!("{}/{}", name.table, name.id);
            let naming = gateways.iter().find(|it| it.name(&name.table, &name.id) != own).unwrap_or(&gateways[0]);
            if !self.devices.contains_key(&name) && self.place(name.clone(), controller, naming).is_none() {
                return Err(Diagnostic::error(format!("{name} is at `{controller}`, which is not in controller.csv")));
            }
        }
        let watches_buses =
            |input: &Input| input.key.is_some() && input.table == "bus" && input.measures(Meter::Voltage);
        let times_reactions = self.sets_limits && inputs.iter().any(watches_buses);
        Ok(Inventory {
            areas: self.areas.into_values().collect(),
            crossings: crossings(&feeders, &grids[1..], &self.devices),
            first_model: Arc::new(GridModel::of(&scenario.grid)),
            devices: self.devices,
            feeders,
            inputs,
            times_reactions,
        })
    }
}
