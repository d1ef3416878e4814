//! An output that programs share has the `take` of their claims, expires with the earliest, and reverts to the `take` of their fail-safes.
//!
//! A case is a moment at which a claim or the output was written or renewed. A wrong value counts under `phantom`, a wrong lease or
//! reversion under `stale`, and a write that changed nothing under `duplicate`. The other checks judge the claims themselves.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use poletop_language::{Kind, Number, ProgramName, Take};
use poletop_plan::Revision;
use poletop_plan::permit::VERSIONS_IN_A_PERMIT;
use poletop_protocol::TracedClaim;
use poletop_record::{Obedience, Record, Source, Time, Write};

use crate::claims::{Claims, Event, Step, merged_from};
use crate::history::History;
use crate::overrides::{Bounds, Overrides, WITHIN};
use crate::starts::time;
use crate::tally::Tallies;

/// A claim may be given up this long before its end, so that the equipment does not revert between two writes.
const EARLY: Duration = Duration::from_millis(60);
/// Between two clocks.
const ROUNDING: Duration = Duration::from_micros(50);

pub fn check(record: &Record, claims: &Claims, overrides: &Overrides) -> Tallies {
    let (mut tallies, takes, merged_from) = (Tallies::default(), takes(record), merged_from(record));
    for history in History::all(record) {
        let events = claims.0.get(&(history.output.into(), history.device.into())).map_or(&[][..], Vec::as_slice);
        let (bounds, (starts, writer, last, take, granted)) = (overrides.of(&history), Default::default());
        let obedience = &record.plant.obedience;
        let mut judge = Judge {
            history,
            events,
            bounds,
            obedience,
            merged_from,
            starts,
            writer,
            last,
            take,
            granted,
            tallies: &mut tallies,
        };
        let times = events.iter().map(|event| event.at).merge(history.writes.iter().map(|write| write.at));
        let mut events = events.iter().peekable();
        for at in times.dedup() {
            let revision = history.until(at).last().map(|held| held.revision).unwrap_or_default();
            let declared = takes.get(history.output).and_then(|takes| takes.range(..=revision).next_back());
            (judge.take, judge.granted) = (declared.and_then(|(_, &take)| take), at);
            let mut has_run = false;
            while let Some(event) = events.next_if(|event| event.at == at) {
                has_run |= judge.follow(event);
            }
            judge.at(at, has_run);
        }
        judge.finish();
    }
    tallies
}

/// By output, from each revision that has it.
fn takes(record: &Record) -> BTreeMap<String, BTreeMap<Revision, Option<Take>>> {
    let mut all = BTreeMap::<String, BTreeMap<_, _>>::new();
    for (&revision, saved) in &record.revisions {
        for relation in saved.checked().iter().flat_map(|program| &program.relations) {
            if let Kind::Output { take } = relation.kind {
                all.entry(relation.name.clone()).or_default().insert(revision, take);
            }
        }
    }
    all
}

/// What one start of a gateway has of one program.
#[derive(Clone, Copy)]
enum Standing {
    /// It has yet to claim, and has this fail-safe. An output that was in service goes on without it until then.
    Unheard(Number, Option<Time>),
    Claims(TracedClaim),
}

impl Standing {
    fn failsafe(&self) -> Number {
        let (Standing::Unheard(failsafe, _) | Standing::Claims(TracedClaim { failsafe, .. })) = *self;
        failsafe
    }

    fn is_numbered(&self) -> bool {
        matches!(self, Standing::Claims(claim) if claim.version > 0)
    }
}

/// What some claims come to.
#[derive(Clone, Copy)]
struct Merge {
    value: Number,
    reverts_to: Number,
    /// Of those that are live.
    expires: Option<Time>,
    /// Otherwise a schedule may make a fail-safe tighter than is known.
    is_exact: bool,
}

/// The write that was in force at the last case.
#[derive(Clone, Copy)]
struct Held {
    write: Write,
    /// When it was written.
    first: Merge,
    /// `None` once every program has left.
    latest: Option<Merge>,
    /// The longest that any merge has let it last.
    granted: Time,
}

