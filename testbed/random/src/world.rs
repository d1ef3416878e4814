//! A random grid that the plant can run, with a random placement on controllers.

use std::collections::BTreeMap;

use poletop_language::Grid;

use crate::dice::Dice;
use crate::schema::{FACTS, Sort};

/// How many there are of each thing. Zero counts as one, except for poles.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub areas: usize,
    /// Of kind `substation`, and so possible keepers. Every area has at least one.
    pub substation_controllers: usize,
    pub poles: usize,
    pub feeders: usize,
    /// Every feeder has at least one.
    pub buses: usize,
    pub inverters: usize,
}

impl Shape {
    /// Up to 12 controllers and 14 inverters. Two in three have the three keepers that it takes to survive a crash.
    pub fn small(seed: u64) -> Shape {
        let dice = &mut Dice::new("shape", seed);
        Shape {
            areas: dice.within(1..=3),
            substation_controllers: dice.pick(&[1, 2, 3, 3, 3, 5]),
            poles: dice.within(2..=7),
            feeders: dice.within(1..=3),
            buses: dice.within(4..=12),
            inverters: dice.within(3..=14),
        }
    }
}

/// A grid with every table and fact that a random program may declare.
pub struct World {
    grid: Grid,
    /// For each sort but numbers: its values, each with the controller where it lives, if it does.
    members: BTreeMap<Sort, Vec<Member>>,
}

#[derive(Clone)]
pub(crate) struct Member {
    pub id: String,
    pub site: Option<usize>,
}

impl World {
    pub fn new(seed: u64) -> World {
        World::with_shape(seed, Shape::small(seed))
    }

    pub fn with_shape(seed: u64, shape: Shape) -> World {
        let world = World { grid: Grid::default(), members: BTreeMap::new() };
        let mut builder = Builder { dice: Dice::new("grid", seed), world, files: BTreeMap::new(), areas: Vec::new() };
        builder.controllers(shape);
        builder.feeders(shape);
        builder.devices(shape);
        builder.facts();
        World { grid: parse(builder.files), ..builder.world }
    }

    pub fn grid(&self) -> &Grid {
        &self.grid
    }

    pub(crate) fn members(&self, sort: Sort) -> &[Member] {
        self.members.get(&sort).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn value(&self, sort: Sort, dice: &mut Dice) -> String {
        if sort == Sort::Number { dice.amount() } else { dice.pick(self.members(sort)).id }
    }
}

pub(crate) fn parse(files: BTreeMap<String, String>) -> Grid {
    Grid::parse(files).expect("generated files are well formed")
}

struct Builder {
    dice: Dice,
    world: World,
    files: BTreeMap<String, String>,
    /// By controller.
    areas: Vec<usize>,
}

impl Builder {
    fn add(&mut self, sort: Sort, id: String, site: Option<usize>) -> String {
        self.world.members.entry(sort).or_default().push(Member { id: id.clone(), site });
        id
    }

    fn row(&mut self, file: &str, header: &str, row: String) {
        *self.files.entry(file.into()).or_insert_with(|| format!("{header}\n")) += &(row + "\n");
    }

    fn controllers(&mut self, shape: Shape) {
        let areas = shape.areas.max(1);
        let heads = shape.substation_controllers.max(areas);
        (0..areas).for_each(|area| drop(self.add(Sort::Area, format!("s{area}"), None)));
        for site in 0..heads + shape.poles {
            let (kind, area) =
                if site < heads { ("substation", site % areas) } else { ("pole", self.dice.within(0..=areas - 1)) };
            self.areas.push(area);
            let id = self.add(Sort::Controller, format!("c{site}"), Some(site));
            self.row("controller", "id,substation,kind", format!("{id},s{area},{kind}"));
        }
    }

    /// Radial feeders. A bus is mostly on a controller of its feeder's area, but may be on any.
    fn feeders(&mut self, shape: Shape) {
        ["east", "north", "West"].into_iter().for_each(|zone| drop(self.add(Sort::Zone, zone.into(), None)));
        self.files.insert("line".into(), "from_bus,to_bus,r_ohm,x_ohm\n".into());
        let last_head = shape.substation_controllers.max(shape.areas).max(1) - 1;
        let mut feeders: Vec<(usize, Vec<String>)> = Vec::new();
        for feeder in 0..shape.feeders.max(1) {
            let head = self.dice.within(0..=last_head);
            let id = self.add(Sort::Feeder, format!("f{feeder}"), Some(head));
            self.row("feeder", "id,controller,base_kv,source_pu", format!("{id},c{head},0.4,1.03"));
            feeders.push((head, Vec::new()));
        }
        for bus in 0..shape.buses.max(feeders.len()) {
            let feeder = if bus < feeders.len() { bus } else { self.dice.within(0..=feeders.len() - 1) };
            let (head, buses) = &mut feeders[feeder];
            let anywhere = self.dice.percent(15);
            let near = (0..self.areas.len()).filter(|&site| anywhere || self.areas[site] == self.areas[*head]);
            let site = self.dice.any(near).unwrap_or(*head);
            let (id, zone) = (self.add(Sort::Bus, format!("b{bus}"), Some(site)), self.value(Sort::Zone));
            self.row(
                "bus",
                "id,feeder,controller,load_kw,load_kvar,zone",
                format!("{id},f{feeder},c{site},1,0.2,{zone}"),
            );
            if let Some(from) = self.dice.any(buses.iter()) {
                let ohms = self.dice.pick(&["0.02", "0.05", "0.11"]);
                self.row("line", "", format!("{from},{id},{ohms},0.03"));
            }
            buses.push(id);
        }
    }

    fn devices(&mut self, shape: Shape) {
        for inverter in 0..shape.inverters.max(1) {
            let bus = self.dice.pick(self.world.members(Sort::Bus));
            let id = self.add(Sort::Inverter, format!("i{inverter}"), bus.site);
            let rated = self.dice.pick(&["3", "5", "5", "7.6"]);
            self.row("inverter", "id,bus,rated_kw", format!("{id},{},{rated}", bus.id));
            // A battery has its inverter's id, since ids are unique only within their table.
            if inverter == 0 || self.dice.percent(40) {
                let kwh = self.dice.amount();
                self.add(Sort::Battery, id.clone(), bus.site);
                self.row("battery", "id,inverter,kwh", format!("{id},{id},{kwh}"));
            }
        }
        // Ties between any two buses, which make loops.
        for switch in 0..self.dice.within(2..=2 + shape.buses / 2) {
            let (near, far) = (self.dice.pick(self.world.members(Sort::Bus)), self.value(Sort::Bus));
            let id = self.add(Sort::Switch, format!("w{switch}"), near.site);
            self.row("switch", "id,near,far", format!("{id},{},{far}", near.id));
        }
    }

    fn facts(&mut self) {
        for fact in FACTS {
            let keys = match fact.key_len {
                0 => vec![None],
                _ => self.world.members(fact.columns[0].1).iter().map(|member| Some(member.id.clone())).collect(),
            };
            let share = if fact.columns.len() == fact.key_len { 25 } else { 75 };
            for key in keys {
                if self.dice.percent(share) {
                    let values = fact.columns[fact.key_len..].iter().map(|&(_, sort)| self.value(sort));
                    let row = key.into_iter().chain(values).collect::<Vec<_>>().join(",");
                    self.row(fact.name, &fact.header(), row);
                }
            }
        }
    }

    fn value(&mut self, sort: Sort) -> String {
        self.world.value(sort, &mut self.dice)
    }
}
