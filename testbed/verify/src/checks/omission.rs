//! No command lacks an `optional` reading that could have been had.
//!
//! A case is one of `phantom`'s, under a program that has such readings. It fails if the reference gives another command once the
//! readings are added for whose absence the record has no cause. A cause is a gap in the device's own samples, an outage of its
//! gateway, or a [silence](poletop_scenario::Network::silences) of that gateway. What befalls one gateway excuses no other.
//!
//! A case is unchecked where promise 1 would wait for a controller or a save, and on links that are too slow for the lease.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use poletop_language::Readings;
use poletop_plan::{Input, NodeId};
use poletop_record::{Record, Sample, Series, Time};
use poletop_scenario::Burst;

use super::MAX_AGE;
use super::convergence::{LinkQuality, SHORTEST_SILENCE, SURELY_FRESH, Unrest, WITHIN, unrest_of_nodes, worst_links};
use crate::reach::Span;
use crate::revisions::Prepared;
use crate::starts::Part;

/// For the packet that ends a silence to reach the root, by way of a mirror and harsh links.
const TRANSIT: Duration = Duration::from_millis(600);

pub struct Causes<'a> {
    record: &'a Record,
    unrest: Vec<Unrest>,
    /// By gateway: when it may rightly be found missing.
    absences: BTreeMap<NodeId, Vec<Span>>,
}

impl<'a> Causes<'a> {
    pub fn new(record: &'a Record) -> Self {
        let outages = record.outages().into_iter().flat_map(|(name, spans)| {
            spans.into_iter().map(move |(from, until)| (NodeId::of(name), (from, until + WITHIN)))
        });
        let silences = record.plant.field.silences.iter().filter_map(|it| Some((NodeId::of(&it.from), span_of(it)?)));
        let controllers: rustc_hash::FxHashSet<_> = record.run.roster.0.iter().map(|it| it.name.as_str()).collect();
        let unrest = unrest_of_nodes(record, |name| controllers.contains(name));
        Causes { record, unrest, absences: outages.chain(silences).into_group_map().into_iter().collect() }
    }

    /// Whether a cut can be judged that holds a lease until then.
    pub fn can_judge(&self, expires: Time) -> bool {
        let dated = expires - MAX_AGE;
        let is_restless = self.unrest.iter().any(|it| it.from <= expires && dated <= it.deadline);
        !is_restless && worst_links(self.record, dated, expires) != LinkQuality::Hopeless
    }

    /// Adds each optional reading of these duties that such a cut lacks for no cause, and gives their inputs.
    pub fn fill<'p>(&self, cut: &mut Readings, expires: Time, duties: &[&'p Part], on: &Prepared) -> Vec<&'p Input> {
        let (dated, mut added) = (expires - MAX_AGE, Vec::new());
        let is_absent = |duty: &Part| {
            self.absences.get(&duty.node).into_iter().flatten().any(|&(from, until)| from <= expires && dated <= until)
        };
        for (input, series) in duties.iter().filter(|duty| !is_absent(duty)).flat_map(|duty| &duty.inputs) {
            if let Some(binding) = on.inputs.iter().find(|it| it.is_optional && it.name == &*input.name)
                && !cut.inputs.get(binding.name).is_some_and(|devices| devices.contains_key(&input.device.id))
                && let Some(sample) = series.and_then(|series| steady_sample(series, dated, expires))
            {
                binding.add(cut, &input.device.id, &sample);
                added.push(input);
            }
        }
        added
    }
}

/// `None` if a gateway is expected to ride it out.
fn span_of(silence: &Burst) -> Option<Span> {
    let (from, ended) = (Time::from(*silence.lost.first()?), silence.ended.map(Time::from));
    let is_long = silence.lost.len() >= Burst::SHORTEST && ended.is_none_or(|at| at - from >= SHORTEST_SILENCE);
    is_long.then_some((from + SHORTEST_SILENCE, ended.map_or(Time::NEVER, |at| at + TRANSIT)))
}

/// The latest at `dated`, if the device had a fresh one from a lease before that until `until`.
fn steady_sample(series: &Series, dated: Time, until: Time) -> Option<Sample> {
    let first = series.latest(dated - MAX_AGE)?.at;
    let times = series.since(first).map(|sample| sample.at).take_while(|&at| at < until).chain([until]);
    series.latest(dated).filter(|_| times.tuple_windows().all(|(before, at)| at - before <= SURELY_FRESH))
}
