//! A real node on loopback, and callers for it on sockets of their own.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use poletop_edge::config::{Gateway, Link, Peer};
use poletop_edge::transport::{Event, PROTOCOL, Transport};
use poletop_edge::{Config, Node, Stopper, Totals};
use poletop_plan::{Contact, ControllerId, Label, Revision, Revocation, SignedRevocation, Slice};
use poletop_trust::{Access, Authority, Credentials, Identity, Purpose, Role};
use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{ClientConfig, DatagramEvent, Endpoint};

const NAME: &str = "node";
/// Only a failing test ever waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

pub fn node_id() -> ControllerId {
    ControllerId::of(NAME)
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
    /// Where the node's keeper and gateway would be. Nothing answers there.
    _void: UdpSocket,
    _folder: tempfile::TempDir,
}

impl Rig {
    pub fn new() -> Rig {
        let (folder, authority, void) = (tempfile::tempdir().unwrap(), Authority::generate().unwrap(), socket());
        let nowhere = || void.local_addr().unwrap().into();
        let config = Config {
            credentials: folder.path().join("credentials.pem"),
            data: folder.path().join("data"),
            listen: socket().local_addr().unwrap(),
            api: None,
            compile_deadline_s: None,
            compile_memory_mb: None,
            metrics: None,
            counters: Some(folder.path().join("counters.json")),
            traces: None,
            link: Link::PerSite,
            gateways: vec![Gateway::native("gateway", nowhere())],
            keepers: vec![Peer { name: "absent".into(), address: nowhere() }],
            sunspec: Vec::new(),
            contacts: Vec::new(),
        };
        let rig = Rig { authority, config, running: None, _void: void, _folder: folder };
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
        let operator = self.authority.issue(&Identity::operator("ann", access)).unwrap();
        let unsigned = SignedRevocation { name: name.into(), request: "1".into(), signature: Vec::new() };
        SignedRevocation { signature: operator.sign(Purpose::Change, unsigned.statement().as_bytes()), ..unsigned }
    }

    pub fn issue(&self, name: &str, role: Role) -> Credentials {
        self.authority.issue(&Identity::controller(name, role, "north")).unwrap()
    }

    pub fn totals(&self) -> Totals {
        Totals::read(self.config.counters.as_ref().unwrap()).unwrap_or_default()
    }

    pub fn start_with_metrics(&mut self) {
        self.config.metrics = Some(TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap());
        self.start();
    }

    pub fn metrics(&self) -> String {
        let (mut stream, mut page) = (TcpStream::connect(self.config.metrics.unwrap()).unwrap(), String::new());
        stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n").unwrap();
        stream.read_to_string(&mut page).unwrap();
        page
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
                Some(quinn_proto::Event::Connected) => drop(quic.datagrams().send(b"nonsense"[..].into(), true)),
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

/// Another controller's transport, with no controller behind it.
pub struct Caller {
    pub transport: Transport,
    pub socket: UdpSocket,
    pub last_sent: Arc<Mutex<Vec<u8>>>,
    pub connections_made: usize,
    /// Who seals the slices that it sends. At first, itself.
    pub sealer: Credentials,
}

impl Caller {
    pub fn new(credentials: Credentials, node: SocketAddr) -> Caller {
        let (socket, last_sent) = (socket(), Arc::new(Mutex::new(Vec::new())));
        let (outlet, tap) = (socket.try_clone().unwrap(), last_sent.clone());
        let mut transport = Transport::new(Instant::now(), credentials.clone(), move |to, bytes| {
            outlet.send_to(bytes, to).unwrap();
            *tap.lock().unwrap() = bytes.to_vec();
        });
        transport.add_contact(&Contact { name: NAME.into(), address: node.to_string().into() });
        Caller { transport, socket, last_sent, connections_made: 0, sealer: credentials }
    }

    pub fn pump_until(&mut self, what: &str, mut holds: impl FnMut(&mut Caller) -> bool) {
        let mut buffer = [0; 1_500];
        eventually(what, || {
            self.transport.advance(Instant::now());
            while let Ok((length, from)) = self.socket.recv_from(&mut buffer) {
                self.transport.handle_udp(Instant::now(), from, &buffer[..length]);
            }
            let events = std::iter::from_fn(|| self.transport.poll_event());
            self.connections_made += events.filter(|event| matches!(event, Event::Connected(_))).count();
            holds(self)
        });
    }

    /// The controller counts each of these as malformed, which shows that it got that far.
    pub fn send_nonsense(&mut self) {
        self.transport.send_packet(Instant::now(), node_id(), vec![0xff; 3]);
    }

    pub fn connect(&mut self) {
        let before = self.connections_made;
        self.pump_until("it has connected", |caller| {
            caller.connections_made > before || {
                caller.transport.send_bulk(Instant::now(), node_id(), vec![0, 0]);
                false
            }
        });
    }

    /// Sends the node an empty slice of its own site.
    pub fn send_slice(&mut self, revision: u64, revoked: &[SignedRevocation]) {
        let site = node_id().home_site();
        let slice = Slice {
            label: Label { site, revision: Revision(revision), hosts: vec![node_id()], depots: Vec::new() },
            parts: Vec::new(),
            neighbours: Default::default(),
            keeps: vec![site],
            keepers: Vec::new(),
            revoked: Revocation::unsealed(revoked.iter().map(|it| ControllerId::of(&it.name)).collect()),
            revocations: revoked.to_vec(),
            contacts: Vec::new(),
        };
        let sealed = vec![slice.seal(|body| self.sealer.sign(Purpose::Seal, body))];
        self.transport.send_bulk(Instant::now(), node_id(), postcard::to_extend(&sealed, vec![0]).unwrap());
    }
}
