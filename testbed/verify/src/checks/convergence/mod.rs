//! Once inputs stop changing for 2 s with all controllers reachable, every setpoint equals the reference within 3 s.
//!
//! A case is one output of one device in one lull, and it must be right from the deadline until the lull ends. The
//! promise can be read as 3 s or as 5 s from the last change. After a change of readings this takes 3 s; after a fault
//! or a save, 5 s. In one machine's share of a run, the other machines' devices are unchecked.
//!
//! The commands of states, and of outputs that are declared `hold`, are recorded only at the end of a run. So they are
//! cases of a lull that lasts until then.

mod unrest;

use std::time::Duration;

use poletop_language::{Number, Readings};
use poletop_plan::Revision;
use poletop_record::{Record, Source, Time, Write};
use poletop_reference::Setpoint;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::MAX_AGE;
use crate::history::History;
use crate::revisions::Prepared;
use crate::tally::{Finding, Tally};
use unrest::{LinkQuality, Period, Unrest};

const STILL: Duration = Duration::from_secs(2);
const WITHIN: Duration = Duration::from_secs(3);

/// A line of the reference's run: an output or a column of a state, a device, a value and its source.
type Line<'a> = (String, &'a str, Option<Number>, &'static str);

pub struct Lulls<'a> {
    record: &'a Record,
    periods: Vec<Period>,
    /// All but that of the readings, which depends on the program.
    unrest: Vec<Unrest>,
}

struct Lull {
    deadline: Time,
    end: Time,
}

impl<'a> Lulls<'a> {
    pub fn new(record: &'a Record) -> Self {
        Lulls { record, periods: unrest::periods(record), unrest: unrest::of_the_system(record) }
    }

    pub fn may_come_under(&self, revision: Revision) -> bool {
        self.periods.iter().any(|period| period.revision == revision && period.end - period.start > STILL + WITHIN)
    }

    pub fn check(&self, prepared: &Prepared, tally: &mut Tally) {
        for period in self.periods.iter().filter(|period| period.revision == prepared.revision) {
            let judged: Vec<Tally> =
                self.during(period, prepared).par_iter().map(|lull| self.judge(lull, prepared)).collect();
            judged.into_iter().for_each(|lull| tally.add(lull));
        }
    }

    fn during(&self, period: &Period, prepared: &Prepared) -> Vec<Lull> {
        let mut unrest = [unrest::of_readings(prepared, period), self.unrest.clone()].concat();
        unrest.push(Unrest { from: period.end, deadline: Time(u64::MAX) });
        unrest.sort_unstable();
        let (mut deadline, mut lulls) = (period.start, Vec::new());
        for unrest in unrest {
            if deadline < unrest.from {
                lulls.push(Lull { deadline, end: Time(unrest.from.0 - 1) });
            }
            deadline = deadline.max(unrest.deadline);
        }
        lulls
    }

    fn judge(&self, lull: &Lull, prepared: &Prepared) -> Tally {
        let mut readings = Readings::default();
        for input in &prepared.inputs {
            for (device, series) in &input.devices {
                let latest = series.latest(lull.deadline).filter(|sample| lull.deadline - sample.at < MAX_AGE);
                latest.inspect(|sample| input.add(&mut readings, device, sample));
            }
        }
        let links = unrest::worst_links(self.record, lull.deadline - STILL - WITHIN, lull.end);
        let mut tally = Tally::default();
        let run = prepared.reference.evaluate(&readings);
        let lines = run.lines();
        // An output that is declared `hold` is owed a value only while the rules give it one.
        let held =
            lines.iter().filter(|(name, device, .., source)| *source == "rule" && run.setpoint(name, device).is_none());
        let source = poletop_reference::Source::Rule;
        let held =
            held.filter_map(|(output, device, value, _)| Some(Setpoint { output, device, value: (*value)?, source }));
        for expected in run.setpoints().chain(held) {
            let history = History::of(self.record, expected.output, expected.device);
            let is_elsewhere = self.record.run.share.is_some() && history.writes.is_empty();
            if is_elsewhere {
                tally.unchecked += 1;
                continue;
            }
            let right = |held: Option<&Write>| held.is_some_and(|held| agrees(held, &expected));
            let is_ever_right = |from, to| history.held(from, to).any(right);
            let first_wrong = |from, to| Some((from, history.held(from, to).find(|&held| !right(held))?));
            let wrong = match links {
                LinkQuality::Good => first_wrong(lull.deadline, lull.end),
                // Here a run of lost packets may cause a fail-safe at any moment, so being right once is enough:
                // just before the deadline, and again near the end.
                LinkQuality::Harsh if !is_ever_right(lull.deadline - (WITHIN - STILL), lull.deadline) => {
                    first_wrong(lull.deadline, lull.deadline)
                }
                LinkQuality::Harsh if !is_ever_right(lull.end - STILL - WITHIN, lull.end) => {
                    first_wrong(lull.end, lull.end)
                }
                LinkQuality::Harsh => None,
                LinkQuality::Hopeless => {
                    tally.unchecked += 1;
                    continue;
                }
            };
            tally.checked += 1;
            if let Some((from, held)) = wrong {
                let at = held.map_or(from, |held| held.at.max(from));
                tally.subjects.insert((expected.output.into(), expected.device.into()));
                tally.violated(at, || describe(at, lull, held, &expected));
            }
        }
        if lull.end.0 + 1 >= self.record.run.end.0 {
            let commands = lines.iter().filter(|(name, device, ..)| run.setpoint(name, device).is_none());
            self.judge_last_commands(commands, links, &mut tally);
        }
        tally
    }

    fn judge_last_commands<'l>(
        &self,
        expected: impl Iterator<Item = &'l Line<'l>>,
        links: LinkQuality,
        tally: &mut Tally,
    ) {
        let commands = self.record.plant.commands.iter();
        let in_force: FxHashMap<_, _> =
            commands.map(|(name, device, value, source)| ((&**name, &**device), (*value, &**source))).collect();
        let words = |(value, source): (Option<Number>, &str)| match value {
            Some(value) => format!("{source} {value}"),
            None => source.to_owned(),
        };
        for (name, device, value, source) in expected {
            let (held, expected) = (in_force.get(&(&**name, *device)).copied(), (*value, *source));
            // On worse links a command may have lapsed at just that moment.
            if links != LinkQuality::Good || held.is_none() && self.record.run.share.is_some() {
                tally.unchecked += 1;
                continue;
            }
            let wrong = (held != Some(expected)).then(|| {
                let held = held.map_or("nothing".to_owned(), words);
                format!("ended with the command {held}, but the reference gives {}", words(expected))
            });
            tally.case(&History::of(self.record, name, device), self.record.run.end, wrong);
        }
    }
}

fn agrees(held: &Write, expected: &Setpoint) -> bool {
    held.value == expected.value
        && (held.source == Source::Rule) == (expected.source == poletop_reference::Source::Rule)
}

fn describe(at: Time, lull: &Lull, held: Option<&Write>, expected: &Setpoint) -> Finding {
    let held = held.map_or("nothing".into(), |held| format!("{} ({:?})", held.value, held.source).to_lowercase());
    let what = format!("held {held}, but the reference gives {} ({})", expected.value, expected.source);
    let evidence = vec![format!("it had to be right from {} to {}", lull.deadline, lull.end)];
    Finding { evidence, ..Finding::new(at, what).about(expected.output, expected.device) }
}
