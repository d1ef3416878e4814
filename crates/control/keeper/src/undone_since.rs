//! A request that is repeated is answered as it was at first. If it has since been undone, a plain "saved" would mislead.

use poletop_plan::Revision;

use crate::Change;
use crate::ledger::{Ledger, facts};
use crate::target::Target;

/// How each of these warnings begins.
pub const UNDONE: &str = "warning: this was saved before, but";

/// The warning for a change that was saved as this revision. It is empty if nothing has undone that.
pub fn warning(Ledger { content, schedules, .. }: &Ledger, change: &Change, saved_as: Revision) -> String {
    let last_save =
        |name: &str| schedules.all.iter().filter(|(key, _)| *key.0 == *name).map(|(_, it)| it.revision).max();
    let is_in_force =
        |stacks: Vec<facts::Stack>| stacks.iter().any(|it| it.top.put.is_some_and(|put| put.revision == saved_as));
    let what = match change {
        Change::Put { relation, row, .. } if !is_in_force(facts::puts(None, &content.facts.near(relation, row))) => {
            "its row has since ended, or been deleted or replaced, and is NOT in force"
        }
        Change::PutFile { relation, .. } if !is_in_force(facts::puts(None, &content.facts.of(relation))) => {
            "its rows have since ended, or been deleted or replaced, and are NOT in force"
        }
        Change::Delete { relation, row, .. }
            if facts::puts(None, &content.facts.near(relation, row))
                .iter()
                .any(|it| it.top.put.is_some_and(|put| put.revision > saved_as && put.is_named_by(row))) =>
        {
            "a row with its key has been put since, and IS in force"
        }
        Change::Deploy { .. }
        | Change::Rollback { .. }
        | Change::Remove { .. }
        | Change::Promote { .. }
        | Change::Restore { .. }
            if Target::of_deploy(saved_as, content)
                .is_none_or(|it| it.widened(content).last_deploy(content) > Some(saved_as)) =>
        {
            "another deploy has since taken its place"
        }
        Change::Shadow { program }
            if content.programs.shadows.get(&program.program()).is_none_or(|it| it.revision > saved_as) =>
        {
            "it is no longer the shadow"
        }
        Change::PatchGrid { .. } if content.deploys.iter().any(|it| it.is_of_the_grid && it.revision > saved_as) => {
            "the grid model has been changed since, which may have undone it"
        }
        Change::Schedule { relation, .. } | Change::ClearSchedule { relation }
            if last_save(relation) > Some(saved_as.0) =>
        {
            "other rows of that schedule have been saved since, which may have replaced it"
        }
        Change::Schedule { relation, .. } if last_save(relation).is_none() => "that schedule now has no rows",
        _ => return String::new(),
    };
    format!("{UNDONE} {what}. To make the change again, make a new request, with no --id\n")
}
