use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anstream::eprintln;
use poletop_runner::{Interrupted, Machines, Options, Share};

use super::conclude::Outputs;
use crate::scenario_file::ScenarioFile;

/// What a shell reports for a program ended by Ctrl-C.
const INTERRUPTED: u8 = 130;

#[derive(clap::Args)]
pub struct Run {
    #[command(flatten)]
    scenario: ScenarioFile,
    #[command(flatten)]
    outputs: Outputs,
    /// Show each feeder as it goes, and keep and check nothing, so that it can run for any time
    #[arg(long, conflicts_with_all = ["report", "record", "plot", "of"])]
    live: bool,
    /// Keep an administrator's profile here while it runs [default: where commands look if you have no profile of your own]
    #[arg(long, value_name = "FILE", requires = "live")]
    profile: Option<Option<PathBuf>>,
    /// Serve the web console, with buttons for the sun and for killing controllers, and print its login link
    #[arg(long, requires = "live")]
    console: bool,
    /// Also open it in a browser
    #[arg(long, requires = "console")]
    open: bool,
    /// Keep keys, configurations, logs and traces in this new folder [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    work: Option<PathBuf>,
    /// Put the controllers' disks in this new folder [default: in the work folder]
    #[arg(long, value_name = "DIR", requires = "work")]
    disks: Option<PathBuf>,
    // Off by default, since the relay is what delays, cuts and counts packets. Without it the machine has that much
    // more CPU, which was not measured. Give it when a real network joins the machines. See journal/real-machines.md.
    /// Let controllers reach each other directly: nothing is impaired, cut or counted
    #[arg(long)]
    no_relay: bool,
    /// Start these controllers with another build of poletop, such as one from scripts/build-arm
    #[arg(long, value_name = "ID,ID=PROGRAM", value_parser = command_for)]
    command_for: Vec<Commands>,
    #[command(flatten)]
    machines: Option<Machines>,
}

type Commands = Vec<(String, PathBuf)>;

fn command_for(text: &str) -> Result<Commands, &'static str> {
    let (controllers, program) = text.split_once('=').ok_or("write it as p1,p2=target/arm/armv7/emulated")?;
    Ok(controllers.split(',').map(|controller| (controller.to_owned(), program.into())).collect())
}

impl Run {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let scenario = self.scenario.load()?;
        self.outputs.prepare()?;
        let options = Options {
            poletop: std::env::current_exe()?,
            commands: self.command_for.into_iter().flatten().collect(),
            scenario_file: self.scenario.path,
            work: self.work,
            disks: self.disks,
            profile: self
                .profile
                .map(|path| path.map_or_else(crate::cluster::place_for_a_runs_profile, Ok))
                .transpose()?,
            live: self.live,
            console: self.console.then_some(poletop_console::Options { port: 0, open: self.open }),
            relay: !self.no_relay,
            share: self.machines.map(Share::from),
        };
        let interrupt = interrupt()?;
        let record = match poletop_runner::run(&scenario, &options, &interrupt) {
            Err(error) if error.is::<Interrupted>() => {
                eprintln!("Stopped, with every process of the run.");
                return Ok(ExitCode::from(INTERRUPTED));
            }
            ended => ended?,
        };
        interrupt.store(true, Ordering::Relaxed);
        if options.live || options.share.is_some() {
            self.outputs.save(&record)?;
            return Ok(if record.run.errors.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE });
        }
        self.outputs.conclude(&record)
    }
}

/// Set by a signal to end. Once it is set, a signal ends this process on the spot.
fn interrupt() -> anyhow::Result<Arc<AtomicBool>> {
    let flag = Arc::new(AtomicBool::new(false));
    let shared = flag.clone();
    ctrlc::set_handler(move || {
        if shared.swap(true, Ordering::Relaxed) {
            std::process::exit(INTERRUPTED.into());
        }
    })?;
    Ok(flag)
}
