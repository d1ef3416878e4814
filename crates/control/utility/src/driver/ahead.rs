//! Publishes a schedule's rows as future controls, if a program in force gives it a column that is named like an output of its own.
//!
//! A device follows those with no lease, even when the cluster has died. So each can only tighten the default control.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use poletop_gateway::Gateway;
use poletop_plan::schedule::Row;
use poletop_plan::{DeviceName, ProgramName};
use poletop_sep2::{MOST_PERIODS, Period, Time, Values};

use super::port::Port;
use crate::declared::Declared;
use crate::directory::Listed;

/// A duration has 32 bits.
const LONGEST_S: i64 = i32::MAX as i64;

/// An output's name, and rows that may bound it.
pub type Column<'a> = (&'a Arc<str>, &'a [Row]);

/// For a gateway's devices together.
#[derive(Default)]
pub struct Published {
    /// The rows' edition and the horizon, and when they were last gone through.
    last: Option<((u64, u32), Time)>,
}

impl Published {
    /// Whether the rows have changed, or time may have brought more within the horizon.
    pub fn is_due(&mut self, gateway: &Gateway, ahead_s: u32, now: Time) -> bool {
        let (edition, mut timetables) = gateway.timetables();
        let has_moved_on = |then: Time| now - then >= i64::from(ahead_s / 8).min(300) && timetables.next().is_some();
        let is_due = self.last.filter(|last| last.0 == (edition, ahead_s)).map(|last| last.1).is_none_or(has_moved_on);
        if is_due {
            self.last = Some(((edition, ahead_s), now));
        }
        is_due
    }
}

/// For each device that has `claims`: the programs that set its outputs, with their names.
pub fn columns_of<'a>(
    gateway: &'a Gateway,
    declared: &Declared,
    claims: impl Fn(&DeviceName) -> Option<&'a [(ProgramName, Arc<str>)]>,
) -> HashMap<&'a DeviceName, Vec<Column<'a>>> {
    let mut found = HashMap::<_, Vec<_>>::new();
    for (device, schedule, rows) in gateway.timetables().1 {
        for (program, output) in claims(device).into_iter().flatten() {
            if declared.schedules(program, output, (&device.table, schedule)) {
                found.entry(device).or_default().push((output, rows));
            }
        }
    }
    found
}

/// Those that have yet to end, and begin within the horizon.
pub fn periods(ports: &[Port], columns: &[Column], (now, ahead_s): (Time, u32), listed: &Listed) -> Vec<Period> {
    let (horizon, stagger_s) = (now + i64::from(ahead_s), listed.row.stagger_s);
    // With a neighbour at each end, on which their stagger depends.
    let near = columns.iter().flat_map(|(_, rows)| {
        let first = rows.partition_point(|row| row.until + i64::from(stagger_s) <= now).saturating_sub(1);
        &rows[first..rows.len().min(rows.partition_point(|row| row.from < horizon) + 1)]
    });
    let edges = BTreeSet::from_iter(near.flat_map(|row| [row.from, row.until]));
    let default = Values::from_iter(ports.iter().filter_map(|port| port.default_within([])));
    let period = |(&start, &end): (&Time, &Time)| {
        let tightened = |port: &Port| {
            let rows = columns.iter().filter(|(output, _)| **output == port.name).filter_map(|it| Row::at(it.1, start));
            port.default_within(rows.filter_map(|row| Some(row.values_of(std::slice::from_ref(&port.name))?[0])))
        };
        let (values, end) = (Values::from_iter(ports.iter().filter_map(tightened)), end.min(start + LONGEST_S));
        (values != default).then_some(Period { start, end, stagger_s: 0, values })
    };
    let exact = Vec::from_iter(edges.iter().zip(edges.iter().skip(1)).filter_map(period));
    let due =
        staggered(&exact, stagger_s, listed.lfdi().delay_s(stagger_s)).filter(|it| now < it.end && it.start < horizon);
    due.take(if ahead_s > 0 { MOST_PERIODS } else { 0 }).collect()
}

/// A stagger delays a start, and never ends a row early. A client delays the whole of a control by a draw of its own, so only a row that
/// stands alone is left to it. Any other starts after the device's own delay, and the one that it adjoins lasts until then.
fn staggered(exact: &[Period], stagger_s: u16, delay_s: u16) -> impl Iterator<Item = Period> {
    let half = |it: &Period| (it.end - it.start) / 2;
    let start_of = move |it: &Period| it.start + i64::from(delay_s).min(half(it));
    exact.iter().enumerate().map(move |(nth, it)| {
        let (before, after) = (exact[..nth].last(), exact.get(nth + 1));
        let gaps = [before.map(|before| it.start - before.end), after.map(|after| after.start - it.end)];
        if gaps.into_iter().flatten().all(|gap| gap >= stagger_s.into()) {
            let stagger_s = i64::from(stagger_s).min(half(it));
            return Period { end: it.end + stagger_s, stagger_s: stagger_s as u16, ..it.clone() };
        }
        Period {
            start: start_of(it),
            end: after.filter(|after| after.start == it.end).map_or(it.end, start_of),
            ..it.clone()
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stagger_ends_no_row_early_and_leaves_no_gap_between_two() {
        let rows = [(0, 100), (100, 200), (200, 210), (215, 300), (400, 500)];
        let exact = rows.map(|(start, end)| Period { start, end, stagger_s: 0, values: Values::new() });
        let told = Vec::from_iter(staggered(&exact, 30, 20).map(|it| (it.start, it.end, it.stagger_s)));
        assert_eq!(told, [(20, 120, 0), (120, 205, 0), (205, 210, 0), (235, 300, 0), (400, 530, 30)]);
        assert!(staggered(&exact, 0, 0).eq(exact.clone()));
    }
}
