//! Reads a schedule's CSV file as a stream. Its rows may come in any order.

use std::io::BufRead;
use std::sync::Arc;

use jiff::Span;
use jiff::tz::TimeZone;
use poletop_language::conventions::{bad_value, number, opening};
use poletop_language::{Diagnostic, Number, Relation};
use poletop_plan::schedule::{Columns, Row, Timetable};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::columns::{Layout, Strays, lacks};
use crate::decimals::Decimals;
use crate::times::{Dates, Times, split_span};
use crate::{Declared, MOST_MISTAKES, Upload, Uploaded, on_line, render};

/// In each of a row's value cells, it withdraws what was saved for the row's span.
const NONE: &str = "none";

/// What a file may leave unsaid.
#[derive(Clone, Default)]
pub struct Options {
    /// Of times that have no offset.
    pub zone: Option<TimeZone>,
    pub dates: Option<Dates>,
    /// How long each row lasts, if there is no column for its end.
    pub each: Option<Span>,
    /// The columns that change nothing, by the operator's word.
    pub ignored: Vec<String>,
}

/// One device's rows, as they came.
#[derive(Default)]
struct Gathered {
    lines: Vec<Line>,
    values: Vec<Number>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Line {
    from: i64,
    until: i64,
    number: u64,
    /// Where its values begin, unless it is a withdrawal.
    values: Option<u32>,
    /// As [`Times::ends_with_the_last`].
    ends_with_the_last: bool,
}

struct Reader<'p> {
    declared: Declared<'p>,
    layout: Layout,
    times: Times,
    devices: FxHashMap<Arc<str>, Gathered>,
    each: Option<Span>,
    decimals: Decimals,
    strays: Strays,
}

impl Upload {
    /// `name` is the file's, for the errors. With it comes a warning of the columns that are ignored, which is empty if none is.
    pub fn read(
        name: &str,
        mut file: impl BufRead,
        declared: Declared,
        options: Options,
    ) -> Result<(Upload, String), String> {
        let unreadable =
            |error: &dyn std::error::Error| render([Diagnostic::error(format!("cannot read {name}: {error}"))]);
        let beginning = file.fill_buf().map_err(|error| unreadable(&error))?;
        let (separator, start) = opening(beginning.utf8_chunks().next().map_or("", |chunk| chunk.valid()));
        let skipped = beginning[..start].iter().filter(|&&byte| byte == b'\n').count() as u64;
        let has_long_breaks = beginning.contains(&b'\r');
        file.consume(start);
        let mut csv =
            csv::ReaderBuilder::new().delimiter(separator).has_headers(false).flexible(true).from_reader(file);
        let (mut record, mut reader, mut mistakes) = (csv::StringRecord::new(), None::<Reader>, Vec::new());
        while mistakes.len() < MOST_MISTAKES && csv.read_record(&mut record).map_err(|error| unreadable(&error))? {
            // The reader has passed the row's line break, unless that is of two characters, or the file ends without one.
            let (began, passed) = (record.position().map_or(1, csv::Position::line), csv.position().line());
            let line = skipped + began.max(passed - u64::from(!has_long_breaks));
            match &mut reader {
                _ if record.iter().all(|cell| cell.trim().is_empty()) => {}
                _ if record.iter().any(|cell| has_swallowed_a_row(cell, separator, record.len())) => {
                    let error = Diagnostic::error("a quote is left open, so its cell takes in the rows after it");
                    mistakes.push(on_line(
                        name,
                        skipped + began,
                        error.help("close it, and write a quote inside a cell as `\"\"`"),
                    ));
                }
                Some(reader) => mistakes.extend(reader.take(&record, line).err().map(|it| on_line(name, line, *it))),
                None => {
                    let declared = declared.widened_if(|it| Layout::of(&record, it, &options).is_ok());
                    let layout =
                        Layout::of(&record, declared, &options).map_err(|it| render([on_line(name, line, *it)]))?;
                    let (times, devices) = (Times::new(layout.zone.clone(), options.dates), FxHashMap::default());
                    reader = Some(Reader {
                        declared,
                        layout,
                        times,
                        devices,
                        each: options.each,
                        decimals: Decimals::new(separator),
                        strays: Strays::default(),
                    });
                }
            }
        }
        // What is wrong with every row is said once.
        mistakes.dedup_by(|one, before| one.help == before.help);
        if let Some(reader) = reader.as_ref().filter(|it| it.devices.is_empty() && mistakes.is_empty())
            && reader.layout.until.is_none()
            && reader.each.is_none()
        {
            mistakes.push(on_line(name, skipped + 1, *lacks("until", reader.declared.relation)));
        }
        match reader.filter(|reader| !reader.devices.is_empty()) {
            _ if !mistakes.is_empty() => Err(render(mistakes)),
            Some(reader) => {
                let warning = reader.layout.warning(name);
                Ok((reader.finish().map_err(|(line, mistake)| render([on_line(name, line, *mistake)]))?, warning))
            }
            None => Err(render([Diagnostic::error(format!("{name} has no rows"))])),
        }
    }
}

