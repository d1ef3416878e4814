//! The stretches of a run in which the program, the facts and the overrides stay the same.

use std::time::Duration;

use itertools::Itertools;
use poletop_language::{Gateways, Program};
use poletop_plan::Revision;
use poletop_record::{Answer, Record, Saved, Spans, Time};

static NEVER_OUT: Spans = Spans::NONE;

pub struct Period<'a> {
    pub revision: Revision,
    pub saved: &'a Saved,
    pub from: Time,
    pub until: Time,
}

/// From second 0. A change counts from when its operator hears that it is saved, or gives up on an answer.
pub fn of(record: &Record) -> Vec<Period<'_>> {
    let saves = record.operator.iter().filter_map(|it| Some((it.answered, poletop_verify::saved_as(record, it)?)));
    let saves = Vec::from_iter(saves);
    let overrides = record.run.overrides.iter().filter(|it| it.operation.answer != Answer::Refused).flat_map(|it| {
        let ends = it.asked.lifetime().map(|seconds| it.operation.sent + Duration::from_secs(seconds.into()));
        [it.operation.answered].into_iter().chain(ends)
    });
    let (zero, end) = (record.run.zero, record.run.end);
    let turns = saves.iter().map(|&(at, _)| at).chain(overrides).filter(|&at| zero < at && at < end);
    let spans = turns.chain([zero, end]).sorted().dedup().tuple_windows();
    let periods = spans.filter_map(|(from, until)| {
        let newest = saves.iter().filter(|&&(at, _)| at <= from).map(|&(_, revision)| revision).max()?;
        let (&revision, saved) = record.revisions.range(..=newest).next_back()?;
        Some(Period { revision, saved, from, until })
    });
    periods.collect()
}

/// When each device's gateway was out of service, by the plant.
pub struct Service<'a> {
    record: &'a Record,
    gateways: Gateways<'a>,
}

impl<'a> Service<'a> {
    pub fn during(record: &'a Record, period: &Period<'a>) -> Self {
        Service { record, gateways: Gateways::of(&period.saved.grid) }
    }

    /// Of a device of this input, output or state.
    pub fn out(&self, program: &Program, relation: usize, device: &str) -> &'a Spans {
        let table = program.relations[relation].device_table().map(|table| &program.relations[table].name);
        let out = &self.record.plant.field.out_of_service;
        table
            .filter(|_| !out.is_empty())
            .and_then(|table| out.get(&self.gateways.name(table, device)))
            .unwrap_or(&NEVER_OUT)
    }
}
