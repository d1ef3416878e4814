//! What the historian collects from the gateways.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PeriodsQuery {
    /// The caller's clock. The keeper adds the time for which the question waits.
    pub unix_ms: i64,
    /// How long the gateways are to make their periods from now on.
    pub period_s: u16,
    /// By gateway, the boot and number of the last period that the caller has. `[0, 0]` asks for all.
    pub after: BTreeMap<String, [u32; 2]>,
    /// For those of them that no longer have any work, the site that each was at.
    #[serde(default)]
    pub former: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Periods {
    /// By gateway, its page as it sent it, in hexadecimal. A gateway that is not here was not heard.
    pub pages: BTreeMap<String, String>,
    /// How long to leave these gateways alone, so that their controllers' links are free for control.
    pub rest_ms: u32,
    #[serde(default)]
    pub revision: u64,
    /// By gateway that was asked for, the revision of the assignment that it should have under that one.
    #[serde(default)]
    pub assignments: BTreeMap<String, u64>,
}
