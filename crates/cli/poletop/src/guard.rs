//! What stands before a deploy, a rollback or a promotion: showing what it would do, and asking if that is much.

use std::io::{self, IsTerminal};
use std::time::Duration;

use anstream::{eprint, eprintln};
use poletop_inspect::api::Preview;
use poletop_operator::{Change, Client, printable};
use poletop_trust::Access;

use crate::commands::table_of_differences;

/// The heading in the help for the flags that each lift one check.
pub const HEADING: &str = "Going ahead";
/// With `--yes` the preview is only for the record, and must not hold up a rollback in an emergency.
const PATIENCE_WITH_YES: Duration = Duration::from_secs(5);
/// A request that is being repeated, or an operator's name, is looked for among so many of the newest records.
pub const RECENT_RECORDS: usize = 1_000;

/// What came of looking at a change before sending it.
#[derive(Default)]
pub struct Review {
    pub preview: Option<Preview>,
    /// Why it must not be sent, if so.
    pub objection: Option<String>,
    /// The revision that was in force before the look, if a leader said. It binds a change that has no preview.
    pub began_at: Option<u64>,
}

pub struct Guard<'a> {
    pub client: &'a Client,
    /// The request id that the operator gave, if any.
    pub id: Option<&'a str>,
    pub yes: bool,
    /// The facts that `yes` lets lose their effect.
    pub shelve: &'a [String],
    /// Show the preview only if there is a question to ask about it.
    pub is_quiet: bool,
}

impl Review {
    /// Binds the change to what was shown, since a question may stand for hours before it is answered. A revision that the
    /// operator named stays.
    pub fn bind(&self, change: Change, based_on: Option<u64>, yes: bool) -> Change {
        let shown = self.preview.as_ref().filter(|preview| preview.not_current.is_none());
        let change = change.based_on(based_on.or(shown.map(|preview| preview.replaces.unwrap_or(0))).or(self.began_at));
        match shown {
            Some(preview) if !yes => change.shelving(preview.shelved.clone()),
            _ => change,
        }
    }
}

impl Guard<'_> {
    pub fn review(&self, change: &Change) -> Review {
        if self.is_moot() {
            return Review::default();
        }
        // A patch undoes nobody's deploy.
        if self.yes && matches!(change, Change::PatchGrid { .. }) {
            return Review::default();
        }
        let hurried = self.client.another().with_patience(PATIENCE_WITH_YES);
        let began_at = hurried.programs().ok().map(|in_force| in_force.revision);
        // A preview reads the whole grid. A script that keeps the grid model up to date must not pay that for each edit.
        if self.yes && matches!(change, Change::Deploy { program: None, .. }) {
            return Review { began_at, ..Review::default() };
        }
        let mut found = if self.yes { &hurried } else { self.client }.preview(change);
        // Keepers that have just started have no leader yet. Only a leader gives its programs, so this waits for one.
        if !self.yes && found.as_ref().is_ok_and(|it| it.not_current.is_some()) {
            found = self.client.programs().and_then(|_| self.client.preview(change));
        }
        let doubt = match &found {
            // Such a keeper may take this for the first deploy, or compare it with a program that is no longer in force.
            Ok(Preview { not_current: Some(why), .. }) => Some(format!("Its effect is not known: {why}.")),
            Ok(preview) if !preview.undone.is_empty() => Some("It would undo what operators have saved.".to_owned()),
            Ok(preview) => preview.is_large.then(|| "Its effect is large.".to_owned()),
            Err(error) => Some(format!("Its effect could not be worked out: {error}")),
        };
        Review { began_at, ..self.settle(doubt, found.ok()) }
    }

    /// As [`Guard::review`], for a change that has no preview.
    pub fn confirm(&self, doubt: impl FnOnce() -> Option<String>) -> Review {
        if self.is_moot() { Review::default() } else { self.settle(doubt(), None) }
    }

    /// The keepers will refuse it, or will only say again what became of it.
    fn is_moot(&self) -> bool {
        self.client.identity().role.access() != Some(Access::Administer) || self.is_saved_already()
    }

    fn settle(&self, doubt: Option<String>, preview: Option<Preview>) -> Review {
        let asks = doubt.is_some() && !self.yes && can_ask();
        if asks || !self.is_quiet {
            let said = doubt.iter().filter(|_| asks || self.yes).flat_map(|doubt| doubt.lines().map(str::to_owned));
            preview.iter().flat_map(lines).chain(said).for_each(|line| eprintln!("{}", printable(&line)));
        }
        let released = preview.iter().flat_map(|it| &it.released);
        let unnamed =
            String::from_iter(released.filter(|it| !self.shelve.contains(it)).map(|it| format!(" --shelve {it}")));
        let objection = match doubt {
            Some(_) if asks => (!ask()).then(|| "It was not confirmed.".to_owned()),
            Some(doubt) if !self.yes || !unnamed.is_empty() => {
                Some(format!("{doubt}\nTo go ahead, repeat it with --yes{unnamed}."))
            }
            _ => None,
        };
        Review { preview, objection, began_at: None }
    }

    fn is_saved_already(&self) -> bool {
        let Some(id) = self.id else { return false };
        let records = self.client.history(Some(RECENT_RECORDS)).map(|history| history.records).unwrap_or_default();
        records.iter().any(|record| record.request_id().as_deref() == Some(id))
    }
}

pub fn can_ask() -> bool {
    io::stdin().is_terminal() && io::stderr().is_terminal()
}

pub fn ask() -> bool {
    eprint!("Go ahead? [y/N] ");
    let answer = io::stdin().lines().next().and_then(Result::ok).unwrap_or_default();
    ["y", "yes"].contains(&answer.trim().to_lowercase().as_str())
}

/// Nothing for a first deploy, or for one that the keepers are about to refuse in their own words.
fn lines(preview: &Preview) -> Vec<String> {
    if preview.replaces.is_none() || preview.refusal.is_some() {
        return preview.summary.clone();
    }
    let mut lines = preview.diff.iter().map(|line| line.replace('\t', "    ")).collect::<Vec<_>>();
    if lines.is_empty() && preview.removed.is_empty() {
        lines.push("The program's text stays the same.".to_owned());
    }
    if !preview.grid_files.is_empty() {
        lines.push(format!("The grid model changes in {}.", preview.grid_files.join(", ")));
    }
    lines.extend(table_of_differences(&preview.differences, "after"));
    lines.extend(preview.summary.iter().cloned());
    lines
}
