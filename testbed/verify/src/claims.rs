//! What gateways say that each program claimed, and the record that each program would have left if it had been alone.
//!
//! Every check of one program then applies to its claims, and [`merging`](crate::checks::merging) ties those to what the plant saw.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::{Number, Program, ProgramName, Role, program_name};
use poletop_plan::Revision;
use poletop_plan::permit::VERSIONS_IN_A_PERMIT;
use poletop_protocol::{Trace, TracedClaim};
use poletop_record::{Record, Saved, Source, Time, Write};
use poletop_scenario::ProgramText;

use crate::starts::time;

/// By output and device, in order of time.
pub struct Claims(pub BTreeMap<(Arc<str>, Arc<str>), Vec<Event>>);

pub struct Event {
    pub at: Time,
    /// Tells the starts of gateways apart.
    pub start: usize,
    pub program: ProgramName,
    pub step: Step,
}

#[derive(Clone, Copy)]
pub enum Step {
    /// The gateway has taken up a plan that gives the output this fail-safe. Its time is that of the start's next claim.
    Assigned(Number),
    Claims(TracedClaim),
    Leaves,
}

impl Event {
    /// Whether it is a claim of a start that has no permit yet, and that has just cut a lease short by this write.
    pub fn is_behind_the_lapse(&self, lapse: &Write) -> bool {
        self.at == lapse.at && lapse.at != lapse.expires && matches!(self.step, Step::Claims(it) if it.version == 0)
    }

    fn failsafe(&self) -> Option<Number> {
        match self.step {
            Step::Assigned(failsafe) | Step::Claims(TracedClaim { failsafe, .. }) => Some(failsafe),
            Step::Leaves => None,
        }
    }
}

/// The first revision that has a named program, or one that abstains. From then on gateways merge claims.
pub fn merged_from(record: &Record) -> Option<Revision> {
    let abstains = |it: &ProgramText| {
        it.text.contains("abstains") && poletop_language::check(&it.name, &it.text).is_ok_and(|it| it.abstains)
    };
    let merges = |saved: &Saved| saved.programs().any(|it| !program_name(&it.text).is_main() || abstains(it));
    record.revisions.iter().find(|(_, saved)| merges(saved)).map(|(&revision, _)| revision)
}

pub fn programs(record: &Record) -> BTreeSet<ProgramName> {
    record.revisions.values().flat_map(Saved::programs).map(|it| program_name(&it.text)).collect()
}

impl Claims {
    pub fn read(record: &Record) -> Claims {
        let mut all = BTreeMap::<_, Vec<Event>>::new();
        for (start, traces) in record.plant.traces.iter().enumerate() {
            let mut assigned = Vec::new();
            for trace in traces.iter() {
                match trace {
                    Trace::Started { program, outputs, .. } => {
                        let leased =
                            outputs.into_iter().filter_map(|it| Some((it.kind.failsafe()?, (it.name, it.device.id))));
                        assigned
                            .extend(leased.map(|(failsafe, port)| (port, program.clone(), Step::Assigned(failsafe))));
                    }
                    Trace::Claimed { at, program, device, output, claim } => {
                        let own = ((output, device), program, claim.map_or(Step::Leaves, Step::Claims));
                        for (port, program, step) in assigned.drain(..).chain([own]) {
                            all.entry(port).or_default().push(Event { at: time(at), start, program, step });
                        }
                    }
                    _ => {}
                }
            }
        }
        all.values_mut().for_each(|events| events.sort_by_key(|event| event.at));
        Claims(all)
    }

