//! What each check has looked at and found.

use poletop_language::ProgramName;
use poletop_record::{Record, Time};

use crate::history::History;
use crate::verdict::tell_write;

/// A broken system breaks the same promise a million times, and the first few tell the story.
const EXAMPLES: usize = 3;

#[derive(Default)]
pub struct Tally {
    pub checked: u64,
    /// Cases left out by sampling, or that the record cannot decide.
    pub unchecked: u64,
    pub violations: u64,
    /// The earliest.
    pub examples: Vec<Finding>,
    /// Each fail-safe that lost packets account for, and each command that was withheld with an alarm. And each
    /// override that a gateway with no disk lifted for a moment.
    pub excused: Vec<Finding>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Finding {
    /// See [`crate::Violation::is_relapse`]. It comes first, so that relapses crowd nothing worse out of the examples.
    pub is_relapse: bool,
    pub at: Time,
    /// The output and device, if it is about one.
    pub subject: Option<(String, String)>,
    pub what: String,
    /// The readings that it was judged on, or where they came from.
    pub evidence: Vec<String>,
}

impl Finding {
    pub fn new(at: Time, what: String) -> Finding {
        Finding { is_relapse: false, at, subject: None, what, evidence: Vec::new() }
    }

    pub fn about(self, output: &str, device: &str) -> Finding {
        Finding { subject: Some((output.into(), device.into())), ..self }
    }

    /// What happened, and to which device.
    pub fn told(&self) -> String {
        self.subject.as_ref().map_or(String::new(), |(output, device)| format!("{output}({device}) ")) + &self.what
    }
}

impl Tally {
    /// `describe` is called only if this is among the earliest.
    pub fn violated(&mut self, at: Time, describe: impl FnOnce() -> Finding) {
        self.violations += 1;
        if self.examples.get(EXAMPLES - 1).is_none_or(|last| at <= last.at) {
            self.keep([describe()]);
        }
    }

    pub fn found(&mut self, finding: Finding) {
        self.violations += 1;
        self.keep([finding]);
    }

    /// One case at one device, with what is wrong with it, if anything.
    pub fn case(&mut self, history: &History, at: Time, wrong: Option<String>) {
        self.checked += 1;
        if let Some(what) = wrong {
            self.violated(at, || Finding::new(at, what).about(history.output, history.device));
        }
    }

    pub fn add(&mut self, other: Tally) {
        self.checked += other.checked;
        self.unchecked += other.unchecked;
        self.violations += other.violations;
        self.excused.extend(other.excused);
        self.keep(other.examples);
    }

    fn keep(&mut self, findings: impl IntoIterator<Item = Finding>) {
        self.examples.extend(findings);
        self.examples.sort();
        self.examples.truncate(EXAMPLES);
    }
}

#[derive(Default)]
pub struct Tallies {
    pub convergence: Tally,
    pub stale: Tally,
    pub mixed_revision: Tally,
    pub phantom: Tally,
    pub lost_save: Tally,
    pub order: Tally,
    pub duplicate: Tally,
    pub reversal: Tally,
    pub in_force: Tally,
    pub omission: Tally,
    pub overrides: Tally,
    pub schedules: Tally,
    pub bystanders: Tally,
    pub times_in_force: Vec<crate::InForce>,
}

impl Tallies {
    /// In the order of `Promises::named`.
    pub fn each(&mut self) -> [&mut Tally; 13] {
        let Tallies {
            convergence,
            stale,
            mixed_revision,
            phantom,
            lost_save,
            order,
            duplicate,
            reversal,
            in_force,
            omission,
            overrides,
            schedules,
            bystanders,
            times_in_force: _,
        } = self;
        [
            convergence,
            stale,
            mixed_revision,
            phantom,
            lost_save,
            order,
            duplicate,
            reversal,
            in_force,
            omission,
            overrides,
            schedules,
            bystanders,
        ]
    }

    /// They were found in the record of one program's claims.
    pub fn of(mut self, program: &ProgramName, alone: &Record) -> Tallies {
        for finding in self.each().into_iter().flat_map(|tally| tally.examples.iter_mut().chain(&mut tally.excused)) {
            finding.what += &format!(", as `{program}` claimed it");
            let claims = finding.subject.iter().flat_map(|it| History::of(alone, &it.0, &it.1).until(finding.at));
            let claims = Vec::from_iter(claims);
            let latest = Vec::from_iter(
                claims[claims.len().saturating_sub(4)..]
                    .iter()
                    .map(|it| format!("claim at {}: {}", it.at, tell_write(alone, it))),
            );
            finding.evidence.extend(latest);
        }
        self
    }

    pub fn merged(mut self, mut other: Tallies) -> Tallies {
        self.each().into_iter().zip(other.each()).for_each(|(ours, theirs)| ours.add(std::mem::take(theirs)));
        self.times_in_force.append(&mut other.times_in_force);
        self
    }
}
