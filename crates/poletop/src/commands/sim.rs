use std::path::PathBuf;
use std::process::ExitCode;

use poletop_scenario::Scenario;
use poletop_sim::Options;

use super::conclude::Outputs;

#[derive(clap::Args)]
pub struct Sim {
    /// A TOML file, as in examples/scenarios
    scenario: PathBuf,
    #[command(flatten)]
    outputs: Outputs,
    /// In place of the scenario's own
    #[arg(long)]
    seed: Option<u64>,
    /// Report this machine's time on each controller as its CPU. Those figures alone differ between runs of one seed
    #[arg(long)]
    cpu: bool,
    /// Print what the controllers would log, such as each takeover
    #[arg(long)]
    log: bool,
}

impl Sim {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let mut scenario = Scenario::load(&self.scenario)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        if self.log {
            tracing_subscriber::fmt().without_time().with_target(false).with_writer(std::io::stderr).init();
        }
        self.outputs.prepare()?;
        let record = poletop_sim::simulate(&scenario, Options { time_controllers: self.cpu, ..Options::default() })?;
        self.outputs.conclude(&record)
    }
}
