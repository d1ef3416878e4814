//! All that can be known of one revision without asking a controller.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use poletop_language::{CONTROLLER, Diagnostics, Gateways, Grid, Model, Program, RelationId, Row};
use poletop_plan::{NodeId, PlanName};
use poletop_reference::Reference;
use rayon::prelude::*;

pub use crate::atlas::{Atlas, Gateway, Output, Port, Site, SiteIndex};
use crate::outgrown;
use crate::scope::Scope;

pub struct World {
    pub atlas: Arc<Atlas>,
    /// With the facts in force. It is the whole grid, or an [excerpt](crate::excerpts).
    pub grid: Grid,
    /// One of the programs, or their overview.
    pub in_force: Prepared,
    scopes: OnceLock<BTreeMap<PlanName, Scope>>,
}

/// For each table of devices, the gateway of each row.
type GatewayIds = BTreeMap<RelationId, Vec<NodeId>>;
/// The same for the site that serves it, which need not be its controller's.
type SiteIndices = BTreeMap<RelationId, Vec<Option<SiteIndex>>>;

self_cell::self_cell!(
    /// A program on a grid, ready for the reference to run.
    pub struct Prepared {
        owner: (Program, Model, GatewayIds, SiteIndices),
        #[not_covariant]
        dependent: Reference,
    }
);

impl Prepared {
    pub fn on(program: Program, grid: &Grid) -> Result<Prepared, Diagnostics> {
        let model = Model::bind(&program, grid)?;
        let ids = gateway_ids(&program, &model, &Gateways::of(grid));
        let sites = poletop_compiler::sites_of_rows(&program, &model, grid, ids.keys().copied())?;
        Prepared::try_new((program, model, ids, sites), |(program, model, ..)| outgrown::prepare(program, model))
    }

    /// For running the reference alone, which needs only the rows that the program reads. It lists no [`Prepared::devices`].
    pub fn without_sites(program: Program, grid: &Grid) -> Result<Prepared, Diagnostics> {
        let model = Model::bind(&program, grid)?;
        let owner = (program, model, GatewayIds::new(), SiteIndices::new());
        Prepared::try_new(owner, |(program, model, ..)| outgrown::prepare(program, model))
    }

    /// On some rows of the atlas's grid. A device whose gateway has no work is put at its controller's site.
    fn on_excerpt(atlas: &Atlas, program: Program, grid: &Grid) -> Result<Prepared, Diagnostics> {
        let model = Model::bind(&program, grid)?;
        let ids = gateway_ids(&program, &model, &Gateways::of_piece(&atlas.deployed, grid));
        let of_table = |(&table, gateways): (&RelationId, &Vec<NodeId>)| {
            let site = |(row, &gateway): (&Row, &NodeId)| {
                let home = || {
                    let controller =
                        &model.rows[CONTROLLER][model.controller_row(&program, table, row[0].as_text()?)?];
                    atlas.site_of(NodeId::of(controller[0].as_text()?))
                };
                atlas.index_of(atlas.site_with(gateway).or_else(home)?.label.site)
            };
            (table, model.rows[table].iter().zip(gateways).map(site).collect())
        };
        let sites = ids.iter().map(of_table).collect();
        Prepared::try_new((program, model, ids, sites), |(program, model, ..)| outgrown::prepare(program, model))
    }

    pub fn program(&self) -> &Program {
        &self.borrow_owner().0
    }

    pub fn model(&self) -> &Model {
        &self.borrow_owner().1
    }

    pub fn with_reference<T>(&self, work: impl FnOnce(&Reference) -> T) -> T {
        self.with_dependent(|_, reference| work(reference))
    }

