use std::process::ExitCode;

use poletop_operator::Change;

use crate::cluster::Saving;

#[derive(clap::Args)]
pub struct Revoke {
    /// Its id in controller.csv. Its site moves to its standbys
    controller: String,
    #[command(flatten)]
    saving: Saving,
}

impl Revoke {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        self.saving.save(Change::Revoke { controller: self.controller })
    }
}
