//! Finds the rule behind each past setpoint, by running the reference on the readings with which the minute ended.
//!
//! The gateway says what was in force, and the run only adds a reason. A reading is blamed only on its own gateway's word.
//! If that gateway's page is not at hand, the reading is *unrecorded*: no rule or cause that could rest on it is named.

use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_inspect::api::Variable;
use poletop_language::{Kind, Number, Readings, Relation, RelationId, RuleId};
use poletop_protocol::history::{Control, InputName, InputSummary, OutputSummary, Spread};
use poletop_protocol::report::is_clock;
use poletop_reference::{Explanation, Reference};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::deployed::Deployed;
use crate::minute::Opened;
use crate::store::SetpointRow;

/// All that a gateway itself knows of a fail-safe that its host has commanded.
const UNTRUSTED: &str = "its controller had no value that it could trust";

/// By output, and then by device.
type Reasons = BTreeMap<String, FxHashMap<String, Reason>>;

type Summaries<'a> = Vec<(&'a InputName, &'a InputSummary)>;

enum Reason {
    Explained(Explanation),
    Lacks(Lacking),
}

/// A reading that a setpoint could depend on, and that the run does not have.
#[derive(Clone)]
struct Lacking {
    why: Lack,
    input: RelationId,
    device: Arc<str>,
    gateway: Arc<str>,
}

/// The surest cause of a fail-safe comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lack {
    /// Its gateway did not have it.
    Missing,
    /// Its gateway had it, and was served by no host.
    CutOff,
    Unrecorded,
}

#[derive(Clone, Copy, PartialEq)]
enum Moment {
    End,
    /// Without each reading that was missing at any moment. It explains a fail-safe that was over by the end.
    Worst,
}

/// What the gateways say of one minute.
struct Evidence<'a> {
    deployed: &'a Deployed,
    /// Gateways that are taken not to exist.
    unbuilt: &'a FxHashSet<&'a str>,
    /// By gateway, the periods that ended with the minute.
    periods: FxHashMap<&'a str, Vec<&'a Opened<'a>>>,
    /// By gateway, input and device, the summaries in those periods. The last is the latest.
    summaries: FxHashMap<(&'a str, &'a str, &'a str), Summaries<'a>>,
}

pub struct Replay<'d> {
    deployed: &'d Deployed,
    at_the_end: Reasons,
    at_the_worst: Reasons,
}

impl<'a> Evidence<'a> {
    fn new(deployed: &'a Deployed, opened: &'a [Opened], unbuilt: &'a FxHashSet<&'a str>) -> Evidence<'a> {
        let (periods, summaries) = Default::default();
        let mut evidence = Evidence { deployed, unbuilt, periods, summaries };
        for opened in opened.iter().filter(|it| it.source.is_aligned) {
            evidence.periods.entry(&opened.source.gateway).or_default().push(opened);
            for (name, summary) in opened.inputs().filter(|(it, _)| *it.device.table == *deployed.table_of(&it.name)) {
                let key = (&*opened.source.gateway, &*name.name, &*name.device.id);
                evidence.summaries.entry(key).or_default().push((name, summary));
            }
        }
        evidence
    }

    /// As the program would have got it: its own columns, in its own order.
    fn reading(&self, input: &Relation, device: &str, gateway: &str, moment: Moment) -> Result<Vec<Number>, Lack> {
        let absent = if self.unbuilt.contains(gateway) { Lack::Missing } else { Lack::Unrecorded };
        let periods = self.periods.get(gateway).ok_or(absent)?;
        let values = match self.summaries.get(&(gateway, &*input.name, device)) {
            Some(all) if moment == Moment::Worst && !all.iter().all(|&(name, it)| is_unbroken(input, name, it)) => None,
            Some(all) => all.last().and_then(|(name, summary)| pick(input, &name.columns, summary.last.as_ref()?)),
            None if is_clock(&input.name) => {
                periods.last().and_then(|it| pick(input, &["day", "hour"], &it.period.calendar?))
            }
            None => None,
        };
        let values = values.ok_or(Lack::Missing)?;
        let was_cut_off = moment == Moment::Worst && periods.iter().any(|it| it.period.was_cut_off);
        if was_cut_off { Err(Lack::CutOff) } else { Ok(values) }
    }

    /// With those that are lacking, surest first. An optional one that is known to have been missing is no lack.
    fn readings(&self, moment: Moment) -> (Readings, Vec<Lacking>) {
        let (prepared, mut readings, mut lacking) = (&self.deployed.prepared, Readings::default(), Vec::new());
        for (id, input) in prepared.program().relations.iter().enumerate() {
            let Kind::Input { optional } = input.kind else { continue };
            let by_device = readings.inputs.entry(input.name.clone()).or_default();
            for (device, ..) in prepared.devices(id) {
                let gateway = &self.deployed.place(self.deployed.table_of(&input.name), device).gateway;
                match self.reading(input, device, gateway, moment) {
                    Ok(values) => _ = by_device.insert(device.clone(), values),
                    Err(Lack::Missing | Lack::CutOff) if optional => {}
                    Err(why) => {
                        lacking.push(Lacking { why, input: id, device: device.clone(), gateway: gateway.clone() })
                    }
                }
            }
        }
        lacking.sort_by_key(|it| it.why);
        (readings, lacking)
    }

    fn reasons(&self, moment: Moment) -> Reasons {
        let (prepared, (readings, lacking)) = (&self.deployed.prepared, self.readings(moment));
        let outputs = prepared.program().relations.iter().enumerate().filter(|(_, it)| it.has_setpoints());
        prepared.with_reference(|reference| {
            let run = reference.evaluate(&readings);
            let of_output = |id| {
                let explained =
                    run.explain_all(id).into_iter().map(|(it, why)| (it.to_owned(), Reason::Explained(why)));
                // A later reason for the same device replaces an earlier.
                explained.chain(devices_that_lack(reference, id, &lacking)).collect()
            };
            outputs.map(|(id, output)| (output.name.clone(), of_output(id))).collect()
        })
    }
}

