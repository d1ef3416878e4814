use std::process::ExitCode;

use poletop_historian::api::{self, ReportRow};
use poletop_operator::escape;

use crate::cluster::Cluster;
use crate::columns::align;

#[derive(clap::Args)]
pub struct Report {
    /// The first date, as in 2027-01-05, in the historian's time zone [default: the last]
    #[arg(long, value_name = "DATE")]
    from: Option<String>,
    /// The last date, which is included [default: today]
    #[arg(long, value_name = "DATE")]
    to: Option<String>,
    /// What each row is. A customer is one inverter, and a cause is what held one customer back
    #[arg(long, value_enum, default_value = "feeder")]
    by: By,
    /// Only this feeder
    #[arg(long, value_name = "ID")]
    feeder: Option<String>,
    /// Print CSV, with no total
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum By {
    Feeder,
    Customer,
    Cause,
}

impl Report {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let mut path = format!("/historian/report?by_customer={}", self.by != By::Feeder);
        for (name, value) in [("from", &self.from), ("to", &self.to), ("feeder", &self.feeder)] {
            path.extend(value.as_ref().map(|value| format!("&{name}={}", escape(value))));
        }
        let report: api::Report = self.cluster.client()?.ask_historian(&path)?;
        self.cluster.print(&report, |report| self.lines(report))?;
        Ok(ExitCode::SUCCESS)
    }

    fn lines(&self, report: &api::Report) -> Vec<String> {
        let who = if self.by == By::Customer { "customer" } else { "customers" };
        let header = [
            "feeder",
            who,
            "energy_kwh",
            "lost_kwh",
            "lost_percent",
            "failsafe_h",
            "recorded_percent",
            "unassessed_kwh",
        ];
        let is_by_cause = self.by == By::Cause;
        let header = if is_by_cause { &["feeder", "customer", "cause", "name", "lost_kwh"] } else { &header[..] };
        let cells = |row: &ReportRow| if is_by_cause { causes(row) } else { vec![cells(row)] };
        let header = Vec::from_iter(header.iter().map(|&it| it.to_owned()));
        let rows = [header].into_iter().chain(report.rows.iter().flat_map(cells));
        if self.csv {
            return rows.map(|cells| cells.iter().map(|cell| quoted(cell)).collect::<Vec<_>>().join(",")).collect();
        }
        let dates = format!("from {} to {} ({})", report.from, report.to, report.zone);
        if report.rows.is_empty() {
            return vec![format!("No energy is recorded {dates}.")];
        }
        let total = cells(&ReportRow { feeder: "all".to_owned(), ..report.total.clone() });
        [
            vec![format!("Energy {dates}. What is not recorded is left out, and not estimated.")],
            align(rows.chain(total)),
        ]
        .concat()
    }
}

/// What is not known is an empty cell.
fn cells(row: &ReportRow) -> Vec<String> {
    let known = |sum: f64| if row.recorded_percent > 0.0 || sum > 0.0 { format!("{sum:.3}") } else { String::new() };
    let assessed_kwh = (row.energy_kwh - row.unassessed_kwh + row.drawn_kwh).max(0.0);
    let share = row.lost_kwh.map(|lost| if lost > 0.0 { 100.0 * lost / (lost + assessed_kwh) } else { 0.0 });
    vec![
        row.feeder.clone(),
        row.customer.clone().unwrap_or(row.customers.to_string()),
        known(row.energy_kwh),
        row.lost_kwh.map(|lost| format!("{lost:.3}")).unwrap_or_default(),
        share.map(|share| format!("{share:.1}")).unwrap_or_default(),
        known(row.failsafe_h),
        format!("{:.1}", row.recorded_percent),
        known(row.unassessed_kwh),
    ]
}

/// One for each cause of what it lost, the greatest first.
fn causes(row: &ReportRow) -> Vec<Vec<String>> {
    let mut causes = Vec::from_iter(&row.causes.0);
    causes.sort_by(|one, other| other.1.total_cmp(one.1));
    let cells = |(cause, kwh): (&String, &f64)| {
        let (kind, name) = cause.split_once(':').unwrap_or((cause, ""));
        let customer = row.customer.as_deref().unwrap_or("all");
        [&row.feeder, customer, kind, name, &format!("{kwh:.3}")].map(str::to_owned).to_vec()
    };
    causes.into_iter().map(cells).collect()
}

/// An apostrophe keeps a spreadsheet from running an id as a formula.
fn quoted(cell: &str) -> String {
    let is_a_formula = cell.trim_start().starts_with(['=', '+', '-', '@']) && !cell.parse().is_ok_and(f64::is_finite);
    let cell = if is_a_formula { &format!("'{cell}") } else { cell };
    if cell.contains([',', '"']) { format!("\"{}\"", cell.replace('"', "\"\"")) } else { cell.to_owned() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_stays_text_and_a_number_a_number() {
        assert_eq!(["=A1", "@a,b", "-1+A1", "-1.5", "i1"].map(quoted), ["'=A1", "\"'@a,b\"", "'-1+A1", "-1.5", "i1"]);
    }

    #[test]
    fn energy_whose_loss_is_not_known_does_not_count_as_having_had_none() {
        let row = ReportRow {
            feeder: "f1".to_owned(),
            customer: None,
            customers: 2,
            energy_kwh: 9.0,
            lost_kwh: Some(3.0),
            causes: Default::default(),
            unassessed_kwh: 8.0,
            drawn_kwh: 0.0,
            failsafe_h: 0.0,
            recorded_percent: 100.0,
        };
        assert_eq!(cells(&row)[2..], ["9.000", "3.000", "75.0", "0.000", "100.0", "8.000"]);
        let charged = |drawn_kwh| cells(&ReportRow { energy_kwh: 5.0, drawn_kwh, ..row.clone() })[4].clone();
        assert_eq!([4.0, 0.0].map(charged), ["75.0", "100.0"], "earlier releases did not record what was drawn");
    }
}
