//! What is known of one start of one peer.

use std::time::Duration;

use super::fragments::Reassembly;
use crate::Instant;
use crate::time::{Floor, Stamp};
use crate::wire::{Greeting, Message};

/// Until it has been measured.
pub const USUAL_ROUND_TRIP: Duration = Duration::from_millis(60);
const CLOCK_PERIOD: Duration = Duration::from_millis(1_500);
/// The greeting may have been held up, so a session's first packets all carry the clock.
const FIRST_CLOCKS: u32 = 5;

pub struct Session {
    pub boot: u64,
    pub round_trip: Option<Duration>,
    pub heard: Instant,
    /// When the latest ping that it has answered was sent.
    pub answered: Option<Instant>,
    pub reassembly: Reassembly,
    clock: Floor,
    clock_sent: Instant,
    clocks_sent: u32,
    samples: u32,
}

impl Session {
    pub fn new(now: Instant, greeting: &Greeting) -> Session {
        Session {
            boot: greeting.boot,
            round_trip: None,
            heard: now,
            answered: None,
            reassembly: Reassembly::default(),
            clock: Floor::new(now.0, greeting.clock),
            clock_sent: now,
            clocks_sent: 0,
            samples: 0,
        }
    }

    /// A moment of ours on the peer's clock, erring early so that readings err old.
    pub fn stamp(&self, moment: Instant) -> Stamp {
        Stamp::of(Instant(self.clock.at(moment.0)))
    }

    /// To ride in a packet that is going anyway.
    pub fn clock_if_due(&mut self, now: Instant) -> Option<Message> {
        if self.clocks_sent >= FIRST_CLOCKS && now - self.clock_sent < CLOCK_PERIOD {
            return None;
        }
        self.clock_sent = now;
        self.clocks_sent = self.clocks_sent.saturating_add(1);
        Some(Message::Clock(now.0.div_euclid(1_000), self.stamp(now)))
    }

    /// `ours` lags our clock by the way there and the way back, which measures the round trip with no reply.
    pub fn hear_clock(&mut self, now: Instant, theirs_ms: i64, ours: Stamp) {
        self.clock.observe(now.0, theirs_ms.saturating_mul(1_000));
        self.measure(now - ours.before(now));
    }

    pub fn hear_pong(&mut self, now: Instant, sent: Instant) {
        self.answered = self.answered.max(Some(sent));
        // An idle session is seldom measured, and would long keep an estimate from a busy start.
        if self.round_trip.is_some_and(|known| now - sent < known) {
            self.measure(now - sent);
        }
    }

    fn measure(&mut self, sample: Duration) {
        self.samples = self.samples.saturating_add(1);
        self.round_trip = Some(match self.round_trip {
            // The first may all have been held up, by the greeting or by a board that is busy starting.
            Some(known) if self.samples <= FIRST_CLOCKS => known.min(sample),
            // A pause makes one sample huge, so the estimate falls quickly and rises slowly.
            Some(known) if sample < known => (known + sample) / 2,
            Some(known) => (known * 3 + sample.min(known * 2 + USUAL_ROUND_TRIP)) / 4,
            None => sample.min(USUAL_ROUND_TRIP * 5),
        });
    }
}
