//! The energy that limits have withheld from one device, by what set them.
//!
//! Each kW that is missing is owed to the last limit that forbade it, so the climb back after a cut counts for that cut. What is missing
//! below every limit is the device's own affair, unless it is a brief [`Sag`]. It does not matter where periods begin.

use std::time::Duration;

use poletop_number::Number;
use poletop_protocol::history::Cause;
use smallvec::SmallVec;

use crate::Instant;

/// A device that is still short this long after a cut has ended has reasons of its own.
const LONGEST_CLIMB: Duration = Duration::from_secs(60);
const LONGEST_SAG: Duration = Duration::from_secs(5);
/// It has caught up once it lacks no more than one part in so many.
const NEARLY: i64 = 100;
/// Of those that it has yet to climb back from.
const MOST_CUTS: usize = 8;
/// In one period.
const MOST_CAUSES: usize = 12;

#[derive(Clone, Debug, PartialEq)]
pub struct Limit {
    pub kw: Number,
    pub cause: Cause,
    /// Its port's place.
    pub output: u32,
}

#[derive(Default)]
pub struct Withheld {
    /// One for each curtailing output whose value is known.
    limits: SmallVec<[Limit; 1]>,
    /// Those that have ended and may still hold it back, each with when it did, and then the one in force. Each is higher than the last.
    cuts: SmallVec<[(Limit, Instant); 1]>,
    /// What the standing sample says that it makes, and could make, in millionths.
    sample: Option<[i64; 2]>,
    /// How much of that sample's time is in `pending`.
    accrued: Duration,
    /// Nobody knows whether this counts until the next sample comes.
    pending: Vec<Sum>,
    sums: Vec<Sum>,
    sag: Sag,
}

/// A spell in which it makes less than all its limits allow. If that is brief and a limit binds, it is only settling or its meter is noisy.
#[derive(Default)]
struct Sag {
    missing: i128,
    time: Duration,
    under: Option<Limit>,
}

struct Sum {
    cause: Cause,
    output: u32,
    /// Millionths times microseconds.
    missing: i128,
}

fn add(sums: &mut Vec<Sum>, (cause, output): (&Cause, u32), missing: i128) {
    match sums.iter().position(|it| it.output == output && it.cause == *cause) {
        Some(at) => sums[at].missing += missing,
        None if sums.len() < MOST_CAUSES => sums.push(Sum { cause: cause.clone(), output, missing }),
        None => {}
    }
}

/// The device made and could have made so much, for so many microseconds.
fn charge(sums: &mut Vec<Sum>, cuts: &[(Limit, Instant)], [kw, mut top]: [i64; 2], time: i128) {
    for (cut, _) in cuts.iter().rev() {
        let floor = kw.max(cut.kw.millionths());
        if floor < top {
            add(sums, (&cut.cause, cut.output), i128::from(top - floor) * time);
            top = floor;
        }
    }
}

impl Withheld {
    /// An output has a new limit, or one that is not known. The last sample has `stood` for so long.
    pub fn note(&mut self, output: u32, limit: Option<Limit>, (now, stood): (Instant, Duration)) {
        self.accrue(stood);
        self.limits.retain(|it| it.output != output);
        self.limits.extend(limit);
        let Some(lowest) = self.limits.iter().min_by_key(|it| (it.kw, it.output)) else { return self.cuts.clear() };
        self.cuts.retain(|(cut, _)| cut.kw < lowest.kw);
        // What it lacked before any limit had bound was not for want of this one.
        if self.sag.under.is_none() {
            self.sag.missing = 0;
        }
        self.cuts.last_mut().into_iter().for_each(|(_, ended)| *ended = now.min(*ended));
        if self.cuts.len() == MOST_CUTS {
            self.cuts.pop();
        }
        self.cuts.push((lowest.clone(), Instant::NEVER));
    }

    /// The last sample has stood for this long in all, or for so long that it says nothing.
    pub fn settle(&mut self, stood: Option<Duration>) {
        let Some(stood) = stood else {
            self.accrued = Duration::ZERO;
            return self.pending.clear();
        };
        self.accrue(stood);
        // A sample that was slow to arrive has only the time that is left.
        self.accrued -= stood;
        self.pending.drain(..).for_each(|it| add(&mut self.sums, (&it.cause, it.output), it.missing));
    }

    /// What the device makes and could make, if the sample says so. What it draws is not lost.
    ///
    /// If it has come `soon_after` the last, the sun is taken to have moved evenly in between. Its output is not, since that can jump.
    pub fn take(&mut self, taken: Instant, sample: Option<[Number; 2]>, soon_after: Option<Duration>) {
        let last = std::mem::replace(&mut self.sample, sample.map(|it| it.map(|kw| kw.millionths().max(0))));
        let Some([kw, available]) = self.sample else { return };
        match last.zip(soon_after) {
            Some((last, time)) => self.count_between(last, available, time),
            None => self.sag = Sag::default(),
        }
        self.forget_cuts(taken, [kw, available]);
        let binding = self.cuts.last().map(|it| &it.0).filter(|it| it.kw.millionths() < available);
        if binding.is_some() && binding != self.sag.under.as_ref() {
            self.sag.under = binding.cloned();
        }
        let lowest = self.cuts.first().map_or(0, |it| it.0.kw.millionths());
        if lowest.min(available) - kw <= lowest / NEARLY {
            let Sag { missing, time, under } = &mut self.sag;
            if let Some(limit) = under.as_ref().filter(|_| *missing > 0 && *time <= LONGEST_SAG) {
                add(&mut self.sums, (&limit.cause, limit.output), *missing);
            }
            (*missing, *time) = Default::default();
            under.take_if(|_| binding.is_none());
        }
    }

    fn count_between(&mut self, [kw, before]: [i64; 2], available: i64, time: Duration) {
        let allowed = self.cuts.first().map_or(0, |it| it.0.kw.millionths()).min(before);
        self.sag.missing += i128::from((allowed - kw).max(0)) * time.as_micros() as i128;
        self.sag.time += time;
        if before != available {
            let half = time.as_micros() as i128 / 2;
            charge(&mut self.sums, &self.cuts, [kw, available], half);
            charge(&mut self.sums, &self.cuts, [kw, before], -half);
        }
    }

    /// Those that have ended, and hold it back no longer.
    fn forget_cuts(&mut self, taken: Instant, [kw, available]: [i64; 2]) {
        let mut top = available;
        for at in (0..self.cuts.len()).rev() {
            let (floor, ended) = (self.cuts[at].0.kw.millionths(), self.cuts[at].1);
            if ended <= taken && (available <= floor || top - top / NEARLY <= kw || taken - ended > LONGEST_CLIMB) {
                self.cuts.remove(at);
            }
            top = top.min(floor);
        }
    }

    fn accrue(&mut self, stood: Duration) {
        let time = stood.saturating_sub(self.accrued).as_micros() as i128;
        self.accrued = self.accrued.max(stood);
        if let Some(sample) = self.sample.filter(|_| time > 0) {
            charge(&mut self.pending, &self.cuts, sample, time);
        }
    }

    /// Ends a period, with the kW s that each cause has withheld through each output.
    pub fn close(&mut self) -> impl Iterator<Item = (Cause, u32, Number)> {
        self.sums.drain(..).filter_map(|Sum { cause, output, missing }| {
            let kw_s = Number::from_millionths(missing / 1_000_000).ok()?;
            (kw_s > Number::ZERO).then_some((cause, output, kw_s))
        })
    }
}
