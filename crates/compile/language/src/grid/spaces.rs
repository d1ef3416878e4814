//! Spaces around a cell, as in `pv1, off`. They are taken off what is put. A grid's files stay as they are, and get a warning.

use super::{Grid, NamedRow, Sheet};
use crate::{Diagnostic, Diagnostics, Kind, Program, Relation, Type};

pub fn is_padded(cell: &str) -> bool {
    cell.trim().len() < cell.len()
}

impl Grid {
    /// A row that is to be put, without them.
    pub fn trim_row(&self, program: &Program, fact: &str, mut row: NamedRow) -> NamedRow {
        for (column, cell) in &mut row {
            *cell = self.trim(program, fact, column, cell).to_owned();
        }
        row
    }

    /// The same for a file of rows.
    pub fn trim_file(&self, program: &Program, fact: &str, file: Sheet) -> Result<Sheet, Diagnostics> {
        let Some(relation) = program.relation_named(fact).map(|id| &program.relations[id]) else { return Ok(file) };
        let columns = relation.columns.iter().filter_map(|column| file.column(&column.name));
        let padded = Vec::from_iter(columns.filter(|&column| file.first_padded(column).is_some()));
        if padded.is_empty() {
            return Ok(file);
        }
        let (header, mut records) = (file.header_for(relation), Vec::new());
        for row in 0..file.row_count() {
            let mut cells = Vec::from_iter(file.row(row));
            for &column in &padded {
                if cells[column].starts_with(char::is_whitespace) && cells[column].trim().starts_with('"') {
                    let error = Diagnostic::error("after a space, a quote would be part of the text");
                    return Err(error
                        .at(file.source(), file.cell_span(row, column), "")
                        .help("remove the space")
                        .into());
                }
                cells[column] = self.trim(program, fact, header[column], cells[column]);
            }
            records.push(cells);
        }
        Sheet::parse(file.source().name.clone(), Sheet::lines(file.separator, [header].into_iter().chain(records)))
    }

    /// An id or a key that has its spaces in the grid keeps them.
    fn trim<'c>(&self, program: &Program, fact: &str, column: &str, cell: &'c str) -> &'c str {
        let relation = program.relation_named(fact).map(|id| &program.relations[id]);
        let is_known = |relation: &Relation| {
            relation.columns.iter().enumerate().filter(|(_, it)| it.name == column).any(|(at, it)| match it.ty {
                Type::Id(table) => self.has_id(program, table, cell),
                _ => at < relation.key_len && self.find(fact, column, cell).is_some(),
            })
        };
        if is_padded(cell) && relation.is_some_and(is_known) { cell } else { cell.trim() }
    }

    pub(super) fn warn_of_spaces(&self, program: &Program, warnings: &mut Diagnostics) {
        for relation in program.relations.iter().filter(|it| matches!(it.kind, Kind::Table | Kind::Fact)) {
            if let Some(sheet) = self.sheets.get(&relation.name) {
                padded_texts(relation, sheet).for_each(|(row, column)| warnings.add(|| has_spaces(sheet, row, column)));
            }
        }
    }
}

/// The first row and the place of each of the relation's columns in which a text or an id has them.
fn padded_texts<'a>(relation: &'a Relation, sheet: &'a Sheet) -> impl Iterator<Item = (usize, usize)> {
    let texts = relation.columns.iter().filter(|column| column.ty != Type::Number);
    texts.filter_map(|column| sheet.column(&column.name)).filter_map(|at| Some((sheet.first_padded(at)?, at)))
}

pub(super) fn has_spaces(sheet: &Sheet, row: usize, column: usize) -> Diagnostic {
    let cell = sheet.cell(row, column);
    Diagnostic::warning(format!("{cell:?} has spaces around it, so it is not {:?}", cell.trim()))
        .at(sheet.source(), sheet.cell_span(row, column), "")
        .help("remove them, here and in the rows below")
}
