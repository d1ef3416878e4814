//! Every computed setpoint equals the reference on a cut of real readings, under the revision that it carries.
//!
//! A case is one writing or one renewal of a computed setpoint, or one command to a state, since each has a cut of its own. It is unchecked if
//! its cut is not known, is of mixed revisions, or was left out of the sample. `probe` adds cases of its own.

use std::collections::BTreeMap;

use itertools::Itertools;
use poletop_language::{Number, Readings};
use poletop_plan::{Command, Output, PlanName, Revision};
use poletop_protocol::Remote;
use poletop_record::{Time, Write};
use poletop_reference::Run;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::omission::Causes;
use crate::cuts::{Cuts, Gap};
use crate::grants::Computed;
use crate::history::History;
use crate::revisions::{Prepared, thinned};
use crate::starts::{Part, Reading, Serving};
use crate::tally::{Finding, Tallies, Tally};

/// Readings of a cut to show with a violation.
const SHOWN: usize = 40;

/// A setpoint with no trace, or with a false one, has no cut at all.
pub fn check_traced(history: &History, computed: &Computed, tally: &mut Tally) {
    let falsehood = computed.grants.iter().find_map(|grant| match grant.origin {
        Err(Gap::False(why)) => Some(why),
        _ => None,
    });
    let write = computed.write;
    if let Some(why) = falsehood {
        tally.case(history, write.at, Some(format!("got {} from no real cut: {why}", write.value)));
    } else if computed.by_writer().next().is_none() {
        match computed.is_traced {
            false => tally.unchecked += 1,
            true => tally.case(history, write.at, Some(format!("got {}, which its writer never traced", write.value))),
        }
    }
}

/// All that gateways say they served, cut by cut.
pub struct Served<'c, 'a> {
    cuts: &'c Cuts<'a>,
    causes: Causes<'a>,
    plans: BTreeMap<Revision, BTreeMap<PlanName, Plan<'c, 'a>>>,
}

#[derive(Default)]
struct Plan<'c, 'a> {
    parts: Vec<&'c Part<'a>>,
    cuts: Vec<Cut<'c, 'a>>,
}

struct Cut<'c, 'a> {
    top: Remote,
    servings: Vec<(&'c Part<'a>, &'c Serving)>,
}

impl<'c, 'a> Served<'c, 'a> {
    pub fn new(cuts: &'c Cuts<'a>) -> Self {
        let mut plans: BTreeMap<Revision, BTreeMap<PlanName, Plan>> = BTreeMap::new();
        let mut places: FxHashMap<Remote, usize> = FxHashMap::default();
        for part in cuts.duties() {
            let plan = plans.entry(part.revision).or_default().entry(part.plan).or_default();
            plan.parts.push(part);
            for serving in &part.servings {
                let Some(origin) = cuts.origin(part, serving).as_ref().ok().filter(|it| !it.summary.is_mixed()) else {
                    continue;
                };
                let place = *places.entry(origin.cut).or_insert_with(|| {
                    plan.cuts.push(Cut { top: origin.cut, servings: Vec::new() });
                    plan.cuts.len() - 1
                });
                plan.cuts[place].servings.push((part, serving));
            }
        }
        Served { cuts, causes: Causes::new(cuts), plans }
    }

    pub fn count(&self) -> u64 {
        let servings = self.cuts.duties().flat_map(|part| &part.servings);
        servings.map(|serving| serving.outputs.len() as u64).sum()
    }

    pub fn runs_wanted(&self) -> BTreeMap<Revision, usize> {
        let most = |plans: &BTreeMap<_, Plan>| plans.values().map(|plan| plan.cuts.len()).max().unwrap_or(0);
        self.plans.iter().map(|(&revision, plans)| (revision, most(plans))).collect()
    }

    /// Judges `omission` too, on the same cuts.
    pub fn check(&self, prepared: &Prepared) -> Tallies {
        let Some(plans) = self.plans.get(&prepared.revision) else { return Tallies::default() };
        let judged: Vec<_> = batches(plans, prepared).par_iter().map(|batch| self.judge(batch, prepared)).collect();
        judged.into_iter().fold(Tallies::default(), Tallies::merged)
    }

    fn judge(&self, batch: &[&Cut], prepared: &Prepared) -> Tallies {
        let mut readings = Readings::default();
        for cut in batch {
            self.cuts.visit(cut.top, &mut |part, reading| prepared.add(&mut readings, part, reading));
        }
        let run = prepared.reference.evaluate(&readings);
        let mut tally = Tally::default();
        for cut in batch {
            for (part, serving) in &cut.servings {
                for (index, version, command) in serving.outputs.iter() {
                    let output = &part.outputs[*index as usize];
                    let expected = run.computed(&output.name, &output.device.id).map(as_planned);
                    tally.checked += 1;
                    if expected.as_ref() != Some(command) {
                        let at = self.written(output, *version).map_or(serving.expires, |write| write.at);
                        tally.violated(at, || self.describe(at, cut.top, output, (*version, command), &run));
                    }
                }
            }
        }
        let has_optional = prepared.inputs.iter().any(|input| input.is_optional);
        let omission = if has_optional { self.omissions(batch, prepared, readings, &run) } else { Tally::default() };
        Tallies { phantom: tally, omission, ..Tallies::default() }
    }

