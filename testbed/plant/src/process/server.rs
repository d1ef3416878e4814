//! Drives a [`Plant`] with sockets and the clock.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail};
use poletop_record::{Lag, PlantRecord, Time};
use poletop_scenario::{PlantEvent, Scenario};

use super::Command;
use super::physics::Physics;
use super::sockets::Sockets;
use crate::{Plant, Progress};

const PROGRESS_PERIOD: Duration = Duration::from_millis(100);
/// With more gateways than this, several datagrams come in most ticks. The plant then sleeps from tick to tick, since waking
/// for each costs both ends more than the datagram. That makes each link slower by up to a tick.
const MOST_GATEWAYS_WOKEN_FOR: usize = 400;
/// A late plant reads and sends this often while it catches up. A longer silence would pass for a failure.
const LONGEST_TURN: Duration = Duration::from_millis(2);

pub struct Server {
    plant: Plant,
    sockets: Sockets,
    /// Only where OpenDSS takes the place of the plant's own.
    physics: Option<Physics>,
    /// How many of the plant's the sockets have been told of.
    newcomers: usize,
    clock: Clock,
    /// The datagrams that have been read, and that the plant's time has yet to reach: when, for which gateway, and from which row.
    arrivals: VecDeque<(Time, usize, usize, Vec<u8>)>,
    /// The datagrams of every tick before this have gone to the kernel.
    sent_until: Time,
    lag: Lag,
}

/// The plant's time, which stands still at the end.
struct Clock {
    origin: Instant,
    end: Time,
}

impl Clock {
    fn from(origin: SystemTime) -> Clock {
        let now = Instant::now();
        let origin = match origin.elapsed() {
            Ok(past) => now.checked_sub(past),
            Err(ahead) => now.checked_add(ahead.duration()),
        };
        Clock { origin: origin.unwrap_or(now), end: Time(u64::MAX) }
    }

    fn now(&self) -> Time {
        Time::from(self.origin.elapsed()).min(self.end)
    }
}

impl Server {
    /// The plant's gateways must have been started. `controllers` has an address for each row of `controller.csv`.
    pub fn bind(mut plant: Plant, scenario: &Scenario, host: IpAddr, controllers: &[SocketAddr]) -> Result<Server> {
        Ok(Server {
            sockets: Sockets::bind(host, plant.gateways().count(), controllers)?,
            physics: scenario.opendss.as_ref().map(|model| Physics::start(&mut plant, scenario, model)).transpose()?,
            plant,
            newcomers: 0,
            clock: Clock::from(SystemTime::now()),
            arrivals: VecDeque::new(),
            sent_until: Time(0),
            lag: Lag::default(),
        })
    }

    /// Each gateway's socket, by name.
    pub fn addresses(&self) -> Result<BTreeMap<String, SocketAddr>> {
        Ok(self.plant.gateways().map(|gateway| gateway.name.to_string()).zip(self.sockets.addresses()?).collect())
    }

    /// Waits for `Start`, and serves until `Stop`; or, with no record, until `commands` has no sender. `tell` is given
    /// the progress ten times a second, and must not block.
    pub fn run(
        mut self,
        commands: &Receiver<Command>,
        mut tell: impl FnMut(Time, Progress),
    ) -> Result<Option<PlantRecord>> {
        match commands.recv() {
            Ok(Command::Start { origin }) => self.clock = Clock::from(origin),
            Ok(_) => bail!("the first command must be `start`"),
            Err(_) => return Ok(None),
        }
        let mut next_progress = Time(0);
        loop {
            match commands.try_recv() {
                Ok(command) => self.obey(command)?,
                Err(TryRecvError::Disconnected) => return Ok(None),
                Err(TryRecvError::Empty) if self.sent_until > self.clock.end => break,
                Err(TryRecvError::Empty) => {
                    self.receive()?;
                    self.catch_up(self.clock.now(), LONGEST_TURN);
                    self.send()?;
                }
            }
            if next_progress <= self.sent_until {
                tell(self.sent_until, self.plant.progress());
                next_progress = self.sent_until + PROGRESS_PERIOD;
            }
        }
        let mut record = self.plant.finish(self.clock.end);
        record.totals.lag = self.lag;
        Ok(Some(record))
    }

    fn obey(&mut self, command: Command) -> Result<()> {
        let now = self.clock.now();
        self.catch_up(now, Duration::MAX);
        match command {
            Command::Start { .. } => bail!("the plant has already started"),
            Command::Begin { zero } => self.plant.begin(zero),
            Command::Outage(outage) => self.plant.handle_outage(now, outage),
            Command::Network(change) => self.plant.handle_network(now, &change),
            Command::Facts(facts) => self.plant.handle_facts(now, &facts),
            Command::Model(model) => self.plant.handle_model(now, &model),
            Command::Ramp { quantity, feeders, to, over_s } => {
                let over = Duration::try_from_secs_f64(over_s)?;
                self.plant.handle_event(now, &PlantEvent::Ramp { quantity, feeders, to, over });
            }
            Command::Stop { end } => self.clock.end = end.max(now),
        }
        Ok(())
    }

    /// Waits only until the plant has something to do.
    fn receive(&mut self) -> Result<()> {
        let Server { plant, sockets, clock, arrivals, .. } = self;
        let mut patience = plant.next_time() - clock.now();
        if plant.gateways().len() > MOST_GATEWAYS_WOKEN_FOR {
            std::thread::sleep(plant.next_tick() - clock.now());
            patience = Duration::ZERO;
        }
        // The clock is read after the bytes, so that an answer is never taken to have come sooner than it did.
        sockets.receive(patience, |gateway, controller, bytes| {
            // One that comes after the end would show its gateway that the clock has stood still.
            let now = Some(clock.now()).filter(|&now| now < clock.end);
            arrivals.extend(now.map(|now| (now, gateway, controller, bytes.to_vec())));
        })
    }

    /// Does what is due by `now`, tick by tick, until that has taken the `longest` time. Each datagram takes its turn
    /// among the ticks, so none waits for longer than the plant is late.
    fn catch_up(&mut self, now: Time, longest: Duration) {
        let began = Instant::now();
        self.plant.set_real_time(now);
        loop {
            let until = self.plant.next_tick().min(now);
            while let Some((came, gateway, row, bytes)) = self.arrivals.pop_front_if(|it| it.0 <= until) {
                self.plant.handle_datagram(came, gateway, row, bytes);
            }
            self.plant.advance(until);
            if until == now || began.elapsed() >= longest {
                return;
            }
        }
    }

    fn send(&mut self) -> Result<()> {
        let next_tick = self.plant.next_tick();
        for (row, contact) in &self.plant.newcomers()[self.newcomers..] {
            self.sockets.add_controller(*row, &contact.address);
            self.newcomers += 1;
        }
        self.sockets.send(std::iter::from_fn(|| self.plant.poll_datagram()));
        let overdue = self.physics.as_mut().map_or(Ok(Duration::ZERO), |physics| physics.exchange(&mut self.plant))?;
        let sent = Time::from(self.clock.origin.elapsed());
        for (due, gateways) in self.plant.turns(self.sent_until..next_tick) {
            self.lag.add((sent - due).max(overdue), gateways as u64);
        }
        self.sent_until = next_tick;
        Ok(())
    }
}
