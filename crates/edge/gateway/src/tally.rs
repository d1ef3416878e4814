//! Sums a value up over one period of the history.

use std::time::Duration;

use poletop_number::Number;
use poletop_plan::Ranges;
use poletop_protocol::history::{Cause, InputSummary, Spell, Spread};
use poletop_protocol::leaf::Values;

use crate::Instant;
use crate::recent::Columns;

/// A sample stands for this long, even if it counts as a reading for less. So slow equipment still has its energy counted.
const LONGEST_STAND: Duration = Duration::from_secs(5);
/// Of one input in one period. Time with any further set of columns is a gap.
const MOST_SETS_OF_COLUMNS: usize = 6;

/// The same, for the causes that its samples are told apart by.
const MOST_CAUSES: usize = 12;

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
    standing: Option<(Instant, Columns, Values, Option<Cause>)>,
    /// For each set of columns that its samples have had, since equipment may leave a column out for a while. Those that
    /// are within their ranges are kept apart from the rest, so that a wild value does not spoil their mean.
    tallies: Vec<(Columns, bool, Vec<Tally>)>,
    pub declared: Declared,
    /// What decides its device's `limit` now. A sample counts for the cause under which it was taken.
    pub cause: Option<Cause>,
    /// The samples that were within their ranges, once more.
    by_cause: Vec<(Cause, Columns, Vec<Tally>)>,
    has_gap: bool,
    /// The end of the last period that took its share of a standing sample.
    counted_until: Option<Instant>,
}

impl Tally {
    /// The value was this for so long.
    pub fn add(&mut self, value: Number, time: Duration) {
        self.range = Some(self.range.map_or((value, value), |(least, most)| (least.min(value), most.max(value))));
        self.area += i128::from(value.millionths()) * time.as_micros() as i128;
        self.time += time;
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

    fn is_in_range(&self, columns: &Columns, values: &[Number]) -> bool {
        let declared = self.declared.iter().flat_map(|(names, ranges)| names.iter().zip(ranges.iter()));
        declared
            .filter_map(|(name, range)| Some(((*range)?, values[columns.iter().position(|it| it == name)?])))
            .all(|(range, value)| range.contains(value))
    }

    /// If the last sample stood too long before this one, nobody knows what happened in between. The last
    /// counted as a reading until it `expired`.
    pub fn add(&mut self, taken: Instant, expired: Instant, columns: &Columns, values: &[Number]) {
        let from = self.counted_until.map_or(taken, |until| taken.max(until));
        let last = self.standing.replace((from, columns.clone(), values.into(), self.cause.clone()));
        let is_late = expired <= taken;
        let stood = |(since, ..): &(Instant, _, _, _)| !is_late || taken - *since <= LONGEST_STAND;
        let Some((since, columns, values, cause)) = last.filter(stood) else {
            return self.has_gap = true;
        };
        let is_in_range = self.is_in_range(&columns, &values);
        if let Some(cause) = cause.filter(|_| is_in_range) {
            self.add_under(cause, &columns, &values, taken - since);
        }
        let at =
            self.tallies.iter().position(|it| it.0 == columns && it.1 == is_in_range).unwrap_or(self.tallies.len());
        self.has_gap |= is_late || at == MOST_SETS_OF_COLUMNS;
        if at == self.tallies.len() && at < MOST_SETS_OF_COLUMNS {
            self.tallies.push((columns, is_in_range, vec![Tally::default(); values.len()]));
        }
        let tallies = self.tallies.get_mut(at).into_iter().flat_map(|(.., tallies)| tallies);
        tallies.zip(values).for_each(|(tally, value)| tally.add(value, taken - since));
    }

    /// A sample that counts for longer than most may stand for whole periods, so each period takes its share as it ends.
    pub fn count_until(&mut self, now: Instant, (taken, expires): (Instant, Instant)) {
        let life = expires - taken;
        let is_long = |(since, ..): &&(Instant, _, _, _)| (*since..expires).contains(&now) && life > LONGEST_STAND;
        if let Some((_, columns, values, _)) = self.standing.as_ref().filter(is_long).cloned() {
            self.add(now, expires, &columns, &values);
            self.counted_until = Some(now);
        }
    }

    fn add_under(&mut self, cause: Cause, columns: &Columns, values: &[Number], time: Duration) {
        let at = self.by_cause.iter().position(|it| it.0 == cause && it.1 == *columns).unwrap_or(self.by_cause.len());
        if at == self.by_cause.len() && at < MOST_CAUSES {
            self.by_cause.push((cause, columns.clone(), vec![Tally::default(); values.len()]));
        }
        let tallies = self.by_cause.get_mut(at).into_iter().flat_map(|(.., tallies)| tallies);
        tallies.zip(values).for_each(|(tally, &value)| tally.add(value, time));
    }

    /// What was measured under each cause since the period began. It is nothing if there has been only the present one.
    pub fn take_spells(&mut self) -> Vec<(Cause, Columns, Spell)> {
        let has_changed = self.by_cause.iter().any(|(cause, ..)| Some(cause) != self.cause.as_ref());
        let spell = |(cause, columns, tallies): (_, _, Vec<Tally>)| {
            let means = tallies.iter().filter_map(|it| Some(it.spread()?.mean)).collect();
            (cause, columns, Spell { input: 0, covered_ms: tallies.first().map_or(0, Tally::ms), means })
        };
        self.by_cause.drain(..).filter(|_| has_changed).map(spell).collect()
    }

    /// Ends a period, with a summary for each set of columns. That of the reading that it ends with comes last.
    pub fn close(&mut self, columns: &Columns, last: Option<Values>) -> Vec<(Columns, InputSummary)> {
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
