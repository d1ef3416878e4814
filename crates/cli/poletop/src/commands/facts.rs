use std::process::ExitCode;
use std::time::Duration;

use poletop_operator::api::FactRow;
use poletop_operator::spell;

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
        self.cluster.print(&answer, |answer| match &answer.facts[..] {
            [] => vec![format!("No rows at revision {}", answer.revision)],
            facts => facts.iter().map(line).collect(),
        })?;
        Ok(ExitCode::SUCCESS)
    }
}

fn line(fact: &FactRow) -> String {
    let origin = fact.revision.map_or("from the grid model".to_owned(), |revision| format!("revision {revision}"));
    let left = fact.ends_in_s.map(|seconds| humantime::format_duration(Duration::from_secs(seconds)));
    let ends = left.map(|left| format!(", ends in {left}")).unwrap_or_default();
    let unused = if fact.in_use { "" } else { ", not declared by the program in force" };
    format!("{:40}  {origin}{ends}{unused}", spell(&fact.relation, &fact.row))
}
