//! A setpoint that is found in the model which is not in use. There is no I/O here.
//!
//! An earlier start may have used that model, and left its fail-safe there with no timer. An inverter may obey both. But many
//! show one setpoint in both, so it counts as left only if it has stood still for a while, in the way of the one in use.

use std::time::Duration;

use poletop_number::Number;

use super::control::{Control, Request};
use crate::Write;
use crate::modbus::ROUNDING;
use crate::witness::Sight;

/// One model shows within this long what the other was written, if it ever does.
const MIRRORING: Duration = Duration::from_secs(2);

pub struct Leftover {
    pub control: Control,
    value: Number,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Harmless,
    InTheWaySince(Duration),
    ToBeLifted,
    /// The device has acknowledged that. If it goes on showing the value, that is no setpoint.
    Lifted,
}

impl Leftover {
    /// The other model has been read, and has this control.
    pub fn review(last: Option<Leftover>, control: Control, now: Duration) -> Option<Leftover> {
        let Sight::Holds(value) = control.sight() else { return None };
        match last {
            _ if value == control.neutral() => None,
            None => Some(Leftover { control, value, stage: Stage::Harmless }),
            Some(last) if last.value != value => None,
            Some(last) if last.must_be_read(now) => Some(Leftover { control, value, stage: Stage::ToBeLifted }),
            last => last,
        }
    }

    /// After each read of the control that is in use.
    pub fn compare(&mut self, used: &Control, now: Duration) {
        self.stage = match (self.stage, self.is_in_the_way_of(used)) {
            (Stage::Lifted, _) => Stage::Lifted,
            (_, false) => Stage::Harmless,
            (Stage::Harmless, true) => Stage::InTheWaySince(now),
            (stage, true) => stage,
        };
    }

    fn is_in_the_way_of(&self, used: &Control) -> bool {
        let (left, wanted) = (self.value.to_f64(), used.value().to_f64());
        let is_a_limit = used.neutral() != Number::ZERO;
        let gap = if is_a_limit { wanted - left } else { (wanted - left).abs() };
        !used.is_vacant() && gap > ROUNDING * left.abs()
    }

    pub fn must_be_read(&self, now: Duration) -> bool {
        matches!(self.stage, Stage::InTheWaySince(since) if now >= since + MIRRORING)
    }

    /// It is read again before the next try.
    pub fn note_failure(&mut self) {
        self.stage = Stage::Harmless;
    }

    /// The next request towards lifting it, once the control in use needs none for this write.
    pub fn next_request(&mut self, used: &mut Control, write: &Write, now: Duration) -> Option<Request> {
        // Neither a probe nor a gateway with no permit numbers its writes.
        if self.stage != Stage::ToBeLifted || write.version == 0 || !self.is_in_the_way_of(used) {
            return None;
        }
        let neutral = Write { value: self.control.neutral(), lease: None, hold: None, ..write.clone() };
        let request = self.control.next_request(&neutral, Duration::ZERO, now);
        if request.is_none() {
            // The device may obey whichever was written last.
            used.doubt();
            self.stage = Stage::Lifted;
        }
        request
    }
}
