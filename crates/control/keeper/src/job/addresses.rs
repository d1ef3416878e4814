//! Refuses a grid model that would leave a controller where nobody can call it.

use poletop_language::{Diagnostic, Diagnostics, Sheet};
use poletop_plan::{Address, Revision};
use rustc_hash::FxHashMap;

use crate::ledger::{Content, Edit};

/// Only the rows that the edit adds or changes are judged, so that an address which is saved already holds up no other change.
pub(super) fn check(before: &Content, edit: &Edit, revision: Revision) -> Result<(), Diagnostics> {
    let mut after = before.clone();
    after.edit(edit.clone(), revision);
    let [old, new] = [before, &after].map(|it| it.model()?.grid().ok()?.sheets.remove("controller"));
    let Some(sheet) = new.filter(|_| !edit.is_rollback()) else { return Ok(()) };
    let [_, changed] = Sheet::difference_of([old.as_deref(), Some(&sheet)]);
    let Some((id, column)) = sheet.column("id").zip(sheet.column("address")).filter(|_| !changed.is_empty()) else {
        return Ok(());
    };
    let mut rows_at = FxHashMap::<_, Vec<usize>>::default();
    for row in 0..sheet.row_count() {
        if let Ok(address) = sheet.cell(row, column).parse::<Address>() {
            rows_at.entry(address.normalized()).or_default().push(row);
        }
    }
    let fault = |row| {
        let (name, text) = (sheet.cell(row, id), sheet.cell(row, column));
        match text.parse::<Address>() {
            Ok(address) => {
                let mut names = rows_at[&address.normalized()].iter().map(|&other| sheet.cell(other, id));
                let other = names.find(|&other| other != name)?;
                Some(format!("the controllers {name} and {other} would both have the address {text}"))
            }
            Err(_) if text.is_empty() => {
                (!rows_at.is_empty()).then(|| format!("the controller {name} has no address, though others do"))
            }
            Err(error) => Some(format!("the controller {name} needs an address, and {error}")),
        }
    };
    changed.into_iter().find_map(fault).map_or(Ok(()), |fault| Err(Diagnostic::error(fault).into()))
}
