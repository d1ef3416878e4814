//! Gives the cells of a sheet their types.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{Row, Sheet};
use crate::diagnostic::words::{closest, listed};
use crate::{Column, Diagnostic, Diagnostics, Number, Program, Relation, RelationId, Type, Value};

/// A table's ids, each with its row. Every mention of an id shares the text that is here.
pub type Ids = FxHashMap<Arc<str>, usize>;

/// Where in the sheet each of the relation's columns is.
pub fn columns(relation: &Relation, sheet: &Sheet, errors: &mut Diagnostics) -> Option<Vec<usize>> {
    let found: Vec<_> = relation.columns.iter().map(|column| sheet.column(&column.name)).collect();
    for (column, _) in relation.columns.iter().zip(&found).filter(|(_, found)| found.is_none()) {
        errors.add(|| missing_column(relation, &column.name, sheet));
    }
    found.into_iter().collect()
}

fn missing_column(relation: &Relation, name: &str, sheet: &Sheet) -> Diagnostic {
    let error = Diagnostic::error(format!("`{}` needs a column called `{name}`", relation.name));
    let header = sheet.header_for(relation).into_iter();
    let spare = header.filter(|header| relation.columns.iter().all(|column| column.name != *header));
    if let Some(span) = closest(name, spare).and_then(|header| sheet.column(header)).map(|c| sheet.column_span(c)) {
        return error.at(sheet.source(), span, "").fix("is it this one?", span, name);
    }
    let names = listed(relation.columns.iter().map(|column| &column.name));
    error.at(sheet.source(), sheet.header_span(), "not in this header").help(format!("the first row must name {names}"))
}

pub fn ids(sheet: &Sheet, column: usize, table: &Relation, errors: &mut Diagnostics) -> Ids {
    let mut ids = Ids::with_capacity_and_hasher(sheet.row_count(), FxBuildHasher);
    for row in 0..sheet.row_count() {
        match ids.entry(sheet.cell(row, column).into()) {
            Entry::Vacant(entry) if entry.key().is_empty() => errors.add(|| {
                let error = Diagnostic::error(format!("this {} has no id", table.name));
                error.at(sheet.source(), sheet.cell_span(row, column), "").help("give it one, or remove the row")
            }),
            Entry::Vacant(entry) => _ = entry.insert(row),
            Entry::Occupied(first) => errors.add(|| duplicate(table, sheet, &[column], *first.get(), row)),
        }
    }
    ids
}

/// The typed rows, without those that are wrong.
pub fn rows(
    program: &Program,
    id: RelationId,
    sheet: &Sheet,
    columns: &[usize],
    ids: &[Option<Ids>],
    errors: &mut Diagnostics,
) -> Vec<Row> {
    let relation = &program.relations[id];
    let mut rows = Vec::with_capacity(sheet.row_count());
    check_points(relation, sheet, columns, errors);
    for row in 0..sheet.row_count() {
        let mut values = Vec::with_capacity(columns.len());
        for (column, &at) in relation.columns.iter().zip(columns) {
            let cell = sheet.cell(row, at);
            // A reading outside its range is no error. It only counts as missing.
            match value(cell, column.ty, ids).filter(|_| relation.kind.is_input() || is_in_range(column, cell)) {
                Some(value) => values.push(value),
                // The empty id has been reported by `ids`.
                None if cell.is_empty() && values.is_empty() && program.is_type(id) => {}
                None => errors.add(|| {
                    let known = table_ids(column.ty, ids).into_iter().flat_map(|ids| ids.keys().map(|id| &**id));
                    bad_value(program, column, cell, known).at(sheet.source(), sheet.cell_span(row, at), "")
                }),
            }
        }
        if values.len() == columns.len() {
            rows.push((row, values.into_boxed_slice()));
        }
    }
    if !program.is_type(id) {
        let mut keys = FxHashMap::with_capacity_and_hasher(rows.len(), FxBuildHasher);
        for (row, values) in &rows {
            if let Some(first) = keys.insert(&values[..relation.key_len], *row) {
                errors.add(|| duplicate(relation, sheet, &columns[..relation.key_len], first, *row));
            }
        }
    }
    rows.into_iter().map(|(_, values)| values).collect()
}

