//! Lets a row name an id in another piece without joining the two, for as long as no rule goes across.
//!
//! A tie switch names a bus on each of two feeders. If both were link columns, open ties would make one piece of the whole
//! grid. So the second is a *bridge* column. `switching.rules` reads it in this rule:
//!
//! ```text
//! conducts(A, B) if switch(S, A, B, _), closed(S).
//! ```
//!
//! Whether that can have a binding is decided on the near side, by `switch` and `closed`. Those atoms are the bridge's
//! *probe*. Each batch runs the probes on its own skeleton, and each row that they find is a *crossing*, whose two pieces are
//! then compiled together. Every binding that reads or derives a row on the far side extends a binding of a probe, so
//! batches that no crossing leaves derive between them just what the whole grid does.

use poletop_language::{Atom, Comparison, Diagnostic, Expr, Program, RelationId, Rule, Term, VariableId};

use super::links::{LinkColumn, LinkColumns};
use super::rows::LinkId;
use crate::skeleton::{Join, Skeleton};
use crate::syntax::variable_of;

#[derive(Clone)]
pub struct Probe {
    /// Only its body counts.
    rule: Rule,
    /// An id on the near side, and the one on the far side, each with its table.
    ends: [(RelationId, Expr); 2],
}

impl Probe {
    /// Without one, every bridge is crossed.
    pub fn has_a_guard(&self) -> bool {
        self.has_a_positive_guard() || !self.rule.negated.is_empty()
    }

    pub fn has_a_positive_guard(&self) -> bool {
        let Rule { atoms, comparisons, .. } = &self.rule;
        atoms.len() + comparisons.len() > 1 || atoms[0].terms.iter().any(|term| matches!(term, Term::Literal(_)))
    }
}

/// One for each place where the rule goes on from a bridge column. `None` if no probe could tell when it does.
pub fn probes(program: &Program, links: &LinkColumns, rule: &Rule) -> Option<Vec<Probe>> {
    // A sweep is ordered by an outline of its rules, which has more rows than a probe would see.
    let is_sweep = program.strata.iter().any(|stratum| stratum.sweep && stratum.relations.contains(&rule.head));
    let mut probes = Vec::new();
    for (place, atom) in rule.atoms.iter().enumerate() {
        for far in links.bridges_of(atom.relation) {
            let Some(variable) = variable_of(&atom.terms[far.column]).filter(|&it| is_used_twice(rule, it)) else {
                continue;
            };
            let near = links.of(atom.relation)[0];
            let near = match &atom.terms[near.column] {
                Term::Literal(value) => (near.table, Expr::Literal(value.clone())),
                term => (near.table, Expr::Variable(variable_of(term)?)),
            };
            let rule = (!is_sweep).then(|| near_side(program, links, rule, place))?;
            probes.push(Probe { rule, ends: [near, (far.table, Expr::Variable(variable))] });
        }
    }
    Some(probes)
}

fn is_used_twice(rule: &Rule, variable: VariableId) -> bool {
    let in_body = rule.reads().flat_map(|atom| &atom.terms).filter(|term| **term == Term::Variable(variable));
    in_body.count() > 1 || rule.terms.iter().any(|term| *term.expr() == Expr::Variable(variable))
}

/// As much of the rule's body as is static and is sure to lie in the piece of one atom, and cannot meet a fault.
fn near_side(program: &Program, links: &LinkColumns, rule: &Rule, first: usize) -> Rule {
    let is_plain =
        |atom: &&Atom| !program.relations[atom.relation].live && program.relations[atom.relation].running.is_none();
    let linked = |atom: &Atom| {
        let in_column = |link: &LinkColumn| variable_of(&atom.terms[link.column]);
        Vec::from_iter(links.of(atom.relation).iter().filter_map(in_column))
    };
    let mut others = Vec::from_iter(rule.atoms[..first].iter().chain(&rule.atoms[first + 1..]).filter(is_plain));
    let (mut atoms, mut near) = (vec![rule.atoms[first].clone()], linked(&rule.atoms[first]));
    let is_near = |atom: &Atom, near: &[VariableId]| {
        links.is_shared(atom.relation) || linked(atom).iter().any(|variable| near.contains(variable))
    };
    while let Some(place) = others.iter().position(|atom| is_near(atom, &near)) {
        near.extend(linked(others[place]));
        atoms.push(others.remove(place).clone());
    }
    let is_bound = |variable| atoms.iter().any(|atom| atom.terms.contains(&Term::Variable(variable)));
    let is_known = |atom: &&Atom| is_near(atom, &near) && atom.terms.iter().filter_map(variable_of).all(is_bound);
    let is_simple = |it: &&Comparison| {
        [&it.left, &it.right].into_iter().all(|side| match side {
            Expr::Variable(variable) => is_bound(*variable),
            other => matches!(other, Expr::Literal(_)),
        })
    };
    let negated = rule.negated.iter().filter(is_plain).filter(is_known).cloned().collect();
    let comparisons = rule.comparisons.iter().filter(is_simple).cloned().collect();
    Rule { atoms, negated, comparisons, assignments: Vec::new(), ..rule.clone() }
}

/// The near and far id of each.
pub fn crossings<'a>(probes: &'a [Probe], skeleton: &mut Skeleton<'a>) -> Result<Vec<[LinkId; 2]>, Diagnostic> {
    let mut found = rustc_hash::FxHashSet::default();
    for Probe { rule, ends } in probes {
        Join::plan(skeleton, rule, None).run(skeleton, None, |binding| {
            let id = |(table, end): &(RelationId, Expr)| {
                LinkId::new(*table, binding.skeleton.texts.text(binding.compute(end).expect("an id is no fault")))
            };
            found.insert(ends.each_ref().map(id));
            Ok(())
        })?;
    }
    Ok(found.into_iter().collect())
}
