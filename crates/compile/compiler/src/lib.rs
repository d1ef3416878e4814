//! Splits a central program into parts placed where their data lives.
//!
//! `ARCHITECTURE.md` follows one rule through the passes. They run in this order:
//!
//! 1. `skeleton` evaluates all that no reading can change, once `running` has turned aggregates over inequalities into
//!    running totals.
//! 2. `ground` turns the live rules into a graph of cells, and `blindness` ties outputs to the sensors behind their states.
//! 3. `split` divides that graph into scopes, at the sites that `seats` gives their gateways, and `clusters` finds what is local in each.
//! 4. `tree` gives each scope a tree of sites, and `leaves` hangs the gateways on it.
//! 5. `place` and `localize` give each node its work and its sends, guided by `cost`.
//! 6. `lower` writes those as parts, with their `lanes`, their timers' `atoms`, the `limits` on what gateways send, and their `fallback`.
//! 7. `slices` gathers the parts by site, and gives each site the hosts that `standbys` chooses and `ranks` orders. `dropped` adds what earlier programs have left.
//!
//! `planner` runs the passes on a few areas at a time, and only on what a change can reach. `explain` and `warnings` tell the
//! user what came of them.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod atoms;
mod blindness;
mod by_site;
mod clusters;
mod cost;
mod dropped;
pub mod explain;
mod fallback;
mod ground;
mod lanes;
mod layout;
mod leaves;
mod limits;
mod lists;
mod localize;
mod lower;
mod naming;
mod place;
mod planner;
mod polling;
mod ranks;
mod residual;
mod running;
mod scope;
mod seats;
mod site_list;
mod skeleton;
mod slices;
mod split;
mod standbys;
mod syntax;
mod tree;
mod unclaimed;
mod warnings;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::OrdMap;
use poletop_language::{Diagnostics, Gateways, Grid, Model, OwnBounds, Program, ProgramName, Programs, RelationId};
use poletop_plan::{NodeId, Revision, SiteId, Slice};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

pub use cost::constants;
use cost::sizes::Sizes;
use dropped::Leftovers;
pub use dropped::{DroppedOutput, LeftDevice};
use ground::Ground;
use layout::{Layout, ScopeLayout};
use lower::Lowering;
use planner::{AllScopes, LinkColumns, Outline, PlannedScope, Scopes, grow_trees};
pub use planner::{Pieces, Planner};
use site_list::{Site, SiteList};
pub use skeleton::MAX_SKELETON_SIZE;
use skeleton::Skeleton;
use slices::{Custody, ScopePlan};
use tree::Forest;
use warnings::{Doubts, Findings};
use witnesses::Witnesses;

/// The most children that a node has, and that a controller should have over all its scopes. Gateways do not count.
pub const FAN_IN: usize = 64;

/// For the hash of each scope's plan and each slice, the revision since which it has been as it is. Copies share
/// what they have in common, so one is made, and two are compared, in the time that their difference takes.
pub type Lineage = OrdMap<u64, Revision>;

/// A hash map whose copies share what they have in common.
type SharedMap<K, V> = imbl::GenericHashMap<K, V, rustc_hash::FxBuildHasher, imbl::shared_ptr::DefaultSharedPtr>;

/// A further test of the rows that are compiled together.
pub type Check<'a> = &'a (dyn Fn(&Model) -> Result<(), Diagnostics> + Sync);
/// The same for several programs.
pub type CheckOfEach<'a> = &'a (dyn Fn(&ProgramName, &Model) -> Result<(), Diagnostics> + Sync);

#[derive(Clone, Debug, Default)]
pub struct Options {
    pub revision: Revision,
    /// That of the revision before. Given a plan's own lineage, the compiler makes that same plan again.
    pub lineage: Lineage,
    /// The names of the controllers that are keepers.
    pub keepers: Vec<String>,
    /// The names of the revoked controllers. They host nothing, so their sites live on their standbys.
    pub revoked: Vec<String>,
    /// What earlier programs have left. A device that any program claims again is ignored.
    pub dropped: Vec<Arc<DroppedOutput>>,
}

