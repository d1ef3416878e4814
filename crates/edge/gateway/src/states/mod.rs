//! The language's states: rows that the gateway keeps, changes on command, and reports like readings.
//!
//! They live here because a gateway is the one node that no failover replaces. A `next` that changes a row is a *jump*,
//! and a command is ignored unless every reading behind it was taken after the last jump. So one reading causes at most
//! one jump, however many hosts answer.
//!
//! A state that a deploy drops stays for the plans from before that deploy, which serve until the new ones are whole. So does each
//! earlier *form* of one whose declaration it changes. The newest form that its plan has commanded leads, and the others copy it.

mod commands;
mod keeping;
mod timer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use poletop_number::Number;
use poletop_plan::kept::Drops;
use poletop_plan::{
    Command, DeviceName, Input, Output, OutputKind, PlanName, Revision, StateColumn, StateKind, StateSpec,
};
use poletop_protocol::leaf::Values;
use poletop_protocol::timing::UNWATCHED;

pub use self::commands::Evidence;
use self::keeping::{Custody, Keeping, Setting, Unsaved, in_order_of};
pub use self::keeping::{Progress, Tenure, Trust};
use self::timer::Timer;
use crate::Instant;
use crate::by_device::{ByDevice, OfDevice};
use crate::kept::rows::{self, Rows};
use crate::leaf::OVERLAP;
use crate::outside::Outside;
use crate::recent::{Recent, Stay};
use crate::sensors::Columns;

/// A value is held in millionths of its last place. A rate times microseconds is a whole number of those.
const FINE: i128 = 1_000_000;

pub struct States {
    states: ByDevice<State>,
    /// Those that the newest assignment lacks.
    dropped: ByDevice<Dropped>,
    keeping: Keeping,
    /// The devices of a first permit, until the next assignment.
    never_written: BTreeSet<DeviceName>,
    /// Counts jumps, and states that have gone missing, so that a leaf can tell whether there have been any.
    pub edition: u64,
    /// While this is set, no command moves any state.
    pub is_frozen: bool,
    /// The revision of the newest assignment.
    assigned: Revision,
}

struct State {
    device: DeviceName,
    name: Arc<str>,
    spec: Arc<StateSpec>,
    /// The revision of the first assignment that had it.
    since: Revision,
    /// The same of its first form.
    first_since: Revision,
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
    /// The names of its columns.
    columns: Columns,
    recent: Recent,
    unsaved: Option<Unsaved>,
    custody: Custody,
    setting: Setting,
    missing_since: Option<Instant>,
    /// Rules for which it is `optional` no longer wait for it.
    is_done_without: bool,
}

struct Dropped {
    state: State,
    /// The revision of the last assignment that had it.
    last: Revision,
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

impl States {
    pub fn new(rows: Rows) -> States {
        let (states, dropped, keeping) = (ByDevice::default(), ByDevice::default(), Keeping::new(rows));
        States {
            states,
            dropped,
            keeping,
            never_written: BTreeSet::new(),
            edition: 0,
            is_frozen: false,
            assigned: Revision(0),
        }
    }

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
            state: State { unsaved: None, setting: Setting::None, ..state },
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

    /// Says whether it was obeyed.
    pub fn obey(&mut self, output: &Output, command: &Command, evidence: Evidence, out: &mut Outside) -> bool {
        let may_be_set_early = |state: &State| {
            matches!(command, Command::Next(_))
                && state.is_for(output)
                && self.keeping.may_set_early(state, self.assigned, out)
        };
        let is_meant = |state: &State| state.is_commanded_by(output) || may_be_set_early(state);
        let Some(state) = self.states.find_mut(&output.device, is_meant) else { return false };
        let command = state.heeded(command, evidence);
        self.edition += u64::from(state.follow_atom(output, evidence.planned) | state.tend(command, evidence));
        if !state.admits(command, evidence.oldest) {
            return false;
        }
        match command {
            Command::Next(_) if self.is_frozen => state.unreached = evidence.unreached,
            Command::Next(row) if state.must_save(row) => {
                return state.await_saving(row, out.now);
            }
            _ if state.unsaved.is_some() => return false,
            _ => {
                if matches!(command, Command::Next(_)) && state.is_kept() && state.setting == Setting::None {
                    state.setting = Setting::Unstamped;
                }
                self.edition += u64::from(state.obey(command, evidence, out.now));
            }
        }
        self.edition += u64::from(!self.is_frozen && state.follow_spell(out));
        true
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
            self.edition += u64::from(self.is_frozen && state.timer.freeze());
            state.integrate(out.now);
            let has_counted = !self.is_frozen && state.follow_spell(out);
            let is_left = state.tended.take_if(|&mut tended| out.has_come(tended + UNWATCHED)).is_some();
            self.edition += u64::from(state.follow_saving(&self.keeping, out) || has_counted || is_left);
            self.edition += u64::from(state.follow_absence(&self.keeping, out));
        }
        self.copy_leading_forms(out);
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

    fn new(
        output: &Output,
        spec: &Arc<StateSpec>,
        since: Revision,
        earlier: Option<&rows::Columns>,
        out: &Outside,
    ) -> State {
        let now = out.now;
        let mut state = State {
            device: output.device.clone(),
            name: output.name.clone(),
            spec: spec.clone(),
            since,
            first_since: since,
            has_been_commanded: false,
            tended: Some(now),
            unreached: None,
            fine: Vec::new(),
            integrated: now,
            rate: None,
            jumped: now,
            is_waiting: false,
            timer: Timer::new(spec),
            columns: spec.columns.iter().map(|column| column.name.clone()).collect(),
            recent: Recent::default(),
            unsaved: None,
            custody: if spec.kind == StateKind::Kept { Custody::Awaited } else { Custody::Here },
            setting: Setting::None,
            missing_since: None,
            is_done_without: false,
        };
        state.set(&earlier.and_then(|it| in_order_of(spec, it)).unwrap_or_else(|| state.starts()));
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
        self.set(&row);
        if jumps {
            self.jumped = now.max(leader.jumped + Duration::from_micros(1));
        }
        jumps
    }

    fn is_timer(&self) -> bool {
        self.spec.is_timer()
    }

    fn is_commanded_by(&self, output: &Output) -> bool {
        self.is_for(output) && self.custody.is_here()
    }

    /// Whether a command to this output is for it.
    fn is_for(&self, output: &Output) -> bool {
        let is_declared_so = || matches!(&output.kind, OutputKind::State(spec) if spec.declares_the_same(&self.spec));
        self.is(&output.device, &output.name) && is_declared_so()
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
}

fn fine(value: Number) -> i128 {
    i128::from(value.millionths()) * FINE
}

fn within(column: &StateColumn, value: i128) -> i128 {
    value.max(fine(column.low)).min(fine(column.high))
}
