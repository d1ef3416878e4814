//! Turns a lease in kilowatts into a percentage with a reversion timer, and decides when to write. No I/O.

use std::time::{Duration, Instant};

use poletop_number::Number;

const SECOND: Duration = Duration::from_secs(1);
/// A restart of the timer must gain this much to be worth a request.
const LEAST_GAIN: Duration = Duration::from_millis(150);
/// A timer this near its end may not last until the next poll.
const NEARLY_OUT: Duration = Duration::from_millis(350);
/// Any lease of the last holder's is over by then.
const INHERITANCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Order {
    pub kw: Number,
    pub failsafe_kw: Number,
    pub expires: Instant,
}

/// A device's limit as it was last read or written. Limits are in the device's own steps.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Controls {
    /// What 100% is.
    pub max_kw: Number,
    pub max_steps: u16,
    /// `None` if it is switched off.
    pub limit: Option<u16>,
    pub reversion: Reversion,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reversion {
    None,
    /// When it runs out, the device drops the limit. At 0 it never does.
    Timer {
        seconds: u32,
    },
    /// When it runs out, the device goes to `limit`.
    ToValue {
        seconds: u32,
        limit: Option<u16>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Write {
    Everything,
    Timer,
}

impl Controls {
    /// Rounded down, so that the device is never allowed more than was asked.
    fn steps(&self, kw: Number) -> u16 {
        let steps = i128::from(kw.millionths()) * i128::from(self.max_steps) / i128::from(self.max_kw.millionths());
        steps.clamp(0, self.max_steps.into()) as u16
    }

    /// If the device holds an order's step, this is the order's own value. A program that raises a limit by less than a
    /// step at a time would otherwise never raise it.
    pub fn limit_kw(&self, order: Option<Order>) -> Number {
        let Some(limit) = self.limit else { return self.max_kw };
        let share = f64::from(limit.min(self.max_steps)) / f64::from(self.max_steps);
        let mut ordered = order.into_iter().flat_map(|order| [order.kw, order.failsafe_kw]);
        ordered.find(|&kw| self.steps(kw) == limit).unwrap_or(Number::from_f64(self.max_kw.to_f64() * share))
    }

    /// The timer, if its end would change anything.
    fn timer(&self) -> Option<Duration> {
        let seconds = match self.reversion {
            Reversion::Timer { seconds } if self.limit.is_some() => seconds,
            Reversion::ToValue { seconds, limit } if limit != self.limit => seconds,
            _ => 0,
        };
        (seconds > 0).then(|| SECOND * seconds)
    }

    fn with(self, limit: u16, failsafe: u16, seconds: u32) -> Controls {
        let reversion = match self.reversion {
            Reversion::None => Reversion::None,
            Reversion::Timer { .. } => Reversion::Timer { seconds },
            Reversion::ToValue { .. } => Reversion::ToValue { seconds, limit: Some(failsafe) },
        };
        Controls { limit: Some(limit), reversion, ..self }
    }

    fn without_timer(mut self) -> Controls {
        if let Reversion::Timer { seconds } | Reversion::ToValue { seconds, .. } = &mut self.reversion {
            *seconds = 0;
        }
        self
    }
}

pub struct Writer {
    /// Until then, or until the first write, a running timer is the last holder's.
    inherits_until: Instant,
    /// The soonest that the device's timer can run out.
    reverts: Instant,
}

impl Writer {
    pub fn new(claimed: Instant) -> Writer {
        Writer { inherits_until: claimed + INHERITANCE, reverts: claimed }
    }

    /// Changes `controls` to what they should be, and says which to write, if any.
    pub fn next(&self, now: Instant, order: &Order, controls: &mut Controls) -> Option<Write> {
        let (left, failsafe) = (order.expires.saturating_duration_since(now), controls.steps(order.failsafe_kw));
        // The timer ends a little before the lease, and the rest is not worth going back for.
        let has_reverted = controls.reversion != Reversion::None && controls.timer().is_none();
        let limit =
            if left.is_zero() || has_reverted && left < NEARLY_OUT { failsafe } else { controls.steps(order.kw) };
        // A fail-safe is for good.
        let seconds = if limit == failsafe { 0 } else { left.as_secs().clamp(1, u16::MAX.into()) as u32 };
        let wanted = controls.with(limit, failsafe, seconds);

        // A holder that comes back begins with its own lapsed order, while the device has another's lease.
        if limit == failsafe && now < self.inherits_until && controls.timer().is_some() {
            return None;
        }
        let write = match wanted.timer() {
            _ if wanted.without_timer() != controls.without_timer() => Write::Everything,
            Some(timer) if self.should_restart(now, timer, order) => Write::Timer,
            None if controls.timer().is_some() => Write::Timer,
            _ => return None,
        };
        *controls = wanted;
        Some(write)
    }

    /// A timer goes past the lease only to keep the device from reverting well before the lease ends.
    fn should_restart(&self, now: Instant, timer: Duration, order: &Order) -> bool {
        match now + timer <= order.expires {
            true => now + timer >= self.reverts + LEAST_GAIN,
            false => self.reverts < now + NEARLY_OUT && self.reverts + NEARLY_OUT < order.expires,
        }
    }

    pub fn wrote(&mut self, began: Instant, controls: &Controls) {
        (self.inherits_until, self.reverts) = (began, began + controls.timer().unwrap_or_default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A 5 kW inverter with whole percents and a fail-safe of 1.5 kW, and its writer. Times are in milliseconds.
    struct Rig {
        zero: Instant,
        writer: Writer,
        controls: Controls,
    }

    impl Rig {
        fn new(limit: Option<u16>, reversion: Reversion) -> Rig {
            let (zero, max_kw) = (Instant::now(), Number::from_f64(5.0));
            Rig { zero, writer: Writer::new(zero), controls: Controls { max_kw, max_steps: 100, limit, reversion } }
        }

        fn order(&self, kw: f64, expires: u64) -> Order {
            let expires = self.zero + Duration::from_millis(expires);
            Order { kw: Number::from_f64(kw), failsafe_kw: Number::from_f64(1.5), expires }
        }

        fn give(&mut self, now: u64, kw: f64, expires: u64) -> Option<Write> {
            let now = self.zero + Duration::from_millis(now);
            let write = self.writer.next(now, &self.order(kw, expires), &mut self.controls)?;
            self.writer.wrote(now, &self.controls);
            Some(write)
        }
    }

    const UNSET: Reversion = Reversion::ToValue { seconds: 0, limit: None };
    const RUNNING: Reversion = Reversion::ToValue { seconds: 1, limit: Some(30) };

    #[test]
    fn a_limit_is_rounded_down_and_the_same_step_is_only_renewed() {
        let mut rig = Rig::new(None, UNSET);
        assert_eq!(rig.give(0, 3.249, 1_900), Some(Write::Everything));
        assert_eq!((rig.controls.limit, rig.controls.reversion), (Some(64), RUNNING));
        assert_eq!(rig.give(50, 3.21, 1_950), None);
        assert_eq!(rig.give(200, 3.22, 2_100), Some(Write::Timer));
        assert_eq!(rig.controls.limit_kw(Some(rig.order(3.22, 0))), Number::from_f64(3.22));
        assert_eq!(rig.controls.limit_kw(Some(rig.order(4.0, 0))), Number::from_f64(3.2));
        assert_eq!((rig.give(210, 9.0, 2_100), rig.controls.limit), (Some(Write::Everything), Some(100)));
        assert_eq!((rig.give(220, -1.0, 2_100), rig.controls.limit), (Some(Write::Everything), Some(0)));
    }

    #[test]
    fn the_timer_passes_the_lease_only_to_keep_the_device_from_reverting_early() {
        let mut rig = Rig::new(None, UNSET);
        rig.give(800, 3.0, 1_900);
        assert_eq!(rig.give(1_000, 3.0, 1_900), None);
        assert_eq!(rig.give(1_600, 3.0, 1_900), None);
        assert_eq!(rig.give(1_600, 3.0, 2_400), Some(Write::Timer));
        assert_eq!(rig.give(1_800, 3.0, 2_400), None);
        assert_eq!((rig.give(2_400, 3.0, 2_400), rig.controls.limit), (Some(Write::Everything), Some(30)));
        assert_eq!(rig.give(2_600, 3.0, 2_400), None);
    }

    #[test]
    fn a_device_that_reverts_just_before_its_lease_ends_is_left_there() {
        let mut rig = Rig::new(None, UNSET);
        rig.give(800, 3.0, 1_900);
        rig.controls.limit = Some(30);
        assert_eq!(rig.give(1_850, 3.0, 1_900), None);
    }

    #[test]
    fn a_new_holder_leaves_a_running_lease_alone_but_not_for_ever() {
        let mut rig = Rig::new(Some(80), RUNNING);
        assert_eq!(rig.give(0, 1.5, 1_900), None);
        assert_eq!(rig.give(2_000, 1.5, 3_900), Some(Write::Everything));
        assert_eq!(Rig::new(Some(80), RUNNING).give(0, 4.0, 1_900), Some(Write::Timer));
        assert_eq!(Rig::new(Some(80), UNSET).give(0, 1.5, 1_900), Some(Write::Everything));
    }

    #[test]
    fn a_timer_that_would_drop_a_failsafe_is_stopped() {
        let mut rig = Rig::new(Some(30), Reversion::Timer { seconds: 60 });
        assert_eq!(rig.give(2_000, 1.5, 3_900), Some(Write::Timer));
        assert_eq!(rig.controls.reversion, Reversion::Timer { seconds: 0 });
    }
}