impl Reader<'_> {
    fn take(&mut self, record: &csv::StringRecord, line: u64) -> Result<(), Box<Diagnostic>> {
        let (Declared { program, relation, .. }, layout) = (self.declared, &self.layout);
        if record.len() != layout.width {
            let error =
                Diagnostic::error(format!("this row has {} cells, and the header has {}", record.len(), layout.width));
            return Err(error
                .help("write numbers with a decimal point, and put any cell that has a comma in quotes")
                .into());
        }
        let (from, until, ends_with_the_last) = span_of(record, layout, self.each, &mut self.times, relation)?;
        if until <= from {
            let error = Diagnostic::error("this row does not end after it begins");
            return Err(error.help("one that lasts until midnight ends at 00:00 of the next day, or at 24:00").into());
        }
        layout.check_the_unread(record, relation, &mut self.times, [from, until])?;
        layout.look_for_strays(record, line, &mut self.times, [from, until], &mut self.strays);
        let device = record[layout.device].trim();
        if !self.devices.contains_key(device) {
            self.devices.insert(device.into(), Gathered::default());
        }
        let gathered = self.devices.get_mut(device).expect("it has just been added");
        let is_a_withdrawal = layout.values.iter().all(|&at| record[at].trim().eq_ignore_ascii_case(NONE));
        let values = (!is_a_withdrawal).then_some(gathered.values.len() as u32);
        for (column, &at) in relation.columns[1..].iter().zip(&layout.values).filter(|_| !is_a_withdrawal) {
            let cell = &*self.decimals.read(&record[at], line);
            let value = number(cell).ok().filter(|&value| column.range.is_none_or(|range| range.contains(value)));
            gathered.values.push(value.ok_or_else(|| bad_value(program, column, cell, std::iter::empty()))?);
        }
        gathered.lines.push(Line { from, until, number: line, values, ends_with_the_last });
        Ok(())
    }

    fn finish(self) -> Result<Upload, (u64, Box<Diagnostic>)> {
        self.decimals.finish()?;
        self.strays.finish()?;
        let first_line = || self.devices.values().map(|it| it.lines[0].number).min().unwrap_or(1);
        self.times.finish().map_err(|mistake| (first_line(), mistake))?;
        let names = &self.declared.relation.columns[1..];
        let of_device = |(device, Gathered { mut lines, values }): (Arc<str>, Gathered)| {
            let (line, columns) = (lines[0].number, Columns::from_iter(names.iter().map(|it| it.name.as_str().into())));
            lines.sort_unstable();
            if let Some([one, other]) = lines.array_windows().find(|[one, next]| one.until > next.from) {
                let (first, second) = (one.number.min(other.number), one.number.max(other.number));
                let error = Diagnostic::error(format!("this row of `{device}` overlaps the one on line {first}"));
                let help = "a device has one row at a time. A row no longer holds at its `until`";
                return Err((second, Box::new(error.help(help))));
            }
            if let Some((line, gap)) = ends_just_short(&lines) {
                let error = Diagnostic::error(format!("after this row, `{device}` would have none for {gap} s"));
                let help = "a row no longer holds at its `until`, so the next must begin at that very time. If the gap is meant, give it a row of `none`";
                return Err((line, Box::new(error.help(help))));
            }
            let row = |&Line { from, until, values: place, .. }: &Line| match place {
                Some(at) => {
                    Row { from, until, columns: columns.clone(), values: values[at as usize..][..names.len()].into() }
                }
                None => Row { from, until, columns: Columns::default(), values: Default::default() },
            };
            let timetable = Timetable::of(&Vec::from_iter(lines.iter().map(row))).expect("it has a row");
            Ok(Uploaded { device, line, timetable })
        };
        let results: Vec<_> = Vec::from_iter(self.devices).into_par_iter().map(of_device).collect();
        if let Some(mistake) = results.iter().filter_map(|it| it.as_ref().err()).min_by_key(|(line, _)| line) {
            return Err(mistake.clone());
        }
        let mut all = Vec::from_iter(results.into_iter().flatten());
        all.par_sort_unstable_by(|one, other| one.device.cmp(&other.device));
        Ok(Upload(all))
    }
}