#[derive(Debug, Default)]
pub struct Plan {
    /// One for each controller, in the order of `controller.csv`, and then one for each hub.
    pub slices: Vec<Slice>,
    pub lineage: Lineage,
    /// About the grid and the plan. Those about the program alone are in [`Program::warnings`].
    pub warnings: Diagnostics,
    /// Why the boards that the grid declares cannot keep the promises with this plan, as errors. Usually there are
    /// none. Each is among the warnings too, for an operator who insists.
    pub unfit: Diagnostics,
    /// By site. Comparing this with a copy from an earlier plan finds the slices that have changed, without reading the rest.
    pub entries: OrdMap<SiteId, SliceEntry>,
    /// These let the next plan reuse what it can.
    scopes: AllScopes,
    custody: Custody,
    leftovers: Leftovers,
    site_by_hash: FxHashMap<u64, Site>,
    witnesses: Witnesses,
    /// By program, and then by each district's first area.
    findings: BTreeMap<ProgramName, BTreeMap<usize, Findings>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SliceEntry {
    /// In [`Plan::slices`].
    pub place: usize,
    pub revision: Revision,
    /// Its key in the lineage.
    pub hash: u64,
}

impl Plan {
    fn layout(&self, program: &ProgramName) -> Option<Layout<'_>> {
        let site_list = &self.custody.site_list;
        Some(self.scopes.get(program)?.layout(site_list, site_list.all_areas()))
    }
}

/// Whether any rule that pairs rows is planned as a sort.
pub fn has_a_sort(program: &Program) -> bool {
    running::rewrite(program).is_some()
}

/// Whether the relation of this name feeds a rule that pairs rows and is planned as a sort. More rows of it can then cost
/// the reference far more than they cost the boards.
pub fn feeds_a_sort(program: &Program, name: &str) -> bool {
    let (Some(relation), Some(rewritten)) = (program.relation_named(name), running::rewrite(program)) else {
        return false;
    };
    let is_sorted = |id: usize| rewritten.rules[id].reads().any(|atom| atom.relation >= program.relations.len());
    let mut fed = vec![false; program.relations.len()];
    let mut to_follow = vec![relation];
    while let Some(read) = to_follow.pop() {
        for (id, rule) in program.rules.iter().enumerate().filter(|(_, it)| it.reads().any(|it| it.relation == read)) {
            if is_sorted(id) {
                return true;
            }
            to_follow.extend((!std::mem::replace(&mut fed[rule.head], true)).then_some(rule.head));
        }
    }
    false
}

/// For each row of each of these tables, the site that would serve it in any plan, as a row of `controller.csv`.
pub fn sites_of_rows(
    program: &Program,
    model: &Model,
    grid: &Grid,
    tables: impl IntoIterator<Item = RelationId>,
) -> Result<BTreeMap<RelationId, Vec<Option<usize>>>, Diagnostics> {
    let (seats, names) = (SiteList::read(grid)?.seats, Gateways::of(grid));
    let site = |table, id: &str| {
        let home = model.controller_row(program, table, id)?;
        Some(seats.site_of((program, model, &names), table, id, home as u32) as usize)
    };
    let sites = |table: RelationId| model.rows[table].par_iter().map(|row| site(table, row[0].as_text()?)).collect();
    Ok(tables.into_iter().map(|table| (table, sites(table))).collect())
}

/// Plans a program on a grid. The same arguments give the same bytes, on any machine. For one revision after another, a
/// [`Planner`] is quicker.
pub fn compile(program: &Program, grid: &Grid, options: &Options) -> Result<Plan, Diagnostics> {
    compile_with_fan_in(program, grid, options, FAN_IN)
}

/// The same for programs that run side by side. The grid has the facts of them all.
pub fn compile_all(programs: &Programs, grid: &Grid, options: &Options) -> Result<Plan, Diagnostics> {
    plan_once(programs, grid, options, FAN_IN)
}

/// As [`compile`], with another bound than [`FAN_IN`]. A small one gives deep trees on a small grid, for tests.
pub fn compile_with_fan_in(
    program: &Program,
    grid: &Grid,
    options: &Options,
    fan_in: usize,
) -> Result<Plan, Diagnostics> {
    plan_once(&program.clone().into(), grid, options, fan_in)
}

fn plan_once(programs: &Programs, grid: &Grid, options: &Options, fan_in: usize) -> Result<Plan, Diagnostics> {
    let batch_rows = Some(planner::BATCH_ROWS).filter(|&rows| rows < grid.row_count());
    let mut planner = Planner::with_fan_in(fan_in).in_batches_of(batch_rows);
    planner.plan_all(programs, grid, options, &|_, _| Ok(()))?;
    Ok(planner.into_plan())
}

