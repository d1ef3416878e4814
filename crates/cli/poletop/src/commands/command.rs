use std::process::ExitCode;

use poletop_operator::Change;

use crate::saving::Saving;

#[derive(clap::Subcommand)]
pub enum Settlement {
    /// Have it sent once, if the rules still give it. A device that has had it will act again
    Send(InDoubt),
    /// Leave it unsent, and end its alarm
    Dismiss(InDoubt),
}

#[derive(clap::Args)]
pub struct InDoubt {
    /// As `poletop status` lists it, such as switch/s1
    device: String,
    /// The output's name in the program
    output: String,
    #[command(flatten)]
    saving: Saving,
}

impl Settlement {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Settlement::Send(InDoubt { device, output, saving }) => saving.save(Change::SendCommand { device, output }),
            Settlement::Dismiss(InDoubt { device, output, saving }) => {
                saving.save(Change::DismissCommand { device, output })
            }
        }
    }
}
