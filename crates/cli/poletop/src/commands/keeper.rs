use std::process::ExitCode;

use poletop_operator::Change;

use crate::saving::Saving;

#[derive(clap::Subcommand)]
pub enum Keeper {
    /// Give a keeper's seat to another substation controller. It moves as soon as that one answers
    Replace {
        /// A keeper, dead or alive
        old: String,
        /// A running substation controller
        new: String,
        #[command(flatten)]
        saving: Saving,
    },
}

impl Keeper {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Keeper::Replace { old, new, saving } = self;
        saving.save(Change::ReplaceKeeper { old, new })
    }
}
