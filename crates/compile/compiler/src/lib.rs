//! Splits a central program into parts placed where their data lives.
//!
//! `ARCHITECTURE.md` follows one rule through the passes. They run in this order:
//!
//! 1. `skeleton` evaluates all that no reading can change, once `running` has turned aggregates over inequalities into
//!    running totals.
//! 2. `ground` turns the live rules into a graph of cells.
//! 3. `split` divides that graph into scopes, at the sites that `seats` gives their gateways, and `clusters` finds what is local in each.
//! 4. `tree` gives each scope a tree of sites.
//! 5. `place` and `localize` give each node its work and its sends, guided by `cost`.
//! 6. `lower` writes those as parts, with their `lanes` and `leaves`, and their timers' `atoms`.
//! 7. `slices` gathers the parts by site, and gives each site the hosts that `standbys` chooses and `ranks` orders.
//!
//! `planner` runs the passes on only the piece of the grid that a change touches. `explain` and `warnings` tell the user
//! what came of them.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod atoms;
mod clusters;
mod cost;
pub mod explain;
mod ground;
mod lanes;
mod layout;
mod leaves;
mod lists;
mod localize;
mod lower;
mod place;
mod planner;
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
mod warnings;
mod witnesses;

use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_language::{Diagnostics, Gateways, Grid, Model, Program, RelationId};
use poletop_plan::{Revision, Slice};
use rayon::prelude::*;

pub use cost::constants;
use cost::sizes::Sizes;
use ground::Ground;
use layout::{Layout, ScopeLayout};
use lower::Lowering;
pub use planner::Planner;
use planner::{LinkColumns, LinkId, Outline, grow_trees};
use site_list::SiteList;
pub use skeleton::MAX_SKELETON_SIZE;
use skeleton::Skeleton;
use slices::{Custody, ScopePlan};
use tree::{Forest, Tree};
use warnings::Doubts;

/// The most children that a node has, and that a controller should have over all its scopes. Gateways do not count.
pub const FAN_IN: usize = 64;

/// For the hash of each scope's plan and each slice, the revision since which it has been as it is.
pub type Lineage = BTreeMap<u64, Revision>;

#[derive(Clone, Debug, Default)]
pub struct Options {
    pub revision: Revision,
    /// That of the revision before. Given a plan's own lineage, the compiler makes that same plan again.
    pub lineage: Lineage,
    /// The names of the controllers that are keepers.
    pub keepers: Vec<String>,
    /// The names of the revoked controllers. They host nothing, so their sites live on their standbys.
    pub revoked: Vec<String>,
}

#[derive(Debug)]
pub struct Plan {
    /// One for each controller, in the order of `controller.csv`, and then one for each hub.
    pub slices: Vec<Slice>,
    pub lineage: Lineage,
    /// About the grid and the plan. Those about the program alone are in [`Program::warnings`].
    pub warnings: Diagnostics,
    /// Why the boards that the grid declares cannot keep the promises with this plan, as errors. Usually there are
    /// none. Each is among the warnings too, for an operator who insists.
    pub unfit: Diagnostics,
    layout: Layout,
    /// In the order of the layout's. With the hash of each slice, they let the next plan reuse what it can.
    scopes: Vec<PlannedScope>,
    slice_hashes: Vec<u64>,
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

/// As [`compile`], with another bound than [`FAN_IN`]. A small one gives deep trees on a small grid, for tests.
pub fn compile_with_fan_in(
    program: &Program,
    grid: &Grid,
    options: &Options,
    fan_in: usize,
) -> Result<Plan, Diagnostics> {
    Gateways::check_names(grid)?;
    let site_list = Arc::new(SiteList::read(grid)?);
    let planned =
        Passes { program, whole: grid, site_list: &site_list, options, fan_in }.plan_scopes(grid, None, &[])?;
    Plan::assemble(program, grid, site_list, options, planned.scopes, None)
}

/// What the passes need besides a grid.
struct Passes<'a> {
    program: &'a Program,
    /// The grid that the one to be planned is a piece of.
    whole: &'a Grid,
    site_list: &'a SiteList,
    options: &'a Options,
    fan_in: usize,
}

#[derive(Debug)]
struct PlannedScope {
    outline: Outline,
    plan: ScopePlan,
    doubts: Doubts,
}

struct PlannedScopes {
    scopes: Vec<(PlannedScope, ScopeLayout)>,
    /// The anchors of the kept scopes that would come out differently beside these.
    disturbed: Vec<LinkId>,
    /// The greatest share of any limit on size that was used. Scopes that are too full are not kept.
    fullness: f64,
}