/// When a row begins and ends, and what [`Times::ends_with_the_last`] says of that.
fn span_of(
    record: &csv::StringRecord,
    layout: &Layout,
    each: Option<Span>,
    times: &mut Times,
    relation: &Relation,
) -> Result<(i64, i64, bool), Box<Diagnostic>> {
    let [start, end] = [layout.from, layout.until].map(|column| column.map(|at| &record[at]));
    let (start, end) = match start.filter(|_| end.is_none()).and_then(split_span) {
        Some([start, end]) => (Some(start), Some(end)),
        None => (start, end),
    };
    match (start, end, each) {
        (Some(start), Some(end), each) => {
            let (from, until) = (times.read(start)?, times.read(end)?);
            times.look_for_a_span(start, from, None);
            if each.map(|each| times.after(start, each)).transpose()?.is_some_and(|it| it != until) {
                return Err(Diagnostic::error("this row's span is not as long as --each says").into());
            }
            Ok((from, until, times.ends_with_the_last(end, from, until)))
        }
        (Some(start), None, Some(each)) => {
            let (from, until) = (times.read(start)?, times.after(start, each)?);
            times.look_for_a_span(start, from, Some(until));
            Ok((from, until, false))
        }
        (None, Some(end), Some(each)) => {
            let (from, until) = (times.after(end, -each)?, times.read(end)?);
            times.look_for_a_span(end, until, None);
            Ok((from, until, times.ends_with_the_last(end, from, until)))
        }
        _ => Err(lacks("until", relation)),
    }
}

/// A row that ends as in 12:29 or 12:29:59, where the next begins at 12:30, or at 12:30 where that begins at 12:31 or 12:30:01,
/// with the gap. There is none if any two rows meet,
/// since then the file's author knows what `until` means. But even such authors end a day at 23:59.
fn ends_just_short(lines: &[Line]) -> Option<(u64, i64)> {
    let is_a_minute_or_a_day = |gap: i64| (1..=60).contains(&gap) || (23 * 3_600..=25 * 3_600).contains(&gap);
    let is_short = |[one, next]: &&[Line; 2]| one.ends_with_the_last && is_a_minute_or_a_day(next.from - one.until);
    if let Some([one, next]) = lines.array_windows().find(is_short) {
        return Some((one.number, next.from - one.until));
    }
    let gaps = || lines.array_windows().map(|[one, next]| (one.number, next.from - one.until, [one.until, next.from]));
    let is_off_by_one = |gap, edge: i64| gap == 1 && edge % 60 == 0 || gap == 60 && edge % 300 == 0;
    let (line, gap, _) = gaps().find(|&(_, gap, edges)| edges.into_iter().any(|edge| is_off_by_one(gap, edge)))?;
    gaps().all(|(_, gap, _)| gap > 0).then_some((line, gap))
}

/// The `csv` crate accepts any quoting, and a stream cannot be read again to check it.
fn has_swallowed_a_row(cell: &str, separator: u8, width: usize) -> bool {
    cell.split(['\r', '\n']).skip(1).any(|line| line.split(char::from(separator)).count() >= width)
}