struct Judge<'a, 't> {
    history: History<'a>,
    events: &'t [Event],
    bounds: Bounds<'t, 'a>,
    obedience: &'a Obedience,
    merged_from: Option<Revision>,
    starts: BTreeMap<usize, BTreeMap<ProgramName, Standing>>,
    /// The start that last made a numbered claim.
    writer: Option<usize>,
    last: Option<Held>,
    take: Option<Take>,
    /// The longest lease that the claims have allowed at this moment, in which a gateway may have had several turns.
    granted: Time,
    tallies: &'t mut Tallies,
}

impl Judge<'_, '_> {
    /// Says whether it is the writer's.
    fn follow(&mut self, &Event { at, start, ref program, step }: &Event) -> bool {
        let is_of_this_start = |version: u64| {
            let is_beside = |claim: TracedClaim| claim.version / VERSIONS_IN_A_PERMIT == version / VERSIONS_IN_A_PERMIT;
            self.events.iter().any(|it| it.start == start && matches!(it.step, Step::Claims(claim) if is_beside(claim)))
        };
        let programs = self.starts.entry(start).or_default();
        match step {
            Step::Assigned(failsafe) => {
                // An earlier start's write does not keep an output in service.
                let was_mains = self
                    .history
                    .until(at)
                    .iter()
                    .rfind(|it| it.at < at)
                    .is_some_and(|it| Some(it.revision) < self.merged_from && is_of_this_start(it.version));
                // Nor does one that it has made before `main` left.
                let was_mains = was_mains && !self.events.iter().any(|it| it.start == start && it.at < at);
                let is_in_service = was_mains || programs.values().any(Standing::is_numbered);
                let unheard = Standing::Unheard(failsafe, is_in_service.then(|| at + WITHIN));
                if let Standing::Unheard(known, _) = programs.entry(program.clone()).or_insert(unheard) {
                    *known = failsafe;
                }
                return false;
            }
            Step::Claims(claim) => {
                programs.insert(program.clone(), Standing::Claims(claim));
                let is_new = claim.version > 0 && claim.source != Source::Lapse;
                self.writer = is_new.then_some(start).or(self.writer);
            }
            Step::Leaves => {
                // One that claims again under the same plans had only lost the device, and has still counted as its fail-safe.
                let is_later = |it: &&Event| it.at > at && (it.start, &it.program) == (start, program);
                if let Some(Event { step: Step::Claims(_), .. }) = self.events.iter().find(is_later)
                    && let Some(standing) = programs.get_mut(program)
                {
                    *standing = Standing::Unheard(standing.failsafe(), None);
                } else {
                    programs.remove(program);
                }
            }
        }
        self.granted = self.granted.max(self.longest_lease(at));
        self.writer == Some(start)
    }

    /// With the claims that end by then taken to have lapsed. `None` unless the writer has a numbered claim.
    fn merge(&self, now: Time, ended_by: Time) -> Option<Merge> {
        let programs = self.starts.get(&self.writer?)?.values();
        programs.clone().find(|it| it.is_numbered())?;
        let (mut values, mut failsafes, mut ends, mut is_exact) = (Vec::new(), Vec::new(), Vec::new(), true);
        for standing in programs {
            match *standing {
                Standing::Unheard(_, awaited_until) if Some(now) < awaited_until => {}
                Standing::Unheard(failsafe, _) => {
                    values.push(failsafe);
                    failsafes.push(failsafe);
                    is_exact = false;
                }
                Standing::Claims(claim) if claim.source == Source::Lapse || time(claim.expires) <= ended_by => {
                    is_exact &= claim.version > 0;
                    values.push(claim.failsafe);
                    failsafes.push(claim.failsafe);
                }
                Standing::Claims(claim) => {
                    values.extend((!claim.abstains).then_some(claim.value));
                    failsafes.push(claim.failsafe);
                    ends.push(time(claim.expires));
                }
            }
        }
        let tightest = |all: Vec<Number>| all.into_iter().reduce(|a, b| if self.is_tighter(b, a) { b } else { a });
        let reverts_to = tightest(failsafes)?;
        let (value, expires) = (tightest(values).unwrap_or(reverts_to), ends.into_iter().min());
        Some(Merge { value, reverts_to, expires, is_exact })
    }

