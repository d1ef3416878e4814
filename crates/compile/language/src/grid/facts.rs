//! Putting and deleting the rows of facts. A sheet keeps its other columns and the order of its rows.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Grid, NamedRow, Sheet, cells};
use crate::diagnostic::words::{closest, listed, with_article};
use crate::{Column, Diagnostic, Diagnostics, Kind, Number, Program, Relation, RelationId, Type};

impl Grid {
    /// This grid with a row of a fact added, or replaced if its key is there.
    pub fn put(&self, program: &Program, fact: &str, row: &NamedRow) -> Result<Grid, Diagnostics> {
        let fact = find_fact(program, fact)?;
        self.check_row(program, fact, row, &fact.columns)?;
        let mut records = Records::of(fact, self)?;
        let index = records.position(fact, row).unwrap_or_else(|| {
            records.rows.push(vec![""; records.header.len()]);
            records.rows.len() - 1
        });
        for (cell, name) in records.rows[index].iter_mut().zip(&records.header) {
            *cell = row.get(*name).map_or(*cell, String::as_str);
        }
        self.with(fact, records)
    }

    /// Says why [`Grid::put`] would refuse the row, without the cost of making a grid.
    pub fn check_put(&self, program: &Program, fact: &str, row: &NamedRow) -> Result<(), Diagnostics> {
        let fact = find_fact(program, fact)?;
        self.check_row(program, fact, row, &fact.columns)
    }

    /// Refuses a fact's file in which a point may group thousands. That no longer shows once its rows are in another sheet.
    pub fn check_points(&self, fact: &Relation) -> Result<(), Diagnostics> {
        let mut errors = Diagnostics::default();
        if let Some(sheet) = self.sheets.get(&fact.name)
            && let Some(columns) = cells::columns(fact, sheet, &mut Diagnostics::default())
        {
            cells::check_points(fact, sheet, &columns, &mut errors);
        }
        errors.or_accept(())
    }

    /// Says why [`Grid::delete`] would refuse the key.
    pub fn check_delete(&self, program: &Program, fact: &str, row: &NamedRow) -> Result<(), Diagnostics> {
        let fact = find_fact(program, fact)?;
        self.check_row(program, fact, row, &fact.columns[..fact.key_len])
    }

    /// This grid with every row of a file put, in one pass. The file is checked as [`Grid::rows_to_put`] checks it.
    pub fn put_all(&self, program: &Program, fact: &str, file: &Sheet) -> Result<Grid, Diagnostics> {
        let rows = self.rows_to_put(program, fact, file)?;
        let fact = find_fact(program, fact)?;
        let mut records = Records::of(fact, self)?;
        let places = fact.columns.iter().filter_map(|it| records.header.iter().position(|name| *name == it.name));
        let places: Vec<usize> = places.collect();
        let old_keys = records.rows.iter().map(|cells| key(fact, places.iter().map(|&at| cells[at])));
        let old_rows: FxHashMap<_, usize> = old_keys.zip(0..).collect();
        for row in &rows {
            let cells = fact.columns.iter().map(|column| row[&column.name].as_str());
            let index = old_rows.get(&key(fact, cells.clone())).copied().unwrap_or_else(|| {
                records.rows.push(vec![""; records.header.len()]);
                records.rows.len() - 1
            });
            places.iter().zip(cells).for_each(|(&at, cell)| records.rows[index][at] = cell);
        }
        self.with(fact, records)
    }

