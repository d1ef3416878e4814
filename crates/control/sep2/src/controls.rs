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

use crate::identity::digest;
use crate::{Output, Period, Refused, Setpoint, Terms, Time, Values};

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
/// On either side of the present, since a duration has 32 bits.
const LONGEST_S: i64 = i32::MAX as i64;

#[derive(Debug, Default)]
pub(crate) struct Controls {
    setpoints: BTreeMap<Output, Setpoint>,
    schedule: Vec<Period>,
    /// What the leases last called for. A scheduled period may cut into it.
    granted: Option<Period>,
    /// In the standard's order: by start, and then the newest first.
    listed: Vec<Control>,
    past: Vec<Control>,
    /// Clients order controls by the second of their creation, so no two that overlap may share one.
    last_created: Time,
    /// When the list was last brought up to date.
    updated: Option<Time>,
    /// When the device last asked for them.
    pub(crate) polled: Option<Time>,
    /// Its setpoints are not all known yet, and what it has from an earlier server is better than a part of them.
    pub(crate) is_withheld: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Control {
    pub(crate) id: u64,
    pub(crate) created: Time,
    pub(crate) period: Period,
    pub(crate) ramp_cs: Option<u16>,
    withdrawn: Option<(Status, Time)>,
}

/// With the standard's numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    pub(crate) fn withheld() -> Controls {
        Controls { is_withheld: true, ..Controls::default() }
    }

    pub(crate) fn write(&mut self, output: Output, setpoint: Setpoint) -> Result<(), Refused> {
        let held = self.setpoints.entry(output).or_insert(setpoint);
        if setpoint.version < held.version {
            return Err(Refused::Outdated(held.version));
        }
        *held = setpoint;
        Ok(())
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
        self.setpoints.iter().map(|(output, setpoint)| (*output, setpoint.failsafe)).collect()
    }

    pub(crate) fn listed(&self) -> &[Control] {
        &self.listed
    }

    pub(crate) fn may_decide(&self, now: Time) -> bool {
        now > self.last_created
    }

    /// Whether a page after the first belongs to a reading that has begun. A change under it would hide or repeat controls.
    pub(crate) fn is_being_read(&self, now: Time) -> bool {
        self.updated.is_some_and(|at| (at..=at + PAGING_S).contains(&now))
    }

    /// Brings the list up to date, for a client that is about to read it.
    pub(crate) fn poll(&mut self, now: Time, terms: &Terms) {
        self.updated = Some(now);
        self.schedule.retain(|period| now < period.end);
        self.unlist(|control| control.period.end <= now);
        if !self.may_decide(now) {
            return;
        }
        self.granted = self.leased(now, terms);
        let mut missing = BTreeMap::from_iter(self.timeline(now).into_iter().map(|period| (period.start, period)));

        for control in self.listed.iter_mut().filter(|control| control.stands()) {
            let start = control.period.start;
            if missing.get(&start) == Some(&control.period) && control.ramp_cs == terms.ramp_cs {
                missing.remove(&start);
            } else {
                control.withdrawn = Some((Status::Superseded, now));
            }
        }
        for period in missing.into_values() {
            let ramp_cs = terms.ramp_cs;
            let id = digest(&(now, period.start, period.end, period.stagger_s, &period.values, ramp_cs));
            self.listed.push(Control { id, created: now, period, ramp_cs, withdrawn: None });
            self.last_created = now;
        }
        self.cancel_the_unreplaced(now);
        self.listed.sort_by_key(|control| (control.period.start, -control.created));
        let mut excess = self.listed.iter().filter(|control| !control.stands()).count().saturating_sub(MOST_WITHDRAWN);
        self.unlist(|control| {
            let goes = excess > 0 && !control.stands();
            excess -= usize::from(goes);
            goes
        });
    }

    /// Notes the client's response, and gives the control's values if it is still remembered.
    pub(crate) fn respond(&mut self, id: u64, status: u8) -> Option<Values> {
        const COMPLETED_CANCELLED_OR_SUPERSEDED: [u8; 3] = [3, 6, 7];
        let values = self.listed.iter().chain(&self.past).find(|control| control.id == id)?.period.values.clone();
        if COMPLETED_CANCELLED_OR_SUPERSEDED.contains(&status) {
            self.unlist(|control| control.id == id && !control.stands());
        }
        Some(values)
    }

    /// The leases have the last word on a period that has begun. But the gateway cannot say ahead that they will follow one that has not, so
    /// they give way to it wherever it is tighter. Whatever of a period outlasts them is published too, in case this is the last poll.
    fn timeline(&self, now: Time) -> Vec<Period> {
        let Some(leased) = &self.granted else { return self.unleased(now) };
        let tightened = |period: &Period| {
            let tightest = |(output, &value): (&Output, &u32)| {
                let scheduled = period.values.get(output).filter(|it| **it < self.setpoints[output].failsafe);
                (*output, scheduled.map_or(value, |it| value.min(*it)))
            };
            Values::from_iter(leased.values.iter().map(tightest))
        };
        let cuts =
            |period: &&Period| (now + 1..leased.end).contains(&period.start) && tightened(period) != leased.values;
        let cut = self.schedule.iter().find(cuts).map_or(leased.end, |period| period.start);
        let mut all = vec![Period { end: cut, ..leased.clone() }];
        for period in &self.schedule {
            if (cut..leased.end).contains(&period.start) {
                let end = period.end.min(leased.end);
                let stagger_s = i64::from(period.stagger_s).min((end - period.start) / 2) as u16;
                all.push(Period { start: period.start, end, stagger_s, values: tightened(period) });
            }
            if leased.end <= period.start {
                all.push(period.clone());
            } else if leased.end < period.end {
                all.push(Period { start: leased.end, stagger_s: 0, ..period.clone() });
            }
        }
        all
    }

    /// The schedule alone. A period that has begun is moved ahead of whatever has been withdrawn, and then has no start to spread.
    fn unleased(&self, now: Time) -> Vec<Period> {
        let mut all = self.schedule.clone();
        if let Some(begun) = all.first_mut().filter(|period| period.start <= now) {
            let start = self.earliest_start(begun.start).max(begun.end - i64::from(u32::MAX));
            if start < begun.start {
                (begun.start, begun.stagger_s) = (start, 0);
            }
        }
        all
    }

    /// Of this and all that are listed. A new control with that start is first on the list.
    fn earliest_start(&self, own: Time) -> Time {
        self.listed.iter().map(|control| control.period.start).fold(own, Time::min)
    }

    /// The period that the leases call for: the last, if it will do.
    fn leased(&mut self, now: Time, terms: &Terms) -> Option<Period> {
        let (poll, error) = (i64::from(terms.poll_s), i64::from(terms.clock_error_s));
        // A control that ends by then may end before the next poll, if that is late and the client's clock is fast.
        let reach = now + poll + poll / 2 + error;
        // A slow clock holds a control for longer.
        let end_of = |setpoint: &Setpoint| setpoint.lease.map(|lease| lease.expires.saturating_sub(error));

        // A lease that is running out would end the control for all, so it is given up early if any other is not.
        let needed = if self.setpoints.values().any(|setpoint| end_of(setpoint) > Some(reach)) { reach } else { now };
        for setpoint in self.setpoints.values_mut().filter(|setpoint| end_of(setpoint) <= Some(needed)) {
            setpoint.lease = None;
        }
        let end = self.setpoints.values().filter_map(end_of).min()?.min(now + LONGEST_S);
        let value_of = |setpoint: &Setpoint| setpoint.lease.map_or(setpoint.failsafe, |lease| lease.value);
        let values: Values = self.setpoints.iter().map(|(output, setpoint)| (*output, value_of(setpoint))).collect();

        let will_do = |held: &&Period| {
            let is_running_out = held.end <= reach && held.end < end;
            // So that one missed poll leaves no gap, if the lease allows. The gain keeps a poll's several reads from each making one.
            let is_worth_renewing = held.end <= reach + poll && held.end + poll / 2 < end;
            held.values == values && held.end <= end && !is_running_out && !is_worth_renewing
        };
        // It has begun by a slow clock too.
        let start = self.earliest_start(now - error).max(now - LONGEST_S);
        Some(self.granted.as_ref().filter(will_do).cloned().unwrap_or(Period { start, end, stagger_s: 0, values }))
    }

    /// Some clients ignore the mark, and find out for themselves what is superseded. So a control bears it only while a
    /// running control is sure to overlap it, and has all its outputs.
    fn cancel_the_unreplaced(&mut self, now: Time) {
        let running = self.listed.iter().find(|control| control.stands() && control.period.start <= now);
        let running = running.map(|control| (control.created, control.period.clone()));
        for control in &mut self.listed {
            let is_replaced = running.as_ref().is_some_and(|(created, period)| {
                let has_its_outputs = control.period.values.keys().all(|output| period.values.contains_key(output));
                let surely_overlaps =
                    period.stagger_s + control.period.stagger_s == 0 && overlap(period, &control.period);
                control.created < *created && has_its_outputs && surely_overlaps
            });
            if matches!(control.withdrawn, Some((Status::Superseded, _))) && !is_replaced {
                control.withdrawn = Some((Status::Cancelled, now));
            }
        }
    }

    fn unlist(&mut self, mut goes: impl FnMut(&Control) -> bool) {
        self.past.extend(self.listed.extract_if(.., |control| goes(control)));
        self.past.drain(..self.past.len().saturating_sub(MOST_PAST));
    }
}

#[cfg(test)]
mod tests;
