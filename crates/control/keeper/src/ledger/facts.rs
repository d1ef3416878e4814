//! What operators have done to facts, laid over the grid model's own rows.
//!
//! The rows with one key lie in layers: the grid model's at the bottom, and the newest put on top and in force. At most one of
//! them is lasting, since a lasting put replaces the one before. Each timed row stays until it ends or is deleted by itself.
//!
//! A deploy may change which columns of a fact are its key. So each put and delete keeps the key that it was made with, and
//! covers the earlier puts that agree with it on those columns. A delete covers every grid model's rows in the same way. Of
//! the rows that are left, the newest of each key of the program in force counts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use poletop_language::{
    BUILT_IN, Declared, Diagnostic, Diagnostics, Grid, Kind, NamedRow, Number, Program, Relation, Sheet, Type,
};
use poletop_plan::Revision;
use serde::{Deserialize, Serialize};

use super::{Content, Facts};
use crate::change::spell;

/// A row that an operator has put or deleted.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fact {
    pub revision: Revision,
    pub relation: String,
    pub key: NamedRow,
    /// `None` for a delete.
    pub row: Option<NamedRow>,
    /// On the keepers' clock.
    pub ends: Option<Duration>,
    /// Empty if an earlier build saved it.
    pub operator: String,
}

impl Fact {
    pub fn is_timed(&self) -> bool {
        self.ends.is_some()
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

/// A row, with the put that it came from unless it is the grid model's.
pub struct Layer<'a> {
    pub row: NamedRow,
    pub put: Option<&'a Fact>,
}

/// A row in force, and those that it covers, the next to come back first.
pub struct Stack<'a> {
    pub top: Layer<'a>,
    pub covered: Vec<Layer<'a>>,
}

impl<'a> Stack<'a> {
    pub fn layers(&self) -> impl Iterator<Item = &Layer<'a>> {
        [&self.top].into_iter().chain(&self.covered)
    }
}

/// Some keys of one fact, by their columns, each with a value.
#[derive(Default)]
struct Keys<'a, T>(BTreeMap<Vec<&'a String>, BTreeMap<&'a NamedRow, T>>);

impl<'a, T: Copy> Keys<'a, T> {
    fn add(&mut self, key: &'a NamedRow, value: T) {
        self.0.entry(key.keys().collect()).or_default().insert(key, value);
    }

    /// The value of one that the row agrees with. `relation` is `None` while no program declares the fact.
    fn find(&self, relation: Option<&Relation>, row: &NamedRow) -> Option<T> {
        let cell = |&column: &&String| Some((column.clone(), spelt(relation, column, row.get(column)?)));
        let cells = |columns: &Vec<&String>| columns.iter().map(cell).collect::<Option<NamedRow>>();
        self.0.iter().find_map(|(columns, keys)| keys.get(&cells(columns)?).copied())
    }
}

impl Content {
    /// A delete is needed for as long as a grid model that is kept could have its row, which is if the fact's file has all its cells.
    pub(super) fn forget_old_deletes(&mut self) {
        let (models, mut by_fact) = (&self.models, BTreeMap::<String, Option<BTreeSet<String>>>::new());
        let cells_of = |fact: &str| {
            let sheets = Vec::from_iter(models.values().filter_map(|model| model.sheet(fact)));
            let rows = sheets.iter().flat_map(|sheet| (0..sheet.row_count()).map(|row| sheet.row(row)));
            (!sheets.is_empty()).then(|| rows.flatten().map(|cell| spelt(None, "", cell.trim())).collect())
        };
        self.facts.forget_old_deletes(|Fact { relation, key, .. }| {
            let cells = by_fact.entry(relation.clone()).or_insert_with(|| cells_of(relation));
            cells.as_ref().is_some_and(|cells| key.values().all(|cell| cells.contains(&spelt(None, "", cell.trim()))))
        });
    }
}

/// What a change to this fact is checked against. No program has a say in what a built-in fact takes.
pub fn open_for(content: &Content, fact: &str) -> Result<(Program, Grid), Diagnostics> {
    let in_force = content.open()?;
    let declared = |program| Some(Declared { program, relation: declared_facts(program).find(|it| it.name == fact)? });
    let is_built_in =
        declared(&BUILT_IN).is_some_and(|own| declared(&in_force.0).is_none_or(|it| it.disagreement(own).is_some()));
    Ok(if is_built_in { (BUILT_IN.clone(), Grid::default()) } else { in_force })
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

/// The rows that have been put into one fact and not deleted, the newest stack first. `relation` is `None` while no program
/// declares the fact.
pub fn puts<'a>(relation: Option<&Relation>, facts: &[&'a Arc<Fact>]) -> Vec<Stack<'a>> {
    let (mut deleted, mut later, mut tops) = (Keys::default(), Keys::default(), BTreeMap::new());
    let mut stacks: Vec<Stack> = Vec::new();
    for &fact in facts.iter().rev() {
        let Some(row) = fact.row.as_ref().filter(|row| deleted.find(relation, row).is_none()) else {
            deleted.add(&fact.key, ());
            continue;
        };
        let by_present_key = || Some(*tops.entry(key_of(relation?, row)).or_insert(stacks.len()));
        let place = later.find(relation, row).or_else(by_present_key).unwrap_or(stacks.len());
        let layer = Layer { row: row.clone(), put: Some(fact) };
        match stacks.get_mut(place) {
            Some(stack) => stack.covered.push(layer),
            None => stacks.push(Stack { top: layer, covered: Vec::new() }),
        }
        later.add(&fact.key, place);
    }
    stacks
}

