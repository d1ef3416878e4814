use std::process::ExitCode;

use poletop_operator::Change;

use crate::reaching::Reaching;
use crate::saving::{FactRow, Saving};

#[derive(clap::Args)]
pub struct Delete {
    #[command(flatten)]
    row: FactRow,
    /// End the row that this revision put, or with 0 the grid model's, even if another covers it [default: the row in force]
    #[arg(long, value_name = "REVISION")]
    revision: Option<u64>,
    /// End every row with this key, so that none comes back
    #[arg(long, conflicts_with = "revision")]
    all: bool,
    #[command(flatten)]
    reaching: Reaching,
    #[command(flatten)]
    saving: Saving,
}

impl Delete {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let (relation, row) = self.row.into_parts()?;
        self.reaching.save(self.saving, Change::Delete { relation, row, revision: self.revision, all: self.all })
    }
}
