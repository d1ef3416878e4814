//! Whether two programs' rules for a view mean the same. Their texts do not say, since each program may list a table's columns in its own order.

use std::collections::BTreeSet;

use crate::{Atom, Expr, HeadTerm, Program, Rule, Term, VariableId};

/// The rules behind a view, each spelt with the names of the columns that it reads, and none of its own for variables.
#[derive(PartialEq, Eq)]
pub struct Meaning(BTreeSet<String>);

impl Program {
    pub fn meaning_of_the_topology(&self) -> Option<Meaning> {
        let behind = self.relations_behind([self.topology?]);
        let rules = self.rules.iter().filter(|rule| behind.contains(&rule.head));
        Some(Meaning(rules.map(|rule| Speller { program: self, rule, seen: Vec::new() }.rule()).collect()))
    }
}

struct Speller<'a> {
    program: &'a Program,
    rule: &'a Rule,
    /// A variable goes by its place here.
    seen: Vec<VariableId>,
}

impl Speller<'_> {
    fn rule(mut self) -> String {
        let Rule { head, terms, atoms, negated, assignments, comparisons, .. } = self.rule;
        let [atoms, negated] = [atoms, negated].map(|all| Vec::from_iter(all.iter().map(|it| self.atom(it))));
        let assignments =
            Vec::from_iter(assignments.iter().map(|it| (self.variable(it.variable), self.expr(&it.value))));
        let comparisons =
            Vec::from_iter(comparisons.iter().map(|it| (self.expr(&it.left), it.op, self.expr(&it.right))));
        let terms = Vec::from_iter(terms.iter().map(|it: &HeadTerm| (it.aggregate(), self.expr(it.expr()))));
        format!("{:?}", (&self.program.relations[*head].name, terms, atoms, negated, assignments, comparisons))
    }

    fn atom(&mut self, atom: &Atom) -> String {
        let relation = &self.program.relations[atom.relation];
        let name = |place: usize| {
            if relation.kind.is_stored() { relation.columns[place].name.clone() } else { place.to_string() }
        };
        let mut cells = Vec::from_iter(atom.terms.iter().enumerate().map(|(place, term)| (name(place), term)));
        cells.sort_by(|one, other| one.0.cmp(&other.0));
        let spelt = cells.into_iter().filter_map(|(column, term)| match *term {
            Term::Variable(variable) if self.rule.variables[variable].name != "_" => {
                Some((column, self.variable(variable)))
            }
            Term::Literal(ref value) => Some((column, Expr::Literal(value.clone()))),
            Term::Variable(_) | Term::Any => None,
        });
        format!("{}{:?}", relation.name, Vec::from_iter(spelt))
    }

    fn expr(&mut self, expr: &Expr) -> Expr {
        match expr {
            Expr::Variable(variable) => self.variable(*variable),
            Expr::Literal(_) => expr.clone(),
            Expr::Unary(op, operand) => Expr::Unary(*op, self.expr(operand).into()),
            Expr::Binary(op, left, right) => Expr::Binary(*op, self.expr(left).into(), self.expr(right).into()),
        }
    }

    fn variable(&mut self, variable: VariableId) -> Expr {
        Expr::Variable(self.seen.iter().position(|&it| it == variable).unwrap_or_else(|| {
            self.seen.push(variable);
            self.seen.len() - 1
        }))
    }
}
