//! Relations, sheets, readings and setpoints as the API's tables.

use itertools::Itertools;
use poletop_keeper::DroppedOutput;
use poletop_language::{Number, Program, Readings, Relation, RelationId, Sheet, Type, Value};
use poletop_plan::Command;
use poletop_protocol::report::Reading;
use rustc_hash::FxHashMap;

use crate::api::{self, Cell, CommandKind, Source, Table};
use crate::doubts::{Doubtful, cells};
use crate::readings::{Device, Live};
use crate::setpoints::Standing;
use crate::survey::Picture;
use crate::world::{Port, Prepared};

pub fn describe(name: String, program: &Program, relation: &Relation) -> api::Relation {
    let column = |column: &poletop_language::Column| {
        let ty = match column.ty {
            Type::Number => "number",
            Type::Text => "text",
            Type::Id(table) => &program.relations[table].name,
        };
        api::Column { name: column.name.clone(), ty: ty.to_owned() }
    };
    api::Relation {
        name,
        kind: relation.kind.noun().to_owned(),
        live: relation.live,
        columns: relation.columns.iter().map(column).collect(),
        key_len: relation.key_len,
    }
}

pub fn column_names(relation: &Relation, extra: Option<&str>) -> Vec<String> {
    relation.columns.iter().map(|column| column.name.clone()).chain(extra.map(str::to_owned)).collect()
}

pub fn sheet_table(name: &str, sheet: &Sheet) -> Table {
    let rows = (0..sheet.row_count()).map(|row| sheet.row(row).map(|cell| Cell::Text(cell.to_owned())).collect());
    Table { name: name.to_owned(), columns: sheet.header().map(str::to_owned).collect(), rows: rows.collect() }
}

/// With the rows that could depend on a fault, or on a reading that is `lacking`.
pub fn evaluated_table(
    prepared: &Prepared,
    id: RelationId,
    readings: &Readings,
    lacking: &[(RelationId, &str)],
) -> (Table, Doubtful) {
    let relation = &prepared.program().relations[id];
    let (rows, doubtful) = prepared.with_reference(|reference| {
        let run = reference.evaluate(readings);
        (run.rows(id), run.doubtful_rows(id, lacking))
    });
    let rows = rows.iter().map(|row| row.iter().map(Cell::from).collect()).collect();
    (
        Table { name: relation.name.clone(), columns: column_names(relation, None), rows },
        doubtful.iter().map(cells).collect(),
    )
}

/// A state has one more column, for the command that its gateway is carrying out.
pub fn readings_table(program: &Program, id: RelationId, picture: &Picture, devices: &[Device], live: &Live) -> Table {
    let input = &program.relations[id];
    let holders = devices.iter().filter(|device| input.is_state() && device.relation == id);
    let commands: FxHashMap<_, _> =
        holders.map(|device| (device.id, command_of(picture, &input.name, device))).collect();
    let row = |reading: &Reading| {
        let values = reading.values.iter().map(|&value| value.into()).chain([Cell::Number(reading.age_ms.into())]);
        let command = commands.get(&reading.device).cloned().map(Cell::Text);
        [Cell::Text(reading.device.to_string())].into_iter().chain(values).chain(command).collect()
    };
    let mut columns = column_names(input, Some("age_ms"));
    columns.extend(input.is_state().then(|| "command".to_owned()));
    Table { name: input.name.clone(), columns, rows: live.readings.get(&id).into_iter().flatten().map(row).collect() }
}

/// It is `lapsed` if no fresh answer reaches the gateway.
fn command_of(picture: &Picture, state: &str, device: &Device) -> String {
    let reported = picture.report(device.site, device.gateway).and_then(|told| told.report.output(state, device.id));
    reported.and_then(|it| it.obeyed.as_ref()).map_or("lapsed".to_owned(), |obeyed| command_text(&obeyed.command))
}

/// Such as `rate 0.001 0`.
pub fn command_text(command: &Command) -> String {
    let (kind, values) = split_command(command);
    values.iter().fold(kind.to_string(), |text, value| format!("{text} {}", Cell::from(*value)))
}

pub fn split_command(command: &Command) -> (CommandKind, &[Number]) {
    match command {
        Command::Failsafe => (CommandKind::Failsafe, &[]),
        Command::Hold => (CommandKind::Hold, &[]),
        Command::Set(value) | Command::Numbered(value, _) => (CommandKind::Set, std::slice::from_ref(value)),
        Command::Next(values) => (CommandKind::Next, values),
        Command::Rate(values) => (CommandKind::Rate, values),
    }
}

/// With those that no gateway speaks for, and those that may not have reached the equipment.
pub fn setpoints_table(program: &Program, id: RelationId, picture: &Picture, devices: &[Device]) -> (Table, Doubtful) {
    let output = &program.relations[id];
    let all = devices
        .iter()
        .filter(|it| it.relation == id)
        .map(|it| it.site)
        .chain(picture.world.sites_that_dropped(|port| *port.0 == output.name))
        .unique()
        .flat_map(|site| picture.setpoints(site));
    let in_force: FxHashMap<_, _> =
        all.filter(|(port, _)| *port.0 == output.name).map(|(port, it)| (&port.1, it)).collect();
    let wanted = devices.iter().filter(|it| it.relation == id).filter_map(|it| Some((it.id, *in_force.get(it.id)?)));
    let is_unsure = |it: &Standing| it.is_unconfirmed || matches!(it.source, Source::Presumed | Source::Unwritten);
    let unsure = wanted.clone().filter(|(_, standing)| is_unsure(standing));
    let doubtful = unsure.map(|(device, _)| vec![Some(Cell::Text(device.to_string()))]).collect();
    let rows = wanted.map(|(device, standing)| setpoint_row(device, standing, output.is_numbered())).collect();
    (Table { name: output.name.clone(), columns: column_names(output, Some("source")), rows }, doubtful)
}

/// Of the devices that are wanted, by id. A value is in doubt unless its gateway says that it was written, and is then left out
/// unless the caller `shows_doubts`.
pub fn dropped_table(
    picture: &Picture,
    output: &DroppedOutput,
    shows_doubts: bool,
    is_wanted: impl Fn(&str) -> bool,
) -> (Table, Doubtful) {
    let is_wanted = |(name, device): &Port| **name == output.name && is_wanted(device);
    let all = picture.world.sites_that_dropped(is_wanted).flat_map(|site| picture.dropped(site));
    let wanted = Vec::from_iter(all.filter(|(port, _)| is_wanted(port)));
    let unsure = wanted.iter().filter(|(_, standing)| !standing.is_reported || standing.value.is_none());
    let doubtful = unsure.map(|((_, device), _)| vec![Some(Cell::Text(device.to_string()))]).collect();
    let shown = |it: Standing| Standing { value: it.value.filter(|_| it.is_reported || shows_doubts), ..it };
    let is_numbered = output.columns.len() > 2;
    let rows = wanted.into_iter().map(|((_, device), it)| setpoint_row(device, shown(it), is_numbered)).collect();
    let columns = [&output.columns[..], &["source".to_owned()]].concat();
    (Table { name: output.name.clone(), columns, rows }, doubtful)
}

/// A value that is not known is an empty text.
fn setpoint_row(device: &str, Standing { value, number, source, .. }: Standing, is_numbered: bool) -> Vec<Cell> {
    let values = [value].into_iter().chain(is_numbered.then(|| number.map(Number::to_f64)));
    let values = values.map(|value| value.map_or(Cell::Text(String::new()), Cell::Number));
    [Cell::Text(device.to_owned())].into_iter().chain(values).chain([Cell::Text(source.to_string())]).collect()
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
