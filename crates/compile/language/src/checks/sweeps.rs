//! Checks sweeps: recursion through aggregates, such as a sum up the lines of a feeder.
//!
//! A sweep is sound if its groups are known before any total is, so that each can be computed after those it reads.
//! Whether those groups form a loop depends on the grid, and is left to whoever evaluates the skeleton.

use super::Checker;
use super::measured::mark_variables;
use crate::{Atom, Diagnostic, Expr, HeadTerm, Number, RelationId, Rule, RuleId, Stratum, Term, Variable};

impl Checker<'_> {
    pub(super) fn check_sweeps(&mut self) {
        for at in 0..self.program.strata.len() {
            let stratum = &self.program.strata[at];
            let mut rules = stratum.rules.iter().filter(|_| stratum.sweep);
            if let Some(error) = rules.find_map(|&rule| self.unsound_group(stratum, rule)) {
                self.refuse(|_| error);
            }
        }
    }

    fn unsound_group(&self, stratum: &Stratum, id: RuleId) -> Option<Diagnostic> {
        let rule = &self.program.rules[id];
        let variables = self.variables_in_sweep(stratum, rule);
        let is_joined = |variable| rule.atoms.iter().any(|atom| atom.terms.contains(&Term::Variable(variable)));
        let (argument, label) =
            self.written[id].head.arguments.iter().zip(&rule.terms).find_map(|(argument, term)| match *term {
                HeadTerm::Aggregate(..) | HeadTerm::Expr(Expr::Literal(_)) => None,
                HeadTerm::Expr(Expr::Variable(variable)) if is_joined(variable) => {
                    variables[variable].measured.then_some((argument, "this comes from a reading or a total"))
                }
                HeadTerm::Expr(_) => Some((argument, "this is computed")),
            })?;
        let title = format!("`{}` is a sweep, so its groups must be known ahead", self.name(rule.head));
        let help = "group by literals, and by variables taken straight from tables; only the aggregates may compute";
        Some(self.error(title, argument.span, label).help(help))
    }

    fn is_total(&self, stratum: &Stratum, relation: RelationId, column: usize) -> bool {
        let mut rules = stratum.rules.iter().map(|&rule| &self.program.rules[rule]);
        rules.find(|rule| rule.head == relation).is_some_and(|rule| rule.terms[column].aggregate().is_some())
    }

    /// The rule's variables, where the sweep's own totals count as measured even if it is static.
    fn variables_in_sweep(&self, stratum: &Stratum, rule: &Rule) -> Vec<Variable> {
        mark_variables(rule, |relation, column| {
            self.program.relations[relation].columns[column].measured || self.is_total(stratum, relation, column)
        })
    }

    pub(super) fn outline_static_sweeps(&mut self) {
        for at in 0..self.program.strata.len() {
            let stratum = &self.program.strata[at];
            if stratum.sweep && !self.program.relations[stratum.relations[0]].live {
                let outline = stratum.rules.iter().map(|&rule| self.outline(stratum, &self.program.rules[rule]));
                self.program.strata[at].outline = outline.collect();
            }
        }
    }

    /// The rule without its aggregates, and without all that needs one of the sweep's totals.
    fn outline(&self, stratum: &Stratum, rule: &Rule) -> Rule {
        let variables = self.variables_in_sweep(stratum, rule);
        let is_known = |expr: &Expr| !expr.is_measured(&variables);
        let is_known_term = |term: &Term| !matches!(term, Term::Variable(it) if variables[*it].measured);
        let without_totals = |atom: &Atom| {
            let kept = |(at, term): (_, &Term)| {
                if self.is_total(stratum, atom.relation, at) { Term::Any } else { term.clone() }
            };
            Atom { terms: atom.terms.iter().enumerate().map(kept).collect(), ..*atom }
        };
        let group =
            |term: &HeadTerm| term.aggregate().map_or_else(|| term.expr().clone(), |_| Expr::number(Number::ZERO));
        Rule {
            terms: rule.terms.iter().map(group).map(HeadTerm::Expr).collect(),
            atoms: rule.atoms.iter().map(without_totals).collect(),
            negated: rule.negated.iter().filter(|atom| atom.terms.iter().all(is_known_term)).cloned().collect(),
            assignments: rule.assignments.iter().filter(|it| is_known(&it.value)).cloned().collect(),
            comparisons: rule
                .comparisons
                .iter()
                .filter(|it| is_known(&it.left) && is_known(&it.right))
                .cloned()
                .collect(),
            variables,
            implied: None,
            is_unfolded: false,
            ..*rule
        }
    }
}
