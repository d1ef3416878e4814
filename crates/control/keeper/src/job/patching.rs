//! From the rows that an operator puts into the grid model, or deletes from it, to a patch of its text.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::{Diagnostic, Diagnostics, Sheet, closest};
use poletop_plan::Revision;

use super::undoing::{marks, stored_relation};
use crate::ledger::{Content, Edit};

/// Both are the text of CSV files, by table.
pub(super) fn patch(
    content: &Content,
    put: &BTreeMap<String, String>,
    delete: &BTreeMap<String, String>,
    revision: Revision,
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
        let relation = stored_relation(&program, table);
        splices.insert(table.clone(), sheet.amendment(table, relation, put?.as_ref(), delete?.as_ref())?);
    }
    if splices.is_empty() {
        return Err(Diagnostic::error("a patch needs rows to put, rows to delete, or both").into());
    }
    let patch = Arc::new(model.patch_of(splices));
    let patched = model.patched_once(&patch).expect("it was made for this model").grid()?;
    Ok(Edit::Patch { patch, rows: marks(&program, &grid, &patched, revision) })
}
