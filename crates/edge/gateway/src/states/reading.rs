//! The states as the rules and the operators read them.

use std::sync::Arc;

use poletop_plan::{DeviceName, Input, Output, PlanName, Revision, StateSpec};
use poletop_protocol::leaf::Values;

use super::custody::Custody;
use super::{State, States};
use crate::Instant;
use crate::recent::{Recent, Stay};

impl States {
    /// The state that the assignment of that revision had under this input's name.
    pub(super) fn find(&self, Input { device, name, .. }: &Input, as_of: Revision) -> Option<&State> {
        let is_meant = |state: &State| state.since <= as_of && state.name == *name;
        let dropped = || self.dropped.find(device, |it| as_of < it.by && is_meant(&it.state)).map(|it| &it.state);
        self.states.find(device, is_meant).or_else(dropped)
    }

    /// Whether the assignment of that revision declared this input as a state.
    pub fn has(&self, input: &Input, as_of: Revision) -> bool {
        self.find(input, as_of).is_some()
    }

    /// `None` if there is no such state, or it lacks a column, or it is missing.
    pub fn read(&self, input: &Input, as_of: Revision) -> Option<Values> {
        self.find(input, as_of).filter(|state| !state.is_missing())?;
        self.standing(input, as_of)
    }

    /// The row that bounds fail-safes, even while the state is missing. `None` if the gateway has had none of its own.
    pub fn standing(&self, input: &Input, as_of: Revision) -> Option<Values> {
        let state = self.find(input, as_of).filter(|state| self.keeping.has_a_row_of(state))?;
        if let Some(end) = state.lost_end() {
            return Some([end][..].into());
        }
        let value = |wanted: &Arc<str>| state.row().nth(state.spec.columns.iter().position(|it| it.name == *wanted)?);
        input.columns.iter().map(value).collect()
    }

    /// The same over the last few seconds, newest first, whether or not it was tended.
    pub fn read_recent(&self, input: &Input, as_of: Revision, now: Instant) -> Vec<Stay> {
        self.find(input, as_of).map_or(Vec::new(), |state| state.recent.read(&input.columns, now))
    }

    /// For [`Strays`](poletop_protocol::Strays). Another plan's count may be of another scope, and so says nothing.
    pub fn strayed_without(&self, input: &Input, as_of: Revision, plan: PlanName) -> u32 {
        let unreached = self.find(input, as_of).filter(|state| !state.is_untended()).and_then(|state| state.unreached);
        unreached.filter(|it| it.0 == plan).map_or(0, |it| it.1)
    }

    /// Whether this output is a state that has done without a site. Only a command can bring it back, even one that reads it.
    pub fn has_strayed(&self, Output { device, name, .. }: &Output) -> bool {
        self.states.find(device, |state| state.name == *name).is_some_and(|state| state.unreached.is_some())
    }

    pub fn note_rows(&mut self, now: Instant) {
        for state in self.states.iter_mut().chain(self.dropped.iter_mut().map(|it| &mut it.state)) {
            state.recent.note_coarsely(now, &state.columns, (!state.is_missing()).then(|| state.row().collect()));
        }
    }

    /// The device, name, declaration and row of each state that is not missing.
    pub fn rows(&self) -> impl Iterator<Item = (&DeviceName, &Arc<str>, &StateSpec, Values)> {
        let present = self.states.iter().filter(|state| !state.is_missing());
        present.map(|state| (&state.device, &state.name, &*state.spec, state.row().collect()))
    }

    /// Whether this input is a `kept` state whose row may be on its way.
    pub fn awaits_a_permit(&self, input: &Input, as_of: Revision) -> bool {
        self.find(input, as_of).is_some_and(|state| state.custody == Custody::Awaited)
    }

    /// Whether this input is a state that has a row, which the gateway cannot give just now.
    pub fn withholds(&self, input: &Input, as_of: Revision) -> bool {
        self.find(input, as_of).is_some_and(|state| state.is_missing() && !state.is_done_without)
    }
}

impl State {
    /// Its coming is no dip in an atom that reads it.
    pub(super) fn backdate_row(&mut self) {
        self.recent = Recent::default();
        self.recent.note_coarsely(Instant::LONG_AGO, &self.columns, Some(self.row().collect()));
    }
}
