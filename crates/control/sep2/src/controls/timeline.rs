//! What a device is to follow at each moment: a function of its leases, its schedule, its default and the time.
//!
//! `first` is the earliest start on its list. A period that has begun takes that start, and so is first on the list.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Lfdi, Output, Period, Setpoint, Terms, Time, Values};

/// On either side of the present, since a duration has 32 bits.
const LONGEST_S: i64 = i32::MAX as i64;
/// The rules may take this long to answer the beginning of a period.
const SETTLING_S: i64 = 2;

/// The values that have a lease, up to the end of the shortest. If that may come before the next poll, those that outlast it follow.
/// Each period is one of those that are `held`, if that will do.
pub(super) fn leases(
    setpoints: &BTreeMap<Output, Setpoint>,
    held: &[Period],
    (first, now): (Time, Time),
    terms: &Terms,
) -> Vec<Period> {
    let (poll, error) = (i64::from(terms.poll_s), i64::from(terms.clock_error_s));
    // A control that ends by then may end before the next poll, if that is late and the client's clock is fast.
    let reach = now + poll + poll / 2 + error;
    // It has begun by a slow clock too.
    let begun = first.min(now - error).max(now - LONGEST_S);
    let period_from = |from: Time| {
        // A slow clock holds a control for longer.
        let leases = setpoints.iter().filter_map(|(output, it)| Some((*output, it.lease?)));
        let lasting = leases.filter(|(_, lease)| from < lease.expires.saturating_sub(error));
        let end = lasting.clone().map(|(_, lease)| lease.expires - error).min()?.min(now + LONGEST_S);
        let values = Values::from_iter(lasting.map(|(output, lease)| (output, lease.value)));
        let start = if from == now { begun } else { from };
        let will_do = |held: &&Period| {
            let begins_in_time = held.start == start || from == now && held.start < start;
            let is_running_out = held.end <= reach && held.end < end;
            // So that one missed poll leaves no gap, if the lease allows. The gain keeps a poll's several reads from each making one.
            let is_worth_renewing = held.end <= reach + poll && held.end + poll / 2 < end;
            begins_in_time && held.values == values && held.end <= end && !is_running_out && !is_worth_renewing
        };
        Some(held.iter().find(will_do).cloned().unwrap_or(Period { start, end, stagger_s: 0, values }))
    };
    std::iter::successors(period_from(now), |last| period_from(last.end).filter(|_| last.end <= reach)).collect()
}

/// A lease has the last word on a period that has begun. But the gateway cannot say ahead that it will follow one that has not, so
/// the lease gives way to that wherever it is tighter, and goes on after it. An output with no lease follows the schedule.
pub(super) fn leased(device: Lfdi, leases: &[Period], schedule: &[Period], default: &Values, now: Time) -> Vec<Period> {
    let (start, last) = (leases[0].start, leases[leases.len() - 1].end);
    // A client that starts late would leave a gap, or push the controls that follow beyond their lease.
    let answered = schedule.partition_point(|period| period.start + SETTLING_S <= now);
    let schedule = Vec::from_iter(schedule.iter().map(|period| {
        let end = period.end - i64::from(period.stagger_s);
        let delay = || i64::from(device.delay_s(period.stagger_s)).min((end - period.start) / 2);
        match period.start < last && period.stagger_s > 0 {
            true => Period { start: period.start + delay(), end, stagger_s: 0, values: period.values.clone() },
            false => period.clone(),
        }
    }));
    let values_at = |time: Time| {
        let lease = leases.iter().find(|it| time < it.end).expect("it is before the last one's end");
        let row = schedule.iter().position(|it| (it.start..it.end).contains(&time));
        let value = |(output, &failsafe): (&Output, &u32)| {
            let scheduled = row.and_then(|row| schedule[row].values.get(output).copied());
            let tighter = scheduled.filter(|it| *it < failsafe && row >= Some(answered));
            let leased = lease.values.get(output).map(|it| tighter.unwrap_or(*it).min(*it));
            (*output, leased.or(scheduled).unwrap_or(failsafe))
        };
        Values::from_iter(default.iter().map(value))
    };
    let edges = leases.iter().chain(&schedule).flat_map(|it| [it.start, it.end]);
    let mut all = Vec::<Period>::new();
    for end in BTreeSet::from_iter(edges.filter(|edge| (now + 1..=last).contains(edge))) {
        let start = all.last().map_or(start, |it| it.end);
        let values = values_at(start.max(now));
        match all.last_mut().filter(|it| it.values == values) {
            Some(before) => before.end = end,
            None => all.push(Period { start, end, stagger_s: 0, values }),
        }
    }
    // Whatever outlasts the leases is published too, in case this is the last poll.
    all.extend(schedule.into_iter().filter(|it| last < it.end).map(|it| Period { start: it.start.max(last), ..it }));
    all
}

/// The schedule alone. A period that has begun is moved ahead of whatever has been withdrawn, and then has no start to spread.
pub(super) fn unleased(schedule: &[Period], (first, now): (Time, Time)) -> Vec<Period> {
    let mut all = schedule.to_vec();
    if let Some(begun) = all.first_mut().filter(|period| period.start <= now) {
        let start = first.max(begun.end - i64::from(u32::MAX));
        if start < begun.start {
            (begun.start, begun.stagger_s) = (start, 0);
        }
    }
    all
}
