//! A deploy is refused if it takes away the effect of a fact's rows, unless the operator has said that it may.
//!
//! Whoever put those rows still believes them to be in force. This goes by the two programs' text and the rows alone, so it
//! holds for a ceiling that bites only in the sun, and for a grid that cannot be heard.

use std::collections::BTreeSet;

use poletop_compiler::Planner;
use poletop_language::leave::ALL_OTHERS;
use poletop_language::{
    Atom, Diagnostic, Diagnostics, Grid, NamedRow, Program, Relation, Role, Rule, Sheet, Term, counted,
};
use poletop_plan::Revision;

use super::narrowing::narrowed_rule;
use crate::ledger::facts::{Layer, Stack, declared_facts, key_of, stacks};
use crate::ledger::{Content, Edit};
use crate::spell;

/// Rows of one fact that lose their effect, or patches of one file that are undone.
#[derive(Debug)]
pub struct Shelved {
    pub fact: String,
    /// Which rows and why, in one clause.
    pub what: String,
    /// Whether operators have saved it to hold devices, as a tag, an envelope or an override.
    pub is_an_order: bool,
}

/// Among the names of what a change may shelve, it stands for all that is no [order](Shelved::is_an_order).
pub const ALL_BUT_ORDERS: &str = "(all but orders)";

pub(super) fn check(
    before: &Content,
    deploy: &Edit,
    revision: Revision,
    allowed: &[String],
    planner: &mut Planner,
) -> Result<(), Diagnostics> {
    if allowed.iter().any(|it| it == ALL_OTHERS) {
        return Ok(());
    }
    let mut after = before.clone();
    after.edit(deploy.clone(), revision);
    consent_to(shelved_or_released(before, &after, planner), allowed)
}

/// What the texts show, and then what only the devices' values do.
pub fn shelved_or_released(before: &Content, after: &Content, planner: &mut Planner) -> Vec<Shelved> {
    let mut all = shelved(before, after);
    let is_unnamed = |fact: &str| !all.iter().any(|it| it.fact == fact && it.is_an_order);
    all.extend(super::releasing::released(before, after, is_unnamed, planner));
    all
}

/// Refuses those that the operator has not allowed.
pub fn consent_to(mut shelved: Vec<Shelved>, allowed: &[String]) -> Result<(), Diagnostics> {
    let allows = |name: &str| allowed.iter().any(|it| it == name);
    shelved.retain(|it| !(allows(ALL_OTHERS) || allows(&it.fact) || !it.is_an_order && allows(ALL_BUT_ORDERS)));
    let refuse = |Shelved { fact, what, is_an_order }| {
        let flags = if is_an_order { format!("--yes --shelve {fact}") } else { "--yes".to_owned() };
        Diagnostic::error(what)
            .help(format!("to go ahead, confirm it: with `{flags}`, or in the API with `\"shelve\": [\"{fact}\"]`"))
    };
    if shelved.is_empty() { Ok(()) } else { Err(Diagnostics(shelved.into_iter().map(refuse).collect())) }
}

/// What a change of the programs' texts takes from the rows of a fact or a schedule that has any effect.
pub fn loss_of_effect(old: &[Program], new: &[Program], name: &str) -> Option<String> {
    let are_several = old.len() > 1;
    old.iter().find_map(|old| {
        let relation = &old.relations[old.relation_named(name)?];
        let effect = Some(Effect::of(old, relation)).filter(|effect| !effect.is_none())?;
        let noun = if relation.role == Role::Schedule { "schedule" } else { "fact" };
        let loss_in =
            |new: &Program| match new.relations.iter().find(|it| it.name == name && it.noun() == relation.noun()) {
                None => Some(format!("the program has no {noun} `{name}`")),
                Some(successor) => effect.loss(new, &Effect::of(new, successor), noun),
            };
        match successor(old, new) {
            Some(new) if are_several => loss_in(new).map(|why| format!("in {}, {why}", old.name)),
            Some(new) => loss_in(new),
            // Another may have taken over from it.
            None => new.iter().all(|it| loss_in(it).is_some()).then(|| format!("{} would be removed", old.name)),
        }
    })
}

pub(super) fn successor<'a>(old: &Program, new: &'a [Program]) -> Option<&'a Program> {
    new.iter().find(|program| program.name == old.name)
}

