//! Which variables of a rule have only one value, or a very few, once some others are known.
//!
//! An inverter fixes its bus, by the key of `inverter`, and so its feeder. It fixes `F` in `on(I, F)` too, since it does
//! in each rule of that view. This only guides a choice between plans, so a wrong answer costs time and no more.

use std::collections::{BTreeMap, BTreeSet};

use poletop_language::{Atom, Expr, HeadTerm, Kind, Program, RelationId, Rule, VariableId};

use crate::syntax::{variable_of, variables};

pub type Variables = BTreeSet<VariableId>;

/// A chain of views is followed only this far, since each takes some of the stack.
const DEEPEST: usize = 100;

pub struct Dependencies<'a> {
    program: &'a Program,
    /// For a view and which of its columns are known, which are then fixed.
    views: BTreeMap<(RelationId, Vec<bool>), Vec<bool>>,
    depth: usize,
}

pub fn variables_in(atom: &Atom) -> impl Iterator<Item = VariableId> {
    atom.terms.iter().filter_map(variable_of)
}

impl<'a> Dependencies<'a> {
    pub fn new(program: &'a Program) -> Self {
        Dependencies { program, views: BTreeMap::new(), depth: 0 }
    }

    /// Those that are `known`, and all that they fix.
    pub fn fixed_by(&mut self, rule: &Rule, mut known: Variables) -> Variables {
        loop {
            let before = known.len();
            for atom in &rule.atoms {
                let given = atom.terms.iter().map(|term| variable_of(term).is_none_or(|it| known.contains(&it)));
                let fixed = self.columns(atom.relation, given.collect());
                known.extend(
                    atom.terms.iter().zip(fixed).filter_map(|(term, fixed)| variable_of(term).filter(|_| fixed)),
                );
            }
            for assignment in &rule.assignments {
                if variables(&assignment.value).all(|variable| known.contains(&variable)) {
                    known.insert(assignment.variable);
                }
            }
            if known.len() == before {
                return known;
            }
        }
    }

    fn columns(&mut self, id: RelationId, given: Vec<bool>) -> Vec<bool> {
        let program = self.program;
        let relation = &program.relations[id];
        if relation.kind != Kind::View {
            return if given[..relation.key_len].contains(&false) { given } else { vec![true; given.len()] };
        }
        let question = (id, given.clone());
        if let Some(answer) = self.views.get(&question) {
            return answer.clone();
        }
        if self.depth == DEEPEST {
            return given;
        }
        self.depth += 1;
        // A recursion that comes back to this question is told that nothing more is fixed.
        self.views.insert(question.clone(), given.clone());
        let mut answer = vec![true; given.len()];
        for rule in program.rules.iter().filter(|rule| rule.head == id) {
            let known = rule.terms.iter().zip(&given).filter_map(|(term, &given)| match term {
                HeadTerm::Expr(Expr::Variable(variable)) if given => Some(*variable),
                _ => None,
            });
            let fixed = self.fixed_by(rule, known.collect());
            let is_fixed = |at: usize| match &rule.terms[at] {
                HeadTerm::Expr(expr) => Some(given[at] || variables(expr).all(|it| fixed.contains(&it))),
                HeadTerm::Aggregate(..) => None,
            };
            let is_one_group = (0..given.len()).all(|at| is_fixed(at) != Some(false));
            answer.iter_mut().enumerate().for_each(|(at, it)| *it &= is_fixed(at).unwrap_or(is_one_group || given[at]));
        }
        self.depth -= 1;
        self.views.insert(question, answer.clone());
        answer
    }
}
