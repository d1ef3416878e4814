//! Why a device has its setpoint.

use std::collections::BTreeMap;

use poletop_language::{Atom, Fault, Number, RelationId, RuleId, Term, Value};

use crate::run::Mark;
use crate::table::Cell;
use crate::{Command, Run, binding};

/// All but the first are reasons for a fail-safe.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Explanation {
    /// `others` are the candidates that lost to `take`, or that agree.
    Rule {
        winner: Candidate,
        others: Vec<Candidate>,
    },
    /// One of the missing readings that the setpoint could depend on.
    MissingReading {
        input: RelationId,
        device: String,
    },
    /// One of the faults that it could depend on. An aggregate's total has no variables.
    Fault {
        rule: RuleId,
        fault: Fault,
        variables: Vec<(String, Value)>,
    },
    NoCandidate,
    /// Different candidates, and no `take`.
    Conflict(Vec<Candidate>),
}

/// A value that a rule offers a device, with the first binding that gives it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Candidate {
    pub rule: RuleId,
    /// For a state, that of its first column.
    pub value: Number,
    pub variables: Vec<(String, Value)>,
}

impl<'p> Run<'_, 'p> {
    /// For an output or a state; `None` if there is no such thing or device. Runs its rules again, so it costs part of
    /// a run. A `next` hides every `rate`, and `NoCandidate` is the reason for a `hold` too.
    pub fn explain(&self, name: &str, device: &str) -> Option<Explanation> {
        let (output, device) = self.find(name, device)?;
        self.verdict(output, device, || self.candidates(output, Some(device)).remove(device).unwrap_or_default())
    }

    /// The same for each device of an output, for the cost of explaining one.
    pub fn explain_all(&self, output: RelationId) -> BTreeMap<&'p str, Explanation> {
        if self.reference.left_out(output).is_some() {
            return BTreeMap::new();
        }
        let mut candidates = self.candidates(output, None);
        let explain =
            |device| Some((device, self.verdict(output, device, || candidates.remove(device).unwrap_or_default())?));
        self.reference.devices(output).filter_map(explain).collect()
    }

    fn verdict(
        &self,
        output: RelationId,
        device: &'p str,
        candidates: impl FnOnce() -> Vec<Candidate>,
    ) -> Option<Explanation> {
        let latch = self.latch_in_force(output, device);
        let winner = match (self.mark(output, device).filter(|_| latch.is_none()), self.command_of(output, device)) {
            (Some(&Mark::Missing { input, device }), _) => {
                return Some(Explanation::MissingReading { input, device: device.into() });
            }
            (Some(Mark::Fault(faulted)), _) => {
                let (program, variables) = (self.reference.program, faulted.variables.clone());
                if let Some(Atom { relation, terms, .. }) = program.missing_timer(faulted.rule)
                    && let Term::Variable(timed) = terms[0]
                    && let name = &program.rules[faulted.rule].variables[timed].name
                    && let Some((_, Value::Text(device))) = variables.iter().find(|it| it.0 == *name)
                {
                    return Some(Explanation::MissingReading { input: *relation, device: device.to_string() });
                }
                return Some(Explanation::Fault { rule: faulted.rule, fault: faulted.fault, variables });
            }
            (None, Command::Set(value) | Command::Numbered(value, _)) => Some(value),
            (None, Command::Next(values) | Command::Rate(values)) => values.first().copied(),
            (None, Command::Hold | Command::Failsafe) => None,
        };
        let mut others = candidates();
        let has_won = |it: &Candidate| Some(it.value) == winner && latch.is_none_or(|latch| latch.rule == it.rule);
        Some(match others.iter().position(has_won) {
            Some(at) => Explanation::Rule { winner: others.remove(at), others },
            None if others.is_empty() => Explanation::NoCandidate,
            None => Explanation::Conflict(others),
        })
    }

    /// By device, for one or for all.
    fn candidates(&self, output: RelationId, only: Option<&'p str>) -> BTreeMap<&'p str, Vec<Candidate>> {
        let mut candidates = BTreeMap::new();
        for clause in self.reference.strata.iter().flatten().filter(|clause| clause.rule.head == output) {
            binding::for_each(clause, &self.tables, |binding| {
                if let Some(row) =
                    binding.head(clause).ok().filter(|row| only.is_none_or(|it| row[0] == Cell::Text(it)))
                {
                    let (rule, value) = (clause.id, row[1].number());
                    let candidate = || Candidate { rule, value, variables: binding.named(clause) };
                    candidates.entry((rule, row)).or_insert_with(candidate);
                }
            });
        }
        if !self.reference.program.relations[output].has_setpoints() {
            let winning_kind = candidates.keys().filter_map(|(_, row)| row.last().copied()).max();
            candidates.retain(|(_, row), _| row.last().copied() == winning_kind);
        }
        let mut by_device: BTreeMap<_, Vec<_>> = BTreeMap::new();
        candidates.into_iter().for_each(|((_, row), it)| by_device.entry(row[0].text()).or_default().push(it));
        by_device
    }
}
