//! The outcome, with each violation told as the events that led to it.

use std::fmt;
use std::time::Duration;

use itertools::Itertools;
use poletop_plan::NodeId;
use poletop_record::{Answer, Operation, Promises, Record, Source, Time, Write};

use crate::history::History;
use crate::tally::{Finding, Tallies, Tally};

/// How far back a story goes, and how many of the latest events of each kind it tells.
const LEAD_UP: Duration = Duration::from_secs(10);
const EVENTS_OF_A_KIND: usize = 6;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    pub violations: Promises,
    pub checked: Promises,
    /// Cases that were left out by sampling, or that the record cannot decide.
    pub unchecked: Promises,
    /// The earliest few of each check.
    pub examples: Vec<Violation>,
    /// Each fail-safe or short value in a lull that is not held against promise 1, with the burst of lost packets that caused it.
    /// And each command that was withheld with an alarm, each override that a gateway with no disk lifted for a moment, and each
    /// value that was written again as an override came or went.
    pub excused: Vec<String>,
    /// As in [`poletop_record::Totals`]. They are not held against promise 4, but equipment that took them would break it.
    pub late_failsafes: u64,
    /// How long each acknowledged change took to be in force at each output and state that it concerned and could reach.
    /// These are the cases of the check `in_force`. A run with no traces shows only its writes.
    pub times_in_force: Vec<crate::InForce>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub check: &'static str,
    /// Whether it is a miss of promise 1 on harsh links, by a device that had converged in time and did so again. That
    /// breaks the promise like any other miss, but has other causes.
    pub is_relapse: bool,
    pub at: Time,
    pub what: String,
    /// The device's writes, the faults and the operator's requests before it, in order.
    pub events: Vec<(Time, String)>,
    pub evidence: Vec<String>,
}

impl Verdict {
    pub(crate) fn new(record: &Record, mut tallies: Tallies) -> Verdict {
        let count = |of: fn(&Tally) -> u64| Promises {
            convergence: of(&tallies.convergence),
            stale: of(&tallies.stale),
            mixed_revision: of(&tallies.mixed_revision),
            phantom: of(&tallies.phantom),
            lost_save: of(&tallies.lost_save),
            order: of(&tallies.order),
            duplicate: of(&tallies.duplicate),
            reversal: of(&tallies.reversal),
            in_force: of(&tallies.in_force),
            omission: of(&tallies.omission),
            overrides: of(&tallies.overrides),
            schedules: of(&tallies.schedules),
            bystanders: of(&tallies.bystanders),
        };
        let (violations, checked, unchecked) =
            (count(|it| it.violations), count(|it| it.checked), count(|it| it.unchecked));
        let excused = tallies.each().into_iter().flat_map(|tally| &tally.excused).sorted();
        let excused = excused.map(|it| format!("at {} s {}", it.at, it.told())).collect();
        let examples = violations.named().into_iter().zip(tallies.each()).flat_map(|((check, _), tally)| {
            tally.examples.drain(..).map(move |finding| Violation::new(record, check, finding))
        });
        let (examples, late_failsafes) = (examples.collect(), record.plant.totals.late_failsafes);
        let times_in_force = tallies.times_in_force;
        Verdict { violations, checked, unchecked, examples, excused, late_failsafes, times_in_force }
    }

    pub fn promises_kept(&self) -> bool {
        self.violations.total() == 0
    }
}

impl Violation {
    fn new(record: &Record, check: &'static str, finding: Finding) -> Violation {
        let (what, Finding { is_relapse, at, subject, evidence, .. }) = (finding.told(), finding);
        let recent = |time: Time| at - LEAD_UP <= time && time <= at;
        let writes = subject.as_ref().map_or(&[][..], |(output, device)| History::of(record, output, device).until(at));
        let faults = record.all_faults().into_iter().filter(|fault| recent(fault.at));
        let operations = record.operator.iter().chain(record.run.overrides.iter().map(|it| &it.operation));
        let operations = operations.filter(|operation| recent(operation.sent));

        let mut events = latest(writes.iter().map(|write| (write.at, tell_write(record, write))));
        events.extend(latest(faults.map(|fault| (fault.at, format!("fault: {:?} {}", fault.kind, fault.controller)))));
        events.extend(latest(operations.map(|operation| (operation.sent, tell_operation(operation)))));
        events.sort_by_key(|&(at, _)| at);
        Violation { check, is_relapse, at, what, events, evidence }
    }
}

fn latest(events: impl DoubleEndedIterator<Item = (Time, String)>) -> Vec<(Time, String)> {
    let mut latest: Vec<_> = events.rev().take(EVENTS_OF_A_KIND).collect();
    latest.reverse();
    latest
}

pub fn tell_write(record: &Record, write: &Write) -> String {
    let Write { revision, version, value, expires, .. } = write;
    let writer = record.run.roster.0.iter().find(|member| NodeId::of(&member.name) == write.controller);
    let writer = writer.map_or("its gateway", |member| &member.name);
    let kind = match write.source {
        Source::Lapse => return format!("version {version} lapsed to {value}"),
        Source::Rule => "computed",
        Source::Failsafe => "fail-safe",
    };
    format!("{writer} wrote {value} ({kind}) as version {version} of revision {revision}, until {expires}")
}

fn tell_operation(Operation { verb, what, answered, answer, .. }: &Operation) -> String {
    match answer {
        Answer::Saved(revision) => format!("operator: {verb} {what}, saved as revision {revision} at {answered}"),
        Answer::Refused => format!("operator: {verb} {what}, refused at {answered}"),
        Answer::Unknown => format!("operator: {verb} {what}, never answered"),
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} at {} s: {}", self.check, self.at, self.what)?;
        self.events.iter().try_for_each(|(at, event)| writeln!(f, "  {:>11}  {event}", at.to_string()))?;
        self.evidence.iter().try_for_each(|line| writeln!(f, "  | {line}"))
    }
}

/// A table of the counts, and then the examples.
impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<15}{:>12}{:>12}{:>12}", "check", "violations", "checked", "unchecked")?;
        let rows = itertools::izip!(self.violations.named(), self.checked.named(), self.unchecked.named());
        for ((check, violations), (_, checked), (_, unchecked)) in rows {
            writeln!(f, "{check:<15}{violations:>12}{checked:>12}{unchecked:>12}")?;
        }
        if !self.excused.is_empty() {
            writeln!(f, "\nExcused, by lost packets, an alarm or a lost disk: {}", self.excused.len())?;
        }
        self.excused.iter().try_for_each(|line| writeln!(f, "  {line}"))?;
        if self.late_failsafes > 0 {
            writeln!(
                f,
                "\nFail-safes that came out of order from a gateway with an old disk: {}",
                self.late_failsafes
            )?;
        }
        self.examples.iter().try_for_each(|violation| write!(f, "\n{violation}"))
    }
}
