//! Where `generate` and `import` write a grid.

use std::path::PathBuf;

use anyhow::bail;

const WRITTEN: [&str; 5] = ["controller.csv", "feeder.csv", "bus.csv", "line.csv", "inverter.csv"];

#[derive(clap::Args, serde::Serialize)]
pub struct GridFolder {
    /// The folder for the CSV files
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// Write over a grid that is there already
    #[arg(long)]
    #[serde(skip)]
    replace: bool,
}

impl GridFolder {
    /// What is there may have been written by hand.
    pub fn check_is_free(&self) -> anyhow::Result<()> {
        match WRITTEN.iter().map(|name| self.out.join(name)).find(|file| file.exists()) {
            Some(file) if !self.replace => {
                bail!("{} is there already; choose another folder, or add --replace", file.display())
            }
            _ => Ok(()),
        }
    }
}
