use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anstream::eprintln;
use poletop_scenario::{ProgramText, Scenario};
use poletop_sim::{Options, Progress};

use super::conclude::Outputs;
use crate::scenario_file::ScenarioFile;

#[derive(clap::Args)]
pub struct Sim {
    #[command(flatten)]
    scenario: ScenarioFile,
    #[command(flatten)]
    outputs: Outputs,
    /// Also run the scenario with this program in place of its own, and set the results side by side. May be repeated
    #[arg(long, value_name = "PROGRAM")]
    compare: Vec<PathBuf>,
    // Off by default, so that one seed gives one report. It estimates each board's CPU with no real processes, so give
    // it when comparing what programs cost. Its own cost was not measured. See journal/simulator.md.
    /// Report this machine's time on each controller as its CPU. Those figures alone differ between runs of one seed
    #[arg(long)]
    cpu: bool,
    // Off by default, since it hides that the keepers of a large grid fall behind. It lets such a grid start sooner, or
    // at all, so give it when only the edge is being measured. See journal/simulator-at-scale.md.
    /// Charge keepers no time for permits and compression
    #[arg(long)]
    free_keepers: bool,
    /// Print what the controllers would log, such as each failover
    #[arg(long)]
    log: bool,
    /// Run this many parts of the grid side by side. Each count draws other chances from the seed [default: by its size]
    #[arg(long, value_name = "N")]
    regions: Option<usize>,
    // Off by default, since it leaves most cuts unchecked. It saves most of the record's memory, so give it for a grid whose
    // traces would not fit. See journal/a-million-simulated.md.
    /// Keep the traces of only one area in N. The others get the checks that need none
    #[arg(long, value_name = "N")]
    trace_every: Option<std::num::NonZeroUsize>,
    // Off by default, since gateways then wait for no keeper, and the start says little. It spares a million inverters half of
    // what their start costs to simulate, so give it when only what follows is measured. See journal/a-million-simulated.md.
    /// Switch the gateways on only once the first programs are saved
    #[arg(long)]
    gateways_last: bool,
    /// Print how things stand after each simulated second
    #[arg(long)]
    progress: bool,
}

impl Sim {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        crate::allocator::prefer_speed();
        let scenario = self.scenario.load()?;
        let rivals: Vec<_> = self.compare.iter().map(|path| with_program(&scenario, path)).collect::<Result<_, _>>()?;
        if self.log {
            // Its complaint about a closed pipe would go to that same pipe, and panic.
            let log =
                tracing_subscriber::fmt().with_ansi(false).without_time().with_target(false).log_internal_errors(false);
            log.with_writer(std::io::stderr).init();
        }
        self.outputs.prepare()?;
        let complain: Option<fn(&str)> = Some(|complaint| eprintln!("{complaint}"));
        let options = || Options {
            time_controllers: self.cpu,
            regions: self.regions,
            keepers_work_for_free: self.free_keepers,
            complain,
            gateways_last: self.gateways_last,
            trace_every: self.trace_every,
            watch: self.progress.then_some(show),
            ..Options::default()
        };
        let record = poletop_sim::simulate(&scenario, options())?;
        let others: Vec<_> =
            rivals.iter().map(|rival| poletop_sim::simulate(rival, options())).collect::<Result<_, _>>()?;
        self.outputs.conclude_beside(&record, &others)
    }
}

fn show(Progress { now, zero, saved, driven, controlled, failsafe_inverters }: Progress) {
    let phase = zero.map_or("starting".into(), |zero| format!("second {:.0}", (now - zero).as_secs_f64()));
    eprintln!(
        "{:.0} s, {phase}: {saved} saved, {controlled} of {driven} controlled, {failsafe_inverters} in fail-safe",
        now.seconds()
    );
}

fn with_program(scenario: &Scenario, path: &Path) -> anyhow::Result<Scenario> {
    let rival = Scenario { program: ProgramText::read(path)?, ..scenario.clone() };
    crate::terminal::show(&poletop_plant::unserved(&rival));
    Ok(rival)
}
