use std::process::ExitCode;

use poletop_operator::api::Deployed;
use poletop_operator::{Change, Client, Role};

use crate::saving::{Consent, Saving};

#[derive(clap::Args)]
pub struct Rollback {
    /// A revision from `poletop history` [default: the one before the last deploy or rollback, so twice comes back]
    revision: Option<u64>,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    saving: Saving,
}

impl Rollback {
    pub fn run(mut self) -> anyhow::Result<ExitCode> {
        let change = self.saving.guard(Change::rollback(self.revision), self.consent)?;
        self.saving.save_and_show(change, in_force, |Deployed { name, revision }| {
            vec![format!("In force since revision {revision}: {name}")]
        })
    }
}

/// The rollback is saved whether or not this works. A keeper that does not lead may not have heard of it.
fn in_force(client: &Client) -> Option<Deployed> {
    client.status().ok().filter(|status| status.role == Role::Leader)?.program
}
