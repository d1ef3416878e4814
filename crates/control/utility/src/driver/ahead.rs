//! Publishes a schedule's rows as future controls, if it has a column that is named like an output.
//!
//! A device follows those with no lease, even when the cluster has died. So each can only tighten the default control.

use std::collections::{BTreeSet, HashMap};

use poletop_gateway::Gateway;
use poletop_plan::DeviceName;
use poletop_plan::schedule::Row;
use poletop_sep2::{MOST_PERIODS, Period, Time, Values};

use super::port::Port;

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

/// Each timetable of these devices.
pub fn rows_of<'a>(gateway: &'a Gateway, devices: &BTreeSet<DeviceName>) -> HashMap<&'a DeviceName, Vec<&'a [Row]>> {
    let mut found = HashMap::<_, Vec<_>>::new();
    for (device, rows) in gateway.timetables().1.filter(|(device, _)| devices.contains(device)) {
        found.entry(device).or_default().push(rows);
    }
    found
}

/// Those that have yet to end, and begin within the horizon.
pub fn periods(ports: &[Port], timetables: &[&[Row]], (now, ahead_s): (Time, u32), stagger_s: u16) -> Vec<Period> {
    let horizon = now + i64::from(ahead_s);
    let names_an_output = |row: &&Row| ports.iter().any(|port| row.columns.contains(&port.name));
    let near = timetables.iter().flat_map(|rows| {
        rows[rows.partition_point(|row| row.until <= now)..].iter().take_while(|row| row.from < horizon)
    });
    let edges = BTreeSet::from_iter(near.filter(names_an_output).flat_map(|row| [row.from, row.until]));
    let default = Values::from_iter(ports.iter().filter_map(|port| port.default_within([])));
    let period = |(&start, &end): (&Time, &Time)| {
        let rows = Vec::from_iter(timetables.iter().filter_map(|rows| Row::at(rows, start)));
        let tightened = |port: &Port| {
            port.default_within(rows.iter().filter_map(|row| Some(row.values_of(std::slice::from_ref(&port.name))?[0])))
        };
        let (values, end) =
            (Values::from_iter(ports.iter().filter_map(tightened)), end.min(start + i64::from(u32::MAX)));
        let stagger_s = i64::from(stagger_s).min((end - start) / 2) as u16;
        (values != default && now < end && start < horizon).then_some(Period { start, end, stagger_s, values })
    };
    edges.iter().zip(edges.iter().skip(1)).filter_map(period).take(if ahead_s > 0 { MOST_PERIODS } else { 0 }).collect()
}
