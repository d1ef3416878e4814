//! Keeps each leased output that a deploy has dropped in its gateway's slice, as its last fail-safe.
//!
//! A gateway then needs no memory of earlier plans, and an override reaches the output even if that is all that its gateway has.
//! For the same reason it has each device that no program has ever claimed, as [`Dropped::NEVER_SET`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::{Gateways, Grid, Number, Program, Sheet, Stop};
use poletop_plan::{DeviceName, Dropped, DroppedByGateway, NodeId, Output, OutputKind, Revision, SiteId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::planner::{AllScopes, PlannedScope};
use crate::site_list::{Site, SiteList};
use crate::unclaimed::OpenOutput;

/// An output that an earlier program set, and that an operator chose to leave unwritten.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DroppedOutput {
    pub name: String,
    /// That of its devices.
    pub table: String,
    pub columns: Vec<String>,
    /// The last change that dropped it anywhere.
    pub since: Revision,
    /// As it was declared.
    pub stop: Stop,
    pub devices: Vec<LeftDevice>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeftDevice {
    pub id: Arc<str>,
    /// Where it was when the output was dropped.
    pub site: SiteId,
    /// As it was declared. An override may keep the device from it.
    pub failsafe: Number,
    /// The change that dropped it here.
    pub since: Revision,
}

impl DroppedOutput {
    /// Whether the program has this output of these devices again.
    pub fn is_set_by(&self, program: &Program) -> bool {
        let output = program.relations.iter().find(|it| it.has_setpoints() && it.name == self.name);
        output.and_then(|it| it.device_table()).is_some_and(|table| program.relations[table].name == self.table)
    }
}

/// Where the dropped outputs are, and what that was worked out from.
#[derive(Debug, Default)]
pub struct Leftovers {
    by_site: BTreeMap<Site, DroppedByGateway>,
    outputs: Vec<(String, Revision)>,
    open: Vec<OpenOutput>,
    may_be_claimed: bool,
    sheets: Vec<Option<Arc<Sheet>>>,
    site_list: Arc<SiteList>,
}

/// All that decides where they are.
pub struct Placing<'a> {
    pub outputs: Vec<&'a DroppedOutput>,
    pub open: Vec<OpenOutput>,
    /// Whether a named program sets any of those, if only at some devices.
    pub may_be_claimed: bool,
    pub grid: &'a Grid,
    pub site_list: &'a Arc<SiteList>,
    pub scopes: &'a AllScopes,
}

impl Leftovers {
    pub fn at(&self, site: Site) -> DroppedByGateway {
        self.by_site.get(&site).cloned().unwrap_or_default()
    }

    /// Gives the sites whose lists have changed. A change that moves no device and no gateway costs nothing.
    pub fn follow(&mut self, placing: &Placing, [gone, come]: [&[&PlannedScope]; 2]) -> BTreeSet<Site> {
        let outputs = Vec::from_iter(placing.outputs.iter().map(|it| (it.name.clone(), it.since)));
        let tables = placing.outputs.iter().map(|it| &*it.table).chain(placing.open.iter().map(|it| &*it.table));
        let tables = tables.flat_map(|table| [table, "bus"]);
        let sheets = Vec::from_iter(tables.map(|table| placing.grid.sheets.get(table).cloned()));
        let addresses =
            |sheets: &[Option<Arc<Sheet>>]| Vec::from_iter(sheets.iter().map(|it| it.as_ref().map(Arc::as_ptr)));
        let seats = |scopes: &[&PlannedScope]| BTreeSet::from_iter(scopes.iter().flat_map(|scope| seats_in(scope)));
        let is_unmoved = || {
            addresses(&sheets) == addresses(&self.sheets)
                && Arc::ptr_eq(placing.site_list, &self.site_list)
                && seats(gone) == seats(come)
                && (!(placing.may_be_claimed || self.may_be_claimed)
                    || claims(gone.iter().copied()) == claims(come.iter().copied()))
        };
        let is_empty = outputs.is_empty() && placing.open.is_empty();
        if outputs == self.outputs && placing.open == self.open && (is_empty || is_unmoved()) {
            return BTreeSet::new();
        }
        let now = Leftovers {
            by_site: placing.place(),
            outputs,
            open: placing.open.clone(),
            may_be_claimed: placing.may_be_claimed,
            sheets,
            site_list: placing.site_list.clone(),
        };
        let before = std::mem::replace(self, now).by_site;
        let sites = before.keys().chain(self.by_site.keys());
        sites.filter(|site| before.get(site) != self.by_site.get(site)).copied().collect()
    }
}

/// Each output of each device that these have.
fn claims<'a>(scopes: impl Iterator<Item = &'a PlannedScope>) -> FxHashSet<(&'a str, &'a DeviceName)> {
    scopes
        .flat_map(|scope| &scope.plan.parts)
        .flat_map(|part| part.outputs())
        .map(|it| (&*it.name, &it.device))
        .collect()
}

/// Each of its gateways, with the site that has it.
fn seats_in(scope: &PlannedScope) -> impl Iterator<Item = (NodeId, Site)> + use<'_> {
    let parts = scope.plan.parts.iter().zip(&scope.layout.tree.sites);
    parts.flat_map(|(part, &site)| part.gateways.iter().map(move |leaf| (NodeId::of(&leaf.name), site)))
}

impl Placing<'_> {
    /// A gateway has one assignment, so it stays with any duties that it has. One with none goes to its seat, or else to where it was.
    fn place(&self) -> BTreeMap<Site, DroppedByGateway> {
        let Placing { grid, site_list, scopes, .. } = *self;
        let (names, mut by_site) = (Gateways::of(grid), BTreeMap::<Site, DroppedByGateway>::new());
        let mut sites = FxHashMap::from_iter(scopes.all().flat_map(seats_in));
        let claimed = claims(scopes.all().take_while(|_| self.may_be_claimed));
        let by_id = BTreeMap::from_iter((0..site_list.controllers.len() as Site).map(|it| (site_list.site_id(it), it)));
        let never_set = Vec::from_iter(self.open.iter().map(|output| output.where_never_set(grid, &self.outputs)));
        for &DroppedOutput { ref name, ref table, stop, ref devices, .. } in
            self.outputs.iter().copied().chain(&never_set)
        {
            let Some((sheet, id)) = grid.sheets.get(table).and_then(|it| Some((it, it.column("id")?))) else {
                continue;
            };
            let present = FxHashSet::from_iter((0..sheet.row_count()).map(|row| sheet.cell(row, id)));
            let (name, table): (Arc<str>, Arc<str>) = (name.as_str().into(), table.as_str().into());
            for left in devices.iter().filter(|device| present.contains(&*device.id)) {
                let device = DeviceName { table: table.clone(), id: left.id.clone() };
                if claimed.contains(&(&*name, &device)) {
                    continue;
                }
                let gateway = names.name(&table, &left.id);
                let otherwise = || site_list.seats.of_gateway(&gateway).or(by_id.get(&left.site).copied()).unwrap_or(0);
                let site = *sites.entry(NodeId::of(&gateway)).or_insert_with(otherwise);
                let kind = OutputKind::Leased { failsafe: left.failsafe, take: None, stop };
                let output = Output { device, name: name.clone(), kind, awaits_reports: false };
                by_site
                    .entry(site)
                    .or_default()
                    .entry(gateway.into())
                    .or_default()
                    .push(Dropped { output, since: left.since });
            }
        }
        by_site
    }
}
