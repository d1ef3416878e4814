//! A real node on loopback, and callers for it on sockets of their own.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use poletop_edge::config::Peer;
use poletop_edge::noise::Noise;
use poletop_edge::transport::Transport;
use poletop_edge::{Config, Node, PROTOCOL, Stopper, Totals, gateway};
use poletop_plan::{Contact, KeyGeneration, Label, NodeId, Revision, SignedRevocation, Slice};
use poletop_protocol::Message;
use poletop_protocol::link::{self, Event, Links};
use poletop_protocol::message::SliceTalk;
use poletop_trust::{Access, Authority, Credentials, Identity, Purpose, Role};
use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{ClientConfig, DatagramEvent, Endpoint};

const NAME: &str = "node";
/// Only a failing test ever waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

pub fn node_id() -> NodeId {
    NodeId::of(NAME)
}

/// Of the node's own site.
pub fn empty_slice(revision: u64) -> Slice {
    let site = node_id().home_site();
    Slice {
        merges_claims: false,
        dropped: <_>::default(),
        label: Label { site, revision: Revision(revision), hosts: vec![node_id()], depots: Vec::new() },
        parts: Vec::new(),
        neighbours: Default::default(),
        drops: Default::default(),
        keeps: vec![site],
        keepers: Vec::new(),
        revocations: Vec::new(),
        contacts: Vec::new(),
    }
}

fn socket() -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(10))).unwrap();
    socket
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

pub struct Rig {
    pub authority: Authority,
    pub config: Config,
    running: Option<(Stopper, JoinHandle<anyhow::Result<()>>)>,
    /// Where the node's keeper would be. Nothing answers there.
    _void: UdpSocket,
    pub folder: tempfile::TempDir,
}

impl Rig {
    pub fn new() -> Rig {
        let (folder, authority, void) = (tempfile::tempdir().unwrap(), Authority::generate().unwrap(), socket());
        let nowhere = || void.local_addr().unwrap().into();
        let config = Config {
            credentials: folder.path().join("credentials.pem"),
            data: folder.path().join("data"),
            listen: poletop_ports::unused(),
            api: None,
            memory_mb: None,
            compile_deadline_s: None,
            compile_memory_mb: None,
            metrics: None,
            counters: Some(folder.path().join("counters.json")),
            traces: None,
            keepers: vec![Peer { name: "absent".into(), address: nowhere() }],
            contacts: Vec::new(),
        };
        let rig = Rig { authority, config, running: None, _void: void, folder };
        rig.issue(NAME, Role::Pole).save(&rig.config.credentials).unwrap();
        rig
    }

    pub fn started() -> Rig {
        let mut rig = Rig::new();
        rig.start();
        rig
    }

    pub fn start(&mut self) {
        let node = Node::start(&self.config, None).unwrap();
        self.running = Some((node.stopper(), std::thread::spawn(|| node.run())));
    }

    pub fn stop(&mut self) {
        if let Some((stopper, thread)) = self.running.take() {
            stopper.stop();
            thread.join().unwrap().unwrap();
        }
    }

    pub fn revocation(&self, name: &str, access: Access) -> SignedRevocation {
        self.revocation_below(name, None, access)
    }

    pub fn revocation_below(&self, name: &str, below: Option<KeyGeneration>, access: Access) -> SignedRevocation {
        let operator = self.authority.issue(&Identity::operator("ann", access)).unwrap();
        let unsigned = SignedRevocation { name: name.into(), request: "1".into(), signature: Vec::new(), below };
        SignedRevocation { signature: operator.sign(Purpose::Change, unsigned.statement().as_bytes()), ..unsigned }
    }

    pub fn issue(&self, name: &str, role: Role) -> Credentials {
        self.authority.issue(&Identity::controller(name, role, "north")).unwrap()
    }

    pub fn totals(&self) -> Totals {
        Totals::read(self.config.counters.as_ref().unwrap()).unwrap_or_default()
    }

    /// Starts a gateway that calls this node, and can be reached at its `listen`.
    pub fn start_gateway(&self) -> RunningGateway {
        let config = gateway::Config {
            credentials: self.folder.path().join("gateway.pem"),
            data: "gateway-data".into(),
            listen: Some(poletop_ports::unused()),
            metrics: Some(poletop_ports::unused()),
            counters: Some(self.folder.path().join("gateway-counters.json")),
            contacts: vec![Peer { name: NAME.into(), address: self.config.listen.into() }],
            ..gateway::Config::default()
        };
        self.authority.issue(&Identity::gateway("bus/b1")).unwrap().save(&config.credentials).unwrap();
        let file = self.folder.path().join("gateway.toml");
        config.save(&file).unwrap();
        let daemon = gateway::Daemon::start(&file).unwrap();
        RunningGateway { config, file, running: Some((daemon.stopper(), std::thread::spawn(|| daemon.run()))) }
    }

