use std::process::ExitCode;
use std::time::Duration;

use poletop_operator::Change;

use crate::cluster::span;
use crate::saving::{FactRow, Saving};

#[derive(clap::Args)]
pub struct Put {
    #[command(flatten)]
    row: FactRow,
    /// End the row by itself after this long, as in 2h. Any lasting row with its key is then back
    #[arg(long = "for", value_name = "TIME", value_parser = span)]
    lifetime: Option<Duration>,
    #[command(flatten)]
    saving: Saving,
}

impl Put {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let (relation, row) = self.row.into_parts()?;
        let for_s = self.lifetime.map(|lifetime| u32::try_from(lifetime.as_secs())).transpose()?;
        self.saving.save(Change::Put { relation, row, for_s })
    }
}
