//! One device's rows of one schedule, in about two bytes for each value.

use std::sync::Arc;

use poletop_number::Number;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub type Columns = Arc<[Arc<str>]>;

/// It holds from `from`, and no longer at `until`. Both are seconds since 1970 began in UTC.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub from: i64,
    pub until: i64,
    /// Each row has its own, since a deploy may change them. One with none withdraws what was saved for its span.
    pub columns: Columns,
    pub values: SmallVec<[Number; 2]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timetable(Arc<[u8]>);

/// What an encoded timetable begins with, so that it can be read alone.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Heading {
    from: i64,
    length: i64,
    rows: usize,
}

/// Rows that follow each other with no gap, and have the same length and columns.
#[derive(Serialize, Deserialize)]
struct Run {
    gap: u64,
    length: u64,
    /// `None` if they are those of the run before.
    columns: Option<Columns>,
    /// In the timetable's unit.
    values: Vec<i64>,
}

impl Row {
    /// The start of the year 9000.
    pub const LATEST: i64 = 221_845_392_000;

    /// `None` if it lacks one of these columns.
    pub fn values_of(&self, wanted: &[Arc<str>]) -> Option<SmallVec<[Number; 2]>> {
        wanted.iter().map(|name| Some(self.values[self.columns.iter().position(|it| it == name)?])).collect()
    }

    /// The one that holds at this time, among rows that are in order.
    pub fn at(rows: &[Row], time: i64) -> Option<&Row> {
        rows.get(rows.partition_point(|row| row.until <= time)).filter(|row| row.from <= time)
    }

    fn is_continued_by(&self, next: &Row) -> bool {
        let is_as_long = self.until - self.from == next.until - next.from;
        self.until == next.from && is_as_long && !self.values.is_empty() && self.columns == next.columns
    }
}

impl Heading {
    fn of(rows: &[Row]) -> Option<Heading> {
        let from = rows.first()?.from;
        Some(Heading { from, length: rows.last()?.until - from, rows: rows.len() })
    }
}

impl Timetable {
    /// The rows are in order, and do not overlap. `None` if there are none.
    pub fn of(rows: &[Row]) -> Option<Timetable> {
        let heading = Heading::of(rows)?;
        let divides_all = |unit: &i64| rows.iter().flat_map(|row| &row.values).all(|it| it.millionths() % unit == 0);
        let unit = (1..=6).rev().map(|power| 10_i64.pow(power)).find(divides_all).unwrap_or(1);
        let (mut runs, mut last) = (Vec::new(), None::<&Row>);
        for run in rows.chunk_by(Row::is_continued_by) {
            let Row { from, until, columns, .. } = &run[0];
            runs.push(Run {
                gap: last.map_or(0, |last| from.abs_diff(last.until)),
                length: until.abs_diff(*from),
                columns: last.is_none_or(|last| last.columns != *columns).then(|| columns.clone()),
                values: run.iter().flat_map(|row| &row.values).map(|value| value.millionths() / unit).collect(),
            });
            last = run.last();
        }
        Some(Timetable(postcard::to_stdvec(&(heading, unit, runs)).expect("rows always encode").into()))
    }

    /// In order. `None` if it is malformed.
    pub fn rows(&self) -> Option<Vec<Row>> {
        let (heading, unit, runs): (Heading, i64, Vec<Run>) = postcard::from_bytes(&self.0).ok()?;
        let (mut rows, mut time, mut columns) = (Vec::new(), heading.from, Columns::default());
        for run in runs {
            (time, columns) = (time.checked_add_unsigned(run.gap)?, run.columns.unwrap_or(columns));
            let withdrawal = run.values.is_empty().then_some(&[][..]);
            for values in run.values.chunks(columns.len().max(1)).chain(withdrawal) {
                let until = time.checked_add_unsigned(run.length)?;
                if values.len() != columns.len() || !(0..until).contains(&time) || until > Row::LATEST {
                    return None;
                }
                let values = values.iter().map(|it| Number::try_from(it.checked_mul(unit)?).ok());
                rows.push(Row { from: time, until, columns: columns.clone(), values: values.collect::<Option<_>>()? });
                time = until;
            }
        }
        (Heading::of(&rows)? == heading).then_some(rows)
    }

