//! `poletop check`

use std::path::PathBuf;
use std::process::ExitCode;

use anstream::{eprintln, println};
use poletop_compiler::explain::{LinkModel, Together};
use poletop_compiler::{Options, compile_all};
use poletop_language::Diagnostics;

use crate::terminal;

#[derive(clap::Args)]
pub struct Check {
    /// The file of rules, or those of several programs that are to run together
    #[arg(required = true, value_name = "PROGRAM")]
    programs: Vec<PathBuf>,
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
        let (mut found, mut times) = (Diagnostics::default(), Vec::new());
        if let Err(errors) = self.check(&mut found, &mut times) {
            found.0.extend(errors.0);
        }
        let accepted = !found.has_errors();
        if self.json {
            println!(
                "{:#}",
                serde_json::json!({ "accepted": accepted, "diagnostics": found.reports(), "times": times })
            );
        } else {
            terminal::show(&found);
            self.conclude(&found);
            times.iter().filter(|_| accepted).for_each(|sentence| println!("{sentence}"));
        }
        Ok(if accepted { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn check(&self, warnings: &mut Diagnostics, times: &mut Vec<String>) -> Result<(), Diagnostics> {
        let programs = crate::programs::load(&self.programs)?;
        warnings.0.extend(programs.iter().flat_map(|it| &it.warnings.0).chain(&programs.warnings.0).cloned());
        for program in programs.iter() {
            let whose = if programs.len() > 1 { format!("{}: ", program.name) } else { String::new() };
            times.extend(program.times_in_words().into_iter().map(|line| format!("{whose}{line}")));
        }
        if let Some(program) = programs.iter().find(|program| !program.hazards.is_empty()) {
            return Err(program.hazards.clone());
        }
        if let Some(folder) = &self.grid {
            let grid = crate::grid_folder::load(folder)?;
            let plan = compile_all(&programs, &grid, &Options::default())?;
            programs.iter().try_for_each(|program| poletop_operator::check_central_run(program, &grid))?;
            if !self.insist && !plan.unfit.is_empty() {
                return Err(plan.unfit);
            }
            warnings.0.extend(plan.unclaimed(&programs, &grid).0);
            let together = Together::new(&programs, &plan, None, LinkModel::STANDARD);
            warnings.0.extend(plan.warnings.0.into_iter().chain(together.into_iter().flat_map(|it| it.warnings().0)));
        }
        Ok(())
    }

    fn conclude(&self, found: &Diagnostics) {
        let program = Vec::from_iter(self.programs.iter().map(|it| it.display().to_string())).join(" with ");
        match (found.has_errors(), &self.grid) {
            (true, _) => eprintln!("\n{program} is refused: {}", found.tally()),
            (false, Some(grid)) => println!("{program} can run on {}: {}", grid.display(), found.tally()),
            (false, None) => println!("{program} is well formed: {}. Add --grid to try it on a grid.", found.tally()),
        }
    }
}
