//! A scenario, with every file that it names already read.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use poletop_language::Grid;
use serde::{Deserialize, Serialize};

use crate::{Conditions, Event, GatewayLinks, Happening, PlantEvent, Request};

/// Second 0 comes this long after the start, if some device has still had no computed setpoint.
pub const START_LIMIT: Duration = Duration::from_secs(20);

/// Read one with [`Scenario::load`], or make one with [`Scenario::new`].
#[derive(Clone, Debug)]
pub struct Scenario {
    pub grid: Grid,
    pub program: ProgramText,
    /// Other programs, which are deployed after the first and before second 0.
    pub beside: Vec<ProgramText>,
    /// From second 0.
    pub length: Duration,
    pub seed: u64,
    pub sun: f64,
    /// Played back in place of the physics, for the inputs that have a sheet here.
    pub readings: Option<Grid>,
    // Off by default, so that a scenario need play back only the inputs that it cares about. Turn it on to compare a
    // run with `poletop eval` on the same files. There is no gain to measure. See journal/plant.md.
    /// Whether an input, state or clock with no sheet in the readings is missing, as in the reference run.
    pub readings_only: bool,
    /// An OpenDSS model to be the physics, in place of the built-in plant. On real processes only.
    pub opendss: Option<PathBuf>,
    pub links: Conditions,
    /// Between gateways and controllers.
    pub device_links: Conditions,
    pub gateways: GatewayLinks,
    pub devices: Devices,
    /// By the equipment's name for an input: how often its meters report, whatever [`Devices::measure_every`] says.
    pub meters: BTreeMap<String, Duration>,
    /// The share of a core that each board has. In simulation only.
    pub board_cores: f64,
    // Off by default, since it makes the start lighter than it is. It lets a machine be measured with more gateways than it can
    // start at once, so give it only for that, and say so beside each figure. See journal/less-for-each-turn.md.
    /// The gateways are switched on feeder by feeder, evenly over this time.
    pub start_over: Option<Duration>,
    // Off by default, since no real controller does this. The fault search turns it on, as should any test of bands.
    // There is no gain to measure. See journal/bands.md.
    /// Controllers hand out wrong bands, to show that no promise rests on them. In simulation only.
    pub wrong_bands: Option<WrongBands>,
    /// Each controller's monotonic clock runs fast or slow by up to this much. In simulation only.
    pub drift_ppm: f64,
    /// Whether a controller's monotonic clock stands still while it is paused, as a virtual machine's may. In simulation only.
    pub clocks_stop_in_pauses: bool,
    /// Whether each restart gives a controller a new address, to which its name then leads. In simulation only.
    pub new_addresses: bool,
    /// Whether controllers log the cut behind each setpoint, so that it can be checked.
    pub trace: bool,
    /// In order of time.
    pub events: Vec<Event>,
}

/// Not checked: a scenario may deploy a bad program to see it refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramText {
    /// The file name that diagnostics show.
    pub name: String,
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Devices {
    pub noise_pu: f64,
    pub noise_kw: f64,
    /// The share of readings that never arrive.
    pub loss: f64,
    /// The time constant with which an inverter's output follows sun and limit.
    pub response_s: f64,
    /// How long an inverter waits before it begins to act on a setpoint.
    pub delay_s: f64,
    /// An inverter's limit on apparent power, for each kW of its rating. Vars come first. `None` is no such limit.
    pub kva_per_kw: Option<f64>,
    pub curves: Curves,
    /// Whether a device can be asked what it has, before it is sent a command that may be in force already.
    pub read_back: bool,
    /// How often a meter has a new reading. It is a multiple of [`Devices::POLL`].
    pub measure_every: Duration,
}

impl Devices {
    /// How often a gateway samples its devices.
    pub const POLL: Duration = Duration::from_millis(200);
}

impl Default for Devices {
    fn default() -> Self {
        Devices {
            noise_pu: 0.0,
            noise_kw: 0.0,
            loss: 0.0,
            response_s: 0.3,
            delay_s: 0.0,
            kva_per_kw: None,
            curves: Curves::None,
            read_back: true,
            measure_every: Devices::POLL,
        }
    }
}

