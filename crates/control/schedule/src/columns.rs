//! Which column of a schedule's file has what, and whether one that is not read would change the meaning of a row.

use csv::StringRecord;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Span};
use poletop_language::conventions::{
    IF_A_REMARK, Qualifier, are_alike, is_a_label, is_a_remark, plain, rank_as_a_bound, words,
};
use poletop_language::{Diagnostic, Program, Relation};

use crate::times::{Times, is_a_time_of_day, zone_named};
use crate::{Declared, Options};

const FROM: &[&str] = &["from", "start", "begin"];
const UNTIL: &[&str] = &["until", "end", "to"];
/// Names for a row's start, or for its whole span, if no column has a plainer one.
const WHEN: &[&str] = &["time", "timestamp", "datetime", "mtu", "date", "interval", "period"];
/// Parts of the names of columns whose numbers count through a day.
const WITHIN_A_DAY: &[&str] =
    &["hour", "hr", "he", "hh", "minute", "min", "period", "interval", "slot", "position", "sp"];
/// Parts of the names of columns whose times are not those of their rows.
const ASIDE: &[&str] = &["issue", "creat", "updat", "modif", "publish", "sent", "receiv", "generat", "run"];
const DAY_S: i64 = 86_400;

type Checked<T> = Result<T, Box<Diagnostic>>;

pub struct Layout {
    pub width: usize,
    pub device: usize,
    pub from: Option<usize>,
    pub until: Option<usize>,
    pub values: Vec<usize>,
    /// That of times with no offset. A header such as `Start (UTC)` may give it.
    pub zone: Option<TimeZone>,
    unread: Vec<Unread>,
}

/// What the name of a column of times says of them.
enum Said {
    Nothing,
    Zone(TimeZone),
    Local,
    /// Anything else in brackets, as in `Time (Hour Ending)`.
    Unknown,
}

struct Unread {
    at: usize,
    name: String,
    topic: Topic,
    /// Its name does not show it to be the start again, or a time in another zone.
    may_be_the_end: bool,
}

/// What a column that is not read seems to be about, by its name.
#[derive(Clone, Copy)]
enum Topic {
    Qualifier(Qualifier),
    Zone,
    Length,
    Days,
    /// A row's start, or else its end, or a part of that.
    Time {
        is_the_end: bool,
    },
    /// When the row was made, sent or the like.
    Aside,
    /// Whose or what it is.
    Label,
    Unknown,
}

/// Cells that would be a row's time of day, if its dates turn out to have none. The first is of starts, and the second of ends.
#[derive(Default)]
pub struct Strays {
    first: [Option<(u64, Box<Diagnostic>)>; 2],
    has_a_time_of_day: [bool; 2],
}

