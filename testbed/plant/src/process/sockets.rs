//! The gateways' UDP sockets: one for each, as in the field, so that a controller sees every gateway as a separate peer.

use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result};
use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token};
use rustc_hash::FxHashMap;

/// Longer than any datagram that a controller sends.
const BUFFER_BYTES: usize = 2_048;
/// A socket gives up this many datagrams in one turn, so that a flood at one gateway delays no other.
const MOST_IN_A_TURN: usize = 32;

pub struct Sockets {
    poll: Poll,
    events: Events,
    /// By gateway.
    sockets: Vec<UdpSocket>,
    /// By row of `controller.csv`.
    controllers: FxHashMap<usize, SocketAddr>,
    rows: FxHashMap<SocketAddr, usize>,
    /// The gateways that may have something to read.
    unread: Vec<usize>,
}

impl Sockets {
    /// Each gateway gets a free port on `host`. It needs no fixed one, since controllers only ever answer it.
    pub fn bind(host: IpAddr, gateways: usize, controllers: &[SocketAddr]) -> Result<Sockets> {
        let limit = rlimit::increase_nofile_limit(u64::MAX)?;
        let poll = Poll::new()?;
        let bind = |gateway| -> std::io::Result<UdpSocket> {
            let mut socket = UdpSocket::bind(SocketAddr::new(host, 0))?;
            poll.registry().register(&mut socket, Token(gateway), Interest::READABLE)?;
            Ok(socket)
        };
        let sockets = (0..gateways).map(bind).collect::<Result<_, _>>().with_context(|| {
            format!("cannot open a socket on {host} for each of {gateways} gateways, with {limit} open files allowed")
        })?;
        let rows = controllers.iter().copied().zip(0..).collect();
        let (events, controllers) = (Events::with_capacity(1_024), controllers.iter().copied().enumerate().collect());
        Ok(Sockets { poll, events, sockets, controllers, rows, unread: Vec::new() })
    }

    /// One whose name cannot be looked up stays out of reach.
    pub fn add_controller(&mut self, row: usize, address: &str) {
        if let Some(address) = address.to_socket_addrs().ok().and_then(|mut found| found.next()) {
            self.controllers.insert(row, address);
            self.rows.entry(address).or_insert(row);
        }
    }

    /// By gateway.
    pub fn addresses(&self) -> Result<Vec<SocketAddr>> {
        Ok(self.sockets.iter().map(UdpSocket::local_addr).collect::<Result<_, _>>()?)
    }

    /// Waits for datagrams, for `timeout` at most, and hands over each with its gateway and its controller's row. One
    /// from any other address is dropped.
    pub fn receive(&mut self, timeout: Duration, mut deliver: impl FnMut(usize, usize, &[u8])) -> Result<()> {
        match self.poll.poll(&mut self.events, Some(if self.unread.is_empty() { timeout } else { Duration::ZERO })) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
            _ => self.unread.extend(self.events.iter().map(|event| event.token().0)),
        }
        self.unread.sort_unstable();
        self.unread.dedup();
        let mut buffer = [0; BUFFER_BYTES];
        self.unread.retain(|&gateway| {
            for _ in 0..MOST_IN_A_TURN {
                match self.sockets[gateway].recv_from(&mut buffer) {
                    Ok((length, origin)) => {
                        self.rows.get(&origin).into_iter().for_each(|&row| deliver(gateway, row, &buffer[..length]));
                    }
                    Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                    Err(_) => {}
                }
            }
            true
        });
        Ok(())
    }

    /// A datagram that the kernel will not take is lost, as it might be anywhere.
    pub fn send(&self, gateway: usize, controller: usize, bytes: &[u8]) {
        if let Some(&address) = self.controllers.get(&controller) {
            let _ = self.sockets[gateway].send_to(bytes, address);
        }
    }
}
