//! The language's states: rows that the gateway keeps, changes on command, and reports like readings.
//!
//! They live here because a gateway is the one node that no failover replaces. A `next` that changes a row is a *jump*,
//! and a command is ignored unless every reading behind it was taken after the last jump. So one reading causes at most
//! one jump, however many hosts answer.

use std::sync::Arc;
use std::time::Duration;

use poletop_number::Number;
use poletop_plan::{Command, DeviceName, Input, Output, OutputKind, StateColumn, StateSpec};
use poletop_protocol::leaf::Values;
use poletop_protocol::timing::LEASE;
use serde::{Deserialize, Serialize};

use crate::Instant;
use crate::outside::Outside;

/// How often `kept` states are saved if they have moved.
const SAVE_PERIOD: Duration = Duration::from_secs(60);
/// A value is held in millionths of its last place. A rate times microseconds is a whole number of those.
const FINE: i128 = 1_000_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedState {
    device: DeviceName,
    name: Arc<str>,
    columns: Vec<(Arc<str>, Number)>,
}

pub struct States {
    states: Vec<State>,
    /// What the disk held at the start, until an assignment says which states there are.
    restored: Vec<SavedState>,
    next_save: Instant,
    /// Counts jumps, so that a leaf can tell whether there have been any.
    pub edition: u64,
    /// While this is set, no command moves any state.
    pub is_frozen: bool,
}

struct State {
    device: DeviceName,
    name: Arc<str>,
    spec: Arc<StateSpec>,
    fine: Vec<i128>,
    /// Up to when the rate has been added in.
    integrated: Instant,
    /// For each second, and when it ends.
    rate: Option<(Values, Instant)>,
    jumped: Instant,
    /// A jump of a `kept` state, which is not made until this edition of the disk is synced.
    unsaved: Option<(Values, u64)>,
}

impl States {
    pub fn new(restored: Vec<SavedState>) -> States {
        States { states: Vec::new(), restored, next_save: Instant::LONG_AGO, edition: 0, is_frozen: false }
    }

    /// A state stays if its name and columns do, clamped to the new ranges. Any change to its declaration is a jump.
    pub fn follow<'a>(&mut self, outputs: impl Iterator<Item = &'a Output>, out: &mut Outside) {
        self.advance(out);
        let mut old = std::mem::take(&mut self.states);
        for Output { device, name, kind } in outputs {
            let OutputKind::State(spec) = kind else { continue };
            let known =
                old.iter().position(|it| it.device == *device && it.name == *name).map(|at| old.swap_remove(at));
            self.states.push(match known {
                Some(state) if state.spec == *spec => state,
                _ => {
                    let restored =
                        self.restored.iter().find(|it| spec.kept && it.device == *device && it.name == *name);
                    // A jump that was waiting for the disk has not been reported, so it is never made.
                    let known = known.map(|state| State { unsaved: None, ..state });
                    State::new(device, name, spec, known.as_ref().map(State::to_saved).as_ref().or(restored), out.now)
                }
            });
        }
        // The rows go to the disk in the same edition as the assignment that says what they are.
        self.restored.clear();
        self.save(out);
        self.edition += 1;
    }

    fn find(&self, device: &DeviceName, name: &str) -> Option<usize> {
        self.states.iter().position(|state| state.device == *device && *state.name == *name)
    }

    /// `None` if there is no such state, or it lacks a column.
    pub fn read(&self, input: &Input) -> Option<Values> {
        let state = &self.states[self.find(&input.device, &input.name)?];
        let value = |wanted: &Arc<str>| state.row().nth(state.spec.columns.iter().position(|it| it.name == *wanted)?);
        input.columns.iter().map(value).collect()
    }

    /// Each state's device, name, declaration and row.
    pub fn rows(&self) -> impl Iterator<Item = (&DeviceName, &Arc<str>, &StateSpec, Values)> {
        self.states.iter().map(|state| (&state.device, &state.name, &*state.spec, state.row().collect()))
    }

    /// `oldest` is when the oldest reading behind the command was taken, at the latest. Says whether it was obeyed.
    pub fn obey(&mut self, output: &Output, command: &Command, oldest: Instant, out: &mut Outside) -> bool {
        let Some(state) = self.find(&output.device, &output.name).map(|at| &mut self.states[at]) else { return false };
        let is_same_state = matches!(&output.kind, OutputKind::State(spec) if *spec == state.spec);
        if !is_same_state || oldest <= state.jumped || state.unsaved.is_some() {
            return false;
        }
        state.rate = if let Command::Rate(rate) = command { Some((rate.clone(), oldest + LEASE)) } else { None };
        match command {
            _ if self.is_frozen => {}
            Command::Next(row) if state.row().eq(row.iter().copied()) => state.set(row),
            Command::Next(row) if state.spec.kept => {
                state.unsaved = Some((row.clone(), 0));
                self.save(out);
            }
            Command::Next(row) => {
                state.jump(row, out.now);
                self.edition += 1;
            }
            _ => {}
        }
        true
    }

    /// Brings every state up to now.
    pub fn advance(&mut self, out: &mut Outside) {
        for state in &mut self.states {
            state.rate.take_if(|_| self.is_frozen);
            state.integrate(out.now);
            if let Some((row, _)) = state.unsaved.take_if(|(_, edition)| out.disk.has_synced(*edition)) {
                state.jump(&row, out.now);
                self.edition += 1;
            }
        }
        if out.now >= self.next_save && self.states.iter().any(|state| state.spec.kept) {
            self.save(out);
        }
    }

    fn save(&mut self, out: &mut Outside) {
        self.next_save = out.now + SAVE_PERIOD;
        let rows = Vec::from_iter(self.states.iter().filter(|state| state.spec.kept).map(State::to_saved));
        let is_awaited = self.states.iter().any(|state| state.unsaved.is_some());
        if is_awaited || out.disk.saved().states != rows {
            let edition = out.disk.change(|saved| saved.states = rows);
            self.states.iter_mut().filter_map(|state| state.unsaved.as_mut()).for_each(|unsaved| unsaved.1 = edition);
        }
    }
}

impl State {
    fn new(
        device: &DeviceName,
        name: &Arc<str>,
        spec: &Arc<StateSpec>,
        earlier: Option<&SavedState>,
        now: Instant,
    ) -> State {
        let earlier_value = |column: &StateColumn| Some(earlier?.columns.iter().find(|it| it.0 == column.name)?.1);
        let has_as_many = earlier.is_some_and(|earlier| earlier.columns.len() == spec.columns.len());
        let kept: Option<Values> = spec.columns.iter().map(earlier_value).collect();
        let row =
            kept.filter(|_| has_as_many).unwrap_or_else(|| spec.columns.iter().map(|column| column.start).collect());
        let (device, name, spec) = (device.clone(), name.clone(), spec.clone());
        let mut state =
            State { device, name, spec, fine: Vec::new(), integrated: now, rate: None, jumped: now, unsaved: None };
        state.set(&row);
        state
    }

    fn row(&self) -> impl Iterator<Item = Number> {
        self.fine.iter().map(|fine| Number::from_millionths(fine / FINE).expect("it is within its range"))
    }

    fn set(&mut self, row: &[Number]) {
        self.fine = self.spec.columns.iter().zip(row).map(|(column, &value)| within(column, fine(value))).collect();
    }

    fn jump(&mut self, row: &[Number], now: Instant) {
        self.set(row);
        self.jumped = now;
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
        let row: Values = self.unsaved.as_ref().map_or_else(|| self.row().collect(), |(row, _)| row.clone());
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
