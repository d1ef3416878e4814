//! Keeps on the disk which sensors are silent, so that the next start does not hold its other readings back for those.
//!
//! Nothing else tells a dead sensor from a slow one that has yet to speak. With an empty disk all are waited for.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_plan::{Assignment, Input, NodeId};
use poletop_protocol::budget::Budget;

use crate::devices::Devices;
use crate::outside::Outside;
use crate::{Instant, Saved};

const REVIEW_PERIOD: Duration = Duration::from_millis(500);

pub struct Silences {
    reviewed: Instant,
    /// Each adds some, so that a sensor which comes and goes wears no disk out.
    saves: Budget<4, 300_000>,
}

impl Silences {
    pub const NEW: Silences = Silences { reviewed: Instant::LONG_AGO, saves: Budget::FULL };

    pub fn advance(&mut self, assignment: Option<&Assignment>, devices: &Devices, out: &mut Outside) {
        let now = out.now;
        let Some(assignment) = assignment.filter(|_| now - self.reviewed >= REVIEW_PERIOD) else { return };
        self.reviewed = now;
        let inputs = assignment.duties.iter().flat_map(|duty| duty.inputs.iter());
        let mut silent =
            BTreeSet::from_iter(inputs.filter(|it| devices.is_silent(it, assignment.revision, now)).map(name));
        let saved = &out.disk.saved().silent;
        if !(silent.is_subset(saved) || devices.sensors.are_settled(now) && self.saves.take(now)) {
            silent.retain(|name| saved.contains(name));
        }
        if silent != *saved {
            out.disk.hint(|saved| saved.silent = silent);
        }
    }
}

impl Saved {
    pub(crate) fn shows_silent(&self, input: &Input) -> bool {
        self.silent.contains(&name(input))
    }
}

fn name(input: &Input) -> u32 {
    NodeId::of(&format!("{} {}", input.name, input.device)).0 as u32
}
