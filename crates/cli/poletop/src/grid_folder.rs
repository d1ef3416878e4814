//! The folders that commands read a grid from, and write one to.

use std::path::{Path, PathBuf};

use anyhow::bail;
use poletop_language::{Diagnostics, Grid};

const WRITTEN: [&str; 5] = ["controller.csv", "feeder.csv", "bus.csv", "line.csv", "inverter.csv"];

/// Warns of files that look like tables and are not read.
pub fn load(folder: &Path) -> Result<Grid, Diagnostics> {
    Grid::load(folder).inspect(|grid| crate::terminal::show(&grid.warnings_of_other_files(folder)))
}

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
