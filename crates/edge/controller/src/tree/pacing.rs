//! The budgets that keep a channel's traffic bounded, whatever its inputs and its link do.

use std::time::Duration;

use crate::Instant;
use crate::outside::Outside;
use crate::peers::{PIECE, USUAL_ROUND_TRIP};
use crate::timing::{SLOW_ROUND_TRIP, TICK};

/// A token bucket, kept as the moment at which it will be full again.
pub struct Bucket {
    full_at: Instant,
    refill: Duration,
    capacity: u32,
}

impl Bucket {
    /// Frames out of turn. An over-voltage that is news has had 2 s of calm before it, so it always finds a token,
    /// while one that comes and goes without end gets a tenth as many frames again.
    pub fn for_urgent_frames() -> Bucket {
        Bucket { full_at: Instant(i64::MIN), refill: Duration::from_millis(1_900), capacity: 3 }
    }

    /// Passes for steps in values: enough to follow one step in all of a site's devices.
    pub fn for_steps() -> Bucket {
        Bucket { full_at: Instant(i64::MIN), refill: Duration::from_millis(1_250), capacity: 4 }
    }

    /// Second copies of steps. Only the first of a run needs one: each of the others is soon followed by the next.
    pub fn for_twins() -> Bucket {
        Bucket { full_at: Instant(i64::MIN), refill: Duration::from_millis(1_250), capacity: 1 }
    }

    /// Enough to outlast a long burst of loss, and then to ask a dead peer now and again.
    pub fn for_resends() -> Bucket {
        Bucket { full_at: Instant(i64::MIN), refill: TICK, capacity: 30 }
    }

    pub fn holds(&self, now: Instant, tokens: u32) -> bool {
        self.full_at - now <= self.refill * self.capacity.saturating_sub(tokens)
    }

    pub fn take(&mut self, now: Instant, tokens: u32) -> bool {
        let holds = self.holds(now, tokens);
        if holds {
            self.full_at = self.full_at.max(now) + self.refill * tokens.min(self.capacity);
        }
        holds
    }

    /// On a slow link an urgent frame is repeated many times before it could be answered. Those copies may use only
    /// half the budget, or a burst of loss just after a run of news would find none left.
    pub fn can_spare(&self, now: Instant) -> bool {
        self.holds(now, self.capacity / 2)
    }

    /// A token for each packet that these rows fill.
    pub fn take_for(&mut self, now: Instant, rows: &[u8]) -> bool {
        self.take(now, (rows.len() / PIECE) as u32 + 1)
    }
}

/// Whether frames on a channel often come late, as they do on links that hold packets back.
pub struct Punctuality {
    lapses: Bucket,
}

impl Punctuality {
    pub fn new() -> Punctuality {
        Punctuality { lapses: Bucket { full_at: Instant(i64::MIN), refill: Duration::from_secs(3), capacity: 4 } }
    }

    /// A frame has come, this long after the one before.
    pub fn observe(&mut self, gap: Duration, out: &Outside) {
        if gap > out.pace.between_frames() + TICK / 2 {
            self.lapses.take(out.now, 1);
        }
    }

    /// One loss is no sign.
    pub fn is_poor(&self, now: Instant) -> bool {
        !self.lapses.holds(now, 3)
    }
}

/// How long an answer usually takes, estimated as TCP does.
pub struct AnswerTime {
    mean: Duration,
    deviation: Duration,
}

impl AnswerTime {
    /// If it took a slow link for a quick one, a new part would spend its resends on answers that were not yet due.
    pub fn new(round_trip: Duration) -> AnswerTime {
        let mean = if round_trip < SLOW_ROUND_TRIP { USUAL_ROUND_TRIP } else { round_trip };
        AnswerTime { mean, deviation: Duration::from_millis(20) }
    }

    pub fn overdue_after(&self) -> Duration {
        self.mean + self.deviation * 3 + Duration::from_millis(10)
    }

    /// A sample that includes a resend is cut short, so that loss does not teach the channel to wait longer.
    pub fn observe(&mut self, sample: Duration) {
        let sample = sample.min(self.overdue_after() * 5 / 4);
        self.deviation = (self.deviation * 7 + self.mean.abs_diff(sample)) / 8;
        self.mean = (self.mean * 7 + sample) / 8;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_demand_gets_the_burst_and_then_the_refill() {
        let mut bucket = Bucket::for_urgent_frames();
        let granted = (0..=1_900).filter(|step| bucket.take(Instant(step * 10_000), 1)).count();
        assert_eq!(granted, 3 + 10);
    }
}
