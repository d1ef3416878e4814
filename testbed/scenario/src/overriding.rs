//! A scenario's overrides, stops and lifts.

use std::fmt;

use poletop_plan::overrides::{Allowed, LIMIT, STOP};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Overriding {
    Override(Override),
    Lift { name: String },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Override {
    pub name: String,
    pub output: String,
    pub allowed: Allowed,
    /// Rows, each as `table/id`. A stop has none.
    pub on: Vec<String>,
    pub for_s: Option<u32>,
}

impl Override {
    pub fn stop() -> Override {
        Override { name: STOP.into(), output: LIMIT.into(), allowed: Allowed::NO_POWER, on: Vec::new(), for_s: None }
    }

    pub fn is_a_stop(&self) -> bool {
        *self == Override::stop()
    }
}

impl Overriding {
    /// In seconds, if it is an override that ends by itself.
    pub fn lifetime(&self) -> Option<u32> {
        if let Overriding::Override(it) = self { it.for_s } else { None }
    }

    pub fn verb(&self) -> &'static str {
        match self {
            Overriding::Override(it) if it.is_a_stop() => "stop",
            Overriding::Override(_) => "override",
            Overriding::Lift { .. } => "lift",
        }
    }
}

impl fmt::Display for Overriding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Overriding::Override(it) if it.is_a_stop() => f.write_str("everything"),
            Overriding::Override(Override { name, output, allowed, .. }) => write!(f, "{name}, {output} {allowed}"),
            Overriding::Lift { name } => f.write_str(name),
        }
    }
}
