//! The village's controllers and gateways in memory, on lossy links, with an inspector on the board `s1c`.
//!
//! The nodes' clock moves a millisecond at a time and never runs ahead of the real one, which the inspector uses.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::Duration;

use poletop_controller::{self as controller, Controller, Instant};
use poletop_gateway::{self as gateway, Gateway};
use poletop_keeper::Snapshot;
use poletop_language::{Grid, Number, Program};
use poletop_plan::permit::{ForGateways, SealedPermits, grant_as_planned};
use poletop_plan::{DeviceName, NodeId, Revision, Signatures, Slice};
use poletop_protocol::link::{Datagram, Route, TAG_BYTES, Unsecured};
use poletop_protocol::message::{Message, encode};

use crate::world::World;
use crate::{Errand, Inspector, Mailbox, lock};

const KEEPER: &str = "s1c";
const DELAY: Duration = Duration::from_millis(10);
const LOSS: f64 = 0.02;
const TABLES: &str = "table feeder(id; controller) at controller.
    table bus(id; feeder, controller) at controller.
    table inverter(id; bus, rated_kw: number) at bus.\n";

pub struct Village {
    pub inspector: Inspector,
    /// Of the revision that the inspector has ready, so it needs no content.
    pub snapshot: Snapshot,
    network: Arc<Mutex<Network>>,
}

pub struct Network {
    /// Whether each sensor also gives a lowest phase, of 0.88.
    pub has_phases: bool,
    /// What each of these inverters produces, in kW. The others do not say.
    pub powers: BTreeMap<String, f64>,
    /// How many bytes of replies have reached the keeper.
    pub reply_bytes: usize,
    pub now: Instant,
    random: fastrand::Rng,
    nodes: Vec<Node>,
    /// Those that it began with, from which the keeper grants permits.
    slices: Vec<Slice>,
    on_the_way: BTreeMap<Instant, Vec<(usize, usize, Parcel)>>,
    /// Nothing reaches these nodes or leaves them.
    pub cut_off: BTreeSet<String>,
    /// Whoever asks this node is told by its transport that it speaks another protocol.
    pub foreign: Option<NodeId>,
    /// Nothing passes between these two.
    pub broken_link: Option<[&'static str; 2]>,
    /// This gateway hears questions, and nothing else.
    pub starved: Option<&'static str>,
    /// This controller or gateway hears everything but questions.
    pub unasked: Option<&'static str>,
    /// How many questions each gateway has been sent.
    pub questions: BTreeMap<String, usize>,
    mailbox: Mailbox,
    errands: mpsc::Receiver<Vec<Errand>>,
}

struct Node {
    name: String,
    id: NodeId,
    due: Instant,
    machine: Machine,
}

enum Machine {
    Controller(Box<Controller>),
    /// With the bus whose voltage it samples, and the inverters on that.
    Gateway(Box<Gateway>, DeviceName, Vec<DeviceName>),
}

enum Parcel {
    Datagram(Vec<u8>),
    Inspection(Vec<u8>),
}

impl Parcel {
    /// Datagrams are not encrypted here, and a question takes only a few bytes.
    fn ends_with_a_question(&self) -> bool {
        let Parcel::Datagram(bytes) = self else { return false };
        let plain = &bytes[..bytes.len().saturating_sub(TAG_BYTES)];
        let is_question = |length: usize| {
            let last = &plain[plain.len().saturating_sub(length)..];
            last.get(2..).is_some_and(|query| encode(&Message::Question(query.to_vec())) == last)
        };
        (4..9).any(is_question)
    }
}

struct TrustEverySeal;

impl Signatures for TrustEverySeal {
    fn sealed_by(&self, _: &[u8], _: &[u8]) -> Option<NodeId> {
        Some(NodeId::of(KEEPER))
    }

    fn is_an_administrators(&self, _: &str, _: &[u8]) -> bool {
        false
    }
}

impl Village {
    /// `rules` begin on line 4. Every bus's voltage is about 1, and changes with each sample.
    pub fn start(rules: &str) -> Village {
        Village::start_with(rules, |_| {})
    }

