//! A grid's rows as one program sees them.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use super::cells::{self, Ids};
use super::{Gateways, Grid, Row, Sheet, names};
use crate::diagnostic::words::{closest, listed};
use crate::{CONTROLLER, Diagnostic, Diagnostics, Home, Kind, Program, Relation, RelationId, Type, Value};

/// In place of the row of an id that a piece only names.
const ELSEWHERE: usize = usize::MAX;

/// The rows of a program's tables and facts: typed, with unique keys, every id naming a row, and every row at a
/// controller.
#[derive(Clone, Debug)]
pub struct Model {
    /// By relation, in the order of each file; empty for all but tables and facts.
    pub rows: Vec<Vec<Row>>,
    /// By relation; only tables whose key is `id` have any.
    pub(super) ids: Vec<Option<Ids>>,
    /// The devices that are not behind their bus's gateway, each as its table and row. Only for a program in which buses have states.
    pub apart: BTreeSet<(RelationId, usize)>,
}

impl Model {
    pub fn bind(program: &Program, grid: &Grid) -> Result<Model, Diagnostics> {
        Model::bind_piece(program, grid, &[])
    }

    /// For some rows of a grid. They may also name the `others`, which are ids whose own rows may be elsewhere.
    pub fn bind_piece(program: &Program, grid: &Grid, others: &[(RelationId, &str)]) -> Result<Model, Diagnostics> {
        let mut errors = Diagnostics::default();
        let sheets: Vec<_> = program.relations.iter().map(|r| sheet_for(program, r, grid, &mut errors)).collect();
        let mut ids: Vec<_> = (sheets.iter().enumerate())
            .map(|(table, found)| {
                let (sheet, columns) = found.as_ref().filter(|_| program.is_type(table))?;
                Some(cells::ids(sheet, columns[0], &program.relations[table], &mut errors))
            })
            .collect();
        for &(table, id) in others {
            ids[table].get_or_insert_default().entry(id.into()).or_insert(ELSEWHERE);
        }
        let mut rows = vec![Vec::new(); sheets.len()];
        for (id, found) in sheets.iter().enumerate() {
            let Some((sheet, columns)) = found else { continue };
            rows[id] = cells::rows(program, id, sheet, columns, &ids, &mut errors);
        }
        let model = errors.or_accept(Model { rows, ids, apart: BTreeSet::new() })?;
        Ok(Model { apart: model.find_those_apart(program, grid), ..model })
    }

    /// For the same program under another halt, which has more views or fewer.
    pub fn for_program(&self, program: &Program) -> Model {
        let mut model = self.clone();
        model.rows.resize(program.relations.len(), Vec::new());
        model.ids.resize(program.relations.len(), None);
        model
    }

    fn find_those_apart(&self, program: &Program, grid: &Grid) -> BTreeSet<(RelationId, usize)> {
        fn text(id: &Value) -> &str {
            id.as_text().map_or("", |it| it)
        }
        let (mut apart, gateways) = (BTreeSet::new(), LazyCell::new(|| Gateways::of(grid)));
        for (table, relation) in
            program.relations.iter().enumerate().filter(|_| program.states_of_buses().next().is_some())
        {
            let may_differ = |sheet: &&Arc<Sheet>| sheet.column("gateway").or(sheet.column("controller")).is_some();
            let Some((bus, _)) = program.bus_column(table).zip(grid.sheets.get(&relation.name).filter(may_differ))
            else {
                continue;
            };
            for (place, row) in self.rows[table].iter().enumerate() {
                if gateways.name(&relation.name, text(&row[0])) != gateways.name("bus", text(&row[bus])) {
                    apart.insert((table, place));
                }
            }
        }
        apart
    }

    /// False if the grid has a fault that no row shows by itself, such as a missing column.
    pub fn can_bind_in_pieces(program: &Program, grid: &Grid) -> bool {
        let mut errors = Diagnostics::default();
        for relation in &program.relations {
            if let Some((sheet, columns)) = sheet_for(program, relation, grid, &mut errors) {
                cells::check_points(relation, sheet, &columns, &mut errors);
            }
        }
        errors.is_empty()
    }

    /// What is doubtful in a grid, though it does not stop the program from being bound to it.
    pub fn warnings_of(program: &Program, grid: &Grid) -> Diagnostics {
        let mut warnings = Diagnostics::default();
        Model::warn_of_unknown_ids(program, grid, &mut warnings);
        Model::warn_of_misnamed_files(program, grid, &mut warnings);
        grid.warn_of_misnamed_columns(Some(program), &mut warnings);
        grid.warn_of_qualifiers(program, &mut warnings);
        grid.warn_of_spaces(program, &mut warnings);
        warnings
    }

    /// The index in `rows[table]` of the row with this id.
    pub fn row_of(&self, table: RelationId, id: &str) -> Option<usize> {
        self.ids[table].as_ref()?.get(id).copied().filter(|&row| row != ELSEWHERE)
    }