    /// Why nothing is known of what the rules give a relation, if so. Facts may have grown since the program was tried.
    pub fn why_unknown(&self, relation: RelationId) -> Option<String> {
        let (program, rule) = (self.program(), self.with_reference(|reference| reference.left_out(relation))?);
        let file = program.used_file(rule).unwrap_or_else(|| program.source.name.clone());
        let (name, line) = (&program.relations[relation].name, program.quote(rule).0);
        Some(format!("`{name}` rests on the rule at {file}:{line}, which pairs too many rows to be run in one place"))
    }

    /// The same, for the first output or state of which that is so.
    pub fn why_setpoints_are_unknown(&self) -> Option<String> {
        let outputs = self.program().relations.iter().enumerate().filter(|(_, it)| it.kind.is_output());
        outputs.map(|(id, _)| id).find_map(|id| self.why_unknown(id))
    }

    /// The devices of an input or output, each with its site and its gateway. Any other relation has none.
    pub fn devices(&self, relation: RelationId) -> impl Iterator<Item = (&Arc<str>, SiteIndex, NodeId)> {
        let (program, model, gateways, sites) = self.borrow_owner();
        let table = program.relations[relation].device_table().filter(|table| sites.contains_key(table));
        table.into_iter().flat_map(move |table| {
            let ids = model.devices(program, relation).zip(&gateways[&table]).zip(&sites[&table]);
            ids.filter_map(|((id, &gateway), &site)| Some((id, site?, gateway)))
        })
    }
}

fn gateway_ids(program: &Program, model: &Model, names: &Gateways) -> GatewayIds {
    let mut ids = GatewayIds::new();
    for (relation, table) in program.relations.iter().enumerate().filter_map(|(id, it)| Some((id, it.device_table()?)))
    {
        let id = |device: &Arc<str>| NodeId::of(&names.name(&program.relations[table].name, device));
        ids.entry(table).or_insert_with(|| model.devices(program, relation).map(id).collect());
    }
    ids
}

impl Deref for World {
    type Target = Atlas;

    fn deref(&self) -> &Atlas {
        &self.atlas
    }
}

impl World {
    pub fn new(atlas: Arc<Atlas>, program: Program, grid: Grid) -> Result<World, Diagnostics> {
        // A gateway's site is chosen for all programs together.
        if atlas.programs.len() > 1 {
            return World::of_excerpt(atlas, program, grid);
        }
        Ok(World::with(Prepared::on(program, &grid)?, atlas, grid))
    }

    pub fn of_excerpt(atlas: Arc<Atlas>, program: Program, grid: Grid) -> Result<World, Diagnostics> {
        Ok(World::with(Prepared::on_excerpt(&atlas, program, &grid)?, atlas, grid))
    }

    fn with(in_force: Prepared, atlas: Arc<Atlas>, grid: Grid) -> World {
        World { atlas, in_force, grid, scopes: OnceLock::new() }
    }

    /// The sites of its devices.
    pub fn device_sites(&self) -> BTreeSet<SiteIndex> {
        let gateways = self.in_force.all_devices().map(|device| device.gateway);
        gateways.filter_map(|gateway| self.index_of(self.site_with(gateway)?.label.site)).collect()
    }

    /// Of any plan that has a part at one of those. Only the slices that their trees lead to are opened.
    pub fn scope(&self, plan: PlanName) -> &Scope {
        let all = self.scopes.get_or_init(|| {
            let (mut scopes, mut seen) = (BTreeMap::<_, Scope>::new(), self.device_sites());
            let mut next = Vec::from_iter(seen.iter().copied());
            while !next.is_empty() {
                let slices: Vec<_> =
                    next.par_drain(..).filter_map(|site| Some((site, self.sites[site].open()?))).collect();
                for (site, slice) in slices {
                    slice.parts.iter().for_each(|part| scopes.entry(part.plan).or_default().add(site, part));
                    next.extend(
                        slice.neighbours.keys().filter_map(|&it| self.index_of(it)).filter(|it| !seen.contains(it)),
                    );
                }
                next.sort_unstable();
                next.dedup();
                seen.extend(&next);
            }
            scopes
        });
        &all[&plan]
    }
}
