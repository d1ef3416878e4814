//! Times as people and spreadsheets write them. Nothing is guessed: a time that could mean two moments is refused.

use std::collections::BTreeSet;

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
    /// The first that can, with its offset, and whether any looks like a span and has an offset that nothing bears out.
    first_span: Option<(String, i32, bool)>,
    /// Each of them as a time, with its offset in seconds.
    offsets: BTreeSet<(Timestamp, i32)>,
}

type Reading<T> = Result<T, Box<Diagnostic>>;

impl Times {
    pub fn new(zone: Option<TimeZone>, dates: Option<Dates>) -> Times {
        Times {
            zone,
            dates,
            shown: None,
            cache: FxHashMap::default(),
            has_a_plain_time: false,
            first_span: None,
            offsets: BTreeSet::new(),
        }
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

    /// The same for a cell that may well be no time, and teaches nothing of the others.
    pub fn peek(&mut self, cell: &str) -> Option<i64> {
        let shown = self.shown;
        let time = self.moment(cell).ok();
        self.shown = shown;
        time.map(Timestamp::as_second)
    }

    /// Whether it is a date alone, or has the time that a spreadsheet gives such a date.
    pub fn is_midnight(cell: &str) -> bool {
        unix_time(cell.trim()).is_none()
            && at(Date::ZERO, split(cell.trim()).1).is_some_and(|it| it.time() == Time::midnight())
    }

    /// Whether `zone`, from the `column` beside a time that was `written` with no offset, is not the one that it was read in.
    pub fn is_at_odds_with(&self, zone: &str, column: &str, written: &str, time: i64) -> bool {
        let written = split_span(written).map_or(written, |[start, _]| start).trim();
        let Some((used, time)) = self.zone.as_ref().zip(Timestamp::from_second(time).ok()) else { return false };
        let used = used.to_offset_info(time);
        if !split(written).2.is_empty()
            || unix_time(written).is_some()
            || used.abbreviation().eq_ignore_ascii_case(zone)
        {
            return false;
        }
        // A column that is only called `zone` may be of the network's zones.
        let is_surely_of_time = !column.eq_ignore_ascii_case("zone");
        let seconds = f64::from(used.offset().seconds());
        match (zone.parse::<f64>(), zone_named(zone)) {
            (_, Some(zone)) if zone.to_offset(time) == used.offset() => false,
            (Ok(count), _) => is_surely_of_time && [1.0, 60.0, 3_600.0].iter().all(|unit| count * unit != seconds),
            (_, Some(_)) => true,
            _ => is_surely_of_time && !zone.eq_ignore_ascii_case("local"),
        }
    }

    /// Notes whether a row's start could be its whole span, as `06:00-06:30` could. `until` is its end, if --each gave that.
    pub fn look_for_a_span(&mut self, cell: &str, from: i64, until: Option<i64>) {
        if self.has_a_plain_time {
            return;
        }
        let (cell, (_, time_of_day, offset)) = (cell.trim(), split(cell.trim()));
        let start = at(Date::ZERO, time_of_day).filter(|_| time_of_day.len() <= "00:00".len());
        let start_s = start.map(|it| it.time().duration_since(Time::midnight()).as_secs());
        let span = start_s.zip(seconds_west(cell)).filter(|&(start_s, end_s)| end_s == 0 || start_s < end_s.into());
        let Some(((start_s, end_s), time)) = span.zip(Timestamp::from_second(from).ok()) else {
            self.has_a_plain_time = true;
            return;
        };
        // Neither ISO 8601 nor a space on one side only of the dash is how people write spans.
        let is_written_as_one = !cell.contains('T') && cell.ends_with(&format!("{time_of_day}{offset}"));
        let is_as_long =
            until.is_some_and(|until| until - from < 86_400 && (start_s + until - from) % 86_400 == i64::from(end_s));
        let (_, first_s, is_odd) = self.first_span.get_or_insert_with(|| (cell.to_owned(), end_s, false));
        let is_the_zones = match &self.zone {
            Some(zone) => -zone.to_offset(time).seconds() == end_s,
            None => *first_s == end_s && !is_written_as_one,
        };
        *is_odd |= !is_the_zones && (is_written_as_one || is_as_long);
        if self.offsets.len() < MOST_CACHED {
            self.offsets.insert((time, -end_s));
        }
    }

    /// Refuses a file in which every start could be a span, unless their offsets make sense and are those of one real zone.
    pub fn finish(&self) -> Reading<()> {
        let Some((cell, first_s, is_odd)) = self.first_span.as_ref().filter(|_| !self.has_a_plain_time) else {
            return Ok(());
        };
        let fits = |zone: TimeZone| self.offsets.iter().all(|&(time, offset)| zone.to_offset(time).seconds() == offset);
        let real = jiff::tz::db().available().filter_map(|name| TimeZone::get(name.as_str()).ok());
        let is_fixed = self.offsets.iter().all(|&(_, offset)| offset == -first_s);
        if !is_odd && (is_fixed || self.zone.clone().into_iter().chain(real).any(fits)) {
            Ok(())
        } else {
            Err(like_a_span(cell).into())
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
        Ok(until.map_or(Row::LATEST, |until| until.as_second().clamp(0, Row::LATEST)))
    }

    fn moment(&mut self, cell: &str) -> Reading<Timestamp> {
        if let Some(time) = cell.parse().ok().or_else(|| unix_time(cell)) {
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
                if offset.starts_with(['-', '–']) && offset.contains(':') {
                    return like_a_span(cell);
                }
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

/// Other than midnight, as `14:05` or `2 PM`. It may begin a span.
pub fn is_a_time_of_day(cell: &str) -> bool {
    let (date, time_of_day, _) = split(cell.trim());
    let hour =
        ["am", "pm"].into_iter().find_map(|half| cell.to_lowercase().strip_suffix(half)?.trim().parse::<u8>().ok());
    let time = at(Date::ZERO, time_of_day).filter(|_| date.is_empty());
    hour.is_some() || time.is_some_and(|it| it.time() != Time::midnight())
}

/// Both ends of a span that has a date at each, as in `09.01.2027 14:00 - 09.01.2027 15:00` or ISO 8601's.
pub fn split_span(cell: &str) -> Option<[&str; 2]> {
    let has_a_date = |end: &&str| end.contains(':') && split(end.trim()).0.len() >= "1/9/27".len();
    let ends =
        |between: &str| cell.split_once(between).map(<[&str; 2]>::from).filter(|ends| ends.iter().all(has_a_date));
    // Most cells are too short to need a look.
    [" - ", " – ", "/"].into_iter().take_while(|_| cell.len() >= 2 * "1/9/27 14:00".len()).find_map(ends)
}

/// Seconds or milliseconds since 1970. Ten digits that could also be a date and an hour, as in 2027010914, are neither.
fn unix_time(cell: &str) -> Option<Timestamp> {
    let digits = Some(cell.strip_suffix(".0").unwrap_or(cell)).filter(|it| it.bytes().all(|it| it.is_ascii_digit()))?;
    let is_a_date =
        || digits.starts_with("20") && Date::strptime("%Y%m%d", &digits[..8]).is_ok() && &digits[8..] <= "24";
    match digits.len() {
        10 if !is_a_date() => Timestamp::from_second(digits.parse().ok()?).ok(),
        13 => Timestamp::from_millisecond(digits.parse().ok()?).ok(),
        _ => None,
    }
}

/// The zone of a name that can mean only one, such as `UTC`, `+01:00`, `CET/CEST` or `America/Chicago`.
pub fn zone_named(name: &str) -> Option<TimeZone> {
    let rule = match name.trim() {
        "WET/WEST" => "WET0WEST,M3.5.0/1,M10.5.0",
        "CET/CEST" => "CET-1CEST,M3.5.0,M10.5.0/3",
        "EET/EEST" => "EET-2EEST,M3.5.0/3,M10.5.0/4",
        name if name.contains('/') => return TimeZone::get(name).ok(),
        name => return offset_zone(&name.to_uppercase()),
    };
    TimeZone::posix(rule).ok()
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
    // ENTSO-E marks the hour that comes twice so.
    match offset {
        "Z" | "UTC" | "GMT" | "(UTC)" | "(WET)" => return Some(TimeZone::UTC),
        "(CET)" | "(WEST)" => return offset_zone("+01"),
        "(CEST)" | "(EET)" => return offset_zone("+02"),
        "(EEST)" => return offset_zone("+03"),
        _ => {}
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
