use std::process::ExitCode;
use std::time::Duration;

use poletop_operator::api::FactRow;
use poletop_operator::{printable, spell};

use crate::cluster::Cluster;

#[derive(clap::Args)]
pub struct Facts {
    /// Only the rows of this fact
    fact: Option<String>,
    #[command(flatten)]
    cluster: Cluster,
}

impl Facts {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let mut answer = self.cluster.client()?.facts()?;
        answer.facts.retain(|row| self.fact.as_ref().is_none_or(|fact| *fact == row.relation));
        self.cluster.print(&answer, |answer| {
            let rows = match &answer.facts[..] {
                [] if answer.not_current.is_some() => vec!["Which rows are in force is NOT KNOWN".to_owned()],
                [] => vec![format!("No rows at revision {}", answer.revision)],
                facts => facts.iter().flat_map(lines).collect(),
            };
            super::watch::warning(&answer.not_current).into_iter().chain(rows).collect()
        })?;
        Ok(ExitCode::SUCCESS)
    }
}

/// The row in force, and under it those that it covers.
fn lines(fact: &FactRow) -> impl Iterator<Item = String> {
    [line("", fact)].into_iter().chain(fact.covers.iter().map(|covered| line("  covers ", covered)))
}

fn line(lead: &str, fact: &FactRow) -> String {
    let origin = fact.revision.map_or("from the grid model".to_owned(), |revision| format!("revision {revision}"));
    let left = fact.ends_in_s.map(|seconds| humantime::format_duration(Duration::from_secs(seconds)));
    let ends = left.map(|left| format!(", ends in {left}")).unwrap_or_default();
    let unused = if fact.in_use { "" } else { ", not declared by the program in force" };
    let by = if fact.operator.is_empty() { String::new() } else { format!(", put by {}", printable(&fact.operator)) };
    format!("{:40}  {origin}{ends}{by}{unused}", lead.to_owned() + &spell(&fact.relation, &fact.row))
}
