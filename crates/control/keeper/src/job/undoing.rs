//! Finds the patches that a whole grid model would undo. A deploy must then ask, and a rollback takes them along.
//!
//! A patch is remembered by the keys that it added or removed and the cells that it changed, so no other column matters.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::conventions::{number, plain};
use poletop_language::{Grid, Model, NamedRow, Program, Relation, Sheet, counted};
use poletop_plan::Revision;

use super::Shelved;
use crate::ledger::{Content, Deploy, Edit, GridModel, NewTexts, PatchedRow};
use crate::spell;

pub(super) fn stored_relation<'a>(program: &'a Program, table: &str) -> Option<&'a Relation> {
    program.relation_named(table).map(|id| &program.relations[id]).filter(|it| it.kind.is_stored())
}

/// What to remember of the patch between these: its revision, and then hashes, which are far above any revision.
pub(super) fn marks(
    program: &Program,
    [old, new]: [&Grid; 2],
    known: &[PatchedRow],
    revision: Revision,
) -> Vec<PatchedRow> {
    let (mut marks, changes) = (vec![revision.0], changes(program, old, new));
    // What an earlier release stored is of whole rows, and must follow them as they change.
    let follow = |it: &RowChange| Some((it.mark_of(it.old.as_ref()?), it.mark_of(it.new.as_ref()?)));
    let whole = BTreeMap::from_iter(changes.iter().filter_map(follow));
    marks.extend(known.iter().filter_map(|mark| whole.get(mark)));
    for change in changes {
        marks.extend(change.new_cells().map(|(_, mark)| mark));
        marks.extend(change.has_come_or_gone().then(|| change.mark_of(&change.key)));
    }
    marks
}

/// Those of the patches after that revision, and any that have lost their date.
fn marks_since(content: &Content, since: Revision) -> BTreeSet<PatchedRow> {
    let patches = content.patched.chunk_by(|_, &next| next > content.planned.0);
    patches.filter(|marks| marks[0] > since.0).flatten().copied().collect()
}

/// For each file, what the deploy between these undoes of the patches before it.
pub(super) fn undone(before: &Content, after: &Content) -> Vec<Shelved> {
    let is_a_patch = after.deploys.last().is_some_and(|deploy| deploy.is_patch);
    let Some(model) = after.model().filter(|it| {
        !is_a_patch && !before.patched.is_empty() && before.model().is_some_and(|old| old.hash != it.hash)
    }) else {
        return Vec::new();
    };
    let mut lacking = Vec::<RowChange>::new();
    for program in ways_of_keying(before) {
        let mut more = patches_lacking_from(model, before, &program, Revision(0)).unwrap_or_default();
        let tables = BTreeSet::from_iter(lacking.iter().map(|it| &it.table));
        more.retain(|it| !tables.contains(&it.table));
        lacking.extend(more);
    }
    let describe = |all: &[RowChange]| {
        let last = all.iter().rfind(|it| it.new.is_some()).unwrap_or(&all[all.len() - 1]);
        let verb = if last.new.is_some() { "put" } else { "delete" };
        let others =
            if all.len() == 1 { String::new() } else { format!(" and {}", counted(all.len() - 1, "other row")) };
        let what =
            format!("`grid {verb} {}`{others} would be undone by this grid model", spell(&last.table, last.row()));
        Shelved { fact: last.table.clone(), what, is_an_order: false }
    };
    lacking.chunk_by(|a, b| a.table == b.table).map(describe).collect()
}

/// A mark goes by the key that the program of its time gave the table. These are one program for each choice of keys, newest first.
fn ways_of_keying(content: &Content) -> Vec<Program> {
    let (Some(Ok(grid)), mut seen) = (content.model().map(GridModel::grid), BTreeSet::new()) else { return Vec::new() };
    let keys = |program: &Program| {
        Vec::from_iter(grid.sheets.iter().map(|(table, sheet)| sheet.key_columns(stored_relation(program, table))))
    };
    let all = content.overview().cloned().into_iter().chain(content.programs.each_checked().rev());
    all.filter(|it| seen.insert(keys(it))).collect()
}

/// An earlier deploy's model with the patches since. `None` if it lacks none, or if the programs could not run with them once they have these `texts`.
pub(super) fn with_later_patches(deploy: &Deploy, texts: &NewTexts, content: &Content) -> Option<Arc<GridModel>> {
    let (model, in_force, mut splices) = (content.model_of(deploy)?, content.overview()?, BTreeMap::new());
    let (lacking, grid) = (
        patches_lacking_from(model, content, in_force, deploy.revision).filter(|it| !it.is_empty())?,
        model.grid().ok()?,
    );
    for changes in lacking.chunk_by(|a, b| a.table == b.table) {
        let (table, sheet) = grid.sheets.get_key_value(&changes[0].table)?;
        let [put, delete] = [true, false].map(|is_put| {
            let rows = changes.iter().filter(|it| it.new.is_some() == is_put).map(RowChange::row);
            let cells = rows.map(|row| sheet.header().map(|name| cell(row, name).unwrap_or_default()).collect());
            let records = [Vec::from_iter(sheet.header())].into_iter().chain(cells);
            Sheet::from_records(table.clone(), records).ok().filter(|it| it.row_count() > 0)
        });
        let amendment = sheet.amendment(table, stored_relation(in_force, table), put.as_ref(), delete.as_ref());
        splices.insert(table.clone(), amendment.ok()?);
    }
    let patched = model.patched_once(&model.patch_of(splices))?;
    let mut after = content.clone();
    after.edit(Edit::Restore { programs: texts.clone(), model_of: None }, content.planned);
    let grid = patched.grid().ok()?;
    after.programs.linked().ok()?.programs.iter().all(|it| Model::bind(it, &grid).is_ok()).then_some(patched)
}