impl Layout {
    pub fn of(header: &StringRecord, declared: Declared, options: &Options) -> Checked<Layout> {
        let own = Vec::from_iter(declared.relation.columns.iter().map(|column| column.name.as_str()));
        let mut values = Vec::new();
        for name in &own {
            let mut alike = (0..header.len()).filter(|&at| are_alike(&header[at], name));
            values.push(alike.next().ok_or_else(|| lacks(name, declared.relation))?);
            if alike.next().is_some() {
                return Err(two_columns(name));
            }
        }
        let names = Vec::from_iter(header.iter().map(without_zone));
        let is_ignored = |&at: &usize| options.ignored.iter().any(|name| are_alike(name, &header[at]));
        if let Some(&at) = values.iter().find(|at| is_ignored(at)) {
            return Err(
                Diagnostic::error(format!("the column `{}` is needed, so it cannot be ignored", &header[at])).into()
            );
        }
        let best = |rank: &dyn Fn(&str) -> Option<(usize, usize)>| {
            let free = (0..header.len()).filter(|at| !values.contains(at) && !is_ignored(at));
            let best = free.filter_map(|at| Some((rank(&names[at].0)?, at))).min().map(|(_, at)| at);
            match best.filter(|&at| header.iter().filter(|name| are_alike(name, &header[at])).count() > 1) {
                Some(at) => Err(two_columns(&header[at])),
                None => Ok(best),
            }
        };
        let until = best(&|name| rank_as_a_bound(name, UNTIL))?;
        let when = || best(&|name| Some((0, WHEN.iter().position(|it| are_alike(it, name))?)));
        let from = best(&|name| rank_as_a_bound(name, FROM))?.map_or_else(when, |from| Ok(Some(from)))?;
        match (from, until, options.each) {
            (None, None, _) | (None, _, None) => return Err(lacks("from", declared.relation)),
            (Some(_), Some(column), Some(_)) => {
                let both = format!("both the column `{}` and --each say when a row ends", &header[column]);
                return Err(Diagnostic::error(both).into());
            }
            _ => {}
        }
        let zone =
            zone_of(&Vec::from_iter(from.into_iter().chain(until).map(|at| (&header[at], &names[at].1))), options)?;
        let is_read = |at: &usize| [from, until].contains(&Some(*at)) || values.contains(at);
        if let Some(name) = options.ignored.iter().find(|name| !header.iter().any(|it| are_alike(it, name))) {
            return Err(Diagnostic::error(format!("--ignore names `{name}`, and there is no such column")).into());
        }
        let unread = |at: usize| {
            let (name, said) = &names[at];
            let may_be_the_end = matches!(said, Said::Nothing)
                && rank_as_a_bound(name, FROM).is_none()
                && !words(name).contains(&"local".into());
            Some(Unread {
                at,
                name: header[at].trim().into(),
                topic: topic_of(&header[at], declared.program)?,
                may_be_the_end,
            })
        };
        let unread = (0..header.len()).filter(|at| !is_read(at) && !is_ignored(at)).filter_map(unread).collect();
        Ok(Layout { width: header.len(), device: values.remove(0), from, until, values, zone, unread })
    }

    /// Whoever saves the file is told of each column that is passed over for what it seems to be.
    pub fn warning(&self, file: &str) -> String {
        let names =
            Vec::from_iter(self.unread.iter().filter(|it| !it.name.is_empty()).map(|it| format!("`{}`", it.name)));
        match names.is_empty() {
            true => String::new(),
            false => format!("warning: these columns of {file} are ignored: {}\n", names.join(", ")),
        }
    }

    /// Refuses a row that a column which is not read gives another meaning than this span.
    pub fn check_the_unread(
        &self,
        record: &StringRecord,
        relation: &Relation,
        times: &mut Times,
        [from, until]: [i64; 2],
    ) -> Checked<()> {
        for column in &self.unread {
            let cell = record[column.at].trim();
            let verdict = match column.topic {
                _ if cell.is_empty() => None,
                Topic::Qualifier(qualifier) => qualifier.verdict(cell, relation),
                Topic::Zone => {
                    let written = &record[self.from.or(self.until).unwrap_or_default()];
                    times
                        .is_at_odds_with(cell, &column.name, written, from)
                        .then_some("that its times are in another zone")
                }
                Topic::Length if self.until.is_none() => {
                    is_another_length(cell, until - from).then_some("that it has another length")
                }
                Topic::Days => (until - from > DAY_S + 3_600).then_some("that it holds only on some days"),
                Topic::Time { .. } if self.until.is_none() && column.may_be_the_end && cell.contains(':') => {
                    // Beside dates with no time of day, it is rather the start.
                    let has_a_time = self.from.is_some_and(|at| !Times::is_midnight(&record[at]));
                    let is_another_end = has_a_time && times.peek(cell).is_some_and(|at| from < at && at != until);
                    is_another_end.then_some("that it ends at another time")
                }
                Topic::Length | Topic::Time { .. } | Topic::Aside | Topic::Label | Topic::Unknown => None,
            };
            let is_understood = match column.topic {
                Topic::Qualifier(qualifier) => qualifier.understands(cell),
                Topic::Unknown => false,
                // `hourly_mode` and `generation` only look like the names of times.
                Topic::Time { .. } | Topic::Length => cell.contains(|it: char| it.is_ascii_digit()),
                Topic::Aside => is_a_time_of_day(cell) || times.peek(cell).is_some(),
                Topic::Zone | Topic::Days | Topic::Label => true,
            };
            let meaning = match verdict {
                Some(verdict) => format!("seems to say {verdict}"),
                None if is_understood || cell.is_empty() => continue,
                None => "may change what its row means".into(),
            };
            return Err(column.refusal(cell, &meaning, IF_A_REMARK));
        }
        Ok(())
    }

