use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use mio::{Events, Poll};
use poletop_device::{Decoder, DeviceTime, FromDevice, encode};
use poletop_trust::{Authority, Identity};
use rustls::{ServerConnection, StreamOwned};

use super::*;

type Stream = StreamOwned<ServerConnection, TcpStream>;

struct Rig {
    poll: Poll,
    links: Links,
    heard: Vec<(u64, LinkEvent)>,
}

/// Who answers, and what it does after the handshake.
type Server = (Identity, fn(Stream));

impl Rig {
    /// Link N goes to server N, and expects to find a gateway called `g` there.
    fn new(servers: Vec<Server>) -> Rig {
        let (authority, poll, count) = (Authority::generate().unwrap(), Poll::new().unwrap(), servers.len());
        let start = |(identity, serve): Server| {
            let (listener, credentials) =
                (TcpListener::bind("127.0.0.1:0").unwrap(), authority.issue(&identity).unwrap());
            let gateway = Gateway::native("g", listener.local_addr().unwrap().into());
            std::thread::spawn(move || {
                let tls = ServerConnection::new(credentials.server_config(|_| true).into()).unwrap();
                let mut stream = StreamOwned::new(tls, listener.accept().unwrap().0);
                stream.conn.complete_io(&mut stream.sock).map(|_| serve(stream))
            });
            gateway
        };
        let gateways: Vec<_> = servers.into_iter().map(start).collect();
        let pole = authority.issue(&Identity::controller("p", Role::Pole, "north")).unwrap();
        let mut links = Links::new(poll.registry().try_clone().unwrap(), &gateways, &pole).unwrap();
        (0..count).for_each(|number| links.open(Instant::now(), LinkId(number as u64), number as u32));
        Rig { poll, links, heard: Vec::new() }
    }

    fn has(&self, link: u64, event: &LinkEvent) -> bool {
        self.heard.iter().any(|heard| (heard.0, &heard.1) == (link, event))
    }

    fn wait_for(&mut self, link: u64, event: LinkEvent) {
        let (start, mut events) = (Instant::now(), Events::with_capacity(16));
        while !self.has(link, &event) {
            assert!(start.elapsed().as_secs() < 60, "no {event:?} on link {link}");
            let wait = Duration::from_millis(if self.links.has_work() { 0 } else { 10 });
            self.poll.poll(&mut events, Some(wait)).unwrap();
            events.iter().for_each(|event| self.links.handle_readiness(event));
            self.links.read(|link, event| self.heard.push((link.0, event)));
        }
    }
}

fn pong(token: u64) -> FromDevice {
    FromDevice::Pong { token, now: DeviceTime(0) }
}

fn answer_pings(mut stream: Stream) {
    let (mut decoder, mut buffer) = (Decoder::default(), [0; 4_096]);
    while let Ok(length @ 1..) = stream.read(&mut buffer) {
        decoder.push(&buffer[..length]);
        let mut answers = Vec::new();
        while let Some(ToDevice::Ping { token }) = decoder.pop().unwrap() {
            encode(&pong(token), &mut answers).unwrap();
        }
        stream.write_all(&answers).unwrap();
    }
}

fn never_read(_stream: Stream) {
    std::thread::sleep(Duration::from_secs(120));
}

#[test]
fn a_gateway_that_stops_reading_loses_its_link_and_delays_no_other() {
    let mut rig = Rig::new(vec![(Identity::gateway("g"), never_read), (Identity::gateway("g"), answer_pings)]);
    (0..2).for_each(|link| rig.wait_for(link, LinkEvent::Opened));
    let pings: Vec<_> = (0..50_000).map(|token| ToDevice::Ping { token }).collect();
    (0..200).for_each(|_| rig.links.send(LinkId(0), &pings));
    rig.links.send(LinkId(1), &pings);
    rig.wait_for(0, LinkEvent::Closed);
    rig.wait_for(1, LinkEvent::Message(pong(49_999)));

    let answers = rig.heard.into_iter().filter(|(link, _)| *link == 1).skip(1).map(|(_, event)| event);
    assert!(answers.eq((0..50_000).map(|token| LinkEvent::Message(pong(token)))));
}

#[test]
fn a_lazy_link_is_heard_when_it_is_looked_at_or_made_prompt() {
    let mut rig = Rig::new(vec![(Identity::gateway("g"), answer_pings), (Identity::gateway("g"), answer_pings)]);
    (0..2).for_each(|link| rig.wait_for(link, LinkEvent::Opened));
    let (start, answer) = (Instant::now(), |token| LinkEvent::Message(pong(token)));
    rig.links.attend(LinkId(0), false);
    for token in 0..20 {
        (0..2).for_each(|link| rig.links.send(LinkId(link), &[ToDevice::Ping { token }]));
        rig.wait_for(1, answer(token));
    }
    assert!(!rig.has(0, &answer(0)));

    while !rig.has(0, &answer(19)) {
        assert!(start.elapsed().as_secs() < 60, "the lazy link was never heard");
        rig.links.look_at_the_lazy(Instant::now(), start);
        rig.links.read(|link, event| rig.heard.push((link.0, event)));
    }

    rig.links.send(LinkId(0), &[ToDevice::Ping { token: 20 }]);
    rig.links.attend(LinkId(0), true);
    rig.wait_for(0, answer(20));
    assert_eq!(rig.links.failures, 0);
}

#[test]
fn only_the_named_gateway_is_believed() {
    let impostors = [Identity::gateway("other"), Identity::controller("g", Role::Substation, "north")];
    let mut rig = Rig::new(impostors.map(|impostor| -> Server { (impostor, answer_pings) }).into());
    for link in 0..2 {
        rig.wait_for(link, LinkEvent::Closed);
        assert!(!rig.has(link, &LinkEvent::Opened));
    }
}

#[test]
fn a_link_closes_when_the_gateway_does_or_talks_nonsense() {
    let last_word = |mut stream: Stream| {
        let mut bytes = Vec::new();
        encode(&pong(7), &mut bytes).unwrap();
        stream.write_all(&bytes).unwrap();
    };
    let nonsense = |mut stream: Stream| {
        stream.write_all(&[0xff; 8]).unwrap();
        never_read(stream);
    };
    let mut rig = Rig::new(vec![(Identity::gateway("g"), last_word), (Identity::gateway("g"), nonsense)]);
    (0..2).for_each(|link| rig.wait_for(link, LinkEvent::Closed));
    assert!(rig.has(0, &LinkEvent::Message(pong(7))));
    assert_eq!((rig.links.count(), rig.links.failures), (0, 2));
}

#[test]
fn a_link_that_does_not_open_is_given_up() {
    let mut rig = Rig::new(vec![(Identity::gateway("g"), answer_pings)]);
    rig.links.expire(Instant::now() + OPEN_TIME);
    rig.wait_for(0, LinkEvent::Closed);
}
