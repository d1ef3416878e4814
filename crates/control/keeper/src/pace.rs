//! How slow the links are, so that an election is given time to finish on mesh radio and is still quick on fibre.

use std::collections::VecDeque;
use std::time::Duration;

const SAMPLES: usize = 9;
/// Elections take their ordinary time up to this round trip, and longer in proportion beyond it.
const ORDINARY_ROUND_TRIP: Duration = Duration::from_millis(500);
const SLOWEST: u128 = 4;

#[derive(Default)]
pub struct Pace {
    /// Between asking another keeper and its report. Keepers ask at each start, and whenever they have no leader.
    round_trips: VecDeque<Duration>,
    ticks: u128,
}

impl Pace {
    pub fn note(&mut self, round_trip: Duration) {
        self.round_trips.truncate(SAMPLES - 1);
        self.round_trips.push_front(round_trip);
    }

    /// Whether this tick counts towards a timeout. It goes by the median, so that one paused keeper slows nobody.
    pub fn tick(&mut self) -> bool {
        let mut sorted = Vec::from(self.round_trips.clone());
        sorted.sort();
        let median = sorted.get(sorted.len() / 2).copied().unwrap_or_default();
        self.ticks += 1;
        self.ticks.is_multiple_of(median.as_millis().div_ceil(ORDINARY_ROUND_TRIP.as_millis()).clamp(1, SLOWEST))
    }
}
