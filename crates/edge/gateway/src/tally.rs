//! Sums a value up over one period of the history.

use std::time::Duration;

use poletop_number::{Bounds, Number};
use poletop_plan::vocabulary::{AVAILABLE_KW, KW};
use poletop_plan::{Ranges, Snug};
use poletop_protocol::history::{InputSummary, Spread};
use poletop_protocol::leaf::Values;
use smallvec::{SmallVec, smallvec};

use crate::Instant;
use crate::recent::{Columns, are_the_same};
use crate::withheld::{Limit, Withheld};

/// A sample stands for this long, even if it counts as a reading for less. So slow equipment still has its energy counted.
const LONGEST_STAND: Duration = Duration::from_secs(5);
/// Of one input in one period. Time with any further set of columns is a gap.
const MOST_SETS_OF_COLUMNS: usize = 6;

/// One value over time.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    /// The least and the most.
    range: Option<(Number, Number)>,
    /// Millionths times microseconds.
    area: i128,
    time: Duration,
}

/// The columns of an input that the program reads, and their ranges, if it has any.
pub type Declared = Option<(Columns, Ranges)>;

/// One input since the period began.
#[derive(Default)]
pub struct InputTally {
    /// The last sample, which stands until the next is taken.
    standing: Option<Standing>,
    /// The latest samples, for as long as they have been of one kind. Most samples touch nothing but this.
    run: Option<(Kind, SmallVec<[Tally; 2]>)>,
    /// For each set of columns that its samples have had, since equipment may leave a column out for a while. Those that
    /// are within their ranges are kept apart from the rest, so that a wild value does not spoil their mean.
    tallies: Vec<(Columns, bool, Vec<Tally>)>,
    declared: Declared,
    /// For a `power` that has ever said what its device could make.
    pub withheld: Option<Box<Withheld>>,
    has_gap: bool,
    /// The end of the last period that took its share of a standing sample.
    counted_until: Option<Instant>,
}

struct Standing {
    since: Instant,
    values: Values,
    kind: Kind,
    /// The place of each of its columns that has a range, with that.
    ranges: SmallVec<[(usize, Bounds); 2]>,
    /// The places of `kw` and `available_kw`.
    powers: Option<[usize; 2]>,
}

/// All that samples are told apart by.
#[derive(Clone)]
struct Kind {
    columns: Columns,
    is_in_range: bool,
}

impl Kind {
    fn is(&self, other: &Kind) -> bool {
        are_the_same(&self.columns, &other.columns) && self.is_in_range == other.is_in_range
    }
}

impl Standing {
    fn find_ranges(&mut self, declared: &Declared) {
        let place_of = |name: &str| self.kind.columns.iter().position(|it| **it == *name);
        let declared = declared.iter().flat_map(|(names, ranges)| names.iter().zip(ranges.iter()));
        self.ranges = declared.filter_map(|(name, range)| place_of(name).zip(*range)).collect();
        self.powers = place_of(KW).zip(place_of(AVAILABLE_KW)).map(Into::into);
    }

    /// If it has both, and they are within their ranges.
    fn powers(&self) -> Option<[Number; 2]> {
        let places = self.powers?;
        let is_sound =
            |&(place, range): &(usize, Bounds)| !places.contains(&place) || range.contains(self.values[place]);
        self.ranges.iter().all(is_sound).then(|| places.map(|place| self.values[place]))
    }
}

impl Tally {
    /// The value was this for so long.
    pub fn add(&mut self, value: Number, time: Duration) {
        self.range = Some(self.range.map_or((value, value), |(least, most)| (least.min(value), most.max(value))));
        self.area += i128::from(value.millionths()) * time.as_micros() as i128;
        self.time += time;
    }

    fn merge(&mut self, other: &Tally) {
        let widest = |(least, most): (Number, Number), (low, high)| (least.min(low), most.max(high));
        self.range = self.range.into_iter().chain(other.range).reduce(widest);
        self.area += other.area;
        self.time += other.time;
    }

    fn ms(&self) -> u32 {
        rounded_ms(self.time)
    }

    pub fn spread(&self) -> Option<Spread> {
        let (least, most) = self.range?;
        let mean = self.area.checked_div(self.time.as_micros() as i128).and_then(|it| Number::from_millionths(it).ok());
        Some(Spread { least, mean: mean.unwrap_or(least), most })
    }
}

impl InputTally {
    pub fn of(declared: Declared) -> InputTally {
        InputTally { declared, ..InputTally::default() }
    }

    pub fn declare(&mut self, declared: Declared) {
        self.standing.iter_mut().for_each(|standing| standing.find_ranges(&declared));
        self.declared = declared;
    }

