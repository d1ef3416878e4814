//! Bounds what callers can cost before they have shown a certificate.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use quinn_proto::ConnectionHandle;

const PERIOD: Duration = Duration::from_millis(100);
/// Handshakes begun in each period. Half are kept for callers that have proved their address.
const PER_PERIOD: u32 = 64;
/// With more handshakes than this unfinished, a caller must first prove its address.
const CROWDED: usize = 32;
/// With more than this, the oldest makes way.
const FULL: usize = 128;

pub struct Admission {
    /// Oldest first.
    unfinished: VecDeque<ConnectionHandle>,
    period_end: Instant,
    begun: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Accept,
    /// Answer with a token to send back, and remember nothing.
    Retry,
    Ignore,
}

impl Admission {
    pub fn new(now: Instant) -> Admission {
        Admission { unfinished: VecDeque::new(), period_end: now, begun: 0 }
    }

    pub fn judge(&mut self, now: Instant, address_proved: bool) -> Verdict {
        if now >= self.period_end {
            (self.period_end, self.begun) = (now + PERIOD, 0);
        }
        if self.begun >= PER_PERIOD {
            Verdict::Ignore
        } else if !address_proved && (self.begun >= PER_PERIOD / 2 || self.unfinished.len() >= CROWDED) {
            Verdict::Retry
        } else {
            self.begun += 1;
            Verdict::Accept
        }
    }

    /// Returns the handshake that must make way for this one.
    pub fn begin(&mut self, connection: ConnectionHandle) -> Option<ConnectionHandle> {
        self.unfinished.push_back(connection);
        if self.unfinished.len() > FULL { self.unfinished.pop_front() } else { None }
    }

    pub fn end(&mut self, connection: ConnectionHandle) {
        self.unfinished.retain(|&unfinished| unfinished != connection);
    }
}
