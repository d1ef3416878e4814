//! The language's states: rows that the gateway keeps, changes on command, and reports like readings.
//!
//! They live here because a gateway is the one node that no failover replaces. A `next` that changes a row is a *jump*,
//! and a command is ignored unless every reading behind it was taken after the last jump. So one reading causes at most
//! one jump, however many hosts answer.
//!
//! A state that a deploy drops stays for the plans from before that deploy, which serve until the new ones are whole. So does each
//! earlier *form* of one whose declaration it changes. The newest form that its plan has commanded leads, and the others copy it.
//!
//! A `kept` state moves with its device. The old gateway hands its row over when it lets go, and the new one has it in the
//! permit that gives it the device. In between it is missing at both. It is missing from a start until the first permit
//! too, since the disk may be old, unless a `next` sets it. That cannot rest on the missing row. See `copies`.
//!
//! An assignment does not say whether it lacks a `kept` state because of the program, or because the device has left. So the
//! row is kept *in doubt* until a permit that is as new. If that still names the device, the row is emptied, and then stands for the starts.
//! So is one whose state was dropped and declared again in revisions that the gateway has skipped, which its copy shows.

mod commands;
mod timer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use poletop_number::Number;
use poletop_plan::permit::{SavedState, Terms};
use poletop_plan::{
    Command, DeviceName, Input, NodeId, Output, OutputKind, PlanName, Revision, StateColumn, StateKind, StateSpec,
};
use poletop_protocol::Absence;
use poletop_protocol::leaf::Values;
use poletop_protocol::timing::UNWATCHED;

pub use self::commands::Evidence;
use self::timer::Timer;
use crate::by_device::{ByDevice, OfDevice};
use crate::doubt::{Doubt, Motion};
use crate::leaf::OVERLAP;
use crate::outside::Outside;
use crate::recent::{Recent, Stay};
use crate::sensors::Columns;
use crate::{Instant, Saved};

/// How often `kept` states are saved if they have moved.
const SAVE_PERIOD: Duration = Duration::from_secs(60);
/// A `kept` state whose jump has waited this long for the disk is missing, so that what depends on it fails safe.
const LONGEST_SAVE: Duration = Duration::from_secs(1);
/// A row that has been missing for longer is not on its way: its gateway is dead, or no leader can hand it over. The time before a
/// start's first permit does not count, since the row may well be here, and have tripped.
const LONGEST_HAND_OVER: Duration = Duration::from_secs(5);
/// A value is held in millionths of its last place. A rate times microseconds is a whole number of those.
const FINE: i128 = 1_000_000;

pub struct States {
    states: ByDevice<State>,
    /// Those that the newest assignment lacks.
    dropped: ByDevice<Dropped>,
    /// What the disk held at the start, until an assignment says which states there are.
    restored: Vec<SavedState>,
    next_save: Instant,
    /// In this start.
    has_had_a_permit: bool,
    /// Whether that is still believed, so that no other gateway can have newer rows.
    trusts_its_permit: bool,
    /// Counts jumps, and states that have gone missing, so that a leaf can tell whether there have been any.
    pub edition: u64,
    /// While this is set, no command moves any state.
    pub is_frozen: bool,
    /// The revision of the newest assignment, and when that came.
    assigned: (Revision, Instant),
}

