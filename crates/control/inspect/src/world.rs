//! All that can be known of one revision without asking a controller.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use poletop_keeper::{DroppedOutput, Snapshot, cannot_write};
use poletop_language::{CONTROLLER, Diagnostics, Gateways, Grid, Model, Program, RelationId};
use poletop_plan::{Contact, Input, Label, NodeId, OutputKind, Part, PlanName, Revision, SiteId, Slice};
use poletop_reference::Reference;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::api::{Setpoint, Source};
use crate::scope::{Position, Scope};
use crate::{Error, outgrown};

/// The readings that the control room watches, whatever the program in force reads. A reading must have every column of its
/// input, and few sensors tell their lowest phase, so that has a program to itself.
const USUAL_INPUTS: [&str; 2] = [
    "table bus(id; controller) at controller.
    table inverter(id; bus) at bus.
    input voltage(bus; pu: number) at bus optional.
    input power(inverter; kw: number) at inverter optional.",
    "table bus(id; controller) at controller.
    input voltage(bus; lowest_pu: number) at bus optional.",
];

/// In inputs and outputs.
const LARGE_GATEWAY: usize = 50;

/// An index into [`World::sites`], and a row of `controller.csv`.
pub type SiteIndex = usize;
/// The name of an input or output, and a device's id.
pub type Port = (Arc<str>, Arc<str>);

pub struct World {
    pub revision: Revision,
    /// See [`Snapshot::copy`].
    pub copy: u64,
    pub grid: Grid,
    pub in_force: Prepared,
    shadow: OnceLock<Result<Prepared, Error>>,
    usual: OnceLock<[Option<Prepared>; 2]>,
    pub sites: Vec<Site>,
    by_id: FxHashMap<SiteId, SiteIndex>,
    /// The hosts of gateways whose replies are long enough to need a rest.
    pub hosts_of_the_large: FxHashSet<NodeId>,
    pub scopes: BTreeMap<PlanName, Scope>,
    /// Of the outputs, those that the device's driver cannot write.
    pub unwritable: FxHashSet<Port>,
    /// Those that an earlier program set, and that nothing writes now.
    pub dropped: Vec<Arc<DroppedOutput>>,
}

pub struct Site {
    pub home: Contact,
    pub label: Label,
    pub has_work: bool,
    /// Those that the program in force has work for, in order of id.
    pub gateways: Vec<Gateway>,
    /// Its devices' share of [`World::dropped`].
    pub dropped: Vec<(Port, Setpoint)>,
}

pub struct Gateway {
    pub id: NodeId,
    pub name: Arc<str>,
    /// Each with whether it is optional.
    pub inputs: Vec<(Input, bool)>,
    pub outputs: Vec<Output>,
}

/// One output or state of one device.
pub struct Output {
    pub port: Port,
    pub kind: OutputKind,
    pub plan: PlanName,
    /// At which that plan last changed.
    pub revision: Revision,
    /// Of the part that its gateway hangs on.
    pub position: Position,
}

impl Site {
    pub fn gateway(&self, id: NodeId) -> Option<&Gateway> {
        Some(&self.gateways[self.gateways.binary_search_by_key(&id, |gateway| gateway.id).ok()?])
    }
}

impl Gateway {
    /// One with only optional inputs may be for a bus that has no meter.
    pub fn is_optional(&self) -> bool {
        self.outputs.is_empty() && self.inputs.iter().all(|&(_, is_optional)| is_optional)
    }

    fn of_site(parts: &[Arc<Part>]) -> Vec<Gateway> {
        let mut gateways = BTreeMap::new();
        for (part, leaf) in parts.iter().flat_map(|part| part.gateways.iter().map(move |leaf| (part, leaf))) {
            let (id, name) = (NodeId::of(&leaf.name), leaf.name.clone());
            let gateway = gateways.entry(id).or_insert(Gateway { id, name, inputs: Vec::new(), outputs: Vec::new() });
            gateway.inputs.extend(leaf.inputs.iter().map(|input| (input.clone(), input.is_optional)));
            gateway.outputs.extend(leaf.outputs.iter().map(|it| Output {
                port: (it.name.clone(), it.device.id.clone()),
                kind: it.kind.clone(),
                plan: part.plan,
                revision: part.revision,
                position: part.position,
            }));
        }
        gateways.into_values().collect()
    }
}

impl Output {
    pub fn is_state(&self) -> bool {
        matches!(self.kind, OutputKind::State(_))
    }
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
        let (names, mut ids) = (Gateways::of(grid), GatewayIds::new());
        for (relation, table) in
            program.relations.iter().enumerate().filter_map(|(id, it)| Some((id, it.device_table()?)))
        {
            let id = |device: &Arc<str>| NodeId::of(&names.name(&program.relations[table].name, device));
            ids.entry(table).or_insert_with(|| model.devices(&program, relation).map(id).collect());
        }
        let sites = poletop_compiler::sites_of_rows(&program, &model, grid, ids.keys().copied())?;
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
        program.relations[relation].device_table().into_iter().flat_map(move |table| {
            let ids = model.devices(program, relation).zip(&gateways[&table]).zip(&sites[&table]);
            ids.filter_map(|((id, &gateway), &site)| Some((id, site?, gateway)))
        })
    }
}

impl World {
    pub fn prepare(snapshot: &Snapshot) -> Result<World, Diagnostics> {
        let (program, grid) = snapshot.in_force()?;
        let mut world = World::new(snapshot.revision, program, grid, snapshot.plan()?.slices)?;
        world.copy = snapshot.copy;
        snapshot.dropped_outputs().for_each(|output| world.add_dropped(output));
        Ok(world)
    }

