//! The simulator: the same gateways, controllers, keepers and plant as a real run, on simulated clocks, links and disks.
//!
//! All chance comes from the scenario's seed, so one seed gives one record, on any number of cores.
//! Boards are charged for their work by a rough model, so simulated latency is never to be quoted as measured.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod agenda;
mod board;
mod compiling;
mod directory;
mod gateways;
mod machine;
mod operator;
mod region;
mod story;
mod transport;
mod world;

use poletop_plan::NodeId;
use poletop_record::{Record, Time};
use poletop_scenario::Scenario;

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Whether to note the host's time in each controller's code. Those figures differ from one run to the next.
    pub time_controllers: bool,
    /// Pairs of controllers that never hear each other, though both hear everyone else. No scenario can say that.
    pub dead_links: &'static [[NodeId; 2]],
    /// At most how many parts of the grid run side by side. Left out, its size decides. Each count draws other chances.
    pub regions: Option<usize>,
    /// Whether keepers are spared the time that permits and compression take, which can stop a large grid from starting.
    pub keepers_work_for_free: bool,
    /// If a region's boards and gateways share one machine, as under `poletop run`: how many datagrams that can carry in a second.
    pub datagrams_per_s: Option<u32>,
    /// For how long after the boards are switched on it has no such limit.
    pub unlimited_for: std::time::Duration,
    /// The limit ends this long after they are switched on.
    pub limited_until: Option<std::time::Duration>,
    /// Whether the limit is that of its cores, and not of its network. Each node then finds its timers as late as a datagram
    /// would be, and a handshake costs as much as many of those.
    pub is_felt: bool,
    /// Is told why a request of the scenario was refused. The record has only that it was.
    pub complain: Option<fn(&str)>,
    /// Only one area in this many keeps traces, so that the record of a large grid fits in memory.
    pub trace_every: Option<std::num::NonZeroUsize>,
    /// Whether gateways are switched on only once the first programs are saved.
    pub gateways_last: bool,
    /// Is told how things stand, once in each simulated second.
    pub watch: Option<fn(Progress)>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// Since the boards were switched on.
    pub now: Time,
    /// Second 0, once it has come.
    pub zero: Option<Time>,
    /// How many of the operator's requests have been saved.
    pub saved: usize,
    /// The devices that the first program drives, and those of them that have had a computed setpoint.
    pub driven: usize,
    pub controlled: usize,
    pub failsafe_inverters: usize,
}

/// Fails if the grid or the first program is refused, or if a save is acknowledged before it is on two disks. All else
/// that goes wrong is in the record.
pub fn simulate(scenario: &Scenario, options: Options) -> anyhow::Result<Record> {
    story::Story::new(scenario, options)?.play()
}
