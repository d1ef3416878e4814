//! Notices when the gateway begins to read a device. Under an older plan another gateway may still read that one, at other instants.

use std::collections::{BTreeMap, BTreeSet};

use poletop_plan::{DeviceName, Dropped, Duty, Revision, Timing};

use crate::Instant;
use crate::rollout::{OVERLAP, ROLLOUT};

/// A time in which another gateway may have read a device.
#[derive(Clone, Copy)]
pub struct Absence {
    /// No sample from before this counts.
    pub left: Instant,
    /// No slow one from before this loosens anything.
    pub came: Instant,
}

impl Absence {
    pub const NONE: Absence = Absence { left: Instant::LONG_AGO, came: Instant::LONG_AGO };
}

pub struct Wiring {
    /// Each with the time since which it has been.
    read: BTreeMap<DeviceName, Instant>,
    /// When each device left the assignment altogether, while a sample from before then could still count.
    left: BTreeMap<DeviceName, Instant>,
    /// `None` until the first assignment of this start.
    assigned: Option<BTreeSet<DeviceName>>,
    /// Any device that its first assignment lacks may have left just before then.
    started: Instant,
    /// The last revision before a device came, and when that was.
    change: Option<(Revision, Instant)>,
}

impl Wiring {
    pub fn new(started: Instant) -> Wiring {
        Wiring { read: BTreeMap::new(), left: BTreeMap::new(), assigned: None, started, change: None }
    }

    /// Gives each device that has come. One that was already `permitted` has not moved, and one that brings outputs must not wait.
    pub fn follow(
        &mut self,
        (duties, dropped): (&[Duty], &[Dropped]),
        permitted: &BTreeSet<DeviceName>,
        now: Instant,
    ) -> Vec<(DeviceName, Absence)> {
        let gainers =
            duties.iter().filter(|duty| duty.inputs.iter().any(|input| !self.read.contains_key(&input.device)));
        if let Some(Revision(revision)) = gainers.map(|duty| duty.revision).max() {
            self.change = Some((Revision(revision.saturating_sub(1)), now));
        }
        let read = duties.iter().flat_map(|duty| duty.inputs.iter()).map(|input| &input.device);
        self.read = read.map(|it| (it.clone(), self.read.get(it).copied().unwrap_or(now))).collect();

        let outputs = duties.iter().flat_map(|duty| duty.outputs.iter()).chain(dropped.iter().map(|it| &it.output));
        let written = BTreeSet::from_iter(outputs.map(|it| &it.device));
        let assigned = BTreeSet::from_iter(written.iter().copied().chain(self.read.keys()).cloned());
        self.left.retain(|_, left| now - *left < Timing::LONGEST_FRESH);
        let Some(before) = self.assigned.replace(assigned.clone()) else { return Vec::new() };
        self.left.extend(before.difference(&assigned).map(|it| (it.clone(), now)));
        let absence = |device: &DeviceName| {
            let came = if written.contains(device) || permitted.contains(device) { Instant::LONG_AGO } else { now };
            (device.clone(), Absence { left: self.left.remove(device).unwrap_or(self.started), came })
        };
        assigned.difference(&before).map(absence).collect()
    }

    /// Whether an output may still be on a plan under which another gateway reads it.
    pub fn has_just_come(&self, device: &DeviceName, now: Instant) -> bool {
        let is_recent = |since: Instant| now - since < 2 * ROLLOUT;
        self.change.is_some_and(|(_, at)| is_recent(at)) && self.read.get(device).is_some_and(|&since| is_recent(since))
    }

    /// For [`Frame::rewired_after`](poletop_protocol::Frame::rewired_after).
    pub fn changed_after(&self, now: Instant) -> Revision {
        self.change.filter(|&(_, at)| now - at < OVERLAP).map_or(Revision(0), |(revision, _)| revision)
    }
}
