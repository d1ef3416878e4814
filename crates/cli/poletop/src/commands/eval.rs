//! `poletop eval`: the reference run.

use std::path::PathBuf;
use std::process::ExitCode;

use anstream::{eprintln, print};
use poletop_language::{Grid, Model, Readings};
use poletop_reference::Reference;

#[derive(clap::Args)]
pub struct Eval {
    /// The program, a `.rules` file
    program: PathBuf,
    /// The grid's folder of CSV files
    #[arg(long, value_name = "DIR")]
    grid: PathBuf,
    /// A folder with NAME.csv for each input; a device with no row is missing
    #[arg(long, value_name = "DIR")]
    readings: PathBuf,
}

impl Eval {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let program = poletop_language::load(&self.program)?;
        let model = Model::bind(&program, &Grid::load(&self.grid)?)?;
        let reference = Reference::prepare(&program, &model)?;
        let files = Grid::load(&self.readings)?;
        let readings = Readings::bind(&program, &model, &files)?;
        for input in program.relations.iter().filter(|relation| relation.kind.is_input()) {
            if !files.sheets.contains_key(&input.name) {
                eprintln!(
                    "warning: {} has no {}.csv, so all such readings are missing",
                    self.readings.display(),
                    input.name
                );
            }
        }
        print!("{}", reference.evaluate(&readings).to_csv());
        Ok(ExitCode::SUCCESS)
    }
}
