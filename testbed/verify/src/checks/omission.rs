//! No command lacks an `optional` reading that could have been had.
//!
//! A case is one of `phantom`'s, under a program that has such readings. It fails if the reference gives another command once the
//! readings are added for whose absence the record has no cause. A cause is a gap in the device's own samples, an outage of its
//! gateway, or a [silence](poletop_scenario::Network::silences) of that gateway. What befalls one gateway excuses no other.
//! If a gateway can reach only one controller, an outage of that is a cause too. A partition of it is a cause on the other side alone.
//! A schedule's row ends at once, and not as a sample does, so those are left to `schedules`.
//!
//! A case is unchecked while promise 1 would wait for a change to its scope, or for two of that scope's controllers. So it is on
//! links that are too slow for the lease.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use poletop_language::Readings;
use poletop_plan::{Input, NodeId, PlanName, Revision};
use poletop_record::{FaultKind, Record, Sample, Series, Time};
use poletop_scenario::Burst;
use rustc_hash::{FxHashMap, FxHashSet};

use super::convergence::{
    Cause, LinkQuality, SHORTEST_SILENCE, Unrest, WITHIN, as_tried, unrest_with_causes, worst_links,
};
use crate::ages::Age;
use crate::cuts::Cuts;
use crate::reach::Span;
use crate::revisions::Prepared;
use crate::starts::Part;

/// For the packet that ends a silence to reach the root, by way of a mirror and harsh links.
const TRANSIT: Duration = Duration::from_millis(600);
/// An edge is expected to have this much slack, unless the gateway has restarted.
const SHORTEST_OUTAGE: Duration = Duration::from_millis(200);

pub struct Causes<'a> {
    record: &'a Record,
    unrest: Vec<(Unrest, Cause)>,
    /// By gateway: when it may rightly be found missing.
    absences: FxHashMap<NodeId, Vec<Span>>,
    /// By gateway: when it was paused, however briefly, and so was given no sample.
    pauses: FxHashMap<NodeId, Vec<Span>>,
    /// By gateway: the only controller that it can reach, if so, and when that may rightly be found cut off.
    isolations: FxHashMap<NodeId, (NodeId, Vec<Span>)>,
    /// The controllers that have run each plan.
    hosts: FxHashSet<(PlanName, NodeId)>,
    /// The revisions that have given each gateway a duty.
    changes: FxHashSet<(NodeId, Revision)>,
}

impl<'a> Causes<'a> {
    pub fn new(cuts: &Cuts<'a>) -> Self {
        let record = cuts.record;
        let faults = record.all_faults().into_iter();
        let faults: BTreeSet<_> = faults.map(|fault| (fault.controller.as_str(), fault.at, fault.kind)).collect();
        let (mut absences, mut isolations) = (FxHashMap::<_, Vec<_>>::default(), FxHashMap::default());
        let (mut outages, mut pauses) = (record.outages(), FxHashMap::default());
        for (&name, spans) in &mut outages {
            let paused = spans.iter().copied().filter(|&(from, _)| faults.contains(&(name, from, FaultKind::Pause)));
            pauses.insert(NodeId::of(name), paused.collect());
            spans.retain(|&(from, until)| {
                until - from >= SHORTEST_OUTAGE || faults.contains(&(name, from, FaultKind::Kill))
            });
            spans.iter_mut().for_each(|(_, until)| *until = *until + WITHIN);
            absences.insert(NodeId::of(name), spans.clone());
        }
        for (gateway, pole) in &record.plant.field.only_controller {
            let is_only_cut_off = |&(from, _): &Span| {
                let worse = [FaultKind::Kill, FaultKind::Pause, FaultKind::PartitionDevices];
                worse.into_iter().all(|kind| !faults.contains(&(pole.as_str(), from, kind)))
            };
            let of_its_pole = outages.get(pole.as_str()).into_iter().flatten().copied();
            let (partitions, others): (Vec<_>, Vec<_>) = of_its_pole.partition(is_only_cut_off);
            absences.entry(NodeId::of(gateway)).or_default().extend(others);
            isolations.insert(NodeId::of(gateway), (NodeId::of(pole), partitions));
        }
        for silence in record.plant.field.silences.iter().filter_map(as_tried) {
            absences.entry(NodeId::of(&silence.from)).or_default().push(span_of(&silence));
        }
        let controllers: FxHashSet<_> = record.run.roster.0.iter().map(|it| NodeId::of(&it.name)).collect();
        let parts = cuts.starts.iter().filter(|start| controllers.contains(&start.node)).flat_map(|it| &it.parts);
        Causes {
            record,
            unrest: unrest_with_causes(record),
            absences,
            pauses,
            isolations,
            hosts: parts.map(|part| (part.plan, part.node)).collect(),
            changes: cuts.duties().map(|duty| (duty.node, duty.revision)).collect(),
        }
    }