    pub fn new(revision: Revision, program: Program, grid: Grid, slices: Vec<Slice>) -> Result<World, Diagnostics> {
        let in_force = Prepared::on(program, &grid)?;
        let (copy, shadow, usual, sites, by_id, hosts_of_the_large, scopes, dropped) = Default::default();
        let unwritable = unwritable(in_force.program(), &grid);
        let mut world = World {
            revision,
            copy,
            grid,
            in_force,
            shadow,
            usual,
            sites,
            by_id,
            hosts_of_the_large,
            scopes,
            unwritable,
            dropped,
        };
        slices.into_iter().for_each(|slice| world.add(slice));
        Ok(world)
    }

    /// A device that has since left the grid model is left out. One whose site has left is shown with the first.
    fn add_dropped(&mut self, output: &Arc<DroppedOutput>) {
        if self.in_force.program().relations.iter().any(|it| it.has_setpoints() && it.name == output.name) {
            return;
        }
        let Some((sheet, id)) = self.grid.sheets.get(&output.table).and_then(|it| Some((it, it.column("id")?))) else {
            return;
        };
        let present: FxHashSet<&str> = (0..sheet.row_count()).map(|row| sheet.cell(row, id)).collect();
        let name: Arc<str> = output.name.as_str().into();
        for device in output.devices.iter().filter(|device| present.contains(&*device.id)) {
            let (value, site) = (device.failsafe.to_f64(), self.index_of(device.site).unwrap_or(0));
            let setpoint = Setpoint { value, source: Source::Dropped, version: 0, revision: output.since.0 };
            self.sites[site].dropped.push(((name.clone(), device.id.clone()), setpoint));
        }
        self.dropped.push(output.clone());
    }

    fn add(&mut self, slice: Slice) {
        let (site, gateways) = (self.sites.len(), Gateway::of_site(&slice.parts));
        slice.parts.iter().for_each(|part| self.scopes.entry(part.plan).or_default().add(site, part));
        // Neither a revoked controller nor a hub is in anybody's contacts.
        let row = self.in_force.model().rows[CONTROLLER].get(site);
        let name = row.and_then(|row| row[0].as_text().cloned()).unwrap_or_else(|| slice.name().into());
        let home = slice.contacts.into_iter().find(|contact| contact.id() == slice.label.site.home());
        self.by_id.insert(slice.label.site, site);
        if gateways.iter().any(|gateway| gateway.inputs.len() + gateway.outputs.len() > LARGE_GATEWAY) {
            self.hosts_of_the_large.extend(&slice.label.hosts);
        }
        let home = home.unwrap_or(Contact { name, address: "".into() });
        let (label, has_work) = (slice.label, !slice.parts.is_empty());
        self.sites.push(Site { home, label, has_work, gateways, dropped: Vec::new() });
    }

    /// Every output and state of every device, each with its site and gateway.
    pub fn outputs(&self) -> impl Iterator<Item = (SiteIndex, &Gateway, &Output)> {
        let gateways =
            self.sites.iter().enumerate().flat_map(|(at, site)| site.gateways.iter().map(move |it| (at, it)));
        gateways.flat_map(|(site, gateway)| gateway.outputs.iter().map(move |output| (site, gateway, output)))
    }

    pub fn shadow(&self, snapshot: &Snapshot) -> Result<&Prepared, Error> {
        let none = || Error::NotFound("there is no shadow program; store one with `poletop deploy --shadow`".into());
        let text = snapshot.shadow().ok_or_else(none)?;
        let prepare = || {
            let program = poletop_language::check(&text.name, &text.text)?;
            let grid = snapshot.grid_for(&program)?;
            Ok(Prepared::on(program, &grid)?)
        };
        self.shadow.get_or_init(prepare).as_ref().map_err(Error::clone)
    }

    /// The programs of just the usual inputs, and of the lowest phases. Each is `None` on a grid that lacks its tables.
    pub fn usual(&self) -> [Option<&Prepared>; 2] {
        let program = |text| poletop_language::check("usual.rules", text).expect("it is well formed");
        let prepare = || USUAL_INPUTS.map(|text| Prepared::on(program(text), &self.grid).ok());
        self.usual.get_or_init(prepare).each_ref().map(Option::as_ref)
    }

    /// Hubs are the sites that have no controller of their own. They come last.
    pub fn is_hub(&self, site: SiteIndex) -> bool {
        site >= self.in_force.model().rows[CONTROLLER].len()
    }

    pub fn index_of(&self, site: SiteId) -> Option<SiteIndex> {
        self.by_id.get(&site).copied()
    }

    pub fn site_of(&self, controller: NodeId) -> Option<&Site> {
        Some(&self.sites[self.index_of(controller.home_site())?])
    }

    pub fn name(&self, site: SiteIndex) -> String {
        self.sites[site].home.name.to_string()
    }

    /// Those that the grid model no longer has are left out.
    pub fn names<'a>(&self, controllers: impl IntoIterator<Item = &'a NodeId>) -> Vec<String> {
        controllers.into_iter().filter_map(|&controller| self.name_of(controller)).collect()
    }

    pub fn name_of(&self, controller: NodeId) -> Option<String> {
        Some(self.site_of(controller)?.home.name.to_string())
    }
}

fn unwritable(program: &Program, grid: &Grid) -> FxHashSet<Port> {
    let outputs = program.relations.iter().filter(|relation| relation.has_setpoints());
    let ports = outputs.filter_map(|output| {
        let devices = cannot_write(grid, &program.relations[output.device_table()?].name, &output.name);
        Some(devices.into_iter().map(|id| (output.name.as_str().into(), id.into())))
    });
    ports.flatten().collect()
}
