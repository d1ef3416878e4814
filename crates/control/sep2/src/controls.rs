//! Turns one device's leased setpoints into the controls that it reads.
//!
//! A control cannot be edited, so a lease is renewed by a newer control with the same values, which has begun already
//! and supersedes the last. Controls are made only when the client polls, so that it is never shown one that was out of
//! date before it asked. One control carries every output, and an output with no lease rides along at its fail-safe:
//! clients disagree on what happens when overlapping controls have different outputs.
//!
//! Lists are in order of start, and then of the newest. So the control in force starts no later than any that is listed, which puts
//! it first: a client that reads one short page cannot miss a stop.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::identity::digest;
use crate::{Lfdi, Output, Period, Refused, Setpoint, Terms, Time, Values};

/// A day in steps of five minutes.
pub const MOST_PERIODS: usize = 288;
/// Of those that have been withdrawn and have yet to end. A client that responds to controls has one or two.
const MOST_WITHDRAWN: usize = MOST_PERIODS + 12;
/// Of those that are off the list, and are remembered for the sake of a late response.
const MOST_PAST: usize = 4;
/// The standard's limit.
const MOST_STAGGER_S: u16 = 3600;
/// For so long after its first page, a list stays as it is for the later ones.
const PAGING_S: i64 = 5;
/// The statuses of a response.
const RECEIVED: u8 = 1;
const STARTED: u8 = 2;
const COMPLETED_CANCELLED_OR_SUPERSEDED: [u8; 3] = [3, 6, 7];

#[derive(Debug, Default)]
pub(crate) struct Controls {
    device: Lfdi,
    setpoints: BTreeMap<Output, Setpoint>,
    schedule: Vec<Period>,
    pub(crate) told: Told,
    /// Whether that has changed since it was last kept.
    pub(crate) is_unkept: bool,
    past: Vec<Control>,
    /// When the list was last brought up to date.
    updated: Option<Time>,
    /// When the device last asked for them.
    pub(crate) polled: Option<Time>,
    /// Its setpoints are not all known, and what it has been told is better than a part of them.
    is_withheld: bool,
}

/// All that a client may be acting on. It outlasts a restart.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Told {
    /// The last fail-safe of each output that the device has ever had. `None` until one or all are known.
    default: Option<Values>,
    /// What the leases last called for, with only the outputs that have one.
    granted: Vec<Period>,
    /// In the standard's order: by start, and then the newest first.
    listed: Vec<Control>,
    /// Clients order controls by the second of their creation, so no two that overlap may share one.
    last_created: Time,
    /// Whether this client has read any of it.
    is_read: bool,
    /// It is from a disk that may be old, so the client may since have been told something stricter.
    is_doubted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Control {
    pub(crate) id: u64,
    pub(crate) created: Time,
    pub(crate) period: Period,
    pub(crate) ramp_cs: Option<u16>,
    /// It is looser than the default, so its end must not wait. A client may post an outcome before it acts, however long that takes.
    pub(crate) asks_only_for_a_receipt: bool,
    withdrawn: Option<(Status, Time)>,
}

/// With the standard's numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Status {
    Scheduled = 0,
    Active = 1,
    Cancelled = 2,
    Superseded = 4,
}

impl Control {
    /// And since when.
    pub(crate) fn status(&self, now: Time) -> (Status, Time) {
        match self.withdrawn {
            Some(withdrawn) => withdrawn,
            None if now < self.period.start => (Status::Scheduled, self.created),
            None => (Status::Active, self.takes_effect()),
        }
    }

    /// Its start may be long before that.
    pub(crate) fn takes_effect(&self) -> Time {
        self.created.max(self.period.start)
    }

    pub(crate) fn duration_s(&self) -> i64 {
        self.period.end - self.period.start - i64::from(self.period.stagger_s)
    }

    fn stands(&self) -> bool {
        self.withdrawn.is_none()
    }
}

fn overlap(one: &Period, other: &Period) -> bool {
    one.start < other.end && other.start < one.end
}

impl Controls {
    pub(crate) fn withheld(device: Lfdi, told: Told) -> Controls {
        Controls { device, told, is_withheld: true, ..Controls::default() }
    }

    /// The device has become another row's, whose setpoints have yet to come.
    pub(crate) fn withhold(&mut self) {
        *self = Controls { polled: self.polled, ..Controls::withheld(self.device, std::mem::take(&mut self.told)) };
    }

    pub(crate) fn publish(&mut self) {
        self.is_unkept |= std::mem::take(&mut self.told.is_doubted) || self.told.default.is_none();
        self.told.default.get_or_insert_default();
        self.is_withheld = false;
    }

