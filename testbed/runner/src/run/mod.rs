//! A run from its start to its record. One thread keeps the timeline, and waits for nothing but the clock.

mod closing;
mod opening;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use poletop_plant::Outage;
use poletop_plant::process::Command;
use poletop_record::{Record, Time};
use poletop_scenario::Fault::{Deafness, FullDisk, Links, Partition};
use poletop_scenario::{Action, Network, Scenario, Timeline, Traffic};

use crate::clock::Clock;
use crate::cluster::Cluster;
use crate::demo::Demo;
use crate::fleet::{Fleet, victims};
use crate::operator::{News, Operator};
use crate::placement::{Claim, Placement};
use crate::plant::Plant;
use crate::progress::Display;
use crate::pulse::Pulse;
use crate::relay::Relay;
use crate::{Options, Share};

/// The longest that the runner sleeps, and so how soon it notices the operator's answers, and an interrupt.
const TICK: Duration = Duration::from_millis(10);
const ROUNDS_EVERY: Duration = Duration::from_millis(100);
const MEMORY_SAMPLES: u32 = 30;

#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
pub struct Interrupted;

/// Fails with [`Interrupted`] once `interrupt` is set. However it returns, every process that it started has ended.
pub fn run(scenario: &Scenario, options: &Options, interrupt: &AtomicBool) -> Result<Record> {
    let needs_relay = !victims(scenario, |fault| matches!(fault, Partition { .. } | Deafness | Links(_))).is_empty();
    anyhow::ensure!(options.relay || !needs_relay, "this scenario has `cut` or `links` events, which need the relay");
    let fills = !victims(scenario, |fault| matches!(fault, FullDisk)).is_empty();
    anyhow::ensure!(!fills, "this scenario has `fill` events, which only `poletop sim` can carry out");
    rlimit::increase_nofile_limit(u64::MAX)?;
    let display = Display::new(options.live);
    display.stage("making keys and configurations".to_owned());
    let (_claim, placement) = place(scenario, options)?;
    let mut cluster = Cluster::init(scenario, &placement, options)?;
    let ended = Run::new(scenario, options, &cluster, placement, display, interrupt).and_then(Run::play);
    if ended.as_ref().is_ok_and(|record| !record.run.errors.is_empty()) {
        anstream::eprintln!("The controllers' logs and disks are kept in {}", cluster.keep().display());
    }
    ended
}

pub fn place(scenario: &Scenario, options: &Options) -> Result<(Claim, Placement)> {
    let Some(share) = &options.share else {
        let claim = Claim::any_loopback()?;
        let placement = Placement::new(scenario, vec![claim.address], 0, 0)?;
        return Ok((claim, placement));
    };
    let placement = Placement::of(scenario, share)?;
    Ok((Claim::of(placement.here())?, placement))
}

struct Run<'a> {
    scenario: &'a Scenario,
    options: &'a Options,
    cluster: &'a Cluster,
    interrupt: &'a AtomicBool,
    placement: Placement,
    clock: Clock,
    timeline: Timeline,
    fleet: Fleet,
    plant: Plant,
    relay: Relay,
    operator: Operator,
    pulse: Pulse,
    display: Display,
    next_rounds: Time,
    has_begun: bool,
    record: Record,
}