/// All the rows of one fact. Those of the model that are in force come first, in their order, and then the others by key.
pub fn stacks<'a>(relation: &Relation, model: &Grid, facts: &'a Facts) -> Vec<Stack<'a>> {
    let own = model.sheets.get(&relation.name).map(|sheet| (&**sheet, Vec::from_iter(0..sheet.row_count())));
    stacks_over(relation, own, &facts.of(&relation.name))
}

/// The rows of one fact that have this key.
pub fn stack_of<'a>(relation: &Relation, model: &Grid, facts: &'a Facts, key: &NamedRow) -> Option<Stack<'a>> {
    let own = model.sheets.get(&relation.name).map(|sheet| {
        let mut texts = relation.columns.iter().filter(|column| column.ty != Type::Number);
        match texts.find_map(|column| sheet.column(&column.name).zip(key.get(&column.name))) {
            Some((column, cell)) => (&**sheet, sheet.rows_with(column, cell).collect()),
            None => (&**sheet, (0..sheet.row_count()).collect()),
        }
    });
    let near = stacks_over(relation, own, &facts.near(&relation.name, key));
    near.into_iter().find(|stack| key_of(relation, &stack.top.row) == *key)
}

/// As [`stacks`], for some rows of the grid model's file, and the facts that bear on them.
pub fn stacks_over<'a>(
    relation: &Relation,
    own: Option<(&Sheet, Vec<usize>)>,
    facts: &[&'a Arc<Fact>],
) -> Vec<Stack<'a>> {
    let puts = puts(Some(relation), facts).into_iter();
    let mut puts: BTreeMap<_, _> = puts.map(|stack| (key_of(relation, &stack.top.row), stack)).collect();
    let mut deleted = Keys::default();
    // A key of no columns agrees with every row, but was meant for the only one.
    let is_delete = |fact: &Fact| fact.row.is_none() && (relation.key_len == 0 || !fact.key.is_empty());
    for delete in facts.iter().filter(|fact| is_delete(fact)) {
        deleted.add(&delete.key, ());
    }
    let own = own.into_iter().flat_map(|(sheet, rows)| {
        let header = sheet.header_for(relation);
        let named =
            move |row| header.iter().map(|&name| name.to_owned()).zip(sheet.row(row).map(str::to_owned)).collect();
        rows.into_iter().map(named)
    });
    let mut stacks = Vec::new();
    for row in own.filter(|row| deleted.find(Some(relation), row).is_none()) {
        match puts.get_mut(&key_of(relation, &row)) {
            None => stacks.push(Stack { top: Layer { row, put: None }, covered: Vec::new() }),
            Some(stack) if stack.layers().all(|it| it.put.is_some_and(Fact::is_timed)) => {
                stack.covered.push(Layer { row, put: None });
            }
            Some(_replaced) => {}
        }
    }
    stacks.extend(puts.into_values());
    stacks
}

/// A fact that this program does not declare waits for one that does.
///
/// Each sheet is made in one pass. `Grid::put` for each row would make every put slower than the last.
pub fn apply(program: &Program, mut grid: Grid, facts: &Facts) -> Result<Grid, Diagnostics> {
    for relation in declared_facts(program).filter(|relation| facts.buckets_of(&relation.name).is_some()) {
        let sheet = Sheet::from_records(sheet_name(relation), records(relation, &stacks(relation, &grid, facts))?)?;
        grid.sheets.insert(relation.name.clone(), Arc::new(sheet));
    }
    Ok(grid)
}

pub fn sheet_name(relation: &Relation) -> String {
    format!("{}.csv, with the rows that operators have put", relation.name)
}

/// A header, and then the rows in force.
pub fn records<'a>(relation: &'a Relation, rows: &'a [Stack]) -> Result<Vec<Vec<&'a str>>, Diagnostic> {
    let mut records = vec![relation.columns.iter().map(|column| column.name.as_str()).collect::<Vec<_>>()];
    for Stack { top: Layer { row, .. }, .. } in rows {
        let cells = records[0].iter().map(|&column| cell(relation, row, column)).collect::<Result<_, _>>()?;
        records.push(cells);
    }
    // A fact with no columns is a switch, and CSV needs a column to hang its one row on.
    if relation.columns.is_empty() {
        records.iter_mut().for_each(|record| record.push(&relation.name));
    }
    Ok(records)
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
