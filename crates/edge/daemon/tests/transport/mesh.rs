//! Real sessions and QUIC connections, joined by the scenarios' link model under a clock that the test moves.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use poletop_edge::noise::Noise;
use poletop_edge::transport::{Message, Transport};
use poletop_plan::{Contact, NodeId};
use poletop_protocol::link::{self, Links, Route};
use poletop_scenario::{Conditions, Lost, Member, Network, NetworkChange, Roster};
use poletop_trust::{Authority, Credentials, Identity, Role};

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn standard() -> Conditions {
    Conditions { delay_ms: 20.0, jitter_ms: 10.0, loss: 0.01, ..Conditions::default() }
}

pub fn harsh() -> Conditions {
    Conditions { delay_ms: 100.0, jitter_ms: 100.0, loss: 0.05, burst: 3.0, pole_kbit_s: Some(256.0), ..standard() }
}

pub fn lossless(conditions: Conditions) -> Conditions {
    Conditions { loss: 0.0, ..conditions }
}

pub fn id(end: usize) -> NodeId {
    NodeId::of(&end.to_string())
}

pub fn address(end: usize) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, 1], end as u16 + 1))
}

struct Packet {
    from: usize,
    to: usize,
    bytes: Vec<u8>,
    /// It has yet to pass the receiver's cap.
    travelling: bool,
}

#[derive(Debug)]
pub enum Event {
    /// A session with a new start of a peer.
    Connected,
    Packet {
        from: NodeId,
        bytes: Vec<u8>,
    },
    Bulk(Message),
}

pub struct Mesh {
    pub time: Duration,
    pub network: Network,
    pub ends: Vec<Transport>,
    pub links: Vec<Links>,
    /// When, by whom, and what.
    pub heard: Vec<(Duration, usize, Event)>,
    origin: Instant,
    credentials: Vec<Credentials>,
    sent: (Sender<Packet>, Receiver<Packet>),
    in_flight: BTreeMap<(Duration, u64), Packet>,
    numbered: u64,
}

impl Mesh {
    pub fn new(roles: &[Role], conditions: Conditions) -> Mesh {
        Mesh::seeded(roles, conditions, 1)
    }

    pub fn seeded(roles: &[Role], conditions: Conditions, seed: u64) -> Mesh {
        let authority = Authority::generate().unwrap();
        let ends = || roles.iter().enumerate().map(|(end, &role)| (end.to_string(), role));
        let members = ends().map(|(name, role)| Member { name, area: "a".into(), is_pole: role == Role::Pole });
        let mut mesh = Mesh {
            time: Duration::ZERO,
            network: Network::new(&Roster(members.collect()), conditions, seed),
            ends: Vec::new(),
            links: Vec::new(),
            heard: Vec::new(),
            origin: Instant::now(),
            credentials: ends()
                .map(|(name, role)| authority.issue(&Identity::controller(&name, role, "a")).unwrap())
                .collect(),
            sent: channel(),
            in_flight: BTreeMap::new(),
            numbered: 0,
        };
        (mesh.ends, mesh.links) = (0..roles.len()).map(|end| mesh.boot(end)).unzip();
        mesh
    }

    /// A new start of one end, which knows where all the others are.
    pub fn boot(&self, from: usize) -> (Transport, Links) {
        let (boot, noise) = ((self.time.as_micros() as u64) << 16 | from as u64, Noise::new(&self.credentials[from]));
        let mut links = Links::new(self.clock(), id(from), boot, Box::new(noise));
        let sender = self.sent.0.clone();
        let mut transport = Transport::new(self.now(), self.credentials[from].clone(), move |to, bytes| {
            let to = usize::from(to.port()) - 1;
            sender.send(Packet { from, to, bytes: bytes.to_vec(), travelling: true }).unwrap();
        });
        for end in 0..self.credentials.len() {
            transport.add_contact(&Contact { name: end.to_string().into(), address: address(end).to_string().into() });
            links.introduce(id(end));
        }
        (transport, links)
    }

    fn clock(&self) -> poletop_protocol::Instant {
        poletop_protocol::Instant(0) + self.time
    }

    /// One end's sessions, told the time.
    fn links(&mut self, end: usize) -> &mut Links {
        let now = self.clock();
        self.links[end].set_time(now, now);
        &mut self.links[end]
    }

    /// Sends what the end's sessions have for the network, and gives the length of each packet.
    fn flush(&mut self, from: usize) -> Vec<usize> {
        self.links[from].flush();
        let datagrams: Vec<_> = std::iter::from_fn(|| self.links[from].poll_datagram()).collect();
        for datagram in &datagrams {
            let to = match datagram.to {
                Route::Origin(address) => usize::from(address.port()) - 1,
                Route::Contact(peer) => (0..).find(|&end| id(end) == peer).unwrap(),
            };
            self.sent.0.send(Packet { from, to, bytes: datagram.bytes.clone(), travelling: true }).unwrap();
        }
        datagrams.iter().map(|datagram| datagram.bytes.len()).collect()
    }

