//! Stands in for every depot of a cluster that `poletop init` has made, in one process, for `benches/keepers`.
//!
//! Keepers see the real protocol, under each depot's own certificate. There are no poles and no gateways: what those would
//! say is made up here. Progress is printed a line at a time, and the process ends when its standard input is closed.

mod arrivals;
mod blackout;
mod cluster;
mod depot;
mod gateways;
mod poles;
mod progress;
mod second_hosts;
mod turns;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use clap::Parser;

use crate::blackout::Relay;
use crate::cluster::Cluster;
use crate::depot::Depot;
use crate::gateways::Gateways;
use crate::progress::Progress;

#[derive(Parser)]
#[command(name = "poletop-depots", about = "Stands in for every depot of a cluster")]
enum Command {
    /// Stock slices, and answer the keepers' questions for every pole and gateway
    Serve { cluster: PathBuf },
    /// Pass on a request for a permit from every gateway, until it is answered. At the end, write CLUSTER/permits.txt
    Blackout { cluster: PathBuf },
}

fn main() -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let progress = Progress::default();
    match Command::parse() {
        Command::Serve { cluster } => {
            let cluster = Cluster::load(&cluster)?;
            turns::start(Depot::all(&cluster, &progress)?)?;
            progress.print_until_input_ends();
        }
        Command::Blackout { cluster: folder } => {
            let cluster = Cluster::load(&folder)?;
            let gateways = Arc::new(Gateways::of(&cluster, &folder)?);
            turns::start(Relay::all(&cluster, &gateways, &progress)?)?;
            progress.print_until_input_ends();
            std::fs::write(folder.join("permits.txt"), gateways.record())?;
        }
    }
    Ok(())
}
