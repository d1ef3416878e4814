//! Outputs that an earlier program set, and that an operator chose to leave unwritten.

use std::sync::Arc;

use poletop_language::Number;
use poletop_plan::{Revision, SiteId};
use serde::{Deserialize, Serialize};

/// No controller knows of it any more, so only the keepers can say that its devices are at their fail-safe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DroppedOutput {
    pub name: String,
    /// That of its devices.
    pub table: String,
    pub columns: Vec<String>,
    /// The deploy that dropped it.
    pub since: Revision,
    pub devices: Vec<LeftDevice>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeftDevice {
    pub id: Arc<str>,
    /// Where it was when the output was dropped.
    pub site: SiteId,
    /// As it was declared. An override may keep the device from it.
    pub failsafe: Number,
}
