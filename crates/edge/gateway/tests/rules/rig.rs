//! One real gateway, its disk, and stub hosts, on links that take no time.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use poletop_gateway::{Action, Config, Gateway, Instant, Saved, Source, Write};
use poletop_number::Number;
use poletop_plan::evidence::Evidence;
use poletop_plan::overrides::Allowed;
use poletop_plan::write::{Delivery, Sending};
use poletop_plan::{Command, Contact, NodeId, PlanName, Revision, Timing, TreeName};
use poletop_protocol::edge::{Dated, Down, Header, Post, Rhythm};
use poletop_protocol::link::{Route, Unsecured};
use poletop_protocol::message::{Channel, Message, Note};
use poletop_protocol::order::{Digest, Proof, Stamps, Waypoint};
use poletop_protocol::past::Since;
use poletop_protocol::plans::Edition;
use poletop_protocol::timing::{REMEMBERED, TICK};
use poletop_protocol::{Frame, Remote};

use crate::host::{GATEWAY, HOSTS, Host, Keepers, Plan, Seals, contact, id, seal_of};
use crate::relay;

pub const LEASE: Duration = Timing::USUAL.lease();
/// The place among the hosts of a controller that the gateway knows, and that no honest plan names.
pub const THIEF: usize = 3;
/// Long enough for a gateway to start, whichever hosts it reaches.
pub const START: Duration = LEASE.saturating_add(TICK);

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn set(value: f64) -> Command {
    Command::Set(Number::from_f64(value))
}

#[derive(Clone, Default)]
pub struct Answer {
    /// Of the plan. By default it is that of the host's own.
    pub revision: Option<u64>,
    pub commands: Vec<Command>,
    /// Of the oldest reading.
    pub age: Duration,
    pub missing: u32,
    /// How many of those are behind sites that are not heard. By default they are silent themselves.
    pub unreached: u32,
    /// By default each answer that lacks fewer lacks only some of the same.
    pub lacks: u32,
    pub lacks_the_living: bool,
    /// Whether each command could depend on an optional reading of a missing gateway.
    pub is_partial: bool,
    /// Whether each could depend on a timer that shows its end though its atom has dipped since.
    pub is_premature: bool,
    pub shares_rows: bool,
    pub shares_far_rows: bool,
    /// By default there is more than in any answer before, so that it is believed.
    pub news: Option<u32>,
    /// By default each host has only one, and all give it the same number.
    pub route: u64,
    pub passed: Vec<Waypoint>,
    pub made: Option<Stamps>,
    /// For how long the atom of a timer has held. By default, for as long as an answer can show.
    pub held: Option<Duration>,
}

impl<const N: usize> From<[Command; N]> for Answer {
    fn from(commands: [Command; N]) -> Answer {
        Answer { commands: commands.into(), ..Answer::default() }
    }
}

pub struct Rig {
    pub gateway: Gateway,
    pub hosts: Vec<Host>,
    pub keepers: Keepers,
    pub now: Instant,
    pub disk: Saved,
    pub is_disk_full: bool,
    /// What its next start signs with.
    pub key: &'static str,
    /// What the driver says of each command, if the device cannot be read back. With `Pending` it says no more.
    pub delivery: Option<Delivery>,
    /// Each address that the driver has been given.
    pub contacts: Vec<Contact>,
    /// In all its datagrams, with their headers.
    pub bytes_sent: usize,
    /// Through all its starts.
    pub writes: Vec<(Instant, Write)>,
    /// The fail-safe that the driver has for if the device shows no setpoint.
    pub if_vacant: Option<f64>,
    /// Whether the driver keeps the last write in force.
    pub is_driven: bool,
    /// Whether the last write is withheld from a device that has a lower value.
    pub must_not_raise: bool,
    /// Whether it is withheld from one whose timer shows that its value was meant to stay.
    pub only_ends_a_lease: bool,
    /// What the driver has been told to keep the device within.
    pub allowed: Allowed,
    pub takes_writes: bool,
    /// Whether the driver has been told to let go, and has yet to say that it has.
    pub is_letting_go: bool,
    pub driver_may_wait: bool,
    /// How far the hosts' clocks are ahead, because the gateway's has stood still.
    lost: Duration,
    /// Whether the first host has lost that time too.
    pub shares_a_board: bool,
    /// How many of them `written` has given.
    shown: usize,
    due: Instant,
    counter: u32,
}

