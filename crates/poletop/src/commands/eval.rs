//! `poletop eval`: the reference run.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use poletop_language::{Grid, Model, Readings};
use poletop_reference::Reference;

#[derive(clap::Args)]
pub struct Args {
    /// The program, a `.rules` file
    program: PathBuf,
    /// The grid's folder of CSV files
    #[arg(long, value_name = "DIR")]
    grid: PathBuf,
    /// A folder with NAME.csv for each input; a device with no row is missing
    #[arg(long, value_name = "DIR")]
    readings: PathBuf,
}

impl Args {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let program = poletop_language::load(&self.program)?;
        let model = Model::bind(&program, &Grid::load(&self.grid)?)?;
        let reference = Reference::prepare(&program, &model)?;
        let readings = Readings::bind(&program, &model, &Grid::load(&self.readings)?)?;
        std::io::stdout().write_all(reference.evaluate(&readings).to_csv().as_bytes())?;
        Ok(ExitCode::SUCCESS)
    }
}