/// What an inverter does by itself about the voltage at its terminals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Curves {
    None,
    /// Volt-var and volt-watt, with the default settings of IEEE 1547-2018.
    Ieee1547,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WrongBands {
    /// No change is ever worth sending.
    Wide,
    /// Every change is news.
    Narrow,
    /// Each value is given one of those, its true band, or a band that it is not in.
    Erratic,
}

impl WrongBands {
    pub const NAMED: [(&str, WrongBands); 3] =
        [("wide", WrongBands::Wide), ("narrow", WrongBands::Narrow), ("erratic", WrongBands::Erratic)];
}

impl Scenario {
    /// With perfect links and devices, no sun and no events.
    pub fn new(grid: Grid, program: ProgramText, length: Duration) -> Scenario {
        Scenario {
            grid,
            program,
            beside: Vec::new(),
            length,
            seed: 0,
            sun: 0.0,
            readings: None,
            readings_only: false,
            opendss: None,
            links: Conditions::default(),
            device_links: Conditions::default(),
            gateways: GatewayLinks::default(),
            devices: Devices::default(),
            meters: BTreeMap::new(),
            board_cores: 1.0,
            start_over: None,
            wrong_bands: None,
            drift_ppm: 0.0,
            clocks_stop_in_pauses: false,
            new_addresses: false,
            trace: true,
            events: Vec::new(),
        }
    }

    /// After all other events up to the same time.
    pub fn add(&mut self, at: Duration, happening: Happening) {
        self.events.insert(self.events.partition_point(|event| event.at <= at), Event { at, happening });
    }

    /// The events that the plant carries out by its own clock, each with its time from second 0.
    pub fn plant_events(&self) -> impl Iterator<Item = (Duration, &PlantEvent)> {
        self.events.iter().filter_map(|event| match &event.happening {
            Happening::Plant(change) => Some((event.at, change)),
            _ => None,
        })
    }

    /// Whether its grid is larger than any that a test plays. Such a run is spared work that only keeps tests' seeds playing as they did.
    pub fn is_large(&self) -> bool {
        let rows = |table| self.grid.sheets.get(table).map_or(0, |sheet| sheet.row_count());
        rows("controller") > 1_000 || rows("inverter") > 38_000
    }

    /// Second 0 comes after this long, even if some devices are not yet under control.
    pub fn start_limit(&self) -> Duration {
        START_LIMIT + self.start_over.unwrap_or_default()
    }

    /// Whether its readings are frozen for good at some time, which is how a scenario asks for a test of convergence.
    pub fn ends_frozen(&self) -> bool {
        self.plant_events().any(|(at, event)| at < self.length && matches!(event, PlantEvent::Freeze { lasting: None }))
    }

    /// The folder of each `readings` event.
    pub fn later_readings(&self) -> impl Iterator<Item = &Grid> {
        self.plant_events().filter_map(|(_, event)| match event {
            PlantEvent::Readings(files) => Some(files),
            _ => None,
        })
    }

    /// What starts a run. Each is sent once the one before has been answered.
    pub fn first_deploys(&self) -> Vec<Request> {
        let deploy =
            |program: &ProgramText, grid| Request::Deploy { program: program.clone(), grid, leave: Default::default() };
        let others = self.beside.iter().map(|program| deploy(program, None));
        [deploy(&self.program, Some(self.grid.clone()))].into_iter().chain(others).collect()
    }

    /// The first programs and grid, then those of each `deploy`. A deploy that names no grid has the one before it.
    pub fn deployments(&self) -> Vec<(&ProgramText, &Grid)> {
        let mut all = Vec::from_iter([&self.program].into_iter().chain(&self.beside).map(|it| (it, &self.grid)));
        for event in &self.events {
            if let Happening::Operator(Request::Deploy { program, grid, .. }) = &event.happening {
                all.push((program, grid.as_ref().unwrap_or(all[all.len() - 1].1)));
            }
        }
        all
    }
}
