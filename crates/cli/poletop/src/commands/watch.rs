use std::process::ExitCode;
use std::time::{Duration, Instant};

use console::Term;
use poletop_inspect::api::{Cell, Doubts, Freshness, Relation, Relations, Rows};
use poletop_language::counted;

use crate::cluster::Cluster;
use crate::columns::{align, some_of};

const FASTEST: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Watch {
    /// Any view, input, output, fact or table of the programs in force, as in `peak` or `voltage.peak`. Left out, they are listed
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
    warning(&answer.not_current).into_iter().chain(align(answer.relations.iter().map(line))).collect()
}

fn lines(Rows { not_current, revision, table, doubtful, unknown, freshness, .. }: &Rows) -> Vec<String> {
    if let Some(why) = unknown {
        return [format!("UNKNOWN at revision {revision}: {why}")].into_iter().chain(warning(not_current)).collect();
    }
    let count = counted(table.rows.len(), "row");
    let mut lines = heading(format!("{}: {count} at revision {revision}", table.name), freshness);
    lines.extend(warning(not_current));
    if !doubtful.is_empty() {
        let keys: Vec<_> = doubtful.iter().map(|row| key_of(row)).collect();
        lines.push(format!(
            "IN DOUBT: for want of a reading or a confirmation, or by a fault, rows may be wrong or absent for {}",
            some_of(&keys)
        ));
    }
    let doubts = Doubts::of(doubtful);
    let cells = |row: &Vec<Cell>| {
        row.iter().map(Cell::to_string).chain(doubts.cover(row).then(|| "(in doubt)".to_owned())).collect()
    };
    lines.extend(align([table.columns.clone()].into_iter().chain(table.rows.iter().map(cells))));
    lines
}

/// As `watch` takes it.
fn key_of(row: &[Option<Cell>]) -> String {
    let known = &row[..row.iter().rposition(Option::is_some).map_or(0, |last| last + 1)];
    let cells: Vec<_> = known.iter().map(|cell| cell.as_ref().map_or("_".to_owned(), Cell::to_string)).collect();
    if cells.is_empty() { "any key".to_owned() } else { cells.join(" ") }
}

/// For an answer whose keeper may be out of date.
pub fn warning(not_current: &Option<String>) -> Option<String> {
    not_current.as_ref().map(|why| format!("NOT CURRENT: {why}"))
}

pub fn heading(what: String, Freshness { oldest_ms, unheard, .. }: &Freshness) -> Vec<String> {
    let age = oldest_ms.map(|ms| format!(", on readings at most {ms} ms old")).unwrap_or_default();
    let unheard = (!unheard.is_empty()).then(|| format!("INCOMPLETE: nothing was heard from {}", some_of(unheard)));
    [what + &age].into_iter().chain(unheard).collect()
}

#[cfg(test)]
mod tests {
    use poletop_inspect::api::Table;

    use super::*;

    #[test]
    fn doubtful_rows_absent_ones_and_a_keeper_that_is_not_current_are_shown() {
        let text = |text: &str| Cell::Text(text.to_owned());
        let rows = ["f1", "f2"].map(|feeder| vec![text(feeder), Cell::Number(1.0)]).into();
        let lines = lines(&Rows {
            not_current: Some("it is cut off".to_owned()),
            table: Table { name: "peak".into(), columns: vec!["f".into(), "v".into()], rows },
            doubtful: ["f1", "f3"].map(|feeder| vec![Some(text(feeder)), None]).into(),
            ..Rows::default()
        });
        assert_eq!(lines[1], "NOT CURRENT: it is cut off");
        assert!(lines[2].starts_with("IN DOUBT") && lines[2].ends_with("for f1, f3"), "{lines:?}");
        assert_eq!(lines[4..], ["f1  1   (in doubt)", "f2  1"]);
    }
}
