//! The rows of any relation, and of all the devices at once.

use poletop_controller::inspect::Reading;
use poletop_device::InForce;
use poletop_keeper::Snapshot;
use poletop_language::{Kind, Number, Program, Readings, Relation, RelationId, Sheet, Type, Value};
use rustc_hash::FxHashMap;

use crate::api::{self, Cell, Devices, GridModel, Relations, Rows, Setpoint, Source, Table};
use crate::readings::{Device, Live};
use crate::survey::Picture;
use crate::world::Prepared;
use crate::{Error, Inspector};

impl Inspector {
    pub fn relations(&self, snapshot: &Snapshot) -> Result<Relations, Error> {
        let world = self.world(snapshot)?;
        let program = world.in_force.program();
        let relations = program.relations.iter().map(|relation| describe(program, relation)).collect();
        Ok(Relations { revision: world.revision.0, relations })
    }

    pub fn model(&self, snapshot: &Snapshot, only: Option<&str>) -> Result<GridModel, Error> {
        let world = self.world(snapshot)?;
        let names = || world.grid.sheets.keys().map(String::as_str);
        let table = |name: &str| match world.grid.sheets.get(name) {
            Some(sheet) => Ok(sheet_table(name, sheet)),
            None => Err(Error::unknown("file in the grid model called", name, names())),
        };
        let wanted: Vec<_> = only.map_or_else(|| names().collect(), |only| only.split(',').collect());
        let tables = itertools::Itertools::unique(wanted.into_iter()).map(table).collect::<Result<_, _>>()?;
        Ok(GridModel { revision: world.revision.0, tables })
    }

    /// `key` is one line of CSV.
    pub fn rows(&self, snapshot: &Snapshot, name: &str, key: Option<&str>) -> Result<Rows, Error> {
        let world = self.world(snapshot)?;
        let (prepared, program) = (&world.in_force, world.in_force.program());
        let names = program.relations.iter().map(|relation| relation.name.as_str());
        let id = program.relation_named(name).ok_or_else(|| Error::unknown("relation", name, names))?;
        let relation = &program.relations[id];
        let key = Key::parse(prepared, relation, key)?;

        let is_needed = |device: &Device| match relation.kind {
            Kind::View => relation.live && program.relations[device.relation].kind.is_input(),
            _ => device.relation == id && key.matches(&[Cell::Text(device.id.to_string())]),
        };
        let devices: Vec<_> = prepared.all_devices().filter(is_needed).collect();
        let picture = self.survey(&world, devices.iter().map(|device| device.site));
        let live = self.read(&picture, prepared, &devices);
        let mut table = match relation.kind {
            Kind::Input { .. } => readings_table(relation, live.0.get(&id)),
            Kind::Output { .. } => setpoints_table(program, id, &picture, &devices),
            _ => evaluated_table(prepared, id, &live.for_reference(prepared)),
        };
        table.rows.retain(|row| key.matches(row));
        Ok(Rows { revision: world.revision.0, table, freshness: live.freshness(&picture) })
    }

    /// `of` is `TABLE:ID`.
    pub fn devices(&self, snapshot: &Snapshot, of: Option<&str>) -> Result<Devices, Error> {
        let world = self.world(snapshot)?;
        let (prepared, program) = (&world.in_force, world.in_force.program());
        let mut devices: Vec<_> = prepared.all_devices().collect();
        if let Some(of) = of {
            let members = members(prepared, of)?;
            let is_member = |table, id| prepared.model().row_of(table, id).is_some_and(|row| members[table][row]);
            devices.retain(|it| program.relations[it.relation].device_table().is_some_and(|of| is_member(of, it.id)));
        }
        let picture = self.survey(&world, devices.iter().map(|device| device.site));
        let live: Live = self.read(&picture, prepared, &devices);
        let of_kind = |is: fn(Kind) -> bool| program.relations.iter().enumerate().filter(move |(_, it)| is(it.kind));
        Ok(Devices {
            revision: world.revision.0,
            readings: of_kind(Kind::is_input).map(|(id, input)| readings_table(input, live.0.get(&id))).collect(),
            setpoints: of_kind(Kind::is_output)
                .map(|(id, _)| setpoints_table(program, id, &picture, &devices))
                .collect(),
            freshness: live.freshness(&picture),
        })
    }
}

