//! Nothing that a peer says makes a controller or a gateway panic, or makes a gateway write out of order.
//!
//! Random bytes would never name a session or a plan. So five controllers, one of them from an empty disk, run a real plan
//! with five gateways. Their sessions have no real keys, so the input can damage messages behind a true tag, as a thief
//! could. It is also sent whole: as each kind of message, and as the content of true datagrams.

#![no_main]

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::LazyLock;

use poletop_controller::inspect::{Letter, Question, Reply};
use poletop_controller::{Action, Controller, Instant, Stored};
use poletop_fuzz::{OnlyThePlan, PERMIT_SEAL, PLAN, SLICES, damage};
use poletop_gateway::{Gateway, Saved, Source};
use poletop_language::Number;
use poletop_plan::permit::{ForGateways, SealedPermits, grant_as_planned};
use poletop_plan::{Contact, NodeId, DeviceName};
use poletop_protocol::history::Pace;
use poletop_protocol::link::{Datagram, Route, TAG_BYTES, Unsecured};

const CONTROLLERS: usize = 5;
const NAMES: [&str; 10] = ["c0", "c1", "c2", "c3", "c4", "bus/b0", "bus/b1", "bus/b2", "bus/b3", "bus/b4"];
static IDS: LazyLock<[NodeId; 10]> = LazyLock::new(|| NAMES.map(NodeId::of));
/// What comes before a datagram's messages, in its short form and its long.
const HEADER_BYTES: [usize; 2] = [8, 17];

fn contacts(names: &[&str]) -> Vec<Contact> {
    names.iter().map(|&name| Contact { name: name.into(), address: "".into() }).collect()
}

fn controller(at: usize) -> Controller {
    let config = poletop_controller::Config {
        id: IDS[at],
        boot: 1 + at as u64,
        contacts: Vec::new(),
        keepers: contacts(&["c0"]),
        trace: true,
        check_seal: Box::new(OnlyThePlan),
        memory: poletop_plan::Memory::UNLIMITED,
        security: Box::new(Unsecured { me: IDS[at], is_gateway: false }),
    };
    let slices = if at == 4 { Vec::new() } else { SLICES.clone() };
    Controller::new(Instant(0), config, Stored { slices, ..Default::default() })
}

fn gateway(at: usize) -> Gateway {
    let config = poletop_gateway::Config {
        name: NAMES[at].into(),
        boot: 1 + at as u64,
        memory: poletop_plan::Memory::UNLIMITED,
        sign: Box::new(|_| Vec::new()),
        contacts: contacts(&[NAMES[at - CONTROLLERS]]),
        trace: true,
        signatures: Box::new(OnlyThePlan),
        security: Box::new(Unsecured { me: IDS[at], is_gateway: true }),
    };
    Gateway::new(Instant(0), config, Saved::default())
}

struct World<'a> {
    controllers: [Controller; CONTROLLERS],
    gateways: [Gateway; 5],
    versions: [u64; 5],
    input: &'a [u8],
    tick: i64,
    sent: u16,
}

