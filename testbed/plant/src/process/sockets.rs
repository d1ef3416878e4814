//! The gateways' UDP sockets: one for each, as in the field, so that a controller sees every gateway as a separate peer.

use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;

use anyhow::{Context, Result};
use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token};
use rustc_hash::FxHashMap;

/// Longer than any datagram that a controller sends.
const BUFFER_BYTES: usize = 2_048;
/// A socket gives up this many datagrams in one turn, so that a flood at one gateway delays no other.
const MOST_IN_A_TURN: usize = 32;
/// Sending is half of a plant's work, since on loopback it also wakes the receiver. A feeder cannot be split between
/// shards, so a plant has a thread to send for each so many gateways.
const GATEWAYS_FOR_A_SENDER: usize = 400;
/// Fewer datagrams than this cost less to send than a sender does to wake.
const FEWEST_FOR_A_SENDER: usize = 16;
/// With this many batches waiting for a sender the plant waits too, so that the delay shows in its lag.
const MOST_WAITING_BATCHES: usize = 4;

/// Datagrams, each with the gateway that sends it and where it goes.
type Batch = Vec<(usize, SocketAddr, Vec<u8>)>;

pub struct Sockets {
    poll: Poll,
    events: Events,
    /// By gateway.
    sockets: Arc<Vec<UdpSocket>>,
    /// Each thread ends with its channel. With none, the plant's own thread sends.
    senders: Vec<SyncSender<Batch>>,
    /// By row of `controller.csv`.
    controllers: FxHashMap<usize, SocketAddr>,
    rows: FxHashMap<SocketAddr, usize>,
    /// The gateways that had more to read than one turn takes.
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
        let sockets: Arc<Vec<_>> = Arc::new(sockets);
        let start_sender = |_| {
            let (sockets, (sender, batches)) = (sockets.clone(), sync_channel(MOST_WAITING_BATCHES));
            std::thread::spawn(move || batches.iter().for_each(|batch| transmit(&sockets, batch)));
            sender
        };
        let senders = (0..gateways / GATEWAYS_FOR_A_SENDER).map(start_sender).collect();
        let rows = controllers.iter().copied().zip(0..).collect();
        let (events, controllers) =
            (Events::with_capacity(gateways + 1), controllers.iter().copied().enumerate().collect());
        Ok(Sockets { poll, events, sockets, senders, controllers, rows, unread: Vec::new() })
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

    /// Waits for datagrams, for `timeout` at most, and hands over those of every socket, each with its gateway and its
    /// controller's row. One from any other address is dropped.
    pub fn receive(&mut self, timeout: Duration, mut deliver: impl FnMut(usize, usize, &[u8])) -> Result<()> {
        let mut ready = std::mem::take(&mut self.unread);
        match self.poll.poll(&mut self.events, Some(if ready.is_empty() { timeout } else { Duration::ZERO })) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
            _ => ready.extend(self.events.iter().map(|event| event.token().0)),
        }
        ready.sort_unstable();
        ready.dedup();
        ready.retain(|&gateway| self.read(gateway, &mut deliver));
        self.unread = ready;
        Ok(())
    }

    /// Says whether the socket may have more.
    fn read(&self, gateway: usize, deliver: &mut impl FnMut(usize, usize, &[u8])) -> bool {
        let mut buffer = [0; BUFFER_BYTES];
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
    }

    /// Each datagram comes with its gateway and its controller's row.
    pub fn send(&self, datagrams: impl Iterator<Item = (usize, usize, Vec<u8>)>) {
        let mut batches = vec![Batch::new(); self.senders.len().max(1)];
        for (gateway, row, bytes) in datagrams {
            let batch = gateway % batches.len();
            batches[batch].extend(self.controllers.get(&row).map(|&address| (gateway, address, bytes)));
        }
        for (index, batch) in batches.into_iter().enumerate().filter(|(_, batch)| !batch.is_empty()) {
            match self.senders.get(index).filter(|_| batch.len() >= FEWEST_FOR_A_SENDER) {
                Some(sender) => sender.send(batch).expect("a sender outlives its channel"),
                None => transmit(&self.sockets, batch),
            }
        }
    }
}

/// A datagram that the kernel will not take is lost, as it might be anywhere.
fn transmit(sockets: &[UdpSocket], batch: Batch) {
    for (gateway, address, bytes) in batch {
        let _ = sockets[gateway].send_to(&bytes, address);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_plant_reads_every_gateway_in_each_turn_and_a_flood_in_several() {
        let controller = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = controller.local_addr().unwrap();
        let mut sockets = Sockets::bind(address.ip(), 3, &[address]).unwrap();
        for (gateway, count) in sockets.addresses().unwrap().into_iter().zip([MOST_IN_A_TURN + 1, 1, 1]) {
            (0..count).for_each(|_| _ = controller.send_to(&[0], gateway).unwrap());
        }
        // Loopback may deliver a moment after the call.
        std::thread::sleep(Duration::from_millis(200));
        for expected in [[MOST_IN_A_TURN, 1, 1], [1, 0, 0]] {
            let mut heard = [0; 3];
            let slowly = |gateway: usize, _, _: &[u8]| {
                heard[gateway] += 1;
                std::thread::sleep(Duration::from_millis(3));
            };
            sockets.receive(Duration::from_secs(1), slowly).unwrap();
            assert_eq!(heard, expected);
        }
    }
}