    pub(crate) fn is_withheld(&self) -> bool {
        self.is_withheld
    }

    /// Whether there is not even an earlier default that is safe to repeat.
    pub(crate) fn is_unknown(&self) -> bool {
        self.is_withheld && (self.told.default.is_none() || self.told.is_doubted)
    }

    pub(crate) fn doubt(&mut self) {
        self.is_unkept |= !std::mem::replace(&mut self.told.is_doubted, true);
    }

    pub(crate) fn is_read(&self) -> bool {
        self.told.is_read
    }

    pub(crate) fn note_that_it_is_read(&mut self) {
        self.is_unkept |= !std::mem::replace(&mut self.told.is_read, true);
    }

    /// Gives what is left to a client that loses the device: the default, and controls that its next poll cancels.
    pub(crate) fn part_with_its_client(&mut self) -> Controls {
        let Told { last_created, is_doubted, .. } = self.told;
        let next = Told { default: self.told.default.clone(), last_created, is_doubted, ..Told::default() };
        (self.polled, self.is_unkept) = (None, true);
        let told = std::mem::replace(&mut self.told, next);
        Controls { is_withheld: told.default.is_none(), ..Controls::withheld(self.device, told) }
    }

    /// A client that gets the device back still has what it was told.
    pub(crate) fn take_over(&mut self, former: Controls) {
        let (default, last_created) = (self.told.default.take(), self.told.last_created.max(former.told.last_created));
        let (default, is_doubted) = (default.or(former.told.default), self.told.is_doubted);
        self.told = Told { default, last_created, is_doubted, granted: Vec::new(), ..former.told };
    }

    pub(crate) fn write(&mut self, output: Output, setpoint: Setpoint) -> Result<(), Refused> {
        let held = self.setpoints.entry(output).or_insert(setpoint);
        if setpoint.version < held.version {
            return Err(Refused::Outdated(held.version));
        }
        *held = setpoint;
        self.set_failsafe(output, setpoint.failsafe);
        Ok(())
    }

    /// For a client that has been shut out, which has no setpoints to wait for.
    pub(crate) fn publish_if_known(&mut self) {
        self.is_withheld = self.told.default.is_none();
    }

    pub(crate) fn set_failsafe(&mut self, output: Output, value: u32) {
        self.is_unkept |= self.told.default.get_or_insert_default().insert(output, value) != Some(value);
    }

    pub(crate) fn set_schedule(&mut self, periods: Vec<Period>) -> Result<(), Refused> {
        let is_sound = |period: &Period| {
            let length = period.end.checked_sub(period.start).and_then(|length| u32::try_from(length).ok());
            period.stagger_s <= MOST_STAGGER_S && length > Some(period.stagger_s.into()) && !period.values.is_empty()
        };
        if periods.len() > MOST_PERIODS {
            Err(Refused::Invalid("a schedule has 288 periods at most"))
        } else if !periods.iter().all(is_sound) {
            Err(Refused::Invalid("a period needs a value, and must outlast its stagger, which is an hour at most"))
        } else if !periods.is_sorted_by(|earlier, later| earlier.end <= later.start) {
            Err(Refused::Invalid("periods must be in order, and must not overlap"))
        } else {
            self.schedule = periods;
            Ok(())
        }
    }

    /// The values of the default control.
    pub(crate) fn failsafes(&self) -> Values {
        self.told.default.clone().unwrap_or_default()
    }

    pub(crate) fn listed(&self) -> &[Control] {
        &self.told.listed
    }

    pub(crate) fn may_decide(&self, now: Time) -> bool {
        now > self.told.last_created
    }

    /// Whether a page after the first belongs to a reading that has begun. A change under it would hide or repeat controls.
    pub(crate) fn is_being_read(&self, now: Time) -> bool {
        self.updated.is_some_and(|at| (at..=at + PAGING_S).contains(&now))
    }