/// What the passes need besides a grid.
struct Passes<'a> {
    program: &'a Program,
    /// Those of the program as it was written, before any rewrite.
    own_bounds: &'a OwnBounds,
    /// The grid that the one to be planned is a piece of.
    whole: &'a Grid,
    site_list: &'a SiteList,
    options: &'a Options,
    check: Check<'a>,
    fan_in: usize,
}

/// Gives the outlines of the scopes that stay as they are, and that may compete for the controllers of these areas.
type Neighbours<'a, 's> = &'a (dyn Fn(BTreeSet<usize>) -> Vec<&'s Outline> + Sync);

impl Passes<'_> {
    /// Adds every scope of the whole grid.
    fn run_whole(&self, mut scopes: Scopes) -> Result<Scopes, Diagnostics> {
        let model = Model::bind(self.program, self.whole)?;
        let skeleton = Skeleton::evaluate(self.program, &model)?;
        self.run(self.whole, &model, skeleton, None, &|_| Vec::new())?.into_iter().for_each(|it| scopes.insert(it));
        Ok(scopes)
    }

    /// Plans every scope of `grid`. That may be only some pieces of the whole, so **a scope's plan may depend on other
    /// scopes only through their outlines**, and only on those in its own areas.
    fn run(
        &self,
        grid: &Grid,
        model: &Model,
        skeleton: Skeleton,
        links: Option<&LinkColumns>,
        neighbours: Neighbours,
    ) -> Result<Vec<PlannedScope>, Diagnostics> {
        let (scopes, checked) =
            rayon::join(|| self.plan(grid, model, skeleton, links, neighbours), || (self.check)(model));
        scopes.and_then(|scopes| checked.map(|()| scopes))
    }

    fn plan(
        &self,
        grid: &Grid,
        model: &Model,
        mut skeleton: Skeleton,
        links: Option<&LinkColumns>,
        neighbours: Neighbours,
    ) -> Result<Vec<PlannedScope>, Diagnostics> {
        let Passes { whole, site_list, options, fan_in, .. } = *self;
        let failsafes = skeleton::failsafes(&mut skeleton)?;
        polling::check(&skeleton, &failsafes, grid)?;
        let mut ground = Ground::new(skeleton)?;
        blindness::tie(&mut ground);
        let gateways = Gateways::of_piece(whole, grid);
        let scopes = split::scopes(&mut ground, (model, &failsafes), &gateways, site_list, fan_in);

        let outline = |scope| {
            let sizes = Sizes::of(&ground, scope);
            (Outline::new(&ground, scope, sizes.is_heavy(&ground, scope), links), sizes)
        };
        let (outlines, sizes): (Vec<Outline>, Vec<Sizes>) = scopes.par_iter().map(outline).unzip();
        let areas =
            |outline: &Outline| BTreeSet::from_iter(outline.needs.sites.keys().map(|&it| site_list.at(it).area));
        let kept = neighbours(outlines.iter().flat_map(areas).collect());
        let trees = grow_trees(Forest::new(site_list, fan_in), &outlines, kept);

        let lowering = Lowering::new(&ground, site_list, &failsafes, self.own_bounds);
        let plan = |(((scope, sizes), outline), tree)| {
            let nodes = leaves::Nodes::new(&ground, &scope, &tree, &gateways);
            let locals = localize::localize(&ground, &scope, &sizes, &nodes);
            let plan = ScopePlan::new(lowering.parts(&scope, &nodes, &locals), &tree, site_list, options);
            let doubts = Doubts::of(&ground, &scope, nodes.gateways.len());
            let gateways =
                plan.parts.iter().flat_map(|part| &part.gateways).map(|leaf| NodeId::of(&leaf.name)).collect();
            let layout =
                Arc::new(ScopeLayout::new(&ground, &scope, &sizes, (tree, plan.parts[0].timing), &nodes, &locals));
            PlannedScope { areas: areas(&outline), outline: Arc::new(outline), layout, plan, doubts, gateways }
        };
        Ok(scopes.into_par_iter().zip(sizes).zip(outlines).zip(trees).map(plan).collect())
    }
}
