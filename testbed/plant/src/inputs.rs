//! The inputs that devices report: measured from the physics, or played back from files.

use std::sync::Arc;

use poletop_language::{Diagnostic, Grid, Number};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::apparatus::is_wired;
use crate::wiring::rows;

pub type Values = SmallVec<[Number; 2]>;
/// The readings that one input plays back, by device. It is `None` if the input plays nothing.
pub type Played = Option<FxHashMap<Arc<str>, Values>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Meter {
    Voltage,
    Power,
    Stamp,
    /// A state of charge, a tap, or whether something is closed.
    Position,
}

/// Each meter's input, the table of the devices that have it, its columns, and how many of those are always offered.
///
/// The others are offered only if a program of the scenario declares them. Every reading costs time and draws on its
/// device's stream of chance, so a meter that nobody reads would slow a run and change its noise.
const METERS: [(Meter, &str, &str, &[&str], usize); 13] = [
    (Meter::Voltage, "voltage", "bus", &["pu"], 1),
    (Meter::Power, "power", "inverter", &["kw", "limit_kw", "available_kw"], 2),
    (Meter::Stamp, "stamp", "inverter", &["at_s"], 1),
    (Meter::Voltage, "voltage", "inverter", &["pu"], 0),
    (Meter::Voltage, "voltage", "battery", &["pu"], 0),
    (Meter::Power, "power", "battery", &["kw"], 0),
    (Meter::Position, "charge", "battery", &["soc"], 0),
    (Meter::Voltage, "voltage", "capacitor", &["pu"], 0),
    (Meter::Position, "closed", "capacitor", &["on"], 0),
    (Meter::Voltage, "voltage", "regulator", &["pu"], 0),
    (Meter::Position, "position", "regulator", &["tap"], 0),
    (Meter::Voltage, "voltage", "switch", &["pu"], 0),
    (Meter::Position, "position", "switch", &["closed"], 0),
];

/// An input's name, and the columns of each of its samples.
pub struct Offered {
    pub name: Arc<str>,
    pub columns: Arc<[Arc<str>]>,
}

impl Offered {
    fn new(name: &str, columns: &[impl AsRef<str>]) -> Offered {
        Offered { name: name.into(), columns: columns.iter().map(|column| column.as_ref().into()).collect() }
    }
}

/// A copy shares nothing. Each sample counts a reference to its columns, so plants on other cores would fight over one count.
impl Clone for Offered {
    fn clone(&self) -> Offered {
        Offered::new(&self.name, &self.columns)
    }
}

/// An input as the scenario's programs declare it.
pub struct Declared {
    pub name: String,
    pub table: String,
    pub key: String,
    /// All that any of the programs uses.
    pub columns: Vec<String>,
    /// Whether it is a state or a clock, which gateways have of their own.
    pub is_kept: bool,
}

#[derive(Clone)]
pub struct Input {
    pub table: String,
    pub offered: Offered,
    /// The name of the key column, if a program of the scenario uses this input. Only then is it recorded.
    pub key: Option<String>,
    /// With the place of each offered column among the meter's.
    pub meter: Option<(Meter, Vec<usize>)>,
    /// By device. While there is one, it overrides the meter.
    pub played: Played,
    pub is_kept: bool,
    /// Whether any folder of readings has a file for it.
    is_ever_played: bool,
    /// Whether it is silent, and not measured, while it has no file.
    is_only_played: bool,
}

impl Input {
    /// The declared inputs, and every meter besides: an operator may deploy a program that the scenario never saw.
    pub fn all(declared: Vec<Declared>, playbacks: &[&Grid], readings_only: bool) -> Vec<Input> {
        let mut inputs: Vec<_> = declared.into_iter().map(|declared| Input::declared(declared, playbacks)).collect();
        for (_, name, table, columns, always) in METERS {
            if !inputs.iter().any(|input| &*input.offered.name == name && input.table == table) {
                inputs.push(Input::new(table, Offered::new(name, &columns[..always]), None));
            }
        }
        inputs.iter_mut().for_each(|input| input.is_only_played = readings_only);
        inputs
    }