impl World<'_> {
    fn now(&self) -> Instant {
        // With longer steps every node would be late for its timers, and would never give a silent gateway up.
        Instant(self.tick * 20_000)
    }

    fn damage(&mut self, bytes: &mut Vec<u8>) {
        self.sent = self.sent.wrapping_add(1);
        damage(bytes, self.sent, self.input);
    }

    fn carry(&mut self, from: usize, Datagram { to, mut bytes }: Datagram) {
        let to = match to {
            Route::Contact(id) => IDS.iter().position(|&it| it == id),
            Route::Origin(origin) => Some(origin.port().into()),
        };
        let tag = bytes.split_off(bytes.len().saturating_sub(TAG_BYTES));
        if (176..186).contains(&self.tick) {
            let header = HEADER_BYTES[usize::from(bytes.first() >= Some(&0x20))];
            bytes.splice(bytes.len().min(header).., self.input.iter().copied());
        }
        self.damage(&mut bytes);
        to.into_iter().for_each(|to| self.deliver(from, to, &[&bytes[..], &tag].concat()));
    }

    fn deliver(&mut self, from: usize, to: usize, bytes: &[u8]) {
        let (now, origin) = (self.now(), SocketAddr::from((Ipv4Addr::LOCALHOST, from as u16)));
        match to.checked_sub(CONTROLLERS) {
            Some(gateway) => self.gateways[gateway].handle_datagram(now, origin, bytes),
            None => self.controllers[to].handle_datagram(now, origin, bytes),
        }
    }

    fn run_controller(&mut self, from: usize) {
        let now = self.now();
        self.controllers[from].advance(now);
        while let Some(action) = self.controllers[from].poll_action() {
            let (handle, to, mut bytes): (fn(&mut Controller, _, _, &[u8]), _, _) = match action {
                Action::Datagram(datagram) => {
                    self.carry(from, datagram);
                    continue;
                }
                Action::PermitRequests { relay, requests } if from == 0 => {
                    let sealed = SealedPermits::new(grant_as_planned(&PLAN.slices, 1, &requests), |_| PERMIT_SEAL.into());
                    self.controllers[from].send_to_gateways(now, ForGateways::Permits { relay, sealed });
                    continue;
                }
                Action::Bulk { to, bytes } => (Controller::handle_bulk, to, bytes),
                Action::Inspection { to, bytes } => (Controller::handle_inspection, to, bytes),
                _ => continue,
            };
            self.damage(&mut bytes);
            if let Some(to) = IDS[..CONTROLLERS].iter().position(|&id| id == to) {
                handle(&mut self.controllers[to], now, IDS[from], &bytes);
            }
        }
    }

    fn run_gateway(&mut self, at: usize) {
        let (now, gateway) = (self.now(), &mut self.gateways[at]);
        let device = DeviceName { table: "bus".into(), id: format!("b{at}").into() };
        let sensor = gateway.played_sensor(&device, &"voltage".into(), &["pu".into()].into());
        if self.tick % 10 == 0 {
            gateway.handle_sample(sensor, now, &[Number::from_f64(1.0 + (self.tick / 40 + at as i64) as f64 / 100.0)]);
        }
        gateway.advance(now);
        while let Some(action) = self.gateways[at].poll_action() {
            match action {
                poletop_gateway::Action::Datagram(datagram) => self.carry(CONTROLLERS + at, datagram),
                poletop_gateway::Action::Save { edition, .. } => self.gateways[at].handle_saved(edition),
                poletop_gateway::Action::Write(write) if write.source != Source::Lapse => {
                    assert!(std::mem::replace(&mut self.versions[at], write.version) < write.version);
                    assert!(write.lease.is_some_and(|lease| lease.expires.0 <= now.0 + 2_000_000));
                }
                _ => {}
            }
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    Reply::unpack(input);
    Reply::unpack(&poletop_plan::deflate(input));
    let (controllers, gateways) = ([0, 1, 2, 3, 4].map(controller), [5, 6, 7, 8, 9].map(gateway));
    let mut world = World { controllers, gateways, versions: [0; 5], input, tick: 0, sent: 0 };
    world.controllers[0].publish(Instant(0), SLICES.clone(), true);
    for tick in 0..200 {
        world.tick = tick;
        if tick == 175 {
            let (now, pace) = (world.now(), Pace { unix_ms: 0, period_s: 1 });
            let (past, answers) = (vec![(IDS[8], Default::default())], vec![IDS[6]]);
            let questions = [(2, Question::Survey), (3, Question::History(pace, past)), (1, Question::Gateways(answers))];
            let letters = questions.map(|(to, content)| Letter { controller: IDS[to], id: to as u64, content });
            world.controllers[0].inquire(now, IDS[1], letters.into());
            world.controllers[1].handle_bulk(now, IDS[0], input);
            world.controllers[1].handle_inspection(now, IDS[0], input);
            [1, CONTROLLERS].into_iter().for_each(|to| world.deliver(0, to, input));
        }
        (0..CONTROLLERS).for_each(|at| world.run_controller(at));
        (0..5).for_each(|at| world.run_gateway(at));
    }
    // Otherwise the target would no longer reach the code that it is for.
    assert!(!input.is_empty() || world.gateways.iter().all(|gateway| gateway.counters().writes > 1));
});
