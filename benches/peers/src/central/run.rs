//! Runs a scenario on Central's processes, with the parts of Poletop's own runner.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use poletop_plant::Outage;
use poletop_plant::process::Command;
use poletop_record::{Fault, FaultKind, Record, Time};
use poletop_runner::parts::{Clock, Cluster, Fleet, Plant, place};
use poletop_runner::{Machines, Options, Placement, Share};
use poletop_scenario::{Action, Member, START_LIMIT, Scenario, Timeline, Traffic};

use super::broker::{self, Broker};
use super::proxy::{Proxy, lock};
use super::serve::{FORWARDER_FILE, ForwarderConfig};
use crate::conclude::new_record;
use crate::curtail::Model;
use crate::gateway::{REPORTING_FILE, Reporting};

const BROKER_PORT: u16 = 4222;
const TICK: Duration = Duration::from_millis(10);
/// The plant's shards are told of second 0 this far ahead.
const NOTICE: Duration = Duration::from_millis(100);
const ROUNDS_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Settings {
    /// How often a forwarder sends its readings. A voltage that crosses its limit is sent at once
    #[arg(long, value_name = "MS", default_value_t = 200, value_parser = clap::value_parser!(u64).range(10..=800))]
    batch_ms: u64,
    // Off by default, since it needs every gateway to reach the centre. With 60 controllers it took the reaction's p99
    // from 119 ms to 60. Give it to see the best that a central design can do. See journal/peers.md.
    /// Gateways send straight to the centre, over their own links. There are then no forwarders, and no NATS
    #[arg(long)]
    pub straight: bool,
    // Both are off by default, since they need `--straight`. The first hides the centre's failure and most loss, for twice the
    // gateways' bytes. The second saves bytes while all is calm. Give both to see Central at its best. See journal/a-better-central.md.
    /// Gateways send to a second centre too, and obey whichever answers first
    #[arg(long, requires = "straight")]
    standby: bool,
    /// A gateway with nothing to curtail sends only every second round of its readings
    #[arg(long, requires = "straight")]
    by_exception: bool,
    /// The centre's dataflow threads. With --straight there is one for each area
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..))]
    pub workers: u8,
    /// Kill the first centre and its broker at one second of the scenario, and start them again at another
    #[arg(long, num_args = 2, value_names = ["FROM", "TO"])]
    centre_down: Vec<u64>,
    // Off by default, since it takes a whole machine. Give it on real machines, where the centre's links could not
    // otherwise be delayed. It makes the comparison fair, and no gain was measured. See journal/real-machines.md.
    /// Give the centre the last machine to itself, so that a real network can delay its links and not the plant's
    /// [default: it is on the first]
    #[arg(long, requires = "of")]
    centre_apart: bool,
    /// `benches/run --install` puts one here. Only the centre's machine needs it
    #[arg(long, value_name = "FILE", default_value = "target/tools/nats/usr/sbin/nats-server")]
    pub nats_server: PathBuf,
    /// Keep keys, configurations and logs in this new folder [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    work: Option<PathBuf>,
    #[command(flatten)]
    machines: Option<Machines>,
}

impl Settings {
    pub fn batch_every(&self) -> Duration {
        Duration::from_millis(self.batch_ms)
    }

    fn centres(&self) -> &'static [&'static str] {
        &broker::NAMES[..1 + usize::from(self.standby)]
    }

    /// The plant tells controllers apart by address, so each worker of the nth centre listens at that of its own nth site.
    fn reporting(&self, cluster: &Cluster) -> Result<Reporting> {
        let mut centres = vec![Vec::new(); if self.straight { cluster.roster.0.len() } else { 0 }];
        for sites in broker::workers(cluster, self).iter().filter(|_| self.straight) {
            ensure!(sites.len() >= self.centres().len(), "a standby needs two controllers in each area");
            let names = Vec::from_iter(sites[..self.centres().len()].iter().map(|&it| cluster.name(it).to_string()));
            sites.iter().for_each(|&site| centres[site].clone_from(&names));
        }
        Ok(Reporting { centres, by_exception: self.by_exception })
    }
}

struct Run<'a> {
    options: &'a Options,
    settings: &'a Settings,
    clock: Clock,
    fleet: Fleet,
    plant: Plant,
    proxy: Proxy,
    /// On the centres' machine, in the order of their names.
    brokers: Vec<Broker>,
    reporting: Reporting,
    record: Record,
}

