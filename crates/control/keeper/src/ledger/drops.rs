//! The `kept` states that deploys have dropped. A gateway that skips from before a drop to a later declaration sees no change,
//! and the copies of its rows are as it left them. So each copy that is older than a drop is given out with word of that.
//!
//! The last drop of each declaration is stored among the copies, as a row of its table's device with no id.

use std::collections::BTreeSet;
use std::sync::Arc;

use poletop_language::{Program, Relation, Role, Type};
use poletop_plan::DeviceName;
use poletop_plan::permit::{SavedState, declaration};

use super::{Custody, Deploy, Ledger};

pub fn of_table(table: &str) -> DeviceName {
    DeviceName { table: table.into(), id: "".into() }
}

/// The table and declaration of each state with one of these roles.
fn states_of(program: &Program, has_the_role: fn(&Role) -> bool) -> BTreeSet<(&str, Arc<str>)> {
    let describe = |state: &Relation| {
        let (key, values) = state.columns.split_first()?;
        let Type::Id(table) = key.ty else { return None };
        Some((&*program.relations[table].name, declaration(&state.name, values.iter().map(|it| &*it.name))))
    };
    program.relations.iter().filter(|it| has_the_role(&it.role)).filter_map(describe).collect()
}

impl Ledger {
    /// `before` was in force until the step that has just been saved.
    pub(super) fn note_drops(&mut self, before: &Deploy) {
        let changed = self.content.deploys.last().filter(|now| now.program != before.program);
        let Some(now) = changed.filter(|_| !self.custody.states.is_empty()) else { return };
        let (Ok(before), Ok(now)) = (before.checked(), now.checked()) else { return };
        let were_kept = states_of(&before, |role| matches!(role, Role::State { kept: true }));
        let number = self.permit_number(self.tip.index);
        for (table, name) in were_kept.difference(&states_of(&now, |role| matches!(role, Role::State { .. }))) {
            let drop = SavedState { device: of_table(table), name: name.clone(), columns: Vec::new() };
            Arc::make_mut(&mut self.custody).note_row(number, drop.with_a_drop_at(self.content.planned));
        }
    }
}

impl Custody {
    /// As a permit has them.
    pub fn copies_of(&self, device: &DeviceName) -> impl Iterator<Item = (u64, SavedState)> {
        let rows = self.states_of(device);
        let drops = if rows.is_empty() { rows } else { self.states_of(&of_table(&device.table)) };
        rows.iter().map(|(number, row)| {
            let drop = drops.iter().find(|(since, drop)| since > number && drop.name == row.declaration());
            match drop.and_then(|(since, drop)| Some((*since, drop.dropped_at()?))) {
                Some((since, at)) => (since, row.clone().with_a_drop_at(at)),
                None => (*number, row.clone()),
            }
        })
    }
}