    /// The ids of an input's or output's devices, in the order of their table.
    pub fn devices(&self, program: &Program, relation: RelationId) -> impl Iterator<Item = &Arc<str>> + use<'_> {
        let table = program.relations[relation].device_table();
        table.into_iter().flat_map(|table| &self.rows[table]).filter_map(|row| row[0].as_text())
    }

    /// The controller that a device of an input or output lives at.
    pub fn controller_of_device(&self, program: &Program, relation: RelationId, device: &str) -> Option<&Arc<str>> {
        let row = self.controller_row(program, program.relations[relation].device_table()?, device)?;
        self.rows[CONTROLLER][row][0].as_text()
    }

    /// The controller that a row of `table` lives at, as an index in `rows[CONTROLLER]`; none if there is no such id,
    /// or the table is `everywhere`.
    pub fn controller_row(&self, program: &Program, table: RelationId, id: &str) -> Option<usize> {
        self.row_of(CONTROLLER, self.chain(program, table, id).find(|&(table, _)| table == CONTROLLER)?.1)
    }

    /// The table and id of a row, then of the row that it is `at`, and so on as far as a controller.
    pub fn chain<'a>(
        &'a self,
        program: &'a Program,
        table: RelationId,
        id: &'a str,
    ) -> impl Iterator<Item = (RelationId, &'a str)> {
        std::iter::successors(Some((table, id)), |&(table, id)| {
            if table == CONTROLLER {
                return None;
            }
            host(&program.relations[table], &self.rows[table][self.row_of(table, id)?])
        })
    }

    fn warn_of_unknown_ids(program: &Program, grid: &Grid, warnings: &mut Diagnostics) {
        for named in &program.named_ids {
            let ids = || grid.ids(program, Type::Id(named.table));
            if grid.has_id(program, named.table, &named.id) {
                continue;
            }
            warnings.add(|| {
                let table = &program.relations[named.table].name;
                let suggestion = closest(&named.id, ids()).map(|id| format!("{id:?}"));
                Diagnostic::warning(format!("this grid has no {table} called `{}`", named.id))
                    .at(&program.source, named.span, "")
                    .suggest_or(named.span, suggestion.as_deref(), format!("it matches no row of {table}.csv"))
            });
        }
    }

    /// A fact needs no file, so a slip in a file's name would quietly leave it empty.
    fn warn_of_misnamed_files(program: &Program, grid: &Grid, warnings: &mut Diagnostics) {
        for fact in program.relations.iter().filter(|r| r.kind == Kind::Fact && !grid.sheets.contains_key(&r.name)) {
            if let Some(file) = stray_file(program, &fact.name, grid) {
                warnings.add(|| {
                    Diagnostic::warning(format!("{file}.csv is not read, and `{}` starts empty", fact.name))
                        .at(&program.source, fact.span, "")
                        .help(format!("if it holds this fact's first rows, call it {}.csv", fact.name))
                });
            }
        }
    }
}

/// The table and id of the row that this row lives with.
fn host<'r>(relation: &Relation, row: &'r [Value]) -> Option<(RelationId, &'r str)> {
    let Home::At(column) = relation.home else { return None };
    let Type::Id(table) = relation.columns[column].ty else { return None };
    Some((table, row[column].as_text()?))
}

fn stray_file<'g>(program: &Program, name: &str, grid: &'g Grid) -> Option<&'g str> {
    let mut files = grid.sheets.keys().map(String::as_str).filter(|file| program.relation_named(file).is_none());
    closest(name, files.clone()).or_else(|| files.find(|file| names::has_word(file, name)))
}

/// The file of a table or fact, and where in it each column is.
fn sheet_for<'g>(
    program: &Program,
    relation: &Relation,
    grid: &'g Grid,
    errors: &mut Diagnostics,
) -> Option<(&'g Sheet, Vec<usize>)> {
    match (relation.kind, grid.sheets.get(&relation.name)) {
        // A fact that was emptied must not stop a later program from giving it other columns.
        (Kind::Fact, Some(sheet)) if sheet.row_count() == 0 && !begins_with_a_row(program, relation, sheet, grid) => {
            None
        }
        (Kind::Table | Kind::Fact, Some(sheet)) => Some((sheet, cells::columns(relation, sheet, errors)?)),
        (Kind::Table, None) => {
            errors.add(|| missing_file(program, relation, grid));
            None
        }
        _ => None,
    }
}

/// Whether what was taken for a header has a number or one of the fact's ids, and none of its columns.
fn begins_with_a_row(program: &Program, fact: &Relation, sheet: &Sheet, grid: &Grid) -> bool {
    let header = sheet.header_for(fact);
    let has_id = |ty| grid.ids(program, ty).any(|id| header.contains(&id));
    fact.columns.iter().all(|column| sheet.column(&column.name).is_none())
        && (header.iter().any(|cell| cells::number(cell).is_ok())
            || fact.columns.iter().any(|column| has_id(column.ty)))
}

fn missing_file(program: &Program, table: &Relation, grid: &Grid) -> Diagnostic {
    let mut error = Diagnostic::error(format!("the grid has no file {}.csv", table.name));
    if table.span != Default::default() {
        error = error.at(&program.source, table.span, "this table is read from it");
    }
    error.help(match stray_file(program, &table.name, grid) {
        Some(file) => format!("is {file}.csv meant to be it?"),
        None => format!("add it, with the columns {}", listed(table.columns.iter().map(|column| &column.name))),
    })
}
