//! What the controllers paid in frames, bytes, CPU and memory.

use std::collections::BTreeMap;
use std::ops::Add;

use poletop_scenario::Traffic;
use serde::Serialize;

use super::{percentile, rate};
use crate::merge::added;
use crate::{FieldRecord, Run, Time, Usage};

/// Over the controllers, of each one's mean from second 0 to the end; but of each one's peak for `rss_mb`.
#[derive(Clone, Debug, Serialize)]
pub struct Costs {
    pub frames_in_per_s: Spread,
    /// In plus out, with other controllers.
    pub bytes_per_s: Spread,
    pub pole_bytes_per_s: Spread,
    /// In plus out, with gateways.
    pub device_bytes_per_s: Spread,
    /// In plus out, with controllers and gateways alike.
    pub all_bytes_per_s: Spread,
    pub packets_per_s: Spread,
    /// The same, in each controller's worst second.
    pub peak_packets_per_s: Spread,
    /// The same, summed over all controllers, for each whole second after second 0.
    pub packets_by_second: Vec<u32>,
    /// Of one core.
    pub cpu_share: Spread,
    /// Of all controllers together: the cores that they used, and their CPU for each packet in or out.
    pub cores: Option<f64>,
    pub cpu_us_per_packet: Option<f64>,
    pub rss_mb: Spread,
}

/// In plus out, over the gateways, until the readings are frozen for good.
#[derive(Clone, Debug, Serialize)]
pub struct GatewayBytes {
    pub mean: Option<f64>,
    #[serde(flatten)]
    pub spread: Spread,
}

impl GatewayBytes {
    pub(super) fn of(field: &FieldRecord) -> GatewayBytes {
        let all = &field.gateways;
        let mean = (!all.is_empty()).then(|| all.values().sum::<f64>() / all.len() as f64);
        GatewayBytes { mean, spread: Spread::of(all.iter().map(|(name, bytes)| (name.as_str(), *bytes))) }
    }
}

/// `None` if it was not measured.
#[derive(Clone, Debug, Serialize)]
pub struct Spread {
    pub median: Option<f64>,
    pub max: Option<f64>,
    /// The controller that had the most.
    pub busiest: Option<String>,
}

/// Resident megabytes at one moment, over the controllers that were running.
#[derive(Clone, Debug, Serialize)]
pub struct Memory {
    /// From second 0.
    pub at_s: f64,
    #[serde(flatten)]
    pub rss_mb: Spread,
}

impl Spread {
    fn of<'a>(figures: impl IntoIterator<Item = (&'a str, f64)>) -> Spread {
        let mut figures: Vec<_> = figures.into_iter().collect();
        figures.sort_by(|a, b| a.1.total_cmp(&b.1));
        let sorted: Vec<f64> = figures.iter().map(|(_, figure)| *figure).collect();
        let busiest = figures.last().map(|(name, _)| (*name).to_owned());
        Spread { median: percentile(&sorted, 50), max: percentile(&sorted, 100), busiest }
    }
}

impl Costs {
    pub(super) fn of(run: &Run, field: &FieldRecord) -> Costs {
        let per_s = |amount: f64| rate(amount, (run.end - run.zero).as_secs_f64());
        let spread = |poles_only: bool, figure: &dyn Fn(&str, &Usage) -> Option<f64>| {
            let names = run.roster.0.iter().filter(|member| member.is_pole || !poles_only).map(|it| it.name.as_str());
            Spread::of(names.filter_map(|name| Some((name, figure(name, run.usage.get(name)?)?))))
        };
        let bytes = |traffic: Traffic| Some(per_s((traffic.bytes_in + traffic.bytes_out) as f64));
        let packets = |traffic: Traffic| Some(per_s((traffic.packets_in + traffic.packets_out) as f64));
        let with_gateways = |name: &str| field.traffic.get(name).copied().unwrap_or_default();
        let with_controllers =
            |name: &str, usage: &Usage| usage.traffic + field.forwarded.get(name).copied().unwrap_or_default();
        let cores = run.usage.values().filter_map(|usage| usage.cpu_s).reduce(f64::add).map(per_s);
        let all_packets: f64 =
            run.usage.iter().filter_map(|(name, it)| packets(it.traffic + with_gateways(name))).sum();
        let by_second = |name: &str, usage: &Usage| {
            let all = added(&usage.packets_by_second, field.packets_by_second.get(name).map_or(&[], Vec::as_slice));
            Vec::from_iter(all.into_iter().take(run.end.seconds() as usize).skip(run.zero.seconds().ceil() as usize))
        };
        Costs {
            frames_in_per_s: spread(false, &|_, usage| Some(per_s(usage.frames_in as f64))),
            bytes_per_s: spread(false, &|name, usage| bytes(with_controllers(name, usage))),
            pole_bytes_per_s: spread(true, &|name, usage| bytes(with_controllers(name, usage))),
            device_bytes_per_s: spread(false, &|name, _| bytes(with_gateways(name))),
            all_bytes_per_s: spread(false, &|name, usage| bytes(with_controllers(name, usage) + with_gateways(name))),
            packets_per_s: spread(false, &|name, usage| packets(usage.traffic + with_gateways(name))),
            peak_packets_per_s: spread(false, &|name, usage| by_second(name, usage).into_iter().max().map(f64::from)),
            packets_by_second: run.usage.iter().fold(Vec::new(), |sum, (name, it)| added(&sum, &by_second(name, it))),
            cpu_share: spread(false, &|_, usage| usage.cpu_s.map(per_s)),
            cores,
            cpu_us_per_packet: cores.map(|cores| rate(1e6 * cores, all_packets)),
            rss_mb: spread(false, &|_, usage| usage.resident.iter().map(|(_, bytes)| *bytes).max().map(megabytes)),
        }
    }
}

impl Memory {
    pub(super) fn over_time(run: &Run) -> Vec<Memory> {
        let mut moments: BTreeMap<Time, Vec<(&str, f64)>> = BTreeMap::new();
        for (name, usage) in &run.usage {
            for (at, bytes) in &usage.resident {
                moments.entry(*at).or_default().push((name, megabytes(*bytes)));
            }
        }
        let memory =
            |(at, figures): (Time, _)| Memory { at_s: (at - run.zero).as_secs_f64(), rss_mb: Spread::of(figures) };
        moments.into_iter().map(memory).collect()
    }
}

fn megabytes(bytes: u64) -> f64 {
    bytes as f64 / 1e6
}
