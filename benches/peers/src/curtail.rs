//! The static views and the arithmetic of `curtail.rules`, by hand. The checker compares the outcome with the reference.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, anyhow};
use itertools::Itertools;
use poletop_language::Number;
use poletop_plant::Facts;
use poletop_scenario::{Roster, Scenario, cells};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Model {
    pub feeders: Vec<Feeder>,
    /// By row of `controller.csv`: what it has of each feeder.
    pub sites: Vec<Vec<Part>>,
    /// Whether half of a feeder's voltages are enough, as in `curtail-tolerant.rules`.
    pub is_tolerant: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Feeder {
    pub head: usize,
    pub top: Number,
    base_kv: Number,
    fleet_kw: Number,
    mean_ohms: Number,
    /// Each a site, and an index into its parts.
    pub parts: Vec<(usize, usize)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    pub feeder: usize,
    pub top: Number,
    pub buses: Vec<String>,
    pub inverters: Vec<Inverter>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Inverter {
    pub id: String,
    /// An index into its part's buses.
    pub bus: usize,
    pub rated: Number,
    pub shares: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Power {
    pub kw: Number,
    pub held: Number,
}

/// A feeder's `over`, `excess` and `total`, with its fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct State {
    over: bool,
    excess: Number,
    total: Number,
    fleet_kw: Number,
}

impl Feeder {
    pub fn state(&self, over: bool, peak: Number, total: Number) -> Option<State> {
        let margin = peak.minus(self.top).ok()?.plus(Number::from_f64(0.003)).ok()?;
        let factors = [Number::from_f64(1000.0), self.base_kv, self.base_kv];
        let product = factors.into_iter().try_fold(margin, Number::times).ok()?;
        let excess = product.divided_by(self.mean_ohms.max(Number::from_f64(0.01))).ok()?;
        Some(State { over, excess, total, fleet_kw: self.fleet_kw })
    }
}

impl State {
    /// Of the two rules that hold a sharing inverter back, the one that applies, if either does.
    pub fn limit(&self, Power { kw, held }: Power, rated: Number) -> Option<Number> {
        let limit = if self.over {
            kw.minus(self.excess.times(kw).ok()?.divided_by(self.total.max(Number::from_f64(0.001))).ok()?)
        } else if held < rated {
            let gentle = Number::from_f64(0.1).times(self.excess).ok()?;
            held.minus(gentle.times(rated).ok()?.divided_by(self.fleet_kw).ok()?)
        } else {
            return None;
        };
        Some(limit.ok()?.max(Number::ZERO))
    }
}

impl Part {
    pub fn inverters_at(&self, bus: usize) -> Vec<usize> {
        self.inverters.iter().positions(|inverter| inverter.bus == bus).collect()
    }
}

impl Inverter {
    pub fn failsafe(&self) -> Number {
        self.rated.min(Number::from_f64(1.5))
    }
}

impl Model {
    /// The grid must be one that `curtail.rules` accepts.
    pub fn of(scenario: &Scenario) -> Result<Model> {
        let (grid, is_tolerant) = (&scenario.grid, crate::conclude::is_tolerant(scenario));
        let (roster, facts) = (Roster::of(grid), Facts::of(grid));
        let site = |name: &str| roster.index_of(name).with_context(|| format!("there is no controller {name}"));
        let mut model = Model { feeders: Vec::new(), sites: vec![Vec::new(); roster.0.len()], is_tolerant };
        let mut feeder_named = HashMap::new();
        for [id, controller, base_kv] in cells(grid, "feeder", ["id", "controller", "base_kv"]) {
            feeder_named.insert(id, model.feeders.len());
            let top = facts.ceilings.get(id).copied().unwrap_or(Number::from_f64(1.05));
            let (head, base_kv, zero) = (site(controller)?, number(base_kv)?, Number::ZERO);
            model.feeders.push(Feeder { head, top, base_kv, fleet_kw: zero, mean_ohms: zero, parts: Vec::new() });
        }
        let mut place_of_bus = HashMap::new();
        for [id, feeder, controller] in cells(grid, "bus", ["id", "feeder", "controller"]) {
            let (site, part) = model.part(*feeder_named.get(feeder).context("a bus has no feeder")?, site(controller)?);
            place_of_bus.insert(id, (site, part, model.sites[site][part].buses.len()));
            model.sites[site][part].buses.push(id.to_owned());
        }
        let lines = cells(grid, "line", ["to_bus", "from_bus", "r_ohm"]);
        let upstream: HashMap<_, _> = lines.into_iter().map(|[to, from, ohms]| (to, (from, ohms))).collect();
        let mut fleets: BTreeMap<usize, Vec<(Number, Number)>> = BTreeMap::new();
        for [id, bus, rated] in cells(grid, "inverter", ["id", "bus", "rated_kw"]) {
            let &(site, part, index) = place_of_bus.get(bus).context("an inverter has no bus")?;
            let (part, rated, shares) = (&mut model.sites[site][part], number(rated)?, !facts.exempt.contains(id));
            part.inverters.push(Inverter { id: id.to_owned(), bus: index, rated, shares });
            if shares {
                fleets.entry(part.feeder).or_default().push((rated, ohms_from_head(bus, &upstream)?));
            }
        }
        for (feeder, fleet) in fleets {
            let (feeder, count) = (&mut model.feeders[feeder], Number::from_integer(fleet.len() as i64)?);
            feeder.fleet_kw = sum(fleet.iter().map(|(rated, _)| *rated));
            feeder.mean_ohms = sum(fleet.iter().map(|(_, ohms)| *ohms)).divided_by(count)?;
        }
        Ok(model)
    }

    /// Adds it if it is new.
    fn part(&mut self, feeder: usize, site: usize) -> (usize, usize) {
        let parts = &mut self.sites[site];
        let part = parts.iter().position(|part| part.feeder == feeder).unwrap_or_else(|| {
            self.feeders[feeder].parts.push((site, parts.len()));
            parts.push(Part { feeder, top: self.feeders[feeder].top, buses: Vec::new(), inverters: Vec::new() });
            parts.len() - 1
        });
        (site, part)
    }
}

/// No feeder comes near the largest number.
pub fn sum(numbers: impl Iterator<Item = Number>) -> Number {
    Number::from_millionths(numbers.map(|number| i128::from(number.millionths())).sum()).unwrap_or_default()
}

fn number(cell: &str) -> Result<Number> {
    cell.parse().map_err(|why| anyhow!("{cell} is {why}"))
}

fn ohms_from_head(bus: &str, upstream: &HashMap<&str, (&str, &str)>) -> Result<Number> {
    let lines = std::iter::successors(upstream.get(bus), |(from, _)| upstream.get(from)).take(upstream.len());
    lines.map(|(_, ohms)| number(ohms)).process_results(|ohms| sum(ohms))
}
