//! The figures, for a person.

use std::fmt::{self, Formatter};

use crate::{Fate, Figures, Phase, Timing};

impl fmt::Display for Timing {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.whole.episodes == 0 {
            return writeln!(f, "No reading or timer asked any device to move.");
        }
        row(
            f,
            "Every reaction",
            ["episodes", "devices", "within 1 s", "p50, ms", "p99, ms", "fail-safe"].map(String::from),
        )?;
        figures(f, "  the whole run", &self.whole)?;
        let is_worth_a_row =
            |it: &&Phase| self.phases.len() > 1 && (it.figures.episodes > 0 || it.until_s - it.from_s >= 1.0);
        for Phase { name, from_s, until_s, figures: its } in self.phases.iter().filter(is_worth_a_row) {
            figures(f, &format!("  {from_s:.0} to {until_s:.0} s, {name}"), its)?;
        }
        let Figures { late, unanswered, failed_safe, never_began, to_look_into, .. } = &self.whole;
        if let Some(worst) = to_look_into {
            writeln!(
                f,
                "  by devices, {late} were late, {unanswered} unanswered, {failed_safe} ended by a fail-safe, and {never_began} never began"
            )?;
            writeln!(f, "  to look into: {worst}")?;
        }
        if self.resolution_ms >= 1.0 {
            writeln!(
                f,
                "  so many readings changed that these times may be too long by up to {:.0} ms",
                self.resolution_ms
            )?;
        }
        match self.gateway_bytes_per_s.zip(self.busiest_board_kb_per_s) {
            Some((gateway, board)) => {
                writeln!(f, "  it cost a gateway {gateway:.0} B/s, and the busiest board {board:.0} kB/s")
            }
            None => Ok(()),
        }
    }
}

fn figures(f: &mut Formatter<'_>, label: &str, it: &Figures) -> fmt::Result {
    let percent = |share: Option<f64>, places| share.map_or("-".into(), |it| format!("{:.places$}%", 100.0 * it));
    let missing = if it.episodes == 0 { "-" } else { "never" };
    let [p50, p99] = [it.p50_ms, it.p99_ms].map(|ms| ms.map_or(missing.into(), |ms| format!("{ms:.0}")));
    row(
        f,
        label,
        [
            it.episodes.to_string(),
            it.devices.to_string(),
            percent(it.within_1s, 2),
            p50,
            p99,
            percent(it.failsafe_share, 3),
        ],
    )
}

fn row(f: &mut Formatter<'_>, label: &str, cells: [String; 6]) -> fmt::Result {
    write!(f, "{label:34}")?;
    cells.iter().try_for_each(|cell| write!(f, " {cell:>10}"))?;
    writeln!(f)
}

impl fmt::Display for Fate {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Fate::Answered(took) => write!(f, "it took {} ms", took.as_millis()),
            Fate::Unanswered => f.write_str("it never had the new value"),
            Fate::FailedSafe => f.write_str("it failed safe first"),
            Fate::NeverBegan => f.write_str("it was in fail-safe"),
        }
    }
}
