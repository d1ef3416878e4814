//! What is being controlled, and the valid things that an operator or the weather may do to it.

use poletop_lakeshore::Size;
use poletop_language::{Grid, NamedRow};
use poletop_random::{Shape, World, deployable};
use poletop_scenario::{PlantEvent, ProgramText, Quantity, Request, Roster, cells};

use crate::draws::Draws;
use crate::remodel;
use crate::teams::Teams;
use crate::times::Times;

pub struct Subject {
    /// The model that was last deployed.
    pub grid: Grid,
    kind: Kind,
    /// The rows of the inverters that have been removed from it.
    removed: Vec<Vec<String>>,
    editions: u32,
    pub is_second_edition: bool,
    /// With none, its programs declare no lease, pace or age.
    pub times: Option<Times>,
    /// With none, there is only `main`.
    teams: Option<Teams>,
}

enum Kind {
    /// Random programs on readings that are played back.
    Random(World, Writer),
    /// One of the example programs, on the plant's physics.
    Example(Example),
}

/// Writes a random program for a seed.
type Writer = fn(&World, u64) -> String;

#[derive(Clone, Copy)]
enum Example {
    Curtail,
    Thermal,
    Backstop,
    Probe,
    Jumps,
    Steps,
    Pulses,
}

/// These set `limit`, and agree on all else.
const LIMITING: [Example; 3] = [Example::Curtail, Example::Thermal, Example::Backstop];

impl Subject {
    pub fn random(draws: &mut Draws) -> Subject {
        let shape = Shape::small(draws.seed());
        let world = World::with_shape(draws.seed(), Shape { poles: shape.poles + draws.0.usize(..4), ..shape });
        Subject {
            grid: world.grid().clone(),
            kind: Kind::Random(world, World::program),
            removed: Vec::new(),
            editions: 0,
            is_second_edition: false,
            times: None,
            teams: None,
        }
    }

    /// Now and then on so many poles that a tree has a second level.
    pub fn example(draws: &mut Draws) -> Subject {
        let (controllers, feeders) = match draws.0.u32(..100) {
            0..4 => (draws.0.usize(75..100), draws.pick(&[1, 2, 16])),
            4..30 => (draws.0.usize(12..24), draws.0.usize(16..30)),
            _ => (draws.0.usize(4..14), draws.0.usize(1..4)),
        };
        let inverters = Some(controllers * 2 + feeders);
        let size = Size { controllers, inverters, feeders: Some(feeders), largest: None };
        let grid = poletop_lakeshore::generate(size, draws.seed()).expect("these sizes can be built");
        let example =
            draws.pick(&[Example::Curtail, Example::Curtail, Example::Thermal, Example::Backstop, Example::Probe]);
        Subject {
            grid,
            kind: Kind::Example(example),
            removed: Vec::new(),
            editions: 0,
            is_second_edition: false,
            times: None,
            teams: None,
        }
    }

    /// May turn to programs that have lanes, states, timers, ranges or sweeps.
    pub fn vary(&mut self, draws: &mut Draws) {
        match &mut self.kind {
            Kind::Random(_, write) => {
                let writers = [World::program as Writer, World::mixed_program, World::second_edition_program];
                let chosen = draws.pick(&[0, 1, 2]);
                (*write, self.is_second_edition) = (writers[chosen], chosen == 2);
            }
            Kind::Example(example) => *example = if draws.percent(20) { Example::Jumps } else { *example },
        }
    }

    /// May turn an example into one with a `hold` output, or into one scope of so many areas that it has six hops.
    pub fn widen(&mut self, draws: &mut Draws) {
        let Kind::Example(example) = &mut self.kind else { return };
        match draws.0.u32(..100) {
            0..3 => {
                (*example, self.grid) = (Example::Backstop, poletop_lakeshore::chains(draws.0.usize(65..70), "a", 2, 1))
            }
            3..20 => *example = Example::Steps,
            _ => {}
        }
    }

    /// Turns to programs whose outputs test timers or number their commands.
    pub fn command(&mut self) {
        match &mut self.kind {
            Kind::Random(_, write) => (*write, self.is_second_edition) = (World::commanding_program, true),
            Kind::Example(example) => *example = Example::Pulses,
        }
    }

    /// Turns to several programs. If the first `must_limit` every inverter, no removal drops an output.
    pub fn share(&mut self, must_limit: bool, draws: &mut Draws) {
        self.teams = Some(Teams::new(draws));
        match &mut self.kind {
            Kind::Example(example) if must_limit => *example = Example::Curtail,
            _ => {}
        }
    }

