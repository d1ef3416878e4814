//! From a schedule's CSV file to an [`Upload`]: one timetable for each device that the file has.
//!
//! A day of envelopes for a large grid is hundreds of megabytes as text. So `file` reads it as a stream, where the file is,
//! and the keepers are sent it packed. `columns` reads its header, `times` each time, and `decimals` each number.

mod columns;
mod decimals;
mod file;
#[cfg(test)]
mod tests;
mod times;

use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
pub use file::Options;
use poletop_language::conventions::bad_value;
use poletop_language::{Diagnostic, Grid, Program, Relation, Role, belonging, closest};
use poletop_plan::schedule::{Row, Timetable};
use poletop_plan::{Memory, Unread};
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
pub use times::Dates;

/// A file is read no further than this many mistakes.
const MOST_MISTAKES: usize = 5;

/// In the order of the devices' ids.
#[derive(Serialize, Deserialize)]
pub struct Upload(pub Vec<Uploaded>);

#[derive(Serialize, Deserialize)]
pub struct Uploaded {
    pub device: Arc<str>,
    /// The first of the file that has the device.
    pub line: u64,
    pub timetable: Timetable,
}

/// A schedule, as one program declares it.
#[derive(Clone, Copy)]
pub struct Declared<'p> {
    program: &'p Program,
    relation: &'p Relation,
    /// As the shadow declares it, if that only adds columns. Rows that have those do for both.
    wider: Option<(&'p Program, &'p Relation)>,
}

impl<'p> Declared<'p> {
    /// By the first of the programs that declares it: the one in force, and then the shadow.
    pub fn find(programs: &'p [Program], name: &str) -> Result<Declared<'p>, String> {
        let each = programs.iter().flat_map(|program| program.relations.iter().map(move |it| (program, it)));
        let all = each.filter(|(_, relation)| relation.role == Role::Schedule);
        let mut named = all.clone().filter(|(_, it)| it.name == name).map(Declared::only);
        let found = named.next().map(|first| {
            let has_them_all =
                |it: &Declared| first.value_columns().all(|own| it.value_columns().any(|its| its == own));
            let wider = named.find(|it| it.table() == first.table() && has_them_all(it));
            Declared { wider: wider.map(|it| (it.program, it.relation)), ..first }
        });
        found.ok_or_else(|| {
            let help = match closest(name, all.map(|(_, it)| it.name.as_str())) {
                Some(meant) => format!("did you mean `{meant}`?"),
                None => {
                    format!("declare it, as in `schedule {name}(inverter; kw: number) at inverter.`, and deploy that")
                }
            };
            render([Diagnostic::error(format!("the program has no schedule `{name}`")).help(help)])
        })
    }

    fn only((program, relation): (&'p Program, &'p Relation)) -> Declared<'p> {
        Declared { program, relation, wider: None }
    }

    fn value_columns(self) -> impl Iterator<Item = &'p str> {
        self.relation.columns[1..].iter().map(|column| column.name.as_str())
    }

    /// The wider declaration, if it adds a column and the rows fit it.
    fn widened_if(self, fits: impl FnOnce(Declared<'p>) -> bool) -> Declared<'p> {
        let wider = self.wider.filter(|(_, it)| it.columns.len() > self.relation.columns.len());
        wider.map(Declared::only).filter(|&it| fits(it)).unwrap_or(self)
    }

    /// That of its devices.
    pub fn table(self) -> &'p str {
        &self.program.relations[self.relation.device_table().expect("a schedule has devices")].name
    }
}

impl Upload {
    pub fn pack(&self) -> String {
        STANDARD.encode(postcard::to_stdvec(self).expect("an upload always encodes"))
    }

    /// It is yet to be [checked](Upload::check).
    pub fn unpack(text: &str, memory: Memory) -> Result<Upload, Unread> {
        let Upload(all) = memory.decode(&STANDARD.decode(text).map_err(|_| Unread::Damaged)?)?;
        all.is_sorted_by(|one, next| one.device < next.device).then_some(Upload(all)).ok_or(Unread::Damaged)
    }

    /// The devices that the grid model lacks, or that have a row which the declaration does not allow.
    pub fn misfits(&self, declared: Declared, grid: &Grid) -> Vec<&Uploaded> {
        let sheet = grid.sheets.get(declared.table()).and_then(|sheet| Some((sheet, sheet.column("id")?)));
        let known = sheet.map_or_else(FxHashSet::default, |(sheet, id)| {
            let rows = sheet.rows_among(id, self.0.iter().map(|it| &*it.device));
            rows.into_iter().map(|row| sheet.cell(row, id)).collect()
        });
        self.0.par_iter().filter(|it| !known.contains(&*it.device) || it.flaw(declared).is_some()).collect()
    }

    /// Against the declaration and the grid model, either of which may have changed since the file was read.
    pub fn check(&self, file: &str, declared: Declared, grid: &Grid) -> Result<(), String> {
        let (Declared { program, relation, .. }, table) = (declared, declared.table());
        let (key, mut bad) = (&relation.columns[0], self.misfits(declared, grid));
        bad.sort_by_key(|it| it.line);
        let mistake = |it: &&Uploaded| {
            let unknown = || bad_value(program, key, &it.device, belonging::ids_of(grid, table));
            on_line(file, it.line, it.flaw(declared).unwrap_or_else(unknown))
        };
        let rest = bad.len().saturating_sub(MOST_MISTAKES);
        let more = (rest > 0).then(|| Diagnostic::error(format!("the same goes for {rest} more of its devices")));
        if bad.is_empty() { Ok(()) } else { Err(render(bad.iter().take(MOST_MISTAKES).map(mistake).chain(more))) }
    }
}

impl Uploaded {
    fn flaw(&self, declared: Declared) -> Option<Diagnostic> {
        let relation = declared.relation;
        let of_row = |row: Row| {
            let fits = |it: Declared| row.columns.iter().map(|it| &**it).eq(it.value_columns());
            let widest = declared.widened_if(fits);
            if !row.columns.is_empty() && !fits(widest) {
                return Some(Diagnostic::error(format!("its columns are not those of `{}`", relation.name)));
            }
            [declared, widest].into_iter().find_map(|Declared { program, relation, .. }| {
                relation.columns[1..].iter().find_map(|column| {
                    let (range, at) = (column.range?, row.columns.iter().position(|it| **it == *column.name)?);
                    let value = row.values[at];
                    (!range.contains(value)).then(|| bad_value(program, column, &value.short(), std::iter::empty()))
                })
            })
        };
        match self.timetable.is_malformed() {
            false => self.timetable.each_row().find_map(of_row),
            true => Some(Diagnostic::error("its rows are malformed")),
        }
    }
}

fn on_line(file: &str, line: u64, mut mistake: Diagnostic) -> Diagnostic {
    mistake.title = format!("{file}:{line}: {}", mistake.title);
    mistake
}

fn render(mistakes: impl IntoIterator<Item = Diagnostic>) -> String {
    poletop_language::Diagnostics(Vec::from_iter(mistakes)).to_string()
}
