//! Whether a deploy adds a condition to a rule that needs a fact's rows. The rule may then no longer apply to a row that was put.
//!
//! No check can tell for sure, so this goes by the text. Other names for variables, or another threshold, add no condition.

use poletop_language::{Atom, Program, Rule, Term, Value};

#[derive(PartialEq)]
enum Condition<'a> {
    Holds(&'a str),
    HoldsNot(&'a str),
    /// One column of an atom of this relation.
    Literal(&'a str, usize, &'a Value),
    Comparison,
}

/// The line of such a rule in the `new` program.
pub fn narrowed_rule(old: &Program, new: &Program, fact: &str) -> Option<usize> {
    rules_that_need(old, fact).find_map(|(_, before)| {
        let head = &old.relations[before.head].name;
        let successors = rules_that_need(new, fact).filter(|(_, it)| new.relations[it.head].name == *head);
        let (successors, known) = (Vec::from_iter(successors), conditions(old, before));
        let has_gained = |rule: &Rule| {
            let own = conditions(new, rule);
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

fn conditions<'a>(program: &'a Program, rule: &'a Rule) -> Vec<Condition<'a>> {
    let name = |atom: &Atom| &*program.relations[atom.relation].name;
    let literals = rule.atoms.iter().flat_map(|atom| {
        atom.terms.iter().enumerate().filter_map(move |(column, term)| match term {
            Term::Literal(value) => Some(Condition::Literal(name(atom), column, value)),
            Term::Variable(_) | Term::Any => None,
        })
    });
    let atoms = rule.atoms.iter().map(|atom| Condition::Holds(name(atom)));
    let negated = rule.negated.iter().map(|atom| Condition::HoldsNot(name(atom)));
    atoms.chain(negated).chain(literals).chain(rule.comparisons.iter().map(|_| Condition::Comparison)).collect()
}