    /// Its own rows, and whatever they leave uncovered of the older ones. Withdrawals are then left out, and so are rows that had
    /// ended by `ended_by`. `None` if that leaves none.
    pub fn laid_over(&self, older: Option<&Timetable>, ended_by: i64) -> Option<Timetable> {
        let mut rows = self.rows().unwrap_or_default();
        let mut remnants = Vec::new();
        for mut old in older.and_then(Timetable::rows).unwrap_or_default() {
            let (first, until) = (rows.partition_point(|new| new.until <= old.from), old.until);
            for new in rows[first..].iter().take_while(|new| new.from < until) {
                remnants.extend((old.from < new.from).then(|| Row { until: new.from, ..old.clone() }));
                old.from = new.until;
            }
            remnants.extend((old.from < until).then_some(old));
        }
        rows.append(&mut remnants);
        rows.retain(|row| !row.values.is_empty() && row.until > ended_by);
        rows.sort_by_key(|row| row.from);
        Timetable::of(&rows)
    }

    /// From the start of its first row to the end of its last.
    pub fn span(&self) -> std::ops::Range<i64> {
        let Heading { from, length, .. } = self.heading();
        from..from.saturating_add(length)
    }

    pub fn row_count(&self) -> usize {
        self.heading().rows
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    fn heading(&self) -> Heading {
        postcard::from_bytes(&self.0).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECONDS: i64 = 60;

    /// Some are withdrawals, and the others have one column or two.
    fn draw_rows(dice: &mut fastrand::Rng) -> Vec<Row> {
        let (mut rows, mut time) = (Vec::new(), dice.i64(0..20));
        while time < SECONDS {
            let (until, width) = (time + [2, 2, 2, 1, 15][dice.usize(..5)], [1, 1, 1, 2, 0][dice.usize(..5)]);
            let columns = ["kw", "kvar"][..width].iter().map(|&name| name.into()).collect();
            let values = (0..width).map(|_| Number::try_from(dice.i64(-9..9) * 2_500).unwrap()).collect();
            rows.push(Row { from: time, until, columns, values });
            time = until + [0, 0, 0, 7][dice.usize(..4)];
        }
        rows
    }

    #[test]
    fn each_second_has_the_values_of_the_last_save_that_covered_it() {
        let mut dice = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let saves = [(); 3].map(|()| draw_rows(&mut dice));
            assert_eq!(Timetable::of(&saves[0]).unwrap().rows().as_ref(), Some(&saves[0]));
            let lay = |old: Option<Timetable>, new: &Vec<Row>| Timetable::of(new).unwrap().laid_over(old.as_ref(), 10);
            let rows = saves.iter().fold(None, lay).map(|it| it.rows().unwrap()).unwrap_or_default();
            assert!(rows.iter().all(|row| row.until > 10));
            for time in 10..2 * SECONDS {
                let last = saves.iter().rev().find_map(|rows| Row::at(rows, time)).filter(|it| !it.values.is_empty());
                let cells = |row: &Row| (row.columns.clone(), row.values.clone());
                assert_eq!(Row::at(&rows, time).map(cells), last.map(cells));
            }
        }
    }

    #[test]
    fn a_damaged_timetable_has_no_rows_or_sound_ones() {
        let mut dice = fastrand::Rng::with_seed(2);
        for _ in 0..5_000 {
            let mut bytes = Timetable::of(&draw_rows(&mut dice)).unwrap().0.to_vec();
            let at = dice.usize(..bytes.len());
            bytes[at] = dice.u8(..);
            let rows = Timetable(bytes.into()).rows().unwrap_or_default();
            assert!(rows.iter().all(|row| row.from < row.until && row.values.len() == row.columns.len()));
            assert!(rows.is_sorted_by(|one, next| one.until <= next.from));
        }
    }
}
