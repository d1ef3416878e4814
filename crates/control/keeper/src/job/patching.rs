//! From the rows that an operator puts into the grid model, or deletes from it, to a patch of its text. It also finds the
//! patches that a whole model would undo, as one from a folder that nobody has kept up to date does.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::{Diagnostic, Diagnostics, Grid, NamedRow, Sheet, closest, counted};

use super::Shelved;
use crate::ledger::{Content, Edit, PatchedRow};
use crate::spell;

/// Both are the text of CSV files, by table.
pub(super) fn patch(
    content: &Content,
    put: &BTreeMap<String, String>,
    delete: &BTreeMap<String, String>,
) -> Result<Edit, Diagnostics> {
    let (program, grid) = content.open()?;
    let model = content.model().expect("it has just been opened");
    let mut splices = BTreeMap::new();
    for table in BTreeSet::from_iter(put.keys().chain(delete.keys())) {
        let Some(sheet) = grid.sheets.get(table) else {
            let help = match closest(table, grid.sheets.keys().map(String::as_str)) {
                Some(meant) => format!("did you mean `{meant}`?"),
                None => "to add a file, deploy the whole grid".to_owned(),
            };
            return Err(Diagnostic::error(format!("the grid model has no file {table}.csv")).help(help).into());
        };
        let [put, delete] = [(put, "put"), (delete, "delete")].map(|(files, verb)| {
            files.get(table).map(|text| Sheet::parse(format!("{table}.csv, to {verb}"), text.clone())).transpose()
        });
        let relation = program.relation_named(table).map(|id| &program.relations[id]).filter(|it| it.kind.is_stored());
        splices.insert(table.clone(), sheet.amendment(table, relation, put?.as_ref(), delete?.as_ref())?);
    }
    if splices.is_empty() {
        return Err(Diagnostic::error("a patch needs rows to put, rows to delete, or both").into());
    }
    let patch = Arc::new(model.patch_of(splices));
    let patched = model.patched_once(&patch).expect("it was made for this model").grid()?;
    Ok(Edit::Patch { patch, rows: changes(&grid, &patched).iter().map(RowChange::hash).collect() })
}

/// For each file, what the deploy between these undoes of the patches before it.
pub(super) fn undone(before: &Content, after: &Content) -> Vec<Shelved> {
    let is_at_risk = !before.patched.is_empty() && after.patched.is_empty();
    let [Some(old), Some(new)] = [before, after].map(|it| it.model().filter(|_| is_at_risk)?.grid().ok()) else {
        return Vec::new();
    };
    let (patched, mut undone) = (BTreeSet::from_iter(before.patched.iter()), changes(&new, &old));
    undone.retain(|change| patched.contains(&change.hash()));
    let describe = |all: &[RowChange]| {
        let RowChange { table, row, has_come } = &all[all.len() - 1];
        let (verb, others) =
            (if *has_come { "put" } else { "delete" }, all.iter().filter(|it| it.has_come == *has_come).count() - 1);
        let others = if others == 0 { String::new() } else { format!(" and {}", counted(others, "other row")) };
        let what = format!("`grid {verb} {}`{others} would be undone by this grid model", spell(table, row));
        Shelved { fact: table.clone(), what }
    };
    undone.chunk_by(|a, b| a.table == b.table).map(describe).collect()
}

#[derive(serde::Serialize)]
struct RowChange {
    table: String,
    row: NamedRow,
    has_come: bool,
}

impl RowChange {
    fn hash(&self) -> PatchedRow {
        let hash = blake3::hash(&postcard::to_stdvec(self).expect("text always encodes"));
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// By file, and those that have gone first.
fn changes(old: &Grid, new: &Grid) -> Vec<RowChange> {
    let mut changes = Vec::new();
    for (has_come, files) in [false, true].into_iter().zip(old.difference(new)) {
        for (table, sheet, rows) in files {
            changes.extend(rows.into_iter().map(|row| RowChange {
                table: table.into(),
                row: sheet.named_row(row),
                has_come,
            }));
        }
    }
    changes.sort_by(|a, b| a.table.cmp(&b.table));
    changes
}
