//! The devices that facts and schedules hold, as far as that can be told with no reading.

use std::collections::{BTreeMap, BTreeSet};

use poletop_language::{
    Atom, HeadTerm, Kind, LIMIT, Model, Number, Program, RelationId, Role, Rule, RuleId, Take, Term,
};

use crate::ceiling::{Ceiling, is_known};
use crate::clause::Clause;
use crate::derive::Derivation;
use crate::limits::Limits;
use crate::prepare::static_views;
use crate::withdrawn::{is_unconditional, possible_rules};

/// With the rows of the fact or the schedule, some rule or the fail-safe can hold the device at this value. Without them it does not.
#[derive(Clone, Debug)]
pub struct Restraint {
    pub fact: String,
    /// `None` if the analysis has given up, so that it may hold any device at any value.
    pub held: Option<Held>,
}

#[derive(Clone, Debug)]
pub struct Held {
    pub device: String,
    pub value: Number,
    /// To take it beyond either is to overrule those rows.
    pub least: Option<Number>,
    pub most: Option<Number>,
}

/// What each rule gives each device: the highest floor of its bindings, and the lowest ceiling.
type Candidates = BTreeMap<(String, RuleId), [Option<Number>; 2]>;

/// The model may give a schedule rows, and several for a device. Each counts as if it were in force.
pub fn restraints(program: &Program, model: Model, output: RelationId) -> Vec<Restraint> {
    restraints_by(program, model, output, &Vec::from_iter(0..program.relations.len()))
}

/// Only those of these facts. It runs no rule that reads none of them.
pub fn restraints_by(program: &Program, mut model: Model, output: RelationId, wanted: &[RelationId]) -> Vec<Restraint> {
    let mut found = by_its_own_rules(program, &mut model, output, wanted);
    // Rows that set a state may hold whatever reads that.
    let (mut seen, mut pending) = (BTreeSet::new(), vec![output]);
    while let Some(reader) = pending.pop() {
        let commands = program.relations_behind([reader]).into_iter().filter_map(|it| program.commands_of(it));
        for commands in commands.filter(|&it| seen.insert(it)) {
            let facts = BTreeSet::from_iter(
                by_its_own_rules(program, &mut model, commands, wanted).into_iter().map(|it| it.fact),
            );
            found.extend(facts.into_iter().map(|fact| Restraint { fact, held: None }));
            pending.push(commands);
        }
    }
    found
}

/// By device: a value that its setpoint cannot pass on the side that the output's `take` prefers, whatever rows these facts have.
pub fn bounds_beside(
    program: &Program,
    model: &Model,
    output: RelationId,
    facts: &[RelationId],
) -> BTreeMap<String, Number> {
    let Kind::Output { take: Some(take) } = program.relations[output].kind else { return BTreeMap::new() };
    let always_has_a_row = |atom: &Atom| {
        let relation = &program.relations[atom.relation];
        let asks_a_value = relation.is_state() || atom.terms.iter().any(|it| matches!(it, Term::Literal(_)));
        !relation.live || relation.marks_when_missing() && !asks_a_value
    };
    let always_applies = |rule: &&Rule| {
        let behind = program.relations_behind(rule.reads().map(|atom| atom.relation));
        is_unconditional(program, rule)
            && rule.atoms.iter().all(always_has_a_row)
            && !facts.iter().any(|it| behind.contains(it))
    };
    let (mut cut_down, mut rules) = (program.clone(), Vec::new());
    let own = program.rules.iter().filter(|it| it.head == output && !it.failsafe).filter(always_applies);
    for (rule, ceiling) in own.filter_map(|rule| without_readings(program, rule)) {
        rules.push((cut_down.rules.len(), ceiling));
        cut_down.rules.push(rule);
    }
    let read = rules.iter().flat_map(|&(id, _)| cut_down.rules[id].reads()).map(|atom| atom.relation);
    let mut bounds = BTreeMap::new();
    for ((device, _), ends) in
        candidates(&cut_down, model, &rules, &cut_down.relations_behind(read)).unwrap_or_default()
    {
        let Some(end) = ends[usize::from(take == Take::Min)] else { continue };
        let known = bounds.entry(device).or_insert(end);
        *known = if take == Take::Min { end.min(*known) } else { end.max(*known) };
    }
    bounds
}

