//! The inputs that devices report: measured from the physics, or played back from files.

use std::sync::Arc;

use poletop_device::Offered;
use poletop_language::{Diagnostic, Grid, Number};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::wiring::rows;

pub type Values = SmallVec<[Number; 2]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Meter {
    Voltage,
    Power,
    Stamp,
}

/// Each meter's input, the table of the devices that have it, and its columns.
const METERS: [(Meter, &str, &str, &[&str]); 3] = [
    (Meter::Voltage, "voltage", "bus", &["pu"]),
    (Meter::Power, "power", "inverter", &["kw", "limit_kw"]),
    (Meter::Stamp, "stamp", "inverter", &["at_s"]),
];

/// An input as the scenario's programs declare it.
pub struct Declared {
    pub name: String,
    pub table: String,
    pub key: String,
    /// All that any of the programs uses.
    pub columns: Vec<String>,
}

#[derive(Clone)]
pub struct Input {
    pub table: String,
    pub offered: Arc<Offered>,
    /// The name of the key column, if a program of the scenario uses this input. Only then is it recorded.
    pub key: Option<String>,
    /// With the place of each offered column among the meter's.
    pub meter: Option<(Meter, Vec<usize>)>,
    /// By device. While there is one, it overrides the meter.
    pub played: Option<FxHashMap<Arc<str>, Values>>,
}

impl Input {
    /// The declared inputs, and every meter besides: an operator may deploy a program that the scenario never saw.
    pub fn all(declared: Vec<Declared>, playbacks: &[&Grid]) -> Vec<Input> {
        let mut inputs: Vec<_> = declared.into_iter().map(|declared| Input::declared(declared, playbacks)).collect();
        for (_, name, table, columns) in METERS {
            if !inputs.iter().any(|input| &*input.offered.name == name && input.table == table) {
                inputs.push(Input::new(table, Offered::new(name, columns), None));
            }
        }
        inputs
    }

    fn declared(Declared { name, table, key, columns }: Declared, playbacks: &[&Grid]) -> Input {
        // A file need have only the columns that the programs use.
        let ever_played = playbacks.iter().any(|files| files.sheets.contains_key(&name));
        let offered = match meter_of(&name, &table) {
            Some((_, all)) if !ever_played => Offered::new(&name, all),
            _ => Offered::new(&name, &columns),
        };
        Input::new(&table, offered, Some(key))
    }

    fn new(table: &str, offered: Arc<Offered>, key: Option<String>) -> Input {
        let meter = meter_of(&offered.name, table).and_then(|(meter, all)| {
            let places = offered.columns.iter().map(|column| all.iter().position(|name| **name == **column));
            Some((meter, places.collect::<Option<_>>()?))
        });
        Input { table: table.into(), offered, key, meter, played: None }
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
    pub fn needs_physics(&self) -> bool {
        self.key.is_some() && self.played.is_none() && (self.measures(Meter::Voltage) || self.measures(Meter::Power))
    }

    /// From now on plays its sheet among these, or nothing if it has none.
    pub fn play(&mut self, files: &Grid) -> Result<(), Diagnostic> {
        self.played = None;
        let Some(key) = self.key.as_deref().filter(|_| files.sheets.contains_key(&*self.offered.name)) else {
            return Ok(());
        };
        let columns: Vec<&str> = [key].into_iter().chain(self.offered.columns.iter().map(|column| &**column)).collect();
        let mut played = FxHashMap::default();
        for (device, row) in rows(&[files], &self.offered.name, &columns)? {
            played
                .insert(device.into(), (1..columns.len()).map(|column| row.number(column)).collect::<Result<_, _>>()?);
        }
        self.played = Some(played);
        Ok(())
    }
}

pub fn meter_of(name: &str, table: &str) -> Option<(Meter, &'static [&'static str])> {
    METERS.iter().find(|meter| (meter.1, meter.2) == (name, table)).map(|meter| (meter.0, meter.3))
}
