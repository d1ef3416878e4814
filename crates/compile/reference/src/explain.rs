//! Why a device has its setpoint.

use poletop_language::{Fault, Number, RelationId, RuleId, Value};

use crate::run::Mark;
use crate::table::Cell;
use crate::{Run, Undecided, binding, choose};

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
    pub value: Number,
    pub variables: Vec<(String, Value)>,
}

impl<'p> Run<'_, 'p> {
    /// `None` if there is no such output or device. Runs the output's rules again, so it costs part of a run.
    pub fn explain(&self, output: &str, device: &str) -> Option<Explanation> {
        let program = self.reference.program;
        let output = program.relation_named(output).filter(|&output| program.relations[output].has_setpoints())?;
        let device = self.device(output, device)?;
        Some(match (self.mark(output, device), choose(self.reference.program, &self.tables, output, device)) {
            (Some(&Mark::Missing { input, device }), _) => Explanation::MissingReading { input, device: device.into() },
            (Some(Mark::Fault(faulted)), _) => {
                Explanation::Fault { rule: faulted.rule, fault: faulted.fault, variables: faulted.variables.clone() }
            }
            (None, Err(Undecided::NoCandidate)) => Explanation::NoCandidate,
            (None, Err(Undecided::Conflict)) => Explanation::Conflict(self.candidates(output, device)),
            (None, Ok(value)) => {
                let mut others = self.candidates(output, device);
                let winner = others.remove(others.iter().position(|candidate| candidate.value == value)?);
                Explanation::Rule { winner, others }
            }
        })
    }

    fn candidates(&self, output: RelationId, device: &'p str) -> Vec<Candidate> {
        let mut candidates = std::collections::BTreeMap::new();
        for clause in self.reference.strata.iter().flatten().filter(|clause| clause.rule.head == output) {
            binding::for_each(clause, &self.tables, |binding| {
                if let Some(row) = binding.head(clause).ok().filter(|row| row[0] == Cell::Text(device)) {
                    let (rule, value) = (clause.id, row[1].number());
                    let candidate = || Candidate { rule, value, variables: binding.named(clause) };
                    candidates.entry((rule, value)).or_insert_with(candidate);
                }
            });
        }
        candidates.into_values().collect()
    }
}
