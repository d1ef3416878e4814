//! Sorts the plant's episodes into healthy, fault-hit and those of the largest feeder.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_language::{Gateways, Grid};
use poletop_scenario::cells;
use serde::Serialize;

use super::{Hosts, milliseconds, percentile};
use crate::{Answer, Episode, Record, Time};

/// A fault that ended this long before an episode still counts against it.
const AFTERMATH: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize)]
pub struct Reactions {
    pub healthy: Reaction,
    pub fault_hit: Reaction,
    /// Its healthy episodes, which also count in `healthy`. It has most inverters, and then most hosts; all that tie count.
    pub largest_feeder: Reaction,
    /// These two go by the plan's [`Hosts`], and are empty without them. One of the first two hosts of some part was out.
    pub host_failed: Reaction,
    /// Those of them in which a first host had only just failed, and no part had lost its second host too.
    pub first_host_failed: Reaction,
}

/// In milliseconds. A percentile is `None` if it is infinite, or if there were no episodes.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Reaction {
    pub count: usize,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
    /// The unanswered too.
    pub over_1s: usize,
    pub unanswered: usize,
    /// Those of `over_1s` in which every inverter had, within 1 s, a limit below its output or its latest reading.
    pub within_noise: usize,
    /// Each answered episode, quickest first.
    pub all: Vec<f64>,
    pub slowest: Option<Slowest>,
}

/// Where to look in the record and the logs.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Slowest {
    pub feeder: String,
    /// From second 0.
    pub began_s: f64,
}

/// What the reaction times leave out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Apart {
    /// Open episodes whose readings were back within the limit in under 1 s.
    pub passed_within_1s: usize,
    /// Open episodes that began less than 3 s before the end of the run.
    pub cut_short: usize,
    /// Over all episodes, the inverters that were silent, producing nothing or out of reach.
    pub inverters_left_out: u64,
    /// Likewise, those that are wired to the feeder but were not on it in the grid model.
    pub inverters_not_in_model: u64,
    /// Likewise, those that a new model put on the feeder, or took off it, while the episode was open.
    pub inverters_remodelled: u64,
    /// Episodes with such inverters, and no other to wait for.
    pub emptied_by_model: usize,
}

pub type Outages<'a> = BTreeMap<&'a str, Vec<(Time, Time)>>;

type Feeders<'a> = BTreeMap<&'a str, Feeder<'a>>;

#[derive(Default)]
struct Feeder<'a> {
    inverters: usize,
    hosts: BTreeSet<&'a str>,
    gateways: BTreeSet<String>,
}

impl Feeder<'_> {
    fn size(&self) -> (usize, usize) {
        (self.inverters, self.hosts.len())
    }
}

pub fn reactions(record: &Record, grid: &Grid, planned: &Hosts) -> (Reactions, Apart) {
    let (feeders, deployed, outages) = (feeders(grid), deployed(record), record.outages());
    let largest = feeders.values().map(Feeder::size).max();
    let (mut healthy, mut fault_hit, mut on_largest, mut apart) = (vec![], vec![], vec![], Apart::default());
    let (mut host_failed, mut first_host_failed) = (vec![], vec![]);
    for episode in record.plant.episodes.iter().filter(|episode| episode.start >= record.run.zero) {
        apart.inverters_left_out += u64::from(episode.left_out);
        apart.inverters_not_in_model += u64::from(episode.not_in_model);
        apart.inverters_remodelled += u64::from(episode.remodelled);
        let until = episode.end.unwrap_or(episode.start + Episode::LIMIT);
        let ms = match episode.end {
            _ if episode.inverters == 0 => {
                apart.emptied_by_model += 1;
                continue;
            }
            Some(end) => milliseconds(episode.start, end),
            None if episode.back_within_limit.is_some_and(|back| back - episode.start < Episode::DEADLINE) => {
                apart.passed_within_1s += 1;
                continue;
            }
            None if until > record.run.end => {
                apart.cut_short += 1;
                continue;
            }
            None => f64::INFINITY,
        };
        let feeder = feeders.get(episode.feeder.as_str());
        let (earlier, later) = deployed.split_at(deployed.partition_point(|(at, _)| *at <= episode.start));
        let at_start = earlier.last().map_or(&feeders, |(_, model)| model);
        let models = later.iter().filter(|(at, _)| *at <= until).map(|(_, model)| model).chain([at_start]);
        let hosts = models.filter_map(|model| model.get(episode.feeder.as_str()));
        let mut nodes = hosts.flat_map(|it| it.hosts.iter().copied().chain(it.gateways.iter().map(String::as_str)));
        let hit = planned.hit(episode, until, &outages);
        host_failed.extend(hit.any.then_some((ms, episode)));
        first_host_failed.extend(hit.first_alone.then_some((ms, episode)));
        if nodes.any(|node| was_out(&outages, node, episode.start, until)) {
            fault_hit.push((ms, episode));
        } else {
            healthy.push((ms, episode));
            on_largest.extend(feeder.is_some_and(|feeder| Some(feeder.size()) == largest).then_some((ms, episode)));
        }
    }
    let [healthy, fault_hit, largest_feeder, host_failed, first_host_failed] =
        [healthy, fault_hit, on_largest, host_failed, first_host_failed]
            .map(|timed| Reaction::of(timed, record.run.zero));
    (Reactions { healthy, fault_hit, largest_feeder, host_failed, first_host_failed }, apart)
}

