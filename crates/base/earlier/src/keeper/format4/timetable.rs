//! One device's rows of one schedule, as format 4 encoded them. They were checked before they were logged.
//!
//! A heading comes first: the start, the length, the count of rows, the unit of the values, and the count of runs. A run is
//! some rows with no gap, and the same length and columns. Its values follow it.

use std::rc::Rc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

type Heading = (i64, i64, usize, i64, usize);

#[derive(Serialize, Deserialize)]
struct Run {
    gap: u64,
    length: u64,
    /// `None` if they are those of the run before.
    columns: Option<Rc<[String]>>,
    values: Vec<i64>,
}

/// One with no columns withdraws what was saved for its span.
#[derive(Clone)]
struct Row {
    from: i64,
    until: i64,
    columns: Rc<[String]>,
    millionths: Vec<i64>,
}

pub fn end_of(timetable: &[u8]) -> i64 {
    postcard::from_bytes::<Heading>(timetable).map_or(0, |(from, length, ..)| from.saturating_add(length))
}

/// The new rows, and whatever they leave uncovered of the older ones. Withdrawals are then left out, and so are rows that had
/// ended by `ended_by`. `None` if that leaves none.
pub fn laid_over(new: &[u8], old: &[u8], ended_by: i64) -> Option<Vec<u8>> {
    let [mut new, mut old] = [new, old].map(|it| decode(it).unwrap_or_default().into_iter().peekable());
    let mut time = 0;
    let both = std::iter::from_fn(|| {
        while old.next_if(|row| row.until <= time).is_some() {}
        let covered_from = new.peek().map_or(i64::MAX, |row| row.from);
        let row = match old.peek().filter(|row| row.from.max(time) < covered_from) {
            Some(row) => Row { from: row.from.max(time), until: row.until.min(covered_from), ..row.clone() },
            None => new.next()?,
        };
        time = row.until;
        Some(row)
    });
    encode(&Vec::from_iter(both.filter(|row| !row.millionths.is_empty() && row.until > ended_by)))
}

fn decode(mut bytes: &[u8]) -> Option<Vec<Row>> {
    fn next<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
        *bytes = rest;
        Some(value)
    }
    let (mut time, _, _, unit, runs) = next::<Heading>(&mut bytes)?;
    let (mut rows, mut columns) = (Vec::new(), Rc::default());
    for _ in 0..runs {
        let run: Run = next(&mut bytes)?;
        (time, columns) = (time.checked_add_unsigned(run.gap)?, run.columns.unwrap_or(columns));
        let each = if columns.is_empty() { vec![&[][..]] } else { run.values.chunks(columns.len()).collect() };
        for values in each {
            let millionths = values.iter().map(|value| value.checked_mul(unit)).collect::<Option<_>>()?;
            let (from, until) = (time, time.checked_add_unsigned(run.length)?);
            rows.push(Row { from, until, columns: columns.clone(), millionths });
            time = until;
        }
    }
    Some(rows)
}

fn encode(rows: &[Row]) -> Option<Vec<u8>> {
    let (first, last) = (rows.first()?, rows.last()?);
    let divides = |unit: &i64| rows.iter().flat_map(|row| &row.millionths).all(|value| value % unit == 0);
    let unit = (0..=6).rev().map(|digits| 10_i64.pow(digits)).find(divides)?;
    let continues = |one: &Row, next: &Row| {
        one.until == next.from && one.until - one.from == next.until - next.from && one.columns == next.columns
    };
    let (mut runs, mut before) = (Vec::new(), None::<&Row>);
    for run in rows.chunk_by(continues) {
        let Row { from, until, columns, .. } = run.first()?;
        runs.push(Run {
            gap: before.map_or(0, |before| from.abs_diff(before.until)),
            length: until.abs_diff(*from),
            columns: before.is_none_or(|before| before.columns != *columns).then(|| columns.clone()),
            values: run.iter().flat_map(|row| &row.millionths).map(|value| value / unit).collect(),
        });
        before = run.last();
    }
    postcard::to_stdvec(&(first.from, last.until - first.from, rows.len(), unit, runs)).ok()
}
