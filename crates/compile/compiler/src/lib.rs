//! Splits a central program into parts placed where their data lives.
//!
//! The passes, in order: `skeleton` evaluates all that no reading can change; `ground` turns the live rules into a
//! graph of cells; `split` cuts it into scopes; `tree` gives each a tree of sites; `place` and `localize` give each
//! node its work and its sends; `lower` writes them as parts; `slices` gathers those by site.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod cost;
pub mod explain;
mod ground;
mod layout;
mod lists;
mod localize;
mod lower;
mod place;
mod residual;
mod roster;
mod scope;
mod skeleton;
mod slices;
mod split;
mod standbys;
mod syntax;
mod tree;
mod warnings;

use std::collections::BTreeMap;

use poletop_language::{Diagnostics, Grid, Model, Program};
use poletop_plan::{Revision, Slice};
use rayon::prelude::*;

use cost::boards::Board;
use cost::sizes::Sizes;
use ground::Ground;
use layout::{Layout, ScopeLayout};
use lower::Lowering;
use roster::Roster;
pub use skeleton::MAX_SKELETON_SIZE;
use skeleton::Skeleton;
use slices::{Custody, ScopePlan};
use tree::{Forest, Tree};

/// The most children that a node has, and that a controller should have over all its scopes. At 5 frames a second
/// each, this leaves room for resends within a board's budget of 400.
pub const FAN_IN: usize = 64;

/// For the hash of each scope's plan and each slice, the revision since which it has been as it is.
pub type Lineage = BTreeMap<u64, Revision>;

#[derive(Clone, Debug, Default)]
pub struct Options {
    pub revision: Revision,
    /// Of the revision before. Given a plan's own lineage, the compiler makes that same plan again.
    pub lineage: Lineage,
    /// By name.
    pub keepers: Vec<String>,
    /// By name. They host nothing; their sites live on their standbys.
    pub revoked: Vec<String>,
}

#[derive(Debug)]
pub struct Plan {
    /// One for each controller, in the order of `controller.csv`.
    pub slices: Vec<Slice>,
    pub lineage: Lineage,
    /// About the grid and the plan. Those about the program alone are in [`Program::warnings`].
    pub warnings: Diagnostics,
    /// Why the boards that the grid declares cannot keep the promises with this plan, as errors. Usually there are
    /// none. Each is among the warnings too, for an operator who insists.
    pub unfit: Diagnostics,
    layout: Layout,
}

/// The same arguments give the same bytes, on any machine.
pub fn compile(program: &Program, grid: &Grid, options: &Options) -> Result<Plan, Diagnostics> {
    compile_with_fan_in(program, grid, options, FAN_IN)
}

/// For measuring and testing deeper trees.
pub fn compile_with_fan_in(
    program: &Program,
    grid: &Grid,
    options: &Options,
    fan_in: usize,
) -> Result<Plan, Diagnostics> {
    let model = Model::bind(program, grid)?;
    let (roster, boards) = (Roster::read(grid), Board::read_all(grid)?);
    let mut skeleton = Skeleton::evaluate(program, &model)?;
    let failsafes = skeleton::failsafes(&mut skeleton)?;
    let mut ground = Ground::new(skeleton)?;
    let scopes = split::scopes(&mut ground, &model);

    let mut forest = Forest::new(&roster, fan_in);
    let trees: Vec<Tree> = scopes.iter().map(|scope| forest.grow(&scope.sites)).collect();
    let mut warnings = model.warnings.clone();
    warnings.0.extend((0..program.relations.len()).filter_map(|output| warnings::unruled(&ground, output)));
    warnings.0.par_extend(scopes.par_iter().filter_map(|scope| warnings::lone_sensor(&ground, scope)));

    let lowering = Lowering::new(&ground, &roster, &failsafes);
    let plan = |(scope, tree)| {
        let sizes = Sizes::of(&ground, &scope);
        let locals = localize::localize(&ground, &scope, &sizes, &tree);
        let plan = ScopePlan::new(lowering.parts(&scope, &tree, &locals), &tree, &roster, options);
        (plan, ScopeLayout::new(&ground, &scope, &sizes, tree, &locals))
    };
    let (plans, scopes): (Vec<ScopePlan>, Vec<ScopeLayout>) = scopes.into_par_iter().zip(trees).map(plan).unzip();
    let custody = Custody::new(&roster, options);
    let (slices, lineage) = custody.slices(&scopes, &plans);
    let layout = Layout { roster, boards, scopes };
    let unfit = warnings::costs(program, &layout, &mut warnings);
    Ok(Plan { slices, lineage, warnings, unfit, layout })
}
