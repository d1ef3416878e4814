//! What a deploy does to the states.
//!
//! A state that a deploy drops stays for the plans from before that deploy, which serve until the new ones are whole. So does each
//! earlier *form* of one whose declaration it changes. The newest form that its plan has commanded leads, and the others copy it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::kept::{Declaration, Drops};
use poletop_plan::{Command, DeviceName, Output, OutputKind, Revision, StateColumn, StateKind, StateSpec};
use poletop_protocol::leaf::Values;

use super::custody::{Custody, Keeping};
use super::row::in_order_of;
use super::saving::Setting;
use super::{Evidence, State, States};
use crate::Instant;
use crate::by_device::OfDevice;
use crate::kept_rows::Rows;
use crate::outside::Outside;
use crate::rollout::OVERLAP;

pub(super) struct Dropped {
    pub(super) state: State,
    /// The revision of the last assignment that had it.
    pub(super) last: Revision,
    /// The revision of the first assignment that lacked it, and when that came.
    pub(super) by: Revision,
    at: Instant,
}

impl OfDevice for Dropped {
    fn device(&self) -> &DeviceName {
        &self.state.device
    }
}

impl States {
    /// A state stays if its name and columns do, clamped to the new ranges. Any change to its declaration is a jump.
    pub fn follow<'a>(
        &mut self,
        revision: Revision,
        outputs: impl Iterator<Item = &'a Output>,
        drops: &Drops,
        out: &mut Outside,
    ) {
        self.advance(out);
        self.save(out);
        self.keeping.rows.follow(drops);
        let by_name = |state: State| ((state.device.clone(), state.name.clone()), state);
        let (mut old, mut redeclared) = (BTreeMap::from_iter(self.states.take().into_iter().map(by_name)), Vec::new());
        for output in outputs {
            let OutputKind::State(spec) = &output.kind else { continue };
            let name = (output.device.clone(), output.name.clone());
            let stays = |it: &State| in_order_of(spec, &it.to_columns()).is_some() && !it.has_been_dropped(drops);
            self.states.push(match old.get(&name).is_some_and(stays).then(|| old.remove(&name)).flatten() {
                Some(mut state) if state.spec.declares_the_same(spec) => {
                    state.timer.expect(spec, out.now);
                    state.awaits_reports = output.awaits_reports;
                    state
                }
                Some(state) => {
                    let new = state.in_a_new_form(output, spec, revision, &self.keeping, out);
                    redeclared.push(state);
                    new
                }
                None => State::afresh(output, spec, revision, &self.keeping.rows, out),
            });
        }
        let last = std::mem::replace(&mut self.assigned, revision);
        let drop = |state| Dropped {
            state: State { unsaved: None, setting: Setting::None, is_done_without: false, ..state },
            last,
            by: revision,
            at: out.now,
        };
        old.into_values().chain(redeclared).for_each(|state| self.dropped.push(drop(state)));
        self.edition += 1;
        // The rows go to the disk in the same edition as the assignment that says what they are.
        self.review_custody(out);
        self.save(out);
    }

    /// Carries out a command from a plan of that revision, if its state has been dropped since. Says whether it has been.
    pub fn obey_if_dropped(
        &mut self,
        (output, as_of): (&Output, Revision),
        command: &Command,
        evidence: Evidence,
        out: &mut Outside,
    ) -> bool {
        let is_meant =
            |it: &Dropped| (it.state.since..it.by).contains(&as_of) && it.state.is(&output.device, &output.name);
        let Some(Dropped { state, .. }) = self.dropped.find_mut(&output.device, is_meant) else { return false };
        let is_live = state.is_commanded_by(output) && out.now < evidence.expires && !self.is_frozen;
        let command = state.heeded(command, evidence);
        self.edition += u64::from(is_live && state.tend(command, evidence, out.now));
        if is_live && state.admits(command, evidence) {
            self.edition += u64::from(state.obey(command, evidence, out.now) | state.follow_spell(out));
            self.copy_leading_forms(out);
        }
        true
    }

    /// Forgets the dropped states that no leaf can read, given the oldest assignment that any leaf goes by.
    pub fn retire(&mut self, oldest: Option<Revision>, now: Instant) {
        self.dropped.retain(|it| now - it.at <= OVERLAP || oldest.is_some_and(|as_of| as_of < it.by));
    }

    pub(super) fn copy_leading_forms(&mut self, out: &Outside) {
        if self.dropped.is_empty() {
            return;
        }
        let mut all = Vec::from_iter(self.states.iter_mut().chain(self.dropped.iter_mut().map(|it| &mut it.state)));
        all.retain(|state| !state.is_missing());
        all.sort_by(|a, b| a.line().cmp(&b.line()).then(b.rank().cmp(&a.rank())));
        for forms in all.chunk_by_mut(|a, b| a.line() == b.line()) {
            let [leader, others @ ..] = forms else { continue };
            for form in others.iter_mut().filter(|_| leader.has_been_commanded) {
                if form.copy(leader, out.now) {
                    self.edition += 1;
                    self.keeping.next_save = out.now;
                }
            }
        }
    }
}

impl State {
    /// A `kept` one goes on from its row, if there is one.
    fn afresh(output: &Output, spec: &Arc<StateSpec>, since: Revision, rows: &Rows, out: &Outside) -> State {
        let row = rows.find(&output.device, &output.name).filter(|_| spec.kind == StateKind::Kept);
        let mut state = State::new(output, spec, since, row.map(|row| &row.columns), out);
        state.backdate_row();
        state
    }

    /// A jump that was waiting has not been reported, so it is never made.
    fn in_a_new_form(
        &self,
        output: &Output,
        spec: &Arc<StateSpec>,
        since: Revision,
        keeping: &Keeping,
        out: &Outside,
    ) -> State {
        let row = keeping.has_a_row_of(self).then(|| self.columns.iter().cloned().zip(self.row()).collect());
        let mut new = State::new(output, spec, since, row.as_ref(), out);
        if keeping.goes_on_from(self) {
            new.custody = Custody::Here;
            new.setting = if new.is_kept() && !self.is_kept() { Setting::Unstamped } else { Setting::None };
        }
        State { recent: self.recent.clone(), first_since: self.first_since, ..new }
    }

    /// What the forms of one state share.
    fn line(&self) -> (&DeviceName, &str, Revision) {
        (&self.device, &self.name, self.first_since)
    }

    /// The form with the highest leads.
    fn rank(&self) -> (bool, Revision) {
        (self.has_been_commanded, self.since)
    }

    /// Takes the row of another form, within its own ranges. Says whether that was a jump.
    fn copy(&mut self, leader: &State, now: Instant) -> bool {
        let value = |column: &StateColumn| leader.row().nth(leader.columns.iter().position(|it| *it == column.name)?);
        let row: Values = self.spec.columns.iter().filter_map(value).collect();
        let jumps = leader.jumped >= self.jumped && !self.has_row(&row);
        (self.rate, self.timer.held_until, self.tended) = (None, None, self.tended.max(leader.tended));
        self.acted = self.acted.max(leader.acted);
        self.set(&row);
        if jumps {
            self.jumped = now.max(leader.jumped + Duration::from_micros(1));
        }
        jumps
    }

    /// Whether a deploy since it began has dropped it, though a later one may have declared it again.
    fn has_been_dropped(&self, drops: &Drops) -> bool {
        let declaration = || Declaration::of(&self.device.table, &self.name, self.columns.iter().map(|it| &**it));
        drops.has_ended(declaration, self.first_since)
    }
}
