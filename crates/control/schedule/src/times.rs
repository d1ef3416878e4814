//! Times as people and spreadsheets write them. Nothing is guessed: a time that could mean two moments is refused.

use jiff::civil::{Date, DateTime, Time};
use jiff::tz::{AmbiguousOffset, TimeZone};
use jiff::{SignedDuration, Span, Timestamp};
use poletop_language::Diagnostic;
use poletop_plan::schedule::Row;
use rustc_hash::FxHashMap;

/// The first that fits is taken, so a year of two digits is tried before one of four.
const PLAIN_DATES: [&str; 8] =
    ["%d-%b-%y", "%d-%b-%Y", "%d %b %Y", "%d %B %Y", "%b %d, %Y", "%B %d, %Y", "%b %d %Y", "%B %d %Y"];
const YEAR_FIRST: [&str; 3] = ["%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d"];
const DAY_FIRST: [&str; 4] = ["%d/%m/%y", "%d/%m/%Y", "%d-%m-%y", "%d-%m-%Y"];
const MONTH_FIRST: [&str; 4] = ["%m/%d/%y", "%m/%d/%Y", "%m-%d-%y", "%m-%d-%Y"];
/// With dots, the day comes first unless the operator says otherwise.
const DOTTED: [&str; 2] = ["%d.%m.%y", "%d.%m.%Y"];
const DOTTED_MONTH_FIRST: [&str; 2] = ["%m.%d.%y", "%m.%d.%Y"];
const TIMES_OF_DAY: [&str; 4] = ["%H:%M", "%H:%M:%S%.f", "%I:%M %p", "%I:%M:%S %p"];
/// In seconds: the only offsets west of UTC that are not whole hours.
const HALF_HOURS_WEST: [i32; 3] = [9_000, 12_600, 34_200];
const SECOND: SignedDuration = SignedDuration::from_secs(1);
/// Most files have the same few times for every device.
const MOST_CACHED: usize = 100_000;

/// Which comes first in a date such as 1/9/2027.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dates {
    DayFirst,
    MonthFirst,
}

pub struct Times {
    zone: Option<TimeZone>,
    dates: Option<Dates>,
    /// The order that an earlier date could only have been in.
    shown: Option<Dates>,
    cache: FxHashMap<Box<str>, i64>,
    /// Whether any row's start cannot be its whole span.
    has_a_plain_time: bool,
    /// The first that can, with its offset, and whether any such offset is not the zone's, or with no zone the first's.
    first_span: Option<(String, i32, bool)>,
}

type Reading<T> = Result<T, Box<Diagnostic>>;

impl Times {
    pub fn new(zone: Option<TimeZone>, dates: Option<Dates>) -> Times {
        Times { zone, dates, shown: None, cache: FxHashMap::default(), has_a_plain_time: false, first_span: None }
    }

    /// In seconds since 1970.
    pub fn read(&mut self, cell: &str) -> Reading<i64> {
        if let Some(&known) = self.cache.get(cell) {
            return Ok(known);
        }
        let time = self.moment(cell.trim())?;
        if time.subsec_nanosecond() != 0 || !(0..Row::LATEST).contains(&time.as_second()) {
            return Err(
                Diagnostic::error(format!("`{cell}` is not a whole second between the years 1970 and 9000")).into()
            );
        }
        if seconds_west(cell).is_some_and(|it| it > 12 * 3_600 || it % 3_600 != 0 && !HALF_HOURS_WEST.contains(&it)) {
            return Err(like_a_span(cell).into());
        }
        if self.cache.len() < MOST_CACHED {
            self.cache.insert(cell.into(), time.as_second());
        }
        Ok(time.as_second())
    }

    /// Notes whether a row's start could be its whole span, as `06:00-06:30` could for one of half an hour.
    fn look_for_a_span(&mut self, cell: &str, from: Timestamp, until: i64) {
        let start = at(Date::ZERO, split(cell).1).filter(|_| split(cell).1.len() <= "00:00".len());
        let start_s = start.map(|it| it.time().duration_since(Time::midnight()).as_secs());
        let ends_then =
            |end_s: &i32| start_s.is_some_and(|it| (it + until - from.as_second()) % 86_400 == i64::from(*end_s));
        let Some(end_s) = seconds_west(cell).filter(ends_then) else {
            self.has_a_plain_time = true;
            return;
        };
        let (_, first_s, is_odd) = self.first_span.get_or_insert_with(|| (cell.to_owned(), end_s, false));
        *is_odd |= self.zone.as_ref().map_or(*first_s, |zone| -zone.to_offset(from).seconds()) != end_s;
    }

