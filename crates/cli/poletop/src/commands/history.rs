use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use poletop_operator::api::Record;

use crate::cluster::Cluster;

/// The end of the year 9999, after which a date cannot be written.
const LAST_UNIX_S: u64 = 253_402_300_799;

#[derive(clap::Args)]
pub struct History {
    /// Only this many of the newest changes
    #[arg(long, short = 'n', value_name = "COUNT")]
    last: Option<usize>,
    #[command(flatten)]
    cluster: Cluster,
}

impl History {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let history = self.cluster.client()?.history(self.last)?;
        self.cluster.print(&history, |history| {
            let heading = format!("{:>8}  {:20}  {:12}  change", "revision", "when", "who");
            [heading].into_iter().chain(history.records.iter().map(line)).collect()
        })?;
        Ok(ExitCode::SUCCESS)
    }
}

fn line(record: &Record) -> String {
    let when = SystemTime::UNIX_EPOCH + Duration::from_secs(record.unix_s.min(LAST_UNIX_S));
    let who = if record.operator.is_empty() { "(keepers)" } else { &record.operator };
    format!("{:>8}  {}  {who:12}  {}", record.revision, humantime::format_rfc3339_seconds(when), record.what)
}
