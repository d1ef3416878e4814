use std::path::PathBuf;
use std::process::ExitCode;

use poletop_record::Record;

use super::conclude::Outputs;

#[derive(clap::Args)]
pub struct Merge {
    /// Each machine's record of one run
    #[arg(required = true, value_name = "RECORD")]
    records: Vec<PathBuf>,
    #[command(flatten)]
    outputs: Outputs,
}

impl Merge {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        self.outputs.prepare()?;
        let shares = self.records.iter().map(|folder| Record::load(folder)).collect::<anyhow::Result<_>>()?;
        self.outputs.conclude(&Record::merge(shares)?)
    }
}