    /// Refuses a file in which every start could be a span, unless their offsets make sense.
    pub fn finish(&self) -> Reading<()> {
        match &self.first_span {
            Some((cell, _, true)) if !self.has_a_plain_time => Err(like_a_span(cell).into()),
            _ => Ok(()),
        }
    }

    /// Whether a row ends with the last minute of a day, or a long one with the last date of a month.
    pub fn ends_with_the_last(&self, cell: &str, from: i64, until: i64) -> bool {
        if cell.contains(':') {
            let is_the_last = |it: DateTime| (it.hour(), it.minute()) == (23, 59);
            return cell.contains(":59") && at(Date::ZERO, split(cell.trim()).1).is_some_and(is_the_last);
        }
        let local = self.zone.as_ref().zip(Timestamp::from_second(until).ok()).map(|(zone, it)| zone.to_datetime(it));
        until - from > 7 * 86_400 && local.is_some_and(|it| it.date() == it.date().last_of_month())
    }

    /// The end of a row that begins then. Days are those of the zone in its brackets, or else of the file's, unless the cell has an offset that is not the zone's.
    pub fn after(&mut self, cell: &str, span: Span) -> Reading<i64> {
        let from = Timestamp::from_second(self.read(cell)?).map_err(|_| not_a_time(cell))?;
        let mut until = from.checked_add(span);
        if until.is_err() {
            let (plain, notes) = cell.trim().split_once('[').unwrap_or((cell.trim(), ""));
            let own = offset_zone(split(plain).2);
            let named = zone_in_brackets(notes, cell)?;
            // Before brackets, `Z` says nothing of the local offset.
            let own = own.filter(|_| named.is_none() || !plain.ends_with('Z'));
            let agrees = |zone: &TimeZone| own.as_ref().is_none_or(|own| own.to_offset(from) == zone.to_offset(from));
            let zone = named.or(self.zone.clone()).filter(agrees).or(own).unwrap_or(TimeZone::UTC);
            until = from.to_zoned_datetime(zone).checked_add(span).map(|until| until.timestamp());
        }
        let until = until.map_or(Row::LATEST, |until| until.as_second().min(Row::LATEST));
        if !self.has_a_plain_time {
            self.look_for_a_span(cell.trim(), from, until);
        }
        Ok(until)
    }

    fn moment(&mut self, cell: &str) -> Reading<Timestamp> {
        if let Ok(time) = cell.parse::<Timestamp>() {
            return Ok(time);
        }
        let (date, time_of_day, offset) = split(cell);
        let local = at(self.date(date, cell)?, time_of_day).ok_or_else(|| not_a_time(cell))?;
        let zone = match offset {
            "" => self.zone.clone().ok_or_else(|| {
                Diagnostic::error(format!("`{cell}` does not say which time zone it is in"))
                    .help("say so, as in --zone America/Chicago, --zone UTC or --zone local, or write each offset, as in 14:05-06:00")
            })?,
            _ => offset_zone(offset).ok_or_else(|| {
                Diagnostic::error(format!("in `{cell}`, `{offset}` is not an offset from UTC"))
                    .help("an abbreviation can mean several zones. Write the offset, as in -06:00, or leave it out and give --zone")
            })?,
        };
        let in_zone = zone.to_ambiguous_timestamp(local);
        match in_zone.offset() {
            AmbiguousOffset::Unambiguous { .. } => Ok(in_zone.unambiguous().map_err(|_| not_a_time(cell))?),
            // The time at which the clocks go forward is one moment, though they never show it.
            AmbiguousOffset::Gap { .. }
                if !zone.to_ambiguous_timestamp(local.saturating_sub(SECOND)).is_ambiguous() =>
            {
                Ok(in_zone.later().map_err(|_| not_a_time(cell))?)
            }
            AmbiguousOffset::Gap { .. } => {
                Err(Diagnostic::error(format!("there is no `{cell}`, since the clocks go forward then"))
                    .help("leave that hour out, and end the row before it at the time that the clocks then show")
                    .into())
            }
            AmbiguousOffset::Fold { before, after } => {
                Err(Diagnostic::error(format!("`{cell}` comes twice, since the clocks go back then"))
                    .help(format!("write its offset after it: {before} for the first, and {after} for the second"))
                    .into())
            }
        }
    }