    pub fn start_with(rules: &str, tamper: impl FnMut(&mut Slice)) -> Village {
        let (program, grid, mut slices) = compile(rules, Revision(1));
        slices.iter_mut().for_each(tamper);
        let (to_network, errands) = mpsc::channel();
        let (inspector, mailbox) = Inspector::new(NodeId::of(KEEPER), move |all| _ = to_network.send(all));
        let nodes = slices.iter().map(|own| Node::controller(own, &slices)).chain(gateways(&grid, &slices)).collect();
        show(&inspector, Revision(1), program, grid, slices.clone());

        let (now, random, (on_the_way, cut_off, broken_link, starved, unasked, questions)) =
            (Instant(0), fastrand::Rng::with_seed(1), <_>::default());
        let mut network = Network {
            now,
            random,
            nodes,
            slices,
            on_the_way,
            cut_off,
            foreign: None,
            broken_link,
            starved,
            unasked,
            questions,
            has_phases: false,
            powers: BTreeMap::new(),
            reply_bytes: 0,
            mailbox,
            errands,
        };
        // No gateway writes in its first two seconds.
        (0..4_000).for_each(|_| network.step());
        let network = Arc::new(Mutex::new(network));
        let running = Arc::downgrade(&network);
        std::thread::spawn(move || {
            let (began, mut steps) = (std::time::Instant::now(), 0);
            while let Some(network) = running.upgrade() {
                lock(&network).step();
                steps += 1;
                std::thread::sleep(Duration::from_millis(steps).saturating_sub(began.elapsed()));
            }
        });
        let snapshot = serde_json::json!({ "revision": 1, "due": 1, "time": Duration::ZERO });
        Village { inspector, snapshot: serde_json::from_value(snapshot).unwrap(), network }
    }

    /// As if the keepers had saved these rules long ago, as revision 2, and no controller had been sent them.
    pub fn save_unsent(&mut self, rules: &str) {
        let (program, grid, slices) = compile(rules, Revision(2));
        show(&self.inspector, Revision(2), program, grid, slices);
        (self.snapshot.revision, self.snapshot.due) = (Revision(2), Revision(2));
    }

    pub fn network(&self) -> MutexGuard<'_, Network> {
        lock(&self.network)
    }
}

fn show(inspector: &Inspector, revision: Revision, program: Program, grid: Grid, slices: Vec<Slice>) {
    let sealed = slices.iter().map(|slice| slice.seal(|_| Vec::new())).collect();
    let atlas = Arc::new(crate::atlas::Atlas::new(revision, program.clone().into(), grid.clone(), sealed));
    *lock(&inspector.atlas) = Some(atlas.clone());
    *lock(&inspector.worlds) = vec![Arc::new(World::new(atlas, program, grid).unwrap())];
}

pub fn compile(rules: &str, revision: Revision) -> (Program, Grid, Vec<Slice>) {
    let mut grid = Grid::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../examples/grids/village")).unwrap();
    grid.describe_controllers("gateway_link", |_| "local");
    let program = poletop_language::check("test.rules", &format!("{TABLES}{rules}")).unwrap();
    let options = poletop_compiler::Options { revision, keepers: vec![KEEPER.to_owned()], ..Default::default() };
    let slices = poletop_compiler::compile(&program, &grid, &options).unwrap().slices;
    (program, grid, slices)
}