struct State {
    device: DeviceName,
    name: Arc<str>,
    spec: Arc<StateSpec>,
    /// The revision of the first assignment that had it.
    since: Revision,
    /// The same of its first form.
    first_since: Revision,
    /// No drop up to this revision ends its row: it began later, or commands have since made the row what it is.
    made_under: Revision,
    has_been_commanded: bool,
    /// The oldest reading of the last command that it was free to follow. `None` once that is too old.
    tended: Option<Instant>,
    /// As in the [`Evidence`] that it last obeyed.
    unreached: Option<(PlanName, u32)>,
    fine: Vec<i128>,
    /// Up to when the rate has been added in.
    integrated: Instant,
    /// For each second, and when it ends.
    rate: Option<(Values, Instant)>,
    /// For a timer, this is also from when it counts.
    jumped: Instant,
    /// Whether the last command would have moved it, and was ignored for the age of its readings.
    is_waiting: bool,
    timer: Timer,
    doubt: Doubt,
    /// Its row came from the disk or the keepers, without what a rate had lately added. The doubt of that, and by when it will have made that good.
    regains: Option<(Absence, Instant)>,
    /// The names of its columns.
    columns: Columns,
    recent: Recent,
    unsaved: Option<Unsaved>,
    /// It is `kept`, and its true row may be elsewhere: at another gateway, or in doubt.
    is_foreign: bool,
    missing_since: Option<Instant>,
    /// Rules for which it is `optional` no longer wait for it.
    is_done_without: bool,
    /// It is `kept`, and has jumped while the gateway has had no permit. Its row is then newer than any copy.
    is_set_early: bool,
    /// Until then its row means nothing, and is neither saved nor handed over.
    has_been_own: bool,
}

/// A `kept` state is waiting for the disk.
struct Unsaved {
    /// The row to jump to once it is saved.
    jump: Values,
    /// The first edition of the disk that has what it waits for. `None` until that has been made.
    edition: Option<u64>,
    since: Instant,
    is_overdue: bool,
    /// What the state is to have once it has jumped.
    doubt: Doubt,
}

struct Dropped {
    state: State,
    /// The revision of the first assignment that lacked it, and when that came.
    by: Revision,
    at: Instant,
}

impl OfDevice for State {
    fn device(&self) -> &DeviceName {
        &self.device
    }
}

impl OfDevice for Dropped {
    fn device(&self) -> &DeviceName {
        &self.state.device
    }
}

impl OfDevice for SavedState {
    fn device(&self) -> &DeviceName {
        &self.device
    }
}

impl States {
    pub fn new(restored: Vec<SavedState>) -> States {
        let (states, dropped) = Default::default();
        States {
            states,
            dropped,
            restored,
            next_save: Instant::LONG_AGO,
            has_had_a_permit: false,
            trusts_its_permit: false,
            edition: 0,
            is_frozen: false,
            assigned: (Revision(0), Instant::LONG_AGO),
        }
    }

