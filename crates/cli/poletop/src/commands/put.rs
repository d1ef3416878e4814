use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use poletop_language::Source;
use poletop_operator::Change;
use poletop_operator::api::MAX_BODY_BYTES;

use crate::cluster::span;
use crate::reaching::Reaching;
use crate::saving::{FactRow, Saving};

#[derive(clap::Args)]
pub struct Put {
    #[command(flatten)]
    row: FactRow,
    /// Save every row of this CSV file as one change, or none. Its header names the fact's columns
    #[arg(long, value_name = "FILE", conflicts_with = "cells")]
    from: Option<PathBuf>,
    /// End the row by itself after this long, as in 2h. The row that it covered is then back
    #[arg(long = "for", value_name = "TIME", value_parser = span)]
    lifetime: Option<Duration>,
    #[command(flatten)]
    reaching: Reaching,
    #[command(flatten)]
    saving: Saving,
}

impl Put {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let (relation, row) = self.row.into_parts()?;
        let for_s = self.lifetime.map(|lifetime| u32::try_from(lifetime.as_secs())).transpose()?;
        let Some(path) = self.from else {
            return self.reaching.save(self.saving, Change::Put { relation, row, for_s, based_on: None });
        };
        let Source { name, text } = Source::read(&path, MAX_BODY_BYTES)?;
        let name = path.file_name().map_or(name, |name| name.to_string_lossy().into_owned());
        self.reaching.save(self.saving, Change::PutFile { relation, name, text, for_s })
    }
}
