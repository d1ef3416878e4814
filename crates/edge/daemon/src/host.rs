//! Turns `host:port` into a socket address, without ever making the control thread wait for a name server.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// The least time between lookups of one name that has been found.
const LOOKUP_GAP: Duration = Duration::from_secs(1);

/// Where one peer may be. Either address can be the stale one: the configuration's if the peer has moved since it was
/// written, and the learned one if it comes from the disk of a node that was away meanwhile, or from a thief. Both are
/// stale if the peer has moved and a rollback has gone back past that, so a gateway also tries the last that worked.
#[derive(Debug, Default)]
pub struct Addresses {
    configured: Option<(Arc<str>, Host)>,
    learned: Option<(Arc<str>, Host)>,
    pub worked: Option<SocketAddr>,
}

impl Addresses {
    pub fn configure(&mut self, address: &Arc<str>) {
        set(&mut self.configured, address);
    }

    pub fn learn(&mut self, address: &Arc<str>) {
        set(&mut self.learned, address);
    }

    /// The learned one comes first, and none comes twice.
    pub fn all(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        let [learned, configured] = [&self.learned, &self.configured].map(|it| it.as_ref()?.1.address());
        let worked = self.worked.filter(|_| ![learned, configured].contains(&self.worked));
        learned.into_iter().chain(configured.filter(|_| configured != learned)).chain(worked)
    }
}

fn set(known: &mut Option<(Arc<str>, Host)>, address: &Arc<str>) {
    if known.as_ref().is_none_or(|(known, _)| known != address) && !address.is_empty() {
        *known = Some((address.clone(), Host::new(address)));
    }
}

#[derive(Debug)]
pub enum Host {
    Address(SocketAddr),
    Name(Arc<Lookup>),
}

#[derive(Debug)]
pub struct Lookup {
    name: String,
    found: Mutex<Option<(SocketAddr, Instant)>>,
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
        let found = *lookup.found.lock().expect("no holder panics");
        // A second reference is a lookup that is still under way.
        if Arc::strong_count(lookup) == 1 && found.is_none_or(|(_, at)| at.elapsed() >= LOOKUP_GAP) {
            let lookup = lookup.clone();
            if let Err(error) = std::thread::Builder::new().name("lookup".into()).spawn(move || lookup.run()) {
                tracing::warn!(%error, "cannot start a name lookup");
            }
        }
        found.map(|(address, _)| address)
    }
}

impl Lookup {
    fn run(&self) {
        match self.name.to_socket_addrs() {
            // IPv4 first: any socket of ours can reach it.
            Ok(found) => {
                let found = found.min_by_key(SocketAddr::is_ipv6).map(|address| (address, Instant::now()));
                *self.found.lock().expect("no holder panics") = found;
            }
            Err(error) => tracing::warn!(address = self.name, %error, "cannot look up an address"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_learned_address_replaces_the_one_before_but_never_the_configured_one() {
        let mut addresses = Addresses::default();
        addresses.configure(&"127.0.0.1:1".into());
        let mut ports_after = |learned: &str| {
            addresses.learn(&learned.into());
            Vec::from_iter(addresses.all().map(|address| address.port()))
        };
        assert_eq!(["127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"].map(&mut ports_after), [&[1][..], &[2, 1], &[3, 1]]);
        for (worked, count) in [(2, 3), (3, 2)] {
            addresses.worked = Some(([127, 0, 0, 1], worked).into());
            assert_eq!(addresses.all().count(), count);
        }
    }
}
