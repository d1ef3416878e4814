//! Where each controller listens, and what the others call it.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use crate::{Member, Membership};
use anyhow::{Context, Result, bail, ensure};
use poletop_edge::Address;
use poletop_language::Grid;

use super::Layout;

#[derive(Clone, Debug)]
pub struct Addresses {
    /// UDP, for other controllers.
    pub peers: Endpoint,
    /// TCP, for operators. Only those with the role of a substation controller use it.
    pub api: Option<Endpoint>,
}

#[derive(Clone, Debug)]
pub struct Endpoint {
    pub listen: SocketAddr,
    /// Differs from `listen` behind a router or a relay.
    pub known_as: Address,
}

impl From<SocketAddr> for Endpoint {
    fn from(listen: SocketAddr) -> Endpoint {
        Endpoint { listen, known_as: listen.into() }
    }
}

/// The addresses in `controller.csv`. If it has none, those of the last `init`, and then consecutive ports on this machine.
pub struct AddressBook {
    /// `None` if the grid has addresses.
    local: Option<LocalPorts>,
}

struct LocalPorts {
    /// By an earlier `init`. Those controllers may be running.
    given: BTreeMap<String, Address>,
    next: u32,
}

impl AddressBook {
    pub fn new(grid: &Grid, out: &Layout, first_port: u16) -> Result<AddressBook> {
        if Membership::of(grid)?.members.iter().any(|member| member.address.is_some()) {
            return Ok(AddressBook { local: None });
        }
        let earlier = if out.grid().exists() { Membership::of(&Grid::load(&out.grid())?)?.members } else { Vec::new() };
        let given: BTreeMap<_, _> =
            earlier.into_iter().filter_map(|member| Some((member.name, member.address?))).collect();
        let next = given.values().map(|it| u32::from(it.port()) + 1).fold(first_port.into(), u32::max);
        Ok(AddressBook { local: Some(LocalPorts { given, next }) })
    }

    /// The API has the same port number as the controller, on TCP.
    pub fn place(&mut self, member: &Member) -> Result<Addresses> {
        let known_as = match (&mut self.local, &member.address) {
            (Some(ports), _) => ports.address(&member.name)?,
            (None, Some(address)) => address.clone(),
            (None, None) => bail!("`{}` has no address in controller.csv: give all one, or none", member.name),
        };
        let peers = Endpoint { listen: listen_for(&known_as), known_as };
        Ok(Addresses { api: Some(peers.clone()), peers })
    }
}

impl LocalPorts {
    fn address(&mut self, name: &str) -> Result<Address> {
        if let Some(address) = self.given.get(name) {
            return Ok(address.clone());
        }
        let is_local = self.given.values().all(|address| address.host() == Ipv4Addr::LOCALHOST.to_string());
        ensure!(is_local, "the new controller `{name}` needs an address: give controller.csv an `address` column");
        self.next += 1;
        let port = u16::try_from(self.next - 1).context("the ports have run out: start from a lower one")?;
        Ok(SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())
    }
}

/// Every interface, since the address may be a router's; but loopback stays on loopback.
fn listen_for(address: &Address) -> SocketAddr {
    let ip = match address.host().parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(ip, address.port())
}
