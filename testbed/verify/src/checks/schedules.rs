//! A gateway offers the row that the saves of a schedule give for the present second, and no other. A save is in force within 5 s
//! wherever it can reach, and a gateway that starts has every earlier save before it writes a computed value.
//!
//! A case is a spell in which a gateway offered one row for one device, or none. The files are read here with none of the keepers' code.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use poletop_language::{Number, Sheet};
use poletop_record::{Answer, Operation, Record, ScheduleRequest, Time, Watch};

use super::convergence::{LinkQuality, saved_as, worst_links};
use crate::overrides::WITHIN;
use crate::reach::Reach;
use crate::tally::{Finding, Tally};

/// By how much a gateway's calendar may differ from the record's: one turn, and a little for its clock's drift.
const SLACK: Duration = Duration::from_millis(250);

/// A large save has longer, since no link could carry it in 5 s.
const CARRYING_A_ROW: Duration = Duration::from_micros(5);
const LONGEST_CARRYING: Duration = Duration::from_secs(15);

struct Save<'a> {
    operation: &'a Operation,
    relation: &'a str,
    sheet: Sheet,
    /// Each device's rows: when each begins and ends, and where it is in the sheet.
    rows: BTreeMap<String, Vec<(i64, i64, usize)>>,
}

impl<'a> Save<'a> {
    /// `None` if its columns or its times are not written in the plainest way.
    fn of(record: &Record, operation: &'a Operation, request: &'a ScheduleRequest) -> Option<Save<'a>> {
        let sheet = Sheet::parse(String::new(), request.text.clone()).ok()?;
        let key = sheet.column(&record.plant.readings.get(&request.relation)?.key)?;
        let (from, until, mut rows) = (sheet.column("from")?, sheet.column("until")?, BTreeMap::<_, Vec<_>>::new());
        for row in 0..sheet.row_count() {
            let time = |column| sheet.cell(row, column).parse().ok().map(jiff::Timestamp::as_second);
            rows.entry(sheet.cell(row, key).to_owned()).or_default().push((time(from)?, time(until)?, row));
        }
        Some(Save { operation, relation: &request.relation, sheet, rows })
    }

    /// `None` if it does not cover that second. A withdrawal has no values.
    fn row(&self, watch: &Watch, second: i64) -> Option<Option<Vec<Number>>> {
        let &(.., row) = self.rows.get(&*watch.device)?.iter().find(|it| (it.0..it.1).contains(&second))?;
        Some(
            watch
                .columns
                .iter()
                .map(|name| self.sheet.cell(row, self.sheet.column(name)?).trim().parse().ok())
                .collect(),
        )
    }

    /// From when the gateway must have it, whatever it writes.
    fn due(&self, record: &Record, reach: &Reach, watch: &Watch) -> Time {
        let since = self.operation.answered.max(watch.spells[0].from);
        let carrying = (CARRYING_A_ROW * self.sheet.row_count() as u32).min(LONGEST_CARRYING);
        let spans = reach.clear(&watch.gateway, (since, record.run.end)).into_iter().map(|(from, to)| {
            let is_good = worst_links(record, from, from + WITHIN) == LinkQuality::Good;
            (from + (WITHIN + carrying) * if is_good { 1 } else { 2 }, to)
        });
        spans.filter(|(due, to)| due < to && self.is_acknowledged()).map(|(due, _)| due).next().unwrap_or(Time::NEVER)
    }

    fn is_acknowledged(&self) -> bool {
        matches!(self.operation.answer, Answer::Saved(_))
    }
}

pub fn check(record: &Record, tally: &mut Tally) {
    let watches = &record.plant.obedience.rows.watches;
    if watches.is_empty() {
        return;
    }
    let saved = record.run.schedules.iter().filter_map(|request| {
        let operation = record.operator.iter().find(|operation| operation.request == request.request)?;
        Some((saved_as(record, operation)?, Save::of(record, operation, request)))
    });
    let Some(saves) = BTreeMap::from_iter(saved).into_values().collect::<Option<Vec<_>>>() else {
        tally.unchecked += watches.len() as u64;
        return;
    };
    let calendar = Vec::from_iter(record.plant.obedience.rows.calendar.iter().map(|(&second, &at)| (at, second)));
    let reach = Reach::by_way_of_hosts(record);
    for watch in watches {
        let its = saves.iter().filter(|save| *save.relation == *watch.schedule);
        check_watch(watch, &Vec::from_iter(its.map(|save| (save, save.due(record, &reach, watch)))), &calendar, tally);
    }
}

/// The saves are in the keepers' order, each with when it is due.
fn check_watch(watch: &Watch, saves: &[(&Save, Time)], calendar: &[(Time, i64)], tally: &mut Tally) {
    let second_at = |time: Time| calendar[calendar.partition_point(|&(at, _)| at <= time).saturating_sub(1)].1;
    for spell in &watch.spells {
        let allowed_at = |time: Time| {
            let is_due = |&(save, due): &(&Save, Time)| {
                due <= time
                    || spell.is_controlled && save.is_acknowledged() && save.operation.answered + SLACK < watch.started
            };
            let fewest = saves.iter().rposition(is_due).map_or(0, |last| last + 1);
            let most = saves.iter().take_while(|(save, _)| save.operation.sent <= time).count();
            let row = |(count, second)| {
                saves[..count].iter().rev().find_map(|it: &(&Save, _)| it.0.row(watch, second)).flatten()
            };
            Vec::from_iter(
                (fewest..=most).cartesian_product(second_at(time - SLACK)..=second_at(time + SLACK)).map(row),
            )
        };
        let turns = calendar.iter().map(|&(at, _)| at + 2 * SLACK).filter(|&at| spell.from < at && at < spell.to);
        let mut times = [spell.from].into_iter().chain(turns).chain([spell.to]);
        tally.checked += 1;
        if let Some(time) = times.find(|&time| !allowed_at(time).contains(&spell.values)) {
            let saved = allowed_at(time).pop().flatten();
            let what = format!("had the row {:?} at {}, where {saved:?} was saved", spell.values, watch.gateway);
            tally.found(Finding::new(time, what).about(&watch.schedule, &watch.device));
        }
    }
}
