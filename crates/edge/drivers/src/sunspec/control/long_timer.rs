//! A reversion timer that follows a long lease. It is started again only when the lease has moved, and not every device holds one.

use std::time::Duration;

use super::{Control, Request, STEPS, Step, Target, read};
use crate::sunspec::timer::{Pace, SHORT_S, Timer};

/// A device has this long to show the timer that it was sent. It may count in whole seconds too.
const TO_SHOW: Duration = Duration::from_secs(1);

impl Control {
    /// The least that its timer is set for, if that follows the lease and leads to the fail-safe.
    pub fn shortest_own_timer(&self) -> Option<Duration> {
        let is_own = self.layout.timer.is_some() && self.stays_on() && !matches!(self.timer, Timer::Fixed(_));
        let seconds = self.timer.seconds(Duration::ZERO, true, Pace { is_busy: true, ..self.memory.pace });
        is_own.then_some(Duration::from_secs(seconds.into()))
    }

    pub fn has_a_short_timer(&self) -> bool {
        self.memory.pace.longest_s.is_some()
    }

    /// Whether the running timer ends no later than the target's would, and lacks less than one part in so many of that. `None` if it is short,
    /// and goes by its age alone.
    pub(super) fn long_timer_serves(&self, target: Target, parts: u32, now: Duration) -> Option<bool> {
        let (_, seconds) = self.memory.timer_started?;
        let (left, wanted) = (self.timer_ends()?.saturating_sub(now), Duration::from_secs(target.timer_s.into()));
        (seconds.max(target.timer_s) > SHORT_S).then(|| left > wanted - wanted / parts && left <= wanted + TO_SHOW)
    }

    /// A device that has cut a long timer short, or ignored it, is from then on sent what it showed. One that shows nothing could
    /// lose it unseen, and is sent a short one.
    pub(super) fn look_at_a_long_timer(&mut self, now: Duration) {
        let Some((field, (started, seconds))) = self.layout.timer.zip(self.memory.timer_started) else { return };
        let (is_hidden, age) = (self.is_write_only() || self.hides(field), now.saturating_sub(started));
        let shown = if is_hidden { 0 } else { read(&self.block, field).clamp(0, u16::MAX.into()) as u16 };
        let has_been_read = (TO_SHOW..3 * TO_SHOW).contains(&age) && !self.is_written && self.unread.is_none();
        let is_new = (is_hidden || has_been_read) && self.can_shorten(seconds);
        if is_new && Duration::from_secs(shown.into()) + age + TO_SHOW < Duration::from_secs(seconds.into()) {
            (self.memory.pace.longest_s, self.memory.timer_started) = (Some(shown.max(SHORT_S)), None);
        }
    }

    /// A device that restarts may keep its timer's length and lose the countdown. A short one is soon started again anyway.
    pub fn doubt_a_long_timer(&mut self) {
        self.memory.timer_started.take_if(|(_, seconds)| *seconds > SHORT_S);
    }

    /// The device has called this request illegal. Returns true if it was for a long timer, so that a shorter will be tried.
    pub fn shorten_the_timer(&mut self, request: &Request) -> bool {
        let seconds = request.target.timer_s;
        let is_for_it = request.step.is_some_and(|at| STEPS[at] == Step::StartTimer) && self.can_shorten(seconds);
        if is_for_it {
            self.memory.pace.longest_s = Some((seconds / 2).max(SHORT_S));
        }
        is_for_it
    }

    fn can_shorten(&self, seconds: u16) -> bool {
        self.timer.seconds(Duration::ZERO, true, self.memory.pace).max(SHORT_S) < seconds
    }
}