    /// `run` is the reference's on the `readings` of the batch.
    fn omissions(&self, batch: &[&Cut], prepared: &Prepared, mut readings: Readings, run: &Run) -> Tally {
        let (mut tally, mut lacking) = (Tally::default(), Vec::new());
        for cut in batch {
            let (duty, first @ Serving { expires, .. }) = cut.servings[0];
            let cases: u64 = cut.servings.iter().map(|(_, serving)| serving.outputs.len() as u64).sum();
            let duties = &self.plans[&duty.revision][&duty.plan].parts;
            let served = cut.servings.iter().map(|(_, serving)| serving.at).fold(*expires, Time::min);
            let span = (first.dated(duty), served);
            if self.causes.can_judge(span, duties) {
                let servers = Vec::from_iter(cut.servings.iter().map(|(duty, _)| duty.node));
                let added = self.causes.fill(&mut readings, span, duties, &servers, prepared);
                lacking.extend((!added.is_empty()).then_some((cut, added)));
                tally.checked += cases;
            } else {
                tally.unchecked += cases;
            }
        }
        if lacking.is_empty() {
            return tally;
        }
        let whole = prepared.reference.evaluate(&readings);
        for (cut, added) in lacking {
            for (duty, serving) in &cut.servings {
                for (index, _, command) in serving.outputs.iter() {
                    let Output { name, device, .. } = &duty.outputs[*index as usize];
                    let [short, full] = [run, &whole].map(|run| run.computed(name, &device.id).map(as_planned));
                    if let Some(full) = full.filter(|full| short.as_ref() != Some(full)) {
                        let (at, got, full) = (serving.dated(duty), in_words(command), in_words(&full));
                        let what = format!("was served {got}, and with these readings it would have had {full}");
                        let evidence = added.iter().take(SHOWN).map(|it| format!("{}({})", it.name, it.device.id));
                        let finding = Finding::new(at, what).about(name, &device.id);
                        tally.violated(at, || Finding { evidence: evidence.collect(), ..finding });
                    }
                }
            }
        }
        tally
    }

    fn written<'o>(&'o self, output: &'o Output, version: u64) -> Option<&'o Write> {
        History::of(self.cuts.record, &output.name, &output.device.id).sent().find(|write| write.version == version)
    }

    fn describe(&self, at: Time, top: Remote, output: &Output, (version, got): (u64, &Command), run: &Run) -> Finding {
        let expected = run.computed(&output.name, &output.device.id).map(as_planned);
        let (got, expected) = (in_words(got), expected.as_ref().map_or("no such output".into(), in_words));
        let what = format!("was served {got} as version {version}, but on its cut the reference gives {expected}");
        let mut evidence = Vec::new();
        self.cuts.visit(top, &mut |part, Reading { input, at, own }| {
            let (input, series) = &part.inputs[*input];
            let sampled = || series.and_then(|series| series.taken_at(*at)).unwrap_or_default().values.to_vec();
            let values: Vec<Number> = own.as_deref().map_or_else(sampled, <[_]>::to_vec);
            evidence.push(format!("{}({}) = {values:?} at {at}", input.name, input.device.id));
        });
        evidence.truncate(SHOWN);
        Finding { evidence, ..Finding::new(at, what).about(&output.name, &output.device.id) }
    }
}

fn in_words(command: &Command) -> String {
    match command {
        Command::Failsafe => "its fail-safe".into(),
        Command::Hold => "hold".into(),
        Command::Set(value) => value.to_string(),
        Command::Numbered(value, number) => format!("{value} as number {number}"),
        Command::Next(row) => format!("next {}", row.iter().join(", ")),
        Command::Rate(row) => format!("rate {}", row.iter().join(", ")),
    }
}

/// The reference shares no types with what it judges.
fn as_planned(command: poletop_reference::Command) -> Command {
    match command {
        poletop_reference::Command::Failsafe => Command::Failsafe,
        poletop_reference::Command::Hold => Command::Hold,
        poletop_reference::Command::Set(value) => Command::Set(value),
        poletop_reference::Command::Numbered(value, number) => Command::Numbered(value, number),
        poletop_reference::Command::Next(values) => Command::Next(values.into()),
        poletop_reference::Command::Rate(values) => Command::Rate(values.into()),
    }
}

/// A reference run costs much the same whatever the readings, so each takes one cut from every plan. Whether two plans
/// can share a run is decided by the reference's scopes, not by the compiler's.
fn batches<'p, 'c, 'a>(plans: &'p BTreeMap<PlanName, Plan<'c, 'a>>, prepared: &Prepared) -> Vec<Vec<&'p Cut<'c, 'a>>> {
    let mut batches: Vec<Vec<&Cut>> = Vec::new();
    // By scope: the first batch from which on it is unused.
    let mut free_from: FxHashMap<usize, usize> = FxHashMap::default();
    for plan in plans.values() {
        let inputs = plan.parts.iter().flat_map(|part| &part.inputs).map(|(input, _)| (&input.name, &input.device));
        let outputs = plan.parts.iter().flat_map(|part| &part.outputs).map(|output| (&output.name, &output.device));
        let scopes: FxHashSet<usize> =
            inputs.chain(outputs).filter_map(|(name, device)| prepared.reference.scope(name, &device.id)).collect();
        let first = scopes.iter().filter_map(|scope| free_from.get(scope)).max().copied().unwrap_or(0);
        let cuts = thinned(plan.cuts.iter().collect(), prepared.runs);
        let end = first + cuts.len();
        batches.resize(end.max(batches.len()), Vec::new());
        batches[first..].iter_mut().zip(cuts).for_each(|(batch, cut)| batch.push(cut));
        free_from.extend(scopes.into_iter().map(|scope| (scope, end)));
    }
    thinned(batches, prepared.runs)
}
