//! Sums readings and setpoints over groups of devices, so that a look at a whole grid need not fetch each one.
//!
//! A host knows neither a device's group nor its rating, since only the grid model has those. So the keeper sends it a *form*,
//! once, which says what to sum. For the console the groups are feeders.

use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_number::Number;
use poletop_plan::{NodeId, Ranges};
use poletop_protocol::report::Report;
use serde::{Deserialize, Serialize};

use super::checkup::is_within;

/// For the gateways of the sites that one controller is the first host of.
#[derive(Debug, Serialize, Deserialize)]
pub struct Form {
    pub heading: Arc<Heading>,
    pub gateways: BTreeMap<NodeId, Vec<Entry>>,
}

/// The same in every host's form.
#[derive(Debug, Serialize, Deserialize)]
pub struct Heading {
    /// Of devices.
    pub tables: Vec<Arc<str>>,
    pub required: Vec<Required>,
    pub measures: Vec<Measure>,
    /// A value is *short* if it is more than this under its device's rating.
    pub rounding: Number,
}

/// An input that each device of a table must have, whether or not any plan reads it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Required {
    pub table: usize,
    pub name: String,
    pub columns: Vec<String>,
    pub ranges: Ranges,
}

/// One number of each device of a table.
#[derive(Debug, Serialize, Deserialize)]
pub struct Measure {
    pub table: usize,
    /// Of an input, or with no column, of an output.
    pub name: String,
    pub column: Option<String>,
    pub is_optional: bool,
    /// An earlier measure, which this may exceed only by the device's tolerance.
    pub at_most: Option<usize>,
}

/// One device.
#[derive(Debug, Serialize, Deserialize)]
pub struct Entry {
    pub table: usize,
    pub id: Arc<str>,
    /// What the keeper calls it.
    pub row: u32,
    /// A place in [`Checkup::groups`](super::Checkup::groups).
    pub group: usize,
    pub rating: Number,
    pub tolerance: Number,
}

/// Of some devices of one group.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub oldest_ms: u32,
    /// By the measure's place in the heading, for those that some device has.
    pub totals: BTreeMap<u8, Totals>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Totals {
    /// In millionths, as is the shortfall.
    pub sum: i64,
    /// Each with its device's row.
    pub least: (Number, u32),
    pub most: (Number, u32),
    /// How many are short, and by how much in all.
    pub short: u32,
    pub shortfall: i64,
}

impl Form {
    /// One for each group. `None` if any device lacks a number, or exceeds one, since the keeper must then see it for itself.
    pub fn tally(&self, groups: usize, reports: &BTreeMap<NodeId, Option<Report>>) -> Option<Vec<Tally>> {
        let mut tallies = vec![Tally::default(); groups];
        for (gateway, entries) in &self.gateways {
            let report = reports.get(gateway)?.as_ref()?;
            for entry in entries {
                self.heading.add(entry, report, tallies.get_mut(entry.group)?)?;
            }
        }
        Some(tallies)
    }
}

impl Heading {
    fn add(&self, entry: &Entry, report: &Report, tally: &mut Tally) -> Option<()> {
        let device = (&**self.tables.get(entry.table)?, &entry.id);
        for input in self.required.iter().filter(|it| it.table == entry.table) {
            let reading = report.reading(&input.name, device, input.columns.iter().map(String::as_str));
            tally.oldest_ms = tally.oldest_ms.max(reading.filter(|it| is_within(it, &input.ranges))?.age_ms);
        }
        let value_of = |measure: &Measure| match &measure.column {
            Some(column) => Some(report.reading(&measure.name, device, [column.as_str()].into_iter())?.values[0]),
            None => Some(report.output(&measure.name, &entry.id)?.written?.value),
        };
        for (measure, place) in self.measures.iter().zip(0..=u8::MAX).filter(|(it, _)| it.table == entry.table) {
            let value = match value_of(measure) {
                None if measure.is_optional => continue,
                value => value?,
            };
            if let Some(bound) = measure.at_most
                && value > value_of(self.measures.get(bound)?)?.plus(entry.tolerance).ok()?
            {
                return None;
            }
            let shortfall = Some(entry.rating.minus(value).ok()?).filter(|&it| it > self.rounding);
            let (short, shortfall) = (shortfall.is_some().into(), shortfall.map_or(0, Number::millionths));
            let own = (value, entry.row);
            tally.add_to(place, Totals { sum: value.millionths(), least: own, most: own, short, shortfall });
        }
        Some(())
    }
}

impl Tally {
    pub fn add(&mut self, other: &Tally) {
        self.oldest_ms = self.oldest_ms.max(other.oldest_ms);
        for (&measure, &totals) in &other.totals {
            self.add_to(measure, totals);
        }
    }

    fn add_to(&mut self, measure: u8, more: Totals) {
        let add = |totals: &mut Totals| {
            *totals = Totals {
                sum: totals.sum.saturating_add(more.sum),
                least: totals.least.min(more.least),
                most: totals.most.max(more.most),
                short: totals.short.saturating_add(more.short),
                shortfall: totals.shortfall.saturating_add(more.shortfall),
            };
        };
        self.totals.entry(measure).and_modify(add).or_insert(more);
    }
}