pub fn shelved(before: &Content, after: &Content) -> Vec<Shelved> {
    let (Ok((old, old_model)), Ok((new, new_model))) = (before.open(), after.open()) else { return Vec::new() };
    let (olds, news) = (before.programs.checked(), after.programs.checked());
    let pairs = || olds.iter().filter_map(|old| Some((old, successor(old, news)?)));
    let shelved = |fact: &Relation| {
        if olds.iter().all(|old| Effect::of(old, fact).is_none()) {
            return None;
        }
        let successor = declared_facts(&new).find(|it| it.name == fact.name);
        let rows = || counted_on(fact, &old_model, before);
        let is_obeyed = news.len() > 1 && news.iter().any(|new| !Effect::of(new, fact).is_none());
        let (rows, why) = match loss_of_effect(olds, news, &fact.name) {
            Some(why) if is_obeyed => return losing(fact, &rows(), "part of ", &format!(", since {why}")),
            Some(why) => (rows(), why),
            None if are_read_alike([fact, successor?], [&old_model, &new_model]) => return None,
            None => displaced(rows(), successor?, &new_model, after),
        };
        losing(fact, &rows, "", &format!(", since {why}"))
    };
    let narrowed = |fact: &Relation, (old, new): (&Program, &Program)| {
        let line_for = |layer: &Layer| layer.put.as_ref().and_then(|_| narrowed_rule(old, new, &fact.name, &layer.row));
        let rows = Vec::from_iter(counted_on(fact, &old_model, before).into_iter().filter(|it| line_for(it).is_some()));
        let line = line_for(rows.first()?).filter(|_| !Effect::of(old, fact).is_none())?;
        losing(fact, &rows, "", &format!(" wherever the new condition of the rule on line {line} fails"))
    };
    let has_a_put = |name: &str| {
        declared_facts(&old).any(|fact| fact.name == name && has_a_put(&counted_on(fact, &old_model, before)))
    };
    declared_facts(&old)
        .filter_map(|fact| shelved(fact).or_else(|| pairs().find_map(|pair| narrowed(fact, pair))))
        .chain(super::undoing::undone(before, after))
        .chain(loosened(olds, news, has_a_put))
        .collect()
}

/// `None` if there are no rows.
fn losing(fact: &Relation, rows: &[Layer], part: &str, how: &str) -> Option<Shelved> {
    let first = spell(&fact.name, &rows.first()?.row);
    let what = match rows.len() - 1 {
        0 => format!("`{first}` would lose {part}its effect{how}"),
        more => format!("`{first}` and {} would lose {part}their effect{how}", counted(more, "other row")),
    };
    Some(Shelved { fact: fact.name.clone(), what, is_an_order: has_a_put(rows) })
}

fn has_a_put(rows: &[Layer]) -> bool {
    rows.iter().any(|row| row.put.is_some())
}

/// The facts and schedules that would not hold a device in fail-safe, unless that is so already.
fn loosened(old: &[Program], new: &[Program], has_a_put: impl Fn(&str) -> bool) -> Vec<Shelved> {
    let [old, new] = [old, new].map(|programs| {
        BTreeSet::from_iter(programs.iter().flat_map(|program| {
            let name = move |relation: usize| &program.relations[relation].name;
            program.loose_restraints().into_iter().map(move |(rule, it)| (name(it), name(program.rules[rule].head)))
        }))
    });
    let shelved = |&(fact, output): &(&String, &String)| Shelved {
        fact: fact.clone(),
        what: format!("`{fact}` would have no effect in fail-safe, since `{output}` has no `take`"),
        is_an_order: has_a_put(fact),
    };
    new.difference(&old).map(shelved).collect()
}

/// The rows in force, and those of the grid model that a timed row covers for now.
fn counted_on<'a>(fact: &Relation, model: &Grid, content: &'a Content) -> Vec<Layer<'a>> {
    let rows = |Stack { top, covered }| [top].into_iter().chain(covered.into_iter().filter(|it| it.put.is_none()));
    stacks(fact, model, &content.facts).into_iter().flat_map(rows).collect()
}

