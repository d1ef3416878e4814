//! One `[[input]]`: where in a message the device, the time and each column are.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use poletop_language::Sheet;
use serde::Deserialize;
use serde_json::Value;

use crate::refusals::Refusal;
use crate::topic::Pattern;

/// The size of the numbers that a gateway takes.
const LARGEST: f64 = 1e12;
/// No time is this many seconds after 1970, and none that matters is fewer milliseconds.
const MOST_SECONDS: f64 = 1e11;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InputConfig {
    pub name: String,
    pub table: String,
    topic: String,
    /// For a topic that belongs to one device.
    id: Option<String>,
    /// By column of the grid, the field that has the device's cell.
    #[serde(default)]
    device: BTreeMap<String, Field>,
    /// A list, with a reading in each item.
    each: Option<Field>,
    time: Field,
    time_zone: Option<String>,
    #[serde(default)]
    clock_error_s: f64,
    /// How often its meters report.
    pub every_s: Option<u32>,
    /// What each of these fields has while the values can be believed.
    #[serde(default)]
    valid: BTreeMap<Field, Value>,
    pub columns: BTreeMap<String, Column>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table such as { field = \"volts\", scale = 0.001 }")]
pub struct Column {
    field: Field,
    scale: Option<f64>,
    #[serde(default)]
    offset: f64,
    /// A column of the grid to divide by.
    per: Option<String>,
}

/// Such as `phases.0.volts`, or a JSON pointer if a key has a dot.
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(from = "String")]
struct Field {
    name: String,
    pointer: String,
}

impl From<String> for Field {
    fn from(name: String) -> Field {
        let escaped = || name.replace('~', "~0").replace('/', "~1").replace('.', "/");
        Field { pointer: if name.starts_with('/') { name.clone() } else { format!("/{}", escaped()) }, name }
    }
}

/// What describes one reading. A field that the item lacks is looked for in its message.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    item: &'a Value,
    message: &'a Value,
}

impl Field {
    fn find<'a>(&self, record: Record<'a>) -> Option<&'a Value> {
        record.item.pointer(&self.pointer).or_else(|| record.message.pointer(&self.pointer))
    }

    fn read<'a, T>(
        &self,
        record: Record<'a>,
        wanted: &'static str,
        convert: impl FnOnce(&'a Value) -> Option<T>,
    ) -> Result<T, Refusal> {
        let value = self.find(record).ok_or_else(|| Refusal::Lacks(self.name.clone()))?;
        let found = || value.to_string().chars().take(60).collect();
        convert(value).ok_or_else(|| Refusal::Unreadable { field: self.name.clone(), found: found(), wanted })
    }
}

pub struct Mapping {
    pub config: InputConfig,
    pub pattern: Pattern,
    zone: Option<TimeZone>,
    pub clock_error: Duration,
}

impl Mapping {
    pub fn new(config: InputConfig) -> Result<Mapping> {
        let pattern = Pattern::parse(&config.topic)?;
        let zone = |name: &String| TimeZone::get(name).ok().with_context(|| format!("`{name}` is not a `time_zone`"));
        let zone = config.time_zone.as_ref().map(zone).transpose()?;
        ensure!((0.0..=86_400.0).contains(&config.clock_error_s), "`clock_error_s` must be from 0 to 86400");
        ensure!(config.every_s <= Some(86_400), "`every_s` must be 86400 at most");
        ensure!(!config.columns.is_empty(), "it has no `columns`");
        for (name, column) in &config.columns {
            let is_sound = column.scale.is_none_or(f64::is_normal) && column.offset.is_finite();
            ensure!(is_sound, "the `scale` and `offset` of `{name}` must be numbers, and the scale cannot be 0");
        }
        ensure!(
            config.id.is_some() || pattern.columns().next().is_some() || !config.device.is_empty(),
            "nothing says which {} a message is for. Put {{id}} or another column in `topic`, or give `device` or `id`",
            config.table
        );
        Ok(Mapping { pattern, zone, clock_error: Duration::from_secs_f64(config.clock_error_s), config })
    }

    /// The columns of the grid by which a message names its device.
    pub fn key_columns(&self) -> impl Iterator<Item = &str> {
        self.pattern.columns().chain(self.config.device.keys().map(String::as_str))
    }

