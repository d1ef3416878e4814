//! The file of tests beside a program: `fair.tests.toml` for `fair.rules`.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use poletop_language::{NamedRow, Number};
use serde::Deserialize;

/// By name and then by device. The device `*` stands for all that are not named.
pub type ByDevice<T> = BTreeMap<String, BTreeMap<String, T>>;

/// Its paths start from its own folder.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TestFile {
    /// For the cases. A scenario names its own.
    pub grid: Option<PathBuf>,
    #[serde(default, rename = "case")]
    pub cases: Vec<Case>,
    #[serde(default, rename = "scenario")]
    pub scenarios: Vec<ScenarioTest>,
}

/// One moment's readings, and what the program must make of them.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Case {
    pub name: String,
    /// A folder of readings, as `poletop eval` takes. `given` overrides it.
    pub readings: Option<PathBuf>,
    /// By fact: rows to put first.
    #[serde(default)]
    pub put: BTreeMap<String, Vec<BTreeMap<String, toml::Value>>>,
    #[serde(default)]
    pub given: ByDevice<Given>,
    pub expect: ByDevice<Expected>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "a number, a list of one for each column, or \"missing\"")]
pub enum Given {
    One(f64),
    Several(Vec<f64>),
    Missing(Missing),
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Missing {
    Missing,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "a number, a source such as \"failsafe\", or a table with `source`, `least` or `most`")]
pub enum Expected {
    /// Given by a rule, and equal to the last digit.
    Value(f64),
    Source(Source),
    Within(Within),
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Source {
    Rule,
    Failsafe,
    Hold,
    Rate,
    Next,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Within {
    source: Option<Source>,
    least: Option<f64>,
    most: Option<f64>,
}

/// A simulated run of the program. Every promise must be kept, and each figure that is named must be within its bounds.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScenarioTest {
    pub file: PathBuf,
    pub peak_voltage_pu: Option<Limits>,
    pub over_limit_bus_s: Option<Limits>,
    pub energy_kwh: Option<Limits>,
    /// Of the energy that was available.
    pub energy_share: Option<Limits>,
    pub failsafe_inverter_s: Option<Limits>,
}

/// Both ends are inside.
#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    least: Option<f64>,
    most: Option<f64>,
}

impl Limits {
    /// With no value, only the absence of any limit holds.
    pub fn hold(self, value: Option<f64>) -> bool {
        self.least.is_none_or(|least| value.is_some_and(|value| least <= value))
            && self.most.is_none_or(|most| value.is_some_and(|value| value <= most))
    }
}

impl Source {
    fn word(self) -> &'static str {
        ["rule", "failsafe", "hold", "rate", "next"][self as usize]
    }
}

impl Expected {
    pub fn is_empty(&self) -> bool {
        matches!(self, Expected::Within(Within { source: None, least: None, most: None }))
    }

    /// `value` and `source` are as `poletop eval` prints them. A number never matches a fail-safe that happens to equal it.
    pub fn matches(&self, value: Option<Number>, source: &str) -> bool {
        match *self {
            Expected::Value(wanted) => source != "failsafe" && value == Some(Number::from_f64(wanted)),
            Expected::Source(wanted) => source == wanted.word(),
            Expected::Within(Within { source: wanted, least, most }) => {
                wanted.map_or(source != "failsafe", |wanted| source == wanted.word())
                    && Limits { least, most }.hold(value.map(Number::to_f64))
            }
        }
    }
}

impl Given {
    pub fn is_finite(&self) -> bool {
        match self {
            Given::One(value) => value.is_finite(),
            Given::Several(values) => values.iter().all(|value| value.is_finite()),
            Given::Missing(_) => true,
        }
    }

    pub fn values(&self) -> Option<Vec<Number>> {
        match self {
            Given::One(value) => Some(vec![Number::from_f64(*value)]),
            Given::Several(values) => Some(values.iter().copied().map(Number::from_f64).collect()),
            Given::Missing(Missing::Missing) => None,
        }
    }
}

/// A row of a fact, as `poletop put` would be given it.
pub fn named_row(row: &BTreeMap<String, toml::Value>) -> NamedRow {
    row.iter()
        .map(|(name, value)| (name.clone(), value.as_str().map_or_else(|| value.to_string(), str::to_owned)))
        .collect()
}

impl fmt::Display for Limits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.least, self.most) {
            (Some(least), Some(most)) => write!(f, "{least} to {most}"),
            (Some(least), None) => write!(f, "at least {least}"),
            (None, Some(most)) => write!(f, "at most {most}"),
            (None, None) => f.write_str("any value"),
        }
    }
}

impl fmt::Display for Expected {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Expected::Value(value) => write!(f, "{value}"),
            Expected::Source(source) => f.write_str(source.word()),
            Expected::Within(Within { source, least, most }) => {
                write!(f, "{} ({})", Limits { least, most }, source.map_or("not failsafe", Source::word))
            }
        }
    }
}
