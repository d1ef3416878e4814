//! For how long an inverter's reversion timer is set. It counts whole seconds, so it can follow a lease only that nearly.

use std::time::Duration;

/// The timer of a device that has lately been too busy for a write. No lease asks for more.
const WHILE_BUSY_S: u16 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Timer {
    Fixed(u16),
    /// `least_s` leaves time to start it again on a device that takes few writes.
    FollowsLease {
        least_s: u16,
    },
}

impl Timer {
    /// For a lease that has so long `left`. A timer that leads to the fail-safe may as well end before the lease. One
    /// that leads to full power must not.
    pub fn seconds(self, left: Duration, leads_to_failsafe: bool, is_busy: bool) -> u16 {
        let least_s = match self {
            Timer::Fixed(seconds) => return seconds,
            Timer::FollowsLease { least_s } => least_s,
        };
        let following = left.as_secs() + u64::from(!leads_to_failsafe && left.subsec_nanos() > 0);
        least_s.max(if is_busy { WHILE_BUSY_S } else { following.min(WHILE_BUSY_S.into()) as u16 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_ends_in_the_last_second_of_the_lease_if_it_leads_to_the_failsafe_and_otherwise_in_the_next() {
        let timer = Timer::FollowsLease { least_s: 1 };
        let seconds =
            |left_ms| [true, false].map(|is_safe| timer.seconds(Duration::from_millis(left_ms), is_safe, false));
        assert_eq!([300, 1_000, 1_700, 2_000].map(seconds), [[1, 1], [1, 1], [1, 2], [2, 2]]);
    }
}