fn gateways(grid: &Grid, slices: &[Slice]) -> impl Iterator<Item = Node> {
    let buses = &grid.sheets["bus"];
    (0..buses.row_count()).map(move |row| {
        let cell = |column| buses.cell(row, buses.column(column).unwrap());
        let name = format!("bus/{}", cell("id"));
        let id = NodeId::of(&name);
        let home = slices.iter().flat_map(|slice| &slice.contacts).find(|it| *it.name == *cell("controller"));
        let config = gateway::Config {
            name: name.as_str().into(),
            boot: id.0,
            memory: poletop_plan::Memory::UNLIMITED,
            sign: Box::new(|_| Vec::new()),
            contacts: home.into_iter().cloned().collect(),
            trace: false,
            signatures: Box::new(TrustEverySeal),
            security: Box::new(Unsecured { me: id, is_gateway: true }),
        };
        let gateway = Box::new(Gateway::new(Instant(0), config, gateway::Saved::default()).with_build("new"));
        let bus = DeviceName { table: "bus".into(), id: cell("id").into() };
        let sheet = &grid.sheets["inverter"];
        let inverter = |row| DeviceName { table: "inverter".into(), id: sheet.cell(row, 0).into() };
        let inverters = sheet.rows_with(sheet.column("bus").unwrap(), cell("id")).map(inverter).collect();
        Node { name, id, due: Instant(0), machine: Machine::Gateway(gateway, bus, inverters) }
    })
}

impl Node {
    fn controller(own: &Slice, all: &[Slice]) -> Node {
        let id = own.label.site.home();
        let config = controller::Config {
            id,
            boot: id.0,
            contacts: Vec::new(),
            keepers: Vec::new(),
            trace: false,
            check_seal: Box::new(TrustEverySeal),
            memory: poletop_plan::Memory::UNLIMITED,
            security: Box::new(Unsecured { me: id, is_gateway: false }),
        };
        let kept = all.iter().filter(|slice| own.keeps.contains(&slice.label.site));
        let stored =
            controller::Stored { slices: kept.map(|it| it.seal(|_| Vec::new())).collect(), ..Default::default() };
        let machine = Machine::Controller(Box::new(Controller::new(Instant(0), config, stored).with_build("new")));
        Node { name: own.name(), id, due: Instant(0), machine }
    }
}

impl Network {
    pub fn gateway(&mut self, name: &str) -> &mut Gateway {
        match self.nodes.iter_mut().find(|node| node.name == name) {
            Some(Node { machine: Machine::Gateway(gateway, ..), .. }) => gateway,
            _ => panic!("there is no gateway {name}"),
        }
    }

    pub fn give_build(&mut self, name: &str, build: &str) {
        let at = self.nodes.iter().position(|node| node.name == name).unwrap();
        let node = self.nodes.remove(at);
        let machine = match node.machine {
            Machine::Controller(it) => Machine::Controller(it.with_build(build).into()),
            Machine::Gateway(it, bus, inverters) => Machine::Gateway(it.with_build(build).into(), bus, inverters),
        };
        self.nodes.insert(at, Node { machine, ..node });
    }

    fn step(&mut self) {
        self.now = self.now + Duration::from_millis(1);
        let now = self.now;
        for (from, to, parcel) in self.on_the_way.remove(&now).unwrap_or_default() {
            let (sender, origin) = (self.nodes[from].id, SocketAddr::from((Ipv4Addr::LOCALHOST, from as u16)));
            match (&mut self.nodes[to].machine, parcel) {
                (Machine::Controller(it), Parcel::Datagram(bytes)) => it.handle_datagram(now, origin, &bytes),
                (Machine::Controller(it), Parcel::Inspection(bytes)) => it.handle_inspection(now, sender, &bytes),
                (Machine::Gateway(it, ..), Parcel::Datagram(bytes)) => it.handle_datagram(now, origin, &bytes),
                (Machine::Gateway(..), Parcel::Inspection(_)) => panic!("a gateway has no streams"),
            }
            self.nodes[to].due = now;
        }
        for at in 0..self.nodes.len() {
            self.feed(at);
            if self.nodes[at].due <= now {
                self.advance(at);
            }
        }
    }

