use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::mpsc::{channel, sync_channel};
use std::time::{Duration, SystemTime};

use anstream::println;
use poletop_plant::Progress;
use poletop_plant::process::{Command, Server, serve_steered};
use poletop_record::Time;
use poletop_scenario::{START_LIMIT, Scenario};
use poletop_trust::Credentials;

use crate::terminal;

const SHOWN_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Plant {
    /// Gives the grid, the devices and the weather. What it does to controllers, and its length, are ignored
    #[arg(required_unless_present = "steered")]
    scenario: Option<PathBuf>,
    /// The gateway's credentials, from `poletop init`
    #[arg(long, value_name = "FILE", default_value = "cluster/gateways/gateway.pem")]
    credentials: PathBuf,
    /// Where the controllers call, as given to `poletop init --gateway`
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7399")]
    listen: SocketAddr,
    /// Take JSON orders on standard input, as from `poletop run`
    #[arg(long, exclusive = true)]
    steered: bool,
}

impl Plant {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match &self.scenario {
            Some(scenario) => self.serve_alone(scenario).map(|()| ExitCode::SUCCESS),
            None => Ok(if serve_steered() { ExitCode::SUCCESS } else { ExitCode::FAILURE }),
        }
    }

    /// Every area on one port, until the process is ended.
    fn serve_alone(&self, scenario: &Path) -> anyhow::Result<()> {
        anyhow::ensure!(self.listen.port() != 0, "--listen needs a port that the controllers know");
        let scenario = Scenario::load(scenario)?;
        anyhow::ensure!(scenario.opendss.is_none(), "only `poletop run` starts the OpenDSS plant");
        terminal::show(&poletop_plant::unserved(&scenario));
        let plant = poletop_plant::Plant::new(&scenario)?.without_record();
        let listen = plant.areas().map(|area| (area.to_owned(), self.listen)).collect();
        let server = Server::bind(plant, &Credentials::load(&self.credentials)?, &listen)?;
        println!("the plant listens on {}; Ctrl-C stops it", self.listen);

        // The terminal has a thread of its own, since it may block.
        let (lines, unshown) = sync_channel(1);
        std::thread::spawn(move || unshown.iter().for_each(|line: String| println!("{line}")));
        let (steering, commands) = channel();
        steering.send(Command::Start { origin: SystemTime::now() })?;
        let mut next_shown = Time(0);
        server.run(&commands, |now, progress| {
            if progress.controlled == progress.driven || now >= START_LIMIT.into() {
                steering.send(Command::Begin { zero: now }).expect("the receiver outlives the server");
            }
            if now >= next_shown && lines.try_send(summary(now, &progress)).is_ok() {
                next_shown = now + SHOWN_EVERY;
            }
        })?;
        Ok(())
    }
}

fn summary(now: Time, Progress { driven, controlled, failsafe_inverters, feeders }: &Progress) -> String {
    let over = feeders.iter().filter(|feeder| feeder.peak_pu > feeder.ceiling_pu).count();
    let peak_pu = feeders.iter().map(|feeder| feeder.peak_pu).fold(0.0, f64::max);
    let (output_kw, available_kw) =
        feeders.iter().fold((0.0, 0.0), |sums, feeder| (sums.0 + feeder.output_kw, sums.1 + feeder.available_kw));
    format!(
        "{:4.0} s  {controlled} of {driven} devices controlled, {failsafe_inverters} in fail-safe  \
         {output_kw:.0} of {available_kw:.0} kW  peak {peak_pu:.3} pu, {over} feeders over",
        now.seconds()
    )
}
