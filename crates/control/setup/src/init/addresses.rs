//! Where each controller listens, and what the others call it.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use crate::{Member, Membership};
use anyhow::{Context, Result, bail};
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

/// The addresses in `controller.csv`, or if it has none, consecutive ports on this machine.
pub struct AddressBook {
    /// `None` if the grid has addresses.
    local: Option<LocalPorts>,
}

struct LocalPorts {
    /// By an earlier `init`. Those controllers may be running.
    given: BTreeMap<String, u16>,
    next: u32,
}

impl AddressBook {
    pub fn new(grid: &Grid, out: &Layout, first_port: u16) -> Result<AddressBook> {
        if Membership::of(grid)?.members.iter().any(|member| member.address.is_some()) {
            return Ok(AddressBook { local: None });
        }
        let earlier = if out.grid().exists() { Membership::of(&Grid::load(&out.grid())?)?.members } else { Vec::new() };
        let given: BTreeMap<_, _> =
            earlier.into_iter().filter_map(|member| Some((member.name, member.address?.port()))).collect();
        let next = given.values().map(|&port| u32::from(port) + 1).fold(first_port.into(), u32::max);
        Ok(AddressBook { local: Some(LocalPorts { given, next }) })
    }

    /// The API has the same port number as the controller, on TCP.
    pub fn place(&mut self, member: &Member) -> Result<Addresses> {
        let peers = match (&mut self.local, &member.address) {
            (Some(ports), _) => SocketAddr::from((Ipv4Addr::LOCALHOST, ports.port(&member.name)?)).into(),
            (None, Some(address)) => Endpoint { listen: listen_for(address), known_as: address.clone() },
            (None, None) => bail!("`{}` has no address in controller.csv: give all one, or none", member.name),
        };
        Ok(Addresses { api: Some(peers.clone()), peers })
    }
}

impl LocalPorts {
    fn port(&mut self, name: &str) -> Result<u16> {
        if let Some(&port) = self.given.get(name) {
            return Ok(port);
        }
        self.next += 1;
        u16::try_from(self.next - 1).context("the ports have run out: start from a lower one")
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
