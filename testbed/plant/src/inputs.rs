//! The inputs that devices report: measured from the physics, or played back from files.

use std::sync::Arc;

use poletop_language::{Diagnostic, Grid, Number};
use poletop_plan::vocabulary::{BUS, DeviceKind, INVERTER, KINDS, POWER, VOLTAGE};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::kinds::Kinds;
use crate::wiring::rows;

const STAMP: &str = "stamp";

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

/// How many of an input's columns are always offered.
///
/// The others are offered only if a program of the scenario declares them. Every reading costs time and draws on its
/// device's stream of chance, so a meter that nobody reads would slow a run and change its noise.
fn always_offered(kind: &DeviceKind, input: &str) -> usize {
    match (kind.name, input) {
        (BUS, VOLTAGE) | (INVERTER, STAMP) => 1,
        (INVERTER, POWER) => 2,
        _ => 0,
    }
}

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
    /// To the equipment.
    pub name: String,
    /// In the programs.
    pub own_names: Vec<String>,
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
    kind: Option<&'static DeviceKind>,
    pub offered: Offered,
    /// What the programs call it. It is played back and recorded under these.
    pub own_names: Vec<String>,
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
    pub fn all(declared: Vec<Declared>, kinds: &Kinds, playbacks: &[&Grid], readings_only: bool) -> Vec<Input> {
        let mut inputs: Vec<_> = declared.into_iter().map(|it| Input::declared(it, kinds, playbacks)).collect();
        for (kind, table) in KINDS.iter().flat_map(|kind| kinds.tables(kind.name).map(move |table| (kind, &**table))) {
            for &(name, columns) in kind.inputs {
                if !inputs.iter().any(|input| &*input.offered.name == name && input.table == table) {
                    let offered = Offered::new(name, &columns[..always_offered(kind, name)]);
                    inputs.push(Input::new(table, Some(kind), offered, None));
                }
            }
        }
        inputs.iter_mut().for_each(|input| input.is_only_played = readings_only);
        inputs
    }

    /// Offers every column of its meter, for a plant that is there to have any program tried on it.
    pub fn offer_everything(&mut self) {
        if let Some((_, all)) = meter_of(&self.offered.name, self.kind).filter(|_| !self.is_ever_played) {
            let whole = Input::new(&self.table, self.kind, Offered::new(&self.offered.name, all), None);
            (self.offered, self.meter) = (whole.offered, whole.meter);
        }
    }

    fn declared(declared: Declared, kinds: &Kinds, playbacks: &[&Grid]) -> Input {
        let Declared { name, own_names, table, key, columns, is_kept } = declared;
        // A file need have only the columns that the programs use.
        let is_ever_played = playbacks.iter().any(|files| own_names.iter().any(|it| files.sheets.contains_key(it)));
        let kind = kinds.of(&table);
        let offered = match kind.and_then(|kind| Some((kind.columns_of(&name)?, always_offered(kind, &name)))) {
            Some((all, always)) if !is_ever_played => {
                let last_used = all.iter().rposition(|column| columns.iter().any(|used| used == column));
                Offered::new(&name, &all[..last_used.map_or(1, |place| place + 1).max(always)])
            }
            _ => Offered::new(&name, &columns),
        };
        let input = Input::new(&table, kind, offered, Some(key));
        Input { own_names, is_ever_played, is_kept, meter: input.meter.filter(|_| !is_kept), ..input }
    }

    fn new(table: &str, kind: Option<&'static DeviceKind>, offered: Offered, key: Option<String>) -> Input {
        let is_wanted = key.is_some() || !offered.columns.is_empty();
        let meter = meter_of(&offered.name, kind).filter(|_| is_wanted).and_then(|(meter, all)| {
            let places = offered.columns.iter().map(|column| all.iter().position(|name| **name == **column));
            Some((meter, places.collect::<Option<_>>()?))
        });
        Input {
            table: table.into(),
            kind,
            own_names: Vec::new(),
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
    pub fn needs_physics(&self, kinds: &Kinds, grid: &Grid) -> bool {
        let is_measured = self.meter.is_some() && !self.measures(Meter::Stamp) && kinds.is_wired(&self.table, grid);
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
        let file = self.own_names.iter().find(|name| files.sheets.contains_key(*name));
        let Some((key, file)) = self.key.as_deref().zip(file) else {
            return Ok(self.silence());
        };
        let columns: Vec<&str> = [key].into_iter().chain(self.offered.columns.iter().map(|column| &**column)).collect();
        let mut played = FxHashMap::default();
        for (device, row) in rows(&[files], file, &columns)?.into_iter().filter(|(id, _)| is_wanted(id)) {
            played
                .insert(device.into(), (1..columns.len()).map(|column| row.number(column)).collect::<Result<_, _>>()?);
        }
        Ok(Some(played))
    }
}

pub fn meter_of(name: &str, kind: Option<&DeviceKind>) -> Option<(Meter, &'static [&'static str])> {
    let meter = match name {
        VOLTAGE => Meter::Voltage,
        POWER => Meter::Power,
        STAMP => Meter::Stamp,
        _ => Meter::Position,
    };
    Some((meter, kind?.columns_of(name)?))
}
