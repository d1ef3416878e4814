//! Reads a CSV file of measured sun, load or source voltage, as a ramp from each row to the next.
//!
//! ```csv
//! at_s,sun
//! 0,0.82
//! 1.5,0.31
//! ```

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use poletop_language::{Diagnostic, Sheet};

use crate::{Event, Happening, PlantEvent, Quantity};

/// How to read one file.
pub struct Measurements<'a> {
    pub quantity: Quantity,
    pub column: &'a str,
    pub range: RangeInclusive<f64>,
    /// Turns the file's unit into ours. A real meter strays a little out of range, so scaled values are clamped.
    pub scale: Option<f64>,
    /// Whom a row is for, if it names no feeder of its own. `None` means all.
    pub feeders: Option<Vec<String>>,
    /// The grid's feeders, if it could be read.
    pub known: Option<&'a [String]>,
}

impl Measurements<'_> {
    /// Their times count from the file's own 0.
    pub fn ramps(&self, sheet: &Sheet) -> Result<Vec<Event>, Diagnostic> {
        let find = |name: &str| {
            let missing = Diagnostic::error(format!("these measurements need a column `{name}`"));
            sheet.column(name).ok_or_else(|| missing.at(sheet.source(), sheet.header_span(), "not among these"))
        };
        let (times, values, feeders) = (find("at_s")?, find(self.column)?, sheet.column("feeder"));
        let mut latest: BTreeMap<Option<&str>, Duration> = BTreeMap::new();
        let mut ramps = Vec::new();
        for row in 0..sheet.row_count() {
            let refuse = |column, why: &str| {
                let error = Diagnostic::error(format!("a measurement cannot have `{}` here", sheet.cell(row, column)));
                error.at(sheet.source(), sheet.cell_span(row, column), why.to_owned())
            };
            let number = |column| sheet.cell(row, column).trim().parse().ok().filter(|it: &f64| it.is_finite());
            let at = number(times).filter(|at| (0.0..=1e7).contains(at)).map(Duration::from_secs_f64);
            let at = at.ok_or_else(|| refuse(times, "give the seconds since the measurements began"))?;
            let (low, high) = self.range.clone().into_inner();
            let to = number(values).map(|it| self.scale.map_or(it, |scale| (it * scale).clamp(low, high)));
            let why = || format!("it must be a number from {low} to {high}, unless the event has a `scale`");
            let to = to.filter(|to| self.range.contains(to)).ok_or_else(|| refuse(values, &why()))?;
            let feeder = feeders.map(|column| sheet.cell(row, column));
            if let (Some(column), Some(name), Some(known)) = (feeders, feeder, self.known)
                && !known.iter().any(|it| it == name)
            {
                return Err(refuse(column, "the grid has no such feeder"));
            }
            let start = latest.insert(feeder, at).unwrap_or(at);
            let over = at.checked_sub(start).ok_or_else(|| refuse(times, "this is earlier than a row above it"))?;
            let feeders = feeder.map(|name| vec![name.to_owned()]).or_else(|| self.feeders.clone());
            let ramp = PlantEvent::Ramp { quantity: self.quantity, feeders, to, over };
            ramps.push(Event { at: start, happening: Happening::Plant(ramp) });
        }
        Ok(ramps)
    }
}
