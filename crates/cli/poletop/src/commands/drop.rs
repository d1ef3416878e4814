use std::process::ExitCode;

use poletop_operator::Change;

use crate::saving::Saving;

#[derive(clap::Args)]
pub struct DropShadow {
    #[command(flatten)]
    saving: Saving,
}

impl DropShadow {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        self.saving.save(Change::Drop)
    }
}