/// During an episode from `start` to `until`, or in the [`AFTERMATH`] before it.
pub fn was_out(outages: &Outages, node: &str, start: Time, until: Time) -> bool {
    outages.get(node).into_iter().flatten().any(|(from, to)| *from <= until && *to >= start - AFTERMATH)
}

/// Each deploy after the first, in order of when it was saved. Its model may have given a feeder other hosts.
fn deployed(record: &Record) -> Vec<(Time, Feeders<'_>)> {
    let deploys = record.operator.iter().filter(|operation| operation.verb == "deploy").skip(1);
    let saved = deploys.filter_map(|deploy| match deploy.answer {
        Answer::Saved(revision) => Some((deploy.answered, feeders(&record.revisions.get(&revision)?.grid))),
        _ => None,
    });
    let mut saved: Vec<_> = saved.collect();
    saved.sort_by_key(|(at, _)| *at);
    saved
}

fn feeders(grid: &Grid) -> Feeders<'_> {
    let mut feeders = Feeders::new();
    let holders = [cells(grid, "feeder", ["id", "controller"]), cells(grid, "bus", ["feeder", "controller"])];
    for [feeder, controller] in holders.into_iter().flatten() {
        feeders.entry(feeder).or_default().hosts.insert(controller);
    }
    let feeder_of: BTreeMap<&str, &str> = cells(grid, "bus", ["id", "feeder"]).into_iter().map(Into::into).collect();
    let gateways = Gateways::of(grid);
    for (bus, feeder) in &feeder_of {
        feeders.entry(feeder).or_default().gateways.insert(gateways.name("bus", bus));
    }
    for feeder in cells(grid, "inverter", ["bus"]).into_iter().filter_map(|[bus]| feeder_of.get(bus)) {
        feeders.entry(feeder).or_default().inverters += 1;
    }
    feeders
}

impl Reaction {
    fn of(mut timed: Vec<(f64, &Episode)>, zero: Time) -> Reaction {
        timed.sort_by(|(a, _), (b, _)| a.total_cmp(b));
        let slowest = timed.last().map(|(_, episode)| Slowest {
            feeder: episode.feeder.clone(),
            began_s: (episode.start - zero).as_secs_f64(),
        });
        let late = timed.iter().filter(|(ms, _)| *ms > Episode::DEADLINE.as_millis() as f64);
        let was_asked_in_time = |it: &Episode| it.below_readings.is_some_and(|at| at - it.start <= Episode::DEADLINE);
        let (over_1s, within_noise) = (late.clone().count(), late.filter(|(_, it)| was_asked_in_time(it)).count());
        let mut times: Vec<f64> = timed.into_iter().map(|(ms, _)| ms).collect();
        let [p50, p99, max] = [50, 99, 100].map(|percent| percentile(&times, percent).filter(|ms| ms.is_finite()));
        let count = times.len();
        times.retain(|ms| ms.is_finite());
        Reaction { count, p50, p99, max, over_1s, unanswered: count - times.len(), within_noise, all: times, slowest }
    }
}
