//! What tells one command to a `hold` output from the next, when both have the same value.
//!
//! An output is *sure* if a fault can mark it, but never leave it with no candidate. A gap between two values is then the rules' own word.

use std::collections::BTreeSet;

use crate::dependence::Dependence;
use crate::{Expr, Kind, Number, Program, Relation, RelationId, Role, Rule};

/// Why a fault can change an input, and not only take it away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frailty {
    Optional,
    /// A state that a restart puts back at its starts.
    NotKept,
    /// A `kept` state that a `rate` moves, which is saved only now and then.
    Ramps,
    Afresh,
}

impl Relation {
    /// Whether it is a `hold` output with a second value, which numbers its commands.
    pub fn is_numbered(&self) -> bool {
        self.role == Role::Hold && self.columns.len() > 2
    }
}

impl Program {
    /// Each input that the output could depend on, directly or by way of the commands of states and timers.
    pub fn inputs_behind(&self, output: RelationId) -> BTreeSet<RelationId> {
        let mut behind = Dependence::over_time(self).behind([output]);
        behind.retain(|&it| self.relations[it].kind.is_input());
        behind
    }

    /// One of those that keeps the output from being sure.
    pub fn frailty_behind(&self, output: RelationId) -> Option<(RelationId, Frailty)> {
        self.inputs_behind(output).into_iter().find_map(|input| Some((input, self.frailty_of(input)?)))
    }

    /// Whether any rule gives the state a `rate`.
    pub fn ramps(&self, state: RelationId) -> bool {
        let is_a_rate = |rule: &Rule| {
            self.relations[rule.head].role == Role::Commands { state }
                && rule.terms.last().is_some_and(|verb| *verb.expr() == Expr::number(Number::ZERO))
        };
        self.rules.iter().any(is_a_rate)
    }

    fn frailty_of(&self, input: RelationId) -> Option<Frailty> {
        match self.relations[input].role {
            _ if self.relations[input].kind == (Kind::Input { optional: true }) => Some(Frailty::Optional),
            Role::State { kept: false, .. } => Some(Frailty::NotKept),
            Role::State { .. } if self.ramps(input) => Some(Frailty::Ramps),
            Role::Timer { is_afresh: true, .. } => Some(Frailty::Afresh),
            _ => None,
        }
    }
}
