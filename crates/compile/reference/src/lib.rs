//! The central run of a program: the judge of every distributed one.
//!
//! It follows the language's definition step by step, and shares no evaluation code with the compiler or the engine.
//! [`Reference::prepare`] does all that needs no reading, and [`Reference::evaluate`] the rest.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod aggregate;
mod binding;
mod ceiling;
mod clause;
mod command;
mod depends;
mod derive;
mod explain;
mod latches;
mod limits;
mod overrides;
mod prepare;
mod restraints;
mod run;
mod skeleton;
mod table;
mod together;
mod topology;
mod withdrawn;

use std::collections::BTreeMap;
use std::sync::OnceLock;

use indexmap::IndexMap;
use poletop_language::{Kind, Model, Number, OwnBounds, Program, RelationId, RuleId, Take, Type};
use rustc_hash::FxBuildHasher;

use clause::Clause;
pub use command::Command;
pub use depends::Outline;
pub use explain::{Candidate, Explanation};
pub use overrides::Override;
pub use prepare::Recalled;
pub use restraints::{Held, Restraint, bounds_beside, restraints, restraints_by};
pub use run::{Run, Setpoint, Source};
use skeleton::Skeleton;
use table::{Cell, Tables};
pub use together::{Line, Together};
pub use topology::topology;

/// A program on a grid, ready for any number of runs, on any number of threads.
pub struct Reference<'p> {
    program: &'p Program,
    /// The tables, facts and static views. All else is empty.
    statics: Tables<'p>,
    /// The strata that each run evaluates: live views, and outputs.
    strata: Vec<Vec<Clause<'p>>>,
    /// For each of those strata, the order of its groups if it is a sweep.
    sweeps: Vec<Option<aggregate::Levels<'p>>>,
    skeleton: Skeleton<'p>,
    scopes: OnceLock<Vec<usize>>,
    failsafes: Failsafes<'p>,
    /// The rules that bound those by their device's own rows.
    own_bounds: OwnBounds,
    model: &'p Model,
    latches: BTreeMap<RuleId, Take>,
    left_out: LeftOut,
}

/// The relations that are not run, each with the rule that it could depend on and that is too large.
type LeftOut = BTreeMap<RelationId, RuleId>;

/// By output name and then device, both sorted.
type Failsafes<'p> = BTreeMap<&'p str, IndexMap<&'p str, Number, FxBuildHasher>>;

impl<'p> Reference<'p> {
    pub fn program(&self) -> &'p Program {
        self.program
    }

    /// The rule that is too large to run, if this relation could depend on one. A run then gives it no rows, setpoints,
    /// commands or explanations, and every row that it could have is in doubt. Only [`Reference::prepare_what_fits`] leaves any out.
    pub fn left_out(&self, relation: RelationId) -> Option<RuleId> {
        self.left_out.get(&relation).copied()
    }

    /// The devices of an input or output. A named program has only those of a leased output that its `failsafe` rules cover.
    pub fn devices(&self, relation: RelationId) -> impl Iterator<Item = &'p str> {
        devices(self.program, &self.statics, relation).filter(move |device| self.has(relation, device))
    }

    fn has(&self, relation: RelationId, device: &str) -> bool {
        let covered = || self.failsafes.get(self.program.relations[relation].name.as_str());
        self.program.name.is_main() || covered().is_none_or(|covered| covered.contains_key(device))
    }

    /// Before any schedule or state has bounded it.
    pub fn failsafe(&self, output: &str, device: &str) -> Option<Number> {
        self.failsafes.get(output)?.get(device).copied()
    }

    /// Names the connected piece of the skeleton that holds a device of an input or output. Readings in one scope
    /// have no effect on setpoints in another. `None` for a device that does not exist, or that no rule can set.
    pub fn scope(&self, relation: &str, device: &str) -> Option<usize> {
        let relation = self.program.relation_named(relation)?;
        let has_devices = matches!(self.program.relations[relation].kind, Kind::Input { .. } | Kind::Output { .. });
        let node = has_devices.then(|| self.skeleton.node(relation, &[Cell::Text(device)]))??;
        Some(self.scopes.get_or_init(|| self.skeleton.scopes())[node])
    }
}

fn devices<'p>(program: &Program, tables: &Tables<'p>, relation: RelationId) -> impl Iterator<Item = &'p str> {
    let table = match program.relations[relation].columns.first().map(|column| column.ty) {
        Some(Type::Id(table)) => Some(&tables[table]),
        _ => None,
    };
    table.into_iter().flat_map(|table| table.rows.iter().map(|row| row[0].text()))
}

/// Why a device's candidates give it no value.
enum Undecided {
    NoCandidate,
    Conflict,
}

/// The one value that the rows of an output give a device, after `take`.
fn choose(program: &Program, tables: &Tables, output: RelationId, device: &str) -> Result<Number, Undecided> {
    let table = &tables[output];
    let rows = table.matching(&[0], &[Cell::Text(device)]);
    let values = rows.iter().map(|&number| table.rows[number][1].number());
    match program.relations[output].kind {
        Kind::Output { take: Some(Take::Max) } => values.max(),
        Kind::Output { take: None } if rows.len() > 1 => return Err(Undecided::Conflict),
        _ => values.min(),
    }
    .ok_or(Undecided::NoCandidate)
}
