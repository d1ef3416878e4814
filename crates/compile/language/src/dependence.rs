//! What each relation is made from, by the program's text alone.

use std::collections::BTreeSet;

use crate::{Program, RelationId, Role};

/// By relation: those that its rules read.
pub(crate) struct Dependence(Vec<Vec<RelationId>>);

impl Dependence {
    /// A state is made from nothing, as any input is.
    pub fn within_a_run(program: &Program) -> Dependence {
        let mut reads = vec![Vec::new(); program.relations.len()];
        for rule in &program.rules {
            reads[rule.head].extend(rule.reads().map(|atom| atom.relation));
        }
        Dependence(reads)
    }

    /// A state is made from its commands.
    pub fn over_time(program: &Program) -> Dependence {
        let mut all = Dependence::within_a_run(program);
        for (commands, relation) in program.relations.iter().enumerate() {
            if let Role::Commands { state } = relation.role {
                all.0[state].push(commands);
            }
        }
        all
    }

    /// Takes the first to be made from the second as well.
    pub fn add(&mut self, relation: RelationId, read: RelationId) {
        self.0[relation].push(read);
    }

    /// These relations, and all that they are made from through any chain.
    pub fn behind(&self, relations: impl IntoIterator<Item = RelationId>) -> BTreeSet<RelationId> {
        let mut reached = BTreeSet::from_iter(relations);
        let mut pending = Vec::from_iter(reached.iter().copied());
        while let Some(relation) = pending.pop() {
            pending.extend(self.0[relation].iter().filter(|&&read| reached.insert(read)));
        }
        reached
    }
}