    /// Each row that a message can name, with its id and the cells that do.
    pub fn rows<'a>(&self, sheet: &'a Sheet) -> Result<Vec<(usize, &'a str, Vec<String>)>> {
        let id = self.column(sheet, "id")?;
        let columns = self.key_columns().map(|name| self.column(sheet, name)).collect::<Result<Vec<_>>>()?;
        let key = |row| Vec::from_iter(columns.iter().map(|&column| sheet.cell(row, column).to_owned()));
        let mut rows = Vec::from_iter((0..sheet.row_count()).map(|row| (row, sheet.cell(row, id), key(row))));
        if let Some(only) = &self.config.id {
            rows.retain(|(_, id, _)| id == only);
            ensure!(!rows.is_empty(), "{}.csv has no row `{only}`", self.config.table);
        }
        rows.retain(|(_, _, key)| !key.iter().any(String::is_empty));
        Ok(rows)
    }

    /// What each column is divided by, for the device of this row.
    pub fn divisors(&self, sheet: &Sheet, row: usize) -> Result<Box<[f64]>> {
        let divisor = |column: &Column| {
            let Some(name) = &column.per else { return Ok(1.0) };
            let cell = sheet.cell(row, self.column(sheet, name)?);
            let number = cell.parse().ok().filter(|it: &f64| it.is_normal());
            number.with_context(|| format!("its `{name}` is `{cell}`, which is no number to divide by"))
        };
        self.config.columns.values().map(divisor).collect()
    }

    fn column(&self, sheet: &Sheet, name: &str) -> Result<usize> {
        let others = || Vec::from_iter(sheet.header()).join(", ");
        let table = &self.config.table;
        sheet.column(name).with_context(|| format!("{table}.csv has no column `{name}`, but only {}", others()))
    }

    pub fn records<'a>(&self, message: &'a Value) -> Result<impl Iterator<Item = Record<'a>> + use<'a>, Refusal> {
        let whole = Record { item: message, message };
        let items = match (&self.config.each, message) {
            (Some(list), _) => match list.read(whole, "a list", Value::as_array) {
                Ok(items) if !items.is_empty() => items,
                _ if self.is_bad(whole) => std::slice::from_ref(message),
                items => items?,
            },
            (None, Value::Array(items)) => items,
            (None, _) => std::slice::from_ref(message),
        };
        Ok(items.iter().map(move |item| Record { item, message }))
    }

    /// Meters send different quantities on one topic, so a record with none of the columns is meant for another input. But a bad
    /// quality often comes with no value.
    pub fn check_concerns(&self, record: Record<'_>) -> Result<(), Refusal> {
        let fields = || self.config.columns.values().map(|column| &column.field);
        match fields().any(|field| field.find(record).is_some()) || self.is_bad(record) {
            true => Ok(()),
            false => Err(Refusal::Lacks(Vec::from_iter(fields().map(|field| &*field.name)).join("` or `"))),
        }
    }

    /// Adds to the cells that the topic gave.
    pub fn key(&self, mut cells: Vec<String>, record: Record<'_>) -> Result<Vec<String>, Refusal> {
        let text = |value: &Value| value.as_str().map(str::to_owned).or(value.as_number().map(|it| it.to_string()));
        for field in self.config.device.values() {
            cells.push(field.read(record, "a name", text)?);
        }
        Ok(cells)
    }

    /// The earlier and the later that it can mean. They differ for a local time that comes twice, or not at all.
    pub fn times(&self, record: Record<'_>) -> Result<[Timestamp; 2], Refusal> {
        let local = |text: &str| {
            let time = self.zone.as_ref()?.to_ambiguous_timestamp(text.parse::<DateTime>().ok()?);
            Some([time.earlier().ok()?, time.later().ok()?])
        };
        let written = |text: &str| text.parse().ok().map(|time| [time; 2]).or_else(|| local(text));
        let counted = |count| since_1970(count).map(|time| [time; 2]);
        let wanted = "a count since 1970, or a date and time with its offset or a `time_zone`";
        self.config.time.read(record, wanted, |value| number(value).map_or_else(|| written(value.as_str()?), counted))
    }

    /// Whether it has a field of `valid` that is not as it should be.
    fn is_bad(&self, record: Record<'_>) -> bool {
        let is_as =
            |found: &Value, good: &Value| found == good || number(good).is_some_and(|it| number(found) == Some(it));
        self.config.valid.iter().any(|(field, good)| field.find(record).is_some_and(|found| !is_as(found, good)))
    }

    /// A field of `valid` that it should have, and has not. OPC UA and Protocol Buffers leave out a 0 or a `false`.
    pub fn lacked_quality(&self, record: Record<'_>) -> Option<&str> {
        let is_needed = |good: &Value| *good != false && number(good) != Some(0.0);
        let (field, _) =
            self.config.valid.iter().find(|(field, good)| is_needed(good) && field.find(record).is_none())?;
        (!self.is_bad(record)).then_some(&field.name)
    }

    /// `None` is a column that has no value.
    pub fn values(&self, record: Record<'_>, divisors: &[f64]) -> Result<Box<[Option<f64>]>, Refusal> {
        let is_valid = !self.is_bad(record) && self.lacked_quality(record).is_none();
        let value = |(column, divisor): (&Column, &f64)| {
            if !is_valid || column.field.find(record).is_none_or(Value::is_null) {
                return Ok(None);
            }
            let scaled = |raw: f64| (raw * column.scale.unwrap_or(1.0) + column.offset) / divisor;
            let raw = |value: &Value| value.as_bool().map(f64::from).or_else(|| number(value));
            let convert = |value| raw(value).map(scaled).filter(|it| it.abs() < LARGEST);
            column.field.read(record, "a number below 10^12", convert).map(Some)
        };
        self.config.columns.values().zip(divisors).map(value).collect()
    }
}

/// Many meters put their numbers in quotes.
fn number(value: &Value) -> Option<f64> {
    value.as_f64().or_else(|| value.as_str()?.trim().parse().ok()).filter(|it: &f64| it.is_finite())
}

/// The size of the count tells seconds from milliseconds, microseconds and nanoseconds.
fn since_1970(count: f64) -> Option<Timestamp> {
    let each_second = [1.0, 1e3, 1e6, 1e9].into_iter().find(|each_second| count.abs() < MOST_SECONDS * each_second)?;
    Timestamp::from_microsecond((count * (1e6 / each_second)) as i64).ok()
}
