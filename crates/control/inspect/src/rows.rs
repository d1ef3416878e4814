//! The rows of any relation, and of all the devices at once.

use itertools::Itertools;
use poletop_keeper::Snapshot;
use poletop_language::{Kind, Program, Relation, RelationId};

use crate::api::{Devices, Freshness, GridModel, Relations, Rows};
use crate::doubts::{devices_behind, doubtful_readings, doubtful_setpoints, kind_to_show, lacking};
use crate::readings::{Device, Live};
use crate::selection::{Keys, members};
use crate::tables::{describe, dropped_table, evaluated_table, readings_table, setpoints_table, sheet_table};
use crate::world::Prepared;
use crate::{Error, Inspector};

impl Inspector {
    pub fn relations(&self, snapshot: &Snapshot) -> Result<Relations, Error> {
        let world = self.world(snapshot)?;
        let program = world.in_force.program();
        let relations = program.relations.iter().map(|relation| describe(program, relation)).collect();
        Ok(Relations { not_current: None, revision: world.revision.0, relations })
    }

    pub fn model(&self, snapshot: &Snapshot, only: Option<&str>) -> Result<GridModel, Error> {
        let world = self.world(snapshot)?;
        let names = || world.grid.sheets.keys().map(String::as_str);
        let table = |name: &str| match world.grid.sheets.get(name) {
            Some(sheet) => Ok(sheet_table(name, sheet)),
            None => Err(Error::unknown("file in the grid model called", name, names())),
        };
        let wanted: Vec<_> = only.map_or_else(|| names().collect(), |only| only.split(',').collect());
        let tables = wanted.into_iter().unique().map(table).collect::<Result<_, _>>()?;
        Ok(GridModel { revision: world.revision.0, tables })
    }

    /// Each line of `key` is a key, in CSV. Only the sites that the wanted rows could depend on are asked.
    pub fn rows(&self, snapshot: &Snapshot, name: &str, key: Option<&str>) -> Result<Rows, Error> {
        let world = self.world(snapshot)?;
        let (prepared, program) = (&world.in_force, world.in_force.program());
        if let Some(output) = world.dropped.iter().find(|it| it.name == name && program.relation_named(name).is_none())
        {
            let wanted: Vec<_> = key.unwrap_or_default().lines().map(|key| key.trim_matches('"')).collect();
            let table = dropped_table(&world, output, |device| {
                wanted.is_empty() || wanted.iter().any(|&it| it == device || it == "_")
            });
            let freshness = Freshness { refresh_ms: 2_000, ..Freshness::default() };
            return Ok(Rows { revision: world.revision.0, table, freshness, ..Rows::default() });
        }
        let names = program.relations.iter().map(|relation| relation.name.as_str());
        let id = program.relation_named(name).ok_or_else(|| Error::unknown("relation", name, names))?;
        let relation = &program.relations[id];
        let key = Keys::parse(prepared, relation, key)?;

        let devices = devices_behind(prepared, id, &key);
        let picture = self.survey(&world, devices.iter().map(|device| device.site));
        let live = self.read(&picture, prepared, &devices);
        let lacking = lacking(prepared, &devices, &picture, &live);
        let (mut table, mut doubtful) = match kind_to_show(relation) {
            Kind::Input { .. } => (readings_table(program, id, &picture, &devices, &live), doubtful_readings(&lacking)),
            Kind::Output { .. } => {
                let table = setpoints_table(program, id, &picture, &devices);
                let doubtful = doubtful_setpoints(&table);
                (table, doubtful)
            }
            _ => evaluated_table(prepared, id, &live.for_reference(prepared), &lacking),
        };
        table.rows.retain(|row| key.matches(row));
        doubtful.retain(|row| key.could_match(row));
        let (revision, freshness) = (world.revision.0, live.freshness(&picture));
        // An output's setpoints are its gateways' word, and need no run.
        let unknown = prepared.why_unknown(id).filter(|_| !relation.has_setpoints());
        Ok(Rows { not_current: None, revision, table, doubtful, unknown, bad_keys: key.bad, freshness })
    }

