//! All that can be known of one revision without asking a controller.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use poletop_keeper::{DroppedOutput, Snapshot, cannot_write};
use poletop_language::{CONTROLLER, Diagnostics, Grid, Model, Program, RelationId};
use poletop_plan::{Contact, ControllerId, Input, Label, PlanName, Revision, SiteId, Slice};
use poletop_reference::Reference;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Error;
use crate::api::{Setpoint, Source};

/// An index into [`World::sites`], and a row of `controller.csv`.
pub type SiteIndex = usize;
/// The name of an input or output, and a device's id.
pub type Port = (Arc<str>, Arc<str>);

pub struct World {
    pub revision: Revision,
    pub grid: Grid,
    pub in_force: Prepared,
    shadow: OnceLock<Result<Prepared, Error>>,
    pub sites: Vec<Site>,
    by_id: FxHashMap<SiteId, SiteIndex>,
    pub scopes: BTreeMap<PlanName, Scope>,
    /// The columns that the controllers read. An input that no setpoint or declared view needs is not here.
    pub inputs: FxHashMap<Port, Arc<[Arc<str>]>>,
    pub outputs: FxHashMap<Port, (SiteIndex, PlanName)>,
    /// Of the outputs, those that the device's driver cannot write.
    pub unwritable: FxHashSet<Port>,
    /// Those that an earlier program set, and that nothing writes now.
    pub dropped: Vec<Arc<DroppedOutput>>,
}

pub struct Site {
    pub home: Contact,
    pub label: Label,
    pub has_work: bool,
    pub optional_inputs: Vec<Port>,
    /// Those that its devices can take, each with its fail-safe if it has one.
    pub outputs: Vec<(Port, Option<Setpoint>)>,
    /// Its devices' share of [`World::dropped`].
    pub dropped: Vec<(Port, Setpoint)>,
}

#[derive(Default)]
pub struct Scope {
    pub revision: Revision,
    pub inputs: BTreeMap<SiteIndex, Vec<Input>>,
}

self_cell::self_cell!(
    /// A program on a grid, ready for the reference to run.
    pub struct Prepared {
        owner: (Program, Model),
        #[not_covariant]
        dependent: Reference,
    }
);

impl Prepared {
    pub fn on(program: Program, grid: &Grid) -> Result<Prepared, Diagnostics> {
        let model = Model::bind(&program, grid)?;
        Prepared::try_new((program, model), |(program, model)| Reference::prepare(program, model))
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

    /// The devices of an input or output, each with its site. Any other relation has none.
    pub fn devices(&self, relation: RelationId) -> impl Iterator<Item = (&Arc<str>, SiteIndex)> {
        let (program, model) = self.borrow_owner();
        program.relations[relation].device_table().into_iter().flat_map(move |table| {
            let ids = model.devices(program, relation);
            ids.filter_map(move |id| Some((id, model.controller_row(program, table, id)?)))
        })
    }
}

impl World {
    pub fn prepare(snapshot: &Snapshot) -> Result<World, Diagnostics> {
        let (program, grid) = snapshot.in_force()?;
        let (in_force, revision) = (Prepared::on(program, &grid)?, snapshot.revision);
        let (shadow, sites, by_id, scopes, inputs, outputs, dropped) = Default::default();
        let unwritable = unwritable(in_force.program(), &grid);
        let mut world =
            World { revision, grid, in_force, shadow, sites, by_id, scopes, inputs, outputs, unwritable, dropped };
        snapshot.plan()?.slices.into_iter().for_each(|slice| world.add(slice));
        snapshot.dropped_outputs().for_each(|output| world.add_dropped(output));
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
        let (site, mut optional_inputs, mut outputs) = (self.sites.len(), Vec::new(), Vec::new());
        for part in &slice.parts {
            let optional = part.inputs.iter().zip(&part.circuit.optional).filter(|(_, is_optional)| **is_optional);
            optional_inputs.extend(optional.map(|(it, _)| (it.name.clone(), it.device.id.clone())));
            for output in &part.outputs {
                let (port, revision) = ((output.name.clone(), output.device.id.clone()), part.revision.0);
                let presumed = |value| Setpoint { value, source: Source::Presumed, version: 0, revision };
                if !self.unwritable.contains(&port) {
                    outputs.push((port, output.kind.failsafe().map(|failsafe| presumed(failsafe.to_f64()))));
                }
            }
            let scope = self.scopes.entry(part.plan).or_default();
            scope.revision = part.revision;
            scope.inputs.insert(site, part.inputs.clone());
            let inputs = part.inputs.iter();
            self.inputs.extend(inputs.map(|it| ((it.name.clone(), it.device.id.clone()), it.columns.clone())));
            let outputs = part.outputs.iter();
            self.outputs.extend(outputs.map(|it| ((it.name.clone(), it.device.id.clone()), (site, part.plan))));
        }
        // A revoked controller is in nobody's contacts.
        let home = slice.contacts.into_iter().find(|contact| contact.id() == slice.label.site.home());
        let name = self.in_force.model().rows[CONTROLLER][site][0].as_text().cloned().unwrap_or_default();
        self.by_id.insert(slice.label.site, site);
        let home = home.unwrap_or(Contact { name, address: "".into() });
        let (label, has_work) = (slice.label, !slice.parts.is_empty());
        self.sites.push(Site { home, label, has_work, optional_inputs, outputs, dropped: Vec::new() });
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

    pub fn index_of(&self, site: SiteId) -> Option<SiteIndex> {
        self.by_id.get(&site).copied()
    }

    pub fn site_of(&self, controller: ControllerId) -> Option<&Site> {
        Some(&self.sites[self.index_of(controller.home_site())?])
    }

    pub fn name(&self, site: SiteIndex) -> String {
        self.sites[site].home.name.to_string()
    }

    /// Those that the grid model no longer has are left out.
    pub fn names<'a>(&self, controllers: impl IntoIterator<Item = &'a ControllerId>) -> Vec<String> {
        controllers.into_iter().filter_map(|&controller| self.name_of(controller)).collect()
    }

    pub fn name_of(&self, controller: ControllerId) -> Option<String> {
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
