//! Each feeder as it is now, from the live readings and setpoints. Alarms and metrics both come from these figures.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use poletop_inspect::api::{Cell, Devices, FeederSums, ROUNDING_KW, Table, tolerance_kw};
use poletop_plan::vocabulary::{BUS, KW, LIMIT, LOWEST_PU, POWER, PU, VOLTAGE};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::deployed::Deployed;
use crate::places::Place;
use crate::store::plus;

/// An older reading may be from before its limit, so only its driver can say whether the device obeys.
const SLOW_MS: f64 = 2_000.0;

#[derive(Clone, Default)]
pub struct Figures {
    /// Each with its bus.
    pub lowest_pu: Option<(f64, String)>,
    pub highest_pu: Option<(f64, String)>,
    /// How many buses tell their lowest phase.
    pub lowest_phases: usize,
    pub output_kw: Option<f64>,
    /// Inverters that a rule holds under their ratings, and by how much in all.
    pub curtailed: usize,
    pub withheld_kw: f64,
    /// Devices with an output that is at its fail-safe.
    pub failsafes: Vec<String>,
    /// False if each of those is only presumed to be, since its gateway is not heard.
    pub has_a_known_failsafe: bool,
    /// Whether one that is not heard may still have its last value, under a long lease.
    pub may_have_a_lease: bool,
    /// Devices with an output that cannot be written, so that what they hold is not known.
    pub unwritten: Vec<String>,
    /// Whether some gateway is not heard, so that there may be more of those.
    pub has_a_presumed_failsafe: bool,
    /// With any, the figures above are of only a part of the feeder.
    pub missing_readings: usize,
    /// Inverters that produce more than their limits: each with its output and its limit.
    pub ignoring: Vec<(String, f64, f64)>,
    /// Inverters with a limit, whose output is not known or whose limit is not.
    pub unmetered: Vec<String>,
}

/// Devices that are on no feeder come under an empty name.
pub fn figures(deployed: &Deployed, devices: &Devices) -> BTreeMap<Arc<str>, Figures> {
    let mut feeders: BTreeMap<Arc<str>, Figures> = BTreeMap::new();
    for (id, sums) in devices.feeders.iter().flatten().filter_map(|it| Some((&it.id, it.sums.clone()?))) {
        let FeederSums { lowest_pu, highest_pu, lowest_phases, output_kw, curtailed, withheld_kw, .. } = sums;
        feeders.insert(
            id.as_str().into(),
            Figures { lowest_pu, highest_pu, lowest_phases, output_kw, curtailed, withheld_kw, ..Figures::default() },
        );
    }
    let feeder = |place: &Place| place.feeder.clone().unwrap_or_default();
    let tables = tables_of_readings(deployed, devices);
    let named = |name| tables.iter().filter(move |it| it.known_as == name);
    // Of several phases, `pu` is the highest.
    let voltages = named(VOLTAGE).flat_map(|it| it.numbers(deployed, PU).chain(it.numbers(deployed, LOWEST_PU)));
    for (id, place, pu) in voltages {
        let (figures, bus) = (feeders.entry(feeder(place)).or_default(), || place.bus.clone().unwrap_or(id.to_owned()));
        if figures.lowest_pu.as_ref().is_none_or(|(lowest, _)| pu < *lowest) {
            figures.lowest_pu = Some((pu, bus()));
        }
        if figures.highest_pu.as_ref().is_none_or(|(highest, _)| pu > *highest) {
            figures.highest_pu = Some((pu, bus()));
        }
    }
    // A later table has the readings that are out of the program's range too.
    let fullest = |name, kind, column| {
        let table = named(name).rfind(|it| it.kind == kind && it.table.columns.iter().any(|it| it == column));
        table.into_iter().flat_map(move |it| it.numbers(deployed, column))
    };
    for (_, place, _) in fullest(VOLTAGE, BUS, LOWEST_PU) {
        feeders.entry(feeder(place)).or_default().lowest_phases += 1;
    }
    let (mut powers, mut slow) = (FxHashMap::default(), FxHashSet::default());
    for kind in named(POWER).map(|it| it.kind).unique() {
        slow.extend(fullest(POWER, kind, "age_ms").filter(|(.., ms)| *ms > SLOW_MS).map(|(id, ..)| (kind, id)));
        for (id, place, kw) in fullest(POWER, kind, KW) {
            powers.insert((kind, id), kw);
            if deployed.has_inverters(kind) {
                let figures = feeders.entry(feeder(place)).or_default();
                figures.output_kw = plus(figures.output_kw, Some(kw));
            }
        }
    }
    for table in &devices.setpoints {
        let kind = devices.device_tables.get(&table.name).map_or(deployed.table_of(&table.name), String::as_str);
        for (id, place, row) in (OfDevices { table, kind, known_as: &table.name, name: &table.name }).rows(deployed) {
            let (figures, source) =
                (feeders.entry(feeder(place)).or_default(), row.last().map(Cell::to_string).unwrap_or_default());
            if source == "unwritten" {
                figures.unwritten.push(id.to_owned());
            // An output that the program has dropped is where its operator chose to leave it.
            } else if !["rule", "override", "hold", "dropped"].contains(&&*source) {
                figures.failsafes.push(id.to_owned());
                figures.has_a_known_failsafe |= source != "presumed";
                figures.has_a_presumed_failsafe |= source == "presumed";
                figures.may_have_a_lease |= source == "presumed" && !matches!(row.get(1), Some(Cell::Number(_)));
            }
            if table.name != LIMIT {
                continue;
            }
            let Some(&Cell::Number(limit)) = row.get(1) else {
                figures.unmetered.push(id.to_owned());
                continue;
            };
            let rated = place.rated_kw.unwrap_or(0.0);
            if ["rule", "override"].contains(&&*source) && limit < rated - ROUNDING_KW {
                (figures.curtailed, figures.withheld_kw) = (figures.curtailed + 1, figures.withheld_kw + rated - limit);
            }
            match powers.get(&(kind, id)).filter(|_| source != "presumed" && source != "dropped") {
                Some(_) if slow.contains(&(kind, id)) => {}
                Some(&kw) if kw > limit + tolerance_kw(rated) => figures.ignoring.push((id.to_owned(), kw, limit)),
                Some(_) => {}
                None => figures.unmetered.push(id.to_owned()),
            }
        }
    }
    for table in tables.iter().unique_by(|it| it.input()) {
        for id in table.missing(deployed, devices) {
            feeders.entry(feeder(deployed.place(table.kind, id))).or_default().missing_readings += 1;
        }
    }
    for ids in feeders.values_mut().flat_map(|it| [&mut it.failsafes, &mut it.unwritten]) {
        ids.sort();
        ids.dedup();
    }
    feeders
}

