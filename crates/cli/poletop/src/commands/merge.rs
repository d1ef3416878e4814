use std::path::PathBuf;
use std::process::ExitCode;

use poletop_record::Record;

use super::conclude::Outputs;

#[derive(clap::Args)]
pub struct Merge {
    /// Each machine's record of one run
    #[arg(required = true, value_name = "RECORD")]
    records: Vec<PathBuf>,
    /// Check only the devices in this one of them, for a run too large to check at once. The others need no readings or
    /// writes, and only the traces of its areas' controllers. A value that rests on other areas is not checked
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
        let shares = self.records.iter().map(|folder| load(folder)).collect::<anyhow::Result<Vec<_>>>()?;
        self.outputs.conclude(&match &self.only {
            Some(folder) => {
                let mut own = Record::load(folder)?;
                let is_another = |(_, share): &(_, &Record)| share.run.share != own.run.share;
                for (folder, _) in Vec::from_iter(self.records.iter().zip(&shares).filter(is_another)) {
                    own.add_traces_of_its_areas(folder)?;
                }
                own.among(shares)?
            }
            None => Record::merge(shares)?,
        })
    }
}