fn address(place: usize) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, place as u16).into()
}

fn start(now: Instant, boot: u32, disk: Saved, key: &'static str) -> Gateway {
    let config = Config {
        name: GATEWAY.into(),
        boot: u64::from(boot) << 32,
        memory: poletop_plan::Memory::UNLIMITED,
        sign: Box::new(move |text| seal_of(key)(text)),
        contacts: HOSTS.into_iter().chain(["thief"]).map(contact).collect(),
        trace: false,
        signatures: Box::new(Seals),
        security: Box::new(Unsecured { me: id(GATEWAY), is_gateway: true }),
    };
    Gateway::new(now, config, disk)
}

impl Rig {
    /// The gateway has its assignment, may write, and has given each output its fail-safe.
    pub fn new(plan: Plan) -> Rig {
        let hosts = HOSTS.into_iter().chain(["thief"]).map(|name| Host::new(name, plan.clone())).collect();
        let (now, disk, is_disk_full, writes) = (Instant(0), Saved::default(), false, Vec::new());
        let (gateway, keepers, is_letting_go) =
            (start(now, 1, disk.clone(), GATEWAY), Keepers::new(plan.revision), false);
        let mut rig = Rig {
            gateway,
            hosts,
            keepers,
            now,
            disk,
            is_disk_full,
            key: GATEWAY,
            delivery: None,
            contacts: Vec::new(),
            bytes_sent: 0,
            writes,
            is_letting_go,
            driver_may_wait: false,
            lost: Duration::ZERO,
            shares_a_board: false,
            if_vacant: None,
            is_driven: false,
            must_not_raise: false,
            only_ends_a_lease: false,
            allowed: Allowed::ANYTHING,
            takes_writes: true,
            shown: 0,
            due: now,
            counter: 1,
        };
        rig.wait(START);
        rig.written();
        rig
    }

    pub fn restart(&mut self, disk: Saved) {
        self.counter += 1;
        (self.gateway, self.disk) = (start(self.now, self.counter, disk.clone(), self.key), disk);
        self.settle();
    }

    /// As if they had all restarted, but with their sessions left.
    pub fn wipe_the_hosts_records(&mut self) {
        self.hosts.iter_mut().for_each(|host| host.record = Default::default());
    }

    /// As on SIGTERM.
    pub fn stop(&mut self) {
        self.gateway.stop(self.now);
        while let Some(action) = self.gateway.poll_action() {
            self.carry_out(action);
        }
    }

    /// What the daemon does next. Says whether that ended before it gave up.
    pub fn leave_copies(&mut self) -> bool {
        for _ in 0..300 {
            self.now = self.now + ms(10);
            self.set_the_hosts_clocks();
            self.hear_the_hosts();
            let due = self.gateway.leave_copies(self.now);
            while let Some(action) = self.gateway.poll_action() {
                self.carry_out(action);
            }
            if due.is_none() {
                return true;
            }
        }
        false
    }

    pub fn reach_only(&mut self, places: &[usize]) {
        self.hosts.iter_mut().enumerate().for_each(|(place, host)| host.is_reachable = places.contains(&place));
    }

