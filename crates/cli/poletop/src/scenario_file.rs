//! The scenario that `run` and `sim` are given.

use std::path::PathBuf;

use anstream::eprintln;
use poletop_language::{Diagnostic, Diagnostics};
use poletop_scenario::Scenario;

use crate::terminal;

#[derive(clap::Args)]
pub struct ScenarioFile {
    /// A TOML file, as in examples/scenarios
    #[arg(value_name = "SCENARIO")]
    pub path: PathBuf,
    /// In place of the scenario's own
    #[arg(long)]
    seed: Option<u64>,
}

impl ScenarioFile {
    pub fn load(&self) -> Result<Scenario, Diagnostics> {
        if self.path.extension().is_some_and(|extension| extension == "rules") {
            let error = Diagnostic::error(format!("{} is a program, and this needs a scenario", self.path.display()));
            let least = format!("grid = \"GRID\"\nprogram = {:?}\nseconds = 15\nsun = 1.0", self.path);
            return Err(error.help(format!("save these lines as day.toml, and give that:\n{least}")).into());
        }
        let mut scenario = Scenario::load(&self.path)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        // Not a refusal, since lowering `seconds` is the easy way to shorten a run.
        if let Some(late) = scenario.events.iter().find(|event| event.at > scenario.length) {
            let [end, at] = [scenario.length, late.at].map(|time| time.as_secs_f64());
            eprintln!("warning: the run ends at {end} s, so the events from {at} s on will not happen");
        }
        terminal::show(&poletop_plant::unserved(&scenario));
        Ok(scenario)
    }
}
