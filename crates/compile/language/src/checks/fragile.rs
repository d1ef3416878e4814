//! Warns of a sensor that the whole grid would depend on.
//!
//! A relation is *fragile* if a missing reading can mark its rows. If a rule reads one with nothing structural to tie
//! it to the head, every row of the head depends on the same readings.

use petgraph::unionfind::UnionFind;

use super::Checker;
use crate::{Atom, Expr, HeadTerm, Kind, RelationId, Rule, RuleId, Term, VariableId};

impl Checker<'_> {
    pub(super) fn lint_fragility(&mut self) {
        // For each fragile relation, an input that makes it so.
        let required = |(id, _): (RelationId, _)| (self.kind(id) == Kind::Input { optional: false }).then_some(id);
        let mut causes: Vec<_> = self.program.relations.iter().enumerate().map(required).collect();
        for stratum in &self.program.strata {
            let mut atoms = stratum.rules.iter().flat_map(|rule| self.program.rules[*rule].reads());
            let cause = atoms.find_map(|atom| causes[atom.relation]);
            stratum.relations.iter().for_each(|relation| causes[*relation] = cause);
        }
        (0..self.written.len()).for_each(|rule| self.lint_untied_atom(rule, &causes));
    }

    fn lint_untied_atom(&mut self, id: RuleId, causes: &[Option<RelationId>]) {
        let rule = &self.program.rules[id];
        let ties = ties(rule);
        let head = structural(
            rule,
            rule.terms.iter().filter_map(|term| match term {
                HeadTerm::Expr(expr) => Some(expr),
                HeadTerm::Aggregate(..) => None,
            }),
        );
        let mut tied = vec![false; rule.variables.len()];
        head.iter().for_each(|variable| tied[ties.find(*variable)] = true);
        let untied =
            |atom: &&Atom| !head.is_empty() && !variables(rule, atom).any(|variable| tied[ties.find(variable)]);
        let found = rule.reads().filter(untied).find_map(|atom| Some((atom.span, causes[atom.relation]?)));
        let Some((span, input)) = found else { return };
        self.warn(|c| {
            let (input_name, head) = (c.name(input), c.name(c.program.rules[id].head));
            let title = format!("one silent `{input_name}` device could put the whole grid into fail-safe");
            let warning = c.error(title, span, format!("every `{head}` from this rule depends on the same readings"));
            c.with_origin(warning, input, "not `optional`")
                .help("group it by feeder or bus, or declare the input `optional` and count who was heard")
        });
    }
}

/// Structural variables that constrain each other in the skeleton.
fn ties(rule: &Rule) -> UnionFind<VariableId> {
    let mut ties = UnionFind::new(rule.variables.len());
    let mut tie = |group: Vec<VariableId>| group.windows(2).for_each(|pair| _ = ties.union(pair[0], pair[1]));
    rule.atoms.iter().for_each(|atom| tie(variables(rule, atom).collect()));
    rule.comparisons.iter().for_each(|comparison| tie(structural(rule, [&comparison.left, &comparison.right])));
    for assignment in rule.assignments.iter().filter(|assignment| !rule.variables[assignment.variable].measured) {
        tie(structural(rule, [&Expr::Variable(assignment.variable), &assignment.value]));
    }
    ties
}

fn variables(rule: &Rule, atom: &Atom) -> impl Iterator<Item = VariableId> {
    atom.terms.iter().filter_map(|term| match term {
        Term::Variable(variable) if !rule.variables[*variable].measured => Some(*variable),
        _ => None,
    })
}

/// The variables of those expressions that the skeleton keeps.
fn structural<'e>(rule: &Rule, exprs: impl IntoIterator<Item = &'e Expr>) -> Vec<VariableId> {
    let mut found = Vec::new();
    for expr in exprs.into_iter().filter(|expr| !expr.is_measured(&rule.variables)) {
        expr.each_variable(&mut |variable| found.push(variable));
    }
    found
}