fn by_its_own_rules(program: &Program, model: &mut Model, output: RelationId, wanted: &[RelationId]) -> Vec<Restraint> {
    let Kind::Output { take } = program.relations[output].kind else { return Vec::new() };
    let is_an_order = |&it: &RelationId| {
        let relation = &program.relations[it];
        (relation.kind == Kind::Fact || relation.role == Role::Schedule) && !model.rows[it].is_empty()
    };
    let orders = Vec::from_iter(program.relations_behind([output]).into_iter().filter(is_an_order));
    let wanted = Vec::from_iter(orders.iter().copied().filter(|it| wanted.contains(it)));
    if wanted.is_empty() {
        return Vec::new();
    }
    let (mut cut_down, mut rules, unfoldings) = (program.clone(), Vec::new(), program.unfoldings(output));
    cut_down.relations.iter_mut().filter(|it| it.role == Role::Schedule).for_each(|it| it.live = false);
    for rule in program.rules.iter().filter(|rule| rule.head == output).chain(&unfoldings.all) {
        let could_hold = |(rule, _): &(Rule, _)| {
            let behind = cut_down.relations_behind(rule.reads().map(|atom| atom.relation));
            rule.failsafe || wanted.iter().any(|it| behind.contains(it))
        };
        if let Some((rule, ceiling)) = without_readings(&cut_down, rule).filter(could_hold) {
            rules.push((cut_down.rules.len(), ceiling));
            cut_down.rules.push(rule);
        }
    }
    let read = rules.iter().flat_map(|&(id, _)| cut_down.rules[id].reads()).map(|atom| atom.relation);
    let behind = cut_down.relations_behind(read);
    let negated = program.rules.iter().filter(|it| !it.failsafe && !program.abstains).flat_map(|it| &it.negated);
    let negated = program.relations_behind(negated.map(|atom| atom.relation));
    let mut with = |is_kept: &dyn Fn(RelationId) -> bool, needs_the_rules: bool| {
        let hidden = orders.iter().filter(|&&fact| !is_kept(fact));
        let hidden = Vec::from_iter(hidden.map(|&fact| (fact, std::mem::take(&mut model.rows[fact]))));
        let possible = needs_the_rules.then(|| possible_rules(program, model, output)).flatten();
        let found = (candidates(&cut_down, model, &rules, &behind), possible.unwrap_or_default());
        hidden.into_iter().for_each(|(fact, rows)| model.rows[fact] = rows);
        found
    };
    let can_withdraw = orders.iter().any(|fact| negated.contains(fact));
    let ((all, possible), (none, unhindered)) = (with(&|_| true, can_withdraw), with(&|_| false, can_withdraw));
    let (is_limit, mut found) = (program.relations[output].name == LIMIT, Vec::new());
    for &fact in &wanted {
        let name = &program.relations[fact].name;
        let mut add = |held| found.push(Restraint { fact: name.clone(), held });
        let Some(all) = all.as_ref().filter(|_| unfoldings.given_up.is_empty()) else {
            add(None);
            continue;
        };
        // Where two facts hold one device, neither is missed.
        let can_withdraw = negated.contains(&fact);
        let (others, alone) = (with(&|it| it != fact, can_withdraw), with(&|it| it == fact, can_withdraw));
        let is_withdrawn = |device: &String| {
            let is_left = |with: &BTreeMap<_, BTreeSet<_>>, rule| with.get(device).is_some_and(|it| it.contains(&rule));
            let loses = |with, without: &BTreeMap<_, BTreeSet<_>>| {
                without.get(device).into_iter().flatten().any(|&rule| !is_left(with, rule))
            };
            can_withdraw
                && (loses(&possible, &others.1) || loses(&alone.1, &unhindered))
                && !possible.get(device).into_iter().flatten().any(|&it| is_unconditional(program, &program.rules[it]))
        };
        for (key @ (device, rule), &ends) in all {
            let is_a_failsafe = cut_down.rules[*rule].failsafe;
            for (side, value) in [Take::Max, Take::Min].into_iter().zip(ends).filter_map(|(side, it)| Some((side, it?)))
            {
                let end = |of: &Option<Candidates>| of.as_ref()?.get(key)?[usize::from(side == Take::Min)];
                let tightens = |with: Option<Number>, without: Option<Number>| {
                    let is_tighter = |held, free| if side == Take::Min { held < free } else { held > free };
                    with.is_some_and(|held| without.is_none_or(|free| is_tighter(held, free)))
                };
                let holds = match is_a_failsafe {
                    true => is_withdrawn(device),
                    false => tightens(Some(value), end(&others.0)) || tightens(end(&alone.0), end(&none)),
                };
                // A `take` lets other rules pass it on one side. That overrules it only by starting what it keeps still.
                let is_firm = take.is_none_or(|take| take == side) || is_a_failsafe && is_limit;
                let (least, most) = match side {
                    Take::Min if is_firm => (None, Some(value)),
                    _ if is_limit => continue,
                    Take::Max if is_firm => (Some(value), None),
                    Take::Min => (None, Some(value.max(value.negated()))),
                    Take::Max => (Some(value.min(value.negated())), None),
                };
                if holds {
                    add(Some(Held { device: device.clone(), value, least, most }));
                }
            }
        }
    }
    found
}

/// The rule as if all that it asks of readings were so. Its head has the device, and the columns of its ceiling.
///
/// `None` if its device comes from readings.
fn without_readings(program: &Program, rule: &Rule) -> Option<(Rule, Ceiling)> {
    // A binding that faults then gives nothing, and hides no other.
    let mut rule = Rule { is_unfolded: true, ..rule.clone() };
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
    // The join then begins with the device. What is left of a feeder's sensors only asks whether it has any.
    let device = rule.terms[0].expr();
    rule.atoms.sort_by_key(|atom| !is_known(device, &atom.terms.iter().filter_map(variable).collect()));
    is_known(rule.terms[0].expr(), &bound).then_some((rule, ceiling))
}

/// `None` if the views beneath the rules cannot be run.
fn candidates(
    program: &Program,
    model: &Model,
    rules: &[(RuleId, Ceiling)],
    behind: &BTreeSet<RelationId>,
) -> Option<Candidates> {
    let strata = Vec::from_iter(program.strata.iter().filter(|stratum| behind.contains(&stratum.relations[0])));
    let (limits, mut all) = (Limits::of_grid(model), Candidates::new());
    let mut tables = static_views(program, model, &strata, &BTreeMap::new(), limits).ok()?;
    let clauses = Vec::from_iter(rules.iter().map(|&(rule, _)| Clause::for_heads(program, rule)));
    clauses.iter().for_each(|clause| clause.index(&mut tables));
    let mut derivation = Derivation::bounded(limits, tables);
    for (clause, (rule, ceiling)) in clauses.iter().zip(rules) {
        derivation.each_head(clause, &clause.join, 0, |row, _| {
            let [least, most] = ceiling.given(row[1..].iter().map(|cell| cell.number()));
            let [floor, top] = all.entry((row[0].text().to_owned(), *rule)).or_default();
            (*floor, *top) = (least.max(*floor), most.into_iter().chain(*top).min());
            false
        });
    }
    derivation.outgrown.is_none().then_some(all)
}
