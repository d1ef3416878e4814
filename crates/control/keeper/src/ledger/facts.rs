//! What operators have done to facts, laid over the grid model's own rows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use poletop_language::{Diagnostic, Diagnostics, Grid, Kind, NamedRow, Number, Program, Relation, Sheet, Type};
use poletop_plan::Revision;
use serde::{Deserialize, Serialize};

use crate::change::spell;

/// A row that an operator has put or deleted.
#[derive(Serialize, Deserialize)]
pub struct Fact {
    pub revision: Revision,
    pub relation: String,
    pub key: NamedRow,
    /// `None` hides the grid model's own row.
    pub row: Option<NamedRow>,
    /// On the keepers' clock.
    pub ends: Option<Duration>,
}

impl Fact {
    pub fn is(&self, relation: &str, key: &NamedRow) -> bool {
        self.relation == relation && self.key == *key
    }
}

pub fn declared_facts(program: &Program) -> impl Iterator<Item = &Relation> {
    program.relations.iter().filter(|relation| relation.kind == Kind::Fact)
}

/// The key columns of a row, with each number spelt one way.
pub fn key_of(relation: &Relation, row: &NamedRow) -> NamedRow {
    let cells = relation.columns[..relation.key_len].iter().filter_map(|column| {
        let text = row.get(&column.name)?;
        let number = text.trim().parse::<Number>().ok().filter(|_| column.ty == Type::Number);
        Some((column.name.clone(), number.map_or(text.clone(), |number| number.to_string())))
    });
    cells.collect()
}

/// The rows of one fact, each with the put that it came from: the model's first, in their order.
pub fn rows_of<'a>(relation: &Relation, model: &Grid, facts: &'a [Arc<Fact>]) -> Vec<(NamedRow, Option<&'a Fact>)> {
    // The key is worked out again, since this program's may not be that of the program at the time.
    let keyed = |fact: &'a Arc<Fact>| (key_of(relation, fact.row.as_ref().unwrap_or(&fact.key)), &**fact);
    let latest: BTreeMap<_, _> = facts.iter().filter(|fact| fact.relation == relation.name).map(keyed).collect();
    let own = model.sheets.get(&relation.name).into_iter().flat_map(|sheet| {
        let named = |row| sheet.header().map(str::to_owned).zip(sheet.row(row).map(str::to_owned)).collect();
        (0..sheet.row_count()).map(named)
    });
    let uncovered = own.filter(|row| !latest.contains_key(&key_of(relation, row))).map(|row| (row, None));
    uncovered.chain(latest.values().filter_map(|&fact| Some((fact.row.clone()?, Some(fact))))).collect()
}

/// A fact that this program does not declare waits for one that does.
///
/// Each sheet is made in one pass. `Grid::put` for each row would make every put slower than the last.
pub fn apply(program: &Program, mut grid: Grid, facts: &[Arc<Fact>]) -> Result<Grid, Diagnostics> {
    for relation in declared_facts(program).filter(|relation| facts.iter().any(|fact| fact.relation == relation.name)) {
        let rows = rows_of(relation, &grid, facts);
        let mut records = vec![relation.columns.iter().map(|column| column.name.as_str()).collect::<Vec<_>>()];
        for (row, _) in &rows {
            let cells = records[0].iter().map(|&column| cell(relation, row, column)).collect::<Result<_, _>>()?;
            records.push(cells);
        }
        // A fact with no columns is a switch, and CSV needs a column to hang its one row on.
        if relation.columns.is_empty() {
            records.iter_mut().for_each(|record| record.push(&relation.name));
        }
        let sheet =
            Sheet::from_records(format!("{}.csv, with the rows that operators have put", relation.name), records)?;
        grid.sheets.insert(relation.name.clone(), Arc::new(sheet));
    }
    Ok(grid)
}

fn cell<'a>(relation: &Relation, row: &'a NamedRow, column: &str) -> Result<&'a str, Diagnostic> {
    row.get(column).map(String::as_str).ok_or_else(|| {
        Diagnostic::error(format!(
            "the row `{}` has no `{column}`, which this program needs",
            spell(&relation.name, row)
        ))
        .help("delete the row, deploy, and put it again")
    })
}
