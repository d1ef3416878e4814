//! The values that a leased output has lately left, so that a failover does not take it back to one.
//!
//! Answers that come by one [route](Frame::route) rest on ever newer readings. One that comes by another may lack a
//! reading that the device has already been given, and would then actuate it again with the value before.

use poletop_number::Number;
use poletop_protocol::timing::LEASE;
use poletop_protocol::{Frame, Instant};

#[derive(Clone, Default)]
pub struct Trail {
    /// The last computed value, and the route of the answer that first gave it.
    last: Option<(Number, u16)>,
    /// Earlier values, and when each was replaced.
    left: Vec<(Number, Instant)>,
}

impl Trail {
    /// Whether the answer gives a value that was replaced after some of its readings were taken, and by another route.
    pub fn goes_back(&self, value: Number, answer: &Frame) -> bool {
        self.last.is_some_and(|(last, route)| last != value && route != answer.route)
            && self.left.iter().any(|&(left, at)| left == value && answer.oldest <= at)
    }

    pub fn follow(&mut self, value: Number, answer: &Frame, now: Instant) {
        if self.last.is_none_or(|(last, _)| last != value) {
            self.left.retain(|&(_, at)| now - at < LEASE);
            self.left.extend(self.last.replace((value, answer.route)).map(|(last, _)| (last, now)));
        }
    }
}