    /// Whether the writer has a claim that was numbered under the same permit.
    fn has_a_claim_beside(&self, version: u64) -> bool {
        let is_beside = |claim: &TracedClaim| claim.version / VERSIONS_IN_A_PERMIT == version / VERSIONS_IN_A_PERMIT;
        let mut programs = self.writer.iter().flat_map(|writer| self.starts[writer].values());
        programs.any(|it| matches!(it, Standing::Claims(claim) if is_beside(claim)))
    }

    fn is_tighter(&self, one: Number, other: Number) -> bool {
        if self.take == Some(Take::Max) { one > other } else { one < other }
    }

    /// The end of the earliest claim. If the write in force is still there as that ends, and its value stays, that of the next.
    fn longest_lease(&self, now: Time) -> Time {
        let (writes, mut end) = (self.history.writes, now - ROUNDING);
        let replaced = writes.get(self.history.until(now).len()).map_or(Time::NEVER, |next| next.at);
        let value = self.merge(now, now + EARLY).map(|merge| merge.value);
        while let Some(Merge { value: then, expires: Some(next), .. }) = self.merge(now, end)
            && end - EARLY <= replaced
            && (end <= now + EARLY || Some(then) == value)
        {
            end = next;
        }
        end
    }

    /// `has_run` says whether the writer has traced a claim at this time.
    fn at(&mut self, at: Time, has_run: bool) {
        let history = self.history;
        let Some(&write) = history.until(at).last().filter(|it| it.expires != Time::NEVER) else { return };
        self.last.iter_mut().for_each(|last| last.granted = last.granted.max(self.granted));
        if self.is_an_old_disks_late_failsafe(at) {
            return;
        }
        if write.source == Source::Lapse && write.at == at && !has_run {
            self.check_an_unnumbered_failsafe(&write);
            return self.check_reversion(&write);
        }
        if !has_run && write.at != at {
            return;
        }
        // A later start writes the fail-safe of an output that has been dropped, with no claim.
        let is_dropped = !has_run && write.source == Source::Failsafe && !self.has_a_claim_beside(write.version);
        let Some(exact) = self.merge(at, at - ROUNDING).filter(|_| !is_dropped) else {
            return self.last.iter_mut().for_each(|last| last.latest = None);
        };
        // A start's first write waits until each program has spoken.
        if !exact.is_exact && !self.has_a_claim_beside(write.version) {
            return;
        }
        let gives = |merge: &Merge| {
            write.value == merge.value
                || self.bounds.may_turn(merge.value, &Write { at, ..write })
                || !merge.is_exact && (self.is_tighter(write.value, merge.value) || write.source == Source::Lapse)
        };
        let early = |last: &Merge| self.merge(at, last.expires.filter(|&end| end <= at + EARLY)?);
        let merge = std::iter::successors(Some(exact), early).find(gives);
        let wrong = || format!("held {} while its programs' claims came to {}", write.value, exact.value);
        self.tallies.phantom.case(&history, at, merge.is_none().then(wrong));
        let (merge, granted) = (merge.unwrap_or(exact), self.granted.max(self.longest_lease(at)));
        match &mut self.last {
            Some(last) if last.write.version == write.version => {
                (last.latest, last.granted) = (Some(merge), granted.max(last.granted))
            }
            _ => {
                self.check_lease();
                self.check_that_it_was_needed(&write, &merge);
                self.last = Some(Held { write, first: merge, latest: Some(merge), granted });
            }
        }
    }

