//! For how long an inverter's reversion timer is set. It counts whole seconds, so it can follow a lease only that nearly.

use std::time::Duration;

/// The usual lease asks for no longer a timer than this. It is also the least for a device that has lately been too busy for a write.
pub const SHORT_S: u16 = 3;
/// For how long a device that has answered "busy" is expected to do so again.
const BUSY_MEMORY: Duration = Duration::from_secs(60);
/// A timer that has only this long left may end before a request can start it again.
const TOO_LATE: Duration = Duration::from_millis(150);
/// Two thirds of a timer must outlast a round of requests, which is three for each of two outputs at worst.
const REQUESTS_IN_A_TIMER: u32 = 9;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Timer {
    Fixed(u16),
    FollowsLease { write_gap: Duration },
}

/// How quickly a device has lately taken requests.
#[derive(Clone, Copy, Default)]
pub struct Pace {
    pub slowest_answer: Duration,
    pub is_busy: bool,
    /// The longest timer that it holds, if it has failed to hold one.
    pub longest_s: Option<u16>,
}

/// What a device's "busy" answers have shown. A longer timer keeps a setpoint past its lease if the gateway dies, so one that
/// leads to the fail-safe is lengthened only for a device whose answers have twice kept it from being started again in time.
#[derive(Default)]
pub struct Busy {
    last_answer: Option<Duration>,
    /// When the last timer that was lost in that way had been started.
    lost: Option<Duration>,
    /// Until when to lose another is no mere accident.
    wary_until: Duration,
    too_busy_until: Duration,
}

impl Busy {
    pub fn note_answer(&mut self, now: Duration) {
        self.last_answer = Some(now);
        if now < self.too_busy_until {
            self.note_too_busy(now);
        }
    }

    /// A computed value still needs the timer that runs between these times.
    pub fn note_timer(&mut self, started: Duration, ends: Duration, now: Duration) {
        let is_lost = self.last_answer > Some(started) && now + TOO_LATE >= ends;
        if is_lost && self.lost.replace(started) != Some(started) {
            if now < self.wary_until {
                self.note_too_busy(now);
            } else {
                self.wary_until = now + BUSY_MEMORY;
            }
        }
    }

    fn note_too_busy(&mut self, now: Duration) {
        (self.too_busy_until, self.wary_until) = (now + BUSY_MEMORY, now + BUSY_MEMORY * 2);
    }

    /// No risk is taken with a timer that leads to full power.
    pub fn needs_a_longer_timer(&self, leads_to_failsafe: bool, now: Duration) -> bool {
        now < self.too_busy_until || !leads_to_failsafe && self.last_answer.is_some_and(|at| now < at + BUSY_MEMORY)
    }
}

impl Timer {
    /// For a lease that has so long `left`. A timer that leads to the fail-safe may as well end before the lease. One
    /// that leads to full power must not. Either must leave a slow device time to start it again.
    pub fn seconds(self, left: Duration, leads_to_failsafe: bool, pace: Pace) -> u16 {
        let write_gap = match self {
            Timer::Fixed(seconds) => return seconds,
            Timer::FollowsLease { write_gap } => write_gap,
        };
        let rounded_up = |time: Duration| time.as_secs() + u64::from(time.subsec_nanos() > 0);
        let following = if leads_to_failsafe { left.as_secs() } else { rounded_up(left) };
        let following = following.min(pace.longest_s.unwrap_or(u16::MAX).into());
        let wanted = if pace.is_busy { following.max(SHORT_S.into()) } else { following };
        wanted.max(rounded_up(write_gap.max(pace.slowest_answer) * REQUESTS_IN_A_TIMER)).clamp(1, 3_600) as u16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds(left_ms: u64, answer_ms: u64) -> [u16; 2] {
        let pace = Pace { slowest_answer: Duration::from_millis(answer_ms), ..Pace::default() };
        let timer = Timer::FollowsLease { write_gap: Duration::ZERO };
        [true, false].map(|leads_to_failsafe| timer.seconds(Duration::from_millis(left_ms), leads_to_failsafe, pace))
    }

    #[test]
    fn it_ends_in_the_last_second_of_the_lease_if_it_leads_to_the_failsafe_and_otherwise_in_the_next() {
        assert_eq!([300, 1_000, 1_700, 2_000].map(|left_ms| seconds(left_ms, 5)), [[1, 1], [1, 1], [1, 2], [2, 2]]);
    }

    #[test]
    fn it_follows_a_long_lease() {
        assert_eq!([59_700, 3_590_500].map(|left_ms| seconds(left_ms, 5)), [[59, 60], [3_590, 3_591]]);
    }

    #[test]
    fn it_leaves_a_device_that_answers_slowly_time_to_start_it_again() {
        assert_eq!(seconds(700, 400), [4, 4]);
    }
}