    /// Brings the list up to date, for a client that is about to read it.
    pub(crate) fn poll(&mut self, now: Time, terms: &Terms) {
        self.updated = Some(now);
        self.schedule.retain(|period| now < period.end);
        // By a slow clock it still runs, and is cancelled by leaving the list. So the next must have begun by that clock too.
        let slowest = now - i64::from(terms.clock_error_s);
        let has_just_ended = self.listed().iter().any(|it| it.stands() && (slowest + 1..=now).contains(&it.period.end));
        self.unlist(|control| control.period.end <= now);
        if self.is_withheld || !self.may_decide(now) {
            return;
        }
        let (default, first) = (self.failsafes(), self.told.listed.first().map_or(now, |it| it.period.start));
        let granted = timeline::leases(&self.setpoints, &self.told.granted, (first, now), terms);
        let periods = match granted.is_empty() {
            true => {
                let first = if has_just_ended { first.min(slowest) } else { first };
                timeline::unleased(&self.covered_schedule(&default, now), (first, now))
            }
            false => timeline::leased(self.device, &granted, &self.schedule, &default, now),
        };
        self.told.granted = granted;
        let mut missing = BTreeMap::from_iter(periods.into_iter().map(|period| (period.start, period)));

        for control in self.told.listed.iter_mut().filter(|control| control.stands()) {
            let start = control.period.start;
            if missing.get(&start) == Some(&control.period) && control.ramp_cs == terms.ramp_cs {
                missing.remove(&start);
            } else {
                (control.withdrawn, self.is_unkept) = (Some((Status::Superseded, now)), true);
            }
        }
        for period in missing.into_values() {
            let ramp_cs = terms.ramp_cs;
            let id = digest(&(now, period.start, period.end, period.stagger_s, &period.values, ramp_cs));
            let asks_only_for_a_receipt = period.values.iter().any(|(output, it)| Some(it) > default.get(output));
            self.told.listed.push(Control {
                id,
                created: now,
                period,
                ramp_cs,
                asks_only_for_a_receipt,
                withdrawn: None,
            });
            (self.told.last_created, self.is_unkept) = (now, true);
        }
        self.cancel_the_unreplaced(now);
        self.told.listed.sort_by_key(|control| (control.period.start, -control.created));
        let mut excess =
            self.listed().iter().filter(|control| !control.stands()).count().saturating_sub(MOST_WITHDRAWN);
        self.unlist(|control| {
            let goes = excess > 0 && !control.stands();
            excess -= usize::from(goes);
            goes
        });
    }

    /// A client may never wind down a staggered control that is cancelled as it runs. So a period at the default takes its place.
    fn covered_schedule(&self, default: &Values, now: Time) -> Vec<Period> {
        let running = self.listed().iter().map(|it| &it.period).filter(|it| it.stagger_s > 0 && it.start <= now);
        let next = self.schedule.first().map_or(Time::MAX, |it| it.start);
        let cover = running.max_by_key(|it| it.end).filter(|_| now < next);
        let cover = cover.map(|it| Period { end: it.end.min(next), stagger_s: 0, values: default.clone(), ..*it });
        cover.into_iter().chain(self.schedule.iter().cloned()).collect()
    }

    /// Notes the client's response. If the control is still remembered, it gives its values and what the status means.
    pub(crate) fn respond(&mut self, id: u64, status: u8) -> Option<(Values, u8)> {
        let control = self.listed().iter().chain(&self.past).find(|control| control.id == id)?.clone();
        let had_begun = status == RECEIVED && control.period.start <= control.created;
        // A client that has a running control has dropped those that it supersedes, whether or not it is asked to say so.
        let is_dropped = |it: &Control| match it.withdrawn {
            Some((Status::Superseded, _)) if had_begun && it.asks_only_for_a_receipt => it.created < control.created,
            withdrawn => withdrawn.is_some() && it.id == id && COMPLETED_CANCELLED_OR_SUPERSEDED.contains(&status),
        };
        self.is_unkept |= self.listed().iter().any(is_dropped);
        self.unlist(is_dropped);
        Some((control.period.values, if had_begun && control.asks_only_for_a_receipt { STARTED } else { status }))
    }

    /// Some clients ignore the mark, and find out for themselves what is superseded. So a control bears it only while a
    /// running control is sure to overlap it, and has all its outputs.
    fn cancel_the_unreplaced(&mut self, now: Time) {
        let running = self.listed().iter().find(|control| control.stands() && control.period.start <= now);
        let running = running.map(|control| (control.created, control.period.clone()));
        for control in &mut self.told.listed {
            let is_replaced = running.as_ref().is_some_and(|(created, period)| {
                let has_its_outputs = control.period.values.keys().all(|output| period.values.contains_key(output));
                let surely_overlaps =
                    period.stagger_s + control.period.stagger_s == 0 && overlap(period, &control.period);
                control.created < *created && has_its_outputs && surely_overlaps
            });
            if matches!(control.withdrawn, Some((Status::Superseded, _))) && !is_replaced {
                (control.withdrawn, self.is_unkept) = (Some((Status::Cancelled, now)), true);
            }
        }
    }

    fn unlist(&mut self, mut goes: impl FnMut(&Control) -> bool) {
        self.past.extend(self.told.listed.extract_if(.., |control| goes(control)));
        self.past.drain(..self.past.len().saturating_sub(MOST_PAST));
    }
}

#[cfg(test)]
mod tests;
mod timeline;
