//! The values that a leased output has lately left, so that a failover does not take it back to one.
//!
//! Answers that come by one [route](Frame::route) rest on ever newer readings. One that comes by another may lack a
//! reading that the device has already been given, and would then actuate it again with the value before. The output then keeps
//! what it has, even if that lapses, and asks for readings from after the change.

use poletop_number::Number;
use poletop_protocol::timing::LEASE;
use poletop_protocol::{Frame, Instant};

#[derive(Clone, Default)]
pub struct Trail {
    last: Option<Given>,
    /// Earlier values, and when each was replaced.
    left: Vec<(Number, Instant)>,
}

/// The last computed value.
#[derive(Clone, Copy)]
struct Given {
    value: Number,
    /// That of the answer that first gave it.
    route: u16,
    /// How many gateways the latest answer that gave it lacked, or 0 if it could depend on none of them.
    missing: u32,
}

impl Trail {
    /// When the value was replaced, if some of the answer's readings were taken before that, and it comes by another route.
    pub fn goes_back(&self, value: Number, answer: &Frame) -> Option<Instant> {
        self.last.filter(|last| last.value != value && last.route != answer.route)?;
        self.left.iter().rfind(|&&(left, at)| left == value && answer.oldest <= at).map(|&(_, at)| at)
    }

    /// Notes the answer's value for this output. One that is replaced for want of a gateway may come back with it.
    pub fn follow(&mut self, value: Number, answer: &Frame, output: usize, now: Instant) {
        let missing = if answer.partial.has(output) { answer.missing } else { 0 };
        if let Some(last) = self.last.as_mut().filter(|last| last.value == value) {
            return last.missing = missing;
        }
        let last = self.last.replace(Given { value, route: answer.route, missing });
        self.left.retain(|&(_, at)| now - at < LEASE);
        self.left.extend(last.filter(|last| last.missing >= missing).map(|last| (last.value, now)));
    }
}
