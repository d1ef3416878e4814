//! What the controllers paid in frames, bytes, CPU and memory.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{percentile, rate};
use crate::{Run, Time, Usage};

/// Over the controllers, of each one's mean from second 0 to the end; but of each one's peak for `rss_mb`.
#[derive(Clone, Debug, Serialize)]
pub struct Costs {
    pub frames_in_per_s: Spread,
    /// In plus out.
    pub bytes_per_s: Spread,
    pub pole_bytes_per_s: Spread,
    /// Of one core.
    pub cpu_share: Spread,
    pub rss_mb: Spread,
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
    pub(super) fn of(run: &Run) -> Costs {
        let per_s = |amount: f64| rate(amount, (run.end - run.zero).as_secs_f64());
        let spread = |poles_only: bool, figure: &dyn Fn(&Usage) -> Option<f64>| {
            let members = run.roster.0.iter().filter(|member| member.is_pole || !poles_only);
            Spread::of(members.filter_map(|member| Some((member.name.as_str(), figure(run.usage.get(&member.name)?)?))))
        };
        let bytes = |usage: &Usage| Some(per_s((usage.traffic.bytes_in + usage.traffic.bytes_out) as f64));
        Costs {
            frames_in_per_s: spread(false, &|usage| Some(per_s(usage.frames_in as f64))),
            bytes_per_s: spread(false, &bytes),
            pole_bytes_per_s: spread(true, &bytes),
            cpu_share: spread(false, &|usage| usage.cpu_s.map(per_s)),
            rss_mb: spread(false, &|usage| usage.resident.iter().map(|(_, bytes)| *bytes).max().map(megabytes)),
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
