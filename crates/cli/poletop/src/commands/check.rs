//! `poletop check`

use std::path::PathBuf;
use std::process::ExitCode;

use anstream::{eprintln, println};
use poletop_compiler::{Options, compile};
use poletop_language::Diagnostics;

use crate::terminal;

#[derive(clap::Args)]
pub struct Check {
    /// The file of rules
    program: PathBuf,
    /// Also check it against the grid in this folder, as a deployment would
    #[arg(long, value_name = "DIR")]
    grid: Option<PathBuf>,
    // Off by default, as for `deploy`, which says why.
    /// Only warn if the boards that controller.csv declares cannot keep the promises with this plan
    #[arg(long, requires = "grid")]
    insist: bool,
    /// Print the errors and warnings as JSON, on standard output
    #[arg(long)]
    json: bool,
}

impl Check {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let mut found = Diagnostics::default();
        if let Err(errors) = self.check(&mut found) {
            found.0.extend(errors.0);
        }
        let accepted = !found.has_errors();
        if self.json {
            println!("{:#}", serde_json::json!({ "accepted": accepted, "diagnostics": found.reports() }));
        } else {
            terminal::show(&found);
            self.conclude(&found);
        }
        Ok(if accepted { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn check(&self, warnings: &mut Diagnostics) -> Result<(), Diagnostics> {
        let program = poletop_language::load(&self.program)?;
        warnings.0.extend(program.warnings.0.iter().cloned());
        let program = program.refusing_hazards()?;
        if let Some(folder) = &self.grid {
            let grid = crate::grid_folder::load(folder)?;
            let plan = compile(&program, &grid, &Options::default())?;
            poletop_operator::check_central_run(&program, &grid)?;
            if !self.insist && !plan.unfit.is_empty() {
                return Err(plan.unfit);
            }
            warnings.0.extend(plan.warnings.0);
        }
        Ok(())
    }

    fn conclude(&self, found: &Diagnostics) {
        let program = self.program.display();
        match (found.has_errors(), &self.grid) {
            (true, _) => eprintln!("\n{program} is refused: {}", found.tally()),
            (false, Some(grid)) => println!("{program} can run on {}: {}", grid.display(), found.tally()),
            (false, None) => println!("{program} is well formed: {}. Add --grid to try it on a grid.", found.tally()),
        }
    }
}
