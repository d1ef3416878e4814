//! The control thread: wait, hand the controller all that has arrived, let it advance, and do what it asks.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use mio::{Events, Poll, Token, Waker};
use poletop_controller::{Action, Controller};
use poletop_device::LinkEvent;
use poletop_plan::ControllerId;
use poletop_trust::Role;

use crate::clock::Clock;
use crate::config::{Config, Peer};
use crate::disk::Disk;
use crate::drivers::Drivers;
use crate::keeper::{self, Output, StartKeeper};
use crate::socket::Socket;
use crate::totals::{Totals, Watchers};
use crate::traces::TraceWriter;
use crate::transport::{Event, Transport};
use crate::watchdog::Watchdog;

/// The tokens below these are the device links'.
const PEERS: Token = Token(usize::MAX - 1);
const WAKER: Token = Token(usize::MAX - 2);

/// More than the socket holds, so that timers never run ahead of packets that came before them; but a flood must not
/// keep the controller from its turn.
const UDP_PER_TURN: usize = 4_096;
const CHORES_PERIOD: Duration = Duration::from_secs(1);

/// The first byte of a bulk message says whom it is for.
const FOR_CONTROLLER: u8 = 0;
const FOR_KEEPER: u8 = 1;
const FOR_INSPECTION: u8 = 2;

pub struct Node {
    clock: Clock,
    poll: Poll,
    socket: Socket,
    udp_waiting: bool,
    controller: Controller,
    transport: Transport,
    drivers: Drivers,
    /// Before `disk`, so that it has stopped when the data folder is unlocked.
    keeper: Option<keeper::Running>,
    disk: Disk,
    traces: Option<TraceWriter>,
    watchers: Watchers,
    stopper: Stopper,
    actions: Vec<Action>,
    totals: Totals,
    next_chores: Instant,
}

/// Makes [`Node::run`] return, from any thread.
#[derive(Clone)]
pub struct Stopper {
    stopped: Arc<AtomicBool>,
    waker: Arc<Waker>,
}

impl Stopper {
    pub fn stop(&self) {
        self.stopped.store(true, Ordering::Release);
        let _ = self.waker.wake();
    }
}

impl Node {
    /// Takes the data folder and the ports. Nothing is controlled until [`Node::run`].
    pub fn start(config: &Config, start_keeper: Option<StartKeeper>) -> Result<Node> {
        let credentials = config.load_credentials()?;
        let identity = credentials.identity();
        let (id, boot, clock) = (ControllerId::of(&identity.name), rand::random(), Clock::start());

        let (disk, stored) = Disk::open(&config.data, id.home_site())?;
        let poll = Poll::new()?;
        let socket = Socket::bind(config.listen, poll.registry(), PEERS)
            .with_context(|| format!("cannot listen on {}", config.listen))?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        let traces = config.traces.as_deref().map(|folder| {
            TraceWriter::create(folder, id, boot).with_context(|| format!("cannot trace into {}", folder.display()))
        });
        tracing::info!(name = identity.name, listen = %config.listen, boot, slices = stored.len(), "starting");

        let core = poletop_controller::Config {
            id,
            boot,
            contacts: config.contacts.iter().map(Peer::contact).collect(),
            keepers: config.keepers.iter().map(Peer::contact).collect(),
            routes: config.routes()?,
            trace: traces.is_some(),
            check_seal: Box::new(credentials.trust().clone()),
        };
        let outlet = socket.clone();
        Ok(Node {
            controller: Controller::new(clock.controller_now(), core, stored),
            transport: Transport::new(clock.now(), credentials.clone(), move |to, bytes| outlet.send(to, bytes)),
            drivers: Drivers::start(config, &credentials, poll.registry().try_clone()?, waker.clone())?,
            keeper: keeper::Running::start(start_keeper, config, &credentials, waker.clone())?,
            traces: traces.transpose()?,
            watchers: Watchers::start(config)?,
            stopper: Stopper { stopped: Arc::default(), waker },
            totals: Totals { boot, ..Totals::default() },
            next_chores: clock.now(),
            udp_waiting: false,
            actions: Vec::new(),
            clock,
            poll,
            socket,
            disk,
        })
    }

