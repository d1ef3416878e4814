//! Whether a deploy adds a condition to a rule that needs a fact's rows. The rule may then no longer apply to a row that was put.
//!
//! No check can tell for sure, so this goes by the text. Other names for variables, or another threshold, add no condition.

use poletop_language::{Atom, Compare, Comparison, Expr, NamedRow, Program, Rule, Term, Value};

#[derive(PartialEq)]
enum Condition<'a> {
    Holds(&'a str),
    HoldsNot(&'a str),
    /// One column of an atom of this relation.
    Literal(&'a str, usize, &'a Value),
    Comparison,
}

/// The line of such a rule in the `new` program, for one row of the fact.
pub fn narrowed_rule(old: &Program, new: &Program, fact: &str, row: &NamedRow) -> Option<usize> {
    rules_that_need(old, fact).find_map(|(_, before)| {
        let head = &old.relations[before.head].name;
        let successors = rules_that_need(new, fact).filter(|(_, it)| new.relations[it.head].name == *head);
        let (successors, known) = (Vec::from_iter(successors), conditions(old, before, fact, row));
        let has_gained = |rule: &Rule| {
            let own = conditions(new, rule, fact, row);
            let count = |among: &[Condition], one| among.iter().filter(|&it| it == one).count();
            own.iter().any(|one| count(&own, one) > count(&known, one))
        };
        let &(first, _) = successors.first()?;
        successors.iter().all(|(_, rule)| has_gained(rule)).then(|| new.quote(first).0)
    })
}

fn rules_that_need<'a>(program: &'a Program, fact: &str) -> impl Iterator<Item = (usize, &'a Rule)> {
    let needs_it = move |rule: &Rule| rule.atoms.iter().any(|atom| program.relations[atom.relation].name == fact);
    program.rules.iter().enumerate().filter(move |(_, rule)| rule.implied.is_none() && needs_it(rule))
}

fn conditions<'a>(program: &'a Program, rule: &'a Rule, fact: &str, row: &NamedRow) -> Vec<Condition<'a>> {
    let name = |atom: &Atom| &*program.relations[atom.relation].name;
    let literals = rule.atoms.iter().flat_map(|atom| {
        atom.terms.iter().enumerate().filter_map(move |(column, term)| match term {
            Term::Literal(value) => Some(Condition::Literal(name(atom), column, value)),
            Term::Variable(_) | Term::Any => None,
        })
    });
    let atoms = rule.atoms.iter().map(|atom| Condition::Holds(name(atom)));
    let negated = rule.negated.iter().map(|atom| Condition::HoldsNot(name(atom)));
    let comparisons = rule.comparisons.iter().filter(|it| !excludes_another(program, rule, it, fact, row));
    atoms.chain(negated).chain(literals).chain(comparisons.map(|_| Condition::Comparison)).collect()
}

/// As `P != "p2"` does, beside `tag(P)`, for a row of `p1`.
fn excludes_another(program: &Program, rule: &Rule, comparison: &Comparison, fact: &str, row: &NamedRow) -> bool {
    let Comparison { left: Expr::Variable(variable), op: Compare::Ne, right: Expr::Literal(Value::Text(id)), .. } =
        comparison
    else {
        return false;
    };
    rule.atoms.iter().filter(|atom| program.relations[atom.relation].name == fact).all(|atom| {
        let mut columns = atom.terms.iter().zip(&program.relations[atom.relation].columns);
        columns.any(|(term, column)| {
            *term == Term::Variable(*variable) && row.get(&column.name).is_some_and(|own| **own != **id)
        })
    })
}
