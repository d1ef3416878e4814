//! Finds the rule behind each past setpoint, by running the reference on the readings with which the minute ended.
//!
//! The gateway says what was in force, and the run only adds a reason. A reading is blamed only on its own gateway's word.
//! If that gateway's page is not at hand, the reading is *unrecorded*: no rule or cause that could rest on it is named.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use poletop_inspect::Prepared;
use poletop_inspect::api::Variable;
use poletop_language::{Kind, Number, Program, ProgramName, Readings, Relation, RelationId, RuleId};
use poletop_protocol::history::{Control, InputName, InputSummary, OutputSummary, Spread};
use poletop_protocol::report::is_clock;
use poletop_reference::{Explanation, Reference};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::deployed::{Deployed, Runnable};
use crate::minute::Opened;
use crate::store::SetpointRow;

/// All that a gateway itself knows of a fail-safe that its host has commanded.
const UNTRUSTED: &str = "its controller had no value that it could trust";

/// By output, and then by device.
type Reasons = BTreeMap<String, FxHashMap<String, Reason>>;

/// One gateway's, by input and device. The last is the latest.
type Summaries<'a> = FxHashMap<(&'a str, &'a str), Vec<(&'a InputName, &'a InputSummary)>>;

enum Reason {
    /// The one that wins, with its variables as they are stored.
    Rule {
        rule: RuleId,
        value: Number,
        variables: Option<String>,
    },
    /// No rule does.
    Explained(Box<Explanation>),
    Lacks(Lacking),
    /// Two of them. A period does not tell when each was missing.
    LacksSeveral(Box<[Lacking; 2]>),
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
}

/// Of one program.
pub struct Replay<'d> {
    revision: u64,
    its: &'d Runnable,
    at_the_end: Reasons,
    at_the_worst: Reasons,
    /// By rule, where it is, and its text.
    quotes: Vec<(String, String)>,
    /// By rule, as in [`SetpointRow::rule_inputs`].
    inputs: Vec<OnceLock<String>>,
}

impl From<Explanation> for Reason {
    fn from(explanation: Explanation) -> Reason {
        let Explanation::Rule { winner, .. } = explanation else { return Reason::Explained(Box::new(explanation)) };
        let variables = winner.variables.into_iter().map(|(name, value)| Variable { name, value: (&value).into() });
        let variables = serde_json::to_string(&Vec::from_iter(variables)).ok();
        Reason::Rule { rule: winner.rule, value: winner.value, variables }
    }
}

