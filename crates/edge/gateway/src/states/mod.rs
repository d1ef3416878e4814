//! The language's states: rows that the gateway keeps, changes on command, and reports like readings.
//!
//! They live here because a gateway is the one node that no failover replaces. A `next` that changes a row is a *jump*,
//! and a command is ignored unless every reading behind it was taken after the last jump. So one reading causes at most
//! one jump, however many hosts answer.
//!
//! `row` has a state's values, `commands` moves them, and `reading` gives them to the rules. `forms` follows deploys. A `kept` state
//! is also in someone's `custody`, and is `saving` its jumps. A `timer` counts by itself, and its `ends` are remembered.

mod commands;
mod custody;
mod ends;
mod forms;
mod reading;
mod remembering;
mod row;
mod saving;
mod timer;

use std::collections::BTreeSet;
use std::sync::Arc;

use poletop_plan::{Command, DeviceName, Output, OutputKind, PlanName, Revision, StateKind, StateSpec};
use poletop_protocol::leaf::Values;
use poletop_protocol::timing::UNWATCHED;

pub use self::commands::Evidence;
use self::custody::{Custody, Keeping};
pub use self::custody::{Progress, Tenure, Trust};
use self::forms::Dropped;
use self::remembering::Dating;
use self::row::{FINE, fine, in_order_of, within};
use self::saving::{Setting, Unsaved};
use self::timer::Timer;
use crate::Instant;
use crate::by_device::{ByDevice, OfDevice};
use crate::kept_rows::{self, Rows};
use crate::outside::Outside;
use crate::recent::Columns;
use crate::recent::Recent;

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
    /// The last for which each state was compared with its namesakes.
    compared: Revision,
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
    /// When the last command that it was free to follow will be too old. `None` once it is.
    tended: Option<Instant>,
    denial: Option<commands::Denial>,
    /// As in the [`Evidence`] that it last obeyed.
    unreached: Option<(PlanName, u32)>,
    fine: Vec<i128>,
    /// Up to when the rate has been added in.
    integrated: Instant,
    /// For each second, and when it ends.
    rate: Option<(Values, Instant)>,
    /// For a timer, this is also from when it counts.
    jumped: Instant,
    /// When a command last made it jump.
    acted: Instant,
    dating: Dating,
    /// See [`Output::awaits_reports`].
    awaits_reports: bool,
    /// Whether it has jumped, or has ignored a command that would have moved it, and no readings from after its jump have come since.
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

impl OfDevice for State {
    fn device(&self) -> &DeviceName {
        &self.device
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
            compared: Revision(0),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.states.iter().next().is_none()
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
        self.edition += u64::from(state.follow_atom(output, evidence.planned) | state.tend(command, evidence, out.now));
        if !state.admits(command, evidence) {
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

    /// No answer so far vouches for anything any longer, so rates end and timers start again.
    pub fn void_rates(&mut self, now: Instant) {
        for state in self.states.iter_mut().chain(self.dropped.iter_mut().map(|it| &mut it.state)) {
            state.rate = None;
            state.void_spell(now);
        }
    }

    /// Brings every state up to now.
    pub fn advance(&mut self, out: &mut Outside) {
        for state in self.states.iter_mut().chain(self.dropped.iter_mut().map(|it| &mut it.state)) {
            state.rate.take_if(|_| self.is_frozen);
            self.edition += u64::from(self.is_frozen && state.timer.freeze());
            state.integrate(out.now);
            let has_counted = !self.is_frozen && state.follow_spell(out);
            let is_left = state.tended.take_if(|&mut tended| out.has_come(tended)).is_some() | state.follow_denial(out);
            self.edition += u64::from(state.follow_saving(&self.keeping, out) || has_counted || is_left);
        }
        // Only a gateway that is assigned a state may give it up. An old plan's frames count under any later plan that sends the same.
        for state in self.states.iter_mut() {
            self.edition += u64::from(state.follow_absence(&self.keeping, out));
        }
        self.copy_leading_forms(out);
    }
}

impl State {
    fn new(
        output: &Output,
        spec: &Arc<StateSpec>,
        since: Revision,
        earlier: Option<&kept_rows::Columns>,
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
            tended: Some(now + UNWATCHED),
            denial: None,
            unreached: None,
            fine: Vec::new(),
            integrated: now,
            rate: None,
            jumped: now,
            acted: if spec.kind == StateKind::Kept { now } else { Instant::LONG_AGO },
            dating: if spec.kind == StateKind::Kept { Dating::Presumed } else { Dating::Known },
            awaits_reports: output.awaits_reports,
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
}