/// Whether the fact keeps its key and the grid model's rows, so that the same rows are in force.
fn are_read_alike(facts: [&Relation; 2], models: [&Grid; 2]) -> bool {
    let [old_key, new_key] = facts.map(|fact| Vec::from_iter(fact.columns[..fact.key_len].iter().map(|it| &it.name)));
    let files = models.map(|model| model.sheets.get(&facts[0].name).map(|sheet| &**sheet));
    old_key == new_key && Sheet::difference_of(files).iter().all(Vec::is_empty)
}

/// Those of the rows that are no longer in force, and why the first is not. A grid model may give its own row a new value.
fn displaced<'a>(mut rows: Vec<Layer<'a>>, fact: &Relation, model: &Grid, after: &Content) -> (Vec<Layer<'a>>, String) {
    let name = |layer: &Layer| -> (Option<Revision>, NamedRow) {
        match layer.put {
            Some(put) => (Some(put.revision), put.key.clone()),
            None => (None, key_of(fact, &layer.row)),
        }
    };
    let in_force = BTreeSet::from_iter(counted_on(fact, model, after).iter().map(name));
    rows.retain(|row| !in_force.contains(&name(row)));
    let why = match rows.first().and_then(|row| row.put) {
        Some(_) => "a newer row has the same key under this program",
        None => "the grid model no longer gives it",
    };
    (rows, why.to_owned())
}

/// What the rows of one fact can bear on, by name.
#[derive(Default)]
struct Effect<'a> {
    /// The outputs whose rules read it, however indirectly.
    outputs: BTreeSet<&'a str>,
    /// The outputs whose fail-safes read it, and the alarms that do.
    others: BTreeSet<&'a str>,
    /// Those of its columns that some rule looks at, on the way to any of these.
    columns: BTreeSet<&'a str>,
}

impl<'a> Effect<'a> {
    fn of(program: &'a Program, fact: &Relation) -> Effect<'a> {
        let mut effect = Effect::default();
        for rule in &program.rules {
            for atom in rule.reads().filter(|atom| program.relations[atom.relation].name == fact.name) {
                let Effect { outputs, others, .. } = Effect::of_rule(program, rule);
                if !(outputs.is_empty() && others.is_empty()) {
                    effect.columns.extend(columns_read(program, rule, atom));
                }
                effect.outputs.extend(outputs);
                effect.others.extend(others);
            }
        }
        effect
    }

    fn of_rule(program: &'a Program, rule: &'a Rule) -> Effect<'a> {
        let (mut effect, mut reached, mut waiting) = (Effect::default(), BTreeSet::new(), vec![rule]);
        while let Some(rule) = waiting.pop() {
            let head = &program.relations[rule.head];
            if rule.failsafe || head.role == Role::Alarm {
                effect.others.insert(&*head.name);
            } else if head.has_setpoints() {
                effect.outputs.insert(&*head.name);
            }
            let written = if let Role::Commands { state } = head.role { state } else { rule.head };
            if !rule.failsafe && reached.insert(written) {
                waiting.extend(program.rules.iter().filter(|it| it.reads().any(|atom| atom.relation == written)));
            }
        }
        effect
    }

    fn is_none(&self) -> bool {
        self.outputs.is_empty() && self.others.is_empty()
    }

    /// What the `new` program takes from it, if anything. An output that the program drops is another check's business.
    fn loss(&self, new: &Program, left: &Effect, noun: &str) -> Option<String> {
        let is_still_set = |name: &&&str| new.relations.iter().any(|it| it.has_setpoints() && it.name == **name);
        if left.is_none() || (left.outputs.is_empty() && !self.outputs.is_empty()) {
            Some(format!("no rule that sets an output reads that {noun} any more"))
        } else if let Some(output) = self.outputs.difference(&left.outputs).find(is_still_set) {
            Some(format!("the rules for `{output}` no longer read that {noun}"))
        } else {
            let column = self.columns.difference(&left.columns).next()?;
            Some(format!("no rule reads the column `{column}` any more"))
        }
    }
}

fn columns_read<'a>(program: &'a Program, rule: &Rule, atom: &Atom) -> impl Iterator<Item = &'a str> {
    let is_read = |term: &Term| match term {
        Term::Variable(variable) => !rule.variables[*variable].name.starts_with('_'),
        Term::Literal(_) => true,
        Term::Any => false,
    };
    let columns = program.relations[atom.relation].columns.iter().zip(&atom.terms);
    columns.filter(move |(_, term)| is_read(term)).map(|(column, _)| column.name.as_str())
}
