//! The kinds of output, and what a part can tell a gateway to do with each.

use std::sync::Arc;

use poletop_number::Number;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::overrides::{Allowed, LIMIT, Stop};

/// What a gateway does with an output when no rule speaks for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputKind {
    /// A setpoint that falls back to this value when its lease ends.
    Leased { failsafe: Number, take: Option<Take>, stop: Stop },
    /// A setpoint declared `hold`. The device is left as it is.
    Hold(Repeats),
    /// A state, which the gateway keeps and reports as the input of the same name.
    State(Arc<StateSpec>),
}

/// Which of several values a leased output takes. That is also the direction in which it is tightened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Take {
    Min,
    Max,
}

impl Take {
    /// Whether one value is tighter than the other.
    pub fn prefers(self, one: Number, other: Number) -> bool {
        if self == Take::Min { one < other } else { one > other }
    }

    /// What a program claims where it abstains. Any other value is tighter, and no device is ever given this one.
    pub fn abstention(self) -> Number {
        if self == Take::Min { Number::LARGEST } else { Number::LARGEST.negated() }
    }
}

/// When a `hold` output that is given the value of its last command has a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Repeats {
    /// It is *sure*: no fault can leave it with no candidate, so any gap ends its command.
    AfterAGap {
        /// A digest of the states and timers that it could depend on. A deploy that changes those can make a gap.
        memory: u32,
    },
    /// A gap may be a fault's doing, so only a device that shows another value is written.
    IfNotShown,
    /// When its number has risen.
    ByNumber,
}

/// A state's declaration, as its gateway needs it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateSpec {
    pub columns: Vec<StateColumn>,
    pub kind: StateKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StateKind {
    /// It returns to its starts after a restart.
    Plain,
    /// It returns to its last saved row.
    Kept,
    /// The hidden state of a `for`. It counts only the seconds for which answers have shown its atom to hold.
    Timer {
        atom: TimedAtom,
        /// A fault starts it again. Otherwise it is missing until it can tell whether it has ended.
        is_afresh: bool,
    },
}

/// What a timer's gateway knows of its atom.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimedAtom {
    /// Of all that the atom could depend on, but for those thresholds.
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
    /// Each has the sign with which lowering it can only make the atom true more often.
    pub thresholds: Vec<i64>,
}

impl TimedAtom {
    /// That of an atom which the rules and facts make false, whatever the readings.
    pub const NEVER: TimedAtom = TimedAtom { digest: 0, thresholds: Vec::new() };

    /// Whether the other surely holds on any readings on which this does.
    pub fn implies(&self, other: &TimedAtom) -> bool {
        self.digest == other.digest && self.thresholds.iter().zip(&other.thresholds).all(|(own, other)| other <= own)
    }
}

impl StateSpec {
    pub fn is_timer(&self) -> bool {
        matches!(self.kind, StateKind::Timer { .. })
    }

    pub fn is_afresh(&self) -> bool {
        matches!(self.kind, StateKind::Timer { is_afresh: true, .. })
    }

    pub fn atom(&self) -> Option<&TimedAtom> {
        if let StateKind::Timer { atom, .. } = &self.kind { Some(atom) } else { None }
    }

    /// A timer is the same whatever its atom.
    pub fn declares_the_same(&self, other: &StateSpec) -> bool {
        self.columns == other.columns && (self.kind == other.kind || self.is_timer() && other.is_timer())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateColumn {
    pub name: Arc<str>,
    pub low: Number,
    pub high: Number,
    pub start: Number,
}

/// What the rules make of one output of one device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// The rules cannot be trusted or disagree; or a leased output has no candidate.
    Failsafe,
    /// A state or an output declared `hold` has no candidate.
    Hold,
    Set(Number),
    /// Set every column of a state at once.
    Next(SmallVec<[Number; 2]>),
    /// Change each column of a state by this much a second.
    Rate(SmallVec<[Number; 2]>),
    /// A value with its number, for an output that [repeats by number](Repeats::ByNumber).
    Numbered(Number, Number),
}

impl Command {
    /// The value that it gives an output.
    pub fn setpoint(&self) -> Option<Number> {
        if let Command::Set(value) | Command::Numbered(value, _) = self { Some(*value) } else { None }
    }
}

impl OutputKind {
    /// One that declares nothing else.
    pub fn leased(failsafe: Number) -> OutputKind {
        OutputKind::Leased { failsafe, take: None, stop: Stop::Failsafe }
    }

    pub fn take(&self) -> Option<Take> {
        if let OutputKind::Leased { take, .. } = self { *take } else { None }
    }

    pub fn stop(&self) -> Stop {
        if let OutputKind::Leased { stop, .. } = self { *stop } else { Stop::Never }
    }

    /// Where a stop holds an output of this name, unless it leaves that running.
    pub fn stopped(&self, output: &str) -> Option<Allowed> {
        let failsafe = Some(self.failsafe()?);
        if output == LIMIT { Some(Allowed::NO_POWER) } else { self.stop().allowed(failsafe) }
    }

    /// The value that a leased output falls back to. The other kinds have none.
    pub fn failsafe(&self) -> Option<Number> {
        if let OutputKind::Leased { failsafe, .. } = self { Some(*failsafe) } else { None }
    }

    /// Whether it is the hidden state of a `for`.
    pub fn is_timer(&self) -> bool {
        matches!(self, OutputKind::State(state) if state.is_timer())
    }

    /// The width of a candidate. A state's has one more word than it has columns: 0 for `rate`, else `next`.
    pub fn width(&self) -> usize {
        match self {
            OutputKind::State(state) => state.columns.len() + 1,
            OutputKind::Hold(Repeats::ByNumber) => 2,
            _ => 1,
        }
    }
}
