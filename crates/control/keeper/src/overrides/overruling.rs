//! An `at_least` raises a device that a fact, such as a crew's tag, holds lower. Whoever put that row still relies on it.

use std::collections::{BTreeMap, BTreeSet};

use poletop_language::leave::ALL_OTHERS;
use poletop_language::{Grid, Model, Program, counted};
use poletop_plan::overrides::{Override, Reach};
use poletop_reference::{Restraint, restraints};

use crate::ledger::{Edit, Facts, Pieces, facts, terms_of};
use crate::{Keeper, printable};

/// It ends each such refusal, so that a client can ask its operator.
pub const HOW_TO_OVERRULE: &str =
    "help: to go ahead, confirm it: with `--yes`, or in the API with `\"shelve\": [\"*\"]`";

pub(super) struct Restraints<'a> {
    program: &'a Program,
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
    pub fn new(program: &'a Program, grid: &'a Grid, facts: &'a Facts) -> Restraints<'a> {
        Restraints { program, grid, facts, by_output: BTreeMap::new() }
    }

    pub fn objection_to(&mut self, pieces: &Pieces, shelve: &[String]) -> Option<String> {
        let (terms, program) = (terms_of(pieces), self.program);
        let least = terms.allowed.at_least.filter(|_| shelve.iter().all(|it| it != ALL_OTHERS))?;
        let find = || {
            let grid = facts::apply(program, self.grid.clone(), self.facts).ok()?;
            Some(restraints(program, Model::bind(program, &grid).ok()?, program.relation_named(&terms.output)?))
        };
        let all = self.by_output.entry(terms.output.clone()).or_insert_with(|| find().unwrap_or_default());
        let is_covered = coverage(pieces);
        let overruled = Vec::from_iter(
            all.iter().filter(|it| it.value < least && is_covered(&it.device) && !shelve.contains(&it.fact)),
        );
        let Restraint { fact, device, value } = overruled.first()?;
        let others = match BTreeSet::from_iter(overruled.iter().map(|it| &it.device)).len() - 1 {
            0 => String::new(),
            more => format!(", and {} that facts hold", counted(more, "other device")),
        };
        let (device, value) = (printable(device), value.short());
        Some(format!("it would raise {device}, which the fact `{fact}` holds at {value}{others}\n{HOW_TO_OVERRULE}"))
    }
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
