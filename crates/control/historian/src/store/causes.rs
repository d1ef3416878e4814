//! Lost energy by what held the device back.

use std::collections::BTreeMap;

use parquet::data_type::{ByteArray, ByteArrayType};
use poletop_protocol::history::Cause;
use serde::{Deserialize, Serialize};

use super::columns::Field;

/// In kWh, by `program:NAME`, `failsafe:PROGRAM` or `override:NAME`. A file has it as a JSON object, or null if it is empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Causes(pub BTreeMap<String, f64>);

impl Causes {
    /// In a report, for the rest of what was lost.
    pub const UNKNOWN: &str = "unknown";
    /// Less than this is rounding.
    const LEAST_KWH: f64 = 1e-9;

    pub fn charge(&mut self, cause: &Cause, kwh: f64) {
        let key = match cause {
            Cause::Rules(program) => format!("program:{program}"),
            Cause::Failsafe(program) => format!("failsafe:{program}"),
            Cause::Override(name) => format!("override:{name}"),
        };
        *self.0.entry(key).or_default() += kwh.max(0.0);
    }

    pub fn add(&mut self, other: &Causes) {
        for (cause, kwh) in &other.0 {
            match self.0.get_mut(cause) {
                Some(sum) => *sum += kwh,
                None => _ = self.0.insert(cause.clone(), *kwh),
            }
        }
    }

    /// With what they leave of so much, which earlier releases recorded or which no limit explains.
    pub fn adding_up_to(mut self, lost_kwh: f64) -> Causes {
        let rest = lost_kwh - self.0.values().sum::<f64>();
        self.0.extend((rest > Causes::LEAST_KWH * lost_kwh.max(1.0)).then(|| (Causes::UNKNOWN.to_owned(), rest)));
        self
    }
}

impl Field for Causes {
    type Stored = ByteArrayType;
    const SCHEMA: (&str, &str) = String::SCHEMA;

    fn store(&self) -> Option<ByteArray> {
        (!self.0.is_empty()).then(|| serde_json::to_vec(self).expect("names and numbers always encode").into())
    }

    fn load(raw: ByteArray) -> Causes {
        serde_json::from_slice(raw.data()).unwrap_or_default()
    }
}
