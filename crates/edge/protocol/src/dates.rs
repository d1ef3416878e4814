//! The times of a frame's readings. With quick sensors they are all one: when the oldest was taken.
//!
//! Take a meter that reports every 25 s, under `lease 60 s`. Its sample was *taken* at 0, so no lease that rests on it may last beyond 60.
//! At 20 it is still the meter's newest, so a frame that is made then is *as of* 20. None of these times stands in for another:
//!
//! | time | what goes by it |
//! | --- | --- |
//! | [`Dates::oldest`] | When frames are renewed, and given up. |
//! | [`Dates::leased`] | When setpoints lapse. |
//! | [`Dates::as_of`] | The order of two cuts, timers, and every wait for younger readings. |
//! | [`Frame::taken`] | That a report acts only once. |

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Frame, Instant};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dates {
    /// See [`Frame::oldest`].
    pub oldest: Instant,
    /// A lease that runs from then ends no later than any sample stops counting. It is before `oldest` only in a
    /// [watched](poletop_plan::Timing::watched) scope, whose frames have a shorter lease than its setpoints.
    pub leased: Instant,
    /// Each reading was its sensor's newest at this time or later, and each that is missing was so. It is never before `oldest`.
    pub as_of: Instant,
}

impl Dates {
    pub fn at(time: Instant) -> Dates {
        Dates { oldest: time, leased: time, as_of: time }
    }

    /// Those of a frame that is made from both.
    pub fn and(self, other: Dates) -> Dates {
        Dates {
            oldest: self.oldest.min(other.oldest),
            leased: self.leased.min(other.leased),
            as_of: self.as_of.min(other.as_of),
        }
    }
}

/// What a frame says beside its `oldest`, in milliseconds. It is empty unless it has slow samples.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowSamples {
    as_of_after: u32,
    leased_before: u32,
    /// By field, before `as_of`. It is 0 for one that rests on none, and those at the end are left out.
    taken_before: Box<[u32]>,
}

fn millis(time: Duration) -> u32 {
    time.as_millis().try_into().unwrap_or(u32::MAX)
}

fn rounded_up(time: Duration) -> u32 {
    millis(time + Duration::from_micros(999))
}

fn span(millis: u32) -> Duration {
    Duration::from_millis(millis.into())
}

impl SlowSamples {
    /// `taken` has each field's [`Frame::taken`]. Every time is rounded to the earlier.
    pub fn new(Dates { oldest, leased, as_of }: Dates, taken: impl Iterator<Item = Instant>) -> SlowSamples {
        let before = |at: Instant| if at == Instant::NEVER { 0 } else { rounded_up(as_of - at).max(1) };
        let mut taken_before = Vec::from_iter(taken.map(before));
        taken_before.truncate(taken_before.iter().rposition(|&it| it != 0).map_or(0, |last| last + 1));
        let (as_of_after, leased_before) = (millis(as_of - oldest), rounded_up(oldest - leased));
        SlowSamples { as_of_after, leased_before, taken_before: taken_before.into() }
    }

    /// For a link, which adds more to the age of an earlier time.
    pub(crate) fn set_as_of_after(&mut self, after: Duration) {
        self.as_of_after = millis(after);
    }

    /// How many fields it speaks of.
    pub fn fields(&self) -> usize {
        self.taken_before.len()
    }
}

impl Frame {
    pub fn dates(&self) -> Dates {
        Dates { oldest: self.oldest, leased: self.oldest - span(self.slow.leased_before), as_of: self.as_of() }
    }

    /// See [`Dates::as_of`].
    pub fn as_of(&self) -> Instant {
        self.oldest + span(self.slow.as_of_after)
    }

    /// When the earliest slow sample that this field rests on was taken. It is `NEVER` if there is none. A sample that
    /// counts only for the usual lease is left out, since `oldest` says nearly as much.
    pub fn taken(&self, field: usize) -> Instant {
        let before = self.slow.taken_before.get(field).filter(|&&before| before != 0);
        before.map_or(Instant::NEVER, |&before| self.as_of() - span(before))
    }
}