    /// `of` is `TABLE:ID`. With `undeclared`, the readings have the usual inputs even if the program does not. If it
    /// gives one a range, a second table has the readings whatever their values. A last one has `lowest_pu`, if any sensor gives that.
    pub fn devices(&self, snapshot: &Snapshot, of: Option<&str>, undeclared: bool) -> Result<Devices, Error> {
        let world = self.world(snapshot)?;
        let (prepared, program) = (&world.in_force, world.in_force.program());
        let mut devices: Vec<_> = prepared.all_devices().collect();
        let members = of.map(|of| members(prepared, of)).transpose()?;
        let is_wanted = |table: Option<usize>, id: &str| {
            let Some(members) = &members else { return true };
            let table = table.filter(|&table| program.is_type(table));
            table.is_some_and(|table| prepared.model().row_of(table, id).is_some_and(|row| members[table][row]))
        };
        devices.retain(|it| is_wanted(program.relations[it.relation].device_table(), it.id));
        let dropped = world.dropped.iter();
        let dropped =
            dropped.map(|it| dropped_table(&world, it, |id| is_wanted(program.relation_named(&it.table), id)));
        let usual = if undeclared { world.usual() } else { [None; 2] };
        let extra = usual.map(|usual| usual.map(|usual| (usual, undeclared_devices(program, usual, is_wanted))));
        let all_extra = extra.iter().flatten().flat_map(|(_, devices)| devices);
        let picture = self.survey(&world, devices.iter().chain(all_extra).map(|device| device.site));
        let [usual_tables, lowest_phases] = extra.map(|extra| {
            let Some((usual, extra)) = extra else { return Vec::new() };
            let live = self.read(&picture, usual, &extra);
            let inputs = extra.iter().map(|device| device.relation).dedup();
            inputs.map(|id| readings_table(usual.program(), id, &picture, &extra, &live)).collect()
        });
        let extra_tables = usual_tables.into_iter().chain(lowest_phases.into_iter().filter(|it| !it.rows.is_empty()));
        let live: Live = self.read(&picture, prepared, &devices);
        let of_kind = |is: fn(Kind) -> bool| program.relations.iter().enumerate().filter(move |(_, it)| is(it.kind));
        Ok(Devices {
            not_current: None,
            revision: world.revision.0,
            readings: of_kind(Kind::is_input)
                .map(|(id, _)| readings_table(program, id, &picture, &devices, &live))
                .chain(extra_tables)
                .collect(),
            setpoints: of_kind(Kind::is_output)
                .filter(|(_, output)| output.has_setpoints())
                .map(|(id, _)| setpoints_table(program, id, &picture, &devices))
                .chain(dropped)
                .collect(),
            freshness: live.freshness(&picture),
        })
    }
}

/// The devices of those usual inputs that the program does not declare with that column, or gives a range on the same
/// devices. `is_wanted` takes one of the program's own tables, and an id.
fn undeclared_devices<'u>(
    program: &Program,
    usual: &'u Prepared,
    is_wanted: impl Fn(Option<RelationId>, &str) -> bool,
) -> Vec<Device<'u>> {
    let relations = &usual.program().relations;
    let own_table = |input: &Relation| program.relation_named(&relations[input.device_table()?].name);
    let is_declared = |input: &Relation| {
        let own = program.relation_named(&input.name).map(|id| &program.relations[id]);
        own.is_some_and(|own| {
            own.kind.is_input()
                && own.columns.iter().any(|it| it.name == input.columns[1].name)
                && (own.device_table() != own_table(input) || own.columns.iter().all(|it| it.range.is_none()))
        })
    };
    let is_extra =
        |it: &Device| !is_declared(&relations[it.relation]) && is_wanted(own_table(&relations[it.relation]), it.id);
    usual.all_devices().filter(is_extra).collect()
}
