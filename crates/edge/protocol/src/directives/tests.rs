//! A chain of nodes on links that lose half of their packets. Each owes its neighbours all that it has.

use std::net::{Ipv4Addr, SocketAddr};

use poletop_number::Number;
use poletop_plan::directive::Content;
use poletop_plan::overrides::{Allowed, Override, Piece, Reach};

use super::*;
use crate::link::{Event, Route, Unsecured};

/// With room for a certificate.
const LONG_SEAL: [u8; 400] = [7; 400];

struct AnySeal;

impl Signatures for AnySeal {
    fn sealed_by(&self, _: &[u8], seal: &[u8]) -> Option<NodeId> {
        [b"sound", &LONG_SEAL[..]].contains(&seal).then_some(NodeId(99))
    }

    fn is_an_administrators(&self, _: &str, _: &[u8]) -> bool {
        false
    }
}

struct Chain {
    nodes: Vec<(Links, Directives)>,
    now: Instant,
    dice: fastrand::Rng,
    datagrams: usize,
}

fn sealed(subject: u64, content: Content, seal: &[u8]) -> Held {
    let sealed = Directive { subject: Subject(subject), generation: 0, content }.seal(|_| seal.to_vec());
    Held { sealed, sealer: KeyId::first_of(NodeId(99)) }
}

fn stop(subject: u64, seal: &[u8]) -> Held {
    piece(subject, "stop", Allowed::NO_POWER, seal)
}

fn piece(subject: u64, name: &str, allowed: Allowed, seal: &[u8]) -> Held {
    let [name, owner, reason, output] = [name, "ann", "a test", "limit"].map(String::from);
    let of = Arc::new(Override { name, owner, reason, output, allowed, until_unix_s: None });
    sealed(subject, Content::Override(Arc::new(Piece { of, reach: Reach::Everywhere })), seal)
}

impl Chain {
    fn new(seed: u64) -> Chain {
        let mut chain =
            Chain { nodes: Vec::new(), now: Instant(0), dice: fastrand::Rng::with_seed(seed), datagrams: 0 };
        chain.nodes = (0..3).map(|place| chain.start(place)).collect();
        chain
    }

    fn start(&mut self, place: u64) -> (Links, Directives) {
        let security = Box::new(Unsecured { me: NodeId(place), is_gateway: false });
        let mut links = Links::new(self.now, NodeId(place), self.dice.u64(..), security);
        (0..3).for_each(|other| links.introduce(NodeId(other)));
        (links, Directives::new(4))
    }

    fn add(&mut self, place: usize, held: Held) {
        self.nodes[place].1.add(held, None, self.now);
    }

    /// With `pings`, a node soon notices that a neighbour has restarted.
    fn run(&mut self, pings: bool) {
        for step in 0..3_000 {
            self.now = self.now + Duration::from_millis(50);
            (0..3).for_each(|place| self.turn(place, pings && step % 10 == 0));
        }
    }

    fn turn(&mut self, place: usize, pings: bool) {
        let (now, (links, directives)) = (self.now, &mut self.nodes[place]);
        links.set_time(now, now);
        while let Some(event) = links.poll_event() {
            match event {
                Event::Connected { peer, .. } => directives.handle_connected(peer, now),
                Event::Message(sender, Message::Directives(talk)) => {
                    if let Some(sealed) = directives.hear(sender.id, talk, now, links)
                        && let Some(held) = Held::check(sender.id, sealed, (&AnySeal, &Revocations::default()), links)
                    {
                        directives.add(held, Some(sender.id), now);
                    }
                }
                Event::Message(..) => {}
            }
        }
        for other in (0..3).filter(|other: &u64| other.abs_diff(place as u64) == 1).map(NodeId) {
            for id in Vec::from_iter(directives.pieces().map(|(id, _)| id)) {
                directives.owe(other, id, TURN, now);
            }
            if pings {
                links.send(other, Message::Ping);
            }
        }
        directives.advance(now, links);
        links.flush();
        for datagram in Vec::from_iter(std::iter::from_fn(|| links.poll_datagram())) {
            self.datagrams += 1;
            let to = match datagram.to {
                Route::Contact(id) => id.0 as usize,
                Route::Origin(address) => address.port().into(),
            };
            if self.dice.bool() {
                self.nodes[to].0.set_time(now, now);
                self.nodes[to]
                    .0
                    .handle_datagram(SocketAddr::from((Ipv4Addr::LOCALHOST, place as u16)), &datagram.bytes);
            }
        }
    }

    fn pieces(&self) -> Vec<usize> {
        self.nodes.iter().map(|(_, directives)| directives.pieces().count()).collect()
    }
}

#[test]
fn every_piece_arrives_and_comes_back_after_a_restart_and_then_nothing_is_sent() {
    let mut chain = Chain::new(1);
    (0..100).for_each(|subject| chain.add(0, stop(subject, b"sound")));
    for restarted in [2, 1, 0] {
        chain.run(true);
        assert_eq!(chain.pieces(), [100; 3]);
        chain.nodes[restarted] = chain.start(restarted as u64);
    }
    chain.run(true);
    assert_eq!(chain.pieces(), [100; 3]);
    chain.datagrams = 0;
    chain.run(false);
    assert_eq!(chain.datagrams, 0);
}

