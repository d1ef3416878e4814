//! A rule made ready to run, either whole or cut down to its skeleton.

use std::cmp::Reverse;
use std::sync::Arc;

use poletop_language::{
    Assignment, Atom, Column, Comparison, Expr, HeadTerm, Program, RelationId, Rule, RuleId, Term, VariableId,
};

use crate::table::Tables;

pub struct Clause<'p> {
    pub id: RuleId,
    pub rule: &'p Rule,
    /// The columns of the head's relation.
    pub columns: &'p [Column],
    /// `None` for a column that the skeleton drops.
    pub head: Vec<Option<&'p HeadTerm>>,
    /// The positive atoms, in the order to join them.
    pub join: Vec<Lookup<'p>>,
    /// The same, once for each atom that reads the rule's own stratum, with that atom first.
    pub recursive_joins: Vec<Vec<Lookup<'p>>>,
    pub negated: Vec<Lookup<'p>>,
    pub assignments: Vec<&'p Assignment>,
    pub comparisons: Vec<&'p Comparison>,
    /// The negated live atoms that the skeleton drops, in their structural columns and variables.
    pub dropped: Vec<Lookup<'p>>,
}

/// Finds the rows of an atom, given the variables that are bound by then.
pub struct Lookup<'p> {
    pub relation: RelationId,
    /// The columns whose values are known, and the terms that give them.
    pub columns: Vec<usize>,
    pub key: Vec<&'p Term>,
    /// The columns that bind a variable.
    pub binds: Vec<(usize, VariableId)>,
    /// Whether its first row will do for all. Only [`Clause::for_heads`] says so.
    pub is_a_test: bool,
}

/// An atom, with `_` for whatever has been dropped from it.
struct Pattern<'p> {
    relation: RelationId,
    terms: Vec<&'p Term>,
}

impl<'p> Clause<'p> {
    pub fn whole(program: &'p Program, id: RuleId) -> Self {
        Clause::new(program, id, &program.rules[id], false)
    }

    /// For a caller that wants each head, but not each binding. An atom that binds nothing of use multiplies no work then.
    pub fn for_heads(program: &'p Program, id: RuleId) -> Self {
        let (mut clause, rule) = (Clause::whole(program, id), &program.rules[id]);
        let mut is_used = vec![false; rule.variables.len()];
        let sides = rule.comparisons.iter().flat_map(|it| [&it.left, &it.right]);
        for expr in
            rule.terms.iter().map(HeadTerm::expr).chain(rule.assignments.iter().map(|it| &it.value)).chain(sides)
        {
            expr.each_variable(&mut |variable| is_used[variable] = true);
        }
        for term in clause.join.iter().chain(&clause.negated).flat_map(|it| &it.key) {
            if let Term::Variable(variable) = term {
                is_used[*variable] = true;
            }
        }
        clause.join.iter_mut().for_each(|it| it.is_a_test = it.binds.iter().all(|&(_, variable)| !is_used[variable]));
        clause
    }

    pub fn skeleton(program: &'p Program, id: RuleId) -> Self {
        Clause::new(program, id, &program.rules[id], true)
    }

    /// The skeleton of a static sweep's rule, which the checker has already cut down.
    pub fn outline(program: &'p Program, id: RuleId, outline: &'p Rule) -> Self {
        Clause::new(program, id, outline, false)
    }

    fn new(program: &'p Program, id: RuleId, rule: &'p Rule, skeleton: bool) -> Self {
        let keeps_column =
            |relation: RelationId, at: usize| !(skeleton && program.relations[relation].columns[at].measured);
        let keeps_variable = |variable: VariableId| !(skeleton && rule.variables[variable].measured);
        let keeps_term = |term: &Term| !matches!(term, Term::Variable(variable) if !keeps_variable(*variable));
        let keeps_expr = |expr: &Expr| all_variables(expr, &keeps_variable);
        let drops_as_live = |atom: &&Atom| skeleton && program.relations[atom.relation].live;
        let pattern = |atom: &'p Atom| {
            let kept = |(at, term)| if keeps_column(atom.relation, at) && keeps_term(term) { term } else { &Term::Any };
            Pattern { relation: atom.relation, terms: atom.terms.iter().enumerate().map(kept).collect() }
        };
        let negation = |atom: &'p Atom| pattern(atom).lookup(&vec![true; rule.variables.len()]);