pub fn run(scenario: &Scenario, scenario_file: &Path, settings: &Settings) -> Result<Record> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let options = Options {
        poletop: std::env::current_exe()?,
        scenario_file: scenario_file.to_owned(),
        work: settings.work.clone(),
        relay: true,
        share: settings.machines.clone().map(|it| Share { spare: settings.centre_apart.into(), ..it.into() }),
        ..Options::default()
    };
    let (_claim, placement) = place(scenario, &options)?;
    let cluster = Cluster::init(scenario, &placement, &options)?;
    let mut run = Run::start(scenario, &options, settings, &cluster, &placement)?;
    run.await_control()?;
    let at_zero = run.begin(scenario.length)?;
    run.follow(Timeline::new(scenario))?;
    run.finish(&at_zero, &placement)
}

impl<'a> Run<'a> {
    fn start(
        scenario: &Scenario,
        options: &'a Options,
        settings: &'a Settings,
        cluster: &Cluster,
        placement: &Placement,
    ) -> Result<Run<'a>> {
        let (model, mut roster) = (Model::of(scenario)?, cluster.roster.clone());
        let member = |&name: &&str| Member { name: name.into(), area: name.into(), is_pole: false };
        roster.0.extend(settings.centres().iter().map(member));
        let reporting = settings.reporting(cluster)?;
        std::fs::write(cluster.layout.0.join(REPORTING_FILE), serde_json::to_vec(&reporting)?)?;
        let here = placement.controllers_here().collect::<Vec<_>>().into_iter();
        let forwarders = here.map(|site| (site, placement.public(site)));
        for (site, broker) in forwarders.clone() {
            let (area, parts) = (roster.0[site].area.clone(), model.sites[site].clone());
            let config = ForwarderConfig { site, area, parts, broker, batch_every: settings.batch_every() };
            let path = cluster.layout.config(cluster.name(site)).with_file_name(FORWARDER_FILE);
            std::fs::write(path, serde_json::to_vec(&config)?)?;
        }
        let centre_of =
            |share: &Share| share.machines[if settings.centre_apart { share.machines.len() - 1 } else { 0 }];
        let centre = options.share.as_ref().map_or(placement.here(), centre_of);
        let (address, is_here) = (SocketAddr::new(centre, BROKER_PORT), centre == placement.here());
        let host = |site| if settings.straight { centre } else { placement.private(site).ip() };
        let sites = 0..placement.controllers();
        let hosts: Vec<_> = sites.map(|site| SocketAddr::new(host(site), placement.private(site).port())).collect();
        let workers = broker::workers(cluster, settings);
        let broker = |(nth, name): (usize, &&str)| {
            let straight = settings.straight.then(|| workers.iter().map(|sites| hosts[sites[nth]]).collect());
            Broker::new(name, &model, cluster, address, straight, settings)
        };
        let mut run = Run {
            proxy: Proxy::start((&roster, scenario.links, scenario.seed), forwarders, address)?,
            brokers: settings.centres().iter().enumerate().filter(|_| is_here).map(broker).collect::<Result<_>>()?,
            reporting,
            fleet: Fleet::new(options, scenario, cluster, placement)?,
            plant: Plant::start(scenario, cluster, placement, &hosts, options)?,
            clock: Clock::of(options, cluster)?,
            record: new_record(scenario, roster),
            options,
            settings,
        };
        run.record.run.share = options.share.as_ref().map(Share::for_record);
        run.plant.send(&Command::Start { origin: run.clock.origin() })?;
        std::thread::sleep(run.clock.until(Time(0)));
        run.brokers.iter_mut().try_for_each(|broker| broker.start(&options.poletop))?;
        if !settings.straight {
            run.fleet.start(&[])?;
        }
        Ok(run)
    }

    fn await_control(&mut self) -> Result<()> {
        self.record.run.zero = Time(0) + START_LIMIT;
        self.record.run.all_controlled = !self.plant.is_here();
        while self.clock.now() + NOTICE < self.record.run.zero {
            std::thread::sleep(TICK);
            self.check_alive()?;
            if self.plant.progress()?.is_some_and(|progress| progress.controlled == progress.driven) {
                self.record.run.all_controlled = true;
                if self.options.share.is_none() {
                    self.record.run.zero = self.clock.now() + NOTICE;
                }
            }
        }
        Ok(())
    }

    fn check_alive(&mut self) -> Result<()> {
        match self.brokers.iter_mut().find_map(Broker::death).or(self.fleet.deaths().pop()) {
            Some(death) => bail!(death),
            None => Ok(()),
        }
    }

    /// Returns the counts so far.
    fn begin(&mut self, length: Duration) -> Result<Vec<(Traffic, u64)>> {
        let zero = self.record.run.zero;
        self.record.run.end = zero + length;
        self.plant.send(&Command::Begin { zero })?;
        self.plant.send(&Command::Stop { end: self.record.run.end })?;
        std::thread::sleep(self.clock.until(zero));
        let counts = self.counts();
        self.brokers.iter_mut().for_each(Broker::begin);
        self.fleet.begin().map(|()| counts)
    }

    fn counts(&self) -> Vec<(Traffic, u64)> {
        let links = lock(&self.proxy.links);
        links.segments_in.iter().enumerate().map(|(end, segments)| (links.network.traffic(end), *segments)).collect()
    }

    fn follow(&mut self, mut timeline: Timeline) -> Result<()> {
        let (zero, end) = (self.record.run.zero, self.record.run.end);
        let mut next_rounds = zero;
        while self.clock.now() < end {
            let elapsed = self.clock.now() - zero;
            timeline.due(elapsed, |_| Vec::new()).iter().try_for_each(|action| self.carry_out(action))?;
            self.fail_centre(elapsed)?;
            if self.clock.now() >= next_rounds {
                self.check_alive()?;
                self.fleet.sample_memory(next_rounds);
                self.brokers.iter_mut().for_each(|broker| broker.sample_memory(next_rounds));
                next_rounds = next_rounds + ROUNDS_EVERY;
            }
            std::thread::sleep(self.clock.until(timeline.next_at().map_or(end, |at| zero + at)).min(TICK));
        }
        Ok(())
    }

    fn carry_out(&mut self, action: &Action) -> Result<()> {
        let at = self.clock.now();
        // Poles that are not used cannot fail. Their faults are still recorded, so that the same episodes count as hit.
        let is_moot = self.settings.straight && action.controller().is_some();
        if !is_moot {
            self.fleet.carry_out(action)?;
        }
        let network = &mut lock(&self.proxy.links).network;
        if let Action::Network(change) = action {
            network.change(change);
        }
        self.record.note(at, action, network);
        Outage::of(action).filter(|_| !is_moot).map_or(Ok(()), |outage| self.plant.send(&Command::Outage(outage)))
    }

    fn fail_centre(&mut self, elapsed: Duration) -> Result<()> {
        let (Some(broker), &[from, to]) = (self.brokers.first_mut(), &self.settings.centre_down[..]) else {
            return Ok(());
        };
        let kind = match ((from..to).contains(&elapsed.as_secs()), broker.is_running()) {
            (true, true) => {
                broker.kill();
                FaultKind::Kill
            }
            (false, false) => broker.start(&self.options.poletop).map(|()| FaultKind::Restart)?,
            _ => return Ok(()),
        };
        self.record.faults.push(Fault { at: self.clock.now(), kind, controller: broker::NAMES[0].into() });
        Ok(())
    }

    fn finish(mut self, at_zero: &[(Traffic, u64)], placement: &Placement) -> Result<Record> {
        let (counts, mut usages, centre) = (self.counts(), self.fleet.usage(), placement.controllers());
        usages.extend((centre..).zip(self.brokers.drain(..).map(Broker::finish)));
        let Record { run, faults, .. } = &mut self.record;
        for (end, (now, at_zero)) in counts.into_iter().zip(at_zero).enumerate() {
            let mut usage = usages.remove(&end).unwrap_or_default();
            (usage.traffic, usage.frames_in) = (now.0 - at_zero.0, now.1 - at_zero.1);
            run.usage.insert(run.roster.0[end].name.clone(), usage);
        }
        let ours: Vec<_> = placement.controllers_here().chain([centre]).map(|end| &run.roster.0[end].name).collect();
        faults.retain(|fault| ours.contains(&&fault.controller));
        let mut plant = self.plant.finish()?;
        if self.settings.straight {
            let is_the_standbys = |name: &String| self.reporting.centres.iter().any(|it| it.get(1) == Some(name));
            plant.field.credit(|name| broker::NAMES[usize::from(is_the_standbys(&name))].to_owned());
        }
        Ok(Record { plant, ..self.record })
    }
}
