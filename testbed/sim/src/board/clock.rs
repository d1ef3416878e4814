//! A board's clocks, neither of which agrees with any other board's.

use std::time::Duration;

use poletop_controller::Instant;
use poletop_record::Time;

/// The calendar at the plant's time 0: early in 2027.
const CALENDAR_S: f64 = 1.8e9;
/// Far enough for millisecond stamps to have wrapped, on some boards.
const LARGEST_OFFSET: i64 = 1 << 43;

pub struct Clock {
    offset: i64,
    /// Microseconds gained in each 1,000 s.
    drift: i64,
    wall_step_s: f64,
    /// Since when the monotonic clock has stood still.
    stopped: Option<Time>,
}

impl Clock {
    pub fn new(drift_ppm: f64, random: &mut fastrand::Rng) -> Clock {
        let most = (drift_ppm * 1e3) as i64;
        // The extremes are where a bound fails.
        let drift = if random.bool() { random.i64(-most..=most) } else { most * (2 * random.i64(0..=1) - 1) };
        Clock { offset: 0, drift, wall_step_s: 0.0, stopped: None }
    }

    /// The monotonic clock has a new origin at each start.
    pub fn restart(&mut self, random: &mut fastrand::Rng) {
        (self.offset, self.stopped) = (random.i64(0..LARGEST_OFFSET), None);
    }

    /// Nothing may read the monotonic clock until it goes on.
    pub fn stop(&mut self, time: Time) {
        self.stopped = Some(time);
    }

    /// If it was stopped, it goes on from what it read then.
    pub fn go_on(&mut self, time: Time) {
        if let Some(stopped) = self.stopped.take() {
            self.offset -= self.monotonic(time).0 - self.monotonic(stopped).0;
        }
    }

    pub fn step_wall(&mut self, offset_s: f64) {
        self.wall_step_s += offset_s;
    }

    pub fn monotonic(&self, time: Time) -> Instant {
        Instant(self.offset + time.0 as i64 + (time.0 as i64).saturating_mul(self.drift).div_euclid(1_000_000_000))
    }

    /// A time by which the monotonic clock has reached `instant`, within two microseconds of the first.
    pub fn time_of(&self, instant: Instant) -> Time {
        Time(((instant.0 - self.offset) as f64 / (1.0 + self.drift as f64 / 1e9)).ceil() as u64 + 1)
    }

    pub fn wall(&self, time: Time) -> Duration {
        Duration::from_secs_f64((CALENDAR_S + time.seconds() + self.wall_step_s).max(0.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timer_never_rings_early_on_a_drifting_clock() {
        let random = &mut fastrand::Rng::with_seed(1);
        for _ in 0..10_000 {
            let mut clock = Clock::new(400.0, random);
            clock.restart(random);
            let due = clock.monotonic(Time(random.u64(..2_000_000_000))) + Duration::from_micros(random.u64(..200_000));
            let late = clock.monotonic(clock.time_of(due)).0 - due.0;
            assert!((0..=3).contains(&late), "{late} microseconds late");
        }
    }
}