    /// A state stays if its name and columns do, clamped to the new ranges. Any change to its declaration is a jump.
    pub fn follow<'a>(&mut self, revision: Revision, outputs: impl Iterator<Item = &'a Output>, out: &mut Outside) {
        self.advance(out);
        let by_name = |state: State| ((state.device.clone(), state.name.clone()), state);
        let mut old = BTreeMap::from_iter(self.states.take().into_iter().map(by_name));
        let (restored, mut redeclared) = (ByDevice::from_iter(std::mem::take(&mut self.restored)), Vec::new());
        for output in outputs {
            let OutputKind::State(spec) = &output.kind else { continue };
            let name = (output.device.clone(), output.name.clone());
            let stays = old.get(&name).is_some_and(|it| row_for(&it.to_saved(), spec).is_some());
            self.states.push(match stays.then(|| old.remove(&name)).flatten() {
                Some(mut state) if state.spec.declares_the_same(spec) => {
                    state.timer.expect(spec, out.now);
                    state
                }
                // A jump that was waiting for the disk has not been reported, so it is never made.
                Some(state) => {
                    let state = State { unsaved: None, ..state };
                    let earlier = state.has_been_own.then(|| state.to_saved());
                    let new = State::new(output, spec, revision, earlier.as_ref(), out);
                    let new = State {
                        recent: state.recent.clone(),
                        first_since: state.first_since,
                        made_under: state.made_under,
                        is_set_early: state.is_set_early,
                        doubt: state.doubt.clone(),
                        ..new
                    };
                    redeclared.push(state);
                    new
                }
                None => {
                    let restored =
                        restored.find(&output.device, |it| it.name == output.name && spec.kind == StateKind::Kept);
                    let mut state = State::new(output, spec, revision, restored, out);
                    state.doubt.start_afresh();
                    state.backdate_row();
                    if restored.is_some() {
                        state.begin_to_regain(out.now);
                    }
                    state
                }
            });
        }
        let drop = |state| Dropped { state: State { unsaved: None, ..state }, by: revision, at: out.now };
        old.into_values().chain(redeclared).for_each(|state| self.dropped.push(drop(state)));
        // The rows go to the disk in the same edition as the assignment that says what they are.
        self.review_ownership(out);
        self.assigned = (revision, out.now);
        self.edition += 1;
    }

    /// The disk has a new permit. `gained` has the rows of any devices that have come with it. It `is_current` unless it is
    /// older than the assignment.
    pub fn follow_permit(&mut self, terms: &Terms, gained: &[SavedState], is_current: bool, out: &mut Outside) {
        let is_first = !std::mem::replace(&mut self.has_had_a_permit, true);
        self.trusts_its_permit = true;
        self.save_dropped(out);
        let [permitted, held] = [&terms.devices, &terms.held].map(BTreeSet::from_iter);
        for Dropped { state, .. } in &mut self.dropped {
            state.has_been_own &= !is_current && permitted.contains(&state.device);
            state.is_set_early = false;
        }
        // The rows of a device that the gateway neither has nor holds would be out of date if it ever held that again.
        let is_own = |device: &DeviceName| permitted.contains(device) || held.contains(device);
        self.states.iter_mut().for_each(|state| state.has_been_own &= !state.is_kept() || is_own(&state.device));
        let mut rows = ByDevice::from_iter(out.disk.saved().dropped_states.iter().cloned());
        rows.retain(|row| is_own(&row.device));
        for row in gained {
            match self.states.find_mut(&row.device, |it| it.is_kept() && it.is(&row.device, &row.name)) {
                Some(state) if state.is_set_early => {}
                // It is handed on as it is, since the assignment may be from long before.
                Some(state) if held.contains(&row.device) => {
                    state.has_been_own = false;
                    put(&mut rows, row.clone());
                }
                Some(state) => {
                    state.jump(&row_for(row, &state.spec).unwrap_or_else(|| state.starts()), out.now);
                    if is_first {
                        state.begin_to_regain(out.now);
                    }
                    (state.has_been_own, state.made_under) = (true, self.assigned.0);
                }
                None => put(&mut rows, row.clone()),
            }
        }
        self.states.iter_mut().for_each(|state| state.is_set_early = false);
        rows.iter_mut().filter(|row| is_current && permitted.contains(&row.device)).for_each(|row| row.columns.clear());
        out.disk.change(|saved| saved.dropped_states = rows.take());
        self.review_ownership(out);
        self.edition += gained.len() as u64;
    }

    pub fn doubt_the_permit(&mut self, is_in_doubt: bool, out: &mut Outside) {
        if self.has_had_a_permit && self.trusts_its_permit == is_in_doubt {
            self.trusts_its_permit = !is_in_doubt;
            self.review_ownership(out);
        }
    }

    /// The disk has a new permit or assignment.
    fn review_ownership(&mut self, out: &mut Outside) {
        self.save_dropped(out);
        let Saved { devices, dropped_states, .. } = out.disk.saved();
        let is_elsewhere = |state: &State| {
            state.is_kept() && !state.is_set_early && !(self.trusts_its_permit && devices.contains(&state.device))
        };
        let rows = ByDevice::from_iter(dropped_states.iter().cloned());
        for state in &mut self.states {
            let is_foreign = is_elsewhere(state) || rows.find(&state.device, |row| state.may_continue(row)).is_some();
            self.edition += u64::from(state.set_foreign(is_foreign));
            state.has_been_own |= !is_foreign;
        }
        for Dropped { state, .. } in &mut self.dropped {
            self.edition += u64::from(state.set_foreign(state.is_foreign || is_elsewhere(state)));
        }
        self.save(out);
    }

    /// Whether this input is a `kept` state that is missing until a permit names its device.
    pub fn awaits_a_permit(&self, input: &Input, as_of: Revision) -> bool {
        self.find(input, as_of).is_some_and(|state| state.is_foreign && !(state.has_been_own && self.trusts_its_permit))
    }

    /// Whether this input is a state that has a row, which the gateway cannot give just now.
    pub fn withholds(&self, input: &Input, as_of: Revision) -> bool {
        self.find(input, as_of).is_some_and(|state| state.is_missing() && !state.is_done_without)
    }

    /// Whether its state would have this row if it began afresh.
    pub fn starts_at(&self, row: &SavedState) -> bool {
        let is_so = |state: &State| state.name == row.name && row_for(row, &state.spec) == Some(state.starts());
        row.columns.is_empty() || self.states.find(&row.device, is_so).is_some()
    }

    /// Whether the row that it has of this state is from before the deploy that dropped that.
    pub fn has_missed_the_drop(&self, copy: &SavedState, at: Revision) -> bool {
        let newest = self.states.find(&copy.device, |state| state.name == copy.name).or_else(|| {
            let is_meant = |it: &Dropped| it.state.name == copy.name;
            let has_a_later_one = self.dropped.find(&copy.device, |it| is_meant(it) && it.state.made_under >= at);
            has_a_later_one.or_else(|| self.dropped.find(&copy.device, is_meant)).map(|it| &it.state)
        });
        newest.is_some_and(|state| state.made_under < at && state.to_saved().declaration() == copy.declaration())
    }

    /// How many are missing for want of a permit.
    pub fn count_foreign(&self) -> usize {
        self.states.iter().filter(|state| state.is_foreign).count()
    }

    /// An assignment may drop a state because its device has moved, which only a later permit will show.
    fn save_dropped(&self, out: &mut Outside) {
        let mut rows = ByDevice::from_iter(out.disk.saved().dropped_states.iter().cloned());
        self.dropped.iter().filter(|it| it.state.is_saved()).for_each(|it| put(&mut rows, it.state.to_saved()));
        rows.retain(|row| {
            let is_in_use = |state: &State| state.is_saved() || out.disk.saved().devices.contains(&row.device);
            self.states.find(&row.device, |it| it.name == row.name && is_in_use(it) && !it.may_continue(row)).is_none()
        });
        if out.disk.saved().dropped_states != *rows {
            out.disk.change(|saved| saved.dropped_states = rows.take());
        }
    }

    /// The state that the assignment of that revision had under this input's name.
    fn find(&self, Input { device, name, .. }: &Input, as_of: Revision) -> Option<&State> {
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
        let state = self.find(input, as_of).filter(|state| state.has_been_own || !state.is_missing())?;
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

    /// Says whether it was obeyed.
    pub fn obey(&mut self, output: &Output, command: &Command, evidence: Evidence, out: &mut Outside) -> bool {
        let may_be_set_early = |state: &State| {
            let is_in_doubt = || out.disk.saved().dropped_states.iter().any(|row| state.may_continue(row));
            !self.has_had_a_permit && matches!(command, Command::Next(_)) && state.is_for(output) && !is_in_doubt()
        };
        let is_meant = |state: &State| state.is_commanded_by(output) || may_be_set_early(state);
        let Some(state) = self.states.find_mut(&output.device, is_meant) else { return false };
        let command = state.heeded(command, evidence);
        self.edition += u64::from(state.follow_atom(output, evidence.planned) | state.tend(command, evidence));
        if !state.admits(command, evidence.oldest) {
            return false;
        }
        // A rate must not be taken back either, once the permit that would tell of a drop is overdue.
        let is_overdue = out.now - self.assigned.1 > LONGEST_HAND_OVER;
        if matches!(command, Command::Next(_)) || is_overdue && matches!(state.motion(command), Some(Motion::Runs(_))) {
            state.made_under = self.assigned.0;
        }
        match command {
            Command::Next(_) if self.is_frozen => state.unreached = evidence.unreached,
            Command::Next(row) if state.unsaved.is_some() || state.must_save(row) => {
                state.has_been_own = true;
                let is_obeyed = state.await_disk(row, state.doubt_after(command, evidence), out.now);
                self.save_awaited(out);
                return is_obeyed;
            }
            _ if state.unsaved.is_some() => return false,
            _ => self.edition += u64::from(state.obey(command, evidence, out.now)),
        }
        self.edition += u64::from(!self.is_frozen && state.follow_spell(out));
        true
    }

    /// Carries out a command from a plan of that revision, if its state has been dropped since. Says whether it has been.
    /// Such a state is saved no more.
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
        self.edition += u64::from(is_live && state.tend(command, evidence));
        if is_live && state.admits(command, evidence.oldest) {
            self.edition += u64::from(state.obey(command, evidence, out.now) | state.follow_spell(out));
            self.copy_leading_forms(out);
        }
        true
    }

    /// No answer so far vouches for anything any longer, so rates end and timers start again.
    pub fn void_rates(&mut self, now: Instant) {
        for state in self.states.iter_mut().chain(self.dropped.iter_mut().map(|it| &mut it.state)) {
            state.rate = None;
            state.void_spell(now);
        }
    }

    /// Forgets the dropped states that no leaf can read, given the oldest assignment that any leaf goes by.
    pub fn retire(&mut self, oldest: Option<Revision>, now: Instant) {
        self.dropped.retain(|it| now - it.at <= OVERLAP || oldest.is_some_and(|as_of| as_of < it.by));
    }

    /// Brings every state up to now.
    pub fn advance(&mut self, out: &mut Outside) {
        for state in self.states.iter_mut().chain(self.dropped.iter_mut().map(|it| &mut it.state)) {
            state.rate.take_if(|_| self.is_frozen);
            self.edition += u64::from(self.is_frozen && std::mem::take(&mut state.timer.is_catching_up));
            state.integrate(out.now);
            let has_counted = !self.is_frozen && state.follow_spell(out);
            let is_left = state.tended.take_if(|&mut tended| out.has_come(tended + UNWATCHED)).is_some();
            self.edition += u64::from(state.follow_disk(self.has_had_a_permit, out) || has_counted || is_left);
            self.edition += u64::from(self.has_had_a_permit && state.follow_absence(out));
            if state.regains.take_if(|it| it.1 <= out.now).is_some_and(|it| Some(it.0) == state.doubt.afresh()) {
                state.doubt.end();
            }
        }
        self.copy_leading_forms(out);
        if out.now >= self.next_save && self.states.iter().any(State::is_kept) {
            self.save(out);
        }
        self.save_awaited(out);
    }

    fn copy_leading_forms(&mut self, out: &Outside) {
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
                    self.next_save = out.now;
                }
            }
        }
    }

    /// Saves the rows if they have moved.
    pub fn save(&mut self, out: &mut Outside) {
        self.next_save = out.now + SAVE_PERIOD;
        let rows = self.kept_rows();
        if out.disk.saved().states != rows {
            out.disk.change(|saved| saved.states = rows);
        }
    }

    /// Makes an edition of the disk for the states that are waiting for one.
    fn save_awaited(&mut self, out: &mut Outside) {
        if self.states.iter().flat_map(|state| &state.unsaved).any(|unsaved| unsaved.edition.is_none()) {
            let edition = out.disk.change(|saved| saved.states = self.kept_rows());
            for unsaved in self.states.iter_mut().flat_map(|state| &mut state.unsaved) {
                unsaved.edition.get_or_insert(edition);
                out.has_come(unsaved.since + LONGEST_SAVE);
            }
        }
    }

    fn kept_rows(&self) -> Vec<SavedState> {
        let kept = self.states.iter().filter(|state| state.is_saved()).map(State::to_saved);
        kept.chain(self.restored.iter().cloned()).collect()
    }
}

