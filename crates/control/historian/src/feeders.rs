//! Each feeder as it is now, from the live readings and setpoints. Alarms and metrics both come from these figures.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use poletop_inspect::api::{Cell, Devices, FeederSums, ROUNDING_KW, Table, tolerance_kw};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::deployed::Deployed;
use crate::places::Place;
use crate::store::plus;

#[derive(Clone, Default)]
pub struct Figures {
    /// Each with its bus.
    pub lowest_pu: Option<(f64, String)>,
    pub highest_pu: Option<(f64, String)>,
    pub output_kw: Option<f64>,
    /// Inverters that a rule holds under their ratings, and by how much in all.
    pub curtailed: usize,
    pub withheld_kw: f64,
    /// Devices with an output that is out of the rules' control.
    pub failsafes: Vec<String>,
    /// False if each of those is only presumed to be, since its gateway is not heard.
    pub has_a_known_failsafe: bool,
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
        let FeederSums { lowest_pu, highest_pu, output_kw, curtailed, withheld_kw, .. } = sums;
        feeders.insert(
            id.as_str().into(),
            Figures { lowest_pu, highest_pu, output_kw, curtailed, withheld_kw, ..Figures::default() },
        );
    }
    let feeder = |place: &Place| place.feeder.clone().unwrap_or_default();
    let voltages = |column| numbers(deployed, &devices.readings, "voltage", column);
    // Of several phases, `pu` is the highest.
    for (id, place, pu) in voltages("pu").chain(voltages("lowest_pu")) {
        let (figures, bus) = (feeders.entry(feeder(place)).or_default(), || place.bus.clone().unwrap_or(id.to_owned()));
        if figures.lowest_pu.as_ref().is_none_or(|(lowest, _)| pu < *lowest) {
            figures.lowest_pu = Some((pu, bus()));
        }
        if figures.highest_pu.as_ref().is_none_or(|(highest, _)| pu > *highest) {
            figures.highest_pu = Some((pu, bus()));
        }
    }
    let mut powers = FxHashMap::default();
    for (id, place, kw) in numbers(deployed, &devices.readings, "power", "kw") {
        let figures = feeders.entry(feeder(place)).or_default();
        figures.output_kw = plus(figures.output_kw, Some(kw));
        powers.insert(id, kw);
    }
    for table in &devices.setpoints {
        for (id, place, row) in rows(deployed, table) {
            let (figures, source) =
                (feeders.entry(feeder(place)).or_default(), row.last().map(Cell::to_string).unwrap_or_default());
            // An output that the program has dropped is where its operator chose to leave it.
            if !["rule", "override", "hold", "dropped"].contains(&&*source) {
                figures.failsafes.push(id.to_owned());
                figures.has_a_known_failsafe |= source != "presumed";
            }
            if table.name != "limit" {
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
            match powers.get(id).filter(|_| source != "presumed" && source != "dropped") {
                Some(&kw) if kw > limit + tolerance_kw(rated) => figures.ignoring.push((id.to_owned(), kw, limit)),
                Some(_) => {}
                None => figures.unmetered.push(id.to_owned()),
            }
        }
    }
    for (input, id) in missing(deployed, devices) {
        feeders.entry(feeder(deployed.place(deployed.table_of(input), id))).or_default().missing_readings += 1;
    }
    for figures in feeders.values_mut() {
        figures.failsafes.sort();
        figures.failsafes.dedup();
    }
    feeders
}

/// Each input with each of its devices, and whether that was read. For one that the program declares, that is as the
/// program has it.
pub fn readings<'a>(deployed: &'a Deployed, devices: &'a Devices) -> Vec<(&'a str, &'a str, bool)> {
    let missing = missing(deployed, devices);
    let inputs = devices.readings.iter().map(|table| table.name.as_str()).unique();
    let all = inputs.flat_map(|input| deployed.places(deployed.table_of(input)).map(move |(id, _)| (input, id)));
    all.map(|(input, id)| (input, id, !missing.contains(&(input, id)))).collect()
}

/// Those that were not. A device that was summed has all its readings.
fn missing<'a>(deployed: &'a Deployed, devices: &'a Devices) -> BTreeSet<(&'a str, &'a str)> {
    let of_input = |table: &'a Table| {
        let (read, kind) =
            (FxHashSet::from_iter(rows(deployed, table).map(|(id, ..)| id)), deployed.table_of(&table.name));
        let itemized: Vec<_> = match &devices.feeders {
            Some(feeders) => {
                feeders.iter().filter_map(|it| it.itemized.get(kind)).flatten().map(|it| &*it.id).collect()
            }
            None => deployed.places(kind).map(|(id, _)| id).collect(),
        };
        itemized.into_iter().filter(move |id| !read.contains(id)).map(|id| (table.name.as_str(), id))
    };
    devices.readings.iter().unique_by(|table| &table.name).flat_map(of_input).collect()
}

/// Each row with its device's id and place.
fn rows<'a>(deployed: &'a Deployed, table: &'a Table) -> impl Iterator<Item = (&'a str, &'a Place, &'a [Cell])> {
    let kind = deployed.table_of(&table.name);
    table.rows.iter().filter_map(move |row| match row.first()? {
        Cell::Text(id) => Some((id.as_str(), deployed.place(kind, id), &row[..])),
        Cell::Number(_) => None,
    })
}

fn numbers<'a>(
    deployed: &'a Deployed,
    tables: &'a [Table],
    name: &str,
    column: &str,
) -> impl Iterator<Item = (&'a str, &'a Place, f64)> {
    // A later table has the readings that are out of the program's range too.
    let mut named = tables.iter().rev().filter(|table| table.name == name);
    let found = named.find_map(|table| Some((table, table.columns.iter().position(|it| it == column)?)));
    found.into_iter().flat_map(move |(table, at)| {
        rows(deployed, table).filter_map(move |(id, place, row)| match row.get(at)? {
            Cell::Number(value) => Some((id, place, *value)),
            Cell::Text(_) => None,
        })
    })
}
