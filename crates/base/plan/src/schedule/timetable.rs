//! One device's rows of one schedule, in about two bytes for each value.

use std::sync::Arc;

use poletop_number::Number;
use serde::de::DeserializeOwned;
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

/// Begins some rows that follow each other with no gap, and have the same length and columns. Their values come after it,
/// in the timetable's unit.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Run {
    gap: u64,
    length: u64,
    /// `None` if they are those of the run before.
    columns: Option<Columns>,
    values: usize,
}

/// Reads a timetable one row at a time, since a row takes up to sixty times as much memory as its bytes do. It ends at the
/// first that is malformed.
#[derive(Clone, Default)]
pub struct Rows<'a> {
    bytes: &'a [u8],
    unit: i64,
    runs_left: usize,
    /// With the number of its values that are left.
    run: Run,
    columns: Columns,
    time: i64,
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

impl Rows<'_> {
    fn read<T: DeserializeOwned>(&mut self) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(self.bytes).ok()?;
        self.bytes = rest;
        Some(value)
    }

    fn read_row(&mut self) -> Option<Row> {
        if self.run.values == 0 {
            (self.runs_left, self.run) = (self.runs_left.checked_sub(1)?, self.read()?);
            self.time = self.time.checked_add_unsigned(self.run.gap)?;
            if let Some(columns) = self.run.columns.take() {
                self.columns = columns;
            }
        }
        let (from, until) = (self.time, self.time.checked_add_unsigned(self.run.length)?);
        if (self.columns.is_empty() && self.run.values > 0) || !(0..until).contains(&from) || until > Row::LATEST {
            return None;
        }
        (self.time, self.run.values) = (until, self.run.values.checked_sub(self.columns.len())?);
        let columns = self.columns.clone();
        let values = columns.iter().map(|_| Number::try_from(self.read::<i64>()?.checked_mul(self.unit)?).ok());
        Some(Row { from, until, values: values.collect::<Option<_>>()?, columns })
    }
}

impl Iterator for Rows<'_> {
    type Item = Row;

    fn next(&mut self) -> Option<Row> {
        let row = self.read_row();
        if row.is_none() {
            *self = Rows::default();
        }
        row
    }
}

impl Heading {
    fn of(mut rows: impl Iterator<Item = Row>) -> Option<Heading> {
        let Row { from, until, .. } = rows.next()?;
        let (rows, until) = rows.fold((1, until), |(count, _), row| (count + 1, row.until));
        Some(Heading { from, length: until - from, rows })
    }
}

fn append(value: &impl Serialize, bytes: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("rows always encode")
}

impl Timetable {
    /// The rows are in order, and do not overlap. `None` if there are none.
    pub fn of(rows: &[Row]) -> Option<Timetable> {
        Timetable::of_each(rows.iter().cloned())
    }

    /// The same, for rows that are not all in memory at once.
    pub fn of_each(rows: impl Iterator<Item = Row> + Clone) -> Option<Timetable> {
        let mut unit = 1_000_000_i64;
        let heading = Heading::of(rows.clone().inspect(|row| {
            while row.values.iter().any(|it| it.millionths() % unit != 0) {
                unit /= 10;
            }
        }))?;
        let (mut rows, mut runs, mut body, mut last) = (rows.peekable(), 0_usize, Vec::new(), None::<Row>);
        while let Some(first) = rows.next() {
            let mut run = Run {
                gap: last.as_ref().map_or(0, |last| first.from.abs_diff(last.until)),
                length: first.until.abs_diff(first.from),
                columns: last.as_ref().is_none_or(|last| last.columns != first.columns).then(|| first.columns.clone()),
                values: 0,
            };
            let mut values = Vec::new();
            for row in std::iter::successors(Some(first), |row| rows.next_if(|next| row.is_continued_by(next))) {
                values = row.values.iter().fold(values, |bytes, value| append(&(value.millionths() / unit), bytes));
                run.values += row.values.len();
                last = Some(row);
            }
            (runs, body) = (runs + 1, append(&run, body));
            body.extend(values);
        }
        Some(Timetable(append(&(heading, unit, runs), Vec::new()).into_iter().chain(body).collect()))
    }

    pub fn as_stored(bytes: Vec<u8>) -> Timetable {
        Timetable(bytes.into())
    }

    /// In order.
    pub fn each_row(&self) -> Rows<'_> {
        let Ok(((Heading { from: time, .. }, unit, runs_left), bytes)) = postcard::take_from_bytes(&self.0) else {
            return Rows::default();
        };
        Rows { bytes, unit, runs_left, time, ..Rows::default() }
    }

    pub fn is_malformed(&self) -> bool {
        Heading::of(self.each_row()) != Some(self.heading())
    }

    /// In order. `None` if it is malformed.
    pub fn rows(&self) -> Option<Vec<Row>> {
        (!self.is_malformed()).then(|| self.each_row().collect())
    }

    /// Its own rows, and whatever they leave uncovered of the older ones. Withdrawals are then left out, and so are rows that had
    /// ended by `ended_by`. `None` if that leaves none.
    pub fn laid_over(&self, older: Option<&Timetable>, ended_by: i64) -> Option<Timetable> {
        let mut new = self.each_row().peekable();
        let (mut old, mut time) = (older.map(Timetable::each_row).unwrap_or_default().peekable(), 0);
        let both = std::iter::from_fn(move || {
            while old.next_if(|row| row.until <= time).is_some() {}
            let covered_from = new.peek().map_or(i64::MAX, |row| row.from);
            let row = match old.peek().filter(|row| row.from.max(time) < covered_from) {
                Some(row) => Row { from: row.from.max(time), until: row.until.min(covered_from), ..row.clone() },
                None => new.next()?,
            };
            time = row.until;
            Some(row)
        });
        Timetable::of_each(both.filter(|row| !row.values.is_empty() && row.until > ended_by))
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