/// `None` unless it has just those columns.
fn row_for(saved: &SavedState, spec: &StateSpec) -> Option<Values> {
    let value = |column: &StateColumn| Some(saved.columns.iter().find(|it| it.0 == column.name)?.1);
    spec.columns.iter().map(value).collect::<Option<_>>().filter(|_| saved.columns.len() == spec.columns.len())
}

/// In place of any row of the same state.
fn put(rows: &mut ByDevice<SavedState>, new: SavedState) {
    match rows.find_mut(&new.device, |row| row.name == new.name) {
        Some(row) => *row = new,
        None => rows.push(new),
    }
}

impl State {
    fn new(
        output: &Output,
        spec: &Arc<StateSpec>,
        since: Revision,
        earlier: Option<&SavedState>,
        out: &Outside,
    ) -> State {
        let now = out.now;
        let name = NodeId::of(&format!("{} {} {} {}", output.name, output.device, out.links.boot(), now.0)).0 as u32;
        let mut state = State {
            device: output.device.clone(),
            name: output.name.clone(),
            spec: spec.clone(),
            since,
            first_since: since,
            made_under: since,
            has_been_commanded: false,
            tended: Some(now),
            unreached: None,
            fine: Vec::new(),
            integrated: now,
            rate: None,
            jumped: now,
            is_waiting: false,
            timer: Timer::new(spec),
            doubt: Doubt::new(name, spec.is_timer(), earlier.is_none()),
            regains: None,
            columns: spec.columns.iter().map(|column| column.name.clone()).collect(),
            recent: Recent::default(),
            unsaved: None,
            is_foreign: false,
            missing_since: None,
            is_done_without: false,
            is_set_early: false,
            has_been_own: earlier.is_some(),
        };
        state.set(&earlier.and_then(|it| row_for(it, spec)).unwrap_or_else(|| state.starts()));
        state
    }

