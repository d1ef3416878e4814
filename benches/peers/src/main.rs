//! The peers of `docs/performance.md`. Each runs `curtail.rules` from a scenario file, on Poletop's plant and link model,
//! and ends in the same record, checks and report.

mod central;
mod conclude;
mod curtail;
mod devices;
mod field;
mod gateway;
mod ideal;
mod rig;
mod textbook;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use conclude::Job;

#[derive(Parser)]
#[command(name = "poletop-peers", about = "What Poletop is compared with")]
enum Command {
    /// Forwarders, NATS and one differential-dataflow process, all real
    Central {
        #[command(flatten)]
        job: Job,
        #[command(flatten)]
        settings: central::Settings,
    },
    /// The same control with no delay at all, in simulation: the yardstick for control quality
    Ideal(Job),
    /// An imitation of textbook localization, in simulation
    Textbook(Job),
    /// A forwarder, started as the runner starts a controller
    #[command(hide = true)]
    Node {
        config: PathBuf,
        #[arg(long)]
        exit_with_parent: bool,
    },
    #[command(hide = true)]
    Centre { config: PathBuf },
    #[command(hide = true)]
    Plant {
        #[arg(long)]
        steered: bool,
    },
}

fn main() -> Result<ExitCode> {
    match Command::parse() {
        Command::Central { job, settings } => job.conclude(&central::run(&job.load()?, &job.scenario, &settings)?),
        Command::Ideal(job) => job.conclude(&ideal::simulate(job.load()?)?),
        Command::Textbook(job) => {
            let (record, tally) = textbook::simulate(&job.load()?)?;
            job.conclude(&record).inspect(|_| println!("{tally}"))
        }
        Command::Node { config, .. } => central::serve_forwarder(&config).map(|()| ExitCode::SUCCESS),
        Command::Centre { config } => central::serve_centre(&config).map(|()| ExitCode::SUCCESS),
        Command::Plant { .. } => {
            let went_well = poletop_plant::process::serve_steered(|plant, scenario, setup| {
                let reporting = serde_json::from_slice(&std::fs::read(setup.cluster.join(gateway::REPORTING_FILE))?)?;
                gateway::install(plant, &curtail::Model::of(scenario)?, &reporting)
            });
            Ok(ExitCode::from(u8::from(!went_well)))
        }
    }
}
