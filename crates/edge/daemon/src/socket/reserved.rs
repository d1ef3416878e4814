//! Gives some peers a receive buffer each, which nobody else's packets can fill.
//!
//! Thousands of depots call a leader at once, and the kernel then drops its followers' packets along with theirs. But it prefers
//! a socket that is connected to the sender. So each of those peers gets one, on the same port.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use socket2::{Domain, SockRef, Type};

pub const RESERVED: Token = Token(2);
/// From each peer in one turn, so that none can shut the others out.
const MOST_AT_ONCE: usize = 128;

#[derive(Default)]
pub struct Reserved {
    /// A peer has none if the system refused it, and then shares the main buffer.
    sockets: BTreeMap<SocketAddr, Option<UdpSocket>>,
    pub is_readable: bool,
}

impl Reserved {
    pub fn keep_for(&mut self, peers: &[SocketAddr], main: &UdpSocket, registry: &Registry) {
        self.sockets.retain(|peer, _| peers.contains(peer));
        for &peer in peers {
            if !self.sockets.contains_key(&peer) {
                let socket = self.connect(main, peer, registry);
                let socket = socket.inspect_err(|error| tracing::info!(%peer, %error, "cannot reserve a buffer"));
                self.sockets.insert(peer, socket.ok());
            }
        }
    }

    /// Every socket on the port must agree to share it. They do so only for a moment, so that no other process can bind it.
    fn connect(&self, main: &UdpSocket, peer: SocketAddr, registry: &Registry) -> io::Result<UdpSocket> {
        let address = main.local_addr()?;
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_nonblocking(true)?;
        let share = |is_shared| {
            let others = self.sockets.values().flatten().chain([main]).map(SockRef::from);
            others.chain([SockRef::from(&socket)]).try_for_each(|it| it.set_reuse_address(is_shared))
        };
        let bound = share(true).and_then(|()| socket.bind(&address.into())).and_then(|()| socket.connect(&peer.into()));
        share(false).and(bound)?;
        let mut socket = UdpSocket::from_std(socket.into());
        registry.register(&mut socket, RESERVED, Interest::READABLE)?;
        Ok(socket)
    }

    pub fn receive(&mut self, buffer: &mut [u8], mut hear: impl FnMut(SocketAddr, &[u8])) {
        if !std::mem::take(&mut self.is_readable) {
            return;
        }
        'peers: for socket in self.sockets.values().flatten() {
            for _ in 0..MOST_AT_ONCE {
                match socket.recv_from(buffer) {
                    Ok((length, from)) => hear(from, &buffer[..length]),
                    Err(error) if error.kind() == ErrorKind::WouldBlock => continue 'peers,
                    // A connected socket is told once of each packet that found the peer down.
                    Err(_) => {}
                }
            }
            self.is_readable = true;
        }
    }
}