    fn is(&self, device: &DeviceName, name: &str) -> bool {
        self.device == *device && *self.name == *name
    }

    /// Its coming is no dip in an atom that reads it.
    fn backdate_row(&mut self) {
        self.recent = Recent::default();
        self.recent.note_coarsely(Instant::LONG_AGO, &self.columns, Some(self.row().collect()));
    }

    fn begin_to_regain(&mut self, now: Instant) {
        self.doubt.start_afresh();
        self.regains = self.doubt.afresh().map(|it| (it, now + SAVE_PERIOD + UNWATCHED));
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
        self.doubt.clone_from(&leader.doubt);
        self.set(&row);
        if jumps {
            self.jumped = now.max(leader.jumped + Duration::from_micros(1));
        }
        jumps
    }

    fn is_kept(&self) -> bool {
        self.spec.kind == StateKind::Kept
    }

    fn is_saved(&self) -> bool {
        self.is_kept() && self.has_been_own
    }

    /// Whether it is new here, and a permit may yet show this dropped row to be its own.
    fn may_continue(&self, row: &SavedState) -> bool {
        self.is_kept() && !self.has_been_own && self.is(&row.device, &row.name) && row_for(row, &self.spec).is_some()
    }

    /// Returns true if that is a change.
    fn set_foreign(&mut self, is_foreign: bool) -> bool {
        self.rate.take_if(|_| is_foreign);
        if self.is_foreign && !is_foreign {
            self.backdate_row();
        }
        std::mem::replace(&mut self.is_foreign, is_foreign) != is_foreign
    }

