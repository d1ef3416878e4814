//! Ties each `kept` state to its stamped row, which outlasts the start and moves with the device.
//!
//! Such a state is missing until its start has caught up, since the disk may be old, and while no permit names its device. Before
//! then, once its hosts have been heard, a `next` may set it all the same, since that cannot rest on the missing row.

use std::sync::Arc;
use std::time::Duration;

use poletop_number::Number;
use poletop_plan::kept::{Memo, SavedState, Series};
use poletop_plan::{DeviceName, Revision, StateKind};

use super::remembering::Dating;
use super::row::in_order_of;
use super::saving::Setting;
use super::{State, States};
use crate::Instant;
use crate::kept_rows::Rows;
use crate::memos::{Clocks, Memos, Topic};
use crate::outside::Outside;

/// A row that has been missing for longer is not on its way: its gateway is dead, or no leader can hand it over. The time before a
/// start has caught up does not count, since the row may well be here, and have tripped.
const LONGEST_HAND_OVER: Duration = Duration::from_secs(5);

/// The latest permit of this start. The disk has the devices that it names.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tenure {
    pub series: Series,
    pub number: u64,
    pub revision: Revision,
    pub trust: Trust,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trust {
    Full,
    /// Another gateway may have had one of its devices since, and it is waiting for a newer permit.
    Waiting,
    /// None has come, and a running gateway needs no keeper.
    Doubtful,
}

/// How far a start has got in taking in the copies of its rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub enum Progress {
    #[default]
    DiskRead,
    HostsHeard,
    CaughtUp,
}

pub(super) struct Keeping {
    pub(super) rows: Rows,
    tenure: Option<Tenure>,
    progress: Progress,
    /// The editions of the rows that the disk has been given, and that a host has.
    written: u64,
    pub(super) copied: u64,
    pub(super) next_save: Instant,
    /// Whether a state has been given its row since this was last asked.
    has_an_arrival: bool,
}

/// Where a state's true row is. That of one which is not `kept` is always here.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Custody {
    /// It has yet to come, or the permit is in doubt.
    Awaited,
    Here,
    /// A permit has taken its device away.
    Gone,
}

impl Keeping {
    pub(super) fn new(rows: Rows) -> Keeping {
        let next_save = Instant::LONG_AGO;
        Keeping {
            rows,
            tenure: None,
            progress: Progress::default(),
            written: 0,
            copied: 0,
            next_save,
            has_an_arrival: false,
        }
    }

    /// Whether a `next` may set a state that has yet to be given its row. An older plan must not undo what a newer one has done.
    pub(super) fn may_set_early(&self, state: &State, assigned: Revision, out: &Outside) -> bool {
        self.progress == Progress::HostsHeard
            && self.may_have(&state.device, out)
            && self.revision_of(state) <= Some(assigned)
    }

    /// Whether the state's values mean anything, though it may be missing.
    pub(super) fn has_a_row_of(&self, state: &State) -> bool {
        state.custody.is_here() || self.rows.find(&state.device, &state.name).is_some()
    }

    fn has_caught_up(&self) -> bool {
        self.progress == Progress::CaughtUp
    }

    fn revision_of(&self, state: &State) -> Option<Revision> {
        self.rows.find(&state.device, &state.name).map(|row| row.stamp.revision())
    }

    /// Whether a state that becomes `kept` goes on from this one. One that a start has only found on its disk may be from long ago.
    pub(super) fn goes_on_from(&self, state: &State) -> bool {
        state.custody.is_here() && (state.is_kept() || state.has_been_commanded || self.has_caught_up())
    }

    pub(super) fn may_have(&self, device: &DeviceName, out: &Outside) -> bool {
        self.tenure.is_none_or(|it| it.trust != Trust::Waiting && out.disk.saved().devices.contains(device))
    }

