use std::process::ExitCode;

use poletop_operator::Change;
use poletop_plan::ProgramName;

use crate::saving::{Consent, Saving};

#[derive(clap::Args)]
pub struct Remove {
    /// Its name, as `poletop status` lists it. `poletop rollback --program NAME` brings it back
    program: ProgramName,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    saving: Saving,
}

impl Remove {
    pub fn run(mut self) -> anyhow::Result<ExitCode> {
        let change = self.saving.guard(Change::remove(self.program), self.consent)?;
        self.saving.save(change)
    }
}