    /// Notes the row's cells that may be the rest of its times.
    pub fn look_for_strays(
        &self,
        record: &StringRecord,
        line: u64,
        times: &mut Times,
        [from, until]: [i64; 2],
        strays: &mut Strays,
    ) {
        for column in &self.unread {
            let Topic::Time { is_the_end } = column.topic else { continue };
            let is_the_end = is_the_end && self.until.is_some();
            let side = usize::from(is_the_end);
            let written = if is_the_end { self.until } else { self.from.or(self.until) };
            strays.has_a_time_of_day[side] |= !written.is_some_and(|at| Times::is_midnight(&record[at]));
            if strays.has_a_time_of_day[side] || strays.first[side].is_some() {
                continue;
            }
            let (cell, bound) = (record[column.at].trim(), [from, until][side]);
            let is_a_count = has_only_small_numbers(cell) && times.peek(cell).is_none();
            let is_later_that_day = |at| (bound + 1..bound + DAY_S).contains(&at) && at != until;
            if is_a_time_of_day(cell) || is_a_count || times.peek(cell).is_some_and(is_later_that_day) {
                let help = "write a date and its time of day in one cell, as in 2027-01-09 14:05. If this is only a remark, call it `note`";
                strays.first[side] = Some((line, column.refusal(cell, "the dates have no time of day", help)));
            }
        }
    }
}

impl Unread {
    fn refusal(&self, cell: &str, why: &str, help: &str) -> Box<Diagnostic> {
        let title = format!("`{cell}` in the column `{}` would be ignored, and {why}", self.name);
        Diagnostic::error(title).help(format!("{help}, or give --ignore {:?}", self.name)).into()
    }
}

impl Strays {
    pub fn finish(self) -> Result<(), (u64, Box<Diagnostic>)> {
        let mut sides = self.first.into_iter().zip(self.has_a_time_of_day);
        sides.find_map(|(stray, is_harmless)| stray.filter(|_| !is_harmless)).map_or(Ok(()), Err)
    }
}

pub fn lacks(name: &str, relation: &Relation) -> Box<Diagnostic> {
    let own = Vec::from_iter(relation.columns.iter().map(|column| column.name.as_str()));
    let expected = format!("begin the file with `{},from,until,{}`", own[0], own[1..].join(","));
    let each = if name == "until" { ", or say how long each row lasts, as in --each 5m" } else { "" };
    Diagnostic::error(format!("there is no column `{name}`")).help(expected + each).into()
}

fn two_columns(name: &str) -> Box<Diagnostic> {
    Diagnostic::error(format!("two columns are called `{name}`")).into()
}

/// A name such as `Start (UTC)` or `start_utc`, apart from what it says of its times, and what that is.
fn without_zone(name: &str) -> (String, Said) {
    if let Some((name, rest)) = name.split_once(['(', '[']) {
        let rest = rest.trim_end().trim_end_matches([')', ']']);
        let is_local = ["local", "local time"].iter().any(|it| are_alike(it, rest));
        let otherwise = if is_local { Said::Local } else { Said::Unknown };
        return (plain(name), zone_named(rest).map_or(otherwise, Said::Zone));
    }
    let name = plain(name);
    let in_utc = name.strip_suffix("utc").or(name.strip_suffix("gmt")).or(name.strip_prefix("utc"));
    match (in_utc, name.strip_suffix("local")) {
        (Some(rest), _) => (rest.into(), Said::Zone(TimeZone::UTC)),
        (_, Some(rest)) => (rest.into(), Said::Local),
        _ => (name, Said::Nothing),
    }
}

