//! Runs a scenario on real processes: one for each controller, a few for the plant, and this one for the links between
//! controllers, the operator and the faults. Linux only.
//!
//! On several machines each runs its own share, and they never speak to each other: they agree on a start, and all the
//! rest follows from the scenario.

mod clock;
mod cluster;
mod demo;
mod disk;
mod fleet;
mod gateways;
mod machines;
mod meter;
mod operator;
mod placement;
mod plant;
mod process;
mod progress;
mod pulse;
mod quota;
mod relay;
mod run;
mod wall_clock;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

pub use gateways::{controller_addresses, start_gateways};
pub use machines::Machines;
pub use placement::{Claim, Placement};
pub use relay::Relay;
pub use run::{Interrupted, run};

/// For the benchmark's peers, which run other programs on the same plant and with the same faults.
pub mod parts {
    pub use crate::clock::Clock;
    pub use crate::cluster::Cluster;
    pub use crate::fleet::Fleet;
    pub use crate::plant::Plant;
    pub use crate::process::Process;
    pub use crate::run::place;
}

#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The program to start for each controller and plant shard.
    pub poletop: PathBuf,
    /// For these controllers, another program in its place.
    pub commands: BTreeMap<String, PathBuf>,
    /// The file that the scenario came from, for the plant's shards to read.
    pub scenario_file: PathBuf,
    /// For keys, configurations, logs and traces. With none, a temporary folder, which is kept if something went wrong.
    pub work: Option<PathBuf>,
    /// For the controllers' disks, if not in `work`.
    pub disks: Option<PathBuf>,
    /// Where to put an administrator's profile for as long as the run lasts.
    pub profile: Option<PathBuf>,
    /// Show each feeder and keep no record, so that the run can be of any length.
    pub live: bool,
    /// Serve the console from second 0, with the demo's buttons.
    pub console: Option<poletop_console::Options>,
    /// Without the relay, controllers reach each other directly, and nothing is impaired or counted.
    pub relay: bool,
    pub share: Option<Share>,
}

impl Options {
    fn has_keepers_apart(&self) -> bool {
        self.share.as_ref().is_some_and(|share| share.keepers_apart)
    }

    /// A pole runs the `poletop-edge` that was built beside `poletop`. If there is none, `poletop` does as well.
    fn daemon(&self, could_be_keeper: bool) -> PathBuf {
        let edge = self.poletop.with_file_name("poletop-edge");
        if !could_be_keeper && self.poletop.ends_with("poletop") && edge.exists() { edge } else { self.poletop.clone() }
    }
}

/// This machine's part in a run on several.
#[derive(Clone, Debug)]
pub struct Share {
    /// An index into `machines`. Machine 0 is also the operator's.
    pub machine: usize,
    pub machines: Vec<IpAddr>,
    /// This many machines, from the first, have the plant and no controllers. With 0, each has whole areas.
    pub plants: usize,
    /// Each machine's feeders are shared among this many plant processes. Otherwise a process has whole areas.
    pub shards: Option<NonZeroUsize>,
    /// This many machines, from the last, have neither plant nor controllers.
    pub spare: usize,
    /// Each keeper has one of the last machines to itself, with room to compile a large grid.
    pub keepers_apart: bool,
    /// The plant's time 0, in seconds since 1970.
    pub start: u64,
    /// Second 0 is always 20 s after that, and this much more.
    pub wait: Duration,
    /// The `authority.key` of `poletop init`, the same on every machine.
    pub authority: PathBuf,
}

impl Share {
    pub fn for_record(&self) -> poletop_record::Share {
        poletop_record::Share { machine: self.machine, machines: self.machines.len(), start: self.start }
    }
}
