//! Accepts connections and finishes their handshakes, on a thread of its own. A storm of rebooted controllers costs
//! seconds of signatures, and no reading may wait for that.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::Context;
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use poletop_trust::{Credentials, Identity};
use rustls::{ServerConfig, ServerConnection};
use socket2::{Domain, Socket, Type};

const BACKLOG: i32 = 4_096;
/// More callers wait in the backlog.
const MAX_HANDSHAKES: usize = 4_096;
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
const PATROL: Duration = Duration::from_millis(100);

/// A controller that has proved who it is.
pub struct Guest {
    pub stream: TcpStream,
    pub tls: ServerConnection,
    pub identity: Identity,
}

/// Its thread ends, and its ports close, soon after it is dropped.
pub struct Door {
    pub addresses: BTreeMap<String, SocketAddr>,
    pub guests: Receiver<Guest>,
    _open: Arc<()>,
}

impl Door {
    /// Lets in the controllers of these areas, and nobody else.
    pub fn open(credentials: &Credentials, listen: &BTreeMap<String, SocketAddr>) -> anyhow::Result<Door> {
        let areas: BTreeSet<String> = listen.keys().cloned().collect();
        let is_welcome = move |who: &Identity| {
            who.role.is_controller() && who.area.as_ref().is_some_and(|area| areas.contains(area))
        };
        let (sender, guests) = channel();
        let mut doorman = Doorman {
            poll: Poll::new()?,
            config: credentials.server_config(is_welcome).into(),
            listeners: Vec::new(),
            knocking: BTreeSet::new(),
            handshakes: BTreeMap::new(),
            next_token: listen.len(),
            guests: sender,
        };
        let mut addresses = BTreeMap::new();
        for (area, &address) in listen {
            let is_shared = addresses.values().any(|&bound| bound == address);
            let bound = if is_shared { Ok(address) } else { doorman.listen(address) };
            addresses.insert(area.clone(), bound.with_context(|| format!("cannot listen on {address}"))?);
        }
        let open = Arc::new(());
        let watched = Arc::downgrade(&open);
        std::thread::Builder::new().name("doorman".into()).spawn(move || doorman.run(&watched))?;
        Ok(Door { addresses, guests, _open: open })
    }
}

struct Doorman {
    poll: Poll,
    config: Arc<ServerConfig>,
    /// By token.
    listeners: Vec<TcpListener>,
    /// The listeners that may have callers waiting.
    knocking: BTreeSet<usize>,
    /// By token, and so by age.
    handshakes: BTreeMap<usize, Handshake>,
    next_token: usize,
    guests: Sender<Guest>,
}

struct Handshake {
    stream: TcpStream,
    tls: ServerConnection,
    since: Instant,
}

impl Doorman {
    fn listen(&mut self, address: SocketAddr) -> io::Result<SocketAddr> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        let mut listener = TcpListener::from_std(socket.into());
        self.poll.registry().register(&mut listener, Token(self.listeners.len()), Interest::READABLE)?;
        let bound = listener.local_addr();
        self.listeners.push(listener);
        bound
    }

    fn run(mut self, open: &Weak<()>) {
        let mut events = Events::with_capacity(256);
        while open.strong_count() > 0 {
            // A signal is all that can make this fail, and then there are no events.
            let _ = self.poll.poll(&mut events, Some(PATROL));
            for Token(token) in events.iter().map(|event| event.token()) {
                if token < self.listeners.len() {
                    self.knocking.insert(token);
                } else {
                    self.shake_hands(token);
                }
            }
            while self.handshakes.first_key_value().is_some_and(|(_, oldest)| oldest.since.elapsed() > HANDSHAKE_LIMIT)
            {
                self.handshakes.pop_first();
            }
            self.knocking =
                std::mem::take(&mut self.knocking).into_iter().filter(|&door| !self.accept_all(door)).collect();
        }
    }

    /// Whether none is left waiting. Out of room or of files, it tries again at the next patrol.
    fn accept_all(&mut self, listener: usize) -> bool {
        while self.handshakes.len() < MAX_HANDSHAKES {
            match self.listeners[listener].accept() {
                // One that cannot be set up is dropped, and calls again.
                Ok((stream, _)) => drop(self.greet(stream)),
                Err(error) => return error.kind() == ErrorKind::WouldBlock,
            }
        }
        false
    }

    fn greet(&mut self, mut stream: TcpStream) -> anyhow::Result<()> {
        stream.set_nodelay(true)?;
        let tls = ServerConnection::new(self.config.clone())?;
        self.poll.registry().register(&mut stream, Token(self.next_token), Interest::READABLE | Interest::WRITABLE)?;
        self.handshakes.insert(self.next_token, Handshake { stream, tls, since: Instant::now() });
        self.next_token += 1;
        Ok(())
    }

    fn shake_hands(&mut self, token: usize) {
        let Some(mut handshake) = self.handshakes.remove(&token) else { return };
        while handshake.tls.is_handshaking() {
            match handshake.tls.complete_io(&mut handshake.stream) {
                Err(error) if error.kind() != ErrorKind::WouldBlock => return,
                Err(_) if handshake.tls.is_handshaking() => {
                    self.handshakes.insert(token, handshake);
                    return;
                }
                _ => {}
            }
        }
        let Handshake { mut stream, tls, .. } = handshake;
        let identity = Identity::of_peer(tls.peer_certificates());
        if let (Some(identity), Ok(())) = (identity, self.poll.registry().deregister(&mut stream)) {
            // It fails only once the plant has stopped.
            let _ = self.guests.send(Guest { stream, tls, identity });
        }
    }
}
