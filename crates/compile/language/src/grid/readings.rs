//! A moment's readings, from CSV files.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{Grid, Model, Row, cells};
use crate::{Diagnostics, Number, Program, Value};

/// One reading, or none, from each device.
#[derive(Clone, Debug, Default)]
pub struct Readings {
    /// By input name and then device id: the value columns, in the program's order.
    pub inputs: BTreeMap<String, BTreeMap<Arc<str>, Vec<Number>>>,
}

impl Readings {
    /// From `NAME.csv` for each input. An input with no file has no entry.
    pub fn bind(program: &Program, model: &Model, files: &Grid) -> Result<Readings, Diagnostics> {
        let (mut readings, mut errors) = (Readings::default(), Diagnostics::default());
        for (id, input) in program.relations.iter().enumerate().filter(|(_, relation)| relation.kind.is_input()) {
            let Some(sheet) = files.sheets.get(&input.name) else { continue };
            let Some(columns) = cells::columns(input, sheet, &mut errors) else { continue };
            let rows = cells::rows(program, id, sheet, &columns, &model.ids, &mut errors);
            readings.inputs.insert(input.name.clone(), rows.iter().filter_map(reading).collect());
        }
        errors.or_accept(readings)
    }
}

fn reading(row: &Row) -> Option<(Arc<str>, Vec<Number>)> {
    Some((row[0].as_text()?.clone(), row[1..].iter().filter_map(Value::as_number).collect()))
}
