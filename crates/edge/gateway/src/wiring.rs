//! Notices when the gateway begins to read a device. Under an older plan another gateway may still read that one, at other instants.

use std::collections::BTreeSet;

use poletop_plan::{DeviceName, Duty, Revision};

use crate::Instant;
use crate::rollout::OVERLAP;

#[derive(Default)]
pub struct Wiring {
    read: BTreeSet<DeviceName>,
    /// The last revision before a device came, and when that was.
    change: Option<(Revision, Instant)>,
}

impl Wiring {
    pub fn follow(&mut self, duties: &[Duty], now: Instant) {
        let gainers = duties.iter().filter(|duty| duty.inputs.iter().any(|input| !self.read.contains(&input.device)));
        if let Some(Revision(revision)) = gainers.map(|duty| duty.revision).max() {
            self.change = Some((Revision(revision.saturating_sub(1)), now));
        }
        self.read = duties.iter().flat_map(|duty| duty.inputs.iter()).map(|input| input.device.clone()).collect();
    }

    /// For [`Frame::rewired_after`](poletop_protocol::Frame::rewired_after).
    pub fn changed_after(&self, now: Instant) -> Revision {
        self.change.filter(|&(_, at)| now - at < OVERLAP).map_or(Revision(0), |(revision, _)| revision)
    }
}
