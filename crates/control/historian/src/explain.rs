//! Finds the rule behind each past setpoint, by running the reference on the readings with which the minute ended.
//!
//! The gateway says what was in force. The run only adds a reason, and only one that agrees with what the gateway says.

use std::collections::BTreeMap;

use poletop_inspect::api::Variable;
use poletop_language::{Number, Readings};
use poletop_protocol::history::{Control, OutputSummary};
use poletop_protocol::report::is_clock;
use poletop_reference::Explanation;
use rustc_hash::FxHashMap;

use crate::deployed::Deployed;
use crate::minute::Opened;
use crate::store::SetpointRow;

/// By output, and then by device.
type Explanations = BTreeMap<String, FxHashMap<String, Explanation>>;

pub struct Replay<'d> {
    deployed: &'d Deployed,
    at_the_end: Explanations,
    /// Without each reading that was missing at any moment. It explains a fail-safe that was over by the end.
    at_the_worst: Explanations,
}

impl<'d> Replay<'d> {
    pub fn of(deployed: &'d Deployed, opened: &[Opened]) -> Replay<'d> {
        let had_failsafe = |it: &Opened| it.period.outputs.iter().any(|it| it.ms[Control::Failsafe as usize] > 0);
        let at_the_worst = if opened.iter().any(had_failsafe) { run(deployed, opened, true) } else { BTreeMap::new() };
        Replay { deployed, at_the_end: run(deployed, opened, false), at_the_worst }
    }

    /// In words, if this explains a fail-safe.
    fn cause(&self, explanation: &Explanation) -> Option<String> {
        Some(match explanation {
            Explanation::Rule { .. } => return None,
            Explanation::MissingReading { input, device } => {
                format!("the {} of {device} was missing", self.deployed.prepared.program().relations[*input].name)
            }
            Explanation::Fault { rule, fault, .. } => {
                format!("the rule at {} had a fault, {fault}", self.quote(*rule).0)
            }
            Explanation::NoCandidate => "no rule gave it a value".to_owned(),
            Explanation::Conflict(_) => "rules gave it different values".to_owned(),
        })
    }

    /// Where a rule is, and its text.
    fn quote(&self, rule: poletop_language::RuleId) -> (String, String) {
        let program = self.deployed.prepared.program();
        let (line, text) = program.quote(rule);
        (format!("{}:{line}", program.used_file(rule).unwrap_or_else(|| program.source.name.clone())), text)
    }
}

fn run(deployed: &Deployed, opened: &[Opened], only_unbroken: bool) -> Explanations {
    let readings = readings(deployed, opened, only_unbroken);
    let outputs = deployed.prepared.program().relations.iter().enumerate().filter(|(_, it)| it.has_setpoints());
    deployed.prepared.with_reference(|reference| {
        let run = reference.evaluate(&readings);
        let of_output = |id| run.explain_all(id).into_iter().map(|(device, it)| (device.to_owned(), it)).collect();
        outputs.map(|(id, output)| (output.name.clone(), of_output(id))).collect()
    })
}

/// As the program would have got them: its own columns, in its own order.
fn readings(deployed: &Deployed, opened: &[Opened], only_unbroken: bool) -> Readings {
    let (prepared, mut readings) = (&deployed.prepared, Readings::default());
    let opened = || opened.iter().filter(|it| it.source.is_aligned);
    let (relations, calendar) = (&prepared.program().relations, opened().find_map(|it| it.period.calendar));
    for (id, input) in relations.iter().enumerate().filter(|(_, it)| it.kind.is_input()) {
        let Some(table) = input.device_table() else { continue };
        let pick = |columns: &[&str], values: &[Number]| -> Option<Vec<Number>> {
            input.columns[1..]
                .iter()
                .map(|it| values.get(columns.iter().position(|name| *name == it.name)?).copied())
                .collect()
        };
        let by_device = readings.inputs.entry(input.name.clone()).or_default();
        if let Some(time) = calendar.filter(|_| is_clock(&input.name)).and_then(|it| pick(&["day", "hour"], &it)) {
            by_device.extend(prepared.devices(id).map(|(device, ..)| (device.clone(), time.clone())));
        }
        for (name, summary) in opened().flat_map(Opened::inputs) {
            let is_it = *name.name == *input.name && *name.device.table == *relations[table].name;
            if is_it && !(only_unbroken && summary.has_gap) && prepared.model().row_of(table, &name.device.id).is_some()
            {
                let columns: Vec<&str> = name.columns.iter().map(|it| &**it).collect();
                by_device.extend(
                    summary.last.as_ref().and_then(|it| pick(&columns, it)).map(|it| (name.device.id.clone(), it)),
                );
            }
        }
    }
    readings
}

/// Fills in the rule, if one was in control at the end, and the cause of any time that it was not.
pub fn add_reasons(row: &mut SetpointRow, summary: &OutputSummary, replay: Option<&Replay>) {
    fn find<'e>(all: &'e Explanations, row: &SetpointRow) -> Option<&'e Explanation> {
        all.get(&row.output)?.get(&row.device)
    }
    row.revision = replay.map(|replay| replay.deployed.revision as i64);
    if let Some(replay) = replay.filter(|_| summary.last.1 == Control::Rule)
        && let Some(Explanation::Rule { winner, .. }) = find(&replay.at_the_end, row)
    {
        let (place, text) = replay.quote(winner.rule);
        let variables =
            winner.variables.iter().map(|(name, value)| Variable { name: name.clone(), value: value.into() });
        row.variables = serde_json::to_string(&variables.collect::<Vec<_>>()).ok();
        (row.rule, row.rule_text, row.rule_value) = (Some(place), Some(text), Some(winner.value.to_f64()));
    }
    let troubles = [Control::Failsafe, Control::Lapsed, Control::Unwritten].map(|it| (summary.ms[it as usize], it));
    row.cause =
        troubles.into_iter().filter(|&(ms, _)| ms > 0).max_by_key(|&(ms, _)| ms).map(|(_, longest)| match longest {
            Control::Lapsed => "no fresh answer reached its gateway".to_owned(),
            Control::Unwritten => "its gateway's driver could not write to it".to_owned(),
            _ => replay
                .and_then(|it| [&it.at_the_end, &it.at_the_worst].into_iter().find_map(|all| it.cause(find(all, row)?)))
                .unwrap_or_else(|| {
                    "its controller had no value that it could trust, as when it is cut off or starting".to_owned()
                }),
        });
}