    /// Whether a cut of the plan of these duties can be judged. The span is from its date until it was first served.
    pub fn can_judge(&self, (dated, served): Span, duties: &[&Part]) -> bool {
        let causes = self.unrest.iter().filter(|(it, _)| it.from <= served && dated <= it.deadline);
        let mut hosts_out = FxHashSet::<&(PlanName, NodeId)>::default();
        for &(_, cause) in causes {
            match cause {
                Cause::Outage(node) => hosts_out.extend(self.hosts.get(&(duties[0].plan, node))),
                Cause::Save(revision) if duties.iter().all(|it| !self.changes.contains(&(it.node, revision))) => {}
                Cause::Save(_) | Cause::Everywhere => return false,
            }
        }
        hosts_out.len() < 2 && worst_links(self.record, dated, served) != LinkQuality::Hopeless
    }

    /// Adds each optional reading of these duties that such a cut lacks for no cause, and gives their inputs. It was served by the `servers`.
    pub fn fill<'p>(
        &self,
        cut: &mut Readings,
        (dated, served): Span,
        duties: &[&'p Part],
        servers: &[NodeId],
        on: &Prepared,
    ) -> Vec<&'p Input> {
        let mut added = Vec::new();
        let overlaps = |spans: &Vec<Span>| spans.iter().any(|&(from, until)| from <= served && dated <= until);
        let side_of = |gateway| self.isolations.get(gateway).filter(|it| overlaps(&it.1)).map(|it| it.0);
        let sides = FxHashSet::from_iter(servers.iter().map(side_of));
        let is_absent = |duty: &'p Part| {
            self.absences.get(&duty.node).is_some_and(overlaps) || !sides.contains(&side_of(&duty.node))
        };
        let present = duties.iter().filter(|duty| !is_absent(duty));
        for (duty, (input, series)) in present.flat_map(|duty| duty.inputs.iter().map(move |it| (duty, it))) {
            let pauses = self.pauses.get(&duty.node).map_or(&[][..], Vec::as_slice);
            if let Some(binding) = on.inputs.iter().find(|it| it.is_optional && it.name == &*input.name)
                && !input.is_scheduled
                && !cut.inputs.get(binding.name).is_some_and(|devices| devices.contains_key(&input.device.id))
                && let Some(sample) = series.and_then(|series| {
                    steady_sample((series, binding.age), pauses, (dated - duty.lease, served), dated)
                })
            {
                binding.add(cut, &input.device.id, &sample);
                added.push(input);
            }
        }
        added
    }
}

fn span_of(silence: &Burst) -> Span {
    (Time::from(silence.lost[0]) + SHORTEST_SILENCE, silence.ended.map_or(Time::NEVER, |at| Time::from(at) + TRANSIT))
}

/// The latest at `dated`, if the device's gateway had a fresh one throughout the span.
pub fn steady_sample(
    (series, age): (&Series, Age),
    pauses: &[Span],
    (from, until): Span,
    dated: Time,
) -> Option<Sample> {
    let first = series.latest(from)?.at;
    let times = series.since(first).map(|sample| sample.at).take_while(|&at| at < until);
    let times =
        times.filter(|at| *at == first || pauses.iter().all(|(from, to)| !(from..to).contains(&at))).chain([until]);
    series
        .latest(dated)
        .filter(|_| times.tuple_windows().all(|(before, at)| at - before <= age.surely_fresh(series, before)))
}
