//! Remembers which timers have ended, in stamped rows that go wherever those of `kept` states do.
//!
//! No timer goes on from such a row, since nobody may have watched its atom meanwhile. It is missing, and its cut bounds the fail-safe.
//! Nothing waits for the row to be saved, and one that is lost leaves the declared fail-safe.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use poletop_plan::kept::SavedState;
use poletop_plan::{DeviceName, Input, Revision, SealedAssignment};

use super::timer::Blind;
use super::{State, States};
use crate::Saved;
use crate::kept_rows::Columns;
use crate::outside::Outside;

impl States {
    /// The assignment of this revision has been followed. A timer that is new here may have run in another start or at another gateway,
    /// unless it has no row and this start `was_serving` its device.
    pub fn blind_new_timers(&mut self, revision: Revision, was_serving: impl Fn(&DeviceName) -> bool) {
        let never_written = std::mem::take(&mut self.never_written);
        for state in self.states.iter_mut().filter(|state| state.outlasts_faults() && state.first_since == revision) {
            let row = self.keeping.rows.find(&state.device, &state.name);
            if row.is_some() || !was_serving(&state.device) && !never_written.contains(&state.device) {
                state.go_blind(row);
            }
        }
    }

    /// No gateway has ever written to these devices, so none of their timers can have had any effect.
    pub fn trust_new_timers(&mut self, devices: &[DeviceName]) {
        self.never_written = devices.iter().cloned().collect();
        for state in self.states.iter_mut().filter(|state| self.never_written.contains(&state.device)) {
            self.edition += u64::from(state.timer.blind.take_if(|it| *it == Blind::MayHaveEnded).is_some());
        }
    }

    /// A timer has a row once its end has been among the `bounds` of fail-safes, or it has left the assignment and may come back.
    pub fn note_ends<'a>(&mut self, bounds: impl Iterator<Item = &'a Input>, out: &mut Outside) {
        let bounds = LazyCell::new(|| BTreeSet::from_iter(bounds.map(|input| (&input.device, &input.name))));
        let is_assigned = |old: &State| self.states.find(&old.device, |state| state.name == old.name).is_some();
        let left = self.dropped.iter().filter(|it| !is_assigned(&it.state)).map(|it| (&it.state, it.last, true));
        for (state, revision, has_left) in self.states.iter().map(|state| (state, self.assigned, false)).chain(left) {
            let State { device, name, .. } = state;
            if !state.outlasts_faults() || !self.keeping.may_have(device, out) {
                continue;
            }
            let rows = &mut self.keeping.rows;
            let has_ended = state.has_ended() || state.lost_end().is_some();
            match rows.find(device, name).map(|row| state.has_ended_by(row)) {
                None | Some(false) if has_ended && bounds.contains(&(device, name)) => {
                    rows.set(device, name, state.row_of_its_end(true), revision);
                }
                Some(true) if !has_ended && !has_left && state.timer.blind.is_none() => {
                    rows.set(device, name, state.row_of_its_end(false), revision);
                }
                None if has_left => rows.begin(device, name, state.row_of_its_end(false), revision),
                _ => {}
            }
        }
        self.keeping.write(out);
    }

    /// The disk's assignment has been followed. Release 0.6.0 listed the ended timers apart. Earlier ones did not say, so each is taken
    /// to have ended until its first dip, since a cut that is early is the safer error.
    pub fn take_former_ends(&mut self, out: &mut Outside) {
        let Saved { assignment, former_ends, .. } = out.disk.saved();
        let is_unsaid = assignment.as_ref().is_some_and(SealedAssignment::is_of_an_earlier_release);
        if former_ends.is_empty() && !is_unsaid {
            return;
        }
        let had_ended = |it: &State| is_unsaid || former_ends.contains(&(it.device.clone(), it.name.clone()));
        for state in self.states.iter_mut().filter(|state| state.outlasts_faults() && had_ended(state)) {
            self.keeping.rows.set(&state.device, &state.name, state.row_of_its_end(true), self.assigned);
            state.timer.blind = Some(Blind::HadEnded);
            self.edition += 1;
        }
        self.keeping.write(out);
        out.disk.hint(|saved| saved.former_ends.clear());
    }
}

impl State {
    /// Whether it is a timer that a fault does not start afresh.
    pub(super) fn outlasts_faults(&self) -> bool {
        self.is_timer() && !self.timer.is_afresh
    }

    pub(super) fn go_blind(&mut self, row: Option<&SavedState>) {
        let had_ended = row.is_some_and(|row| self.has_ended_by(row));
        self.timer.blind = Some(if had_ended { Blind::HadEnded } else { Blind::MayHaveEnded });
    }

    fn has_ended_by(&self, row: &SavedState) -> bool {
        row.columns.iter().map(|(_, value)| *value).eq(self.spec.columns.iter().map(|column| column.high))
    }

    fn row_of_its_end(&self, has_ended: bool) -> Columns {
        self.spec.columns.iter().map(|it| (it.name.clone(), if has_ended { it.high } else { it.start })).collect()
    }
}