    /// Whether the write in force is one of those, which the plant counts apart. The gateway that has the claims cannot know of it.
    fn is_an_old_disks_late_failsafe(&self, at: Time) -> bool {
        let History { output, device, .. } = self.history;
        let [.., before, write] = self.history.until(at) else { return false };
        let mut forgetful = self.obedience.forgetful_failsafes.iter();
        write.revision < before.revision && forgetful.any(|it| (&*it.0, &*it.1, it.2) == (output, device, write.at))
    }

    /// A start with no permit has ended a lease, and has just traced each program's fail-safe.
    fn check_an_unnumbered_failsafe(&mut self, lapse: &Write) {
        let Some(event) = self.events.iter().find(|it| it.is_behind_the_lapse(lapse)) else { return };
        let failsafes = self.starts[&event.start].values().map(Standing::failsafe);
        let Some(tightest) = failsafes.reduce(|a, b| if self.is_tighter(b, a) { b } else { a }) else { return };
        let wrong = || format!("fell back to {}, but its programs' fail-safes came to {tightest}", lapse.value);
        self.tallies.stale.case(&self.history, lapse.at, (!self.bounds.may_turn(tightest, lapse)).then(wrong));
    }

    /// The equipment has fallen back, and no claim was traced at that moment.
    fn check_reversion(&mut self, lapse: &Write) {
        let last = self.last.filter(|last| last.write.version == lapse.version && lapse.at == lapse.expires);
        let Some(Merge { reverts_to, expires, is_exact, .. }) = last.and_then(|last| last.latest) else { return };
        let wrong = if expires.is_some_and(|end| lapse.at + ROUNDING < end) {
            Some("lapsed before any of its programs' claims did".to_owned())
        } else {
            let is_right = !is_exact || self.bounds.may_turn(reverts_to, lapse);
            (!is_right)
                .then(|| format!("fell back to {}, but its programs' fail-safes came to {reverts_to}", lapse.value))
        };
        self.tallies.stale.case(&self.history, lapse.at, wrong);
    }

    fn check_that_it_was_needed(&mut self, write: &Write, merge: &Merge) {
        let Some(Held { write: last, first, .. }) = self.last else { return };
        let follows_it = self.history.until(write.at).iter().rev().nth(1) == Some(&last);
        let is_the_same = (last.value, last.source, first.reverts_to) == (write.value, write.source, merge.reverts_to);
        // Only a new start cannot know what is in force.
        let resumes = last.version / VERSIONS_IN_A_PERMIT < write.version / VERSIONS_IN_A_PERMIT
            && self.obedience.only_resumed(self.history.output, self.history.device, write.version);
        let is_exact = first.is_exact && merge.is_exact;
        let is_needless = follows_it && last.source != Source::Lapse && is_the_same && is_exact && !resumes;
        let again = || format!("was set to {} again while version {} held it", last.value, last.version);
        self.tallies.duplicate.case(&self.history, write.at, is_needless.then(again));
    }

    fn check_lease(&mut self) {
        if let Some(Held { write, granted, .. }) = self.last.filter(|last| last.write.source == Source::Rule) {
            let too_long =
                || format!("had a lease until {}, and the earliest of its claims until {granted}", write.expires);
            self.tallies.stale.case(&self.history, write.at, (write.expires > granted + ROUNDING).then(too_long));
        }
    }

    /// Judges the last lease, and finds any version that came twice, or a value with no claims behind it at all.
    fn finish(mut self) {
        self.check_lease();
        let history = self.history;
        for (one, next) in history.sent().tuple_windows().filter(|(one, next)| one.version == next.version) {
            self.tallies.duplicate.case(&history, next.at, Some(format!("got version {} twice", one.version)));
        }
        let is_merged = |write: &&Write| Some(write.revision) >= self.merged_from && write.expires != Time::NEVER;
        if let Some(write) = history.computed().find(is_merged).filter(|_| self.writer.is_none()) {
            self.tallies.phantom.case(&history, write.at, Some("had a value that no program claimed".to_owned()));
        }
    }
}
