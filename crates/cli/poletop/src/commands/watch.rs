use std::process::ExitCode;
use std::time::{Duration, Instant};

use console::Term;
use poletop_inspect::api::{Cell, Freshness, Relation, Relations, Rows};
use poletop_language::counted;

use crate::cluster::Cluster;
use crate::columns::{align, some_of};

const FASTEST: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Watch {
    /// Any view, input, output, fact or table of the program in force. Left out, they are listed
    #[arg(value_name = "VIEW")]
    relation: Option<String>,
    /// Only rows that begin with these cells. `_` matches anything
    #[arg(allow_negative_numbers = true)]
    key: Vec<String>,
    /// Print the rows once, and end
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    cluster: Cluster,
}

impl Watch {
    /// A terminal is redrawn. Anything else gets one answer after another, until it stops reading.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let (client, terminal) = (self.cluster.client()?, Term::stdout());
        let Some(relation) = &self.relation else {
            self.cluster.print(&client.relations()?, catalogue)?;
            return Ok(ExitCode::SUCCESS);
        };
        loop {
            let (asked, rows) = (Instant::now(), client.rows(relation, &self.key)?);
            let is_read = if terminal.is_term() && !self.once && !self.cluster.json {
                redraw(&terminal, &lines(&rows)).is_ok()
            } else {
                self.cluster.print(&rows, lines)?
            };
            if self.once || !is_read {
                return Ok(ExitCode::SUCCESS);
            }
            let period = Duration::from_millis(rows.freshness.refresh_ms.into()).max(FASTEST);
            std::thread::sleep(period.saturating_sub(asked.elapsed()));
        }
    }
}

fn redraw(terminal: &Term, lines: &[String]) -> std::io::Result<()> {
    let room = usize::from(terminal.size().0).saturating_sub(2).max(1);
    let (shown, rest) = lines.split_at(room.min(lines.len()));
    let more = if rest.is_empty() { String::new() } else { format!("\n... and {} more; give a key", rest.len()) };
    terminal.clear_screen()?;
    terminal.write_line(&(shown.join("\n") + &more))
}

fn catalogue(answer: &Relations) -> Vec<String> {
    let line = |Relation { name, kind, columns, .. }: &Relation| {
        let columns: Vec<_> = columns.iter().map(|column| column.name.as_str()).collect();
        vec![kind.clone(), format!("{name}({})", columns.join(", "))]
    };
    align(answer.relations.iter().map(line))
}

fn lines(Rows { revision, table, freshness, .. }: &Rows) -> Vec<String> {
    let count = counted(table.rows.len(), "row");
    let mut lines = heading(format!("{}: {count} at revision {revision}", table.name), freshness);
    let rows = table.rows.iter().map(|row| row.iter().map(Cell::to_string).collect());
    lines.extend(align([table.columns.clone()].into_iter().chain(rows)));
    lines
}

pub fn heading(what: String, Freshness { oldest_ms, unheard, .. }: &Freshness) -> Vec<String> {
    let age = oldest_ms.map(|ms| format!(", on readings at most {ms} ms old")).unwrap_or_default();
    let unheard = (!unheard.is_empty()).then(|| format!("INCOMPLETE: nothing was heard from {}", some_of(unheard)));
    [what + &age].into_iter().chain(unheard).collect()
}
