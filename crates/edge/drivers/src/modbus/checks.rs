//! When a unit is asked who it is, and whether its registers are where they were. There is no I/O here.
//!
//! That is after any break, and then as often as its line has time for. On a quick line it is after each poll and before each write.

use std::time::Duration;

use super::Turn;
use super::session::POLL;
use crate::now;

/// A line gives one part in so many of its time to these questions.
const SHARE: u32 = 16;
/// Beside a silent unit, the others' readings are already nearly too old.
const RARER_IF_STRAINED: u32 = 4;
/// Each costs a slow device one of the few requests that it has time for.
const SLOW_PERIOD: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Checks {
    /// When the last was passed. `None` if there has been a break since.
    passed: Option<Duration>,
}

impl Checks {
    pub fn note_pass(&mut self, turn: &Turn<'_>) {
        turn.note_check();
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

    /// The checks of a line's units are spread out, or together they would make one round of its polls too long.
    pub fn is_due(&self, turn: &Turn<'_>) -> bool {
        let period = Checks::period(turn);
        let has_the_line = is_quick(turn) || now() >= turn.last_check() + period / turn.units();
        self.is_late_by(if has_the_line { Duration::ZERO } else { period }, turn)
    }

    fn period(turn: &Turn<'_>) -> Duration {
        match turn.time_for_a_read() * turn.units() * SHARE {
            _ if !turn.can_afford(3) => SLOW_PERIOD,
            period if period > POLL && turn.is_strained() => (period * RARER_IF_STRAINED).min(SLOW_PERIOD),
            period => period,
        }
    }
}

/// Whether the line has time to check each unit at each poll.
pub fn is_quick(turn: &Turn<'_>) -> bool {
    Checks::period(turn) <= POLL
}