    pub fn packet(&mut self, from: usize, to: usize, bytes: Vec<u8>) -> Vec<usize> {
        self.links(from).upkeep();
        self.links(from).send(id(to), poletop_protocol::Message::Question(bytes));
        self.flush(from)
    }

    pub fn now(&self) -> Instant {
        self.origin + self.time
    }

    /// A message that says when it was sent. It is 60 bytes long, with its kind and its length.
    pub fn frame(&mut self, from: usize, to: usize) {
        let mut bytes = (self.time.as_millis() as u64).to_le_bytes().to_vec();
        bytes.resize(58, 0);
        self.packet(from, to, bytes);
    }

    pub fn bulk(&mut self, from: usize, to: usize, bytes: Vec<u8>) {
        let now = self.now();
        if let Some(heard) = self.links[from].heard(id(to)) {
            let silence = self.clock() - heard;
            self.ends[from].note_silence(now, id(to), silence);
        }
        self.ends[from].send_bulk(now, id(to), bytes);
    }

    /// End 0 and each of the others send each other a frame every `period`, half a period apart.
    pub fn exchange(&mut self, period: Duration, span: Duration) {
        for _ in 0..span.as_millis() / period.as_millis() {
            (1..self.ends.len()).for_each(|end| self.frame(end, 0));
            self.wait(period / 2);
            (1..self.ends.len()).for_each(|end| self.frame(0, end));
            self.wait(period / 2);
        }
    }

    pub fn cut(&mut self, end: usize, one_way: bool) {
        let lost = if one_way { Lost::Sent } else { Lost::All };
        self.network.change(&NetworkChange::Partition { event: 0, controllers: vec![end], lost });
    }

    pub fn heal(&mut self) {
        self.network.change(&NetworkChange::Undo { event: 0 });
    }

    /// When each frame that has gone this way was sent, and how long it took.
    pub fn frames(&self, from: usize, to: usize) -> Vec<(Duration, Duration)> {
        let times = |(at, end, event): &(Duration, usize, Event)| match event {
            Event::Packet { from: sender, bytes } if (*sender, *end) == (id(from), to) => {
                let sent = ms(u64::from_le_bytes(*bytes.first_chunk().unwrap()));
                Some((sent, *at - sent))
            }
            _ => None,
        };
        self.heard.iter().filter_map(times).collect()
    }

    /// With when each arrived.
    pub fn messages(&self) -> Vec<(Duration, &[u8])> {
        let bulk = self.heard.iter().filter_map(|(at, _, event)| match event {
            Event::Bulk(Message { bytes, .. }) => Some((*at, &bytes[..])),
            _ => None,
        });
        bulk.collect()
    }

    pub fn wait(&mut self, span: Duration) {
        let end = self.time + span;
        loop {
            let now = self.now();
            let alarm = self.ends.iter_mut().filter_map(|end| end.advance(now)).min();
            self.launch();
            let arrival = self.in_flight.first_key_value().map(|(&(at, _), _)| at);
            let alarm = alarm.map(|alarm| alarm - self.origin);
            let Some(next) = alarm.into_iter().chain(arrival).min().filter(|&next| next <= end) else { break };
            self.time = self.time.max(next);
            if arrival == Some(next) {
                self.land();
            }
        }
        self.time = end;
    }

    fn launch(&mut self) {
        while let Ok(Packet { from, to, bytes, .. }) = self.sent.1.try_recv() {
            assert!(bytes.len() + 48 <= 1_280, "{} bytes would not fit an IPv6 packet", bytes.len());
            if to < self.ends.len() {
                for at in self.network.send(self.time, from, to, bytes.len()) {
                    self.schedule(at, Packet { from, to, bytes: bytes.clone(), travelling: true });
                }
            }
        }
    }

    fn land(&mut self) {
        let (now, (_, packet)) = (self.now(), self.in_flight.pop_first().unwrap());
        if !packet.travelling && link::is_for_links(packet.bytes[0]) {
            self.links(packet.to).handle_datagram(address(packet.from), &packet.bytes);
            while let Some(event) = self.links[packet.to].poll_event() {
                let event = match event {
                    link::Event::Connected { .. } => Event::Connected,
                    link::Event::Message(sender, poletop_protocol::Message::Question(bytes)) => {
                        Event::Packet { from: sender.id, bytes }
                    }
                    other => panic!("nobody sent {other:?}"),
                };
                self.heard.push((self.time, packet.to, event));
            }
            self.flush(packet.to);
        } else if !packet.travelling {
            let end = &mut self.ends[packet.to];
            end.handle_udp(now, address(packet.from), &packet.bytes);
            self.heard
                .extend(std::iter::from_fn(|| end.poll_message()).map(|it| (self.time, packet.to, Event::Bulk(it))));
        } else if let Some(at) = self.network.arrive(self.time, packet.to, packet.bytes.len()) {
            self.schedule(at, Packet { travelling: false, ..packet });
        }
    }

    fn schedule(&mut self, at: Duration, packet: Packet) {
        self.numbered += 1;
        self.in_flight.insert((at, self.numbered), packet);
    }
}
