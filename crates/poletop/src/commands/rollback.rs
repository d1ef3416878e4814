use std::process::ExitCode;

use poletop_operator::Change;

use crate::saving::Saving;

#[derive(clap::Args)]
pub struct Rollback {
    /// A revision from `poletop history` [default: the one before the last deploy]
    revision: Option<u64>,
    #[command(flatten)]
    saving: Saving,
}

impl Rollback {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        self.saving.save(Change::Rollback { to: self.revision })
    }
}
