use std::process::ExitCode;

use poletop_operator::Role;
use poletop_operator::api::{self, Deployed, SeatStatus};

use crate::cluster::Cluster;

#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    cluster: Cluster,
}

impl Status {
    /// Fails if no keeper leads, since nothing can then be saved.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let status = self.cluster.client()?.status()?;
        self.cluster.print(&status, lines)?;
        Ok(if status.role == Role::Leader { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

fn lines(status: &api::Status) -> Vec<String> {
    let deployed = |program: &Deployed| format!("{}, since revision {}", program.name, program.revision);
    let mut lines = Vec::new();
    if status.role != Role::Leader {
        lines.push(format!("No leader answers, so nothing can be saved. This is what {} knows:", status.name));
    }
    lines.push(format!("revision  {}", status.revision));
    lines.push(format!("program   {}", status.program.as_ref().map_or("none yet".to_owned(), deployed)));
    lines.extend(status.shadow.as_ref().map(|shadow| format!("shadow    {}", deployed(shadow))));
    lines.extend(status.keepers.iter().map(|keeper| format!("keeper    {}", seat(keeper))));
    lines.extend(status.revoked.iter().map(|controller| format!("revoked   {controller}")));
    lines.extend(status.alarms.iter().map(|alarm| format!("ALARM     {alarm}")));
    lines
}

fn seat(keeper: &SeatStatus) -> String {
    let role = keeper.role.map_or("silent".to_owned(), |role| role.to_string());
    let leaving = if keeper.leaving { ", until its successor answers" } else { "" };
    format!("{} is {role}{leaving}", keeper.name)
}
