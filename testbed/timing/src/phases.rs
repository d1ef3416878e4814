//! Divides a run by what was being done to it, so that no storm hides in a mean.

use std::time::Duration;

use itertools::Itertools;
use poletop_record::{Answer, Record, Spans, Time};

/// A fault or a change is felt for this long after its end, as promise 1 allows.
const AFTERMATH: Duration = Duration::from_secs(5);

/// From second 0, each with its name. The spells in which a radio is dark or stalls belong to an ordinary day.
pub fn of(record: &Record) -> Vec<(&'static str, Time, Time)> {
    let lasting = |(from, until): (Time, Time)| (from, until + AFTERMATH);
    let outages = record.outages_but_spells().into_values().flatten();
    let impaired = [&record.run.links, &record.plant.field.links].into_iter().flat_map(|links| {
        let ends = links.iter().skip(1).map(|&(at, _)| at).chain([Time::NEVER]);
        links
            .iter()
            .zip(ends)
            .filter(|((_, conditions), _)| *conditions != links[0].1)
            .map(|(&(from, _), until)| (from, until))
    });
    let faults = Spans::from_iter(outages.chain(impaired).map(lasting));
    let requests = record.operator.iter().skip(1).chain(record.run.overrides.iter().map(|it| &it.operation));
    let changes = requests.filter(|it| it.answer != Answer::Refused).map(|it| lasting((it.sent, it.answered)));
    let changes = Spans::from_iter(changes);

    let (zero, end) = (record.run.zero, record.run.end);
    let edges = faults.iter().chain(changes.iter()).flat_map(|(from, until)| [from, until]);
    let edges = edges.filter(|&at| zero < at && at < end).chain([zero, end]).sorted().dedup();
    let name = |from: Time, until: Time| {
        let middle = from + (until - from) / 2;
        match (faults.contains(middle), changes.contains(middle)) {
            (false, false) => "ordinary",
            (true, false) => "faults",
            (false, true) => "changes",
            (true, true) => "faults and changes",
        }
    };
    edges.tuple_windows().map(|(from, until)| (name(from, until), from, until)).collect()
}