    /// The rows of a file that an operator wants to put. It is read as the fact's own file in a grid would be: other
    /// columns must be known to change nothing, no two rows may share a key, and each error names its line.
    pub fn rows_to_put(&self, program: &Program, fact: &str, file: &Sheet) -> Result<Vec<NamedRow>, Diagnostics> {
        let fact = find_fact(program, fact)?;
        let mut errors = Diagnostics::default();
        let Some(columns) = cells::columns(fact, file, &mut errors) else { return Err(errors) };
        if file.row_count() == 0 {
            let error = Diagnostic::error(format!("{} has no rows to put", file.source().name));
            return Err(error.at(file.source(), file.header_span(), "nothing follows this header").into());
        }
        file.find_qualifiers(fact, Diagnostic::error, &mut errors);
        self.refuse_unknown_columns(program, fact, file, &mut errors);
        let ids_of = |table: RelationId| {
            let naming = fact.columns.iter().zip(&columns).filter(|(column, _)| column.ty == Type::Id(table));
            let mut ids = FxHashSet::from_iter(
                naming.flat_map(|(_, &at)| (0..file.row_count()).map(move |row| file.cell(row, at))),
            );
            let sheet = self.sheets.get(&program.relations[table].name).filter(|_| !ids.is_empty());
            let found = sheet.and_then(|sheet| Some(sheet.rows_among(sheet.column("id")?, ids.iter().copied()).len()));
            let is_named = !ids.is_empty();
            // Only an error needs all of a table's ids, to suggest the closest.
            if is_named && found != Some(ids.len()) {
                ids = self.ids(program, Type::Id(table)).collect();
            }
            is_named.then(|| ids.into_iter().map(Arc::from).zip(0..).collect())
        };
        let ids: Vec<_> = (0..program.relations.len()).map(ids_of).collect();
        let id = program.relation_named(&fact.name).expect("the fact was found by its name");
        cells::rows(program, id, file, &columns, &ids, &mut errors);
        let named = |row| {
            fact.columns.iter().zip(&columns).map(|(it, &at)| (it.name.clone(), file.cell(row, at).into())).collect()
        };
        errors.or_accept((0..file.row_count()).map(named).collect())
    }

    /// This grid without the row of a fact that has this key. If there is none nothing changes, so a retry is safe.
    pub fn delete(&self, program: &Program, fact: &str, row: &NamedRow) -> Result<Grid, Diagnostics> {
        let fact = find_fact(program, fact)?;
        self.check_row(program, fact, row, &fact.columns[..fact.key_len])?;
        let mut records = Records::of(fact, self)?;
        let Some(index) = records.position(fact, row) else { return Ok(self.clone()) };
        records.rows.remove(index);
        self.with(fact, records)
    }

    fn with(&self, fact: &Relation, records: Records) -> Result<Grid, Diagnostics> {
        let sheet =
            Sheet::from_records(format!("{}.csv", fact.name), [records.header].into_iter().chain(records.rows))?;
        let mut grid = self.clone();
        grid.sheets.insert(fact.name.clone(), Arc::new(sheet));
        Ok(grid)
    }

    /// Binding would find the same faults, but would blame a file that the operator never wrote.
    fn check_row(
        &self,
        program: &Program,
        fact: &Relation,
        row: &NamedRow,
        needed: &[Column],
    ) -> Result<(), Diagnostics> {
        let mut errors = Diagnostics::default();
        let names = || fact.columns.iter().map(|column| column.name.as_str());
        let in_sheet = |name| self.sheets.get(&fact.name).is_some_and(|sheet| sheet.header_for(fact).contains(&name));
        for name in row.keys().filter(|name| !names().any(|known| known == *name) && !in_sheet(name)) {
            let error = Diagnostic::error(format!("`{}` has no column called `{name}`", fact.name));
            errors.add(|| error.help(suggestion(name, names(), "its columns")));
        }
        for column in needed {
            match row.get(&column.name) {
                None => errors.add(|| {
                    Diagnostic::error(format!("`{}` is not given", column.name))
                        .help(format!("give {}", listed(needed.iter().map(|column| &column.name))))
                }),
                Some(cell) if self.holds(program, column.ty, cell) && cells::is_in_range(column, cell) => {}
                Some(cell) => errors.add(|| cells::bad_value(program, column, cell, self.ids(program, column.ty))),
            }
        }
        errors.or_accept(())
    }

    fn holds(&self, program: &Program, ty: Type, cell: &str) -> bool {
        match ty {
            Type::Number => cells::number(cell).is_ok(),
            Type::Text => true,
            Type::Id(table) => self.has_id(program, table, cell),
        }
    }

