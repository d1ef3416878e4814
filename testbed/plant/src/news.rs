//! What a plant is told of the rest of the run, and what it tells of itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::{Grid, Number};
use poletop_scenario::{Action, Request, cells};
use serde::{Deserialize, Serialize};

const DEFAULT_CEILING_PU: f64 = 1.05;

/// What has befallen a controller, as far as its devices go. Controllers are rows of `controller.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outage {
    /// It is killed or paused; or runs again.
    Stopped(usize, bool),
    /// Its links to gateways lose everything, both ways; or work again.
    DevicesCut(usize, bool),
    /// It has a new address. What gateways send to the old one is lost.
    Moved(usize),
}

impl Outage {
    pub fn of(action: &Action) -> Option<Outage> {
        match *action {
            Action::Kill(controller) | Action::Pause(controller) => Some(Outage::Stopped(controller, true)),
            Action::Restart(controller, _) | Action::Resume(controller) => Some(Outage::Stopped(controller, false)),
            Action::DevicesCut(controller, is_cut) => Some(Outage::DevicesCut(controller, is_cut)),
            _ => None,
        }
    }
}

/// The facts of `curtail.rules` that say what a reaction is owed to, and by whom.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Facts {
    /// By feeder.
    pub ceilings: BTreeMap<String, Number>,
    pub exempt: BTreeSet<String>,
}

impl Facts {
    pub fn of(grid: &Grid) -> Facts {
        let ceilings = cells(grid, "ceiling", ["feeder", "pu"]).into_iter();
        Facts {
            ceilings: ceilings.filter_map(|[feeder, pu]| Some((feeder.into(), pu.parse().ok()?))).collect(),
            exempt: cells(grid, "exempt", ["inverter"]).into_iter().map(|[inverter]| inverter.into()).collect(),
        }
    }

    pub fn ceiling_pu(&self, feeder: &str) -> Number {
        self.ceilings.get(feeder).copied().unwrap_or(Number::from_f64(DEFAULT_CEILING_PU))
    }
}

/// Which feeder a grid model puts each bus and inverter on. The wires may say otherwise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GridModel {
    pub buses: BTreeMap<Arc<str>, Arc<str>>,
    /// Each with its rating.
    pub inverters: BTreeMap<Arc<str>, (Arc<str>, Number)>,
}

impl GridModel {
    pub fn of(grid: &Grid) -> GridModel {
        let buses = cells(grid, "bus", ["id", "feeder"]).into_iter().map(|[bus, feeder]| (bus.into(), feeder.into()));
        let buses: BTreeMap<Arc<str>, Arc<str>> = buses.collect();
        let inverters = cells(grid, "inverter", ["id", "bus", "rated_kw"]).into_iter();
        let inverters =
            inverters.filter_map(|[id, bus, kw]| Some((id.into(), (buses.get(bus)?.clone(), kw.trim().parse().ok()?))));
        GridModel { inverters: inverters.collect(), buses }
    }

    /// The model that this request deploys, if it has one.
    pub fn deployed_by(request: &Request) -> Option<GridModel> {
        if let Request::Deploy { grid: Some(grid), .. } = request { Some(GridModel::of(grid)) } else { None }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The devices to which the first program gives a setpoint.
    pub driven: usize,
    /// Those of them that have had a computed one. Second 0 comes when all have, in every shard.
    pub controlled: usize,
    pub failsafe_inverters: usize,
    pub feeders: Vec<FeederState>,
}

/// True values, with no noise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FeederState {
    pub name: String,
    pub peak_pu: f64,
    pub ceiling_pu: f64,
    pub output_kw: f64,
    /// What the sun would give with no limits.
    pub available_kw: f64,
}