/// Whether the program had the reading throughout: with no gap, with all its columns, and within its range.
fn is_unbroken(input: &Relation, name: &InputName, summary: &InputSummary) -> bool {
    let admits = |extreme: fn(&Spread) -> Number| {
        let values: Vec<_> = summary.spreads.iter().map(extreme).collect();
        pick(input, &name.columns, &values).is_some_and(|values| input.admits(&values))
    };
    !summary.has_gap && (summary.spreads.is_empty() || admits(|it| it.least) && admits(|it| it.most))
}

fn pick(input: &Relation, columns: &[impl AsRef<str>], values: &[Number]) -> Option<Vec<Number>> {
    let value = |name: &str| values.get(columns.iter().position(|column| column.as_ref() == name)?).copied();
    input.columns[1..].iter().map(|column| value(&column.name)).collect()
}

/// The devices of an output that could depend on any of these readings, each with the first that it could.
fn devices_that_lack(reference: &Reference, output: RelationId, lacking: &[Lacking]) -> Vec<(String, Reason)> {
    let readings: Vec<_> = lacking.iter().map(|it| (it.input, &*it.device)).collect();
    let affected = reference.first_affecting(output, &readings).into_iter();
    affected
        .filter_map(|(row, at)| Some((row[0].as_ref()?.as_text()?.to_string(), Reason::Lacks(lacking[at].clone()))))
        .collect()
}

impl<'d> Replay<'d> {
    /// `unbuilt` are the gateways that are taken not to exist, so that their readings were missing.
    pub fn of(deployed: &'d Deployed, opened: &[Opened], unbuilt: &FxHashSet<&str>) -> Replay<'d> {
        let evidence = Evidence::new(deployed, opened, unbuilt);
        let had_failsafe = |it: &Opened| it.period.outputs.iter().any(|it| it.ms[Control::Failsafe as usize] > 0);
        let at_the_worst = opened.iter().any(had_failsafe).then(|| evidence.reasons(Moment::Worst));
        Replay { deployed, at_the_end: evidence.reasons(Moment::End), at_the_worst: at_the_worst.unwrap_or_default() }
    }

    /// Why the rules gave this setpoint no value, in words.
    fn cause(&self, row: &SetpointRow) -> Option<String> {
        let prepared = &self.deployed.prepared;
        if let Some(why) = prepared.program().relation_named(&row.output).and_then(|id| prepared.why_unknown(id)) {
            return Some(format!("{UNTRUSTED}. Why is not known, since {why}"));
        }
        let is_sure = |reason: &&Reason| !matches!(reason, Reason::Lacks(Lacking { why: Lack::Unrecorded, .. }));
        let at_the_end = find(&self.at_the_end, row).filter(is_sure).and_then(|reason| self.describe(reason));
        at_the_end.or_else(|| self.describe(find(&self.at_the_worst, row)?))
    }

    /// `None` if it explains no fail-safe.
    fn describe(&self, reason: &Reason) -> Option<String> {
        let relations = &self.deployed.prepared.program().relations;
        let missing =
            |input: RelationId, device: &str| format!("the {} of {device} was missing", relations[input].name);
        Some(match reason {
            Reason::Lacks(Lacking { why, input, device, gateway }) => match why {
                Lack::Missing => missing(*input, device),
                Lack::CutOff => format!("{}, with its gateway {gateway} cut off", missing(*input, device)),
                Lack::Unrecorded => {
                    format!("{UNTRUSTED}. Why is not known, since {gateway} has no record of that time")
                }
            },
            Reason::Explained(Explanation::Rule { .. }) => return None,
            Reason::Explained(Explanation::MissingReading { input, device }) => missing(*input, device),
            Reason::Explained(Explanation::Fault { rule, fault, .. }) => {
                format!("the rule at {} had a fault, {fault}", self.quote(*rule).0)
            }
            Reason::Explained(Explanation::NoCandidate) => "no rule gave it a value".to_owned(),
            Reason::Explained(Explanation::Conflict(_)) => "rules gave it different values".to_owned(),
        })
    }

    /// Where a rule is, and its text.
    fn quote(&self, rule: RuleId) -> (String, String) {
        let program = self.deployed.prepared.program();
        let (line, text) = program.quote(rule);
        (format!("{}:{line}", program.used_file(rule).unwrap_or_else(|| program.source.name.clone())), text)
    }
}

fn find<'r>(all: &'r Reasons, row: &SetpointRow) -> Option<&'r Reason> {
    all.get(&row.output)?.get(&row.device)
}

/// Fills in the rule, if one was in control at the end, and the cause of any time that it was not.
pub fn add_reasons(row: &mut SetpointRow, summary: &OutputSummary, replay: Option<&Replay>) {
    row.revision = replay.map(|replay| replay.deployed.revision as i64);
    if let Some(replay) = replay.filter(|_| summary.last.1 == Control::Rule)
        && let Some(Reason::Explained(Explanation::Rule { winner, .. })) = find(&replay.at_the_end, row)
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
            _ => {
                replay.and_then(|it| it.cause(row)).unwrap_or(format!("{UNTRUSTED}, as when it is cut off or starting"))
            }
        });
}
