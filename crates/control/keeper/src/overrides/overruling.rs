//! An `at_least` raises a device that a fact, such as a crew's tag, holds lower. Whoever put that row still relies on it.

use std::collections::{BTreeMap, BTreeSet};

use poletop_language::leave::ALL_OTHERS;
use poletop_language::{Grid, Model, Program, counted};
use poletop_plan::overrides::{Override, Reach};
use poletop_reference::{Restraint, restraints};

use super::Outline;
use super::covering::{Finder, open_as_switched};
use crate::job::Shelved;
use crate::ledger::{Content, Edit, Facts, Pieces, facts, terms_of};
use crate::{Keeper, printable};

/// It ends each such refusal, so that a client can ask its operator.
pub const HOW_TO_OVERRULE: &str =
    "help: to go ahead, confirm it: with `--yes`, or in the API with `\"shelve\": [\"*\"]`";

pub(super) struct Restraints<'a> {
    programs: &'a [Program],
    grid: &'a Grid,
    facts: &'a Facts,
    by_output: BTreeMap<String, Vec<Restraint>>,
}

/// Whether an id is of one of the override's rows or devices.
fn coverage(pieces: &Pieces) -> impl Fn(&str) -> bool {
    let is_for_all = pieces.iter().any(|piece| piece.reach == Reach::Everywhere);
    let covers = pieces.iter().flat_map(|piece| piece.covers());
    let ids = BTreeSet::from_iter(covers.flat_map(|cover| &cover.ids).map(|id| &**id));
    move |id| is_for_all || ids.contains(id)
}

impl<'a> Restraints<'a> {
    pub fn new(programs: &'a [Program], grid: &'a Grid, facts: &'a Facts) -> Restraints<'a> {
        Restraints { programs, grid, facts, by_output: BTreeMap::new() }
    }

    pub fn objection_to(&mut self, pieces: &Pieces, shelve: &[String]) -> Option<String> {
        if shelve.iter().any(|it| it == ALL_OTHERS) {
            return None;
        }
        let (is_covered, below) = (coverage(pieces), self.below(&terms_of(pieces)));
        let overruled = below.into_iter().filter(|it| is_covered(&it.device) && !shelve.contains(&it.fact));
        Some(format!("it would {}\n{HOW_TO_OVERRULE}", raising(&Vec::from_iter(overruled))?))
    }

    /// Those that it would overrule, if it covered every device.
    fn below(&mut self, terms: &Override) -> Vec<&Restraint> {
        let Some(least) = terms.allowed.at_least else { return Vec::new() };
        let find = |program: &Program| {
            let output = program.output(&terms.output).and(program.relation_named(&terms.output))?;
            let grid = facts::apply(program, self.grid.clone(), self.facts).ok()?;
            Some(restraints(program, Model::bind(program, &grid).ok()?, output))
        };
        let all = self
            .by_output
            .entry(terms.output.clone())
            .or_insert_with(|| self.programs.iter().filter_map(find).flatten().collect());
        all.iter().filter(|it| it.value < least).collect()
    }
}

/// `None` if there are none.
fn raising(overruled: &[&Restraint]) -> Option<String> {
    let Restraint { fact, device, value } = overruled.first()?;
    let others = match BTreeSet::from_iter(overruled.iter().map(|it| &it.device)).len() - 1 {
        0 => String::new(),
        more => format!(", and {} that facts hold", counted(more, "other device")),
    };
    Some(format!("raise {}, which the fact `{fact}` holds at {}{others}", printable(device), value.short()))
}

/// What the overrides overrule, by the fact and the device. Each has the name of one that does so.
fn overruled<'a>(overrides: &[&'a Outline], content: &Content) -> BTreeMap<(String, String), (&'a str, Restraint)> {
    let mut all = BTreeMap::new();
    let Some((program, grid, topology)) = open_as_switched(content) else { return all };
    let (mut finder, mut restraints) =
        (Finder::new(&program, &grid, &topology), Restraints::new(content.programs.checked(), &grid, &content.facts));
    for Outline { terms, rows, .. } in overrides {
        let members = rows.iter().flat_map(|row| finder.members_of(row).into_iter().flatten());
        let ids = BTreeSet::from_iter(members.map(|(.., id)| id));
        for it in restraints.below(terms).into_iter().filter(|it| rows.is_empty() || ids.contains(&*it.device)) {
            all.insert((it.fact.clone(), it.device.clone()), (&*terms.name, it.clone()));
        }
    }
    all
}

/// The facts that overrides in force would overrule after a deploy, at devices where they do not now.
pub fn overruled_anew(overrides: &[Outline], before: &Content, after: &Content) -> Vec<Shelved> {
    let overrides = Vec::from_iter(overrides.iter().filter(|it| it.terms.allowed.at_least.is_some()));
    if overrides.is_empty() {
        return Vec::new();
    }
    let ([old, new], mut by_cause) =
        ([before, after].map(|it| overruled(&overrides, it)), BTreeMap::<_, Vec<_>>::new());
    for (_, (name, restraint)) in new.iter().filter(|(key, _)| !old.contains_key(key)) {
        by_cause.entry((&restraint.fact, *name)).or_default().push(restraint);
    }
    let shelved = |((fact, name), overruled): ((&String, &str), Vec<_>)| {
        let what = format!("the override {} would {}", printable(name), raising(&overruled)?);
        Some(Shelved { fact: fact.clone(), what })
    };
    by_cause.into_iter().filter_map(shelved).collect()
}

impl Keeper {
    /// For rows that are put afterwards. A put must be quick, so this goes only by the ids in their keys.
    pub(crate) fn warning_of_an_override(&self, edit: &Edit) -> Option<String> {
        let Edit::Put(rows) = edit else { return None };
        let mut raising = self.ahead().overrides.in_force.values().filter(|it| it.terms.allowed.at_least.is_some());
        raising.find_map(|saved| {
            let (Override { name, owner, output, allowed, .. }, is_covered) = (&*saved.terms, coverage(&saved.pieces));
            let id = rows.iter().flat_map(|row| row.key.values()).find(|id| is_covered(id))?;
            let what = format!("{owner}'s override {name} keeps `{output}` {allowed} at {id}, whatever any fact says");
            Some(format!("warning: {}\n", printable(&what)))
        })
    }
}