    /// Another each time.
    pub fn program(&mut self, draws: &mut Draws) -> ProgramText {
        self.editions += 1;
        let text = match (&self.kind, &mut self.teams) {
            (Kind::Random(world, write), None) => deployable(write(world, draws.seed())),
            (Kind::Random(world, _), Some(teams)) => teams.random(world, draws),
            (Kind::Example(example), None) => example.edition(self.editions),
            (Kind::Example(example), Some(teams)) => {
                teams.example(example.edition(self.editions), LIMITING.map(|it| it.edition(self.editions)), draws)
            }
        };
        let text = match &mut self.times {
            Some(times) => times.declare(text, draws),
            None => text,
        };
        ProgramText { name: format!("edition-{}.rules", self.editions), text }
    }

    /// Makes an example's limits need the voltage of every bus, and so gateways that they did without. Random programs
    /// differ enough by themselves.
    pub fn make_need_every_bus(&self, program: &mut ProgramText) {
        const RULES: &str = "highest(max V) if voltage(_, V).\nlimit(I, 99) if inverter(I, _, _), highest(V), V < 2.\n";
        match self.kind {
            Kind::Example(Example::Curtail) => {}
            Kind::Example(Example::Thermal | Example::Backstop) => {
                program.text += "input voltage(bus; pu: number) at bus.\n"
            }
            _ => return,
        }
        program.text += RULES;
    }

    /// `None` if the physics gives them.
    pub fn readings(&self, draws: &mut Draws) -> Option<Grid> {
        let Kind::Random(world, _) = &self.kind else { return None };
        Some(if draws.percent(40) { world.readings(draws.seed()) } else { world.complete_readings(draws.seed()) })
    }

    /// With `may_mute` false, an example's devices all go on reporting.
    pub fn weather(&self, may_mute: bool, draws: &mut Draws) -> PlantEvent {
        if let Some(readings) = self.readings(draws) {
            return PlantEvent::Readings(readings);
        }
        let (buses, lasting) = (draws.some(&self.ids("bus"), 3), Some(draws.ms(100..4_000)));
        match draws.0.u32(..5) {
            0 if may_mute => PlantEvent::Mute { buses, inverters: Vec::new(), lasting },
            1 if may_mute => {
                PlantEvent::Mute { buses: Vec::new(), inverters: draws.some(&self.ids("inverter"), 3), lasting }
            }
            2 => {
                PlantEvent::Ramp { quantity: Quantity::Sun, feeders: None, to: draws.0.f64(), over: draws.ms(0..2_000) }
            }
            _ => PlantEvent::Oscillate {
                buses,
                centre_pu: 1.05,
                amplitude_pu: 0.01,
                period: draws.ms(100..3_000),
                lasting,
            },
        }
    }

    /// `program` is the one that was last deployed.
    pub fn request(&mut self, program: &ProgramText, draws: &mut Draws) -> Request {
        if let Some(teams) = self.teams.as_ref().filter(|_| draws.percent(15)) {
            return teams.removal(draws);
        }
        match draws.0.u32(..10) {
            0..2 => {
                Request::Deploy { program: program.clone(), grid: Some(self.remodel(draws)), leave: Default::default() }
            }
            2..7 if let Some(fact) = self.fact(draws) => fact,
            _ => Request::Deploy { program: self.program(draws), grid: None, leave: Default::default() },
        }
    }

    fn fact(&self, draws: &mut Draws) -> Option<Request> {
        let example = match &self.kind {
            Kind::Random(world, _) => {
                let change = world.fact_change(draws.seed());
                return Some(fact_request(change.put, change.relation, change.row));
            }
            Kind::Example(_) if self.teams.is_some() => draws.pick(&LIMITING),
            Kind::Example(example) => *example,
        };
        let (relation, key, value) = match example {
            _ if self.teams.is_some() && draws.percent(40) => ("spared", Some("inverter"), None),
            Example::Curtail if draws.percent(50) => ("exempt", Some("inverter"), None),
            Example::Curtail => ("ceiling", Some("feeder"), Some(("pu", draws.pick(&["1.02", "1.04"])))),
            Example::Thermal => ("rating", Some("bus"), Some(("kw", draws.pick(&["2", "15", "60"])))),
            Example::Backstop => ("cap", None, Some(("kw", draws.pick(&["10", "50", "500"])))),
            Example::Probe | Example::Jumps | Example::Steps | Example::Pulses => return None,
        };
        // Only the first few, so that the same row is put and deleted again, and none is on an inverter added later.
        let key =
            key.map(|table| (table.to_owned(), draws.pick(&self.ids(table).into_iter().take(4).collect::<Vec<_>>())));
        let is_put = draws.percent(70);
        let value = value.filter(|_| is_put).map(|(column, value)| (column.to_owned(), value.to_owned()));
        Some(fact_request(is_put, relation.to_owned(), key.into_iter().chain(value).collect()))
    }

