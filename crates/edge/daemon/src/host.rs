//! Turns `host:port` into a socket address, without ever making the control thread wait for a name server.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};

#[derive(Debug)]
pub enum Host {
    Address(SocketAddr),
    Name(Arc<Lookup>),
}

#[derive(Debug)]
pub struct Lookup {
    name: String,
    found: Mutex<Option<SocketAddr>>,
}

impl Host {
    pub fn new(address: &str) -> Host {
        let name = || Host::Name(Arc::new(Lookup { name: address.to_owned(), found: Mutex::new(None) }));
        let host = address.parse().map_or_else(|_| name(), Host::Address);
        host.address();
        host
    }

    /// The last that was found. A name is looked up again in the background, for the next call.
    pub fn address(&self) -> Option<SocketAddr> {
        let lookup = match self {
            Host::Address(address) => return Some(*address),
            Host::Name(lookup) => lookup,
        };
        // A second reference is a lookup that is still under way.
        if Arc::strong_count(lookup) == 1 {
            let lookup = lookup.clone();
            if let Err(error) = std::thread::Builder::new().name("lookup".into()).spawn(move || lookup.run()) {
                tracing::warn!(%error, "cannot start a name lookup");
            }
        }
        *lookup.found.lock().expect("no holder panics")
    }
}

impl Lookup {
    fn run(&self) {
        match self.name.to_socket_addrs() {
            // IPv4 first: any socket of ours can reach it.
            Ok(found) => *self.found.lock().expect("no holder panics") = found.min_by_key(SocketAddr::is_ipv6),
            Err(error) => tracing::warn!(address = self.name, %error, "cannot look up an address"),
        }
    }
}
