//! While there is a leader, a saved change is in force within 5 s at every device that it can reach, if only as its fail-safe.
//!
//! A case is one output or state that an acknowledged change concerns. It is unchecked if [the change could never reach it](crate::reach).
//! It is on an older revision for as long as it has an older one's lease, or takes an older one's commands.
//!
//! A change leaves alone the plans that it does not touch. So it is known to concern an output only if that is ever given a plan
//! or a write of its revision, or if the reference gives the output something else than before, on the same readings.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

use poletop_language::{Gateways, Grid, Number, Program, Role};
use poletop_plan::Revision;
use poletop_record::{Answer, Record, Source, Time, Write};

use super::convergence::{LinkQuality, worst_links};
use crate::cuts::Cuts;
use crate::history::History;
use crate::reach::{Reach, Span};
use crate::revisions::Prepared;
use crate::tally::{Finding, Tally};

const WITHIN: Duration = Duration::from_secs(5);
/// A slice and an assignment take several round trips, and any may have to be tried many times.
const WITHIN_ON_HARSH_LINKS: Duration = Duration::from_secs(10);

/// How long one change took to be in force at one output or state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InForce {
    pub revision: Revision,
    pub output: String,
    pub device: String,
    /// When the change was acknowledged, or else when the last outage ended that may have been in its way.
    pub from: Time,
    /// If it never was in force, this lasts until the end of the run.
    pub took: Duration,
}