pub fn check_points(relation: &Relation, sheet: &Sheet, columns: &[usize], errors: &mut Diagnostics) {
    if sheet.has_semicolons() {
        let numbers = relation.columns.iter().zip(columns).filter(|(column, _)| column.ty == Type::Number);
        refuse_doubtful_points(sheet, numbers.map(|(_, &at)| at), errors);
    }
}

/// `1.500` may be fifteen hundred, unless another number shows that the point is the decimal sign.
pub fn refuse_doubtful_points(sheet: &Sheet, columns: impl Iterator<Item = usize>, errors: &mut Diagnostics) {
    let places = columns.flat_map(|column| (0..sheet.row_count()).map(move |row| (row, column)));
    let pointed = Vec::from_iter(places.filter(|&(row, column)| sheet.cell(row, column).contains('.')));
    let may_be_grouped = |&(row, column): &(usize, usize)| may_group_thousands(sheet.cell(row, column));
    if let Some(&(row, column)) = pointed.first().filter(|_| pointed.iter().all(may_be_grouped)) {
        errors.add(|| {
            Diagnostic::error(format!(
                "in a file with semicolons, the point in `{}` may group thousands",
                sheet.cell(row, column)
            ))
            .at(sheet.source(), sheet.cell_span(row, column), "")
            .help("if it is a decimal point, add a zero after the last digit; if not, take it out")
        });
    }
}

pub fn may_group_thousands(cell: &str) -> bool {
    let parts = cell.trim().trim_start_matches('-').split_once('.');
    parts.is_some_and(|(whole, rest)| (1..=3).contains(&whole.len()) && !whole.starts_with('0') && rest.len() == 3)
}

/// None for a table whose own file is at fault, so that its mentions are not blamed as well.
fn table_ids(ty: Type, ids: &[Option<Ids>]) -> Option<&Ids> {
    if let Type::Id(table) = ty { ids[table].as_ref() } else { None }
}

fn value(cell: &str, ty: Type, ids: &[Option<Ids>]) -> Option<Value> {
    match table_ids(ty, ids) {
        Some(ids) => ids.get_key_value(cell).map(|(id, _)| Value::Text(id.clone())),
        None if ty == Type::Number => number(cell).ok().map(Value::Number),
        None => Some(Value::Text(cell.into())),
    }
}

pub fn number(cell: &str) -> Result<Number, &'static str> {
    cell.trim_ascii().parse()
}

pub fn is_in_range(column: &Column, cell: &str) -> bool {
    column.range.is_none_or(|range| number(cell).is_ok_and(|number| range.contains(number)))
}

/// Why `cell` is not a number in its range, or not one of the `known` ids.
pub fn bad_value<'a>(
    program: &Program,
    column: &Column,
    cell: &str,
    known: impl Iterator<Item = &'a str>,
) -> Diagnostic {
    let name = &column.name;
    if let (Some(range), Ok(_)) = (column.range, number(cell)) {
        return Diagnostic::error(format!("`{name}` must be in the range {range}, and {} is not", cell.trim_ascii()))
            .help("correct the value, or widen the range in the program");
    }
    match column.ty {
        _ if cell.is_empty() => Diagnostic::error(format!("`{name}` is empty")).help("every row needs a value for it"),
        Type::Id(table) => {
            let table = &program.relations[table].name;
            Diagnostic::error(format!("there is no {table} called `{cell}`")).help(match closest(cell, known) {
                Some(id) => format!("did you mean `{id}`?"),
                None => format!("`{name}` must be an id from {table}.csv"),
            })
        }
        _ => Diagnostic::error(format!("`{name}` must be a number, not `{cell}`"))
            .help("write it like `-12.5`, with a decimal point and no unit or thousands separator; numbers are below 10^12 in size"),
    }
}

fn duplicate(relation: &Relation, sheet: &Sheet, key: &[usize], first: usize, again: usize) -> Diagnostic {
    let title = match key {
        [] => format!("`{}` has no key, so it can have only one row", relation.name),
        _ => format!(
            "two rows of `{}` have the key {}",
            relation.name,
            listed(key.iter().map(|c| sheet.cell(again, *c)))
        ),
    };
    Diagnostic::error(title)
        .at(sheet.source(), sheet.row_span(again), "again here")
        .at(sheet.source(), sheet.row_span(first), "first here")
        .help("remove one of them")
}
