//! The values that a leased output has lately left, so that a failover or a new plan does not take it back to one.
//!
//! Answers that come by one [route](Frame::route) rest on ever newer readings. One that comes by another may lack a
//! reading that the device has already been given, and would then actuate it again with a value from before. The output then keeps
//! what it has, even if that lapses, and asks for readings from after the change.

use poletop_number::Number;
use poletop_plan::Revision;
use poletop_protocol::timing::LEASE;
use poletop_protocol::{Frame, Instant};

#[derive(Clone, Debug, Default)]
pub struct Trail {
    /// The last computed value.
    last: Option<Number>,
    /// Oldest first.
    left: Vec<Left>,
}

#[derive(Clone, Copy, Debug)]
struct Left {
    value: Number,
    /// When it was replaced, and the plan and route of the answer that did so.
    at: Instant,
    route: (Revision, u16),
}

impl Trail {
    /// When the value was replaced, if some of the answer's readings were taken before that, and another route made that
    /// change or any since.
    pub fn goes_back(&self, value: Number, plan: Revision, answer: &Frame) -> Option<Instant> {
        self.last.filter(|&last| last != value)?;
        let since = &self.left[self.left.iter().rposition(|left| left.value == value)?..];
        let may_be_older = answer.oldest <= since[0].at && since.iter().any(|left| left.route != (plan, answer.route));
        may_be_older.then_some(since[0].at)
    }

    /// Notes the answer's value for this output.
    pub fn follow(&mut self, value: Number, plan: Revision, answer: &Frame, now: Instant) {
        if let Some(value) = self.last.replace(value).filter(|&last| last != value) {
            self.left.retain(|left| now - left.at < LEASE);
            self.left.push(Left { value, at: now, route: (plan, answer.route) });
        }
    }
}