    /// The gateway is woken only when it has asked to be.
    pub fn wait(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now = self.due.min(end).max(Instant(self.now.0 + 1));
            self.settle();
        }
    }

    /// As if the process had been stopped for this long.
    pub fn pause(&mut self, time: Duration) {
        self.now = self.now + time;
        self.settle();
    }

    /// The same, if its clock had been stopped with it. It has yet to notice anything.
    pub fn pause_with_its_clock(&mut self, time: Duration) {
        self.lost += time;
        self.set_the_hosts_clocks();
    }

    fn set_the_hosts_clocks(&mut self) {
        for (place, host) in self.hosts.iter_mut().enumerate() {
            let now = if self.shares_a_board && place == 0 { self.now } else { self.now + self.lost };
            host.links.set_time(now, now);
        }
    }

    fn hear_the_hosts(&mut self) {
        for (place, host) in self.hosts.iter_mut().enumerate() {
            host.reply(&mut self.keepers);
            for datagram in std::iter::from_fn(|| host.links.poll_datagram()).filter(|_| host.is_reachable) {
                self.gateway.handle_datagram(self.now, address(place), &datagram.bytes);
            }
        }
    }

    fn settle(&mut self) {
        self.set_the_hosts_clocks();
        let is_write_only = self.delivery.is_some();
        self.gateway.set_write_only(move |_, _| is_write_only);
        let mut is_busy = true;
        while std::mem::take(&mut is_busy) {
            self.hear_the_hosts();
            self.due = self.gateway.advance(self.now);
            while let Some(action) = self.gateway.poll_action() {
                is_busy = true;
                self.carry_out(action);
            }
        }
    }

    fn carry_out(&mut self, action: Action) {
        let only_ends_a_lease = matches!(action, Action::EndLease { .. });
        match action {
            Action::Datagram(datagram) => {
                self.bytes_sent += datagram.bytes.len() + 28;
                let is_for = |(place, host): &(usize, &mut Host)| {
                    [Route::Contact(id(host.name)), Route::Origin(address(*place))].contains(&datagram.to)
                };
                if let Some((_, host)) = self.hosts.iter_mut().enumerate().find(is_for).filter(|it| it.1.is_reachable) {
                    host.links.handle_datagram(address(99), &datagram.bytes);
                }
            }
            Action::WriteUnlessHigher(write) | Action::EndLease { write, may_raise: false } => {
                self.carry_out(Action::Write(write));
                (self.must_not_raise, self.only_ends_a_lease) = (true, only_ends_a_lease);
            }
            Action::Watch { device, output } if self.takes_writes => {
                if let Some((_, last)) = self.writes.last() {
                    self.gateway.handle_evidence(&device, &output, Evidence::seen(last.version, last.value));
                }
            }
            Action::Write(write) | Action::EndLease { write, .. } => {
                (self.must_not_raise, self.only_ends_a_lease) = (false, only_ends_a_lease);
                let is_same_output = |(_, it): &&(Instant, Write)| it.output == write.output && !it.is_unnumbered();
                if let Some((_, last)) = self.writes.iter().rfind(is_same_output).filter(|_| !write.is_unnumbered()) {
                    let is_in_order =
                        write.version > last.version || write.cancels_lease_of(last) || write.source == Source::Lapse;
                    assert!(is_in_order && write.revision >= last.revision, "{write:?} came after {last:?}");
                }
                if let Some(hold) = write.hold.filter(|_| self.delivery.is_some()) {
                    let earlier = hold.earlier.map(|it| it.delivery).filter(|&it| it != Delivery::Failed);
                    return self.tell(&write, earlier.unwrap_or(Delivery::Pending));
                }
                self.writes.push((self.now, write));
                (self.is_driven, self.if_vacant) = (true, None);
            }
            Action::Recorded { version, .. } => {
                let write = self.gateway.in_force().find(|write| write.version == version).unwrap().clone();
                if let Some(delivery) = self.delivery.filter(|&it| it != Delivery::Pending) {
                    self.tell(&write, delivery);
                }
                self.writes.push((self.now, write));
            }
            Action::Bound { allowed, .. } => self.allowed = allowed,
            Action::Contact(contact) => self.contacts.push(contact),
            Action::WriteIfVacant(write) => self.if_vacant = Some(write.value.to_f64()),
            Action::LeaveAlone { .. } => (self.is_driven, self.if_vacant) = (false, None),
            Action::WaitForFailsafes(awaited) => self.driver_may_wait = awaited.contains(&crate::host::device()),
            Action::LetGo(_) => (self.is_letting_go, self.if_vacant) = (true, None),
            Action::Save { edition, saved } if !self.is_disk_full => {
                self.disk = *saved;
                self.gateway.handle_saved(edition);
            }
            _ => {}
        }
    }

    fn tell(&mut self, write: &Write, delivery: Delivery) {
        self.gateway.handle_delivery(&write.device, &write.output, write.version, Sending { delivery, place: Some(0) });
    }

    pub fn say(&mut self, host: usize, message: Message) {
        self.hosts[host].links.send(id(GATEWAY), message);
        self.settle();
    }

    /// Every host gets the plan, and the first that can be reached passes it on.
    pub fn deploy(&mut self, plan: Plan) {
        let plan = Plan { saves: self.keepers.saves.clone(), ..plan };
        (self.keepers.revision, self.keepers.drops) = (plan.revision, plan.drops.clone());
        self.hosts.iter_mut().for_each(|host| host.plan = plan.clone());
        self.say(self.hosts.iter().position(|host| host.is_reachable).unwrap(), plan.message());
        self.wait(TICK);
    }

    pub fn answer(&mut self, host: usize, answer: impl Into<Answer>) {
        let (
            Answer {
                revision,
                commands,
                age,
                missing,
                unreached,
                lacks,
                lacks_the_living,
                is_partial,
                is_premature,
                shares_rows,
                shares_far_rows,
                news,
                route,
                passed,
                made,
                held,
            },
            stub,
        ) = (answer.into(), &mut self.hosts[host]);
        self.counter += 1;
        let (number, news) = (stub.links.next_number(), news.unwrap_or(self.counter));
        let partial = commands.iter().map(|_| is_partial).collect();
        let premature = commands.iter().map(|_| is_premature).collect();
        let since = Since::new(self.now - held.unwrap_or(REMEMBERED), self.now - age);
        // A host's table is for one plan.
        let plan = revision.unwrap_or(stub.plan.revision);
        let route =
            Remote { controller: NodeId(host as u64), boot: stub.links.boot(), number: plan << 8 | route }.name();
        let at = Waypoint { route: route as u32, id: number };
        let digest = (missing == 0).then(|| Digest::of_a_place(at));
        let frame = Frame {
            id: number,
            edition: Edition::of(PlanName(plan), Revision(plan)),
            shares: None,
            wanted: [Revision(plan)].into_iter().collect(),
            others: Vec::new(),
            oldest: self.now,
            slow: Default::default(),
            missing,
            lacks,
            partial,
            premature,
            strays: Default::default(),
            watched: None,
            restarted: None,
            news,
            moves: 0,
            made: None,
            proofs: [Proof { lane: 0, at, passed: passed.into(), is_behind: false, digest, made }].into(),
            lacks_the_living,
            left_for: Default::default(),
            rewired_after: Default::default(),
            shares_rows,
            shares_far_rows,
            unreached,
            descent_ms: 0,
            stirs: Default::default(),
            answers: [0].into(),
            rows: relay::rows(&commands),
            witnessed: Box::default(),
            past: relay::past(&commands, since, held.is_some_and(|held| held < REMEMBERED)),
        };
        let channel = Channel { tree: TreeName(plan), child: 1 };
        // The tree is flat, and its farthest gateway has a standard link.
        let terms = Some(
            Rhythm::at_root(stub.plan.timing, [(ms(50), Duration::ZERO)].into_iter(), None, self.now).terms(self.now),
        );
        let down = Down { echo: stub.numbers.get(&channel.tree).copied(), is_call: false, terms };
        let note = Note::new(
            channel,
            Header::Down(down),
            Some(Dated { age_ms: age.as_millis() as u32, frame: Arc::new(frame) }),
        );
        self.say(host, Message::Note(note));
    }

    /// The value and source of each write since the last call.
    pub fn written(&mut self) -> Vec<(f64, Source)> {
        let new = &self.writes[std::mem::replace(&mut self.shown, self.writes.len())..];
        new.iter().map(|(_, write)| (write.value.to_f64(), write.source)).collect()
    }

    pub fn last(&self) -> &Write {
        &self.writes.last().unwrap().1
    }

    /// Requires that the last write was made at this time, or earlier by no more than dating a reading can cost.
    #[track_caller]
    pub fn assert_written_by(&self, time: Instant) {
        let (at, write) = self.writes.last().unwrap();
        assert!(*at <= time && time - *at < ms(30), "{write:?} came at {at:?}, not {time:?}");
    }
}
