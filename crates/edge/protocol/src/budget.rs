//! A token bucket, kept as the time at which it will be full again.

use std::time::Duration;

use crate::Instant;

/// Holds `DEPTH` tokens, and gains one every `REFILL_MS` milliseconds.
#[derive(Clone, Copy, Debug)]
pub struct Budget<const DEPTH: u32, const REFILL_MS: u64> {
    full_at: Instant,
}

impl<const DEPTH: u32, const REFILL_MS: u64> Budget<DEPTH, REFILL_MS> {
    const REFILL: Duration = Duration::from_millis(REFILL_MS);
    pub const FULL: Self = Budget { full_at: Instant::LONG_AGO };

    /// When there will be a token. That may be in the past.
    pub fn ready_at(self) -> Instant {
        self.ready_for(1)
    }

    /// The same, for this many.
    pub fn ready_for(self, tokens: u32) -> Instant {
        self.full_at - Self::REFILL * (DEPTH - tokens)
    }

    /// Takes a token, if there is one.
    pub fn take(&mut self, now: Instant) -> bool {
        let is_ready = self.ready_at() <= now;
        if is_ready {
            self.full_at = self.full_at.max(now) + Self::REFILL;
        }
        is_ready
    }

    /// Takes one for what can do without, unless that would leave under half.
    pub fn take_spare(&mut self, now: Instant) -> bool {
        self.full_at - now <= Self::REFILL * (DEPTH / 2) && self.take(now)
    }

    /// Pays for something that has gone whether there was a token or not, and that costs this long. No token is then
    /// put off by much more than that.
    pub fn spend(&mut self, now: Instant, cost: Duration) {
        self.full_at = (self.full_at.max(now) + cost).min(now + Self::REFILL * (DEPTH - 1) + cost * 5 / 4);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_demand_gets_the_burst_and_then_the_refill() {
        let mut budget = Budget::<3, 200>::FULL;
        let granted: Vec<i64> = (0..700).filter(|ms| budget.take(Instant(ms * 1_000))).collect();
        assert_eq!(granted, [0, 1, 2, 200, 400, 600]);
    }
}