    /// Offers every column of its meter, for a plant that is there to have any program tried on it.
    pub fn offer_everything(&mut self) {
        if let Some((_, all)) = meter_of(&self.offered.name, &self.table).filter(|_| !self.is_ever_played) {
            let whole = Input::new(&self.table, Offered::new(&self.offered.name, all), None);
            (self.offered, self.meter) = (whole.offered, whole.meter);
        }
    }

    fn declared(Declared { name, table, key, columns, is_kept }: Declared, playbacks: &[&Grid]) -> Input {
        // A file need have only the columns that the programs use.
        let is_ever_played = playbacks.iter().any(|files| files.sheets.contains_key(&name));
        let offered = match METERS.iter().find(|meter| (meter.1, meter.2) == (&name, &table)) {
            Some(&(.., all, always)) if !is_ever_played => {
                let last_used = all.iter().rposition(|column| columns.iter().any(|used| used == column));
                Offered::new(&name, &all[..last_used.map_or(1, |place| place + 1).max(always)])
            }
            _ => Offered::new(&name, &columns),
        };
        let input = Input::new(&table, offered, Some(key));
        Input { is_ever_played, is_kept, meter: input.meter.filter(|_| !is_kept), ..input }
    }

    fn new(table: &str, offered: Offered, key: Option<String>) -> Input {
        let is_wanted = key.is_some() || !offered.columns.is_empty();
        let meter = meter_of(&offered.name, table).filter(|_| is_wanted).and_then(|(meter, all)| {
            let places = offered.columns.iter().map(|column| all.iter().position(|name| **name == **column));
            Some((meter, places.collect::<Option<_>>()?))
        });
        Input {
            table: table.into(),
            offered,
            key,
            meter,
            played: None,
            is_kept: false,
            is_ever_played: false,
            is_only_played: false,
        }
    }

    /// Whether it comes from the equipment just now, and not from the gateway itself.
    pub fn is_offered(&self) -> bool {
        self.played.is_some() || self.meter.is_some()
    }

    pub fn measures(&self, meter: Meter) -> bool {
        self.meter.as_ref().is_some_and(|(own, _)| *own == meter)
    }

    /// The meter's first column, `pu` or `kw`, unless a reading that is played back leaves it out.
    pub fn measurement(&self, values: &Values) -> Option<Number> {
        let (_, places) = self.meter.as_ref()?;
        Some(values[places.iter().position(|&place| place == 0)?])
    }

    /// Whether a program waits for this input, and only the feeders' physics can give it.
    pub fn needs_physics(&self, grid: &Grid) -> bool {
        let is_measured = self.meter.is_some() && !self.measures(Meter::Stamp) && is_wired(&self.table, grid);
        self.key.is_some() && self.played.is_none() && is_measured
    }

    /// From now on plays its sheet among these, or nothing if it has none.
    pub fn play(&mut self, files: &Grid) -> Result<(), Diagnostic> {
        self.played = self.read(files, |_| true)?;
        Ok(())
    }

    /// What it plays while it has no file.
    pub fn silence(&self) -> Played {
        self.is_only_played.then(FxHashMap::default)
    }

    /// What it would play from these files, for the devices that `is_wanted` picks.
    pub fn read(&self, files: &Grid, is_wanted: impl Fn(&str) -> bool) -> Result<Played, Diagnostic> {
        let Some(key) = self.key.as_deref().filter(|_| files.sheets.contains_key(&*self.offered.name)) else {
            return Ok(self.silence());
        };
        let columns: Vec<&str> = [key].into_iter().chain(self.offered.columns.iter().map(|column| &**column)).collect();
        let mut played = FxHashMap::default();
        for (device, row) in rows(&[files], &self.offered.name, &columns)?.into_iter().filter(|(id, _)| is_wanted(id)) {
            played
                .insert(device.into(), (1..columns.len()).map(|column| row.number(column)).collect::<Result<_, _>>()?);
        }
        Ok(Some(played))
    }
}

pub fn meter_of(name: &str, table: &str) -> Option<(Meter, &'static [&'static str])> {
    METERS.iter().find(|meter| (meter.1, meter.2) == (name, table)).map(|meter| (meter.0, meter.3))
}
