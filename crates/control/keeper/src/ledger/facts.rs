//! What operators have done to facts, laid over the grid model's own rows.
//!
//! A deploy may change which columns of a fact are its key. So each put and delete keeps the key that it was made with, and
//! covers the earlier puts that agree with it on those columns. A delete covers every grid model's rows in the same way. Of
//! the rows that are left, the newest of each key of the program in force counts.

use std::collections::{BTreeMap, BTreeSet};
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
    /// `None` for a delete.
    pub row: Option<NamedRow>,
    /// On the keepers' clock.
    pub ends: Option<Duration>,
}

impl Fact {
    pub fn is(&self, relation: &str, key: &NamedRow) -> bool {
        self.relation == relation && self.key == *key
    }

    /// Whether the cells that an operator has typed give its key, when no program says which of them are numbers.
    pub fn is_named_by(&self, typed: &NamedRow) -> bool {
        self.key
            .iter()
            .all(|(column, cell)| typed.get(column).is_some_and(|it| it == cell || spelt(None, column, it) == *cell))
    }

    /// Whether it is a row that agrees with one of these keys, which all have the same columns.
    pub fn has_one_of(&self, keys: &BTreeSet<&NamedRow>) -> bool {
        let (Some(row), Some(sample)) = (&self.row, keys.first()) else { return false };
        // Beyond its own key a cell is as it was typed. The other key has it so too, unless it is a number.
        let cell = |(column, other): (&String, &String)| {
            let is_a_number = other.parse::<Number>().is_ok_and(|number| number.to_string() == *other);
            let typed =
                || row.get(column).map(|text| if is_a_number { spelt(None, column, text) } else { text.clone() });
            Some((column.clone(), self.key.get(column).cloned().or_else(typed)?))
        };
        sample.iter().map(cell).collect::<Option<NamedRow>>().is_some_and(|cells| keys.contains(&cells))
    }
}

/// Some keys of one fact, by their columns.
#[derive(Default)]
struct Keys<'a>(BTreeMap<Vec<&'a String>, BTreeSet<&'a NamedRow>>);

impl<'a> Keys<'a> {
    fn add(&mut self, key: &'a NamedRow) {
        self.0.entry(key.keys().collect()).or_default().insert(key);
    }

    /// Whether the row agrees with any of them. `relation` is `None` while no program declares the fact.
    fn cover(&self, relation: Option<&Relation>, row: &NamedRow) -> bool {
        let cell = |&column: &&String| Some((column.clone(), spelt(relation, column, row.get(column)?)));
        let cells = |columns: &Vec<&String>| columns.iter().map(cell).collect::<Option<NamedRow>>();
        self.0.iter().any(|(columns, keys)| cells(columns).is_some_and(|cells| keys.contains(&cells)))
    }
}

pub fn declared_facts(program: &Program) -> impl Iterator<Item = &Relation> {
    program.relations.iter().filter(|relation| relation.kind == Kind::Fact)
}

/// The key columns of a row, with each number spelt one way.
pub fn key_of(relation: &Relation, row: &NamedRow) -> NamedRow {
    let cell = |name: &String| Some((name.clone(), spelt(Some(relation), name, row.get(name)?)));
    relation.columns[..relation.key_len].iter().filter_map(|column| cell(&column.name)).collect()
}

/// Where the column's type is not known, what looks like a number is one.
pub fn spelt(relation: Option<&Relation>, column: &str, text: &str) -> String {
    let declared = relation.and_then(|relation| relation.columns.iter().find(|it| it.name == column));
    let number = text.trim().parse::<Number>().ok().filter(|_| declared.is_none_or(|it| it.ty == Type::Number));
    number.map_or_else(|| text.to_owned(), |number| number.to_string())
}

/// The rows put into one fact that no later put or delete covers, oldest first.
pub fn standing<'a>(name: &str, relation: Option<&Relation>, facts: &'a [Arc<Fact>]) -> Vec<(&'a NamedRow, &'a Fact)> {
    let (mut later, mut rows) = (Keys::default(), Vec::new());
    for fact in facts.iter().rev().filter(|fact| fact.relation == name) {
        rows.extend(fact.row.as_ref().filter(|row| !later.cover(relation, row)).map(|row| (row, &**fact)));
        later.add(&fact.key);
    }
    rows.reverse();
    rows
}

/// The rows of one fact, each with the put that it came from: the model's first, in their order.
pub fn rows_of<'a>(relation: &Relation, model: &Grid, facts: &'a [Arc<Fact>]) -> Vec<(NamedRow, Option<&'a Fact>)> {
    let puts = standing(&relation.name, Some(relation), facts).into_iter();
    let latest: BTreeMap<_, _> = puts.map(|(row, fact)| (key_of(relation, row), (row.clone(), Some(fact)))).collect();
    let mut deleted = Keys::default();
    // A key of no columns agrees with every row, but was meant for the only one.
    let is_delete = |fact: &Fact| fact.row.is_none() && (relation.key_len == 0 || !fact.key.is_empty());
    facts.iter().filter(|fact| fact.relation == relation.name && is_delete(fact)).for_each(|it| deleted.add(&it.key));
    let own = model.sheets.get(&relation.name).into_iter().flat_map(|sheet| {
        let header = sheet.header_for(relation);
        let named =
            move |row| header.iter().map(|&name| name.to_owned()).zip(sheet.row(row).map(str::to_owned)).collect();
        (0..sheet.row_count()).map(named)
    });
    let stays = |row: &NamedRow| !latest.contains_key(&key_of(relation, row)) && !deleted.cover(Some(relation), row);
    let uncovered: Vec<_> = own.filter(stays).map(|row| (row, None)).collect();
    uncovered.into_iter().chain(latest.into_values()).collect()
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