    pub fn stopper(&self) -> Stopper {
        self.stopper.clone()
    }

    /// Stopping gives nothing back to the devices: their leases run on, and a standby takes them as after a crash.
    pub fn run(mut self) -> Result<()> {
        tracing::info!("running");
        let (mut events, mut due) = (Events::with_capacity(4_096), self.clock.now());
        let watchdog = Watchdog::start().context("cannot start the watchdog")?;
        while !self.stopper.stopped.load(Ordering::Acquire) {
            watchdog.note_turn();
            match self.wait(&mut events, due) {
                // As after a pause. What came meanwhile must be read before any timer runs.
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                waited => waited.context("cannot wait for the sockets")?,
            }
            self.totals.late_s += self.clock.now().saturating_duration_since(due).as_secs_f64();
            self.drivers.native.look_at_the_lazy(self.clock.now(), due);
            self.receive(&events);
            due = self.advance();
        }
        self.transport.shut_down(self.clock.now());
        tracing::info!("stopped");
        Ok(())
    }

    fn wait(&mut self, events: &mut Events, due: Instant) -> std::io::Result<()> {
        if self.udp_waiting || self.drivers.native.has_work() {
            return self.poll.poll(events, Some(Duration::ZERO));
        }
        let until = self.drivers.native.next_look().map_or(due, |look| look.min(due));
        self.poll.poll(events, Some(until.saturating_duration_since(self.clock.now())))
    }

    /// The clock is read after each thing is received. Read before, a pause between the two would make it look young.
    fn receive(&mut self, events: &Events) {
        for event in events {
            match event.token() {
                PEERS => self.udp_waiting = true,
                WAKER => self.hear_keeper(),
                _ => self.drivers.native.handle_readiness(event),
            }
        }
        let (controller, clock) = (&mut self.controller, self.clock);
        self.drivers.read(|link, event| match event {
            LinkEvent::Opened => controller.handle_link_opened(clock.controller_now(), link),
            LinkEvent::Message(message) => controller.handle_link_message(clock.controller_now(), link, message),
            LinkEvent::Closed => controller.handle_link_closed(clock.controller_now(), link),
        });
        if self.udp_waiting {
            self.receive_udp();
        }
    }

