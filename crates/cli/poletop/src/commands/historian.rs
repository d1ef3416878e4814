use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anstream::println;
use poletop_historian::Options;
use poletop_operator::USUAL_HISTORIAN;

use crate::cluster::{Reach, span};

#[derive(clap::Args)]
pub struct Historian {
    /// The folder for the history and the event log. It is made if need be
    data: PathBuf,
    /// Where to serve the commands and the console
    #[arg(long, value_name = "ADDRESS", default_value = USUAL_HISTORIAN)]
    listen: SocketAddr,
    /// Serve each feeder's figures to Prometheus here, at /metrics
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
    /// How long to keep each minute
    #[arg(long, value_name = "TIME", default_value = "90d", value_parser = span)]
    keep: Duration,
    /// How long to keep each customer's daily totals, which are all that a report needs
    #[arg(long, value_name = "TIME", default_value = "10y", value_parser = span)]
    keep_totals: Duration,
    /// How often to look for alarms. Each look asks every gateway
    #[arg(long, value_name = "TIME", default_value = "15s", value_parser = span)]
    look: Duration,
    /// The length of a row of history. A gateway keeps 70, so with less than a minute it keeps less than an hour
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = span)]
    period: Duration,
    #[command(flatten)]
    cluster: Reach,
}

impl Historian {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Historian { data: folder, listen, metrics, keep, keep_totals, look: look_every, period, cluster } = self;
        crate::allocator::prefer_speed();
        let period_s = period.as_secs().try_into().unwrap_or(u16::MAX);
        let _flush_at_exit = crate::terminal::start_log();
        let options = Options { folder, listen, metrics, period_s, look_every, keep, keep_totals };
        let historian = poletop_historian::Historian::start(options, cluster.profile()?)?;
        println!("Serving history and alarms on {}", historian.address());
        historian.metrics_address().into_iter().for_each(|address| println!("Serving metrics on {address}"));
        loop {
            std::thread::park();
        }
    }
}