        let atoms: Vec<Pattern> = rule.atoms.iter().map(pattern).collect();
        let stratum = program.strata.iter().find(|stratum| stratum.rules.contains(&id));
        let recurs = |&atom: &usize| stratum.is_some_and(|stratum| stratum.relations.contains(&atoms[atom].relation));
        let join = |first| join_order(program, &atoms, first, rule.variables.len());
        let (dropped, negated): (Vec<_>, Vec<_>) = rule.negated.iter().partition(drops_as_live);
        Clause {
            id,
            rule,
            columns: &program.relations[rule.head].columns,
            head: rule.terms.iter().enumerate().map(|(at, term)| keeps_column(rule.head, at).then_some(term)).collect(),
            join: join(None),
            recursive_joins: (0..atoms.len()).filter(recurs).map(|first| join(Some(first))).collect(),
            negated: negated.into_iter().filter(|atom| atom.terms.iter().all(keeps_term)).map(negation).collect(),
            assignments: rule.assignments.iter().filter(|assignment| keeps_expr(&assignment.value)).collect(),
            comparisons: rule.comparisons.iter().filter(|it| keeps_expr(&it.left) && keeps_expr(&it.right)).collect(),
            dropped: dropped.into_iter().map(negation).collect(),
        }
    }

    /// Gives the tables every index that this clause will ask for.
    pub fn index(&self, tables: &mut Tables<'p>) {
        let lists = [&self.join, &self.negated, &self.dropped].into_iter().chain(&self.recursive_joins);
        for lookup in lists.flatten() {
            Arc::make_mut(&mut tables[lookup.relation]).index_by(&lookup.columns);
        }
    }
}

impl<'p> Pattern<'p> {
    fn lookup(&self, bound: &[bool]) -> Lookup<'p> {
        let mut lookup = Lookup {
            relation: self.relation,
            columns: Vec::new(),
            key: Vec::new(),
            binds: Vec::new(),
            is_a_test: false,
        };
        for (column, &term) in self.terms.iter().enumerate() {
            match *term {
                Term::Any => {}
                Term::Variable(variable) if !bound[variable] => lookup.binds.push((column, variable)),
                Term::Variable(_) | Term::Literal(_) => {
                    lookup.columns.push(column);
                    lookup.key.push(term);
                }
            }
        }
        lookup
    }
}

/// Any order gives the same bindings. This one avoids cross products: next comes an atom whose key is known, or else
/// one that shares a variable, or else the first as written.
fn join_order<'p>(program: &Program, atoms: &[Pattern<'p>], first: Option<usize>, variables: usize) -> Vec<Lookup<'p>> {
    let mut bound = vec![false; variables];
    let mut left: Vec<usize> = (0..atoms.len()).collect();
    let mut order = Vec::new();
    while let Some((atom, lookup)) =
        left.iter().map(|&atom| (atom, atoms[atom].lookup(&bound))).max_by_key(|(atom, it)| {
            let key_known = (0..program.relations[it.relation].key_len).all(|column| it.columns.contains(&column));
            let shares = it.key.iter().any(|term| matches!(term, Term::Variable(_)));
            (Some(*atom) == first, key_known, shares, Reverse(*atom))
        })
    {
        left.retain(|&other| other != atom);
        lookup.binds.iter().for_each(|&(_, variable)| bound[variable] = true);
        order.push(lookup);
    }
    order
}

fn all_variables(expr: &Expr, test: &impl Fn(VariableId) -> bool) -> bool {
    match expr {
        Expr::Variable(variable) => test(*variable),
        Expr::Literal(_) => true,
        Expr::Unary(_, operand) => all_variables(operand, test),
        Expr::Binary(_, left, right) => all_variables(left, test) && all_variables(right, test),
    }
}
