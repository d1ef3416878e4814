use std::process::ExitCode;

use poletop_operator::Change;
use poletop_plan::ProgramName;

use crate::saving::Saving;

#[derive(clap::Args)]
pub struct DropShadow {
    /// Whose shadow [default: the program that your key is limited to, or `main`]
    #[arg(long, value_name = "NAME")]
    program: Option<ProgramName>,
    #[command(flatten)]
    saving: Saving,
}

impl DropShadow {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let program = self.program.or_else(|| self.saving.cluster.own_program());
        self.saving.save(Change::Drop { program })
    }
}
