//! Tells measured columns and variables from structural ones.
//!
//! "As few as possible are measured": all start as structural, and a column turns only when a rule forces it to.

use std::collections::BTreeSet;

use super::Checker;
use crate::syntax::tree;
use crate::{Diagnostic, HeadTerm, Home, Kind, Relation, RelationId, Rule, RuleId, Term, Variable};

impl Checker<'_> {
    pub(super) fn find_measured(&mut self) {
        let (relations, rules) = (&mut self.program.relations, &mut self.program.rules);
        for device in relations.iter_mut().filter(|relation| relation.kind.is_input() || relation.kind.is_output()) {
            device.columns.iter_mut().skip(1).for_each(|column| column.measured = true);
        }
        let mut readers = vec![BTreeSet::new(); relations.len()];
        for (id, rule) in rules.iter().enumerate() {
            rule.atoms.iter().for_each(|atom| _ = readers[atom.relation].insert(id));
        }
        let mut pending: BTreeSet<RuleId> = (0..rules.len()).collect();
        while let Some(id) = pending.pop_first() {
            let rule = &mut rules[id];
            rule.variables = mark_variables(rule, |relation, column| relations[relation].columns[column].measured);
            if mark_head(rule, &mut relations[rule.head]) {
                pending.extend(&readers[rule.head]);
            }
        }
        (0..self.program.rules.len()).for_each(|rule| self.check_structural_home(rule));
    }

    fn check_structural_home(&mut self, id: RuleId) {
        let rule = &self.program.rules[id];
        let head = &self.program.relations[rule.head];
        if let Home::At(column) = head.home
            && is_measured(&rule.terms[column], rule, head)
        {
            self.refuse(|c| c.measured_home(id, column));
        }
    }

    fn measured_home(&self, id: RuleId, column: usize) -> Diagnostic {
        let rule = &self.program.rules[id];
        let Some(written) = self.written.get(id) else {
            return self
                .error(
                    "which device is timed must not come from readings",
                    rule.span,
                    "only known once readings arrive",
                )
                .help("in the rules of this view, also take the device from its table, so that readings only choose");
        };
        let (head, argument) = (&self.program.relations[rule.head], &written.head.arguments[column]);
        let title = match head.kind {
            Kind::View => format!("where a row of `{}` lives must not come from readings", head.name),
            _ => format!("which device gets this `{}` must not come from readings", written.head.name.text),
        };
        let mut error = self.error(title, argument.span, "only known once readings arrive");
        let Some(variable) = argument.as_variable() else {
            return error.help("aggregate in a view with no `at`, and join it with the table in another");
        };
        let binds = |expr: &tree::Expr| expr.as_variable().is_some_and(|v| v.text == variable.text);
        if let Some(atom) = self.written[id].positive_atoms().find(|atom| atom.arguments.iter().any(binds)) {
            error = error.at(&self.program.source, atom.span, "it is a measured value here");
        }
        error.help(format!("also take `{}` from its table in this body, so that readings only choose", variable.text))
    }
}

/// The rule's variables, each marked as measured or not, given which columns of which relations are.
pub(super) fn mark_variables(rule: &Rule, is_measured: impl Fn(RelationId, usize) -> bool) -> Vec<Variable> {
    let mut variables = rule.variables.clone();
    variables.iter_mut().for_each(|variable| variable.measured = true);
    for atom in &rule.atoms {
        for (column, term) in atom.terms.iter().enumerate() {
            if let Term::Variable(variable) = term {
                variables[*variable].measured &= is_measured(atom.relation, column);
            }
        }
    }
    for assignment in &rule.assignments {
        variables[assignment.variable].measured = assignment.value.is_measured(&variables);
    }
    variables
}

/// Returns whether any column turned.
fn mark_head(rule: &Rule, head: &mut Relation) -> bool {
    let mut turned = false;
    for (index, term) in rule.terms.iter().enumerate() {
        if head.kind == Kind::View && !head.columns[index].measured && is_measured(term, rule, head) {
            head.columns[index].measured = true;
            turned = true;
        }
    }
    turned
}

fn is_measured(term: &HeadTerm, rule: &Rule, head: &Relation) -> bool {
    match term {
        HeadTerm::Aggregate(..) => head.live,
        HeadTerm::Expr(expr) => expr.is_measured(&rule.variables),
    }
}
