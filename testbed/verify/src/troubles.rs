//! When each gateway may rightly have gone unserved or unheard, by the scenario's faults alone.
//!
//! A gateway is in trouble while it is out, has a full disk, or loses all its packets; while the only controller in its reach is out, or
//! two of its area; and while any link is too slow for the lease. To come back it may need a leader, so a trouble lasts until there
//! has been one for [`WITHIN`].

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use poletop_plan::Revision;
use poletop_record::{FaultKind, Record, Spans, Time};
use rustc_hash::FxHashMap;

use crate::ages::Ages;
use crate::checks::bystanders::LONGEST;
use crate::checks::convergence::{WITHIN, as_tried, saved_as};
use crate::reach::{Span, leaderless, on_hopeless_links, overlaps};

pub struct Troubles<'a> {
    record: &'a Record,
    /// When there may have been no leader, or none that could write to its disk.
    leaderless: Spans,
    everywhere: Spans,
    by_area: FxHashMap<&'a str, Spans>,
    by_gateway: FxHashMap<String, Spans>,
    /// While controllers of two areas are out, which may be all the hosts of a hub.
    pub in_two_areas: Spans,
    /// While a deploy is spreading, or any save that the keepers may have failed to finish.
    pub saves: Spans,
}

impl<'a> Troubles<'a> {
    pub fn new(record: &'a Record) -> Self {
        let (mut outages, field) = (record.outages(), &record.plant.field);
        let full = full_disks(record);
        let of_boards = record.run.roster.0.iter().flat_map(|it| full.get(it.name.as_str())).flatten().copied();
        let leaderless = Spans::from_iter(leaderless(record, &outages).into_iter().chain(of_boards));
        let lasting = |spans: Vec<Span>| Spans::from_iter(spans.into_iter().map(|it| until_led(it, &leaderless)));
        let (mut by_area, mut with_any_out) = (FxHashMap::default(), Vec::new());
        for (area, members) in record.run.roster.0.iter().into_group_map_by(|member| member.area.as_str()) {
            let out = members.iter().flat_map(|it| outages.get(it.name.as_str()));
            let out = Vec::from_iter(out.map(|spans| Spans::from_iter(spans.iter().copied())));
            let out = || out.iter().flat_map(Spans::iter);
            by_area.insert(area, lasting(overlaps(out(), members.len().min(2))));
            with_any_out.extend(Spans::from_iter(out()).iter());
        }
        for (gateway, controller) in &field.only_controller {
            let spans = outages.get(controller.as_str()).cloned().unwrap_or_default();
            outages.entry(gateway).or_default().extend(spans);
        }
        let mut own: FxHashMap<String, Vec<Span>> = FxHashMap::default();
        outages.into_iter().chain(full).for_each(|(name, spans)| own.entry(name.into()).or_default().extend(spans));
        for silence in field.silences.iter().filter_map(as_tried) {
            let span = (Time::from(silence.lost[0]), silence.ended.map_or(Time::NEVER, Time::from));
            own.entry(silence.from).or_default().push(span);
        }
        let saves = record.operator.iter().filter(|it| saved_as(record, it).is_some()).filter_map(|save| {
            let is_hindered = leaderless.overlaps(save.sent, save.answered + WITHIN);
            (save.verb == "deploy" || is_hindered).then_some((save.sent, save.answered))
        });
        Troubles {
            record,
            everywhere: lasting(on_hopeless_links(record)),
            by_area,
            by_gateway: own.into_iter().map(|(name, spans)| (name, lasting(spans))).collect(),
            in_two_areas: lasting(overlaps(with_any_out.into_iter(), 2)),
            saves: lasting(saves.collect()),
            leaderless,
        }
    }

    pub fn areas_of(&self, gateway: &str) -> impl Iterator<Item = &'a Arc<str>> + use<'a> {
        self.record.plant.field.areas.get(gateway).into_iter().flatten()
    }

    pub fn of(&self, gateway: &str) -> impl Iterator<Item = &Spans> {
        let areas = self.areas_of(gateway).filter_map(|area| self.by_area.get(&**area));
        areas.chain(self.by_gateway.get(gateway)).chain([&self.everywhere])
    }

    pub fn of_gateways(&self, gateways: &BTreeSet<String>) -> Spans {
        gateways.iter().flat_map(|gateway| self.of(gateway)).flat_map(Spans::iter).collect()
    }

    /// Each revision, from when it may have been in force anywhere until its last lease must have ended.
    pub fn revisions(&self, ages: &Ages) -> Vec<(Revision, Span)> {
        let saves = self.record.operator.iter().filter_map(|it| Some((saved_as(self.record, it)?, it)));
        let saves = Vec::from_iter(saves.sorted_by_key(|&(revision, _)| revision));
        let spans = saves.iter().enumerate().map(|(place, &(revision, save))| {
            let replaced =
                saves.get(place + 1).map(|(_, next)| until_led((next.sent, next.answered), &self.leaderless));
            let from = if place == 0 { Time(0) } else { save.sent };
            (revision, (from, replaced.map_or(Time::NEVER, |(_, until)| from.max(until + ages.lease(revision)))))
        });
        spans.collect()
    }
}

/// Until there has been a leader for [`WITHIN`] after its end, and for the 2 s that a spell is then allowed.
fn until_led((from, mut until): Span, leaderless: &Spans) -> Span {
    for (start, end) in leaderless.iter() {
        if start <= until + WITHIN + LONGEST {
            until = until.max(end);
        }
    }
    (from, until + WITHIN)
}

fn full_disks(record: &Record) -> FxHashMap<&str, Vec<Span>> {
    let mut full = FxHashMap::<_, Vec<Span>>::default();
    for fault in record.all_faults() {
        match (fault.kind, full.get_mut(fault.controller.as_str()).and_then(|spans| spans.last_mut())) {
            (FaultKind::FreeDisk, Some((_, until))) => *until = fault.at,
            (FaultKind::FillDisk, _) => {
                full.entry(fault.controller.as_str()).or_default().push((fault.at, Time::NEVER))
            }
            _ => {}
        }
    }
    full
}