/// The name of an output or a state, and a device.
type Port = (String, String);
/// What the reference gives each, column by column.
type Given = BTreeMap<Port, Vec<(Option<Number>, &'static str)>>;

/// For each revision that an output or a state has had a plan or a write of: when it was on that.
type Spells = BTreeMap<Revision, Vec<Span>>;

pub struct Changes<'c, 'a> {
    cuts: &'c Cuts<'a>,
    /// When each was acknowledged.
    saved: BTreeMap<Revision, Time>,
    /// For a change and a revision, which is its own or the one before: the reference on the readings at the change's deadline.
    given: Mutex<BTreeMap<(Revision, Revision), Given>>,
}

impl<'c, 'a> Changes<'c, 'a> {
    pub fn new(cuts: &'c Cuts<'a>) -> Self {
        let saved = cuts.record.operator.iter().filter_map(|operation| match operation.answer {
            Answer::Saved(revision) => Some((revision, operation.answered)),
            _ => None,
        });
        Changes { cuts, saved: saved.collect(), given: Mutex::default() }
    }

    fn revision_before(&self, change: Revision) -> Option<Revision> {
        self.cuts.record.revisions.range(..change).next_back().map(|(&revision, _)| revision)
    }

    /// Runs the reference for the change that made this revision, and for the next.
    pub fn note(&self, prepared: &Prepared) {
        for (&change, &saved) in &self.saved {
            if self.revision_before(change).is_some_and(|before| [before, change].contains(&prepared.revision)) {
                let (readings, mut given) =
                    (prepared.readings_at((saved + WITHIN).min(self.cuts.record.run.end)), Given::new());
                for (name, device, value, source) in prepared.reference.evaluate(&readings).lines() {
                    let name = name.rsplit_once('.').map_or(&*name, |(state, _column)| state);
                    given.entry((name.to_owned(), device.to_owned())).or_default().push((value, source));
                }
                self.given.lock().expect("no holder panics").insert((change, prepared.revision), given);
            }
        }
    }

    /// An output that the program no longer leases stays at its last fail-safe, which an override or a lift has written again.
    /// A change that leases it once more may still be on its way.
    fn is_an_overrides_doing(&self, history: &History, write: &Write) -> bool {
        let is_unleased = || {
            let newest_by = |time| self.saved.iter().rfind(|&(_, &saved)| saved <= time).map(|(&it, _)| it);
            let (due, newest) = (newest_by(write.at - WITHIN).max(Some(write.revision)), newest_by(write.at));
            let possible = self.saved.keys().filter(|&&it| (due..=newest).contains(&Some(it)));
            let mut writers = possible.filter_map(|&it| Writers::under(self.cuts.record, it));
            writers.any(|writers| !writers.leases(history.output, history.device))
        };
        write.source == Source::Failsafe && self.cuts.overrides.of(history).were_changing(write.at) && is_unleased()
    }

    fn spells(&self) -> BTreeMap<(&str, &str), Spells> {
        let (record, mut all) = (self.cuts.record, BTreeMap::<_, Spells>::new());
        for history in History::all(record) {
            let spells = all.entry((history.output, history.device)).or_default();
            for (at, write) in history.writes.iter().enumerate() {
                if write.source == Source::Lapse || self.is_an_overrides_doing(&history, write) {
                    continue;
                }
                let replaced = history.writes.get(at + 1).map_or(record.run.end, |next| next.at);
                let until = if write.expires == Time::NEVER { write.at } else { write.expires.min(replaced) };
                extend(
                    spells.entry(write.revision).or_default(),
                    (write.at, until),
                    self.cuts.ages.lease(write.revision),
                );
            }
        }
        for duty in self.cuts.duties() {
            let mut obeyed = vec![Vec::new(); duty.outputs.len()];
            for serving in &duty.servings {
                // It was obeyed no earlier than its oldest reading was taken.
                let at = serving.dated(duty);
                serving
                    .outputs
                    .iter()
                    .for_each(|&(place, ..)| extend(&mut obeyed[place as usize], (at, at), duty.lease));
            }
            for (output, obeyed) in duty.outputs.iter().zip(obeyed) {
                let spells = all.entry((&*output.name, &*output.device.id)).or_default();
                spells.entry(duty.revision).or_default().extend(obeyed);
            }
        }
        all
    }

    /// Those to which the reference gives something else after the change, if it was run for both revisions.
    fn altered_by(&self, change: Revision) -> BTreeSet<Port> {
        let given = self.given.lock().expect("no holder panics");
        let before = self.revision_before(change).and_then(|before| given.get(&(change, before)));
        let Some((before, after)) = before.zip(given.get(&(change, change))) else { return BTreeSet::new() };
        before.iter().filter(|&(port, was)| after.get(port) != Some(was)).map(|(port, _)| port.clone()).collect()
    }

    /// Each case, or `None` for one that is unchecked. Call [`Changes::note`] first.
    fn times(&self) -> Vec<Option<InForce>> {
        let record = self.cuts.record;
        let (spells, reach, mut writers, mut times) =
            (self.spells(), Reach::by_way_of_hosts(record), BTreeMap::new(), Vec::new());
        for (&revision, &saved) in &self.saved {
            let altered = self.altered_by(revision);
            let altered = BTreeSet::from_iter(altered.iter().map(|(output, device)| (&**output, &**device)));
            let is_concerned =
                |(port, spells): &(&_, &BTreeMap<_, _>)| spells.contains_key(&revision) || altered.contains(port);
            for (&(output, device), spells) in spells.iter().filter(is_concerned) {
                let older =
                    || spells.range(..revision).flat_map(|(&old, spans)| spans.iter().map(move |&it| (old, it)));
                let Some((old, (_, until))) = older().max_by_key(|&(_, (_, until))| until) else { continue };
                let writers = writers.entry(old).or_insert_with(|| Writers::under(record, old));
                let gateway = writers.as_ref().and_then(|writers| writers.of(output, device));
                let clear = gateway.map(|gateway| reach.clear(&gateway, (saved, until.max(saved)))).unwrap_or_default();
                let wait = |(from, end): Span| {
                    let ends = older().filter(|(_, (start, _))| *start <= end).map(|(_, (_, until))| until.min(end));
                    (ends.fold(from, Time::max) - from, from)
                };
                let (output, device) = (output.to_owned(), device.to_owned());
                let longest = clear.into_iter().map(wait).max();
                times.push(longest.map(|(took, from)| InForce { revision, output, device, from, took }));
            }
        }
        times
    }

    /// Gives back the cases that it checked.
    pub fn check(&self, tally: &mut Tally) -> Vec<InForce> {
        let times = self.times();
        for case in &times {
            let &Some(InForce { revision, ref output, ref device, from, took }) = case else {
                tally.unchecked += 1;
                continue;
            };
            tally.checked += 1;
            let is_harsh = || worst_links(self.cuts.record, from, from + WITHIN) != LinkQuality::Good;
            if took > WITHIN && (took > WITHIN_ON_HARSH_LINKS || !is_harsh()) {
                let what =
                    format!("stayed on an older revision for {took:.3?}, though {revision} could reach it from {from}");
                tally.violated(from + took, || Finding::new(from + took, what).about(output, device));
            }
        }
        times.into_iter().flatten().collect()
    }
}

/// Spans that are closer than the life of a command count as one.
fn extend(spans: &mut Vec<Span>, (from, until): Span, lease: Duration) {
    match spans.last_mut() {
        Some((_, end)) if from <= *end + lease => *end = until.max(*end),
        _ => spans.push((from, until)),
    }
}

/// Which gateway has each output under one revision.
struct Writers<'a> {
    program: Program,
    grid: &'a Grid,
    gateways: Gateways<'a>,
}

impl<'a> Writers<'a> {
    fn under(record: &'a Record, revision: Revision) -> Option<Self> {
        let saved = record.revisions.get(&revision)?;
        let program = poletop_language::check(&saved.program.name, &saved.program.text).ok()?;
        Some(Writers { program, grid: &saved.grid, gateways: Gateways::of(&saved.grid) })
    }

    fn leases(&self, output: &str, device: &str) -> bool {
        let relations = &self.program.relations;
        let output = self.program.relation_named(output).map(|output| &relations[output]);
        let table = output.filter(|it| it.has_setpoints() && it.role != Role::Hold).and_then(|it| it.device_table());
        table.is_some_and(|table| self.grid.find(&relations[table].name, "id", device).is_some())
    }

    fn of(&self, output: &str, device: &str) -> Option<String> {
        let relations = &self.program.relations;
        let table = relations[self.program.relation_named(output)?].device_table()?;
        Some(self.gateways.name(&relations[table].name, device))
    }
}
