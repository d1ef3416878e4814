//! Outputs that an earlier program set, and that an operator chose to leave unwritten.

use std::sync::Arc;

use poletop_language::Number;
use poletop_plan::{DeviceName, Revision, SiteId};
use serde::{Deserialize, Serialize};

use super::{Bounds, Ledger};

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
    /// As far as the overrides of that time allowed.
    pub failsafe: Number,
}

impl Ledger {
    /// The last write to an output that the present revision drops is bounded like any other, and no later lift changes it.
    pub(super) fn bound_dropped_outputs(&mut self) {
        let is_new = |output: &DroppedOutput| output.since == self.revision;
        if self.overrides.in_force.is_empty() || !self.content.dropped.values().any(|it| is_new(it)) {
            return;
        }
        let in_force = self.overrides.in_force.iter();
        let bounds = Bounds::from_iter(in_force.flat_map(|(&id, it)| it.pieces.iter().map(move |it| (id, it.clone()))));
        for output in Arc::make_mut(&mut self.content).dropped.values_mut().filter(|it| is_new(it)).map(Arc::make_mut) {
            let table: Arc<str> = output.table.as_str().into();
            for LeftDevice { id, failsafe, .. } in &mut output.devices {
                let device = DeviceName { table: table.clone(), id: id.clone() };
                *failsafe = bounds.allowed(&device, &output.name).bound(*failsafe);
            }
        }
    }
}
