//! The readings and setpoints of many devices at once.

use poletop_keeper::Snapshot;
use poletop_language::{Program, Relation, RelationId};
use poletop_plan::vocabulary::LOWEST_PU;

use crate::api::Devices;
use crate::readings::Device;
use crate::selection::members;
use crate::survey::Picture;
use crate::tables::{dropped_table, readings_table, setpoints_table};
use crate::{Error, Inspector};

/// The devices that an answer is to have rows for.
pub struct Wanted<'w> {
    pub declared: Vec<Device<'w>>,
    pub watched: Vec<Watched<'w>>,
}

/// An input that the program in force lacks.
pub struct Watched<'w> {
    program: &'w Program,
    input: RelationId,
    devices: Vec<Device<'w>>,
}

impl<'w> Watched<'w> {
    pub fn each(
        programs: &'w [Program],
        devices_of: impl Fn(&Program, RelationId) -> Vec<Device<'w>>,
    ) -> Vec<Watched<'w>> {
        let watch = |program: &'w Program| {
            let input = program.relations.iter().position(|it| it.kind.is_input()).expect("each has one");
            Watched { program, input, devices: devices_of(program, input) }
        };
        programs.iter().map(watch).collect()
    }
}

impl Inspector {
    /// `of` is `TABLE:ID`. With `undeclared`, the program's own readings are followed by those that are [watched](crate::watched).
    pub fn devices(&self, snapshot: &Snapshot, of: Option<&str>, undeclared: bool) -> Result<Devices, Error> {
        let atlas = self.atlas(snapshot)?;
        let world = match of.and_then(|of| of.split_once(':')).filter(|_| !undeclared && atlas.programs.len() == 1) {
            Some((table, id)) => self.world_around(&atlas, &atlas.program, [(table, vec![id])])?,
            None => self.world(snapshot)?,
        };
        let (in_force, program) = (&world.in_force, world.in_force.program());
        let members = of.map(|of| members(&world, of)).transpose()?;
        let is_wanted = |table: &str, id: &str| {
            let Some(members) = &members else { return true };
            let table = program.relation_named(table).filter(|&table| program.is_type(table));
            table.is_some_and(|table| in_force.model().row_of(table, id).is_some_and(|row| members[table][row]))
        };
        let table_of = |device: &Device| program.table_of(&program.relations[device.relation]).unwrap_or_default();
        let declared = Vec::from_iter(in_force.all_devices().filter(|it| is_wanted(table_of(it), it.id)));
        let census = undeclared.then(|| world.topology().map(|topology| self.census(&world, topology))).transpose()?;
        let watched = census.as_deref().map_or_else(Vec::new, |census| {
            let places = || census.places().filter(|&it| is_wanted(&census.tables[it.0].0, &census.member(it).id));
            Watched::each(&census.watched, |program, input| census.devices(&world, (program, input), places()))
        });
        let sites = declared.iter().chain(watched.iter().flat_map(|it| &it.devices)).map(|device| device.site);
        Ok(self.tabulate(&self.survey(&world, sites), &Wanted { declared, watched }, is_wanted))
    }

    /// `is_wanted` chooses among the devices of outputs that were dropped, by table and id.
    pub(crate) fn tabulate(
        &self,
        picture: &Picture,
        wanted: &Wanted,
        is_wanted: impl Fn(&str, &str) -> bool,
    ) -> Devices {
        let (atlas, program, devices) = (picture.world, &picture.world.program, &wanted.declared);
        let watched = wanted.watched.iter().map(|Watched { program, input, devices }| {
            readings_table(program, *input, picture, devices, &self.read(picture, program, devices))
        });
        let extra_tables = Vec::from_iter(watched.filter(|it| !it.rows.is_empty() || it.columns[1] != LOWEST_PU));
        let live = self.read(picture, program, devices);
        let those =
            |is: fn(&Relation) -> bool| (0..program.relations.len()).filter(move |&id| is(&program.relations[id]));
        let readings = those(|it| it.kind.is_input()).map(|id| readings_table(program, id, picture, devices, &live));
        let setpoints = those(|it| it.kind.is_output() && it.has_setpoints())
            .map(|id| setpoints_table(program, id, picture, devices).0);
        let dropped = atlas
            .dropped
            .iter()
            .filter(|it| program.output(&it.name).is_none())
            .map(|it| dropped_table(picture, it, false, |id| is_wanted(&it.table, id)).0);
        let table_of = |it: &Relation| Some((it.name.clone(), program.relations[it.device_table()?].name.clone()));
        let tables =
            program.relations.iter().filter(|it| it.has_setpoints() || it.kind.is_input()).filter_map(table_of);
        let known_as = |it: &Relation| Some((it.name.clone(), it.known_as.clone().filter(|_| it.kind.is_input())?));
        Devices {
            device_tables: tables.chain(atlas.dropped.iter().map(|it| (it.name.clone(), it.table.clone()))).collect(),
            known_as: program.relations.iter().filter_map(known_as).collect(),
            inverter_tables: atlas.inverter_tables().into_iter().map(str::to_owned).collect(),
            not_current: None,
            revision: atlas.revision.0,
            readings: readings.chain(extra_tables).collect(),
            setpoints: setpoints.chain(dropped).collect(),
            freshness: live.freshness(picture),
            feeders: None,
        }
    }
}
