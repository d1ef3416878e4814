//! What the plant's gateways are told at each start, and the made-up addresses by which boards know all other nodes.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use poletop_gateway::Config;
use poletop_plan::{Contact, NodeId};
use poletop_plant::{Configure, GatewayInfo};
use poletop_protocol::link::Unsecured;

use crate::board::Checksums;
use crate::directory::Areas;

#[derive(Clone, Copy)]
pub enum Address {
    /// By its row in `controller.csv`, and how many new addresses it has had.
    Board(usize, u16),
    /// By its place in the plant of the board's own region.
    Gateway(usize),
}

impl From<Address> for SocketAddr {
    fn from(address: Address) -> SocketAddr {
        let (number, port) = match address {
            Address::Board(row, moves) => (row, 1 + moves),
            Address::Gateway(place) => (place, 0),
        };
        (Ipv4Addr::from_bits(number as u32), port).into()
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Address {
        let SocketAddr::V4(address) = address else { unreachable!("every address in a simulation is made above") };
        let number = address.ip().to_bits() as usize;
        address.port().checked_sub(1).map_or(Address::Gateway(number), |moves| Address::Board(number, moves))
    }
}

/// Stands in for a gateway's signature: its name, a checksum, and as many bytes as a real one has with its certificate.
fn signature(gateway: NodeId, text: &[u8]) -> Vec<u8> {
    [&gateway.0.to_le_bytes()[..], blake3::hash(text).as_bytes(), &[0; 408]].concat()
}

pub fn signer(_text: &[u8], signature: &[u8]) -> Option<NodeId> {
    signature.first_chunk().map(|&name| NodeId(u64::from_le_bytes(name)))
}

/// What `poletop init` would have written for each gateway.
pub fn configure(areas: Arc<Areas>, trace: bool) -> Configure {
    Box::new(move |GatewayInfo { name, area, controller, .. }, boot| {
        let contacts = areas.named(controller).into_iter().flat_map(|(home, area)| area.gateway_contacts(home));
        let id = NodeId::of(name);
        Config {
            name: name.clone(),
            boot,
            memory: poletop_plan::Memory::UNLIMITED,
            sign: Box::new(move |text| signature(id, text)),
            contacts: contacts
                .map(|member| Contact { name: member.name.as_str().into(), address: "".into() })
                .collect(),
            trace: trace && !areas.untraced.contains(&**area),
            signatures: Box::new(Checksums),
            security: Box::new(Unsecured { me: id, is_gateway: true }),
        }
    })
}
