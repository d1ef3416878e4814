//! Which calls are answered when there are too many. Those from an address that has sent a bad one come last.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use crate::Instant;
use crate::budget::Budget;

/// After a call has had to be turned away.
const SHORT_FOR: Duration = Duration::from_secs(1);
const MOST_SUSPECTS: usize = 1_024;

pub struct Callers {
    handshakes: Budget<256, 1>,
    suspects: BTreeSet<IpAddr>,
    short_until: Instant,
}

impl Callers {
    pub const NONE: Callers =
        Callers { handshakes: Budget::FULL, suspects: BTreeSet::new(), short_until: Instant::LONG_AGO };

    /// Says whether it could.
    pub fn pay_for_handshake(&mut self, from: IpAddr, now: Instant) -> bool {
        if now < self.short_until && self.suspects.contains(&from) {
            return false;
        }
        let is_paid = self.handshakes.take(now);
        if !is_paid {
            self.short_until = now + SHORT_FOR;
        }
        is_paid
    }

    pub fn note_bad_call(&mut self, from: IpAddr) {
        if self.suspects.len() == MOST_SUSPECTS {
            self.suspects.clear();
        }
        self.suspects.insert(from);
    }
}
