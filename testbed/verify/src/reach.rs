//! When a saved change could reach a gateway. The record does not say who led, or who stocked which slice, so wherever
//! an outage may have been in the way it is taken to have been.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use poletop_record::{Record, Time};
use poletop_setup::Membership;

use crate::checks::convergence::{LinkQuality, worst_links};
use crate::overrides::WITHIN;

/// For the keepers to replace a leader, or to take one of them back.
const ELECTION: Duration = Duration::from_secs(4);

pub type Span = (Time, Time);

pub struct Reach<'a> {
    record: &'a Record,
    outages: BTreeMap<&'a str, Vec<Span>>,
    /// When there may have been no leader, or no way from it to some area.
    blocked: Vec<Span>,
}

impl<'a> Reach<'a> {
    pub fn new(record: &'a Record) -> Self {
        let outages = record.outages();
        let blocked = [leaderless(record, &outages), without_depots(record, &outages), on_hopeless_links(record)];
        Reach { record, blocked: blocked.concat(), outages }
    }

    /// With its only controller out, a gateway has no host that is in touch.
    pub fn by_way_of_hosts(record: &'a Record) -> Self {
        let mut reach = Reach::new(record);
        for (gateway, controller) in &record.plant.field.only_controller {
            let spans = reach.outages.get(controller.as_str()).cloned().unwrap_or_default();
            reach.outages.entry(gateway).or_default().extend(spans);
        }
        reach
    }

    /// The stretches of this span in which nothing was in the way.
    pub fn clear(&self, gateway: &str, (from, until): Span) -> Vec<Span> {
        let obstacles = self.outages.get(gateway).into_iter().flatten().chain(&self.blocked).copied();
        let obstacles = obstacles.filter(|&(start, end)| start <= until && from < end).sorted();
        let (mut clear_from, mut clear) = (from, Vec::new());
        for (start, end) in obstacles {
            clear.extend((clear_from < start).then_some((clear_from, start)));
            clear_from = clear_from.max(end);
        }
        clear.extend((clear_from <= until).then_some((clear_from, until)));
        clear
    }

    /// The stretches of this span in which an override or a lift, saved at its start, must have reached the gateway.
    pub fn overdue(&self, gateway: &str, span: Span) -> impl Iterator<Item = Span> {
        let allowed = |(from, to): Span| {
            let is_good = worst_links(self.record, from, from + WITHIN) == LinkQuality::Good;
            (from + if is_good { WITHIN } else { 2 * WITHIN }, to)
        };
        self.clear(gateway, span).into_iter().map(allowed).filter(|(from, to)| from < to)
    }

    /// When the first of those begins.
    pub fn deadline(&self, gateway: &str, saved: Time) -> Time {
        self.overdue(gateway, (saved, self.record.run.end)).next().map_or(Time::NEVER, |(from, _)| from)
    }
}

/// Any keeper that fails may have been the leader. Of several that are out together, none may be able to vote until the last is back.
pub fn leaderless(record: &Record, outages: &BTreeMap<&str, Vec<Span>>) -> Vec<Span> {
    let membership = record.revisions.values().next().and_then(|first| Membership::of(&first.grid).ok());
    let keepers = membership.map(|it| it.keepers).unwrap_or_default();
    let out = keepers.iter().flat_map(|keeper| outages.get(keeper.as_str())).flatten();
    let elections = out.clone().map(|&(start, _)| (start, start + ELECTION));
    let too_many = if keepers.len() < 3 { 1 } else { 2 };
    let out = out.map(|&(start, end)| (start, end + ELECTION));
    let until_all_are_back = |(from, until): Span| {
        (from, out.clone().filter(|&(start, _)| start <= from).map(|(_, end)| end).fold(until, Time::max))
    };
    elections.chain(overlaps(out.clone(), too_many).into_iter().map(until_all_are_back)).collect()
}

/// An area can do without any one of its substation controllers, if it has several. If it has none, the same goes for its poles.
fn without_depots(record: &Record, outages: &BTreeMap<&str, Vec<Span>>) -> Vec<Span> {
    let mut spans = Vec::new();
    for area in record.run.roster.0.iter().into_group_map_by(|member| &member.area).into_values() {
        let has_only_poles = area.iter().all(|member| member.is_pole);
        let depots = Vec::from_iter(area.iter().filter(|member| has_only_poles || !member.is_pole));
        let out = depots.iter().flat_map(|depot| outages.get(depot.name.as_str())).flatten();
        spans.extend(overlaps(out.copied(), depots.len().min(2)));
    }
    spans
}

pub fn on_hopeless_links(record: &Record) -> Vec<Span> {
    let changes = record.run.links.iter().chain(&record.plant.field.links).map(|&(since, _)| since);
    let spans = changes.sorted().chain([Time::NEVER]).tuple_windows();
    spans.filter(|&(since, _)| worst_links(record, since, since) == LinkQuality::Hopeless).collect()
}

/// When at least so many of the spans overlap.
pub fn overlaps(spans: impl Iterator<Item = Span>, at_least: usize) -> Vec<Span> {
    let edges = spans.flat_map(|(start, end)| [(start, 1), (end, -1)]).sorted();
    let (mut open, mut found) = (0_usize, Vec::new());
    for ((at, step), (next, _)) in edges.tuple_windows() {
        open = open.wrapping_add_signed(step);
        found.extend((open >= at_least && at < next).then_some((at, next)));
    }
    found
}
