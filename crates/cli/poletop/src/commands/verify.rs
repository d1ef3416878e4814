//! `poletop verify`: judges the record of a run.

use std::path::PathBuf;
use std::process::ExitCode;

use anstream::print;
use poletop_record::Record;
use poletop_verify::Effort;

#[derive(clap::Args)]
pub struct Verify {
    /// The folder that `run` or `sim` wrote with --record
    record: PathBuf,
    // Off by default for its time: on Lakeshore the sample compares 57% of the setpoints in 241 s of CPU, and 84% took
    // 448 s. All of them was not measured. Give it when a wrong value is suspected. See journal/checks.md.
    /// Run the reference on every cut; by default a large grid gets an even sample
    #[arg(long)]
    everything: bool,
}

impl Verify {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        crate::allocator::prefer_speed();
        let effort = if self.everything { Effort::Everything } else { Effort::Bounded };
        let verdict = poletop_verify::verify_with(&Record::load(&self.record)?, effort);
        print!("{verdict}");
        Ok(if verdict.promises_kept() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}