    pub(super) fn has_id(&self, program: &Program, table: RelationId, id: &str) -> bool {
        self.find(&program.relations[table].name, "id", id).is_some()
    }

    /// The file of this name, and its first row with this cell in this column.
    pub fn find(&self, table: &str, column: &str, cell: &str) -> Option<(&Sheet, usize)> {
        let sheet = self.sheets.get(table)?;
        Some((sheet, sheet.rows_with(sheet.column(column)?, cell).next()?))
    }

    pub(super) fn ids(&self, program: &Program, ty: Type) -> impl Iterator<Item = &str> {
        let sheet = if let Type::Id(table) = ty { self.sheets.get(&program.relations[table].name) } else { None };
        let column = sheet.and_then(|sheet| Some((sheet, sheet.column("id")?)));
        column.into_iter().flat_map(|(sheet, column)| (0..sheet.row_count()).map(move |row| sheet.cell(row, column)))
    }
}

/// The key of a row whose cells are in the fact's order. Numbers are the same however they are written.
fn key<'a>(fact: &Relation, row: impl Iterator<Item = &'a str>) -> Vec<Result<Number, &'a str>> {
    let part = |(column, cell): (&Column, &'a str)| {
        if column.ty == Type::Number { cells::number(cell).map_err(|_| cell) } else { Err(cell) }
    };
    fact.columns[..fact.key_len].iter().zip(row).map(part).collect()
}

fn find_fact<'p>(program: &'p Program, name: &str) -> Result<&'p Relation, Diagnostics> {
    let facts = program.relations.iter().filter(|relation| relation.kind == Kind::Fact);
    let title = match program.relation_named(name).map(|id| &program.relations[id]) {
        Some(fact) if fact.kind == Kind::Fact => return Ok(fact),
        Some(other) => format!("`{name}` is {}, and only facts can be changed", with_article(other.noun())),
        None => format!("the program has no fact called `{name}`"),
    };
    Err(Diagnostic::error(title).help(suggestion(name, facts.map(|fact| fact.name.as_str()), "its facts")).into())
}

fn suggestion<'a>(name: &str, known: impl Iterator<Item = &'a str> + Clone, what: &str) -> String {
    match closest(name, known.clone()) {
        Some(meant) => format!("did you mean `{meant}`?"),
        None => format!("{what}: {}", listed(known)),
    }
}

/// A fact's sheet, taken apart for editing.
struct Records<'a> {
    header: Vec<&'a str>,
    rows: Vec<Vec<&'a str>>,
}

impl<'a> Records<'a> {
    fn of(fact: &'a Relation, grid: &'a Grid) -> Result<Records<'a>, Diagnostics> {
        let mut records = Records { header: Vec::new(), rows: Vec::new() };
        let mut errors = Diagnostics::default();
        if let Some(sheet) = grid.sheets.get(&fact.name) {
            records.header = sheet.header_for(fact);
            records.rows.extend((0..sheet.row_count()).map(|row| sheet.row(row).collect()));
            if !records.rows.is_empty() {
                cells::columns(fact, sheet, &mut errors);
            }
        }
        for column in &fact.columns {
            if !records.header.contains(&column.name.as_str()) {
                records.header.push(&column.name);
            }
        }
        // A fact with no columns is a switch. CSV needs a column to hang its one row on.
        if records.header.is_empty() {
            records.header.push(&fact.name);
        }
        errors.or_accept(records)
    }

    /// The row with the same key. Numbers are the same however they are written.
    fn position(&self, fact: &Relation, row: &NamedRow) -> Option<usize> {
        let key = |column: &Column| {
            Some((self.header.iter().position(|name| *name == column.name)?, column.ty, row.get(&column.name)?))
        };
        let key = fact.columns[..fact.key_len].iter().map(key).collect::<Option<Vec<_>>>()?;
        self.rows.iter().position(|cells| {
            key.iter().all(|&(at, ty, wanted)| match ty {
                Type::Number => cells::number(cells[at]) == cells::number(wanted),
                _ => cells[at] == wanted,
            })
        })
    }
}