/// The first cells of the rows that are wanted. `None` matches anything.
struct Key(Vec<Option<Cell>>);

impl Key {
    fn parse(prepared: &Prepared, relation: &Relation, line: Option<&str>) -> Result<Key, Error> {
        let Some(line) = line.filter(|line| !line.is_empty()) else { return Ok(Key(Vec::new())) };
        let mut reader = csv::ReaderBuilder::new().has_headers(false).from_reader(line.as_bytes());
        let cells = reader.records().next().and_then(Result::ok).unwrap_or_default();
        if cells.len() > relation.columns.len() {
            let columns = column_names(relation, None).join(", ");
            return Err(Error::Refused(format!("the key is longer than a row of {}({columns})", relation.name)));
        }
        let cell = |(text, column): (&str, &poletop_language::Column)| match column.ty {
            _ if text == "_" => Ok(None),
            Type::Number => match text.parse::<Number>() {
                Ok(number) => Ok(Some(number.into())),
                Err(why) => Err(Error::Refused(format!("`{text}` cannot be a `{}`: {why}", column.name))),
            },
            Type::Id(table) => row_of(prepared, table, text).map(|_| Some(Cell::Text(text.to_owned()))),
            Type::Text => Ok(Some(Cell::Text(text.to_owned()))),
        };
        cells.iter().zip(&relation.columns).map(cell).collect::<Result<_, _>>().map(Key)
    }

    fn matches(&self, row: &[Cell]) -> bool {
        self.0.iter().zip(row).all(|(wanted, cell)| wanted.as_ref().is_none_or(|wanted| wanted == cell))
    }
}

fn row_of(prepared: &Prepared, table: RelationId, id: &str) -> Result<usize, Error> {
    let ids = prepared.model().rows[table].iter().filter_map(|row| Some(&**row[0].as_text()?));
    prepared.model().row_of(table, id).ok_or_else(|| Error::unknown(&prepared.program().relations[table].name, id, ids))
}

/// By table and row: whether it is the row `TABLE:ID`, or names that through any chain of columns.
fn members(prepared: &Prepared, of: &str) -> Result<Vec<Vec<bool>>, Error> {
    let (program, model) = (prepared.program(), prepared.model());
    let (name, id) = of.split_once(':').ok_or(Error::Refused("write `of` as TABLE:ID, like feeder:f1".to_owned()))?;
    let types = || (0..program.relations.len()).filter(|&table| program.is_type(table));
    let table = types().find(|&table| program.relations[table].name == name);
    let table = table.ok_or_else(|| Error::unknown("table", name, types().map(|it| &*program.relations[it].name)))?;
    let mut reached = vec![(table, row_of(prepared, table, id)?)];

    let mut named_by: FxHashMap<_, Vec<_>> = FxHashMap::default();
    for table in types() {
        for (number, row) in model.rows[table].iter().enumerate() {
            for (column, value) in program.relations[table].columns.iter().zip(row).skip(1) {
                if let (Type::Id(other), Some(id)) = (column.ty, value.as_text())
                    && let Some(named) = model.row_of(other, id)
                {
                    named_by.entry((other, named)).or_default().push((table, number));
                }
            }
        }
    }
    let mut members: Vec<_> = model.rows.iter().map(|rows| vec![false; rows.len()]).collect();
    while let Some((table, row)) = reached.pop() {
        members[table][row] = true;
        reached.extend(named_by.remove(&(table, row)).unwrap_or_default());
    }
    Ok(members)
}