    /// Returns true if rules have begun or ceased to do without it.
    fn follow_absence(&mut self, out: &mut Outside) -> bool {
        self.missing_since = self.is_missing().then(|| self.missing_since.unwrap_or(out.now));
        let is_over = self.missing_since.is_some_and(|since| out.has_come(since + LONGEST_HAND_OVER));
        std::mem::replace(&mut self.is_done_without, is_over) != is_over
    }

    fn is_missing(&self) -> bool {
        self.is_foreign || self.unsaved.as_ref().is_some_and(|unsaved| unsaved.is_overdue)
    }

    fn is_timer(&self) -> bool {
        self.spec.is_timer()
    }

    fn is_commanded_by(&self, output: &Output) -> bool {
        self.is_for(output) && !self.is_foreign
    }

    /// Whether a command to this output is for it.
    fn is_for(&self, output: &Output) -> bool {
        let is_declared_so = || matches!(&output.kind, OutputKind::State(spec) if spec.declares_the_same(&self.spec));
        self.is(&output.device, &output.name) && is_declared_so()
    }

    fn must_save(&self, row: &[Number]) -> bool {
        self.is_kept() && (self.is_foreign || !self.has_row(row))
    }

    /// Makes this the jump that waits for the disk, and returns true, unless one waits already. Once that is overdue the state
    /// is missing, so a command cannot rest on its old row, and the latest stands.
    fn await_disk(&mut self, row: &Values, doubt: Doubt, now: Instant) -> bool {
        self.rate = None;
        let (since, is_overdue) = match &mut self.unsaved {
            None => (now, false),
            Some(waiting) if waiting.jump == *row => {
                waiting.doubt = doubt;
                return false;
            }
            Some(waiting) if waiting.is_overdue => (waiting.since, true),
            Some(_) => return false,
        };
        self.unsaved = Some(Unsaved { jump: row.clone(), edition: None, since, is_overdue, doubt });
        true
    }