    /// Dials with a bare QUIC client, which can present anything. Returns how the node ended the connection.
    pub fn intrude(&self, mut tls: rustls::ClientConfig) -> quinn_proto::ConnectionError {
        tls.alpn_protocols = vec![PROTOCOL.to_vec()];
        let config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
        let (socket, mut endpoint) = (socket(), Endpoint::new(Arc::default(), None, false, None));
        let (_, mut quic) = endpoint.connect(Instant::now(), config, self.config.listen, "poletop").unwrap();
        let (mut out, mut buffer) = (Vec::new(), [0; 1_500]);
        loop {
            let now = Instant::now();
            quic.handle_timeout(now);
            while quic.poll_transmit(now, 1, &mut out).is_some() {
                socket.send_to(&std::mem::take(&mut out), self.config.listen).unwrap();
            }
            if let Ok((length, from)) = socket.recv_from(&mut buffer)
                && let Some(DatagramEvent::ConnectionEvent(_, event)) =
                    endpoint.handle(now, from, None, None, buffer[..length].into(), &mut Vec::new())
            {
                quic.handle_event(event);
            }
            match quic.poll() {
                Some(quinn_proto::Event::ConnectionLost { reason }) => return reason,
                Some(quinn_proto::Event::Connected) => {
                    // There is no stream to be had if the refusal has come already.
                    if let Some(stream) = quic.streams().open(quinn_proto::Dir::Uni) {
                        quic.send_stream(stream).write(b"\0nonsense").unwrap();
                        quic.send_stream(stream).finish().unwrap();
                    }
                }
                _ => {}
            }
        }
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.stop();
    }
}

pub fn metrics(address: Option<SocketAddr>) -> String {
    let (mut stream, mut page) = (TcpStream::connect(address.unwrap()).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n").unwrap();
    stream.read_to_string(&mut page).unwrap();
    page
}

pub struct RunningGateway {
    pub config: gateway::Config,
    pub file: std::path::PathBuf,
    running: Option<(Stopper, JoinHandle<anyhow::Result<()>>)>,
}

impl RunningGateway {
    pub fn totals(&self) -> gateway::Totals {
        gateway::Totals::read(self.config.counters.as_ref().unwrap()).unwrap_or_default()
    }
}

impl Drop for RunningGateway {
    fn drop(&mut self) {
        let (stopper, thread) = self.running.take().unwrap();
        stopper.stop();
        thread.join().unwrap().unwrap();
    }
}

/// Another node's sessions and QUIC, with no controller behind them. All that it sends goes to one address.
pub struct Caller {
    pub links: Links,
    pub transport: Transport,
    pub socket: UdpSocket,
    /// Every datagram of its sessions, oldest first.
    pub sent: Vec<Vec<u8>>,
    pub sessions_made: usize,
    /// Who seals the slices that it sends. At first, itself.
    pub sealer: Credentials,
    /// Whom it takes to be at that address.
    pub callee: NodeId,
    address: SocketAddr,
    started: Instant,
}

impl Caller {
    pub fn new(credentials: Credentials, address: SocketAddr) -> Caller {
        let (socket, started) = (socket(), Instant::now());
        let outlet = socket.try_clone().unwrap();
        let mut transport =
            Transport::new(started, credentials.clone(), move |to, bytes| _ = outlet.send_to(bytes, to).unwrap());
        transport.add_contact(&Contact { name: NAME.into(), address: address.to_string().into() });
        let (id, noise) = (NodeId::of(&credentials.identity().name), Box::new(Noise::new(&credentials)));
        let links = Links::new(poletop_protocol::Instant(0), id, rand::random(), noise);
        let (sealer, callee) = (credentials, node_id());
        Caller { links, transport, socket, sent: Vec::new(), sessions_made: 0, sealer, callee, address, started }
    }

    pub fn pump_until(&mut self, what: &str, mut holds: impl FnMut(&mut Caller) -> bool) {
        let mut buffer = [0; 1_500];
        eventually(what, || {
            self.transport.advance(Instant::now());
            while let Ok((length, from)) = self.socket.recv_from(&mut buffer) {
                if link::is_for_links(buffer[0]) {
                    self.set_time();
                    self.links.handle_datagram(from, &buffer[..length]);
                    self.flush();
                } else {
                    self.transport.handle_udp(Instant::now(), from, &buffer[..length]);
                }
            }
            let events = std::iter::from_fn(|| self.links.poll_event());
            self.sessions_made += events.filter(|event| matches!(event, Event::Connected { .. })).count();
            holds(self)
        });
    }

    fn set_time(&mut self) {
        let now = poletop_protocol::Instant(0) + self.started.elapsed();
        self.links.set_time(now, now);
    }

    fn flush(&mut self) {
        self.links.flush();
        while let Some(datagram) = self.links.poll_datagram() {
            self.socket.send_to(&datagram.bytes, self.address).unwrap();
            self.sent.push(datagram.bytes);
        }
    }

    pub fn send(&mut self, message: Message) {
        self.set_time();
        self.links.introduce(self.callee);
        self.links.send(self.callee, message);
        self.flush();
    }

    /// A controller counts each of these as malformed, which shows that it got that far.
    pub fn send_nonsense(&mut self) {
        self.send(Message::Slices(SliceTalk::Sent(vec![0xff; 3])));
    }

    /// The same, over QUIC.
    pub fn send_long_nonsense(&mut self) {
        self.transport.send_bulk(Instant::now(), node_id(), vec![0, 0xff, 0xff]);
    }

    /// Opens a session.
    pub fn connect(&mut self) {
        let before = self.sessions_made;
        self.pump_until("it has a session", |caller| {
            caller.send(Message::Ping);
            caller.sessions_made > before
        });
    }

    /// Sends the node an empty slice of its own site.
    pub fn send_slice(&mut self, revision: u64, revoked: &[SignedRevocation]) {
        let slice = Slice { revocations: revoked.to_vec(), ..empty_slice(revision) };
        let sealed = vec![poletop_controller::Parcel::from(slice.seal(|body| self.sealer.sign(Purpose::Seal, body)))];
        self.transport.send_bulk(Instant::now(), node_id(), postcard::to_extend(&sealed, vec![0]).unwrap());
    }
}