    /// Moves a bus to another controller that can reach it, or adds an inverter.
    fn remodel(&mut self, draws: &mut Draws) -> Grid {
        let [bus, owner] = draws.pick(&cells(&self.grid, "bus", ["id", "controller"]));
        let inverters = self.ids("inverter");
        self.grid = match self.kind {
            Kind::Example(_) if draws.percent(30) => {
                let mut names = (inverters.len()..).map(|number| format!("added{number}"));
                let name = names.find(|name| !inverters.contains(name)).expect("they have no end");
                remodel::add_inverter(&self.grid, &name, &draws.pick(&inverters))
            }
            _ => remodel::move_row(&self.grid, "bus", bus, &draws.pick(&self.near(owner))),
        };
        self.grid.clone()
    }

    /// Moves each of the first few buses and feeder heads, or leaves it. So a few calls move the same one to and fro.
    pub fn shuffle(&mut self, draws: &mut Draws) -> Grid {
        let before = self.grid.clone();
        for table in ["bus", "feeder"] {
            for [id, owner] in cells(&before, table, ["id", "controller"]).into_iter().take(4) {
                if draws.percent(50) {
                    self.grid = remodel::move_row(&self.grid, table, id, &draws.pick(&self.near(owner)));
                }
            }
        }
        self.grid.clone()
    }

    /// Takes one of the last few inverters from its gateway, or puts one back. So a few calls move the same one to and
    /// fro. Facts name only the first few, and only a random program's can name any.
    pub fn rewire(&mut self, draws: &mut Draws) -> Grid {
        let inverters = cells(&self.grid, "inverter", ["id", "bus"]);
        // A new inverter may have been given the id of one that was removed.
        self.removed.retain(|row| inverters.iter().all(|[id, _]| row[0] != *id));
        let may_remove = matches!(self.kind, Kind::Example(_)) && inverters.len() > 7;
        let [inverter, bus] = draws.pick(&inverters[inverters.len().saturating_sub(3)..]);
        self.grid = match draws.0.u32(..10) {
            0..3 if let Some(row) = self.removed.pop() => remodel::restore_inverter(&self.grid, row),
            0..3 if may_remove => {
                let (grid, row) = remodel::remove_inverter(&self.grid, inverter);
                self.removed.extend(row);
                grid
            }
            3..6 => remodel::name_gateway(&self.grid, bus, &draws.pick(&[String::new(), format!("spare/{bus}")])),
            _ => remodel::move_inverter(&self.grid, inverter, &draws.pick(&self.buses_near(bus))),
        };
        self.grid.clone()
    }

    /// Those of its area.
    fn buses_near(&self, bus: &str) -> Vec<String> {
        let buses = cells(&self.grid, "bus", ["id", "controller"]);
        let area = buses.iter().find(|[id, _]| *id == bus).map(|[_, owner]| self.near(owner)).unwrap_or_default();
        buses.iter().filter(|[_, owner]| area.iter().any(|it| it == owner)).map(|[id, _]| (*id).to_owned()).collect()
    }

    /// The controllers of its area.
    fn near(&self, controller: &str) -> Vec<String> {
        let roster = Roster::of(&self.grid).0;
        let area = roster.iter().find(|member| member.name == controller).map(|member| &member.area);
        roster.iter().filter(|member| Some(&member.area) == area).map(|member| member.name.clone()).collect()
    }

    pub fn ids(&self, table: &str) -> Vec<String> {
        ids(&self.grid, table)
    }
}

pub fn ids(grid: &Grid, table: &str) -> Vec<String> {
    cells(grid, table, ["id"]).into_iter().map(|[id]| id.to_owned()).collect()
}

fn fact_request(is_put: bool, relation: String, row: NamedRow) -> Request {
    if is_put { Request::Put { relation, row } } else { Request::Delete { relation, row } }
}

impl Example {
    /// Editions differ in their setpoints, so that mixing two would show.
    fn edition(self, number: u32) -> String {
        match self {
            Example::Curtail => {
                include_str!("../../../examples/programs/curtail.rules").replace("+ 0.003", &format!("+ 0.003{number}"))
            }
            Example::Thermal => include_str!("../../../examples/programs/thermal.rules")
                .replace("Most - Kw", &format!("Most - Kw - {number}")),
            Example::Backstop => include_str!("../../../examples/programs/backstop.rules")
                .replace("Cap - Kw", &format!("Cap - Kw - {number}")),
            Example::Jumps => include_str!("jumps.rules").replace("Least + 0", &format!("Least + {number}")),
            Example::Steps => include_str!("steps.rules").replace("1 + 0", &format!("1 + {number}")),
            Example::Pulses => include_str!("pulses.rules").replace("1 + 0", &format!("1 + {number}")),
            Example::Probe => include_str!("../../../examples/programs/probe.rules")
                .replace("T - T + 1.", &format!("T - T + {number}."))
                .replace("M + 10)", &format!("M + {number}0)"))
                .replace("M + 100 ", &format!("M + {number}00 ")),
        }
    }
}