impl<'a> Run<'a> {
    fn new(
        scenario: &'a Scenario,
        options: &'a Options,
        cluster: &'a Cluster,
        placement: Placement,
        display: Display,
        interrupt: &'a AtomicBool,
    ) -> Result<Run<'a>> {
        let fleet = Fleet::new(options, scenario, cluster, &placement)?;
        let controllers: Vec<_> = (0..placement.controllers()).map(|row| placement.private(row)).collect();
        let mut plant = Plant::start(scenario, cluster, &placement, &controllers, options)?;
        let clock = Clock::of(options, cluster)?;
        let network = Network::new(&cluster.roster, scenario.links, scenario.seed);
        let relay = Relay::start(&placement, network, clock.origin_instant(), options.relay)?;
        plant.send(&Command::Start { origin: clock.origin() })?;
        let mut record = Record::default();
        (record.run.seed, record.run.roster) = (scenario.seed, cluster.roster.clone());
        record.run.links.push((Time(0), scenario.links));
        let wait = options.share.as_ref().map_or(Duration::ZERO, |share| share.wait);
        (record.run.zero, record.run.ends_frozen) = (Time(0) + scenario.start_limit() + wait, scenario.ends_frozen());
        record.run.share = options.share.as_ref().map(Share::for_record);
        Ok(Run {
            timeline: Timeline::new(scenario),
            operator: Operator::new(scenario, cluster, clock, options)?,
            pulse: Pulse::start(&cluster.scratch(), clock.now())?,
            next_rounds: Time(0),
            has_begun: false,
            scenario,
            options,
            cluster,
            interrupt,
            placement,
            clock,
            fleet,
            plant,
            relay,
            display,
            record,
        })
    }

    fn play(mut self) -> Result<Record> {
        self.start()?;
        self.await_control()?;
        let traffic_at_zero = self.begin()?;
        self.follow_timeline()?;
        self.measure(&traffic_at_zero);
        if !self.options.live {
            // Other machines' keepers would not wait for a large record to be gathered.
            self.hear_keepers()?;
            self.record.plant = self.plant.finish()?;
        }
        self.close()
    }

    fn follow_timeline(&mut self) -> Result<()> {
        let (zero, end) = (self.record.run.zero, self.record.run.end);
        let sample_every = (self.scenario.length / MEMORY_SAMPLES).max(Duration::from_secs(1));
        let mut next_sample = zero;
        let demo = self.options.console.map(|options| Demo::start(options, self.cluster, &self.display)).transpose()?;
        loop {
            let now = self.clock.now().min(end);
            if let Some(demo) = &demo {
                demo.follow_buttons(now - zero, &mut self.plant, &mut self.timeline)?;
            }
            self.carry_out_due(now - zero)?;
            if now == end {
                return Ok(());
            }
            while now >= next_sample {
                self.fleet.sample_memory(next_sample);
                next_sample = next_sample + sample_every;
            }
            self.sleep(self.timeline.next_at().map_or(end, |at| end.min(zero + at)))?;
        }
    }

    fn carry_out_due(&mut self, elapsed: Duration) -> Result<()> {
        let (mut requests, earlier_faults) = (Vec::new(), self.record.faults.len());
        for action in self.timeline.due(elapsed, |group| self.operator.members(group, &self.cluster.roster)) {
            let at = self.clock.now();
            self.fleet.carry_out(&action)?;
            self.announce(at, &action)?;
            if let Action::Operator(request) = action {
                requests.extend(self.placement.is_first().then_some(request));
            }
        }
        self.display.note_faults(elapsed, &self.record.faults[earlier_faults..]);
        self.operator.send(requests, self.cluster)
    }

    /// Lets the links, the plant and the record know of a step.
    fn announce(&mut self, at: Time, action: &Action) -> Result<()> {
        let mut network = self.relay.network();
        if let Action::Network(change) = action {
            network.change(change);
        }
        self.record.note(at, action, &network);
        drop(network);
        if let (Action::Network(change), true) = (action, self.scenario.gateways.is_wired) {
            self.plant.send(&Command::Network(change.clone()))?;
        }
        Outage::of(action).map_or(Ok(()), |outage| self.plant.send(&Command::Outage(outage)))
    }

    /// Sleeps for a tick, or until `at` if that is sooner, and then sees to all that is not on the timeline.
    fn sleep(&mut self, at: Time) -> Result<()> {
        std::thread::sleep(self.clock.until(at).min(TICK));
        if self.interrupt.load(Ordering::Relaxed) {
            return Err(Interrupted.into());
        }
        while let Some(news) = self.operator.poll() {
            self.hear(news)?;
        }
        let now = self.clock.now();
        if now >= self.next_rounds && now < at {
            self.next_rounds = now + ROUNDS_EVERY;
            self.make_rounds(now)?;
        }
        Ok(())
    }

    fn hear(&mut self, news: News) -> Result<()> {
        match news {
            News::Facts(facts) => self.plant.send(&Command::Facts(facts))?,
            News::Model(model) => self.plant.send(&Command::Model(model))?,
            News::Answered { operation, complaint } => {
                if let Some(complaint) = complaint {
                    let what = format!("{} {}: {complaint}", operation.verb, operation.what);
                    anyhow::ensure!(!Operator::is_first(&operation), "the run cannot start without its {what}");
                    self.display.say(what);
                }
                self.record.operator.push(operation);
            }
        }
        Ok(())
    }

    fn make_rounds(&mut self, now: Time) -> Result<()> {
        self.pulse.beat(now)?;
        for death in self.fleet.deaths() {
            anyhow::ensure!(self.has_begun, "{death}");
            self.display.say(&death);
            self.record.run.errors.push(death);
        }
        if let Some(progress) = self.plant.progress()?.filter(|_| self.has_begun && now < self.record.run.end) {
            self.display.show(now - self.record.run.zero, &progress, self.fleet.down());
        }
        Ok(())
    }

    fn traffic(&self) -> Vec<Traffic> {
        let network = self.relay.network();
        (0..self.placement.controllers()).map(|controller| network.traffic(controller)).collect()
    }
}
