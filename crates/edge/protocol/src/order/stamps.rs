//! A hybrid logical clock for gateways. It orders two cuts with no help from their hosts, and from one plan to another.
//!
//! A gateway's stamps never fall. So if every stamp of one cut is above all of another's, it has no older frame of any gateway.
//! That holds however wrong the clocks are. Each is put forward to the highest stamp that it hears of only so that such proofs come soon.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Instant;

/// The least and the greatest of a cut, in hundredths of a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamps {
    least: u64,
    spread: u64,
}

impl Stamps {
    fn greatest(self) -> u64 {
        self.least.saturating_add(self.spread)
    }

    /// Those of a frame that is made from these.
    pub fn of(sources: impl Iterator<Item = Option<Stamps>>) -> Option<Stamps> {
        let both = |(one, other): (Stamps, Stamps)| {
            let least = one.least.min(other.least);
            Stamps { least, spread: one.greatest().max(other.greatest()) - least }
        };
        sources.reduce(|one, other| one.zip(other).map(both))?
    }

    /// With a greatest that is no lower than the `other`'s.
    pub(super) fn up_to(self, other: Stamps) -> Stamps {
        Stamps { spread: self.greatest().max(other.greatest()) - self.least, ..self }
    }

    pub fn are_after(self, earlier: Stamps) -> bool {
        self.least > earlier.greatest()
    }
}

pub struct LogicalClock {
    started: Instant,
    ahead: u64,
}

impl LogicalClock {
    pub fn new(now: Instant) -> LogicalClock {
        LogicalClock { started: now, ahead: 0 }
    }

    fn elapsed(&self, now: Instant) -> u64 {
        (now - self.started).as_millis() as u64 / 10
    }

    /// There is none while a frame of the gateway's last start could still be used, since that may have a higher.
    pub fn stamp(&self, lease: Duration, now: Instant) -> Option<Stamps> {
        (now - self.started > lease).then(|| Stamps { least: self.elapsed(now).saturating_add(self.ahead), spread: 0 })
    }

    pub fn hear(&mut self, stamps: Option<Stamps>, now: Instant) {
        self.ahead = self.ahead.max(stamps.map_or(0, Stamps::greatest).saturating_sub(self.elapsed(now)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::TICK;

    const LEASE: Duration = poletop_plan::Timing::USUAL.lease();

    #[test]
    fn a_gateway_that_has_restarted_stamps_nothing_for_a_lease_and_then_keeps_up_with_the_others() {
        let restarted = Instant(0) + LEASE * 100;
        let (old, mut new) = (LogicalClock::new(Instant(0)), LogicalClock::new(restarted));
        new.hear(old.stamp(LEASE, restarted), restarted + TICK);
        let cut = |ticks: u32| {
            Stamps::of([&old, &new].into_iter().map(|it| it.stamp(LEASE, restarted + LEASE + TICK * ticks)))
        };
        assert_eq!(cut(0), None);
        assert_eq!([1, 2, 3].map(|ticks| cut(ticks).unwrap().are_after(cut(1).unwrap())), [false, false, true]);
    }
}