impl<'a> Evidence<'a> {
    fn new(deployed: &'a Deployed, opened: &'a [Opened], unbuilt: &'a FxHashSet<&'a str>) -> Evidence<'a> {
        let mut periods = FxHashMap::<_, Vec<_>>::default();
        for opened in opened.iter().filter(|it| it.source.is_aligned) {
            periods.entry(&*opened.source.gateway).or_default().push(opened);
        }
        Evidence { deployed, unbuilt, periods }
    }

    fn summaries(&self, program: &'a Program, gateway: &str) -> Summaries<'a> {
        let (mut all, periods) = (Summaries::default(), self.periods.get(gateway).into_iter().flatten());
        for (name, summary) in periods.flat_map(|it| it.inputs()) {
            let mut inputs = program.inputs_known_as(&name.name);
            if let Some((input, _)) = inputs.find(|(_, table)| **table == *name.device.table) {
                all.entry((&input.name, &name.device.id)).or_default().push((name, summary));
            }
        }
        all
    }

    /// As the program would have got it: its own columns, in its own order.
    fn reading(
        &self,
        input: &Relation,
        device: &str,
        (gateway, summaries): (&str, &Summaries),
        moment: Moment,
    ) -> Result<Vec<Number>, Lack> {
        let absent = if self.unbuilt.contains(gateway) { Lack::Missing } else { Lack::Unrecorded };
        let periods = self.periods.get(gateway).ok_or(absent)?;
        let values = match summaries.get(&(&*input.name, device)) {
            Some(all) if moment == Moment::Worst && !all.iter().all(|&(name, it)| is_unbroken(input, name, it)) => None,
            Some(all) => all.last().and_then(|(name, summary)| pick(input, &name.columns, summary.last.as_ref()?)),
            None if is_clock(input.known_name()) => {
                periods.last().and_then(|it| pick(input, &["day", "hour"], &it.period.calendar?))
            }
            None => None,
        };
        let values = values.ok_or(Lack::Missing)?;
        let was_cut_off = moment == Moment::Worst && periods.iter().any(|it| it.period.was_cut_off);
        if was_cut_off { Err(Lack::CutOff) } else { Ok(values) }
    }

    /// With those that are lacking, surest first. An optional one that is known to have been missing is no lack.
    fn readings(&self, prepared: &'a Prepared, moment: Moment) -> (Readings, Vec<Lacking>) {
        let (mut readings, mut lacking, mut by_gateway) = (Readings::default(), Vec::new(), FxHashMap::default());
        for (id, input) in prepared.program().relations.iter().enumerate() {
            let Kind::Input { optional } = input.kind else { continue };
            let by_device = readings.inputs.entry(input.name.clone()).or_default();
            let table = self.deployed.table_of(&input.name);
            for device in prepared.model().devices(prepared.program(), id) {
                let gateway = &self.deployed.place(table, device).gateway;
                let summaries =
                    by_gateway.entry(gateway).or_insert_with(|| self.summaries(prepared.program(), gateway));
                match self.reading(input, device, (gateway, summaries), moment) {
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

    fn reasons(&self, Runnable { program, references }: &'a Runnable, moment: Moment) -> Reasons {
        let outputs = Vec::from_iter((0..program.relations.len()).filter(|&id| program.relations[id].has_setpoints()));
        let wanted = references.par_iter().filter(|it| moment == Moment::End || self.had_a_failsafe_in(it, &outputs));
        let mut found: Vec<_> = wanted.map(|prepared| self.reasons_in(prepared, &outputs, moment)).collect();
        let of_output = |(at, &id): (usize, &RelationId)| {
            let mut by_device = FxHashMap::default();
            by_device.reserve(found.iter().map(|it| it[at].len()).sum());
            by_device.extend(found.iter_mut().flat_map(|it| std::mem::take(&mut it[at])));
            (program.relations[id].name.clone(), by_device)
        };
        outputs.iter().enumerate().map(of_output).collect()
    }

    fn had_a_failsafe_in(&self, prepared: &Prepared, outputs: &[RelationId]) -> bool {
        outputs.iter().any(|&id| {
            let table = self.deployed.table_of(&prepared.program().relations[id].name);
            let devices = prepared.model().devices(prepared.program(), id);
            let periods = devices.filter_map(|device| self.periods.get(&*self.deployed.place(table, device).gateway));
            periods.flatten().any(|it| had_failsafe(it))
        })
    }

    /// For each of these outputs, by device. A later reason for the same device replaces an earlier.
    fn reasons_in(&self, prepared: &'a Prepared, outputs: &[RelationId], moment: Moment) -> Vec<Vec<(String, Reason)>> {
        let (readings, lacking) = self.readings(prepared, moment);
        prepared.with_reference(|reference| {
            let run = reference.evaluate(&readings);
            let of_output = |&id| {
                let explained = run.explain_all(id).into_iter().map(|(it, why)| (it.to_owned(), why.into()));
                explained.chain(devices_that_lack(reference, id, &lacking)).collect()
            };
            outputs.iter().map(of_output).collect()
        })
    }
}

fn had_failsafe(opened: &Opened) -> bool {
    opened.period.outputs.iter().any(|it| it.ms[Control::Failsafe as usize] > 0)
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

/// The devices of an output that could depend on any of these readings, each with the first that it could, and with the last
/// that is known to have been missing if that is another.
fn devices_that_lack(reference: &Reference, output: RelationId, lacking: &[Lacking]) -> Vec<(String, Reason)> {
    let first_of = |places: Vec<usize>| {
        let readings = Vec::from_iter(places.iter().map(|&at| (lacking[at].input, &*lacking[at].device)));
        let affected = reference.first_affecting(output, &readings).into_iter();
        Vec::from_iter(affected.filter_map(|(row, at)| Some((row[0].as_ref()?.as_text()?.to_string(), places[at]))))
    };
    let sure = lacking.partition_point(|it| it.why < Lack::Unrecorded);
    let lasts = FxHashMap::from_iter(if sure > 1 { first_of((0..sure).rev().collect()) } else { Vec::new() });
    let with_reason = |(device, first): (String, usize)| match lasts.get(&device) {
        Some(&last) if last != first => {
            (device, Reason::LacksSeveral([first, last].map(|at| lacking[at].clone()).into()))
        }
        _ => (device, Reason::Lacks(lacking[first].clone())),
    };
    first_of((0..lacking.len()).collect()).into_iter().map(with_reason).collect()
}

impl<'d> Replay<'d> {
    /// One for each program. `unbuilt` are the gateways that are taken not to exist, so that their readings were missing.
    pub fn of_each(deployed: &'d Deployed, opened: &[Opened], unbuilt: &FxHashSet<&str>) -> Vec<Replay<'d>> {
        let (evidence, had_failsafes) = (Evidence::new(deployed, opened, unbuilt), opened.par_iter().any(had_failsafe));
        let replay = |its: &'d Runnable| Replay {
            revision: deployed.revision,
            its,
            at_the_end: evidence.reasons(its, Moment::End),
            at_the_worst: if had_failsafes { evidence.reasons(its, Moment::Worst) } else { Reasons::new() },
            quotes: (0..its.program.rules.len()).map(|rule| quote(&its.program, rule)).collect(),
            inputs: vec![OnceLock::new(); its.program.rules.len()],
        };
        deployed.programs.iter().map(replay).collect()
    }

    /// That of the program with this name, or else of the only one that sets the output.
    pub fn deciding<'r>(all: &'r [Replay<'d>], output: &str, program: Option<&ProgramName>) -> Option<&'r Replay<'d>> {
        let is_it = |it: &&Replay| match program {
            Some(name) => it.its.program.name == *name,
            None => all.len() == 1 || it.its.program.output(output).is_some(),
        };
        all.iter().filter(is_it).exactly_one().ok()
    }

    /// Why the rules gave this setpoint no value, in words.
    fn cause(&self, row: &SetpointRow) -> Option<String> {
        let Runnable { program, references } = self.its;
        if let Some(why) = program.relation_named(&row.output).and_then(|id| references.why_unknown(id)) {
            return Some(format!("{UNTRUSTED}. Why is not known, since {why}"));
        }
        let is_sure = |reason: &&Reason| !matches!(reason, Reason::Lacks(Lacking { why: Lack::Unrecorded, .. }));
        let at_the_end = find(&self.at_the_end, row).filter(is_sure).and_then(|reason| self.describe(reason));
        let at_the_worst = find(&self.at_the_worst, row);
        let had_others = matches!(at_the_worst, Some(Reason::LacksSeveral(_)));
        at_the_end.filter(|_| !had_others).or_else(|| self.describe(at_the_worst?))
    }

    /// `None` if it explains no fail-safe.
    fn describe(&self, reason: &Reason) -> Option<String> {
        let relations = &self.its.program.relations;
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
            Reason::LacksSeveral(two) => {
                let [one, other] =
                    two.each_ref().map(|it| format!("the {} of {}", relations[it.input].name, it.device));
                format!("readings were missing at times, among them {one} and {other}")
            }
            Reason::Rule { .. } => return None,
            Reason::Explained(explanation) => match &**explanation {
                Explanation::Rule { .. } => return None,
                Explanation::MissingReading { input, device } => missing(*input, device),
                Explanation::Fault { rule, fault, .. } => {
                    format!("the rule at {} had a fault, {fault}", self.quotes[*rule].0)
                }
                Explanation::NoCandidate => "no rule gave it a value".to_owned(),
                Explanation::Conflict(_) => "rules gave it different values".to_owned(),
            },
        })
    }
}

fn quote(program: &Program, rule: RuleId) -> (String, String) {
    let (line, text) = program.quote(rule);
    (format!("{}:{line}", program.used_file(rule).unwrap_or_else(|| program.source.name.clone())), text)
}

fn inputs_of(program: &Program, rule: RuleId) -> String {
    let (mut read, mut rules) = (BTreeSet::new(), vec![&program.rules[rule]]);
    while let Some(rule) = rules.pop() {
        for relation in rule.reads().map(|atom| atom.relation).filter(|&it| read.insert(it)) {
            let head = program.commands_of(relation).unwrap_or(relation);
            rules.extend(program.rules.iter().filter(|rule| rule.head == head));
        }
    }
    let inputs = read.into_iter().map(|id| &program.relations[id]).filter(|it| it.kind.is_input());
    Vec::from_iter(inputs.flat_map(|it| [&it.name].into_iter().chain(&it.known_as)).map(String::as_str)).join(" ")
}

fn find<'r>(all: &'r Reasons, row: &SetpointRow) -> Option<&'r Reason> {
    all.get(&row.output)?.get(&row.device)
}

/// Fills in the rule, if one was in control at the end, and the cause of any time that it was not. The replays are of
/// the programs whose claims had won at the end, and in fail-safe.
pub fn add_reasons(row: &mut SetpointRow, summary: &OutputSummary, [replay, failed]: [Option<&Replay>; 2]) {
    row.revision = replay.or(failed).map(|replay| replay.revision as i64);
    if let Some(replay) = replay.filter(|_| summary.last.1 == Control::Rule)
        && let Some(Reason::Rule { rule, value, variables }) = find(&replay.at_the_end, row)
    {
        let (place, text) = replay.quotes[*rule].clone();
        row.variables.clone_from(variables);
        row.rule_inputs = Some(replay.inputs[*rule].get_or_init(|| inputs_of(&replay.its.program, *rule)).clone());
        (row.rule, row.rule_text, row.rule_value) = (Some(place), Some(text), Some(value.to_f64()));
    }
    let troubles = [Control::Failsafe, Control::Lapsed].map(|it| (summary.ms[it as usize], it));
    row.cause =
        troubles.into_iter().filter(|&(ms, _)| ms > 0).max_by_key(|&(ms, _)| ms).map(|(_, longest)| match longest {
            Control::Lapsed => "no fresh answer reached its gateway".to_owned(),
            _ => {
                let named = |it: &Replay, cause| match it.its.program.name.is_main() {
                    true => cause,
                    false => format!("{cause}, in the program {}", it.its.program.name),
                };
                failed
                    .and_then(|it| Some(named(it, it.cause(row)?)))
                    .unwrap_or(format!("{UNTRUSTED}, as when it is cut off or starting"))
            }
        });
}