/// What an input that the program does not declare is called among the [`readings`].
pub fn name_of_watched<'a>(deployed: &Deployed, input: &'a str) -> &'a str {
    match deployed.input(input) {
        None => input,
        Some(_) if input == VOLTAGE => "usual voltage",
        Some(_) => "usual power",
    }
}

/// Each input with each of its devices, and whether that was read. For one that the program declares, that is as the
/// program has it.
pub fn readings<'a>(deployed: &'a Deployed, devices: &'a Devices) -> Vec<(&'a str, &'a str, bool)> {
    let of_input = |table: OfDevices<'a>| {
        let missing = BTreeSet::from_iter(table.missing(deployed, devices));
        deployed.places(table.kind).map(move |(id, _)| (table.name, id, !missing.contains(id)))
    };
    tables_of_readings(deployed, devices).into_iter().unique_by(|it| it.input()).flat_map(of_input).collect()
}

/// The program's own come first. The others name the table of their devices in their first column.
fn tables_of_readings<'a>(deployed: &'a Deployed, devices: &'a Devices) -> Vec<OfDevices<'a>> {
    let mut names = BTreeSet::new();
    let with_its_kind = |table: &'a Table| match deployed.input(&table.name).filter(|_| names.insert(&table.name)) {
        Some(own) => {
            OfDevices { table, kind: deployed.table_of(&own.name), known_as: own.known_name(), name: &own.name }
        }
        None => {
            let kind = table.columns.first().map_or("", String::as_str);
            OfDevices { table, kind, known_as: &table.name, name: name_of_watched(deployed, &table.name) }
        }
    };
    devices.readings.iter().map(with_its_kind).collect()
}

/// Readings or setpoints.
#[derive(Clone, Copy)]
struct OfDevices<'a> {
    table: &'a Table,
    /// The table of the grid model that has its devices.
    kind: &'a str,
    /// To the equipment.
    known_as: &'a str,
    /// Among the [`readings`].
    name: &'a str,
}

impl<'a> OfDevices<'a> {
    fn input(self) -> (&'a str, &'a str) {
        (self.known_as, self.kind)
    }

    /// The devices that have no row. One that was summed has all its readings.
    fn missing(self, deployed: &'a Deployed, devices: &'a Devices) -> impl Iterator<Item = &'a str> {
        let read = FxHashSet::from_iter(self.rows(deployed).map(|(id, ..)| id));
        let itemized: Vec<_> = match &devices.feeders {
            Some(feeders) => {
                feeders.iter().filter_map(|it| it.itemized.get(self.kind)).flatten().map(|it| &*it.id).collect()
            }
            None => deployed.places(self.kind).map(|(id, _)| id).collect(),
        };
        itemized.into_iter().filter(move |id| !read.contains(id))
    }

    /// Each with its device's id and place.
    fn rows(self, deployed: &'a Deployed) -> impl Iterator<Item = (&'a str, &'a Place, &'a [Cell])> {
        self.table.rows.iter().filter_map(move |row| match row.first()? {
            Cell::Text(id) => Some((id.as_str(), deployed.place(self.kind, id), &row[..])),
            Cell::Number(_) => None,
        })
    }

    fn numbers(self, deployed: &'a Deployed, column: &str) -> impl Iterator<Item = (&'a str, &'a Place, f64)> {
        let at = self.table.columns.iter().position(|it| it == column);
        self.rows(deployed).filter_map(move |(id, place, row)| match row.get(at?)? {
            Cell::Number(value) => Some((id, place, *value)),
            Cell::Text(_) => None,
        })
    }
}
