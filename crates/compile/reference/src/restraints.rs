//! The devices that facts hold down, as far as that can be told with no reading.

use std::collections::{BTreeMap, BTreeSet};

use poletop_language::{HeadTerm, Kind, Model, Number, Program, RelationId, Rule, RuleId, Take, Term};

use crate::ceiling::{Ceiling, is_known};
use crate::clause::Clause;
use crate::derive::Derivation;
use crate::limits::Limits;
use crate::prepare::static_views;

/// With the rows of the fact some rule can give the device this value, and without them that rule does not give it so little.
#[derive(Clone, Debug)]
pub struct Restraint {
    pub fact: String,
    pub device: String,
    pub value: Number,
}

/// The lowest ceiling that each rule gives each device.
type Candidates = BTreeMap<(String, RuleId), Number>;

pub fn restraints(program: &Program, mut model: Model, output: RelationId) -> Vec<Restraint> {
    if program.relations[output].kind == (Kind::Output { take: Some(Take::Max) }) {
        return Vec::new();
    }
    // A fail-safe holds a device down only if a fact can take its candidates away.
    let is_static = |relation: RelationId| !program.relations[relation].live;
    let own = || program.rules.iter().enumerate().filter(|(_, rule)| rule.head == output);
    let can_withdraw = own().any(|(_, rule)| !rule.failsafe && rule.negated.iter().any(|it| is_static(it.relation)));
    let (mut cut_down, mut rules) = (program.clone(), Vec::new());
    for (id, rule) in own().filter(|(_, rule)| can_withdraw || !rule.failsafe) {
        if let Some((rule, ceiling)) = without_readings(program, rule) {
            cut_down.rules[id] = rule;
            rules.push((id, ceiling));
        }
    }
    for rule in program.unfoldings().iter().filter(|rule| rule.head == output) {
        if let Some((rule, ceiling)) = without_readings(program, rule) {
            rules.push((cut_down.rules.len(), ceiling));
            cut_down.rules.push(rule);
        }
    }
    let read = rules.iter().flat_map(|&(id, _)| cut_down.rules[id].reads()).map(|atom| atom.relation);
    let behind = cut_down.relations_behind(read);
    let facts = Vec::from_iter(behind.iter().copied().filter(|&it| program.relations[it].kind == Kind::Fact));
    let mut with = |is_kept: &dyn Fn(RelationId) -> bool| {
        let hidden = facts.iter().filter(|&&fact| !is_kept(fact));
        let hidden = Vec::from_iter(hidden.map(|&fact| (fact, std::mem::take(&mut model.rows[fact]))));
        let least = least_candidates(&cut_down, &model, &rules, &behind);
        hidden.into_iter().for_each(|(fact, rows)| model.rows[fact] = rows);
        least
    };
    let (all, none, mut found) = (with(&|_| true), with(&|_| false), Vec::new());
    for &fact in &facts {
        // Where two facts hold one device, neither is missed.
        let (others, alone) = (with(&|it| it != fact), with(&|it| it == fact));
        for (key @ (device, _), &value) in &all {
            let lowers = |with: &Candidates, without: &Candidates| {
                with.get(key).is_some_and(|held| without.get(key).is_none_or(|free| held < free))
            };
            if lowers(&all, &others) || lowers(&alone, &none) {
                found.push(Restraint { fact: program.relations[fact].name.clone(), device: device.clone(), value });
            }
        }
    }
    found
}

/// The rule as if all that it asks of readings were so. Its head has the device, and the columns of its ceiling.
///
/// `None` if its device comes from readings.
fn without_readings(program: &Program, rule: &Rule) -> Option<(Rule, Ceiling)> {
    let mut rule = rule.clone();
    rule.atoms.retain(|atom| !program.relations[atom.relation].live);
    let variable = |term: &Term| if let Term::Variable(variable) = term { Some(*variable) } else { None };
    let mut bound = BTreeSet::from_iter(rule.atoms.iter().flat_map(|atom| &atom.terms).filter_map(variable));
    let live = rule.assignments.extract_if(.., |it| !(is_known(&it.value, &bound) && bound.insert(it.variable)));
    let live = Vec::from_iter(live.map(|it| (it.variable, it.value)));
    rule.comparisons.retain(|it| is_known(&it.left, &bound) && is_known(&it.right, &bound));
    rule.negated.retain(|atom| {
        !program.relations[atom.relation].live && atom.terms.iter().filter_map(variable).all(|it| bound.contains(&it))
    });
    let ceiling = Ceiling::of(rule.terms[1].expr(), &live, rule.variables.len(), &bound);
    rule.terms.truncate(1);
    rule.terms.extend(ceiling.columns.iter().cloned().map(HeadTerm::Expr));
    is_known(rule.terms[0].expr(), &bound).then_some((rule, ceiling))
}

/// There are none if the views beneath the rules cannot be run.
fn least_candidates(
    program: &Program,
    model: &Model,
    rules: &[(RuleId, Ceiling)],
    behind: &BTreeSet<RelationId>,
) -> Candidates {
    let strata = Vec::from_iter(program.strata.iter().filter(|stratum| behind.contains(&stratum.relations[0])));
    let (limits, mut least) = (Limits::of_grid(model), Candidates::new());
    let Ok(mut tables) = static_views(program, model, &strata, &BTreeMap::new(), limits) else { return least };
    let clauses = Vec::from_iter(rules.iter().map(|&(rule, _)| Clause::whole(program, rule)));
    clauses.iter().for_each(|clause| clause.index(&mut tables));
    let mut derivation = Derivation::bounded(limits, tables);
    for (clause, (rule, ceiling)) in clauses.iter().zip(rules) {
        derivation.each_head(clause, &clause.join, 0, |row, _| {
            if let Some(most) = ceiling.given(row[1..].iter().map(|cell| cell.number())) {
                let known = least.entry((row[0].text().to_owned(), *rule)).or_insert(most);
                *known = most.min(*known);
            }
            false
        });
    }
    least
}
