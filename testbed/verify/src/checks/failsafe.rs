//! A device without a fresh setpoint gets the program's declared fail-safe value, by a write or by its own timer.
//!
//! A case is a fail-safe write, a lapse, or a computed setpoint that outlived its lease. They count under `stale`.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use poletop_language::{Number, Program, Readings, Stop};
use poletop_plan::Revision;
use poletop_record::{Record, RowTurn, Source, Write};

use crate::ages::Ages;
use crate::cuts::Cuts;
use crate::history::History;
use crate::overrides::Overrides;
use crate::revisions::Prepared;
use crate::tally::Tally;

/// A plant that is stopped may not have come round to the lapses of this last stretch.
const UNFINISHED: Duration = Duration::from_secs(2);

/// One device's present rows, by schedule or state.
type Rows<'a> = BTreeMap<(&'a str, &'a str), &'a [Number]>;

pub struct Failsafes<'a> {
    cases: BTreeMap<Revision, Vec<(History<'a>, &'a Write)>>,
    overrides: &'a Overrides<'a>,
    record: &'a Record,
    ages: &'a Ages,
}

/// Each revision that declares this output under a lease, with the table of its devices.
fn declarations(record: &Record, output: &str) -> BTreeMap<Revision, String> {
    let table = |Program { relations, .. }: Program| {
        let table = relations.iter().find(|it| it.has_setpoints() && it.name == output)?.device_table()?;
        Some(relations[table].name.clone())
    };
    let programs = record.revisions.iter().map(|(&revision, it)| (revision, &it.program));
    programs
        .filter_map(|(revision, it)| Some((revision, table(poletop_language::check(&it.name, &it.text).ok()?)?)))
        .collect()
}

/// That is the revision itself, unless a deploy has dropped the output, or given its name to one of another table. It then has the last
/// fail-safe that was declared for it.
fn last_to_declare(
    record: &Record,
    declared: &BTreeMap<Revision, String>,
    device: &str,
    revision: Revision,
) -> Revision {
    let earlier = || declared.range(..=revision).rev().filter(|_| record.revisions.contains_key(&revision));
    let Some((&last, its_table)) = earlier().next() else { return revision };
    let has_it = |it: &Revision, table: &str| record.revisions[it].grid.find(table, "id", device).is_some();
    let moved = earlier().find(|(it, table)| *table != its_table && has_it(it, table));
    moved.filter(|_| !has_it(&last, its_table)).map_or(last, |(&it, _)| it)
}

impl<'a> Failsafes<'a> {
    pub fn new(Cuts { record, overrides, ages, .. }: &'a Cuts) -> Self {
        let mut cases: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let mut declaring = BTreeMap::new();
        for history in History::all(record) {
            let mut writes = history.writes.iter().peekable();
            while let Some(write) = writes.next() {
                let replaced = writes.peek().map_or(record.run.end - UNFINISHED, |next| next.at);
                if write.source != Source::Rule || replaced > write.expires {
                    let declared =
                        declaring.entry(history.output).or_insert_with(|| declarations(record, history.output));
                    let declared_by = last_to_declare(record, declared, history.device, write.revision);
                    cases.entry(declared_by).or_default().push((history, write));
                }
            }
        }
        Failsafes { cases, overrides, ages, record }
    }

    pub fn count(&self) -> u64 {
        self.cases.values().map(|cases| cases.len() as u64).sum()
    }

    pub fn check(&self, prepared: &Prepared, tally: &mut Tally) {
        let (reference, mut known) = (&prepared.reference, BTreeMap::new());
        let scheduled = Vec::from_iter(reference.program().outputs_with_own_bounds());
        for (history @ History { output, device, .. }, write) in
            self.cases.get(&prepared.revision).into_iter().flatten()
        {
            let mut failsafes = Vec::from_iter(reference.failsafe(output, device));
            if scheduled.contains(output) && write.revision == prepared.revision {
                let under = |rows: &Rows| {
                    let mut readings = Readings::default();
                    for (&(name, device), values) in rows {
                        readings.inputs.entry(name.to_owned()).or_default().insert(device.into(), values.to_vec());
                    }
                    reference.evaluate(&readings).failsafe(output, device)
                };
                let bus = reference.bus_beside(output, device);
                let possible = self.rows_behind([Some(device), bus], write).into_iter();
                failsafes = possible
                    .filter_map(|rows| *known.entry((output, device, rows)).or_insert_with_key(|key| under(&key.2)))
                    .collect();
            }
            let wrong = match failsafes.last() {
                _ if write.source == Source::Rule => Some(format!("did not lapse at {}", write.expires)),
                _ if failsafes.iter().any(|&declared| self.overrides.of(history).may_turn(declared, write)) => None,
                _ if self.is_an_old_disks_stop(history, write, reference.program()) => None,
                Some(declared) => Some(format!("fell back to {}, but its fail-safe is {declared}", write.value)),
                None => Some(format!("is no output of revision {}", write.revision)),
            };
            tally.case(history, write.at, wrong);
        }
    }

    /// A gateway with an old disk obeys a stop as that disk's program says, whatever later ones have made of the output.
    fn is_an_old_disks_stop(&self, History { output, device, .. }: &History, write: &Write, program: &Program) -> bool {
        let mut forgetful = self.record.plant.obedience.forgetful_failsafes.iter();
        forgetful.any(|it| (&*it.0, &*it.1, it.2) == (output, device, write.at))
            && program.output(output).is_some_and(|it| it.stop == Stop::At(write.value))
            && self.overrides.imposed.iter().any(|it| it.terms.is_a_stop() && it.operation.sent <= write.at)
    }

    /// What each start of a gateway had last offered of these devices' schedules and states, if its lease could have lasted until the write.
    /// A row that came in the very instant of the write may have come before it or after.
    fn rows_behind(&self, devices: [Option<&str>; 2], write: &Write) -> Vec<Rows<'a>> {
        let mut by_start = BTreeMap::<_, BTreeMap<(&str, &str), Vec<_>>>::new();
        let lease = self.ages.lease(write.revision);
        let is_behind =
            |it: &&RowTurn| devices.contains(&Some(&it.device)) && (it.from..=it.to + lease).contains(&write.at);
        for turn in self.record.plant.obedience.rows.turns.iter().filter(is_behind) {
            let name = (&*turn.schedule, &*turn.device);
            let possible = by_start.entry(&turn.start).or_default().entry(name).or_default();
            if turn.from < write.at {
                possible.clear();
            }
            possible.push(turn.values.as_deref().map(|values| (name, values)));
        }
        let choices = by_start.into_values().flat_map(|rows| rows.into_values().multi_cartesian_product());
        choices.map(|rows| rows.into_iter().flatten().collect()).pad_using(1, |_| Rows::new()).collect()
    }
}
