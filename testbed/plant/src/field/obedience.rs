//! Notes when a gateway would first confirm each override, and which rows of schedules it offers.

use std::time::Duration;

use poletop_gateway::{Gateway, Source};
use poletop_plan::{Input, PlanName};
use poletop_record::{Obedience, RowSpell, RowTurn, ScheduledRows, Time, Watch};
use smallvec::SmallVec;

/// Between two turns of a gateway that was not paused meanwhile.
const LONGEST_GAP: Duration = Duration::from_millis(300);

/// Call it whenever the gateway has run. A scenario's operator gives the id of its request as the reason.
pub fn note_confirmations(obedience: &mut Obedience, now: Time, gateway: &Gateway) {
    for (terms, device) in gateway.confirmed_overrides() {
        if !obedience.confirmed.get(&terms.reason).is_some_and(|devices| devices.contains_key(&device.id)) {
            obedience.confirmed.entry(terms.reason.clone()).or_default().insert(device.id.clone(), now);
        }
    }
}

/// The schedules that can bound what one start of a gateway writes.
#[derive(Default)]
pub struct Followed {
    schedules: Vec<Input>,
    /// The plans of the last assignment that had none, so that its inputs are gone through only once.
    unscheduled: SmallVec<[PlanName; 2]>,
}

impl Followed {
    pub fn is_empty(&self) -> bool {
        self.schedules.is_empty()
    }

    /// Call it whenever the gateway has run.
    pub fn note_turns(&mut self, turns: &mut Vec<RowTurn>, now: Time, started: Time, gateway: &Gateway) {
        let Some(assignment) = gateway.assignment() else { return };
        let plans = assignment.duties.iter().map(|duty| duty.plan);
        if self.is_empty()
            && plans.clone().eq(self.unscheduled.iter().copied())
            && gateway.bounding_states().next().is_none()
        {
            return;
        }
        let assigned = assignment.duties.iter().flat_map(|duty| duty.inputs.iter()).filter(|input| input.is_scheduled);
        let is_same = |one: &Input, other: &Input| (&one.name, &one.device) == (&other.name, &other.device);
        let mut left = std::mem::replace(&mut self.schedules, assigned.cloned().collect());
        self.unscheduled = plans.filter(|_| self.is_empty()).collect();
        left.retain(|old| !self.schedules.iter().any(|input| is_same(input, old)));
        let schedules = self.schedules.iter().chain(&left).map(|input| (input, gateway.read_own(input)));
        let mut states = Vec::from_iter(gateway.bounding_states().map(|(input, row)| (input, row.clone())));
        states.sort_by_key(|(input, _)| (&input.name, &input.device));
        states.dedup_by(|older, newer| is_same(older.0, newer.0));
        for (input, values) in schedules.chain(states) {
            let (schedule, device) = (input.name.clone(), input.device.id.clone());
            let values = values.map(|values| values.to_vec());
            match turns.iter_mut().rfind(|it| (&it.schedule, &it.device) == (&schedule, &device)) {
                Some(last) if last.start.1 == started && last.values == values => last.to = now,
                _ => {
                    let start = (assignment.gateway.clone(), started);
                    turns.push(RowTurn { schedule, device, start, from: now, to: now, values })
                }
            }
        }
        // A device that has left the assignment is still owed its fail-safe, under the row of that moment.
        let is_leased =
            |input: &Input| gateway.in_force().any(|it| it.device == input.device && it.source == Source::Rule);
        self.schedules.extend(left.into_iter().filter(is_leased));
    }
}

/// Call it at each of the gateway's turns.
pub fn note_rows(
    rows: &mut ScheduledRows,
    (now, second): (Time, i64),
    (started, last_turn): (Time, Time),
    gateway: &Gateway,
) {
    let Some(assignment) = gateway.assignment() else { return };
    for input in assignment.duties.iter().flat_map(|duty| duty.inputs.iter()).filter(|input| input.is_scheduled) {
        rows.calendar.entry(second).or_insert(now);
        let goes_on = |it: &Watch| {
            (&it.schedule, &it.device, &it.columns) == (&input.name, &input.device.id, &input.columns)
                && it.spells.last().is_some_and(|last| last.to >= last_turn)
        };
        let place = rows.watches.iter().rposition(goes_on).unwrap_or_else(|| {
            let (schedule, device, columns) = (input.name.clone(), input.device.id.clone(), input.columns.clone());
            rows.watches.push(Watch {
                schedule,
                device,
                columns,
                gateway: assignment.gateway.clone(),
                started,
                spells: Vec::new(),
            });
            rows.watches.len() - 1
        });
        let (values, spells) = (gateway.read_own(input).map(|values| values.to_vec()), &mut rows.watches[place].spells);
        let is_controlled =
            gateway.in_force().any(|write| write.device == input.device && write.source == Source::Rule);
        match spells
            .last_mut()
            .filter(|last| last.values == values && last.is_controlled == is_controlled && now - last.to < LONGEST_GAP)
        {
            Some(last) => last.to = now,
            None => spells.push(RowSpell { from: now, to: now, values, is_controlled }),
        }
    }
}
