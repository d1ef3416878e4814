//! From the rows that an operator puts into the grid model, or deletes from it, to a patch of its text.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::{Diagnostic, Diagnostics, NamedRow, Relation, Sheet, closest};
use poletop_plan::Revision;

use super::undoing::{marks, stored_relation};
use crate::ledger::facts::{Stack, declared_facts, key_of, puts, stacks_over};
use crate::ledger::{Content, Edit, Facts};
use crate::spell;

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
    for fact in declared_facts(&program).filter(|it| put.contains_key(&it.name) || delete.contains_key(&it.name)) {
        check_that_it_counts(
            fact,
            [&grid, &patched].map(|it| &*it.sheets[&fact.name]),
            put.get(&fact.name),
            &content.facts,
        )?;
    }
    Ok(Edit::Patch { patch, rows: marks(&program, [&grid, &patched], &content.patched, revision) })
}

/// An operator's delete, or lasting put, hides the row that any grid model has with its key, for good.
fn check_that_it_counts(
    fact: &Relation,
    [old, new]: [&Sheet; 2],
    put: Option<&String>,
    facts: &Facts,
) -> Result<(), Diagnostics> {
    let keys_in = |sheet: &Sheet| {
        let rows = stacks_over(fact, Some((sheet, (0..sheet.row_count()).collect())), &[]);
        BTreeSet::from_iter(rows.iter().map(|it| key_of(fact, &it.top.row)))
    };
    let is_replaced = |key: &NamedRow| {
        let stacks = puts(Some(fact), &facts.near(&fact.name, key));
        let mut layers = stacks.iter().filter(|it| key_of(fact, &it.top.row) == *key).flat_map(Stack::layers);
        layers.any(|layer| layer.put.is_some_and(|put| !put.is_timed()))
    };
    let refusal = |key: &NamedRow, why: &str, verb: &str| {
        let row = spell(&fact.name, key);
        let error = Diagnostic::error(format!("this would have no effect on `{row}`, since an operator has {why}"));
        Err(error.help(format!("use `poletop {verb}` for that row")).into())
    };
    if let Some(key) = keys_in(old).difference(&keys_in(new)).find(|key| is_replaced(key)) {
        return refusal(key, "put a row in place of the grid model's", "delete");
    }
    let Some(put) = put else { return Ok(()) };
    let all = stacks_over(fact, Some((new, (0..new.row_count()).collect())), &facts.of(&fact.name));
    let own = all.iter().flat_map(Stack::layers).filter(|layer| layer.put.is_none());
    let counting = BTreeSet::from_iter(own.map(|layer| key_of(fact, &layer.row)));
    match keys_in(&Sheet::parse(fact.name.clone(), put.clone())?).difference(&counting).next() {
        Some(key) => refusal(key, "deleted or replaced the grid model's row", "put"),
        None => Ok(()),
    }
}
