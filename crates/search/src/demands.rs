//! What a trial must show beyond the promises: that it healed, and that gentle treatment left no mark.

use poletop_compiler::explain;
use poletop_record::{Answer, Outcome, Record, Saved, Source};
use poletop_scenario::Conditions;
use poletop_verify::Verdict;

use crate::{Temper, Trial};

pub fn unmet(trial: &Trial, record: &Record, verdict: &Verdict) -> Vec<String> {
    let mut unmet = Vec::new();
    if record.run.history.is_none() {
        unmet.push("the keepers never recovered".to_owned());
    }
    if verdict.checked.convergence == 0 {
        unmet.push("convergence was never checked".to_owned());
    }
    if let Some(refused) = record.operator.iter().find(|operation| operation.answer == Answer::Refused) {
        unmet.push(format!("`{} {}` is valid, and was refused at {}", refused.verb, refused.what, refused.answered));
    }
    if trial.temper == Temper::Gentle {
        unmet.extend(first_failsafe(record));
    }
    unmet
}

/// Whether the last plan has a second level on harsh links, and `poletop explain` would say that it can only fail safe.
pub fn is_too_deep_for_its_links(trial: &Trial, record: &Record) -> bool {
    let slowest = |saved: &Saved| {
        let program = poletop_language::check(&saved.program.name, &saved.program.text).ok()?;
        let plan = poletop_compiler::compile(&program, &saved.grid, &Default::default()).ok()?;
        explain::Report::new(&program, &plan, None, explain::Links::HARSH).ok()?.slowest
    };
    let last = record.revisions.values().next_back().filter(|_| trial.scenario.links == Conditions::HARSH);
    last.and_then(slowest).is_some_and(|scope| scope.delay.hops > 2 && scope.verdict == explain::Verdict::FailsSafe)
}

fn first_failsafe(record: &Record) -> Option<String> {
    let devices = record.plant.writes.iter().flat_map(|(output, devices)| devices.iter().map(move |it| (output, it)));
    let failsafes = devices.filter_map(|(output, (device, writes))| {
        let mut applied = writes.iter().filter(|write| write.at > record.run.zero && write.outcome == Outcome::Applied);
        Some((applied.find(|write| write.source != Source::Rule)?, output, device))
    });
    let (write, output, device) = failsafes.min_by_key(|(write, ..)| write.at)?;
    Some(format!(
        "{output}({device}) had a needless fail-safe ({:?}) at {}; second 0 was at {}",
        write.source, write.at, record.run.zero
    ))
}