    fn date(&mut self, date: &str, cell: &str) -> Reading<Date> {
        let by = |forms: &[&str]| forms.iter().find_map(|form| Date::strptime(form, date).ok());
        let begins_with_its_year = date.bytes().take_while(u8::is_ascii_digit).count() == 4;
        let dotted = if self.dates == Some(Dates::MonthFirst) { DOTTED_MONTH_FIRST } else { DOTTED };
        if let Some(date) =
            if begins_with_its_year { by(&YEAR_FIRST) } else { by(&dotted).or_else(|| by(&PLAIN_DATES)) }
        {
            return Ok(date);
        }
        match (self.dates, by(&DAY_FIRST), by(&MONTH_FIRST)) {
            (None, Some(one), Some(other)) if one != other => {
                let [one, other] = [one, other].map(|date| date.strftime("%-d %B").to_string());
                let error = Diagnostic::error(format!("`{date}` could be {one} or {other}"));
                Err(error.help("say which with --dates day-first or --dates month-first").into())
            }
            (None, by_day @ Some(date), None) | (None, by_day @ None, Some(date)) => {
                let order = if by_day.is_some() { Dates::DayFirst } else { Dates::MonthFirst };
                let mixed = || {
                    Diagnostic::error(format!(
                        "`{cell}` has its day and its month the other way round from an earlier date"
                    ))
                };
                if *self.shown.get_or_insert(order) == order { Ok(date) } else { Err(mixed().into()) }
            }
            (None | Some(Dates::DayFirst), Some(date), _) | (Some(Dates::MonthFirst), _, Some(date)) => Ok(date),
            _ => Err(not_a_time(cell).into()),
        }
    }
}

pub fn is_a_time_of_day(cell: &str) -> bool {
    let (date, time_of_day, _) = split(cell.trim());
    date.is_empty() && !time_of_day.is_empty() && at(Date::ZERO, time_of_day).is_some()
}

/// The date, the time of day and the offset. The last two may be empty.
fn split(cell: &str) -> (&str, &str, &str) {
    let Some(colon) = cell.find(':') else { return (cell, "", "") };
    let (date, rest) = cell.split_at(cell[..colon].trim_end_matches(|it: char| it.is_ascii_digit()).len());
    let after_digits = rest.trim_start_matches(|it: char| it.is_ascii_digit() || ":.".contains(it)).trim_start();
    let is_a_half = |it: &(&str, &str)| ["am", "pm"].iter().any(|half| it.0.eq_ignore_ascii_case(half));
    let offset = after_digits.split_at_checked(2).filter(is_a_half).map_or(after_digits, |(_, offset)| offset);
    (date.trim_end().trim_end_matches(['T', ',']), rest[..rest.len() - offset.len()].trim(), offset.trim())
}

fn at(date: Date, time_of_day: &str) -> Option<DateTime> {
    match time_of_day {
        "" => Some(date.to_datetime(Time::midnight())),
        "24:00" | "24:00:00" => at(date.tomorrow().ok()?, ""),
        _ => {
            // Some systems put a narrow space before PM.
            let spaced = time_of_day.replace(char::is_whitespace, " ");
            Some(date.to_datetime(TIMES_OF_DAY.iter().find_map(|form| Time::strptime(form, &spaced).ok())?))
        }
    }
}

/// `notes` is what follows the cell's first bracket, as in `America/Chicago]`.
fn zone_in_brackets(notes: &str, cell: &str) -> Reading<Option<TimeZone>> {
    let name = notes.split_once(']').map(|(name, _)| name.trim_start_matches('!')).filter(|name| !name.contains('='));
    let unknown = || Box::new(Diagnostic::error(format!("this system does not know the time zone of `{cell}`")));
    name.map(|name| offset_zone(name).or(TimeZone::get(name).ok()).ok_or_else(unknown)).transpose()
}

fn offset_zone(offset: &str) -> Option<TimeZone> {
    if ["Z", "UTC", "GMT"].contains(&offset) {
        return Some(TimeZone::UTC);
    }
    let offset = offset.trim_start_matches("UTC").trim_start_matches("GMT");
    let by = |form| jiff::fmt::strtime::parse(form, offset).ok()?.offset();
    ["%:z", "%z", "%:::z"].into_iter().find_map(by).map(TimeZone::fixed)
}

/// Of an offset that could also be the end of a span, as in `12:00-12:30`.
fn seconds_west(cell: &str) -> Option<i32> {
    let offset = Some(split(cell.trim()).2).filter(|it| it.starts_with('-') && it.contains(':'))?;
    Some(-offset_zone(offset)?.to_offset(Timestamp::UNIX_EPOCH).seconds())
}

fn like_a_span(cell: &str) -> Diagnostic {
    Diagnostic::error(format!("`{cell}` may be a span of time, and not a time with its offset from UTC"))
        .help("write only its start, and give --each or a column `until`. Before an offset, write the seconds too")
}

fn not_a_time(cell: &str) -> Diagnostic {
    Diagnostic::error(format!("`{cell}` is not a date and a time")).help("write it as in 2027-01-09 14:05")
}