    /// If the last sample stood too long before this one, nobody knows what happened in between. The last
    /// counted as a reading until it `expired`.
    pub fn add(&mut self, taken: Instant, expired: Instant, columns: &Columns, values: &[Number]) {
        let stood = self.stand(taken, expired, columns, values);
        if let Some((withheld, standing)) = self.withheld.as_mut().zip(self.standing.as_ref()) {
            withheld.take(taken, standing.powers(), stood.filter(|&it| it <= LONGEST_STAND));
        }
    }

    /// From now on, this output of its device has this limit.
    pub fn note_limit(&mut self, now: Instant, output: u32, limit: Option<Limit>) {
        let stood = self.standing.as_ref().map_or(Duration::ZERO, |it| now - it.since);
        if let Some(withheld) = &mut self.withheld {
            withheld.note(output, limit, (now, stood));
        }
    }

    /// Says for how long the last sample has counted.
    fn stand(&mut self, taken: Instant, expired: Instant, columns: &Columns, values: &[Number]) -> Option<Duration> {
        let is_late = expired <= taken;
        self.has_gap |= is_late || self.standing.is_none();
        let stood = self.standing.as_ref().map(|it| taken - it.since).filter(|&it| !is_late || it <= LONGEST_STAND);
        self.withheld.iter_mut().for_each(|withheld| withheld.settle(stood));
        if let Some(time) = stood {
            self.count_the_standing(time);
        }
        let (since, values) = (self.counted_until.map_or(taken, |until| taken.max(until)), Values::from_slice(values));
        match &mut self.standing {
            Some(last) if are_the_same(&last.kind.columns, columns) => {
                (last.since, last.values) = (since, values);
            }
            standing => {
                let kind = Kind { columns: columns.clone(), is_in_range: true };
                standing
                    .insert(Standing { since, values, kind, ranges: SmallVec::new(), powers: None })
                    .find_ranges(&self.declared);
            }
        }
        stood
    }

    fn count_the_standing(&mut self, time: Duration) {
        let Some(Standing { values, kind, ranges, .. }) = &mut self.standing else { return };
        kind.is_in_range = ranges.iter().all(|&(place, range)| range.contains(values[place]));
        let ended = self.run.take_if(|(earlier, _)| !earlier.is(kind));
        let (_, tallies) = self.run.get_or_insert_with(|| (kind.clone(), smallvec![Tally::default(); values.len()]));
        tallies.iter_mut().zip(values).for_each(|(tally, value)| tally.add(*value, time));
        if let Some((kind, tallies)) = ended {
            self.file(kind, &tallies);
        }
    }

    /// Adds a run to the period's totals.
    fn file(&mut self, Kind { columns, is_in_range }: Kind, run: &[Tally]) {
        let add_to = |tallies: &mut Vec<Tally>| tallies.iter_mut().zip(run).for_each(|(sum, part)| sum.merge(part));
        match self.tallies.iter().position(|it| it.0 == columns && it.1 == is_in_range) {
            Some(at) => add_to(&mut self.tallies[at].2),
            None if self.tallies.len() < MOST_SETS_OF_COLUMNS => {
                self.tallies.push_snug((columns, is_in_range, run.to_vec()));
            }
            None => self.has_gap = true,
        }
    }

    fn end_the_run(&mut self) {
        if let Some((kind, tallies)) = self.run.take() {
            self.file(kind, &tallies);
        }
    }

    /// A sample that counts for longer than most may stand for whole periods, so each period takes its share as it ends.
    pub fn count_until(&mut self, now: Instant, (taken, expires): (Instant, Instant)) {
        let life = expires - taken;
        let is_long = |it: &&Standing| (it.since..expires).contains(&now) && life > LONGEST_STAND;
        if let Some(Standing { values, kind, .. }) = self.standing.as_ref().filter(is_long) {
            self.stand(now, expires, &kind.columns.clone(), &values.clone());
            self.counted_until = Some(now);
        }
    }

    /// Ends a period, with a summary for each set of columns. That of the reading that it ends with comes last.
    pub fn close(&mut self, columns: &Columns, last: Option<Values>) -> Vec<(Columns, InputSummary)> {
        self.end_the_run();
        let has_gap = std::mem::replace(&mut self.has_gap, last.is_none()) || last.is_none();
        let summary = |tallies: &[Tally]| InputSummary {
            covered_ms: tallies.first().map_or(0, Tally::ms),
            spreads: tallies.iter().filter_map(Tally::spread).collect(),
            has_gap,
            ..InputSummary::default()
        };
        let present = self.tallies.iter().position(|(known, ..)| known == columns).map(|at| self.tallies.remove(at).2);
        let mut summaries: Vec<_> = self.tallies.drain(..).map(|(columns, _, it)| (columns, summary(&it))).collect();
        if present.is_some() || last.is_some() {
            summaries.push((columns.clone(), InputSummary { last, ..summary(&present.unwrap_or_default()) }));
        }
        summaries
    }
}

pub fn rounded_ms(time: Duration) -> u32 {
    u32::try_from((time.as_micros() + 500) / 1_000).unwrap_or(u32::MAX)
}
