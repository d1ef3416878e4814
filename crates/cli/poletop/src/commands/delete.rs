use std::process::ExitCode;

use poletop_operator::Change;

use crate::saving::{FactRow, Saving};

#[derive(clap::Args)]
pub struct Delete {
    #[command(flatten)]
    row: FactRow,
    #[command(flatten)]
    saving: Saving,
}

impl Delete {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let (relation, row) = self.row.into_parts()?;
        self.saving.save(Change::Delete { relation, row })
    }
}