    /// Makes `alone`, which is a copy of the record, that of this program.
    pub fn narrow(&self, alone: &mut Record, record: &Record, name: &ProgramName) {
        for (revision, saved) in &mut alone.revisions {
            let text = record.revisions[revision].programs().find(|it| program_name(&it.text) == *name).cloned();
            let absent = || ProgramText { name: format!("{name}.rules"), text: format!("program {name}.") };
            (saved.program, saved.beside) = (text.unwrap_or_else(absent), Vec::new());
        }
        let check = |saved: &Saved| poletop_language::check(&saved.program.name, &saved.program.text).ok();
        let programs = BTreeMap::from_iter(alone.revisions.iter().filter_map(|(&at, it)| Some((at, check(it)?))));
        let is_its_own = |line: &str| programs.values().any(|it| has_the_line(it, line));
        alone.plant.commands = record.plant.commands.iter().filter(|it| is_its_own(&it.line.0)).cloned().collect();
        alone.plant.writes.clear();
        let merged_from = merged_from(record);
        for (output, devices) in &record.plant.writes {
            let was_made_by_it = |write: &&Write| {
                let declared = programs.get(&write.revision).and_then(|it| it.output(output));
                Some(write.revision) < merged_from && name.is_main()
                    || write.expires == Time::NEVER && declared.is_some_and(|it| it.role == Role::Hold)
            };
            for (device, writes) in devices {
                let mut log = Log::default();
                let events = self.0.get(&(output.as_str().into(), device.clone())).into_iter().flatten();
                // A later start may end such a write under a later revision.
                let versions = BTreeSet::from_iter(writes.iter().filter(was_made_by_it).map(|write| write.version));
                let ends_one = |write: &Write| write.source == Source::Lapse && versions.contains(&write.version);
                let last_heard = BTreeMap::from_iter(events.clone().map(|event| (event.start, event.at)));
                let follow = |log: &mut Log, write: &Write| {
                    if was_made_by_it(&write) || ends_one(write) {
                        // A start with no permit has merged its programs' fail-safes, and only this one's is judged here.
                        let beside = || events.clone().filter(|it| it.at == write.at);
                        let is_merged = !was_made_by_it(&write) && beside().any(|it| it.is_behind_the_lapse(write));
                        let mut own =
                            beside().filter(|it| is_merged && it.program == *name).filter_map(Event::failsafe);
                        log.add_own(Write { value: own.next_back().unwrap_or(write.value), ..*write });
                    } else if log.claimed.is_some_and(|(start, _)| last_heard[&start] < write.at) {
                        log.end_an_earlier_starts_claim(write.version, write.at);
                        // The device has reverted, and no gateway is left to renew the claim.
                        log.end_lease_if(|_| write.source == Source::Lapse, write.at);
                    }
                };
                let mut later = writes.iter().peekable();
                for event in events.clone() {
                    std::iter::from_fn(|| later.next_if(|write| write.at <= event.at))
                        .for_each(|it| follow(&mut log, it));
                    if event.program == *name { log.add(event) } else { log.add_anothers(event) }
                }
                later.for_each(|write| follow(&mut log, write));
                log.end_lease_if(|held| held.expires < record.run.end, Time::NEVER);
                let reversions = log.reversions.iter().map(|&it| (output.as_str().into(), device.clone(), it));
                alone.plant.obedience.reversions.extend(reversions);
                // A new start's claim repeats nothing if the device was not given its value.
                let has_lost = |claim: &&Write| !writes.iter().any(|it| (it.at, it.value) == (claim.at, claim.value));
                let lost = log.writes.iter().filter(|it| log.after_own == Some(it.version)).filter(has_lost);
                alone
                    .plant
                    .obedience
                    .resumptions
                    .extend(lost.map(|it| (output.as_str().into(), device.clone(), it.version)));
                if !log.writes.is_empty() {
                    alone.plant.writes.entry(output.clone()).or_default().insert(device.clone(), log.writes);
                }
            }
        }
    }
}

/// Whether an output, or a column of a state, is the program's.
fn has_the_line(program: &Program, line: &str) -> bool {
    let name = line.rsplit_once('.').map_or(line, |(name, _column)| name);
    program.relations.iter().any(|it| it.name == name && (it.is_state() || it.role == Role::Hold))
}

/// One program's claims to one output, as the plant would have recorded them as writes.
#[derive(Default)]
struct Log {
    writes: Vec<Write>,
    /// The start that made the last, and its fail-safe, if that was a claim.
    claimed: Option<(usize, Number)>,
    /// The versions that changed only the fail-safe.
    reversions: Vec<u64>,
    /// That of the claim which followed the last write that was not merged.
    after_own: Option<u64>,
}

impl Log {
    /// One that the gateway did not merge. The last of those goes on as the first claim.
    fn add_own(&mut self, write: Write) {
        if self.claimed.is_none() || self.writes.last().is_some_and(|last| last.version != write.version) {
            self.end_lease_if(|_| true, write.at);
            self.writes.push(write);
            self.claimed = None;
        }
    }

    fn add(&mut self, &Event { at, start, step, .. }: &Event) {
        let is_its_start = self.claimed.is_some_and(|(last, _)| last == start);
        let claim = match step {
            Step::Claims(claim) if claim.version > 0 => claim,
            Step::Leaves => return self.end_lease_if(|_| is_its_start, at),
            _ => return,
        };
        let TracedClaim { value, source, failsafe, revision, version, host: controller, .. } = claim;
        let expires = time(claim.expires);
        match self.writes.last_mut().filter(|last| last.version == version) {
            Some(last) if last.source == Source::Lapse => return,
            Some(last) => last.expires = expires,
            None if source == Source::Lapse => return,
            None => {
                self.end_lease_if(|held| !is_its_start || held.expires < at, at);
                let is_the_same = |held: &Write| (held.revision, held.value, held.source) == (revision, value, source);
                if self.writes.last().is_some_and(is_the_same) && self.claimed.is_some_and(|it| it.1 != failsafe) {
                    self.reversions.push(version);
                }
                self.after_own = self.after_own.filter(|_| self.claimed.is_some()).or(Some(version));
                self.writes.push(Write { at, controller, revision, version, value, source, expires });
            }
        }
        self.claimed = Some((start, failsafe));
        self.end_lease_if(|_| source == Source::Lapse, at);
    }

    fn add_anothers(&mut self, event: &Event) {
        if let Step::Claims(claim) = event.step
            && self.claimed.is_some_and(|(start, _)| start != event.start)
        {
            self.end_an_earlier_starts_claim(claim.version, event.at);
        }
    }

    /// A later start has made a claim, even for another program, or a write with none.
    fn end_an_earlier_starts_claim(&mut self, version: u64, at: Time) {
        self.end_lease_if(|held| held.version / VERSIONS_IN_A_PERMIT < version / VERSIONS_IN_A_PERMIT, at);
    }

    /// At this time, or else when it expired.
    fn end_lease_if(&mut self, has_ended: impl Fn(&Write) -> bool, at: Time) {
        let running = self.writes.last().filter(|held| held.source != Source::Lapse && has_ended(held));
        if let Some((&held, (_, value))) = running.zip(self.claimed) {
            self.writes.push(Write { at: at.min(held.expires).max(held.at), value, source: Source::Lapse, ..held });
        }
    }
}
