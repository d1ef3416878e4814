//! Gives each state a hidden output for its `rate` and `next` rules.
//!
//! `next ramp(I, 0)` becomes a rule for `ramp.command(I, 0, 1)`, and `rate ramp(I, 0.1)` one for
//! `ramp.command(I, 0.1, 0)`. After that a state is an input and an output like any others.

use super::Checker;
use crate::syntax::tree::Verb;
use crate::{Expr, HeadTerm, Home, Kind, Number, RelationId, Role, Type};

impl Checker<'_> {
    pub(super) fn declare_commands(&mut self) {
        for state in 0..self.program.relations.len() {
            if self.program.relations[state].is_state() {
                self.add_commands(state);
            }
        }
    }

    pub(super) fn add_commands(&mut self, state: RelationId) -> RelationId {
        let relation = &self.program.relations[state];
        let columns = relation.columns.iter().map(|column| column.name.clone()).chain(["is_next".to_owned()]).collect();
        let (name, span) = (format!("{}.command", relation.name), relation.span);
        let commands = self.add(&name, Kind::Output { take: None }, columns, span);
        self.declared_types[commands] = [&self.declared_types[state][..], &[Some(Type::Number)]].concat();
        let relation = &mut self.program.relations[commands];
        (relation.role, relation.home, relation.key_len) = (Role::Commands { state }, Home::At(0), 1);
        commands
    }
}

impl Verb {
    pub(super) fn word(self) -> &'static str {
        if self == Verb::Rate { "rate" } else { "next" }
    }

    /// The last column of a candidate.
    pub(super) fn term(self) -> HeadTerm {
        HeadTerm::Expr(Expr::number(if self == Verb::Next { Number::ONE } else { Number::ZERO }))
    }
}
