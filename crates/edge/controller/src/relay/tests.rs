//! One area after a blackout, and a keeper that answers whoever can reach it.

use std::net::{Ipv4Addr, SocketAddr};

use poletop_plan::{Contact, Label, Memory, Slice};
use poletop_protocol::link::{Event, Links, Route, Unsecured};

use super::*;
use crate::stock::tests::ByName;
use crate::tests::check_in;
use crate::{Config, Stored};

const POLES: usize = 8;
const KEEPER: usize = 2 * POLES + 1;

/// The first is the depot. Each pole has one gateway, which comes after them all.
fn name(node: usize) -> String {
    format!("node {node}")
}

fn id(node: usize) -> NodeId {
    NodeId::of(&name(node))
}

fn controller(me: usize) -> Controller {
    let slice = |site: usize| {
        let label =
            Label { site: id(site).home_site(), revision: Revision(1), hosts: vec![id(site)], depots: vec![id(0)] };
        let contacts = [name(0), name(KEEPER)].map(|name| Contact { name: name.into(), address: "".into() }).into();
        let (keeps, keepers) = ((0..=POLES).map(|it| id(it).home_site()).collect(), vec![id(KEEPER)]);
        let (parts, neighbours, revocations) = (Vec::new(), BTreeMap::new(), Vec::new());
        Slice { label, parts, neighbours, keeps, keepers, revocations, contacts }.seal(|_| "keeper".into())
    };
    let config = Config {
        id: id(me),
        boot: 1,
        contacts: Vec::new(),
        keepers: Vec::new(),
        trace: false,
        check_seal: Box::new(ByName),
        security: Box::new(Unsecured { me: id(me), is_gateway: false }),
        memory: Memory::UNLIMITED,
    };
    let slices = (0..=POLES).filter(|&site| me == 0 || site == me).map(slice).collect();
    Controller::new(Instant(0), config, Stored { slices, ..Stored::default() })
}

/// The poles that call the keeper within so many seconds. The gateways ask them to from the third second on.
fn callers(seconds: u64, is_cut: impl Fn(u64, [usize; 2]) -> bool) -> BTreeSet<usize> {
    let mut controllers = Vec::from_iter((0..=POLES).map(controller));
    let links = |me| Links::new(Instant(0), id(me), 1, Box::new(Unsecured { me: id(me), is_gateway: true }));
    let (mut gateways, mut callers) = (Vec::from_iter((POLES + 1..=2 * POLES).map(links)), BTreeSet::new());
    let mut keeper = Links::new(Instant(0), id(KEEPER), 1, Box::new(Unsecured { me: id(KEEPER), is_gateway: false }));
    for ms in (0..1_000 * seconds).step_by(10) {
        let (now, mut sent) = (Instant(0) + Duration::from_millis(ms), Vec::new());
        for (gateway, pole) in gateways.iter_mut().zip(1..) {
            gateway.set_time(now, now);
            for host in [id(0), id(pole)].into_iter().filter(|_| ms % 500 == 0) {
                let request = PermitRequest {
                    nonce: 1,
                    terms: None,
                    let_go: None,
                    sent: None,
                    rows_taken: None,
                    inventory: None,
                    search: None,
                };
                gateway.introduce(host);
                gateway.send(
                    host,
                    Message::CheckIn(CheckIn { request: Some(request), lacks_a_depot: ms >= 3_000, ..check_in(1) }),
                );
            }
            gateway.flush();
            sent.extend(std::iter::from_fn(|| gateway.poll_datagram()).map(|it| (POLES + pole, it)));
        }
        keeper.set_time(now, now);
        while let Some(event) = keeper.poll_event() {
            if let Event::Message(sender, Message::PermitRequests(_)) = event {
                keeper.send(sender.id, Message::Permits(SealedPermits::new(Vec::new(), |_| Vec::new())));
            }
        }
        keeper.flush();
        sent.extend(std::iter::from_fn(|| keeper.poll_datagram()).map(|it| (KEEPER, it)));
        for (from, controller) in controllers.iter_mut().enumerate() {
            controller.advance(now);
            while let Some(action) = controller.poll_action() {
                if let Action::Datagram(datagram) = action {
                    sent.push((from, datagram));
                }
            }
        }
        for (from, datagram) in sent {
            let to = match datagram.to {
                Route::Contact(peer) => (0..=KEEPER).find(|&node| id(node) == peer).unwrap(),
                Route::Origin(origin) => origin.port().into(),
            };
            let origin = SocketAddr::from((Ipv4Addr::LOCALHOST, from as u16));
            callers.extend((to == KEEPER && from > 0).then_some(from));
            match to {
                _ if is_cut(ms, [from.min(to), from.max(to)]) => {}
                KEEPER => keeper.handle_datagram(origin, &datagram.bytes),
                ..=POLES => controllers[to].handle_datagram(now, origin, &datagram.bytes),
                _ => gateways[to - POLES - 1].handle_datagram(origin, &datagram.bytes),
            }
        }
    }
    callers
}

#[test]
fn while_no_keeper_answers_poles_call_one_at_a_time_and_each_has_a_turn() {
    assert_eq!([9, 60].map(|seconds| callers(seconds, |_, ends| ends[1] == KEEPER).len()), [1, POLES]);
}

#[test]
fn poles_keep_to_their_turns_though_their_depot_hears_each_gateway_only_every_three_seconds() {
    let is_cut = |ms, [one, other]: [usize; 2]| other == KEEPER || one == 0 && other > POLES && ms % 3_000 > 600;
    assert_eq!(callers(9, is_cut).len(), 1);
}

#[test]
fn every_pole_soon_has_its_turn_if_only_the_depot_cannot_reach_the_leader() {
    assert_eq!(callers(12, |_, ends| ends == [0, KEEPER]).len(), POLES);
}

#[test]
fn a_pole_calls_at_once_for_a_gateway_that_its_depot_does_not_hear() {
    assert!(callers(4, |_, ends| ends[1] == KEEPER || ends == [0, POLES + 5]).contains(&5));
}

#[test]
fn every_pole_soon_calls_if_its_depot_has_just_died() {
    assert_eq!(callers(6, |ms, ends| ends[1] == KEEPER || ms >= 3_000 && ends[0] == 0).len(), POLES);
}
