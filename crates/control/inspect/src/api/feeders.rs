//! The whole grid, summed by feeder.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// An inverter is curtailed if its limit is more than this under its rating.
pub const ROUNDING_KW: f64 = 0.005;

/// An inverter ignores its limit if it produces more than this over it.
pub fn tolerance_kw(rated_kw: f64) -> f64 {
    (0.05 * rated_kw).max(0.2)
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Feeder {
    /// Devices that are on no feeder come under an empty one.
    pub id: String,
    /// Absent if `feeder.csv` does not list it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub controller: Option<String>,
    /// All of them, summed or not, and their ratings.
    pub inverters: usize,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rated_kw: Option<f64>,
    /// Of its devices that are not itemized. Each of those has all its readings, obeys a rule, and keeps to its limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sums: Option<FeederSums>,
    /// By table.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub itemized: BTreeMap<String, Vec<Itemized>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct FeederSums {
    /// Each with its bus.
    pub lowest_pu: Option<(f64, String)>,
    pub highest_pu: Option<(f64, String)>,
    /// How many of the buses tell their lowest phase.
    #[serde(default)]
    pub lowest_phases: usize,
    pub output_kw: Option<f64>,
    /// The sum of their limits.
    pub allowed_kw: Option<f64>,
    /// The inverters that are held under their ratings, and by how much in all.
    pub curtailed: usize,
    pub withheld_kw: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Itemized {
    pub id: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rated_kw: Option<f64>,
}