    fn custody_of(&self, state: &State, assigned: Revision, out: &Outside) -> Custody {
        // An assignment from before the row's last change may give it other columns, or ranges that would cut it down.
        let is_outdated = || self.tenure.map(|it| it.revision).min(self.revision_of(state)) > Some(assigned);
        let is_waiting = self.tenure.is_some_and(|it| it.trust == Trust::Waiting);
        match (state.custody, self.may_have(&state.device, out)) {
            (custody, _) if !state.is_kept() => custody,
            (Custody::Here, true) => Custody::Here,
            (_, true) if self.has_caught_up() && !is_outdated() => Custody::Here,
            (Custody::Here | Custody::Gone, false) if !is_waiting => Custody::Gone,
            _ => Custody::Awaited,
        }
    }

    pub(super) fn memos(&mut self, revision: Revision, clocks: Clocks) -> Memos<'_> {
        Memos { are_complete: self.has_caught_up(), rows: &mut self.rows, revision, clocks }
    }

    /// Gives the disk the rows, if they have changed.
    pub(super) fn write(&mut self, out: &mut Outside) {
        if std::mem::replace(&mut self.written, self.rows.edition()) != self.written {
            out.disk.change(|saved| saved.states = self.rows.all().to_vec());
        }
    }
}

impl States {
    pub fn stamped_rows(&self) -> &Rows {
        &self.keeping.rows
    }

    pub fn awaits_the_hosts_rows(&self) -> bool {
        self.keeping.progress == Progress::DiskRead && self.states.iter().any(|it| it.is_kept() || it.outlasts_faults())
    }

    /// Those of the states and timers that the gateway now has, and the memos that more than its hosts need.
    pub fn rows_in_use(&self) -> impl Iterator<Item = &SavedState> {
        let in_use = self.states.iter().filter(|state| state.is_saved() || !state.is_kept());
        let memos = self.keeping.rows.all().iter().filter(|row| {
            Memo::GivenUnder.of(row).is_some() || Topic::of(row).is_some_and(|it| it.0 != Topic::Unleased)
        });
        in_use.filter_map(|state| self.keeping.rows.find(&state.device, &state.name)).chain(memos)
    }

    /// Remembers under which states the rules give this output its command, if they do. Gives what is remembered.
    pub fn note_given_under(
        &mut self,
        (device, output): (&DeviceName, &Arc<str>),
        memory: Option<Number>,
        out: &mut Outside,
    ) -> Option<Number> {
        let known = self.keeping.rows.given_under(device, output);
        if let Some(memory) = memory.filter(|_| memory != known && self.keeping.may_have(device, out)) {
            self.keeping.rows.set(device, output, Memo::GivenUnder.columns(memory), self.assigned);
            self.keeping.write(out);
        }
        known
    }

    /// Each replaces the gateway's own row if it is the later. `current` is the keepers' series, if that is known. Call
    /// [`States::follow_tenure`] next.
    pub fn take_copies(&mut self, copies: &[SavedState], current: Option<Series>, now: Instant) {
        for copy in copies.iter().filter(|copy| self.keeping.rows.take(copy, current)).collect::<Vec<_>>() {
            match self.states.find_mut(&copy.device, |state| state.name == copy.name) {
                Some(state) if state.is_kept() => state.take_row(copy, now),
                Some(state) if state.timer.is_missing() => state.go_blind(Some(copy)),
                _ => continue,
            }
            self.edition += 1;
        }
    }

    pub fn follow_tenure(&mut self, tenure: Option<Tenure>, progress: Progress, out: &mut Outside) {
        let Keeping { tenure: last, progress: had, written, .. } = self.keeping;
        if (last, had, written) == (tenure, progress, self.keeping.rows.edition()) {
            return;
        }
        if self.awaits_the_hosts_rows() && progress == Progress::HostsHeard {
            out.wake_by(out.now);
        }
        (self.keeping.tenure, self.keeping.progress) = (tenure, progress);
        // What a rate has added to a row that is leaving was added under the last permit.
        if self.states.iter().any(|state| state.is_saved() && !self.keeping.may_have(&state.device, out)) {
            self.save(out);
        }
        let trusted = tenure.filter(|it| it.trust == Trust::Full);
        self.keeping.rows.writer.permit = trusted.map(|it| (it.series, it.number));
        if self.keeping.has_caught_up() {
            self.keeping.rows.confirm(|device| out.disk.saved().devices.contains(device));
        }
        self.review_custody(out);
    }

