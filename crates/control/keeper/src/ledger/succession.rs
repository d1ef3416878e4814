//! A program's states are its own. So one that a deploy drops has an *heir* if another program declares the same, as when a program is
//! split, and the deploy must wait until that has whatever has tripped.

use std::collections::BTreeSet;
use std::sync::Arc;

use poletop_language::{Diagnostic, Number, Program, Relation, RelationId, counted};
use poletop_plan::kept::{Drops, SavedState};
use poletop_plan::{DeviceName, ProgramName};
use serde::{Deserialize, Serialize};

use super::Custody;

/// So many devices are named in a refusal.
const MOST_NAMED: usize = 20;

#[derive(Clone, Serialize, Deserialize)]
pub struct Succession {
    pub heirs_program: ProgramName,
    table: Arc<str>,
    dropped: Arc<str>,
    heir: Arc<str>,
    starts: Vec<(Arc<str>, Number)>,
    /// Two copies of such a state never quite agree.
    ramps: bool,
}

/// Each with what it is called in its program's own text.
fn states_of(program: &Program) -> impl Iterator<Item = (RelationId, &Relation, &str)> {
    let states = program.relations.iter().enumerate().filter(|(_, it)| it.is_state());
    states.map(|(id, it)| (id, it, it.name.rsplit_once('.').map_or(&*it.name, |(_, own)| own)))
}

fn starts_of(state: &Relation) -> Vec<(Arc<str>, Number)> {
    state.columns.iter().filter_map(|it| Some((it.name.as_str().into(), it.start?))).collect()
}

/// A program that gains a state as it loses one has replaced that itself.
pub fn successions(before: &[Program], after: &[Program]) -> Vec<Succession> {
    let mut all = Vec::new();
    for old in before {
        let names = |program| BTreeSet::from_iter(states_of(program).map(|(.., name)| name));
        let left = after.iter().find(|it| it.name == old.name).map(names).unwrap_or_default();
        if !left.is_subset(&names(old)) {
            continue;
        }
        for (id, state, name) in states_of(old).filter(|(.., name)| !left.contains(name)) {
            let Some(table) = old.table_of(state) else { continue };
            for new in after {
                let is_alike = |it: &Relation| new.table_of(it) == Some(table) && starts_of(it) == starts_of(state);
                all.extend(states_of(new).find(|it| it.2 == name && is_alike(it.1)).map(|(_, heir, _)| Succession {
                    heirs_program: new.name.clone(),
                    table: table.into(),
                    dropped: state.name.as_str().into(),
                    heir: heir.name.as_str().into(),
                    starts: starts_of(state),
                    ramps: old.ramps(id),
                }));
            }
        }
    }
    all
}

impl Succession {
    /// By the keepers' copies of the rows of these devices.
    pub fn refusal(
        &self,
        custody: &Custody,
        drops: &Drops,
        counts: impl Fn(&DeviceName) -> bool,
    ) -> Option<Diagnostic> {
        let Succession { dropped, heir, heirs_program, .. } = self;
        let starts = BTreeSet::from_iter(&self.starts);
        let is_behind = |device: &&DeviceName| {
            let row = |name: &Arc<str>| {
                let row = custody.states_of(device, drops).find(|row| row.name == *name);
                row.map(|SavedState { columns, .. }| BTreeSet::from_iter(columns)).filter(|row| *row != starts)
            };
            let is_ahead = |it: &SavedState| it.name.strip_suffix(SavedState::AHEAD) == Some(dropped);
            row(dropped).is_some_and(|old| row(heir).is_none_or(|new| new != old && !self.ramps))
                || !self.ramps && custody.states_of(device, drops).any(|it| is_ahead(it) && !it.columns.is_empty())
        };
        let devices = custody.states.keys().filter(|it| it.table == self.table).filter(is_behind);
        let devices = Vec::from_iter(devices.filter(|it| counts(it)));
        let (count, named) = (
            counted(devices.len(), "device"),
            Vec::from_iter(devices.iter().take(MOST_NAMED).map(ToString::to_string)).join(", "),
        );
        let more = if devices.len() > MOST_NAMED { ", and more" } else { "" };
        (!devices.is_empty()).then(|| {
            Diagnostic::error(format!("this would lose `{dropped}` at {count}, where `{heir}` differs: {named}{more}"))
                .help("reset them, or wait until both programs agree, as a timer will once it has run out in each")
                .help(format!("to have {heirs_program} start afresh, first give either state another name"))
        })
    }
}