/// `columns` are those of the times, each with what its name says of them.
fn zone_of(columns: &[(&str, &Said)], options: &Options) -> Checked<Option<TimeZone>> {
    let mut zone = options.zone.clone();
    for &(name, said) in columns {
        let own = match said {
            Said::Zone(own) => own,
            Said::Unknown => {
                let title = format!("what the column `{}` has in brackets is not understood", name.trim());
                let help = "call it `from` if its times begin their rows, or `until` if they end them, and give their zone with --zone";
                return Err(Diagnostic::error(title).help(help).into());
            }
            Said::Local
                if columns.iter().any(|(_, other)| matches!(other, Said::Zone(_))) && options.zone.is_none() =>
            {
                let title = format!("the column `{}` may be in another zone than the other times", name.trim());
                return Err(Diagnostic::error(title)
                    .help("write both in one zone, and name it in both or with --zone")
                    .into());
            }
            Said::Local | Said::Nothing => continue,
        };
        let seasons = ["2030-01-15T00:00Z", "2030-07-15T00:00Z"].map(|time| time.parse().expect("it is a time"));
        let known = zone.get_or_insert(own.clone());
        if seasons.into_iter().any(|time| known.to_offset(time) != own.to_offset(time)) {
            let error = Diagnostic::error(format!(
                "the column `{}` is in another zone than --zone or the other times",
                name.trim()
            ));
            return Err(error.help("leave --zone out, or rename the column").into());
        }
    }
    Ok(zone)
}

/// `None` for a remark.
fn topic_of(name: &str, program: &Program) -> Option<Topic> {
    let (whole, words) = (name, words(name));
    let (name, words) = (words.join(" "), Vec::from_iter(words.iter().map(|word| word.trim_end_matches('s'))));
    let has = |any: &[&str]| words.iter().any(|word| any.contains(word));
    let has_part = |any: &[&str]| any.iter().any(|part| name.contains(part));
    let is_the_end = has(UNTIL) || has(&["ending"]);
    Some(match Qualifier::named(whole).filter(|&it| it != Qualifier::Bound) {
        Some(qualifier) => Topic::Qualifier(qualifier),
        None if is_a_remark(whole) => return None,
        None if words.last() == Some(&"by") => Topic::Label,
        None if has_part(ASIDE) && !has(WITHIN_A_DAY) => Topic::Aside,
        None if has(&["tz", "timezone", "zone", "offset"]) => Topic::Zone,
        None if has(&["duration", "length", "resolution"]) => Topic::Length,
        None if has(&["weekday", "week", "dow", "daytype", "repeat", "recurrence", "season"]) || name == "days" => {
            Topic::Days
        }
        None if is_the_end || has(FROM) || has(WITHIN_A_DAY) || has_part(&["hour", "time"]) => {
            Topic::Time { is_the_end }
        }
        None if is_a_label(whole, program) => Topic::Label,
        None => Topic::Unknown,
    })
}

/// Whether the cell is a length, and is not so many seconds in any unit.
fn is_another_length(cell: &str, seconds: i64) -> bool {
    if let Ok(count) = cell.parse::<f64>() {
        return [1, 60, 3_600, DAY_S].iter().all(|&unit| (count * unit as f64 - seconds as f64).abs() > 0.5);
    }
    let length = [cell.to_owned(), format!("{cell}:00")].iter().find_map(|it| it.parse::<Span>().ok());
    length.and_then(|it| SignedDuration::try_from(it).ok()).is_some_and(|it| it.as_secs() != seconds)
}

/// As `14`, `13-14`, `13h30` and `Q53` have.
fn has_only_small_numbers(cell: &str) -> bool {
    let numbers = cell.split(|it: char| !it.is_ascii_digit()).filter(|digits| !digits.is_empty());
    numbers.map(|digits| digits.parse().unwrap_or(u32::MAX)).max().is_some_and(|most| (1..=2_400).contains(&most))
}
