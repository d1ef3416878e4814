use std::process::ExitCode;

use poletop_operator::Change;

use crate::saving::Saving;

#[derive(clap::Args)]
pub struct Promote {
    /// Go ahead even if the boards that controller.csv declares cannot keep the promises with this plan
    #[arg(long)]
    insist: bool,
    #[command(flatten)]
    saving: Saving,
}

impl Promote {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        self.saving.save(Change::Promote { insist: self.insist })
    }
}
