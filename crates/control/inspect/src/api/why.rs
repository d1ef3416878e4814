//! The reason for a setpoint.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Cell;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Why {
    /// The keepers' newest.
    pub revision: u64,
    pub program: String,
    pub device: String,
    /// One for each output that has this device.
    pub outputs: Vec<Account>,
}

/// One setpoint that was really served, and the very readings that it came from.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Account {
    pub output: String,
    pub site: String,
    pub holder: Option<String>,
    /// `None` if nobody can say.
    pub setpoint: Option<Setpoint>,
    pub reason: Reason,
    /// The cut: every reading behind the setpoint. The device's own come first.
    pub readings: Vec<Reading>,
    /// Readings of the scope that were not in the cut, optional or not. The device's own come first.
    pub missing: Vec<Missing>,
    /// Set if the reference run on the cut gives something else than was served: a bug. `reason` is the reference's.
    pub disagreement: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Setpoint {
    pub value: f64,
    pub source: Source,
    pub version: u64,
    /// At which the plan of its scope last changed.
    pub revision: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    Rule,
    /// The controller wrote the fail-safe.
    Failsafe,
    /// The lease ran out, and the device went to its fail-safe by itself.
    Lapsed,
    /// No controller that answers can speak for the device. Unless one that is cut off has it, it is at its fail-safe.
    Presumed,
    /// The program no longer has this output, so the device stays at its last fail-safe.
    Dropped,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Reason {
    /// `others` lost to `take`, or agree.
    Rule { winner: Candidate, others: Vec<Candidate> },
    /// It could depend on this reading, which is not optional.
    MissingReading { missing: Missing },
    /// It could depend on a value that cannot be computed.
    Fault { rule: Rule, fault: String, variables: Vec<Variable> },
    /// No rule gives it a value.
    NoCandidate,
    /// Rules give it different values, and the output has no `take`.
    Conflict { candidates: Vec<Candidate> },
    /// No fresh answer reaches the site. `silent` are the neighbours that it does not hear.
    Lapsed { silent: Vec<String> },
    /// No host of the site both holds it and answers.
    Unreachable { hosts: Vec<String> },
    /// The deploy at this revision dropped the output, and left it unwritten.
    Dropped { revision: u64 },
    /// The program sets it, but the device's driver cannot write it.
    Unwritable,
    /// The cut could not be rebuilt, as in the middle of a rollout.
    Untraced { why: String },
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Candidate {
    pub rule: Rule,
    pub value: f64,
    pub variables: Vec<Variable>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Rule {
    /// Counts from 1.
    /// Only for a rule in a file that the program names with `use`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file: Option<String>,
    pub line: usize,
    pub text: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Variable {
    pub name: String,
    pub value: Cell,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Reading {
    pub input: String,
    pub device: String,
    pub site: String,
    pub values: Vec<Variable>,
    /// When its own site chose it.
    pub age_ms: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Missing {
    pub input: String,
    pub device: String,
    pub site: String,
    /// Nothing at all came from the site. Otherwise the site was heard, and the device was not.
    pub site_silent: bool,
}

/// As in JSON.
impl std::fmt::Display for Source {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}
