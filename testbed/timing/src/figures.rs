//! The episodes and the time in fail-safe, added up.

use std::time::Duration;

use itertools::Itertools;
use poletop_language::Role;
use poletop_record::{Record, Report, Spans, Time};
use poletop_scenario::cells;
use serde::Serialize;

use crate::episodes::{Episode, Fate};
use crate::periods::{self, Service};

/// Serializes as `any_program` in the report file, and displays as a table.
#[derive(Clone, Debug, Serialize)]
pub struct Timing {
    #[serde(flatten)]
    pub whole: Figures,
    pub phases: Vec<Phase>,
    /// The most by which an episode may have been dated too early, for want of runs of the reference.
    pub resolution_ms: f64,
    /// The mean, in plus out.
    pub gateway_bytes_per_s: Option<f64>,
    /// On all its links.
    pub busiest_board_kb_per_s: Option<f64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Phase {
    pub name: &'static str,
    /// From second 0.
    pub from_s: f64,
    pub until_s: f64,
    #[serde(flatten)]
    pub figures: Figures,
}

/// All but `episodes` and `devices_within_1s` count an episode once for each of its devices. A share of nothing is `None`.
#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    pub episodes: usize,
    pub devices: u64,
    /// The share whose every device was in time.
    pub within_1s: Option<f64>,
    /// The share of the devices that were in time, whatever the others of their episodes did.
    pub devices_within_1s: Option<f64>,
    /// Of the episodes that were not in time: those that were answered late, and those that were missed in each way.
    pub late: u64,
    pub unanswered: u64,
    pub failed_safe: u64,
    pub never_began: u64,
    /// One that was missed counts as infinite, which is `None` here.
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    /// Leaving those out.
    pub answered_p99_ms: Option<f64>,
    pub answered_max_ms: Option<f64>,
    /// The worst episode that was not in time.
    pub to_look_into: Option<String>,
    /// Of the time in which devices with a leased output could be served: the share in which any such output had no computed value.
    pub failsafe_share: Option<f64>,
}

/// One device in one period.
struct Served {
    in_service: Vec<(Time, Time)>,
    in_failsafe: Spans,
}

impl Timing {
    pub(crate) fn new(record: &Record, report: &Report, episodes: &[Episode], resolution: Duration) -> Timing {
        let (zero, served) = (record.run.zero, served(record));
        let figures = |from: Time, until: Time| {
            let within = &episodes
                [episodes.partition_point(|it| it.start < from)..episodes.partition_point(|it| it.start < until)];
            Figures::new(within, failsafe_share(&served, from, until), zero)
        };
        let phase = |(name, from, until): (_, Time, Time)| Phase {
            name,
            from_s: (from - zero).as_secs_f64(),
            until_s: (until - zero).as_secs_f64(),
            figures: figures(from, until),
        };
        Timing {
            whole: figures(zero, record.run.end),
            phases: crate::phases::of(record).into_iter().map(phase).collect(),
            resolution_ms: milliseconds(resolution),
            gateway_bytes_per_s: report.gateway_bytes_per_s.mean,
            busiest_board_kb_per_s: report.controller.all_bytes_per_s.max.map(|bytes| bytes / 1e3),
        }
    }
}

impl Figures {
    fn new(episodes: &[Episode], failsafe_share: Option<f64>, zero: Time) -> Figures {
        let weight = |is_it: &dyn Fn(Fate) -> bool| {
            episodes.iter().filter(|it| is_it(it.fate)).map(|it| it.devices).sum::<u64>()
        };
        let (devices, in_time) = (weight(&|_| true), weight(&Fate::is_in_time));
        let answered = weight(&|fate| matches!(fate, Fate::Answered(_)));
        let sorted = Vec::from_iter(episodes.iter().sorted_by_key(|it| it.fate));
        let percentile = |percent: u64, of: u64| {
            let (mut sum, wanted) = (0, (of * percent).div_ceil(100).max(1));
            let reached = sorted.iter().find(|it| {
                sum += it.devices;
                sum >= wanted
            });
            if let Fate::Answered(took) = reached?.fate { Some(milliseconds(took)) } else { None }
        };
        let told = |Episode { start, last: (output, device), fate, .. }: &Episode| {
            format!("{output}({device}) at {:.3} s: {fate}", (*start - zero).as_secs_f64())
        };
        Figures {
            episodes: episodes.len(),
            devices,
            within_1s: share(in_time as f64, devices as f64),
            devices_within_1s: share(episodes.iter().map(|it| it.in_time).sum::<u64>() as f64, devices as f64),
            late: answered - in_time,
            unanswered: weight(&|fate| fate == Fate::Unanswered),
            failed_safe: weight(&|fate| fate == Fate::FailedSafe),
            never_began: weight(&|fate| fate == Fate::NeverBegan),
            p50_ms: percentile(50, devices),
            p99_ms: percentile(99, devices),
            answered_p99_ms: percentile(99, answered),
            answered_max_ms: percentile(100, answered),
            to_look_into: sorted.last().filter(|it| !it.fate.is_in_time()).map(|it| told(it)),
            failsafe_share,
        }
    }
}

fn served(record: &Record) -> Vec<Served> {
    let mut served = Vec::new();
    let periods = periods::of(record);
    let is_one_deploy = |one: &periods::Period, next: &periods::Period| {
        !record.operator.iter().any(|it| it.verb == "deploy" && one.from < it.answered && it.answered <= next.from)
    };
    for periods in periods.chunk_by(is_one_deploy) {
        let (first, span) = (&periods[0], (periods[0].from, periods[periods.len() - 1].until));
        let Ok(program) = poletop_language::check(&first.saved.program.name, &first.saved.program.text) else {
            continue;
        };
        let (relations, service) = (&program.relations, Service::during(record, first));
        let leased =
            (0..relations.len()).filter(|&it| relations[it].has_setpoints() && relations[it].role != Role::Hold);
        for (table, outputs) in leased.filter_map(|it| Some((relations[it].device_table()?, it))).into_group_map() {
            for [device] in cells(&first.saved.grid, &relations[table].name, ["id"]) {
                let writes = |&output: &usize| record.plant.writes.get(&relations[output].name)?.get(device);
                // In one machine's share of a run, it is another's.
                if record.run.share.is_some() && outputs.iter().all(|it| writes(it).is_none()) {
                    continue;
                }
                let in_failsafe = outputs
                    .iter()
                    .flat_map(|it| poletop_record::in_failsafe(writes(it).map_or(&[], Vec::as_slice), span))
                    .collect();
                served.push(Served {
                    in_service: service.out(&program, outputs[0], device).outside(&[span]),
                    in_failsafe,
                });
            }
        }
    }
    served
}

fn failsafe_share(served: &[Served], from: Time, until: Time) -> Option<f64> {
    let (mut all, mut computed) = (Duration::ZERO, Duration::ZERO);
    for Served { in_service, in_failsafe } in served {
        for (start, end) in in_service.iter().map(|&(start, end)| (start.max(from), end.min(until))) {
            all += end - start;
            computed += in_failsafe.time_outside(start, end);
        }
    }
    share((all - computed).as_secs_f64(), all.as_secs_f64())
}

fn share(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| part / whole)
}

fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}
