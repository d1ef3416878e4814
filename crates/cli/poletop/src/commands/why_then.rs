//! `poletop why DEVICE --at TIME`: the answer from the history.

use std::process::ExitCode;

use poletop_historian::api::{DeviceRow, Past, SetpointRow};
use poletop_inspect::api::Variable;
use poletop_operator::escape;

use super::why::values;
use crate::cluster::{Cluster, local_time};

pub fn run(cluster: &Cluster, device: &str, at: &str) -> anyhow::Result<ExitCode> {
    let past: Past =
        cluster.client()?.ask_historian(&format!("/historian/why/{}?at={}", escape(device), escape(at)))?;
    cluster.print(&past, |past| {
        let details = past.measured.iter().flat_map(measured).chain(past.setpoints.iter().flat_map(setpoint));
        [past.summary.clone()].into_iter().chain(details).collect()
    })?;
    Ok(ExitCode::SUCCESS)
}

fn measured(row: &DeviceRow) -> Vec<String> {
    let mut lines = vec![format!("In the {:.0} s from {}:", row.seconds, local_time(row.start().0))];
    if let Some(energy) = row.energy_kwh {
        let lost =
            row.lost_kwh.map_or("does not say what it could have".to_owned(), |it| format!("lost {:.1} Wh", 1e3 * it));
        lines.push(format!(
            "    It {} {:.1} Wh and {lost}, in the {:.0} s that it was metered.",
            if energy < 0.0 { "drew" } else { "produced" },
            1e3 * energy.abs(),
            row.metered_s
        ));
    }
    lines.extend(
        row.lowest_pu
            .zip(row.highest_pu)
            .map(|(low, high)| format!("    Its voltage was from {low:.3} to {high:.3} pu.")),
    );
    lines
}

fn setpoint(row: &SetpointRow) -> Vec<String> {
    let SetpointRow { output, value, source, least, most, .. } = row;
    let mut lines = vec![match (least.zip(*most), value) {
        (Some((least, most)), Some(value)) => {
            format!("{output} was from {least} to {most}, and ended at {value} ({source}).")
        }
        (Some((least, most)), None) => format!("{output} was from {least} to {most}, and then not known ({source})."),
        (None, _) => format!("{output} was not known ({source})."),
    }];
    lines.extend(row.cause.iter().map(|cause| format!("It was in fail-safe for {:.1} s: {cause}.", row.failsafe_s)));
    match (&row.rule, &row.rule_text, row.rule_value.zip(row.revision)) {
        (Some(rule), Some(text), Some((gives, revision))) => {
            lines.push(format!("On the last readings of that time, {rule} of revision {revision} gives {gives}:"));
            lines.extend(text.lines().map(|line| format!("    {}", line.replace('\t', "    "))));
            let variables: Vec<Variable> =
                row.variables.as_ref().and_then(|it| serde_json::from_str(it).ok()).unwrap_or_default();
            lines.extend((!variables.is_empty()).then(|| format!("    where {}", values(&variables))));
        }
        _ if source == "rule" => lines
            .push("Which rule is not known: the historian lacks the facts or some readings of that time.".to_owned()),
        _ => {}
    }
    lines
}
