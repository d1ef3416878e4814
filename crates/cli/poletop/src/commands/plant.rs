use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::mpsc::{channel, sync_channel};
use std::time::{Duration, SystemTime};

use anstream::println;
use anyhow::Context;
use poletop_plant::Progress;
use poletop_plant::process::{Command, Server, serve_steered};
use poletop_record::Time;
use poletop_runner::{controller_addresses, start_gateways};
use poletop_scenario::{START_LIMIT, Scenario};
use poletop_setup::init::Layout;

use crate::terminal;

const SHOWN_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Plant {
    /// Gives the grid, the devices and the weather. What it does to controllers, and its length, are ignored
    #[arg(required_unless_present = "steered")]
    scenario: Option<PathBuf>,
    /// The folder that `poletop init` made, for its authority and the controllers' addresses
    #[arg(long, value_name = "DIR", default_value = "cluster")]
    cluster: PathBuf,
    /// In place of --cluster: any file inside that folder
    #[arg(long, value_name = "FILE", conflicts_with = "cluster")]
    credentials: Option<PathBuf>,
    /// The gateways call the controllers from this address. Each takes a free port, so this one is not used
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7399")]
    listen: SocketAddr,
    /// Take JSON orders on standard input, as from `poletop run`
    #[arg(long, exclusive = true)]
    steered: bool,
}

impl Plant {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        crate::allocator::prefer_speed();
        match &self.scenario {
            Some(scenario) => self.serve_alone(scenario).map(|()| ExitCode::SUCCESS),
            None => {
                let went_well = serve_steered(|plant, scenario, setup| {
                    start_gateways(plant, scenario, &setup.cluster, scenario.trace && setup.record.is_some())
                });
                Ok(if went_well { ExitCode::SUCCESS } else { ExitCode::FAILURE })
            }
        }
    }

    fn cluster(&self) -> anyhow::Result<&Path> {
        let is_cluster = |folder: &&Path| Layout(folder.to_path_buf()).authority_key().exists();
        let (named, depth) = self.credentials.as_ref().map_or((&self.cluster, 1), |file| (file, usize::MAX));
        named.ancestors().take(depth).find(is_cluster).with_context(|| {
            format!(
                "{} does not lead to an authority.key: give --cluster the folder from `poletop init`",
                named.display()
            )
        })
    }

    /// Every area, until the process is ended.
    fn serve_alone(&self, scenario: &Path) -> anyhow::Result<()> {
        let (scenario, cluster) = (Scenario::load(scenario)?, self.cluster()?);
        terminal::show(&poletop_plant::unserved(&scenario));
        let mut plant = poletop_plant::Plant::new(&scenario)?.without_record();
        start_gateways(&mut plant, &scenario, cluster, false)?;
        let (gateways, host) = (plant.gateways().count(), self.listen.ip());
        let server = Server::bind(
            plant.starting_at(SystemTime::UNIX_EPOCH.elapsed()?),
            &scenario,
            host,
            &controller_addresses(&scenario, cluster)?,
        )?;
        println!("the plant has {gateways} gateways on {host}; Ctrl-C stops it");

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