    /// Forgets the rows of the devices that neither pass this test nor have a state in the assignment.
    pub fn forget_rows(&mut self, stays: impl Fn(&DeviceName) -> bool, out: &mut Outside) {
        self.keeping.rows.retain(|row| stays(&row.device) || self.states.find(&row.device, |_| true).is_some());
        self.keeping.write(out);
    }

    /// Whether any state has been given its row since this was last asked. No earlier answer can have had that.
    pub fn take_arrival(&mut self) -> bool {
        std::mem::take(&mut self.keeping.has_an_arrival)
    }

    /// Each state that has come into the gateway's custody takes the row that is there.
    pub(super) fn review_custody(&mut self, out: &mut Outside) {
        let States { states, dropped, keeping, assigned, edition, .. } = self;
        for state in states {
            let custody = keeping.custody_of(state, *assigned, out);
            let has_come = custody.is_here() && !state.custody.is_here();
            if has_come {
                let row = keeping.rows.find(&state.device, &state.name);
                state
                    .set(&row.and_then(|row| in_order_of(&state.spec, &row.columns)).unwrap_or_else(|| state.starts()));
                // No report can have made it jump, so even one from before this start may.
                if row.is_none_or(|row| !row.stamp.is_set()) {
                    state.acted = Instant::LONG_AGO;
                }
                if row.is_none() {
                    keeping.rows.begin(&state.device, &state.name, state.to_columns(), *assigned);
                }
            }
            keeping.has_an_arrival |= has_come && state.missing_since.is_some();
            *edition += u64::from(state.move_to(custody, out.now));
        }
        // A state that only older plans have can leave, but not come.
        for state in dropped.iter_mut().map(|it| &mut it.state).filter(|state| state.custody.is_here()) {
            *edition += u64::from(state.move_to(keeping.custody_of(state, *assigned, out), out.now));
        }
        keeping.write(out);
    }
}

impl Custody {
    pub(super) fn is_here(self) -> bool {
        self == Custody::Here
    }
}

impl State {
    pub(super) fn is_kept(&self) -> bool {
        self.spec.kind == StateKind::Kept
    }

    pub(super) fn is_missing(&self) -> bool {
        self.timer.is_missing()
            || !self.custody.is_here()
            || self.unsaved.as_ref().is_some_and(|unsaved| unsaved.is_overdue)
    }

    pub(super) fn take_row(&mut self, row: &SavedState, now: Instant) {
        self.jump(&in_order_of(&self.spec, &row.columns).unwrap_or_else(|| self.starts()), now);
        (self.rate, self.unsaved, self.setting) = (None, None, Setting::None);
        self.dating = Dating::Presumed;
        if self.custody.is_here() {
            (self.custody, self.missing_since) = (Custody::Awaited, Some(now));
        }
    }

    /// Returns true if it has come or gone.
    fn move_to(&mut self, custody: Custody, now: Instant) -> bool {
        let was_here = std::mem::replace(&mut self.custody, custody).is_here();
        match (was_here, custody.is_here()) {
            (true, false) => (self.rate, self.unsaved, self.setting) = (None, None, Setting::None),
            (false, true) => self.backdate_row(),
            _ => {}
        }
        if !custody.is_here() {
            self.missing_since.get_or_insert(now);
        }
        was_here != custody.is_here()
    }

    /// Returns true if rules have begun or ceased to do without it. They never do without a row that is here and cannot be saved.
    pub(super) fn follow_absence(&mut self, keeping: &Keeping, out: &mut Outside) -> bool {
        let since = self.missing_since.filter(|_| keeping.has_caught_up()).unwrap_or(out.now);
        self.missing_since = self.is_missing().then_some(since);
        let is_away = self.is_missing() && self.unsaved.is_none() && keeping.has_caught_up();
        let is_over = is_away && out.has_come(since + LONGEST_HAND_OVER);
        std::mem::replace(&mut self.is_done_without, is_over) != is_over
    }
}
