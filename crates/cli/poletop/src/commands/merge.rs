use std::path::PathBuf;
use std::process::ExitCode;

use poletop_record::Record;

use super::conclude::Outputs;

#[derive(clap::Args)]
pub struct Merge {
    /// Each machine's record of one run
    #[arg(required = true, value_name = "RECORD")]
    records: Vec<PathBuf>,
    /// Check only the devices in this one of them, for a run too long to check at once. The others need no readings,
    /// writes or traces. Each machine must have had whole areas, and no rule may join two areas
    #[arg(long, value_name = "RECORD", conflicts_with = "record")]
    only: Option<PathBuf>,
    #[command(flatten)]
    outputs: Outputs,
}

impl Merge {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        crate::allocator::prefer_speed();
        self.outputs.prepare()?;
        let load = if self.only.is_some() { Record::load_outline } else { Record::load };
        let shares = self.records.iter().map(|folder| load(folder)).collect::<anyhow::Result<_>>()?;
        self.outputs.conclude(&match &self.only {
            Some(folder) => Record::load(folder)?.among(shares)?,
            None => Record::merge(shares)?,
        })
    }
}
