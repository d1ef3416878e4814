//! How long a program's setpoints last, and how often they move.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A program's `lease` and `pace`. Each of its parts and duties has a copy, and every duration that follows from either is
/// worked out from that. Of two, the one with the shorter lease is the lesser.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub struct Timing {
    lease_ms: u32,
    pace_ms: u32,
    is_watched: bool,
}

/// Why a lease and a pace cannot be declared.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnfitTiming {
    /// The lease is outside [`Timing::LEASES`].
    Lease,
    /// The pace is outside [`Timing::paces`] of the lease.
    Pace,
}

impl Timing {
    /// That of a program that declares neither: no setpoint outlasts its oldest reading by more than 2 s, and each sample may move it.
    pub const USUAL: Timing = Timing { lease_ms: 2_000, pace_ms: 200, is_watched: false };
    /// The leases that a program may declare.
    pub const LEASES: RangeInclusive<Duration> = Timing::USUAL.promised_age()..=Duration::from_secs(3_600);
    /// The greatest `fresh` of an input.
    pub const LONGEST_FRESH: Duration = Duration::from_secs(86_400);

    /// The paces that go with this lease. Renewals move a setpoint too, so a slower one could not be kept.
    pub fn paces(lease: Duration) -> RangeInclusive<Duration> {
        Timing::USUAL.pace()..=lease / 4
    }

    /// Parts of a millisecond are dropped.
    pub fn declared(lease: Duration, pace: Duration) -> Result<Timing, UnfitTiming> {
        if !Timing::LEASES.contains(&lease) {
            return Err(UnfitTiming::Lease);
        }
        if !Timing::paces(lease).contains(&pace) {
            return Err(UnfitTiming::Pace);
        }
        Ok(Timing { lease_ms: lease.as_millis() as u32, pace_ms: pace.as_millis() as u32, is_watched: false })
    }

    /// At the usual pace. A lease that is out of range counts as the nearest in range.
    pub fn promising_ms(ms: u32) -> Timing {
        let lease = Duration::from_millis(ms.into()).clamp(*Timing::LEASES.start(), *Timing::LEASES.end());
        Timing { lease_ms: lease.as_millis() as u32, ..Timing::USUAL }
    }

    /// The lease as it was declared: no setpoint outlasts its oldest reading by more.
    pub const fn promised_age(self) -> Duration {
        Duration::from_millis(self.lease_ms as u64)
    }

    /// A setpoint's life from its oldest reading: what is promised, less the quarter of a percent that a slow clock could add.
    #[inline]
    pub const fn lease(self) -> Duration {
        Duration::from_millis((self.lease_ms - self.lease_ms / 400) as u64)
    }

    /// The least gap between moves, which are changes that are not news.
    #[inline]
    pub const fn pace(self) -> Duration {
        Duration::from_millis(self.pace_ms as u64)
    }

    /// How much longer its lease is than the usual.
    pub fn beyond_usual(self) -> Duration {
        self.lease() - Timing::USUAL.lease()
    }

    /// Whether the next renewal may be too far off for anything to wait for.
    #[inline]
    pub const fn is_long(self) -> bool {
        self.lease_ms > Timing::USUAL.lease_ms
    }

    /// For a scope in which a timer depends on another gateway. A frame has only the last few seconds of the past, and no timer may miss a dip.
    pub const fn watched(self) -> Timing {
        Timing { is_watched: self.is_long(), ..self }
    }

    /// What frames are sent and given up by. In a [watched](Timing::watched) scope only setpoints have the longer lease.
    #[inline]
    pub const fn of_frames(self) -> Timing {
        if self.is_watched { Timing { lease_ms: Timing::USUAL.lease_ms, is_watched: false, ..self } } else { self }
    }
}

impl Default for Timing {
    fn default() -> Timing {
        Timing::USUAL
    }
}

/// What each has beyond the usual, so that the usual takes one byte.
impl From<Timing> for u64 {
    fn from(Timing { lease_ms, pace_ms, is_watched }: Timing) -> u64 {
        let (lease, pace) = (lease_ms - Timing::USUAL.lease_ms, pace_ms - Timing::USUAL.pace_ms);
        u64::from(pace) << 32 | u64::from(lease) << 1 | u64::from(is_watched)
    }
}

/// Any number gives a timing that could have been declared.
impl From<u64> for Timing {
    fn from(packed: u64) -> Timing {
        let leased = Timing::promising_ms(Timing::USUAL.lease_ms + (packed as u32 >> 1));
        let pace_ms = leased.pace_ms.saturating_add((packed >> 32) as u32).min(leased.lease_ms / 4);
        let paced = Timing { pace_ms, ..leased };
        if packed & 1 == 1 { paced.watched() } else { paced }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn declared(lease_ms: u64, pace_ms: u64) -> Result<Timing, UnfitTiming> {
        Timing::declared(Duration::from_millis(lease_ms), Duration::from_millis(pace_ms))
    }

    #[test]
    fn only_leases_and_paces_within_their_bounds_can_be_declared() {
        assert_eq!(declared(2_000, 200), Ok(Timing::USUAL));
        assert_eq!([declared(1_999, 200), declared(3_600_001, 200)], [Err(UnfitTiming::Lease); 2]);
        assert_eq!([declared(10_000, 199), declared(10_000, 2_501)], [Err(UnfitTiming::Pace); 2]);
    }

    #[test]
    fn a_timing_travels_unchanged_and_no_bytes_give_one_that_is_out_of_bounds() {
        for (lease_ms, pace_ms) in [(2_000, 200), (2_000, 500), (60_000, 2_000), (3_600_000, 900_000)] {
            let timing = declared(lease_ms, pace_ms).unwrap();
            assert_eq!([timing, timing.watched()].map(|it| Timing::from(u64::from(it))), [timing, timing.watched()]);
        }
        assert_eq!(Ok(Timing::from(u64::MAX)), declared(3_600_000, 900_000).map(Timing::watched));
    }
}
