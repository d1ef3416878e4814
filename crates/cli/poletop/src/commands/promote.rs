use std::process::ExitCode;

use poletop_operator::Change;

use crate::saving::Saving;

#[derive(clap::Args)]
pub struct Promote {
    #[command(flatten)]
    saving: Saving,
}

impl Promote {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        self.saving.save(Change::Promote)
    }
}
