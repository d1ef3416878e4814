//! A chain of nodes on links that lose half of their packets. Each owes its neighbours all that it has.

use std::net::{Ipv4Addr, SocketAddr};

use poletop_plan::Revision;
use poletop_plan::manifest::Manifest;
use poletop_plan::overrides::{Allowed, Override, Piece, Reach};

use super::*;
use crate::link::{Event, Route, Unsecured};

struct AnySeal;

impl Signatures for AnySeal {
    fn sealed_by(&self, _: &[u8], seal: &[u8]) -> Option<NodeId> {
        (seal == b"sound").then_some(NodeId(99))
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

fn stop(subject: u64, seal: &[u8]) -> Held {
    piece(subject, "stop", 0, seal)
}

fn piece(subject: u64, name: &str, generation: u64, seal: &[u8]) -> Held {
    let [name, owner, reason, output] = [name, "ann", "a test", "limit"].map(String::from);
    let of = Arc::new(Override { name, owner, reason, output, allowed: Allowed::NO_POWER, until_unix_s: None });
    let piece = Arc::new(Piece { of, reach: Reach::Everywhere });
    let sealed = Directive { subject: Subject(subject), generation, saved: None, piece }.seal(|_| seal.to_vec());
    Held { sealed, sealer: KeyId::first_of(NodeId(99)) }
}

fn manifest(site: u64, revision: Revision, seal: &[u8]) -> SealedManifest {
    Manifest::bare(NodeId(site).home_site(), revision, &[]).seal(|_| seal.to_vec())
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
        (links, Directives::default())
    }

    fn add(&mut self, place: usize, held: Held) {
        self.nodes[place].1.add(held, None);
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
                    let given = directives.hear(sender.id, talk, now, links);
                    match given
                        .and_then(|it| directives.check(it, sender.id, (&AnySeal, &Revocations::default()), links))
                    {
                        Some(Checked::Piece(held)) => directives.add(held, Some(sender.id)),
                        Some(Checked::Manifest(it)) => directives.add_manifest(it.sealed, Some(sender.id)),
                        None => {}
                    }
                }
                Event::Message(..) => {}
            }
        }
        for other in (0..3).filter(|other: &u64| other.abs_diff(place as u64) == 1).map(NodeId) {
            for id in Vec::from_iter(directives.pieces().map(|(id, _)| id).chain(directives.manifest_ids())) {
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
fn neither_a_piece_nor_a_manifest_is_taken_without_a_seal() {
    let mut chain = Chain::new(3);
    chain.add(0, stop(7, b"sound"));
    chain.add(1, stop(8, b"forged"));
    chain.run(true);
    chain.nodes[1].1.add_manifest(manifest(1, Revision(1), b"forged"), None);
    chain.nodes[1].1.add_manifest(manifest(2, Revision::first_of(1), b"sound"), None);
    chain.run(true);
    for (_, honest) in [&chain.nodes[0], &chain.nodes[2]] {
        assert_eq!(Vec::from_iter(honest.pieces().map(|(id, _)| id.subject)), [Subject(7)]);
        assert_eq!(honest.manifest_ids().count(), 0);
    }
}

#[test]
fn a_stop_is_offered_and_given_before_thousands_that_were_owed_first() {
    let (id, now) = (|subject| *Subject(subject).pieces().start(), Instant(0));
    let (mut peer, stop) = (Peer::default(), id(9_000));
    (0..5_000).for_each(|subject| peer.owe(id(subject), Duration::ZERO, now));
    peer.owe(stop, TURN, now);
    assert_eq!(peer.take_turn(now, Some(TURN), &[stop]).1, [stop]);
    peer.hear_stock(&[], &[stop], now);
    assert_eq!(peer.take_turn(now, Some(TURN), &[stop]).0[0], stop);
}

#[test]
fn stops_and_then_other_news_are_urgent_and_pieces_that_are_sealed_afresh_are_not() {
    let tag = |subject, generation| piece(subject, "tag", generation, b"");
    let mut chain = Chain::new(4);
    (0..100).for_each(|subject| chain.add(0, tag(subject, 0)));
    [tag(200, 1), tag(201, 1), stop(202, b"")].into_iter().for_each(|news| chain.add(0, news));
    (0..100).for_each(|subject| chain.add(0, tag(subject, 1)));
    let urgent = Vec::from_iter(chain.nodes[0].1.urgent.in_order().iter().map(|id| id.subject.0));
    assert!(urgent.starts_with(&[202]) && urgent.ends_with(&[200, 201]), "{urgent:?}");
}

#[test]
fn every_manifest_arrives_however_many_come_together() {
    let mut chain = Chain::new(4);
    (0..100).for_each(|site| chain.nodes[0].1.add_manifest(manifest(site, Revision(1), b"sound"), None));
    chain.run(true);
    assert!(chain.nodes.iter().all(|(_, directives)| directives.manifest_ids().count() == 100));
}

#[test]
fn a_piece_is_given_again_to_a_peer_that_asks_for_it_by_name_though_it_has_been_sealed_afresh() {
    let (mut chain, held) = (Chain::new(5), piece(7, "tag", 3, b"sound"));
    let (id, name) = (held.sealed.directive.id(), held.sealed.directive.name());
    chain.add(0, held);
    chain.run(true);
    chain.nodes[2].1.forget(&[id].into());
    chain.run(true);
    assert_eq!(chain.pieces(), [1, 1, 0]);
    let (links, directives) = &mut chain.nodes[1];
    directives.hear(NodeId(2), DirectiveTalk::Stock { has: Vec::new(), lacks: vec![name] }, chain.now, links);
    chain.run(true);
    assert_eq!(chain.pieces(), [1; 3]);
}

#[test]
fn a_repeat_waits_for_as_long_as_replies_are_late_but_that_of_a_stop_hardly_does() {
    let (id, late) = (*Subject(1).pieces().start(), Duration::from_secs(2));
    let repeats_in_five_seconds = |queueing, stops: &[DirectiveId]| {
        let (mut peer, mut times) = (Peer::default(), Vec::new());
        peer.owe(id, Duration::ZERO, Instant(0));
        while let now @ Instant(..5_000_000) = peer.due {
            peer.put_off(now, queueing, stops);
            if peer.due <= now {
                peer.take_turn(now, Some(Duration::ZERO), stops);
                times.push(now.0 / 1_000);
            }
        }
        times
    };
    assert_eq!(repeats_in_five_seconds(Duration::ZERO, &[]), [0, 100, 300, 700, 1_500, 2_300, 3_100, 3_900, 4_700]);
    assert_eq!(repeats_in_five_seconds(late, &[]), [0, 2_100, 4_300]);
    assert_eq!(repeats_in_five_seconds(late, &[id]), [0, 400, 1_050, 2_050, 3_600]);
}
