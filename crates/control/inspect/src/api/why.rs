//! The reason for a setpoint.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Cell;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Why {
    /// Set if the keeper that answered cannot show that it has all that was saved. It says why.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_current: Option<String>,
    /// The keepers' newest.
    pub revision: u64,
    /// The file of `main`, or with no such program that of the first.
    pub program: String,
    pub device: String,
    /// One for each output and state that has this device.
    pub outputs: Vec<Account>,
    /// Those of this device, and of the devices whose readings are behind its setpoints or are missing there.
    #[serde(default)]
    pub troubles: Vec<super::Trouble>,
}

/// One setpoint that was really served, and the very readings that it came from.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Account {
    pub output: String,
    /// The name of the program that it is about. Where several set the output, it is the one whose claim has won.
    #[serde(default)]
    pub program: Option<String>,
    pub site: String,
    /// The host whose answer it was, or else the one that serves the site.
    pub holder: Option<String>,
    /// `None` for an output that was dropped.
    #[serde(default)]
    pub gateway: Option<String>,
    /// `None` if nobody can say, if the driver could not write it, or for a state.
    pub setpoint: Option<Setpoint>,
    /// Set if the equipment has yet to show that it has the setpoint, or shows that it has not. It says which.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unconfirmed: Option<String>,
    /// Whether the output is declared `hold`, and so has no fail-safe value.
    #[serde(default)]
    pub holds: bool,
    /// For a state, its row. That is empty if its gateway is not heard.
    #[serde(default)]
    pub state: Option<Vec<Variable>>,
    /// What the gateway was last told to do, unless that has grown too old.
    #[serde(default)]
    pub command: Option<Command>,
    pub reason: Reason,
    /// The cut: every reading behind the setpoint. The device's own come first.
    pub readings: Vec<Reading>,
    /// Readings that could have reached it and were not in the cut, optional or not. The device's own come first.
    pub missing: Vec<Missing>,
    /// Set if the reference run on the cut gives something else than was served: a bug. `reason` is the reference's.
    pub disagreement: Option<String>,
    /// Those that its gateway has for it. `reason` and `command` are as the rules gave them, before these.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub overrides: Vec<Bound>,
    /// This program's, if the output has a fail-safe and has been written.
    #[serde(default)]
    pub claim: Option<Claim>,
    /// A command that the rules give, and that its gateway has not put in force.
    #[serde(default)]
    pub held_back: Option<HeldBack>,
    /// The same for each other program that sets the output.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(no_recursion)]
    pub others: Vec<Account>,
}

/// What a program asks of an output, before any override.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Claim {
    #[serde(default)]
    pub has_won: bool,
    /// It leaves the device to the other programs.
    #[serde(default)]
    pub abstains: bool,
    /// `None` if it abstains, asks for the fail-safe, or its lease has ended.
    pub value: Option<f64>,
    pub failsafe: f64,
    /// What is left of its lease.
    pub left_ms: u32,
    /// That of its plan.
    pub revision: u64,
    /// The controller whose answer it was, or the gateway itself.
    pub source: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HeldBack {
    /// `None` if the gateway did not get so far as to compute it.
    pub command: Option<Command>,
    /// That of its plan.
    pub revision: u64,
    /// Such as `an override is on its way to the gateway`.
    pub because: String,
}

/// What one override allows a setpoint.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Bound {
    pub name: String,
    pub owner: String,
    pub reason: String,
    /// Such as `at most 0`.
    pub allows: String,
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
    /// The rules give a value, and an override holds it at a bound.
    Override,
    /// The output is declared `hold` and no rule gives it a value, so the device is left as it is.
    Hold,
    /// The rules gave no value that can be trusted.
    Failsafe,
    /// The lease ran out, and the device went to its fail-safe by itself.
    Lapsed,
    /// Its gateway is not heard, or has only just started. Unless a host that is cut off serves it, it is at its fail-safe
    /// once its lease has ended. Under a lease of over 2 s no value is given.
    Presumed,
    /// Its gateway's driver cannot reach the device, or the device does not take the value.
    Unwritten,
    /// The program no longer has this output, so the device stays at its last fail-safe.
    Dropped,
}

impl Source {
    /// Whether the device is at its fail-safe for any reason, or presumed to be.
    pub fn is_failsafe(self) -> bool {
        !matches!(self, Source::Rule | Source::Override | Source::Hold | Source::Unwritten)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Command {
    pub kind: CommandKind,
    /// By column. There are none for `hold` and `failsafe`.
    pub values: Vec<Variable>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CommandKind {
    /// Write this value to an output.
    Set,
    /// Set every column of a state at once.
    Next,
    /// Change each column of a state by this much a second.
    Rate,
    Hold,
    Failsafe,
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
    /// Answers reach its gateway, which takes none. `held_back` says why.
    HeldBack,
    /// No rule gives it a value.
    NoCandidate,
    /// No rule gives it a value, and the program is declared to abstain then.
    Abstains,
    /// Rules give it different values, and the output has no `take`.
    Conflict { candidates: Vec<Candidate> },
    /// No fresh answer reaches the gateway. `silent` are the sites of its scope that are not heard.
    Lapsed { silent: Vec<String> },
    /// It needs something from the site `parent`, higher in its scope's tree, none of whose hosts can be reached.
    Partitioned { parent: String },
    /// A host of the site answers, and the device's gateway does not answer that host.
    GatewaySilent,
    /// The gateway has a value for it, and its driver cannot get that to the device.
    WriteFailed { why: String },
    /// No host that is computing the site answers.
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
    /// Left out for a rule in the first file of `main`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file: Option<String>,
    /// Counts from 1.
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
    /// Of the oldest reading in its gateway's frame, when its own site chose that.
    pub age_ms: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Missing {
    pub input: String,
    pub device: String,
    pub site: String,
    /// Nothing at all came from the site. Otherwise the site was heard, and the device was not.
    pub site_silent: bool,
    #[serde(default)]
    pub gateway: String,
    /// The site was heard, and nothing came to it from the gateway.
    #[serde(default)]
    pub gateway_silent: bool,
    /// The input is a schedule. If its gateway was heard, that had no row for the time, or did not trust its clock.
    #[serde(default)]
    pub is_scheduled: bool,
    /// The input is the timer of a `for`. If its gateway was heard, a fault has hidden whether its atom held all along.
    #[serde(default)]
    pub is_timer: bool,
}

/// As in JSON.
impl std::fmt::Display for Source {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// As in JSON.
impl std::fmt::Display for CommandKind {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}
