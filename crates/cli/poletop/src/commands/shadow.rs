use std::process::ExitCode;

use poletop_inspect::api::{Comparison, Computed, Difference, OutputChange, OutputTotals, Source};
use poletop_plan::ProgramName;

use super::watch::heading;
use crate::cluster::Cluster;
use crate::columns::align;

pub const LISTED: usize = 10;

#[derive(clap::Args)]
pub struct Shadow {
    /// List this many of the largest differences
    #[arg(long, value_name = "N", default_value_t = LISTED)]
    most: usize,
    /// Whose shadow [default: the program that your key is limited to, or the only one that has a shadow, or `main`]
    #[arg(long, value_name = "NAME")]
    program: Option<ProgramName>,
    /// Taken only to say what was meant.
    #[arg(hide = true)]
    file: Option<String>,
    #[command(flatten)]
    cluster: Cluster,
}

impl Shadow {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        if let Some(file) = &self.file {
            anyhow::bail!("this shows the shadow that is stored; to store one, `poletop deploy --shadow {file}`");
        }
        let program = self.program.clone().or_else(|| self.cluster.own_program());
        self.cluster.print(&self.cluster.client()?.shadow(program.as_ref(), self.most)?, lines)?;
        Ok(ExitCode::SUCCESS)
    }
}

pub fn lines(comparison: &Comparison) -> Vec<String> {
    let Comparison { in_force, shadow, outputs, differences, missing_readings, freshness, .. } = comparison;
    let place = if in_force.is_empty() { "beside the others".to_owned() } else { format!("in place of {in_force}") };
    let mut lines = heading(format!("If {shadow} were in force {place}"), freshness);
    let named = Some(&comparison.program).filter(|name| !["", "main"].contains(&name.as_str()));
    let named = named.map(|name| format!(" --program {name}")).unwrap_or_default();
    lines.extend(super::watch::warning(&comparison.not_current));
    lines.extend(
        missing_readings.iter().map(|(input, count)| format!("It would lack {input} from {count} of its devices.")),
    );
    lines.extend(outputs.iter().map(summary));
    lines.extend(table_of_differences(differences, "shadow"));
    let different: usize = outputs.iter().map(|output| output.different).sum();
    let unlisted = different.saturating_sub(differences.len());
    if unlisted > 0 {
        lines.push(format!("... and {unlisted} more; `poletop shadow{named} --most {different}` lists them"));
    }
    lines.push(format!(
        "`poletop promote {}` deploys it, and `poletop drop{named}` forgets it.",
        comparison.fingerprint
    ));
    lines
}

/// `other` heads the column of the program that is not in force. With no differences there is no table.
pub fn table_of_differences(differences: &[Difference], other: &str) -> Vec<String> {
    let header = ["output", "device", "in force", other].map(str::to_owned).to_vec();
    if differences.is_empty() { Vec::new() } else { align([header].into_iter().chain(differences.iter().map(row))) }
}

fn summary(OutputChange { output, devices, different, in_force, shadow }: &OutputChange) -> String {
    let totals = |totals: &Option<OutputTotals>| {
        totals.map_or("no value".to_owned(), |it| format!("sum {:.3} with {} fail-safe", it.sum, it.failsafes))
    };
    format!("{output}: {different} of {devices} would differ; from {} to {}", totals(in_force), totals(shadow))
}

fn row(Difference { output, device, in_force, shadow }: &Difference) -> Vec<String> {
    let cell = |computed: &Option<Computed>| match computed {
        Some(Computed { value, source: Source::Rule }) => value.to_string(),
        Some(Computed { value, source }) => format!("{value} ({source})"),
        None => "-".to_owned(),
    };
    vec![output.clone(), device.clone(), cell(in_force), cell(shadow)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_output_that_holds_and_has_no_value_is_not_said_to_be_absent() {
        let shadow = Some(OutputTotals { sum: 1.0, failsafes: 0 });
        let change = OutputChange { output: "switch".into(), devices: 1, different: 1, in_force: None, shadow };
        assert_eq!(summary(&change), "switch: 1 of 1 would differ; from no value to sum 1.000 with 0 fail-safe");
    }
}
