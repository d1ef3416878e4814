use std::process::ExitCode;

use poletop_operator::Change;

use crate::saving::Saving;

#[derive(clap::Args)]
pub struct Release {
    /// As `poletop status` lists them, such as inverter/i7. Make sure first that their old gateways cannot reach them
    #[arg(required = true)]
    devices: Vec<String>,
    #[command(flatten)]
    saving: Saving,
}

impl Release {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        self.saving.save(Change::Release { devices: self.devices })
    }
}