    /// Jumps if the disk has synced, and goes missing if that is overdue. Returns true if it has done either.
    fn follow_disk(&mut self, has_had_a_permit: bool, out: &mut Outside) -> bool {
        if let Some(saved) = self.unsaved.take_if(|unsaved| unsaved.edition.is_some_and(|it| out.disk.has_synced(it))) {
            self.jump(&saved.jump, out.now);
            self.doubt = saved.doubt;
            self.is_set_early = !has_had_a_permit;
            self.is_foreign &= has_had_a_permit;
            return true;
        }
        let Some(unsaved) = self.unsaved.as_mut().filter(|unsaved| !unsaved.is_overdue) else { return false };
        unsaved.is_overdue = out.has_come(unsaved.since + LONGEST_SAVE);
        unsaved.is_overdue
    }

    fn starts(&self) -> Values {
        self.spec.columns.iter().map(|column| column.start).collect()
    }

    fn has_row(&self, row: &[Number]) -> bool {
        self.row().eq(row.iter().copied())
    }

    fn row(&self) -> impl Iterator<Item = Number> {
        self.fine.iter().map(|fine| Number::from_millionths(fine / FINE).expect("it is within its range"))
    }

    fn set(&mut self, row: &[Number]) {
        self.fine = self.spec.columns.iter().zip(row).map(|(column, &value)| within(column, fine(value))).collect();
    }

    fn jump(&mut self, row: &[Number], now: Instant) {
        self.set(row);
        (self.jumped, self.timer.held_until) = (now, None);
        self.doubt.end();
    }

    fn integrate(&mut self, now: Instant) {
        if let Some((rate, ends)) = &self.rate {
            let micros = (now.min(*ends) - self.integrated).as_micros() as i128;
            for ((value, rate), column) in self.fine.iter_mut().zip(rate).zip(&self.spec.columns) {
                *value = within(column, *value + i128::from(rate.millionths()) * micros);
            }
        }
        self.integrated = now;
    }

    /// With the row that it is about to jump to, if there is one.
    fn to_saved(&self) -> SavedState {
        let row: Values = self.unsaved.as_ref().map_or_else(|| self.row().collect(), |it| it.jump.clone());
        let columns = self.spec.columns.iter().map(|column| column.name.clone()).zip(row).collect();
        SavedState { device: self.device.clone(), name: self.name.clone(), columns }
    }
}

fn fine(value: Number) -> i128 {
    i128::from(value.millionths()) * FINE
}

fn within(column: &StateColumn, value: i128) -> i128 {
    value.max(fine(column.low)).min(fine(column.high))
}
