//! The rows of any relation, and of the grid model's files.

use std::collections::BTreeMap;
use std::sync::Arc;

use csv::StringRecord;
use itertools::Itertools;
use poletop_keeper::Snapshot;
use poletop_language::feeders::Feeders;
use poletop_language::{Kind, Role};
use poletop_plan::vocabulary::VOLTAGE;

use crate::api::{Cell, Freshness, GridModel, KeyAge, ModelQuery, Relations, Rows, Table};
use crate::doubts::{ages, devices_behind, doubtful_readings, kind_to_show, lacking};
use crate::feeders::{feeder_with, model_of};
use crate::naming::Found;
use crate::selection::Keys;
use crate::tables::{describe, dropped_table, evaluated_table, readings_table, setpoints_table, sheet_table};
use crate::world::Atlas;
use crate::{Error, Inspector};

impl Inspector {
    pub fn relations(&self, snapshot: &Snapshot) -> Result<Relations, Error> {
        let atlas = self.atlas(snapshot)?;
        let relations = atlas.relations().map(|(name, program, relation)| describe(name, program, relation)).collect();
        Ok(Relations { not_current: None, revision: atlas.revision.0, relations })
    }

    pub fn model(&self, snapshot: &Snapshot, query: &ModelQuery) -> Result<GridModel, Error> {
        let world = self.atlas(snapshot)?;
        let (whole, only) = (world.whole_grid()?, query.only.as_deref());
        let (program, inverters) = (&world.program, world.inverter_tables());
        let sensors = program.inputs_known_as(VOLTAGE).map(|(_, table)| table);
        let shown = Vec::from_iter(inverters.iter().copied().chain(sensors));
        let feeders = || world.topology().map(|topology| Feeders::new(program, whole, topology));
        let mut grid = match (&query.feeder, &query.feeder_of) {
            (None, None) => whole.clone(),
            (Some(feeder), None) => model_of(whole, &feeders()?, &shown, Some(feeder)),
            (None, Some(device)) => {
                let feeders = feeders()?;
                model_of(whole, &feeders, &shown, feeder_with(whole, &feeders, &inverters, device))
            }
            (Some(_), Some(_)) => return Err(Error::Refused("give `feeder` or `feeder_of`, but not both".to_owned())),
        };
        let is_a_fact = |name: &str| world.program.relations.iter().any(|it| it.name == name && it.kind == Kind::Fact);
        grid.sheets.retain(|name, _| !query.facts || is_a_fact(name));
        let names = || grid.sheets.keys().map(String::as_str);
        let table = |name: &str| match grid.sheets.get(name) {
            Some(sheet) => Ok(sheet_table(name, sheet)),
            None => Err(Error::unknown("file in the grid model called", name, names())),
        };
        let wanted: Vec<_> = only.map_or_else(|| names().collect(), |only| only.split(',').collect());
        let tables = wanted.into_iter().unique().map(table).collect::<Result<_, _>>()?;
        Ok(GridModel {
            revision: world.revision.0,
            tables,
            inverter_tables: inverters.into_iter().map(str::to_owned).collect(),
        })
    }

    /// Each line of `key` is a key, in CSV. Only the sites that the wanted rows could depend on are asked.
    pub fn rows(&self, snapshot: &Snapshot, name: &str, key: Option<&str>) -> Result<Rows, Error> {
        let (world, lines) = (self.atlas(snapshot)?, Keys::lines(key));
        if let Some(output) = world.dropped.iter().find(|it| it.name == name && world.find(name).is_err()) {
            let wanted: Vec<_> = key.unwrap_or_default().lines().map(|key| key.trim_matches('"')).collect();
            let is_wanted = |device: &str| wanted.is_empty() || wanted.iter().any(|&it| it == device || it == "_");
            let sites = world.sites_that_dropped(|(output, device)| **output == *name && is_wanted(device));
            let (table, doubtful) = dropped_table(&self.survey(&world, sites), output, true, is_wanted);
            let freshness = Freshness { refresh_ms: 2_000, ..Freshness::default() };
            return Ok(Rows { revision: world.revision.0, table, doubtful, freshness, ..Rows::default() });
        }
        let (first, others) = world.find_each(name)?;
        let mut rows = self.rows_in(&world, first, name, &lines)?;
        let kind = first.0.relations[first.1].kind;
        // Beyond the id, a key's cells are in the first declaration's order.
        for other in others.into_iter().filter(|_| kind.is_input() || lines.iter().all(|it| it.len() == 1)) {
            rows.join(self.rows_in(&world, other, name, &lines)?, kind);
        }
        Ok(rows)
    }

