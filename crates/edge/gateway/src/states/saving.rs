//! Stamps and saves the rows of `kept` states. A jump is made only once the disk and one host have it.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_number::Number;
use poletop_plan::StateKind;
use poletop_protocol::leaf::Values;

use super::custody::{Custody, Keeping};
use super::remembering::Dating;
use super::row::in_order_of;
use super::{State, States};
use crate::Instant;
use crate::kept_rows::Columns;
use crate::outside::Outside;

/// How often `kept` states are saved if they have moved.
const SAVE_PERIOD: Duration = Duration::from_secs(60);
/// A state whose jump has waited this long for the disk or a host is missing, so that what depends on it fails safe.
const LONGEST_SAVE: Duration = Duration::from_secs(1);

/// Whether a `next` has set a state in this start. The first stamps its row even if it changes nothing, since a copy that has yet
/// to be heard of may differ.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Setting {
    None,
    Unstamped,
    Stamped,
}

/// A jump that waits for the disk and a host.
pub(super) struct Unsaved {
    jump: Values,
    /// The first editions of the disk and of the rows that have it. `None` until those have been made.
    editions: Option<(u64, u64)>,
    since: Instant,
    pub(super) is_overdue: bool,
}

impl States {
    /// A host has the rows of this edition.
    pub fn note_copied(&mut self, edition: u64) {
        self.keeping.copied = self.keeping.copied.max(edition);
    }

    /// Stamps each row that has moved, and gives it to the disk.
    pub fn save(&mut self, out: &mut Outside) {
        self.keeping.next_save = out.now + SAVE_PERIOD;
        // An older plan may still move a state whose device is leaving. If the state was dropped instead, its revision voids the row.
        let dropped = self.dropped.iter().map(|it| (&it.state, it.last));
        let all = dropped.chain(self.states.iter().map(|state| (state, self.assigned)));
        let newest = BTreeMap::from_iter(all.map(|it| ((&it.0.device, &it.0.name), it)));
        for (state, revision) in newest.into_values().filter(|(state, _)| state.is_saved()) {
            let row = self.keeping.rows.find(&state.device, &state.name);
            if state.setting == Setting::Unstamped
                || row.and_then(|row| in_order_of(&state.spec, &row.columns)) != Some(state.row_to_save())
            {
                self.keeping.rows.set(&state.device, &state.name, state.to_columns(), revision);
            }
        }
        self.keeping.write(out);
        for state in self.states.iter_mut().filter(|state| state.setting == Setting::Unstamped) {
            state.setting = Setting::Stamped;
            if let Some(unsaved) = &mut state.unsaved {
                unsaved.editions = Some((out.disk.needed(), self.keeping.rows.edition()));
                out.has_come(unsaved.since + LONGEST_SAVE);
            }
        }
    }

    /// One save does for all the commands of one answer.
    pub fn save_if_due(&mut self, out: &mut Outside) {
        self.reset_former_rows(out);
        let is_due = out.now >= self.keeping.next_save;
        if self.states.iter().any(|state| state.is_kept() && (is_due || state.setting == Setting::Unstamped)) {
            self.save(out);
        }
    }

    /// A state that is no longer `kept` may be so again. Once it has left the row that it had, it must not go back to that.
    fn reset_former_rows(&mut self, out: &mut Outside) {
        for state in self.states.iter().filter(|it| it.spec.kind == StateKind::Plain && it.has_been_commanded) {
            let row = self.keeping.rows.find(&state.device, &state.name);
            let former =
                row.filter(|row| row.stamp.revision() < self.assigned && self.keeping.may_have(&row.device, out));
            let former = former.and_then(|row| in_order_of(&state.spec, &row.columns));
            if former.is_some_and(|former| former != state.starts() && !state.has_row(&former)) {
                let starts = state.columns.iter().cloned().zip(state.starts()).collect();
                self.keeping.rows.set(&state.device, &state.name, starts, self.assigned);
            }
        }
        self.keeping.write(out);
    }
}

impl State {
    pub(super) fn is_saved(&self) -> bool {
        self.is_kept() && (self.custody.is_here() || self.unsaved.is_some())
    }

    pub(super) fn must_save(&self, row: &[Number]) -> bool {
        self.is_kept() && (self.unsaved.is_some() || !self.custody.is_here() || !self.has_row(row))
    }

    /// Makes this the jump that waits, and returns true, unless one waits already. Once that is overdue the state
    /// is missing, so a command cannot rest on its old row, and the latest stands.
    pub(super) fn await_saving(&mut self, row: &Values, now: Instant) -> bool {
        self.rate = None;
        let (since, is_overdue) = match &mut self.unsaved {
            None => (now, false),
            Some(waiting) if waiting.jump == *row => {
                return false;
            }
            Some(waiting) if waiting.is_overdue => (waiting.since, true),
            Some(_) => return false,
        };
        (self.setting, self.dating) = (Setting::Unstamped, Dating::Unwritten);
        self.unsaved = Some(Unsaved { jump: row.clone(), editions: None, since, is_overdue });
        true
    }

    /// Jumps once the disk and a host have its row, and goes missing if that is overdue. Returns true if it has done either.
    pub(super) fn follow_saving(&mut self, keeping: &Keeping, out: &mut Outside) -> bool {
        let is_done = |(disk, rows)| out.disk.has_synced(disk) && keeping.copied >= rows;
        if let Some(saved) = self.unsaved.take_if(|unsaved| unsaved.editions.is_some_and(is_done)) {
            self.jump(&saved.jump, out.now);
            if keeping.may_have(&self.device, out) {
                self.custody = Custody::Here;
            }
            return true;
        }
        let Some(unsaved) = self.unsaved.as_mut().filter(|unsaved| !unsaved.is_overdue) else { return false };
        unsaved.is_overdue = out.has_come(unsaved.since + LONGEST_SAVE);
        unsaved.is_overdue
    }

    /// With the row that it is about to jump to, if there is one.
    fn row_to_save(&self) -> Values {
        self.unsaved.as_ref().map_or_else(|| self.row().collect(), |it| it.jump.clone())
    }

    pub(super) fn to_columns(&self) -> Columns {
        self.columns.iter().cloned().zip(self.row_to_save()).collect()
    }
}