    fn receive_udp(&mut self) {
        let mut buffer = [0; 1_500];
        for _ in 0..UDP_PER_TURN {
            match self.socket.receive(&mut buffer) {
                Ok((from, bytes)) => {
                    self.transport.handle_udp(self.clock.now(), from, bytes);
                    self.hear_peers();
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return self.udp_waiting = false,
                Err(error) => tracing::debug!(%error, "cannot receive"),
            }
        }
    }

    fn hear_peers(&mut self) {
        while let Some(event) = self.transport.poll_event() {
            let now = self.clock.controller_now();
            match event {
                Event::Connected(peer) => self.controller.handle_peer_connected(now, peer),
                Event::Packet { from, bytes } => self.controller.handle_packet(now, from, &bytes),
                Event::Bulk { from, role, bytes } => match (bytes.split_first(), &self.keeper) {
                    (Some((&FOR_CONTROLLER, message)), _) => self.controller.handle_bulk(now, from, message),
                    (Some((&FOR_INSPECTION, message)), _) => self.controller.handle_inspection(now, from, message),
                    (Some((&FOR_KEEPER, message)), Some(keeper)) if role == Role::Substation => {
                        keeper.service.deliver(from, message.to_vec());
                    }
                    _ => self.totals.misdirected += 1,
                },
            }
        }
    }

    fn hear_keeper(&mut self) {
        while let Some(output) = self.keeper.as_ref().and_then(|keeper| keeper.outputs.try_recv().ok()) {
            match output {
                Output::Send { to, bytes } => self.send_bulk(to, FOR_KEEPER, &bytes),
                Output::Contact(contact) => self.transport.add_contact(&contact),
                Output::Publish { slices, push } => self.controller.publish(self.clock.controller_now(), slices, push),
                Output::Inquire(errand) => {
                    errand.contacts.iter().for_each(|contact| self.transport.add_contact(contact));
                    self.controller.inquire(self.clock.controller_now(), errand.relay, errand.questions);
                }
                Output::Alarm(alarm) => {
                    self.totals.keeper_alarms += 1;
                    tracing::error!("keeper: {alarm}");
                }
            }
        }
    }

    fn send_bulk(&mut self, to: ControllerId, whom: u8, message: &[u8]) {
        self.transport.send_bulk(self.clock.now(), to, [&[whom], message].concat());
    }

    /// Says when there will next be something to do.
    fn advance(&mut self) -> Instant {
        let due = self.clock.instant(self.controller.advance(self.clock.controller_now()));
        let mut actions = std::mem::take(&mut self.actions);
        actions.extend(std::iter::from_fn(|| self.controller.poll_action()));
        self.write_traces(&actions);
        let now = self.clock.now();
        actions.drain(..).for_each(|action| self.carry_out(now, action));
        self.actions = actions;
        if let Some(keeper) = &self.keeper {
            keeper.service.observe(self.controller.highest_revision_seen(), self.controller.keepers());
        }

        // They need no timer of their own, as the controller wakes several times a second.
        if now >= self.next_chores {
            self.do_chores(now);
        }
        self.transport.advance(now).map_or(due, |alarm| alarm.min(due))
    }

    fn write_traces(&mut self, actions: &[Action]) {
        let traces =
            actions.iter().filter_map(|action| if let Action::Trace(trace) = action { Some(trace) } else { None });
        if let Some(Err(error)) = self.traces.as_mut().map(|writer| writer.write(traces)) {
            tracing::error!(%error, "cannot write traces; control goes on without them");
            if let Some(Err(error)) = self.traces.take().map(TraceWriter::abandon) {
                tracing::error!(%error, "cannot mark the traces as incomplete");
            }
        }
    }

    fn carry_out(&mut self, now: Instant, action: Action) {
        match action {
            Action::Packet { to, bytes } => self.transport.send_packet(now, to, bytes),
            Action::Bulk { to, bytes } => self.send_bulk(to, FOR_CONTROLLER, &bytes),
            Action::Inspection { to, bytes } => self.send_bulk(to, FOR_INSPECTION, &bytes),
            Action::Inspected { relay, replies } => {
                if let Some(keeper) = &self.keeper {
                    keeper.service.deliver_replies(relay, replies);
                }
            }
            Action::Contact(contact) => self.transport.add_contact(&contact),
            Action::Revoked(revoked) => {
                tracing::info!(count = revoked.len(), "the list of revoked controllers has changed");
                self.transport.set_revoked(now, &revoked);
            }
            Action::OpenLink { link, gateway } => self.drivers.open(now, link, gateway),
            Action::SendLink { link, messages } => self.drivers.send(link, messages),
            Action::Attend { link, promptly } => self.drivers.native.attend(link, promptly),
            Action::CloseLink { link } => self.drivers.close(link),
            Action::Store(slice) => self.disk.store(slice),
            Action::Forget(site) => self.disk.forget(site),
            Action::Trace(_) => {}
            Action::Notice(text) => tracing::info!("{text}"),
        }
    }

    fn do_chores(&mut self, now: Instant) {
        self.next_chores = now + CHORES_PERIOD;
        self.drivers.native.expire(now);
        let totals = Totals {
            uptime_s: self.clock.uptime().as_secs_f64(),
            revision: self.controller.highest_revision_seen().0,
            controller: self.controller.counters(),
            transport: self.transport.counters(),
            connections: self.transport.connection_count() as u64,
            links: self.drivers.native.count() as u64,
            link_failures: self.drivers.native.failures,
            disk_errors: self.disk.errors(),
            ..self.totals
        };
        totals.log_news(&self.totals);
        self.watchers.show(totals);
        self.totals = totals;
    }
}