/// Each leads from a row of `model` to that row as patched.
fn patches_lacking_from(
    model: &GridModel,
    content: &Content,
    program: &Program,
    since: Revision,
) -> Option<Vec<RowChange>> {
    let in_force = content.model().filter(|it| it.hash != model.hash && !content.patched.is_empty())?;
    let known = marks_since(content, since);
    let patched_part = |mut change: RowChange| {
        // What an earlier release stored is of whole rows.
        let is_whole = known.contains(&change.mark_of(change.row()));
        let cells = change.new_cells().filter(|(_, mark)| is_whole || known.contains(mark));
        let cells = Vec::from_iter(cells.map(|((name, cell), _)| (plain(name), cell.clone())));
        let is_patched =
            is_whole || !cells.is_empty() || change.has_come_or_gone() && known.contains(&change.mark_of(&change.key));
        if let (Some(old), Some(new)) = (&change.old, &mut change.new) {
            *new = old.iter().map(|(name, cell)| (plain(name), cell.clone())).chain(cells).collect();
        }
        is_patched.then_some(change)
    };
    let all = changes(program, &model.grid().ok()?, &in_force.grid().ok()?);
    Some(all.into_iter().filter_map(patched_part).collect())
}

struct RowChange {
    table: String,
    key: NamedRow,
    old: Option<NamedRow>,
    new: Option<NamedRow>,
}

impl RowChange {
    fn has_come_or_gone(&self) -> bool {
        self.old.is_none() || self.new.is_none()
    }

    fn row(&self) -> &NamedRow {
        self.new.as_ref().or(self.old.as_ref()).unwrap_or(&self.key)
    }

    fn mark_of(&self, cells: &NamedRow) -> PatchedRow {
        let bytes = postcard::to_stdvec(&(&self.table, cells, self.new.is_some())).expect("text always encodes");
        u64::from_le_bytes(*blake3::hash(&bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// Those that the old row did not have, each with its mark.
    fn new_cells(&self) -> impl Iterator<Item = ((&String, &String), PatchedRow)> {
        let old = |name: &str| cell(self.old.as_ref()?, name).map(spelt);
        self.new.iter().flatten().filter(move |(name, cell)| old(name) != Some(spelt(cell))).map(|(name, cell)| {
            let cells = self.key.clone().into_iter().chain([(plain(name), spelt(cell))]).collect();
            ((name, cell), self.mark_of(&cells))
        })
    }
}

fn cell<'a>(row: &'a NamedRow, name: &str) -> Option<&'a str> {
    let alike = || row.iter().find(|(own, _)| plain(own) == plain(name)).map(|(_, cell)| cell);
    row.get(name).or_else(alike).map(String::as_str)
}

/// Numbers are the same however they are written.
fn spelt(cell: &str) -> String {
    number(cell).map_or_else(|_| cell.to_owned(), |number| number.to_string())
}

/// By file and key.
fn changes(program: &Program, old: &Grid, new: &Grid) -> Vec<RowChange> {
    let mut pairs = BTreeMap::<(&str, NamedRow), [Option<NamedRow>; 2]>::new();
    for (side, files) in old.difference(new).into_iter().enumerate() {
        for (table, sheet, rows) in files {
            let (names, key) =
                (Vec::from_iter(sheet.header().map(plain)), sheet.key_columns(stored_relation(program, table)));
            for row in rows {
                let part = |&(column, is_number): &(usize, bool)| {
                    let cell = sheet.cell(row, column);
                    (names[column].clone(), if is_number { spelt(cell) } else { cell.to_owned() })
                };
                pairs.entry((table, key.iter().map(part).collect())).or_default()[side] = Some(sheet.named_row(row));
            }
        }
    }
    let all = pairs.into_iter().map(|((table, key), [old, new])| RowChange { table: table.into(), key, old, new });
    all.filter(|change| change.new.is_none() || change.new_cells().next().is_some()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_releases_mark_of_a_whole_row_follows_that_row() {
        let program = poletop_language::check("p.rules", "table item(id; a: number, b: number) everywhere.").unwrap();
        let [first, second, third] = ["i,1,1", "i,2,1", "i,2,2"]
            .map(|row| Grid::parse([("item".to_owned(), format!("id,a,b\n{row}\n"))]).unwrap());
        let whole = |old, new| changes(&program, old, new).iter().map(|it| it.mark_of(it.row())).next().unwrap();
        let after = |known: &[PatchedRow]| marks(&program, [&second, &third], known, Revision(3));
        assert!(after(&[whole(&first, &second)]).contains(&whole(&first, &third)));
        assert!(!after(&[]).contains(&whole(&first, &third)));
    }
}