fn describe(program: &Program, relation: &Relation) -> api::Relation {
    let column = |column: &poletop_language::Column| {
        let ty = match column.ty {
            Type::Number => "number",
            Type::Text => "text",
            Type::Id(table) => &program.relations[table].name,
        };
        api::Column { name: column.name.clone(), ty: ty.to_owned() }
    };
    api::Relation {
        name: relation.name.clone(),
        kind: relation.kind.noun().to_owned(),
        live: relation.live,
        columns: relation.columns.iter().map(column).collect(),
        key_len: relation.key_len,
    }
}

fn column_names(relation: &Relation, extra: Option<&str>) -> Vec<String> {
    relation.columns.iter().map(|column| column.name.clone()).chain(extra.map(str::to_owned)).collect()
}

fn sheet_table(name: &str, sheet: &Sheet) -> Table {
    let rows = (0..sheet.row_count()).map(|row| sheet.row(row).map(|cell| Cell::Text(cell.to_owned())).collect());
    Table { name: name.to_owned(), columns: sheet.header().map(str::to_owned).collect(), rows: rows.collect() }
}

fn evaluated_table(prepared: &Prepared, id: RelationId, readings: &Readings) -> Table {
    let relation = &prepared.program().relations[id];
    let rows = prepared.with_reference(|reference| reference.evaluate(readings).rows(id));
    let rows = rows.iter().map(|row| row.iter().map(Cell::from).collect()).collect();
    Table { name: relation.name.clone(), columns: column_names(relation, None), rows }
}

fn readings_table(input: &Relation, readings: Option<&Vec<Reading>>) -> Table {
    let row = |reading: &Reading| {
        let values = reading.values.iter().map(|&value| value.into()).chain([Cell::Number(reading.age_ms.into())]);
        [Cell::Text(reading.device.to_string())].into_iter().chain(values).collect()
    };
    let rows = readings.into_iter().flatten().map(row).collect();
    Table { name: input.name.clone(), columns: column_names(input, Some("age_ms")), rows }
}

fn setpoints_table(program: &Program, id: RelationId, picture: &Picture, devices: &[Device]) -> Table {
    let (output, mut in_force) = (&program.relations[id], FxHashMap::default());
    for (site, holder) in picture.sites.iter().filter_map(|&site| Some((site, picture.holder(site)?))) {
        let setpoints =
            holder.held.setpoints.iter().filter(|it| *it.output == output.name).flat_map(|it| &it.setpoints);
        in_force.extend(setpoints.map(|(device, setpoint)| ((site, device), *setpoint)));
    }
    let row = |device: &Device| {
        let Setpoint { value, source, .. } = (*in_force.get(&(device.site, device.id))?).into();
        Some(vec![Cell::Text(device.id.to_string()), Cell::Number(value), Cell::Text(source.to_string())])
    };
    let rows = devices.iter().filter(|device| device.relation == id).filter_map(row).collect();
    Table { name: output.name.clone(), columns: column_names(output, Some("source")), rows }
}

impl From<InForce> for Setpoint {
    fn from(InForce { setpoint, lapsed }: InForce) -> Setpoint {
        let (value, source) = match setpoint.source {
            _ if lapsed => (setpoint.failsafe, Source::Lapsed),
            poletop_device::Source::Rule => (setpoint.value, Source::Rule),
            poletop_device::Source::Failsafe => (setpoint.value, Source::Failsafe),
        };
        Setpoint { value: value.to_f64(), source, version: setpoint.version, revision: setpoint.revision.0 }
    }
}

impl From<Number> for Cell {
    fn from(number: Number) -> Cell {
        Cell::Number(number.to_f64())
    }
}

impl From<&Value> for Cell {
    fn from(value: &Value) -> Cell {
        match value {
            Value::Number(number) => Cell::from(*number),
            Value::Text(text) => Cell::Text(text.to_string()),
        }
    }
}
