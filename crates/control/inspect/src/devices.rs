//! The readings and setpoints of many devices at once.

use std::sync::LazyLock;

use poletop_keeper::Snapshot;
use poletop_language::{Program, Relation, RelationId};

use crate::api::Devices;
use crate::census::table_of;
use crate::readings::Device;
use crate::selection::members;
use crate::survey::Picture;
use crate::tables::{dropped_table, readings_table, setpoints_table};
use crate::world::Prepared;
use crate::{Error, Inspector};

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

pub fn usual_programs() -> &'static [Program; 2] {
    static PROGRAMS: LazyLock<[Program; 2]> = LazyLock::new(|| {
        USUAL_INPUTS.map(|text| poletop_language::check("usual.rules", text).expect("it is well formed"))
    });
    &PROGRAMS
}

/// The devices that an answer is to have rows for.
pub struct Wanted<'w> {
    declared: Vec<Device<'w>>,
    usual: [Option<Undeclared<'w>>; 2],
}

/// One of the usual programs, those of its inputs that the program in force lacks, and their devices.
type Undeclared<'w> = (&'w Program, Vec<RelationId>, Vec<Device<'w>>);

impl<'w> Wanted<'w> {
    /// `devices_of` takes a program, with its place if it is a usual one, and one of its relations.
    pub fn new(
        program: &Program,
        usual: [Option<&'w Program>; 2],
        devices_of: impl Fn(Option<usize>, &Program, RelationId) -> Vec<Device<'w>>,
    ) -> Wanted<'w> {
        let of_usual = |place: usize| {
            let usual = usual[place]?;
            let is_extra =
                |&id: &usize| usual.relations[id].kind.is_input() && !declares(program, usual, &usual.relations[id]);
            let inputs = Vec::from_iter((0..usual.relations.len()).filter(is_extra));
            let devices = inputs.iter().flat_map(|&id| devices_of(Some(place), usual, id)).collect();
            Some((usual, inputs, devices))
        };
        let declared = (0..program.relations.len()).flat_map(|id| devices_of(None, program, id)).collect();
        Wanted { declared, usual: [0, 1].map(of_usual) }
    }
}

impl Inspector {
    /// `of` is `TABLE:ID`. With `undeclared`, the readings have the usual inputs even if the program does not. If it
    /// gives one a range or other devices, a second table has the usual readings, whatever their values. A last one has `lowest_pu`, if any sensor gives that.
    pub fn devices(&self, snapshot: &Snapshot, of: Option<&str>, undeclared: bool) -> Result<Devices, Error> {
        let world = match of.and_then(|of| of.split_once(':')).filter(|_| !undeclared) {
            Some((table, id)) => self.world_around(snapshot, [(table, vec![id])])?,
            None => self.world(snapshot)?,
        };
        let (in_force, program) = (&world.in_force, world.in_force.program());
        let members = of.map(|of| members(&world, of)).transpose()?;
        let is_wanted = |table: &str, id: &str| {
            let Some(members) = &members else { return true };
            let table = program.relation_named(table).filter(|&table| program.is_type(table));
            table.is_some_and(|table| in_force.model().row_of(table, id).is_some_and(|row| members[table][row]))
        };
        let usual = if undeclared { world.usual() } else { [None; 2] };
        let wanted = Wanted::new(program, usual.map(|it| it.map(Prepared::program)), |place, program, relation| {
            let table = table_of(program, &program.relations[relation]).unwrap_or_default();
            let all = place.and_then(|place| usual[place]).unwrap_or(in_force).devices(relation);
            all.filter(|it| is_wanted(table, it.0))
                .map(|(id, site, gateway)| Device { relation, id, site, gateway })
                .collect()
        });
        let all = wanted.declared.iter().chain(wanted.usual.iter().flatten().flat_map(|(.., devices)| devices));
        Ok(self.tabulate(&self.survey(&world, all.map(|device| device.site)), &wanted, is_wanted))
    }

    /// `is_wanted` chooses among the devices of outputs that were dropped, by table and id.
    pub(crate) fn tabulate(
        &self,
        picture: &Picture,
        wanted: &Wanted,
        is_wanted: impl Fn(&str, &str) -> bool,
    ) -> Devices {
        let (atlas, program, devices) = (picture.world, &picture.world.program, &wanted.declared);
        let [usual_tables, lowest_phases] = wanted.usual.each_ref().map(|extra| {
            let Some((usual, inputs, extra)) = extra else { return Vec::new() };
            let live = self.read(picture, usual, extra);
            inputs.iter().map(|&id| readings_table(usual, id, picture, extra, &live)).collect()
        });
        let extra_tables = usual_tables.into_iter().chain(lowest_phases.into_iter().filter(|it| !it.rows.is_empty()));
        let live = self.read(picture, program, devices);
        let those =
            |is: fn(&Relation) -> bool| (0..program.relations.len()).filter(move |&id| is(&program.relations[id]));
        let readings = those(|it| it.kind.is_input()).map(|id| readings_table(program, id, picture, devices, &live));
        let setpoints = those(|it| it.kind.is_output() && it.has_setpoints())
            .map(|id| setpoints_table(program, id, picture, devices));
        let dropped = atlas.dropped.iter().map(|it| dropped_table(picture, it, false, |id| is_wanted(&it.table, id)).0);
        let table_of = |it: &Relation| Some((it.name.clone(), program.relations[it.device_table()?].name.clone()));
        let tables = program.relations.iter().filter(|it| it.has_setpoints()).filter_map(table_of);
        Devices {
            device_tables: tables.chain(atlas.dropped.iter().map(|it| (it.name.clone(), it.table.clone()))).collect(),
            not_current: None,
            revision: atlas.revision.0,
            readings: readings.chain(extra_tables).collect(),
            setpoints: setpoints.chain(dropped).collect(),
            freshness: live.freshness(picture),
            feeders: None,
        }
    }
}

/// Whether the program has this usual input with its column, on the same devices, and gives it no range.
fn declares(program: &Program, usual: &Program, input: &Relation) -> bool {
    program.relation_named(&input.name).map(|id| &program.relations[id]).is_some_and(|own| {
        own.kind.is_input()
            && own.columns.iter().any(|it| it.name == input.columns[1].name)
            && table_of(program, own) == table_of(usual, input)
            && own.columns.iter().all(|it| it.range.is_none())
    })
}
