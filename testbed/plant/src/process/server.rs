//! Drives a [`Plant`] with sockets and the clock.

use std::collections::{BTreeMap, VecDeque};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail, ensure};
use mio::{Events, Interest, Poll, Token};
use poletop_device::ConnectionId;
use poletop_plan::ControllerId;
use poletop_record::{Lag, PlantRecord, Time};
use poletop_scenario::PlantEvent;
use poletop_trust::{Credentials, Role};
use rustc_hash::FxHashMap;

use super::Command;
use super::connection::Connection;
use super::doorman::{Door, Guest};
use super::revocations::Revocations;
use crate::{Output, Plant, Progress};

const PROGRESS_PERIOD: Duration = Duration::from_millis(100);
/// A spell of reading may last this long, or as long as the last spell of sending. Were it fixed, a plant short of CPU
/// would send ever larger batches and read next to nothing.
const READING_SPELL: Duration = Duration::from_micros(500);
const READ_BUFFER: usize = 16 * 1024;

pub struct Server {
    plant: Plant,
    door: Door,
    revocations: Revocations,
    poll: Poll,
    clock: Clock,
    connections: FxHashMap<ConnectionId, Connection>,
    next_connection: u64,
    /// Each may have something to read, and takes its turn.
    unread: VecDeque<ConnectionId>,
    unflushed: Vec<ConnectionId>,
    /// The readings of every tick before this have gone to the kernel.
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
    /// `listen` has an address for each of the plant's areas.
    pub fn bind(plant: Plant, credentials: &Credentials, listen: &BTreeMap<String, SocketAddr>) -> Result<Server> {
        let identity = credentials.identity();
        ensure!(identity.role == Role::Gateway, "the plant needs a gateway's credentials, not those of {identity}");
        if let Some(unknown) = listen.keys().find(|area| plant.areas().all(|known| known != *area)) {
            bail!("no controller of this grid is in the area `{unknown}`");
        }
        rlimit::increase_nofile_limit(u64::MAX)?;
        Ok(Server {
            plant,
            door: Door::open(credentials, listen)?,
            revocations: Revocations::new(credentials.trust().clone()),
            poll: Poll::new()?,
            clock: Clock::from(SystemTime::now()),
            connections: FxHashMap::default(),
            next_connection: 0,
            unread: VecDeque::new(),
            unflushed: Vec::new(),
            sent_until: Time(0),
            lag: Lag::default(),
        })
    }

    pub fn addresses(&self) -> &BTreeMap<String, SocketAddr> {
        &self.door.addresses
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
        let mut events = Events::with_capacity(1024);
        let mut buffer = vec![0; READ_BUFFER];
        let (mut next_progress, mut sending_took) = (Time(0), Duration::ZERO);
        loop {
            match commands.try_recv() {
                Ok(command) => self.obey(command)?,
                Err(TryRecvError::Disconnected) => return Ok(None),
                Err(TryRecvError::Empty) if self.clock.now() == self.clock.end => break,
                Err(TryRecvError::Empty) => {
                    self.wait(&mut events)?;
                    self.receive(&mut buffer, READING_SPELL.max(sending_took));
                    let started = Instant::now();
                    self.send();
                    sending_took = started.elapsed();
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
        match command {
            Command::Start { .. } => bail!("the plant has already started"),
            Command::Begin { zero } => self.plant.begin(zero),
            Command::Outage(outage) => self.plant.handle_outage(now, outage),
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

    /// Until the next tick at most.
    fn wait(&mut self, events: &mut Events) -> Result<()> {
        let timeout = if self.unread.is_empty() { self.sent_until - self.clock.now() } else { Duration::ZERO };
        match self.poll.poll(events, Some(timeout)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
            _ => {}
        }
        for event in events.iter() {
            let id = ConnectionId(event.token().0 as u64);
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            connection.is_closing |= event.is_read_closed() || event.is_error();
            if (event.is_readable() || connection.is_closing) && !std::mem::replace(&mut connection.is_unread, true) {
                self.unread.push_back(id);
            }
            self.unflushed.extend(event.is_writable().then_some(id));
        }
        Ok(())
    }

    fn receive(&mut self, buffer: &mut [u8], spell: Duration) {
        let until = Instant::now() + spell;
        while let Ok(guest) = self.door.guests.try_recv() {
            self.admit(guest);
        }
        while let Some(id) = self.unread.pop_front() {
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            // The clock is read after the bytes, so that a write is never taken to have come sooner than it did.
            let deliver = |message| {
                if self.revocations.admit(&message) {
                    self.plant.handle_message(self.clock.now(), id, message);
                }
            };
            match connection.read(buffer, deliver) {
                Ok(true) => self.unread.push_back(id),
                Ok(false) => connection.is_unread = false,
                Err(_) => self.close(id),
            }
            if Instant::now() >= until {
                break;
            }
        }
    }

    fn admit(&mut self, Guest { mut stream, tls, identity }: Guest) {
        let id = ConnectionId(self.next_connection);
        self.next_connection += 1;
        let interests = Interest::READABLE | Interest::WRITABLE;
        if self.poll.registry().register(&mut stream, Token(id.0 as usize), interests).is_ok() {
            self.connections.insert(id, Connection::new(stream, tls));
            self.unread.push_back(id);
            let area = identity.area.unwrap_or_default();
            self.plant.handle_opened(self.clock.now(), id, ControllerId::of(&identity.name), &area);
        }
    }

    fn send(&mut self) {
        let next_tick = self.plant.advance(self.clock.now());
        while let Some(output) = self.plant.poll_output() {
            match output {
                Output::Send(id, message) => match self.connections.get_mut(&id).map(|open| open.queue(&message)) {
                    Some(Ok(true)) => self.unflushed.push(id),
                    Some(Err(_)) => self.close(id),
                    Some(Ok(false)) | None => {}
                },
                Output::Close(id) => drop(self.connections.remove(&id)),
            }
        }
        while let Some(id) = self.unflushed.pop() {
            if self.connections.get_mut(&id).is_some_and(|connection| connection.flush().is_err()) {
                self.close(id);
            }
        }
        let sent = Time::from(self.clock.origin.elapsed());
        for (due, devices) in self.plant.turns(self.sent_until..next_tick) {
            self.lag.add(sent - due, devices as u64);
        }
        self.sent_until = next_tick;
    }

    fn close(&mut self, id: ConnectionId) {
        self.connections.remove(&id);
        self.plant.handle_closed(self.clock.now(), id);
    }
}
