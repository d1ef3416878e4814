use std::process::ExitCode;

use poletop_operator::Change;

use crate::saving::Saving;

#[derive(clap::Args)]
pub struct Release {
    /// As `poletop status` lists them, such as inverter/i7. Make sure first that their old gateways cannot reach them
    #[arg(required_unless_present = "absent")]
    devices: Vec<String>,
    /// After a restore or a loss: say that the lost changes gave no device to any gateway that has yet to answer
    #[arg(long)]
    absent: bool,
    #[command(flatten)]
    saving: Saving,
}

impl Release {
    pub fn run(mut self) -> anyhow::Result<ExitCode> {
        self.devices.extend(self.absent.then(|| Change::ALL_ABSENT.to_owned()));
        self.saving.save(Change::Release { devices: self.devices })
    }
}
