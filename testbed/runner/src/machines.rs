//! How a command line names this machine's share of a run.

use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use crate::Share;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "On several machines (join their records with `poletop merge`)")]
#[group(requires_all = ["machine", "of", "start", "authority", "work", "record"], conflicts_with = "report")]
pub struct Machines {
    /// Run only this machine's share, counting from 0
    #[arg(long, value_name = "I", required = false)]
    machine: usize,
    /// Every machine's IP address, in the same order on all
    #[arg(long, value_name = "IP,IP,...", value_delimiter = ',')]
    of: Vec<IpAddr>,
    /// When to start, in seconds since 1970; the same on all, and when restarting after a power cut
    #[arg(long, value_name = "TIME", required = false)]
    start: u32,
    /// The authority.key that `poletop init` made; the same on all
    #[arg(long, value_name = "FILE", required = false)]
    authority: PathBuf,
    /// The first N machines have the plant, and each area's controllers are spread over the rest [default: each
    /// machine has whole areas, with their plant]
    #[arg(long, value_name = "N")]
    plants: Option<usize>,
    /// Share each machine's feeders among N plant processes, for areas too large for one. Every device must be on a feeder
    #[arg(long, value_name = "N")]
    shards: Option<NonZeroUsize>,
    /// The last machines have one keeper each and nothing else, and the keepers' limits are raised for a large grid
    #[arg(long)]
    keepers_apart: bool,
    /// Second 0 comes this much later than usual, to leave time for a large grid's first deploys
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u16>,
}

impl From<Machines> for Share {
    fn from(Machines { machine, of, start, authority, plants, shards, keepers_apart, wait }: Machines) -> Share {
        let (plants, wait) = (plants.unwrap_or(0), Duration::from_secs(wait.unwrap_or(0).into()));
        Share { machine, machines: of, plants, shards, spare: 0, keepers_apart, start: start.into(), wait, authority }
    }
}
