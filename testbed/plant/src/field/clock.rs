//! A gateway's clock. It agrees with no other, so that no controller can lean on it.

use poletop_gateway::Instant;
use poletop_record::Time;
use rand::RngExt;

use crate::Random;

/// Far enough for millisecond stamps to have wrapped, on some gateways.
const LARGEST_OFFSET: i64 = 1 << 43;
/// More would make a slow clock go backwards.
const MOST_DRIFT_PPM: f64 = 1_000.0;

#[derive(Clone, Copy, Default)]
pub struct Clock {
    offset: i64,
    ppm: i64,
}

impl Clock {
    /// It has a new origin at each start. Its drift is one of the extremes, which is where a bound fails.
    pub fn new(drift_ppm: f64, random: &mut Random) -> Clock {
        let most = drift_ppm.min(MOST_DRIFT_PPM) as i64;
        Clock { offset: random.random_range(0..LARGEST_OFFSET), ppm: most * random.random_range(-1..=1) }
    }

    /// Drift is added only halfway between the plant's ticks, so a sample's time can always be recovered exactly.
    fn gained(self, micros: i64) -> i64 {
        ((micros + 500) / 1_000 * self.ppm).div_euclid(1_000)
    }

    pub fn at(self, time: Time) -> Instant {
        Instant(self.offset + time.0 as i64 + self.gained(time.0 as i64))
    }

    /// When it reads `instant`, to within a microsecond.
    pub fn time_of(self, instant: Instant) -> Time {
        let elapsed = instant.0.saturating_sub(self.offset).clamp(0, LARGEST_OFFSET << 4);
        let roughly = (elapsed as f64 / (1.0 + self.ppm as f64 / 1e6)) as i64;
        Time((elapsed - self.gained(roughly)).max(0) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_of_a_tick_is_recovered_exactly_whatever_the_drift() {
        for ppm in [-1_000, -399, 0, 7, 1_000] {
            let clock = Clock { offset: 1 << 40, ppm };
            for tick in (0..90_000_000).step_by(997).map(|ms| Time(ms * 1_000)) {
                assert_eq!(clock.time_of(clock.at(tick)), tick, "{ppm} ppm");
            }
        }
    }
}
