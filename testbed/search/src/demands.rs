//! What a trial must show beyond the promises: that it healed, and that gentle treatment left no mark.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use poletop_language::{Halt, Number};
use poletop_plan::{Command, Output, Revision};
use poletop_protocol::Trace;
use poletop_record::{Answer, Record, Saved, Source};
use poletop_scenario::{PlantEvent, ProgramText, cells};
use poletop_verify::Verdict;

use crate::{Temper, Trial, refusals};

/// The states of `jumps.rules`.
const COUNTS: [&str; 2] = ["jumps", KEPT_COUNT];
const KEPT_COUNT: &str = "saved_jumps";

pub fn unmet(trial: &Trial, record: &Record, verdict: &Verdict) -> Vec<String> {
    let mut unmet = Vec::new();
    if record.run.history.is_none() {
        unmet.push("the keepers never recovered".to_owned());
    }
    // A program of the second edition may have only states, and outputs that are left alone.
    let has_leases = record.revisions.values().next_back().is_none_or(|last| last.program.text.contains("failsafe "));
    if verdict.checked.convergence == 0 && has_leases {
        unmet.push("convergence was never checked".to_owned());
    }
    let mut refused = record.operator.iter().filter(|operation| operation.answer == Answer::Refused);
    if let Some(refused) = refused.find(|it| !(trial.may_be_refused && refusals::is_right(&trial.scenario, record, it)))
    {
        unmet.push(format!("`{} {}` is valid, and was refused at {}", refused.verb, refused.what, refused.answered));
    }
    unmet.extend(first_needless_halt(record));
    unmet.extend(first_double_jump(trial, record));
    match trial.temper {
        Temper::Gentle => unmet.extend(first_failsafe(record)),
        Temper::Steady => unmet.extend(crate::steady::unmet(&trial.scenario, record)),
        Temper::Rough => {}
    }
    unmet
}

/// A halt is saved just ahead of the change that needs it, and a resume soon after the one that allows it.
fn first_needless_halt(record: &Record) -> Option<String> {
    let can_run = |halted: &ProgramText, saved: &Saved| {
        let text = Halt::split(&halted.text).0.to_owned();
        !refusals::is_invalid_with_its_facts(&Saved::alone(ProgramText { text, ..halted.clone() }, saved.grid.clone()))
    };
    let all = Vec::from_iter(&record.revisions);
    all.iter().enumerate().find_map(|(at, (revision, saved))| {
        let is_new =
            |it: &&ProgramText| !all[..at].last().is_some_and(|(_, before)| before.programs().any(|own| own == *it));
        let next = all.get(at + 1).map(|(_, next)| next);
        let mut halted = saved.halted().filter(|it| is_new(it) || next.is_none());
        let needless = halted.find(|it| can_run(it, next.unwrap_or(saved)))?;
        Some(format!("a halt: revision {revision} has {} halted, though it can run", needless.name))
    })
}

fn first_failsafe(record: &Record) -> Option<String> {
    let devices = record.plant.writes.iter().flat_map(|(output, devices)| devices.iter().map(move |it| (output, it)));
    let failsafes = devices.filter_map(|(output, (device, writes))| {
        let mut applied = writes.iter().filter(|write| write.at > record.run.zero);
        Some((applied.find(|write| write.source != Source::Rule)?, output, device))
    });
    let (write, output, device) = failsafes.min_by_key(|(write, ..)| write.at)?;
    Some(format!(
        "{output}({device}) had a needless fail-safe ({:?}) at {}; second 0 was at {}",
        write.source, write.at, record.run.zero
    ))
}

/// Under `jumps.rules`, the counts that one start of a gateway is told to reach must rise, until the plant freezes them.
/// The one exception is a count that begins again at 1, because a deploy has removed its inverter and another has put it back.
/// A kept jump that the disk never took is asked for again, but only after the gateway has reported its state as missing.
fn first_double_jump(trial: &Trial, record: &Record) -> Option<String> {
    let (frozen, _) = trial.scenario.plant_events().find(|(_, event)| matches!(event, PlantEvent::Freeze { .. }))?;
    let frozen = (record.run.zero + frozen).0 as i64;
    for traces in &record.plant.traces {
        let (mut duties, mut counts) = (BTreeMap::new(), BTreeMap::new());
        // For each state, the revision of its newest duty; and those that have come back since they last counted.
        let (mut newest, mut returned) = (BTreeMap::new(), BTreeSet::new());
        // The inputs of each duty; and the states that have been missing since they last counted.
        let (mut read, mut missed) = (BTreeMap::new(), BTreeSet::new());
        let key = |state: &Output| (state.name.clone(), state.device.id.clone());
        for trace in traces.iter() {
            match trace {
                Trace::Started { part, revision, inputs, outputs, .. } => {
                    for state in outputs.iter().filter(|output| COUNTS.contains(&&*output.name)) {
                        let earlier = newest.insert(key(state), revision).unwrap_or(revision);
                        returned.extend(was_removed(record, &state.device.id, earlier..revision).then(|| key(state)));
                    }
                    duties.insert(part, outputs);
                    read.insert(part, inputs);
                }
                Trace::Read { part, readings, .. } => {
                    let missing = read[&part].iter().zip(readings).filter(|(_, reading)| reading.is_none());
                    missed.extend(missing.map(|(input, _)| (input.name.clone(), input.device.id.clone())));
                }
                Trace::Served { part, expires, outputs, .. } if expires.0 < frozen => {
                    for (place, _, command) in outputs {
                        let state = &duties[&part][place as usize];
                        let (Command::Next(row), true) = (command, COUNTS.contains(&&*state.name)) else { continue };
                        let is_afresh = returned.remove(&key(state)) && row[0] == Number::ONE;
                        let was_missing = missed.remove(&key(state)) && &*state.name == KEPT_COUNT;
                        if let Some(last) = counts.insert(key(state), row[0])
                            && (last > row[0] || last == row[0] && !was_missing)
                            && !is_afresh
                        {
                            let (name, device) = key(state);
                            return Some(format!("a jump: {name}({device}) went to {} after {last}", row[0]));
                        }
                    }
                }
                _ => {}
            }
        }
    }
    None
}

/// Whether the grid of any of these revisions lacks the inverter.
fn was_removed(record: &Record, inverter: &str, revisions: Range<Revision>) -> bool {
    let mut saved = record.revisions.iter().filter(|(revision, _)| revisions.contains(revision));
    saved.any(|(_, saved)| !cells(&saved.grid, "inverter", ["id"]).contains(&[inverter]))
}