impl Passes<'_> {
    /// Plans every scope of `grid`. That may be only some pieces of the real grid, whose other scopes are `kept`. So
    /// **a scope's plan may depend on other scopes only through their outlines**.
    fn plan_scopes(
        &self,
        grid: &Grid,
        links: Option<&LinkColumns>,
        kept: &[(&Outline, &Tree)],
    ) -> Result<PlannedScopes, Diagnostics> {
        // Half of a rule may meet a fault on rows that the whole rule never pairs. The program as written decides that.
        let Some(rewritten) = running::rewrite(self.program) else { return self.run(grid, links, kept) };
        // Which of the two is planned is one choice for the whole grid, so no scope of the second may be kept.
        let as_written = |_| Ok(PlannedScopes { fullness: f64::INFINITY, ..self.run(grid, links, kept)? });
        Passes { program: &rewritten, ..*self }.run(grid, links, kept).or_else(as_written)
    }

    fn run(
        &self,
        grid: &Grid,
        links: Option<&LinkColumns>,
        kept: &[(&Outline, &Tree)],
    ) -> Result<PlannedScopes, Diagnostics> {
        let Passes { program, whole, site_list, options, fan_in } = *self;
        let model = Model::bind(program, grid)?;
        let mut skeleton = Skeleton::evaluate(program, &model)?;
        let failsafes = skeleton::failsafes(&mut skeleton)?;
        let mut ground = Ground::new(skeleton)?;
        let gateways = Gateways::of_piece(whole, grid);
        let scopes = split::scopes(&mut ground, &model, &gateways, site_list, fan_in);

        let outline = |scope| {
            let sizes = Sizes::of(&ground, scope);
            (Outline::new(&ground, scope, sizes.is_heavy(&ground, scope), links), sizes)
        };
        let (outlines, sizes): (Vec<Outline>, Vec<Sizes>) = scopes.par_iter().map(outline).unzip();
        let (trees, disturbed) = grow_trees(Forest::new(site_list, fan_in), &outlines, kept);

        let lowering = Lowering::new(&ground, site_list, &gateways, &failsafes);
        let plan = |(((scope, sizes), outline), tree)| {
            let locals = localize::localize(&ground, &scope, &sizes, &tree);
            let plan = ScopePlan::new(lowering.parts(&scope, &tree, &locals), &tree, site_list, options);
            let doubts = Doubts::of(&ground, &scope);
            (PlannedScope { outline, plan, doubts }, ScopeLayout::new(&ground, &scope, &sizes, tree, &locals))
        };
        let scopes = scopes.into_par_iter().zip(sizes).zip(outlines).zip(trees).map(plan).collect();
        Ok(PlannedScopes { scopes, disturbed, fullness: ground.fullness() })
    }
}

impl Plan {
    /// The steps that look at the whole grid. They run for every change, so they must be quick. `earlier` is a plan for
    /// the same program and controllers, and says which of its scopes are to join the new ones.
    fn assemble(
        program: &Program,
        grid: &Grid,
        site_list: Arc<SiteList>,
        options: &Options,
        mut scopes: Vec<(PlannedScope, ScopeLayout)>,
        earlier: Option<(Plan, Vec<bool>)>,
    ) -> Result<Plan, Diagnostics> {
        let (mut earlier_slices, mut earlier_hubs) = (Vec::new(), Vec::new());
        if let Some((plan, is_kept)) = earlier {
            earlier_hubs = plan.layout.hubs();
            let old = plan.scopes.into_iter().zip(plan.layout.scopes).zip(is_kept);
            scopes.extend(old.filter_map(|(scope, is_kept)| is_kept.then_some(scope)));
            // A bus that has moved can give a pole another head, and so other standbys.
            if plan.layout.site_list == site_list {
                earlier_slices = plan.slice_hashes.into_iter().zip(plan.slices).collect();
            }
        }
        scopes.sort_by(|(a, _), (b, _)| a.outline.order().cmp(&b.outline.order()));
        let (mut scopes, layouts): (Vec<PlannedScope>, Vec<ScopeLayout>) = scopes.into_iter().unzip();
        scopes.iter_mut().for_each(|scope| scope.plan.date(options));

        let layout = Layout { site_list, scopes: layouts };
        let hubs = layout.hubs();
        if hubs != earlier_hubs {
            earlier_slices.clear();
        }
        let plans: Vec<&ScopePlan> = scopes.iter().map(|scope| &scope.plan).collect();
        let mut warnings = Model::warnings_of(program, grid);
        warnings.0.extend(warnings::doubts(program, grid, scopes.iter().map(|scope| &scope.doubts)));
        let ((slice_hashes, slices, lineage), (unfit, checked)) = rayon::join(
            || Custody::new(&layout.site_list, options, hubs).slices(&layout.scopes, &plans, earlier_slices),
            || rayon::join(|| warnings::costs(program, &layout, &mut warnings), || leaves::check(&layout, &plans)),
        );
        checked.map(|()| Plan { slices, lineage, warnings, unfit, layout, scopes, slice_hashes })
    }
}