    /// As one program has them.
    fn rows_in(
        &self,
        world: &Arc<Atlas>,
        (program, id): Found,
        name: &str,
        lines: &[StringRecord],
    ) -> Result<Rows, Error> {
        let (relation, starts) = (&program.relations[id], lines.iter().map(Vec::from_iter));
        let starts = starts.chain(lines.is_empty().then(Vec::new)).map(|cells| (relation.name.as_str(), cells));
        let world = self.world_around(world, program, starts)?;
        let prepared = &world.in_force;
        let key = Keys::parse(&world, relation, lines)?;

        let devices = devices_behind(prepared, id, &key);
        let picture = self.survey(&world, devices.iter().map(|device| device.site));
        let live = match relation.kind == Kind::View && picture.world.programs.len() > 1 {
            true => self.read_to_run(&picture, prepared.program(), &devices),
            false => self.read(&picture, prepared.program(), &devices),
        };
        let lacking = lacking(prepared, &devices, &picture, &live);
        let (mut table, mut doubtful) = match kind_to_show(relation) {
            Kind::Input { .. } => (readings_table(program, id, &picture, &devices, &live), doubtful_readings(&lacking)),
            Kind::Output { .. } => setpoints_table(program, id, &picture, &devices),
            _ => evaluated_table(prepared, id, &live.for_reference(prepared), &lacking),
        };
        table.name = name.to_owned();
        table.rows.retain(|row| key.matches(row));
        doubtful.retain(|row| key.could_match(row));
        let (revision, freshness) = (world.revision.0, live.freshness(&picture));
        // An output's setpoints are its gateways' word, and need no run.
        let unknown = prepared.why_unknown(id).filter(|_| !relation.has_setpoints());
        let unread = if relation.role == Role::Alarm { live.unread(program, &devices) } else { BTreeMap::new() };
        let mut key_ages = Vec::new();
        if lines.len() > 1 {
            let mut ages = ages(prepared, id, &live);
            ages.retain(|(row, _)| key.could_match(row));
            key_ages.extend(lines.iter().map(|line| {
                let key = Keys::parse(&world, relation, std::slice::from_ref(line)).unwrap_or_default();
                let oldest_ms = ages.iter().filter(|(row, _)| key.could_match(row)).map(|&(_, ms)| ms).max();
                KeyAge { key: line.iter().map(str::to_owned).collect(), oldest_ms }
            }));
        }
        Ok(Rows {
            not_current: None,
            revision,
            table,
            doubtful,
            unknown,
            bad_keys: key.bad,
            unread,
            freshness,
            key_ages,
        })
    }
}

impl Rows {
    /// Of a relation that another program declares otherwise. An id has a row if either gives it one, and a cell that neither gives is empty.
    fn join(&mut self, other: Rows, kind: Kind) {
        let own = std::mem::take(&mut self.table);
        // The id comes first under any name, and a reading's age or a setpoint's source last.
        let end = |table: &Table| table.columns.len() - usize::from(kind != Kind::Table);
        let values = [&own, &other.table].into_iter().flat_map(|it| &it.columns[1..end(it)]).unique();
        let columns = Vec::from_iter(own.columns[..1].iter().chain(values).chain(&own.columns[end(&own)..]).cloned());
        let mut rows = indexmap::IndexMap::new();
        for table in [&own, &other.table] {
            let places =
                Vec::from_iter(table.columns.iter().map(|name| columns.iter().position(|it| it == name).unwrap_or(0)));
            for row in &table.rows {
                let cells =
                    rows.entry(row[0].to_string()).or_insert_with(|| vec![Cell::Text(String::new()); columns.len()]);
                places.iter().zip(row).for_each(|(&place, cell)| cells[place] = cell.clone());
            }
        }
        let doubtful = std::mem::take(&mut self.doubtful).into_iter().chain(other.doubtful);
        let device = |row: &Vec<Option<Cell>>| row.iter().flatten().join("");
        self.doubtful =
            doubtful.filter(|row| !(kind.is_input() && rows.contains_key(&device(row)))).unique_by(device).collect();
        self.freshness.oldest_ms = self.freshness.oldest_ms.max(other.freshness.oldest_ms);
        for (own, other) in self.key_ages.iter_mut().zip(other.key_ages) {
            own.oldest_ms = own.oldest_ms.max(other.oldest_ms);
        }
        self.table = Table { name: own.name, columns, rows: rows.into_values().collect() };
    }
}
