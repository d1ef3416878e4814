//! A site's devices against a real gateway, while one plan after another changes what is asked of them.

use std::collections::VecDeque;

use poletop_compiler::{Options, compile};
use poletop_device::{ConnectionId, DeviceId, Event as FromGateway, Gateway};
use poletop_language::Grid;
use poletop_plan::{ControllerId, Part};

use super::*;
use crate::{Action, Config};

const DECLARATIONS: &str = "table bus(id; controller) at controller.
    table lamp(id; controller) at controller.
    input voltage(bus; pu: number) at bus optional.
    input glow(lamp; lux: number) at lamp optional.
    output level(controller; amount: number) at controller.
    failsafe level(C, 0) if controller(C, _).
    table controller(id; substation: text) at id.";
/// Both sensors only feed a sum, so they share the connection that is read now and then.
const SUMS: &str = "volts(sum V) if voltage(_, V). light(sum L) if glow(_, L).
    level(C, V) if controller(C, _), volts(V), light(_).";
/// Both are compared, so they move to the other connection.
const COMPARES: &str = "level(C, 1) if controller(C, _), voltage(_, V), V > 1, glow(_, L), L > 1.";
/// And the lamp leaves.
const NO_LAMP: &str = "level(C, 1) if controller(C, _), voltage(_, V), V > 1.";

struct Bench {
    devices: Devices,
    out: Outside,
    gateway: Gateway,
    ids: Vec<DeviceId>,
}

fn part(rules: &str) -> Arc<Part> {
    let files = [
        ("controller", "id,substation\na,here\n"),
        ("bus", "id,controller\nb1,a\n"),
        ("lamp", "id,controller\nl1,a\n"),
    ];
    let grid = Grid::parse(files.map(|(name, text)| (name.to_owned(), text.to_owned()))).unwrap();
    let program = poletop_language::check("test.rules", &format!("{DECLARATIONS}\n{rules}")).unwrap();
    compile(&program, &grid, &Options::default()).unwrap().slices.swap_remove(0).parts.swap_remove(0)
}

impl Bench {
    /// Holding every device under `SUMS`, at epoch 7.
    fn new() -> Bench {
        let (contacts, keepers, routes, trace) = Default::default();
        let (id, check_seal) = (ControllerId::of("a"), Box::new(crate::stock::tests::ByName));
        let config = Config { id, boot: 1, contacts, keepers, routes, trace, check_seal };
        let (sums, mut gateway) = (part(SUMS), Gateway::default());
        let names = sums.inputs.iter().map(|input| &input.device).chain(sums.outputs.iter().map(|it| &it.device));
        let ids = names.map(|name| gateway.add_device(name.clone())).collect();
        let (devices, out) = (Devices::new(id.home_site(), Arc::default()), Outside::new(Instant(0), &config));
        let mut bench = Bench { devices, out, gateway, ids };
        bench.run(&[SUMS]);
        bench.devices.claim_all(bench.out.now, Epoch(7));
        bench.settle();
        assert_eq!(bench.held(), 3);
        bench
    }

    /// The last is current, and the others are superseded.
    fn run(&mut self, programs: &[&str]) {
        let parts: Vec<_> = programs.iter().map(|rules| part(rules)).collect();
        let current_in = |at| (at + 1 == parts.len()).then_some(Revision(parts.len() as u64));
        let users = parts.iter().enumerate().map(|(at, part)| User { part, current_in: current_in(at) });
        self.devices.rewire(users, &mut self.out);
    }

    /// Delivers all that the site has to say, and returns the gateway's replies unheard.
    fn send(&mut self) -> VecDeque<(LinkId, poletop_device::FromDevice)> {
        let now = DeviceTime(0);
        self.devices.advance(true, &mut self.out);
        while let Some(action) = self.out.actions.pop_front() {
            match action {
                Action::OpenLink { link, .. } => {
                    self.gateway.handle_opened(now, ConnectionId(link.0), self.out.me);
                    self.devices.link_opened(self.out.now, link);
                    self.devices.advance(true, &mut self.out);
                }
                Action::CloseLink { link } => self.gateway.handle_closed(ConnectionId(link.0)),
                Action::SendLink { link, messages } => {
                    let deliver = |message| self.gateway.handle_message(now, ConnectionId(link.0), message).unwrap();
                    messages.into_iter().for_each(deliver);
                }
                _ => {}
            }
        }
        let reply = |event| match event {
            FromGateway::Send { connection, message } => Some((LinkId(connection.0), message)),
            _ => None,
        };
        std::iter::from_fn(|| self.gateway.poll_event()).filter_map(reply).collect()
    }

    /// Outbids as a site does, and fails if the site is told to give way: there is no other host.
    fn hear(&mut self, replies: VecDeque<(LinkId, poletop_device::FromDevice)>) {
        for (link, message) in replies {
            if !self.devices.has_link(link) {
                continue;
            }
            match self.devices.hear(self.out.now, link, message, |_, _, _| {}) {
                Event::Displaced(epoch) => panic!("displaced by its own epoch {}", epoch.0),
                Event::Outbid(_) => self.devices.claim_all(self.out.now, Epoch(self.devices.epoch.unwrap().0 + 4)),
                _ => {}
            }
        }
    }

    fn settle(&mut self) {
        for _ in 0..4 {
            let replies = self.send();
            self.hear(replies);
        }
    }

    fn held(&self) -> usize {
        self.ids.iter().filter(|&&device| self.gateway.is_held(device)).count()
    }
}

#[test]
fn a_holder_is_not_displaced_by_its_own_earlier_claim() {
    let mut bench = Bench::new();
    bench.run(&[SUMS, COMPARES]);
    let refusals = bench.send();
    bench.run(&[SUMS, COMPARES, NO_LAMP]);
    bench.hear(refusals);
    bench.settle();
    assert!(bench.devices.epoch > Some(Epoch(7)), "moving a claim takes a new epoch");
}

/// A claim that stayed open on a standby's connection would tell every host for ever that the site has a live holder.
#[test]
fn letting_go_closes_a_claim_that_was_never_replaced() {
    let mut bench = Bench::new();
    bench.run(&[SUMS, COMPARES]);
    bench.devices.release_all(Instant(0));
    bench.settle();
    assert_eq!(bench.held(), 0);
}

#[test]
fn letting_go_just_after_a_new_bid_closes_the_claims_of_the_old_one() {
    let mut bench = Bench::new();
    bench.devices.claim_all(bench.out.now, Epoch(11));
    bench.devices.release_all(Instant(0));
    bench.settle();
    assert_eq!(bench.held(), 0);
}
