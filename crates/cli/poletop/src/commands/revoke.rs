use std::process::ExitCode;

use poletop_operator::Change;

use crate::saving::Saving;

#[derive(clap::Args)]
pub struct Revoke {
    /// A controller's id in controller.csv, whose site moves to its standbys, or a gateway's name, such as bus/b7
    name: String,
    /// The name is an operator's, as `poletop history` shows it
    #[arg(long)]
    operator: bool,
    #[command(flatten)]
    saving: Saving,
}

impl Revoke {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Revoke { name, operator, saving } = self;
        if operator {
            saving.save_and_sign_again(Change::RevokeOperator { operator: name })
        } else {
            saving.save(Change::Revoke { controller: name })
        }
    }
}
