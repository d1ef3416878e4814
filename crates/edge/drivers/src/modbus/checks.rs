//! When a unit is asked who it is, and whether its registers are where they were. There is no I/O here.
//!
//! That is after any break, and then as often as its line has time for. On a quick line it is after each poll and before each write.

use std::time::Duration;

use super::Turn;
use crate::now;

/// A line gives one part in so many of its time to these questions.
const SHARE: u32 = 16;
/// Each costs a slow device one of the few requests that it has time for.
const SLOW_PERIOD: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Checks {
    /// When the last was passed. `None` if there has been a break since.
    passed: Option<Duration>,
}

impl Checks {
    pub fn note_pass(&mut self) {
        self.passed = Some(now());
    }

    pub fn note_break(&mut self) {
        self.passed = None;
    }

    /// Whether nothing may be written or believed before the next. A new connection may lead to other equipment.
    pub fn is_needed(&self, turn: &Turn<'_>) -> bool {
        self.passed.is_none_or(|passed| passed < turn.connected())
    }

    /// Whether the next is this late, or later.
    pub fn is_late_by(&self, span: Duration, turn: &Turn<'_>) -> bool {
        self.is_needed(turn) || self.passed.is_some_and(|passed| now() >= passed + Checks::period(turn) + span)
    }

    pub fn is_due(&self, turn: &Turn<'_>) -> bool {
        self.is_late_by(Duration::ZERO, turn)
    }

    pub fn period(turn: &Turn<'_>) -> Duration {
        if turn.can_afford(3) { turn.time_for_a_round() * SHARE } else { SLOW_PERIOD }
    }
}
