//! Stands between all the nodes' UDP sockets, so that a test can partition them.
//!
//! Each node listens on a private port, and is known to the others by a public one, which is the relay's.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

const PUBLIC: u16 = 7_400;
const PRIVATE: u16 = 8_400;

/// Its threads end when it is dropped.
pub struct Relay {
    ip: Ipv4Addr,
    nodes: Vec<&'static str>,
    shared: Arc<Shared>,
}

struct Shared {
    /// By node.
    sockets: Vec<UdpSocket>,
    /// Pairs of nodes, from and to.
    blocked: Mutex<BTreeSet<(usize, usize)>>,
}

impl Relay {
    pub fn start(nodes: Vec<&'static str>) -> Relay {
        // On an address of its own, so that no other test takes a port while its node is down.
        static STARTED: AtomicU8 = AtomicU8::new(0);
        let [.., high, low] = std::process::id().to_be_bytes();
        let ip = Ipv4Addr::new(127, 254 - STARTED.fetch_add(1, Ordering::Relaxed), high, low);
        let sockets = (PUBLIC..).take(nodes.len()).map(|port| UdpSocket::bind((ip, port)).unwrap()).collect();
        let shared = Arc::new(Shared { sockets, blocked: Mutex::default() });
        for to in 0..nodes.len() {
            let (socket, shared) = (shared.sockets[to].try_clone().unwrap(), Arc::downgrade(&shared));
            socket.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
            std::thread::spawn(move || {
                let mut buffer = [0; 1_500];
                while let (received, Some(shared)) = (socket.recv_from(&mut buffer), shared.upgrade()) {
                    let Ok((length, source)) = received else { continue };
                    let from = usize::from(source.port() - PRIVATE);
                    if !shared.blocked.lock().unwrap().contains(&(from, to)) {
                        let _ = shared.sockets[from].send_to(&buffer[..length], (ip, PRIVATE + to as u16));
                    }
                }
            });
        }
        Relay { ip, nodes, shared }
    }

    fn index(&self, node: &str) -> usize {
        self.nodes.iter().position(|name| *name == node).unwrap()
    }

    pub fn nodes(&self) -> &[&'static str] {
        &self.nodes
    }

    pub fn public(&self, node: &str) -> SocketAddr {
        (self.ip, PUBLIC + self.index(node) as u16).into()
    }

    pub fn private(&self, node: &str) -> SocketAddr {
        (self.ip, PRIVATE + self.index(node) as u16).into()
    }

    /// Nothing passes between the node and these others, either way.
    pub fn cut_off(&self, node: &str, others: &[&str]) {
        let (node, mut blocked) = (self.index(node), self.shared.blocked.lock().unwrap());
        blocked.extend(others.iter().map(|other| self.index(other)).flat_map(|other| [(node, other), (other, node)]));
    }

    pub fn heal(&self) {
        self.shared.blocked.lock().unwrap().clear();
    }
}
