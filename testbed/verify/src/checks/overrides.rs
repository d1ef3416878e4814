//! No device holds a value beyond an override, from when its gateway confirms it until it is lifted. One that is saved is
//! in force within 5 s wherever it can reach, and one that is refused is in force nowhere. A stop wins over the others.
//!
//! A case is one device of one override; and of a stop, also one whose output a deploy has dropped. It is unchecked if the override can never have reached it. A fail-safe from a gateway that
//! has lost its disk and has numbered no write yet is excused and listed, until the override must have reached it again.

use itertools::Itertools;
use poletop_language::Number;
use poletop_plan::Revision;
use poletop_record::{Answer, Record, Time, Write};
use rayon::prelude::*;

use crate::history::History;
use crate::overrides::{Imposed, Overrides};
use crate::reach::{Reach, Span};
use crate::tally::{Finding, Tally};

pub fn check(record: &Record, overrides: &Overrides, tally: &mut Tally) {
    check_confirmations(record, overrides, tally);
    let reach = Reach::new(record);
    for imposed in &overrides.imposed {
        let judge = |mut tally: Tally, device: &String| {
            let history = History::of(record, &imposed.terms.output, device);
            let (bounds, spans) = (overrides.of(&history), binding_spans(record, &reach, imposed, device));
            let replaced = |write: &Write, to: Time| {
                history.writes.get(history.until(write.at).len()).map_or(to, |next| next.at.min(to))
            };
            let is_a_stops = |write: &Write, (from, to): Span| {
                !imposed.terms.is_a_stop()
                    && [write.at.max(from), replaced(write, to)]
                        .iter()
                        .all(|&at| overrides.may_stop(imposed, device, at))
                    && stop_value(record, history.output, write.revision) == Some(write.value)
            };
            let is_beyond = |write: &Write, span @ (from, _): Span| {
                imposed.terms.allowed.at_most.is_some_and(|most| write.value > most) && !is_a_stops(write, span)
                    || Some(write.value) < imposed.terms.allowed.at_least
                        && !bounds.may_cap_at(write.value, write.at.max(from))
            };
            *(if spans.is_empty() { &mut tally.unchecked } else { &mut tally.checked }) += 1;
            for (from, to) in spans {
                for write in history.held(from, to).flatten().filter(|write| is_beyond(write, (from, to))) {
                    let what = format!("held {} in spite of the override {}", write.value, imposed.terms.name);
                    let finding = Finding::new(write.at.max(from), what).about(history.output, device);
                    if is_forgetful(record, &history, write)
                        && replaced(write, to) <= overrides.deadline(imposed, device, write.at)
                    {
                        tally.excused.push(finding)
                    } else {
                        tally.found(finding)
                    }
                }
            }
            tally
        };
        let devices = Vec::from_iter(imposed.devices().unique());
        let parts: Vec<Tally> = devices.into_par_iter().fold(Tally::default, judge).collect();
        parts.into_iter().for_each(|part| tally.add(part));
    }
}

/// The one that the output was last declared with, by this revision.
fn stop_value(record: &Record, output: &str, revision: Revision) -> Option<Number> {
    let mut programs = record.revisions.range(..=revision).rev().flat_map(|(_, saved)| saved.checked());
    programs.find_map(|program| Some(program.output(output)?.stop))?.value(None)
}

/// When the device had to be within its bounds.
fn binding_spans(record: &Record, reach: &Reach, imposed: &Imposed, device: &str) -> Vec<Span> {
    let (confirmed, end) = (imposed.confirmed_by(device), imposed.lifted.0.min(record.run.end));
    let until = confirmed.unwrap_or(Time::NEVER).min(end);
    let overdue = due_from(record, reach, imposed, device).into_iter();
    let overdue = overdue.flat_map(|(gateway, from)| reach.overdue(gateway, (from, until)));
    overdue.chain(confirmed.map(|confirmed| (confirmed, end))).filter(|(from, to)| from < to).collect()
}

/// The gateway that must obey a saved override for this device, and from when it could. For a device that has come or moved, that is
/// once the deploy must have reached each gateway that has had it.
fn due_from<'i>(record: &Record, reach: &Reach, imposed: &'i Imposed, device: &str) -> Option<(&'i String, Time)> {
    let saved = matches!(imposed.operation.answer, Answer::Saved(_)).then_some(imposed.operation.answered)?;
    let (gateway, deploy) = imposed.last_gateway_of(device)?;
    let Some(deploy) = deploy else { return Some((gateway, saved)) };
    let deployed = record.operator.iter().find(|it| it.answer == Answer::Saved(deploy))?.answered;
    let moved = imposed.gateways_of(device).map(|gateway| reach.deadline(gateway, deployed)).max()?;
    Some((gateway, saved.max(moved)))
}

fn is_forgetful(record: &Record, history: &History, write: &Write) -> bool {
    let mut all = record.plant.obedience.forgetful_failsafes.iter();
    all.any(|(output, device, at)| (&**output, &**device, *at) == (history.output, history.device, write.at))
}

fn check_confirmations(record: &Record, overrides: &Overrides, tally: &mut Tally) {
    for (request, devices) in &record.plant.obedience.confirmed {
        let imposed = overrides.imposed.iter().find(|it| it.operation.request == *request);
        for (device, &at) in devices {
            if imposed.is_none_or(|it| !it.may_cover(&it.terms.output, device) && !it.had_a_claim(record, device)) {
                tally.found(Finding::new(
                    at,
                    format!("{device} confirmed {request}, which was refused or is for others"),
                ));
            }
        }
    }
}
