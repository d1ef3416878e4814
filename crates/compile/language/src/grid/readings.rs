//! A moment's readings, from CSV files.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{Grid, Model, Row, Sheet, cells};
use crate::{Diagnostic, Diagnostics, Number, Program, Relation, Role, Value};

/// An optional column of a file of readings, in seconds.
const AGE: &str = "age_s";

/// One reading, or none, from each device.
#[derive(Clone, Debug, Default)]
pub struct Readings {
    /// By input name and then device id: the value columns, in the program's order.
    pub inputs: BTreeMap<String, BTreeMap<Arc<str>, Vec<Number>>>,
}

impl Readings {
    /// From `NAME.csv` for each input. An input with no file has no entry. A reading that is too old for it is left out.
    pub fn bind(program: &Program, model: &Model, files: &Grid) -> Result<Readings, Diagnostics> {
        let (mut readings, mut errors) = (Readings::default(), Diagnostics::default());
        for (id, input) in program.relations.iter().enumerate().filter(|(_, relation)| relation.kind.is_input()) {
            let Some(sheet) = files.sheets.get(&input.name) else { continue };
            let Some(columns) = cells::columns(input, sheet, &mut errors) else { continue };
            let rows = cells::rows(program, id, sheet, &columns, &model.ids, &mut errors);
            let mut heard = BTreeMap::from_iter(rows.iter().filter_map(reading));
            for row in too_old(program, input, sheet, &mut errors) {
                heard.remove(sheet.cell(row, columns[0]));
            }
            readings.inputs.insert(input.name.clone(), heard);
        }
        errors.or_accept(readings)
    }
}

/// The rows whose [`AGE`] has reached the input's `fresh`, unless that is a column of its own.
fn too_old(program: &Program, input: &Relation, sheet: &Sheet, errors: &mut Diagnostics) -> Vec<usize> {
    let is_measured = input.role == Role::Plain && input.columns.iter().all(|column| column.name != AGE);
    let Some(column) = sheet.column(AGE).filter(|_| is_measured) else { return Vec::new() };
    let fresh_s = input.fresh.unwrap_or(program.timing.promised_age()).as_secs_f64();
    let is_too_old = |&row: &usize| match sheet.cell(row, column).parse::<f64>() {
        Ok(age_s) if age_s >= 0.0 => age_s >= fresh_s,
        _ if sheet.cell(row, column).is_empty() => false,
        _ => {
            let error = Diagnostic::error(format!("`{}` is no value for `{AGE}`", sheet.cell(row, column)));
            errors.push(error.at(
                sheet.source(),
                sheet.cell_span(row, column),
                "give the reading's age in seconds, or leave it empty",
            ));
            false
        }
    };
    (0..sheet.row_count()).filter(is_too_old).collect()
}

fn reading(row: &Row) -> Option<(Arc<str>, Vec<Number>)> {
    Some((row[0].as_text()?.clone(), row[1..].iter().filter_map(Value::as_number).collect()))
}
