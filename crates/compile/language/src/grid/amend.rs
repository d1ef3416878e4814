//! Adding, changing and removing a few rows of a file, and leaving every other byte of it as it is.

use rustc_hash::FxHashMap;

use super::{Sheet, Splice, cells};
use crate::diagnostic::words::{closest, listed};
use crate::{Diagnostic, Diagnostics, Number, Relation, Type};

/// Numbers are the same however they are written.
type Key<'a> = Vec<Result<Number, &'a str>>;

/// Some rows that an operator gives, beside the file that they are for.
struct Given<'a> {
    table: &'a str,
    file: &'a Sheet,
    rows: &'a Sheet,
    /// For each of the file's columns, where it is among the given ones.
    places: Vec<Option<usize>>,
    /// The file's columns that tell its rows apart, and whether each is of numbers.
    key: Vec<(usize, bool)>,
}

impl Sheet {
    /// The columns that tell its rows apart, and whether each is of numbers. If the program has no relation for this file,
    /// that is `id`, or else the first column.
    pub fn key_columns(&self, relation: Option<&Relation>) -> Vec<(usize, bool)> {
        match relation {
            Some(it) => self.declared_columns(relation).into_iter().take(it.key_len).collect(),
            None => vec![(self.column("id").unwrap_or(0), false)],
        }
    }

    fn declared_columns(&self, relation: Option<&Relation>) -> Vec<(usize, bool)> {
        let declared = relation.into_iter().flat_map(|relation| &relation.columns);
        declared.filter_map(|it| Some((self.column(&it.name)?, it.ty == Type::Number))).collect()
    }

    /// What removes the rows that have the keys of `remove`, and then puts the rows of `put`. A row that is there already
    /// keeps the cells that are not given.
    pub fn amendment(
        &self,
        table: &str,
        relation: Option<&Relation>,
        put: Option<&Sheet>,
        remove: Option<&Sheet>,
    ) -> Result<Vec<Splice>, Diagnostics> {
        let (mut lines, mut added, mut errors) = (FxHashMap::default(), Vec::new(), Diagnostics::default());
        if let Some(rows) = remove {
            let given = Given::new(table, self, relation, rows)?;
            for (row, found) in given.find(&mut errors).into_iter().enumerate() {
                match found {
                    Some(old) => drop(lines.insert(old, String::new())),
                    None => errors.add(|| given.error(row, "has no row")),
                }
            }
        }
        if let Some(rows) = put {
            let given = Given::new(table, self, relation, rows)?;
            for (row, found) in given.find(&mut errors).into_iter().enumerate() {
                let kept = found.filter(|old| !lines.contains_key(old));
                let cell = |(column, place): (usize, &Option<usize>)| match place {
                    Some(place) => rows.cell(row, *place),
                    None => kept.map_or("", |old| self.cell(old, column)),
                };
                let record = Vec::from_iter(given.places.iter().enumerate().map(cell));
                match found {
                    Some(old) => drop(lines.insert(old, Sheet::lines(self.separator, [record]))),
                    None => added.push(record),
                }
            }
        }
        let mut splices = Vec::from_iter(lines.into_iter().map(|(row, line)| (self.bytes_of(row), line)));
        splices.sort_by_key(|(replaced, _)| replaced.start);
        if !added.is_empty() {
            let (end, is_ended) = self.end();
            let keeps_last_line = splices.last().is_none_or(|(replaced, _)| replaced.end < end);
            let gap = if keeps_last_line && !is_ended { "\n" } else { "" };
            splices.push((end..end, gap.to_owned() + &Sheet::lines(self.separator, added)));
        }
        errors.or_accept(splices)
    }
}

impl<'a> Given<'a> {
    fn new(table: &'a str, file: &'a Sheet, relation: Option<&Relation>, rows: &'a Sheet) -> Result<Self, Diagnostics> {
        let (mut places, mut errors) = (vec![None; file.header().count()], Diagnostics::default());
        for (place, name) in rows.header().enumerate().filter(|(_, name)| !name.is_empty()) {
            match file.column(name).filter(|&column| places[column].is_none()) {
                Some(column) => places[column] = Some(place),
                None => errors.add(|| {
                    let (span, all) = (rows.column_span(place), listed(file.header()));
                    let help = format!("it has {all}. To add a column, deploy the whole grid");
                    Diagnostic::error(format!("{table}.csv has no column called `{name}`"))
                        .at(rows.source(), span, "")
                        .suggest_or(span, closest(name, file.header()), help)
                }),
            }
        }
        let (declared, key) = (file.declared_columns(relation), file.key_columns(relation));
        for name in key.iter().filter(|it| places[it.0].is_none()).filter_map(|it| file.header().nth(it.0)) {
            let error = Diagnostic::error(format!("`{name}` is not given")).at(rows.source(), rows.header_span(), "");
            errors.push(error.help(format!("it says which row of {table}.csv is meant")));
        }
        if rows.row_count() == 0 {
            let error = Diagnostic::error(format!("no rows are given for {table}.csv"));
            errors.push(error.at(rows.source(), rows.header_span(), "nothing follows this header"));
        }
        if rows.has_semicolons() {
            let numbers = declared.iter().filter(|(_, is_number)| *is_number);
            cells::refuse_doubtful_points(rows, numbers.filter_map(|&(column, _)| places[column]), &mut errors);
        }
        errors.or_accept(Given { table, file, rows, places, key })
    }

    /// In one of the key's columns, as the file numbers them.
    fn cell(&self, row: usize, column: usize) -> &'a str {
        self.rows.cell(row, self.places[column].expect("the whole key is given"))
    }

    fn key(&self, cell: impl Fn(usize) -> &'a str) -> Key<'a> {
        let part = |&(column, is_number): &(usize, bool)| {
            cells::number(cell(column)).ok().filter(|_| is_number).ok_or(cell(column))
        };
        self.key.iter().map(part).collect()
    }

    /// For each given row, the file's row with its key.
    fn find(&self, errors: &mut Diagnostics) -> Vec<Option<usize>> {
        let (given, mut by_key) = (0..self.rows.row_count(), FxHashMap::default());
        for row in given.clone() {
            if by_key.insert(self.key(|column| self.cell(row, column)), row).is_some() {
                errors.add(|| self.error(row, "is given two rows"));
            }
        }
        let candidates = match self.key.iter().find(|(_, is_number)| !is_number) {
            Some(&(column, _)) => self.file.rows_among(column, given.clone().map(|row| self.cell(row, column))),
            None => (0..self.file.row_count()).collect(),
        };
        let mut found = vec![None; given.len()];
        for old in candidates {
            if let Some(&row) = by_key.get(&self.key(|column| self.file.cell(old, column)))
                && found[row].replace(old).is_some()
            {
                errors.add(|| self.error(row, "has several rows").help("deploy the whole grid to change one of them"));
            }
        }
        found
    }

    fn error(&self, row: usize, what: &str) -> Diagnostic {
        let key = listed(self.key.iter().map(|&(column, _)| self.cell(row, column)));
        let error = Diagnostic::error(format!("{}.csv {what} with the key {key}", self.table));
        error.at(self.rows.source(), self.rows.row_span(row), "")
    }
}