#[test]
fn no_lower_bound_arrives_before_an_upper_one_that_it_must_yield_to() {
    let between = |least: f64, most: Option<f64>| Allowed {
        at_least: Some(Number::from_f64(least)),
        at_most: most.map(Number::from_f64),
    };
    for (seed, name) in (0..10).zip(["stop", "crew"].into_iter().cycle()) {
        let (mut chain, upper) = (Chain::new(seed), piece(1_000, name, between(0.0, Some(0.0)), b"sound"));
        let id = upper.sealed.directive.id();
        chain.add(0, upper);
        for subject in 0..100 {
            chain.add(0, piece(subject, "floor", between(5.0, (subject % 2 == 0).then_some(9.0)), b"sound"));
        }
        for step in 0..9_000 {
            chain.now = chain.now + Duration::from_millis(20);
            chain.turn(step % 3, step % 25 == 0);
            let directives = &chain.nodes[step % 3].1;
            assert!(directives.knows(id) || directives.pieces().next().is_none(), "seed {seed}: it was overtaken");
        }
        assert_eq!(chain.pieces(), [101; 3]);
    }
}

#[test]
fn a_lift_wins_over_a_piece_that_an_old_disk_brings_back() {
    let mut chain = Chain::new(2);
    chain.add(0, stop(7, b"sound"));
    chain.run(true);
    chain.add(0, sealed(7, Content::Lift, b"sound"));
    chain.run(true);
    assert_eq!(chain.pieces(), [0; 3]);
    (chain.nodes[1], chain.nodes[2]) = (chain.start(1), chain.start(2));
    chain.add(2, stop(7, b"sound"));
    chain.run(true);
    assert_eq!(chain.pieces(), [0; 3]);
}

#[test]
fn neither_a_piece_nor_a_lift_is_taken_without_a_seal() {
    let mut chain = Chain::new(3);
    chain.add(0, stop(7, b"sound"));
    chain.add(1, stop(8, b"forged"));
    chain.run(true);
    chain.add(1, sealed(7, Content::Lift, b"forged"));
    chain.run(true);
    for (_, honest) in [&chain.nodes[0], &chain.nodes[2]] {
        assert_eq!(Vec::from_iter(honest.pieces().map(|(id, _)| id.subject)), [Subject(7)]);
    }
}

#[test]
fn a_stop_is_offered_and_given_before_thousands_that_were_owed_first() {
    let (id, now) = (|subject| *Subject(subject).pieces().start(), Instant(0));
    let (mut peer, stop) = (Peer::default(), id(9_000));
    (0..5_000).for_each(|subject| peer.owe(id(subject), Duration::ZERO, now));
    peer.owe(stop, TURN, now);
    assert_eq!(peer.take_turn(now, Some(TURN), &[stop], |_| Allowed::NO_POWER).1, [stop]);
    peer.hear_stock(&[], &[stop], now);
    assert_eq!(peer.take_turn(now, Some(TURN), &[stop], |_| Allowed::NO_POWER).0[0], stop);
}

#[test]
fn stops_and_then_other_news_are_urgent_and_pieces_that_are_sealed_afresh_are_not() {
    let tag = |subject, generation| {
        let of = Override { name: "tag".into(), ..(*stop(0, b"").sealed.directive.piece().unwrap().of).clone() };
        let mut held =
            sealed(subject, Content::Override(Arc::new(Piece { of: of.into(), reach: Reach::Everywhere })), b"");
        held.sealed.directive.generation = generation;
        held
    };
    let mut chain = Chain::new(4);
    (0..100).for_each(|subject| chain.add(0, tag(subject, 0)));
    [tag(200, 1), sealed(201, Content::Lift, b""), stop(202, b"")].into_iter().for_each(|news| chain.add(0, news));
    (0..100).for_each(|subject| chain.add(0, tag(subject, 1)));
    let urgent = Vec::from_iter(chain.nodes[0].1.urgent.in_order().iter().map(|id| id.subject.0));
    assert!(urgent.starts_with(&[202]) && urgent.ends_with(&[200, 201]), "{urgent:?}");
}

#[test]
fn every_lift_arrives_however_many_come_together() {
    let mut chain = Chain::new(4);
    (0..100).for_each(|subject| chain.add(0, stop(subject, b"sound")));
    chain.run(true);
    (0..100).for_each(|subject| chain.add(0, sealed(subject, Content::Lift, b"sound")));
    chain.run(true);
    assert_eq!(chain.pieces(), [0; 3]);
}

#[test]
fn a_piece_that_comes_back_long_after_its_lift_is_ended_by_any_node_that_had_that() {
    let mut chain = Chain::new(5);
    (0..100).for_each(|subject| chain.add(2, sealed(subject, Content::Lift, &LONG_SEAL)));
    for subject in [1, 0, 1, 50] {
        chain.run(true);
        let disk = Vec::from_iter(chain.nodes[2].1.all().cloned());
        assert!(crate::message::encode(&disk).len() < 12_000);
        chain.nodes = (0..3).map(|place| chain.start(place)).collect();
        chain.nodes[2].1.restore(&disk, chain.now);
        chain.add(0, stop(subject, b"sound"));
        chain.run(true);
        assert_eq!(chain.pieces(), [0; 3]);
    }
}