    /// Gives the keeper's controller its errands, and a gateway its samples.
    fn feed(&mut self, at: usize) {
        let (now, Node { name, due, machine, .. }) = (self.now, &mut self.nodes[at]);
        match machine {
            Machine::Controller(controller) if name == KEEPER => {
                for errand in self.errands.try_iter().flatten() {
                    controller.inquire(now, errand.relay, errand.questions);
                    *due = now;
                }
            }
            Machine::Gateway(gateway, bus, inverters) if (now.0 / 1_000 + at as i64) % 200 == 0 => {
                let values = [self.random.i64(990_000..1_010_000), 880_000].map(|it| Number::try_from(it).unwrap());
                let count = 1 + usize::from(self.has_phases);
                let columns = ["pu", "lowest_pu"][..count].iter().map(|&it| it.into()).collect();
                let sensor = gateway.played_sensor(bus, &"voltage".into(), &columns);
                gateway.handle_sample(sensor, now, &values[..count]);
                for (inverter, &kw) in inverters.iter().filter_map(|it| Some((it, self.powers.get(&*it.id)?))) {
                    let sensor = gateway.played_sensor(inverter, &"power".into(), &["kw".into()].into());
                    gateway.handle_sample(sensor, now, &[Number::from_f64(kw)]);
                }
                *due = now;
            }
            _ => {}
        }
    }

    fn advance(&mut self, at: usize) {
        let (mut datagrams, mut streams, node) = (Vec::new(), Vec::new(), &mut self.nodes[at]);
        match &mut node.machine {
            Machine::Controller(controller) => {
                node.due = controller.advance(self.now);
                while let Some(action) = controller.poll_action() {
                    match action {
                        controller::Action::Datagram(datagram) => datagrams.push(datagram),
                        controller::Action::Inspection { to, .. } if self.foreign == Some(to) => {
                            controller.handle_another_protocol(self.now, to);
                            node.due = self.now;
                        }
                        controller::Action::Inspection { to, bytes } => streams.push((to, bytes)),
                        controller::Action::Inspected { relay, replies } => {
                            self.reply_bytes += encode(&replies).len();
                            self.mailbox.deliver(relay, replies);
                        }
                        controller::Action::PermitRequests { relay, requests } if node.name == KEEPER => {
                            let sealed = SealedPermits::new(grant_as_planned(&self.slices, 1, &requests), |_| vec![]);
                            controller.send_to_gateways(self.now, ForGateways::Permits { relay, sealed });
                        }
                        _ => {}
                    }
                }
            }
            Machine::Gateway(gateway, ..) => {
                node.due = gateway.advance(self.now);
                while let Some(action) = gateway.poll_action() {
                    match action {
                        gateway::Action::Datagram(datagram) => datagrams.push(datagram),
                        gateway::Action::Save { edition, .. } => gateway.handle_saved(edition),
                        _ => {}
                    }
                }
            }
        }
        for Datagram { to, bytes } in datagrams {
            if self.random.f64() >= LOSS {
                self.send(at, to, Parcel::Datagram(bytes));
            }
        }
        streams.into_iter().for_each(|(to, bytes)| self.send(at, Route::Contact(to), Parcel::Inspection(bytes)));
    }

    fn send(&mut self, from: usize, to: Route, parcel: Parcel) {
        let to = match to {
            Route::Contact(id) => self.nodes.iter().position(|node| node.id == id).unwrap(),
            Route::Origin(origin) => origin.port().into(),
        };
        let ends = [from, to].map(|at| self.nodes[at].name.as_str());
        let is_broken = self.broken_link.is_some_and(|link| ends.iter().all(|end| link.contains(end)));
        *self.questions.entry(ends[1].to_owned()).or_default() += usize::from(parcel.ends_with_a_question());
        let is_withheld = self.starved == Some(ends[1]) && !parcel.ends_with_a_question();
        let is_for_a_gateway = matches!(self.nodes[to].machine, Machine::Gateway(..));
        let is_a_question =
            matches!(parcel, Parcel::Inspection(_)) || is_for_a_gateway && parcel.ends_with_a_question();
        let is_withheld = is_withheld || self.unasked == Some(ends[1]) && is_a_question;
        if !is_broken && !is_withheld && !ends.iter().any(|&end| self.cut_off.contains(end)) {
            self.on_the_way.entry(self.now + DELAY).or_default().push((from, to, parcel));
        }
    }
}
