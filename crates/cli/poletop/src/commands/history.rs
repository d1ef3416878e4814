use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use poletop_operator::Client;
use poletop_operator::api::{Change, Record};
use poletop_plan::ProgramName;

use crate::cluster::Cluster;

/// The end of the year 9999, after which a date cannot be written.
const LAST_UNIX_S: u64 = 253_402_300_799;

#[derive(clap::Args)]
pub struct History {
    /// Only this many of the newest changes
    #[arg(long, short = 'n', value_name = "COUNT")]
    last: Option<usize>,
    /// Only the changes of this program, and of the facts and schedules that it declares
    #[arg(long, value_name = "NAME")]
    program: Option<ProgramName>,
    #[command(flatten)]
    cluster: Cluster,
}

impl History {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let client = self.cluster.client()?;
        let mut history = client.history(self.last.filter(|_| self.program.is_none()))?;
        if let Some(program) = &self.program {
            history.records.retain(is_of(program, &client)?);
            anyhow::ensure!(!history.records.is_empty(), "the history has nothing of a program `{program}`");
            history.unnumbered.clear();
        }
        let count = history.records.len() + history.unnumbered.len();
        history.records.drain(..count.saturating_sub(self.last.unwrap_or(count)).min(history.records.len()));
        self.cluster.print(&history, |history| {
            let heading = format!("{:>8}  {:20}  {:12}  change", "revision", "when", "who");
            let (mut lines, mut shown) = (vec![heading], self.last.is_none().then_some(0));
            for record in &history.records {
                if let Some(shown) = shown.filter(|&shown| shown < record.previous && self.program.is_none()) {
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

/// A restore is of every program.
fn is_of(name: &ProgramName, client: &Client) -> anyhow::Result<impl Fn(&Record) -> bool> {
    let text = client.programs()?.programs.remove(name.as_str()).and_then(|texts| texts.in_force);
    let (name, program) = (name.clone(), text.and_then(|text| text.checked().ok()));
    Ok(move |record: &Record| match serde_json::from_str::<(String, Change)>(&record.statement).map(|it| it.1) {
        Ok(Change::Restore { .. }) => program.is_some(),
        Ok(
            Change::Put { relation, .. }
            | Change::PutFile { relation, .. }
            | Change::Delete { relation, .. }
            | Change::Schedule { relation, .. }
            | Change::ClearSchedule { relation },
        ) => program.as_ref().is_some_and(|program| program.relation_named(&relation).is_some()),
        _ => record.is_of(&name),
    })
}

fn line(revision: &str, record: &Record) -> String {
    let when = SystemTime::UNIX_EPOCH + Duration::from_secs(record.unix_s.min(LAST_UNIX_S));
    let who = if record.operator.is_empty() { "(keepers)" } else { &record.operator };
    format!("{revision:>8}  {}  {who:12}  {}", humantime::format_rfc3339_seconds(when), record.what)
}
