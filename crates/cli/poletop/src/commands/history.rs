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
        let mut history = self.cluster.client()?.history(self.last)?;
        let count = history.records.len() + history.unnumbered.len();
        history.records.drain(..count.saturating_sub(self.last.unwrap_or(count)).min(history.records.len()));
        self.cluster.print(&history, |history| {
            let heading = format!("{:>8}  {:20}  {:12}  change", "revision", "when", "who");
            let (mut lines, mut shown) = (vec![heading], self.last.is_none().then_some(0));
            for record in &history.records {
                if let Some(shown) = shown.filter(|&shown| shown < record.previous) {
                    let (from, to) = (shown + 1, record.previous);
                    lines.push(format!("(no keeper that answered has the records of revisions {from} to {to})"));
                }
                lines.push(line(&record.revision.to_string(), record));
                shown = Some(record.revision);
            }
            lines.extend(history.unnumbered.iter().map(|record| line("-", record)));
            lines
        })?;
        Ok(ExitCode::SUCCESS)
    }
}

fn line(revision: &str, record: &Record) -> String {
    let when = SystemTime::UNIX_EPOCH + Duration::from_secs(record.unix_s.min(LAST_UNIX_S));
    let who = if record.operator.is_empty() { "(keepers)" } else { &record.operator };
    format!("{revision:>8}  {}  {who:12}  {}", humantime::format_rfc3339_seconds(when), record.what)
}
