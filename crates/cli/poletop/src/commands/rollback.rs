use std::process::ExitCode;

use poletop_operator::api::Deployed;
use poletop_operator::{Change, Client, Role};
use poletop_plan::ProgramName;

use crate::saving::{Consent, Saving};

#[derive(clap::Args)]
pub struct Rollback {
    /// A revision from `poletop history` [default: the one before the last deploy or rollback, so twice comes back]
    revision: Option<u64>,
    /// Only this program [default: the one that your key is limited to, or `main`. While there is only one program, the grid
    /// model goes back with it]
    #[arg(long, value_name = "NAME")]
    program: Option<ProgramName>,
    /// The grid model, and no program unless one is named
    #[arg(long)]
    grid: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    saving: Saving,
}

impl Rollback {
    pub fn run(mut self) -> anyhow::Result<ExitCode> {
        let program = self.program.or_else(|| self.saving.cluster.own_program().filter(|_| !self.grid));
        let change = Change::rollback_of(program.clone(), self.grid, self.revision);
        let change = self.saving.guard(change, self.consent)?;
        self.saving.save_and_show(
            change,
            |client| in_force(client, program),
            |Deployed { name, revision }| vec![format!("In force since revision {revision}: {name}")],
        )
    }
}

/// The rollback is saved whether or not this works. A keeper that does not lead may not have heard of it.
fn in_force(client: &Client, program: Option<ProgramName>) -> Option<Deployed> {
    let mut status = client.status().ok().filter(|status| status.role == Role::Leader)?;
    program.map_or(status.program, |name| status.programs.remove(name.as_str())?.in_force)
}
