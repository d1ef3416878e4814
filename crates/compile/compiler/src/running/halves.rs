//! Finds the best way to divide a rule's body at an inequality.

use std::collections::BTreeSet;

use poletop_language::{Aggregate, Atom, Compare, Expr, HeadTerm, Home, Program, Rule, Type, VariableId};

use super::dependencies::{Dependencies, Variables, variables_in};
use crate::syntax::{compared, has_cells, is_live, structural, variable_of, variables};

/// Every division of the atoms is tried, so a longer body is left as a join.
const MOST_ATOMS: usize = 12;

/// A body that is `inner, outer, key test threshold`. Both halves keep the rule's head and its list of variables.
pub struct Halves {
    pub inner: Rule,
    pub outer: Rule,
    /// The variables of both. They are structural, and the inner half binds them.
    pub shared: Vec<VariableId>,
    pub key: Expr,
    pub test: Compare,
    pub threshold: Expr,
}

impl Halves {
    /// Any division gives the same rows. The best shares least: the feeder, say, rather than a bus on it.
    pub fn best(program: &Program, rule: &Rule, dependencies: &mut Dependencies) -> Option<Halves> {
        // A static table of totals holds finished numbers, and an average cannot be carried on from those.
        let averages = rule.terms.iter().any(|term| term.aggregate() == Some(Aggregate::Avg));
        let is_static = !has_cells(&program.relations[rule.head]) && !averages;
        if rule.atoms.len() > MOST_ATOMS || !(is_static || rule.reads().any(|atom| is_live(program, atom))) {
            return None;
        }
        let mut candidates = Vec::new();
        for (at, comparison) in rule.comparisons.iter().enumerate() {
            let (left, right) = (&comparison.left, &comparison.right);
            let Some(mirrored) = mirrored(comparison.op) else { continue };
            if variables(left).next().is_none() || variables(right).next().is_none() {
                continue;
            }
            for (key, test, threshold) in [(left, comparison.op, right), (right, mirrored, left)] {
                let divisions = (1..1 << rule.atoms.len())
                    .filter_map(|atoms| divide(program, rule, at, atoms, key, test, threshold));
                candidates
                    .extend(divisions.filter_map(|halves| Some((halves.rank(program, rule, dependencies)?, halves))));
            }
        }
        candidates.into_iter().min_by_key(|(rank, _)| *rank).map(|(_, halves)| halves)
    }

    /// Less is better. `None` if the join is cheap as it is, since one half has few rows for each row of the other.
    fn rank(&self, program: &Program, rule: &Rule, dependencies: &mut Dependencies) -> Option<(usize, usize)> {
        let fixed = dependencies.fixed_by(rule, self.shared.iter().copied().collect());
        let varies = |expr| variables(expr).any(|variable| !fixed.contains(&variable));
        // A handful of thresholds in a table that is copied everywhere are best compared beside each reading.
        let is_many = |atom: &Atom| {
            let is_placed = |variable: VariableId| matches!(rule.variables[variable].ty, Type::Id(table) if matches!(program.relations[table].home, Home::At(_)));
            variables_in(atom).any(|it| !fixed.contains(&it) && (is_live(program, atom) || is_placed(it)))
        };
        let pays = varies(&self.key)
            && varies(&self.threshold)
            && [&self.inner, &self.outer].iter().all(|half| half.atoms.iter().any(is_many));
        pays.then(|| (fixed.len(), self.inner.atoms.len().abs_diff(self.outer.atoms.len())))
    }
}

/// The same test with its sides swapped, if it is an inequality.
fn mirrored(test: Compare) -> Option<Compare> {
    match test {
        Compare::Lt => Some(Compare::Gt),
        Compare::Le => Some(Compare::Ge),
        Compare::Gt => Some(Compare::Lt),
        Compare::Ge => Some(Compare::Le),
        Compare::Eq | Compare::Ne => None,
    }
}

/// `atoms` has a bit for each atom of the inner half. The rest of the body goes there too, if it can be computed there.
fn divide(
    program: &Program,
    rule: &Rule,
    inequality: usize,
    atoms: u32,
    key: &Expr,
    test: Compare,
    threshold: &Expr,
) -> Option<Halves> {
    let (mut inner, mut outer) = (rule.clone(), rule.clone());
    outer.comparisons.remove(inequality);
    let mut places = 0..;
    inner.atoms = outer.atoms.extract_if(.., |_| places.next().is_some_and(|at| atoms >> at & 1 == 1)).collect();

    // A structural variable must be bound by a structural column, or the skeleton of this half would not know it.
    let in_skeleton = |atom: &'_ Atom| -> Vec<VariableId> {
        structural(&program.relations[atom.relation], &atom.terms).filter_map(variable_of).collect()
    };
    let mut known: Variables = inner.atoms.iter().flat_map(in_skeleton).collect();
    for variable in inner.atoms.iter().flat_map(variables_in) {
        if known.insert(variable) && !rule.variables[variable].measured {
            return None;
        }
    }
    let mut is_computable = |it: &mut poletop_language::Assignment| {
        variables(&it.value).all(|variable| known.contains(&variable)) && known.insert(it.variable)
    };
    inner.assignments = outer.assignments.extract_if(.., &mut is_computable).collect();
    inner.comparisons = outer.comparisons.extract_if(.., |it| compared(it).all(|it| known.contains(&it))).collect();
    inner.negated = outer.negated.extract_if(.., |it| variables_in(it).all(|it| known.contains(&it))).collect();

    let mut used: BTreeSet<VariableId> = outer.reads().flat_map(variables_in).chain(variables(threshold)).collect();
    used.extend(outer.assignments.iter().flat_map(|it| variables(&it.value)));
    used.extend(outer.comparisons.iter().flat_map(compared));
    let own_terms = rule.terms.iter().filter(|term| !is_pooled(&inner, term));
    used.extend(own_terms.flat_map(|term| variables(term.expr())));
    let shared: Vec<VariableId> = used.intersection(&known).copied().collect();
    let is_sound =
        variables(key).all(|it| known.contains(&it)) && shared.iter().all(|&it| !rule.variables[it].measured);
    is_sound.then(|| Halves { inner, outer, shared, key: key.clone(), test, threshold: threshold.clone() })
}

/// Whether this is an aggregate of values that the inner half gives.
pub fn is_pooled(inner: &Rule, term: &HeadTerm) -> bool {
    let bound = || inner.atoms.iter().flat_map(variables_in).chain(inner.assignments.iter().map(|it| it.variable));
    term.aggregate().is_some() && variables(term.expr()).all(|variable| bound().any(|it| it == variable))
}
