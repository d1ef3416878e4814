//! A real controller with its real transport, and no disk. What it sends to a pole goes nowhere.

use std::net::SocketAddr;
use std::time;

use anyhow::{Context, Result};
use poletop_controller::inspect::Inspection;
use poletop_controller::{Action, Controller, Stored};
use poletop_edge::config::{Config, Peer};
use poletop_edge::noise::Noise;
use poletop_edge::transport::{Message, Transport};
use poletop_plan::{Memory, NodeId};
use poletop_protocol::message::encode;
use poletop_protocol::{Instant, link};

use crate::arrivals::Arrivals;
use crate::cluster::{Addresses, Cluster};
use crate::poles::Poles;
use crate::progress::{Progress, Total};
use crate::second_hosts::SecondHosts;
use crate::turns::{Socket, StandIn, now};

/// The first byte of a bulk message, as the daemon's `node.rs` has it.
const FOR_CONTROLLER: u8 = 0;
const FOR_INSPECTION: u8 = 2;

pub struct Depot {
    id: NodeId,
    socket: Socket,
    controller: Controller,
    transport: Transport,
    poles: Poles,
    second_hosts: SecondHosts,
    arrivals: Arrivals,
    addresses: Addresses,
    progress: Progress,
}

impl Depot {
    pub fn all(cluster: &Cluster, progress: &Progress) -> Result<Vec<Depot>> {
        let configs = cluster.areas.iter().flat_map(|area| &area.depots);
        configs.map(|config| Depot::new(config, cluster, progress.clone())).collect()
    }

    fn new(config: &Config, cluster: &Cluster, progress: Progress) -> Result<Depot> {
        let credentials = config.load_credentials()?;
        let id = NodeId::of(&credentials.identity().name);
        let socket = Socket::bind(config.listen).with_context(|| format!("cannot listen on {}", config.listen))?;
        let core = poletop_controller::Config {
            id,
            boot: fastrand::u64(..),
            contacts: Vec::new(),
            keepers: config.keepers.iter().map(Peer::contact).collect(),
            trace: false,
            check_seal: Box::new(credentials.trust().clone()),
            security: Box::new(Noise::new(&credentials)),
            memory: Memory::UNLIMITED,
        };
        let outlet = socket.clone();
        let mut transport = Transport::new(time::Instant::now(), credentials, move |to, bytes| outlet.send(to, bytes));
        core.keepers.iter().for_each(|keeper| transport.configure(keeper));
        let (controller, poles) = (Controller::new(now(), core, Stored::default()), Poles::new(progress.clone()));
        let (addresses, second_hosts) = (cluster.addresses.clone(), SecondHosts::new(id, cluster.controllers.clone()));
        Ok(Depot {
            id,
            socket,
            controller,
            transport,
            poles,
            second_hosts,
            arrivals: Arrivals::default(),
            addresses,
            progress,
        })
    }

    fn hear_bulk(&mut self, Message { from, bytes, .. }: Message) {
        match bytes.split_first() {
            Some((&FOR_CONTROLLER, message)) => self.controller.handle_bulk(now(), from, message),
            Some((&FOR_INSPECTION, message)) => {
                if let Ok(Inspection::Errand(questions)) = postcard::from_bytes(message) {
                    let replies = self.poles.answer_all(questions);
                    self.send_bulk(from, FOR_INSPECTION, &encode(&Inspection::Replies(replies)));
                }
            }
            _ => {}
        }
    }

    fn send_bulk(&mut self, to: NodeId, whom: u8, message: &[u8]) {
        if self.addresses.has(to) {
            self.transport.send_bulk(time::Instant::now(), to, [&[whom], message].concat());
        }
    }

    fn carry_out(&mut self, action: Action) {
        match action {
            Action::Datagram(datagram) if self.second_hosts.take(&datagram) => {}
            Action::Datagram(datagram) => {
                if let Some(address) = self.addresses.of(datagram.to) {
                    self.socket.send(address, &datagram.bytes);
                }
            }
            Action::Bulk { to, bytes } => self.send_bulk(to, FOR_CONTROLLER, &bytes),
            Action::Contact(contact) => self.transport.add_contact(&contact),
            Action::Met { peer, origin } => self.transport.add_origin(peer, origin),
            Action::StoreShelf { edition, .. } => {
                self.controller.handle_stored(edition);
                self.controller.advance(now());
            }
            Action::Store(slice) => {
                if slice.label.depots.first() == Some(&self.id) {
                    self.progress.add(Total::Stocked(slice.label.revision.0), slice.gateways.len());
                }
                self.arrivals.note_slice(&slice, self.id);
                self.second_hosts.note_slice(&slice);
                self.poles.take(slice);
            }
            _ => {}
        }
    }
}

impl StandIn for Depot {
    fn socket(&self) -> &Socket {
        &self.socket
    }

    fn hear(&mut self, from: SocketAddr, bytes: &[u8]) {
        match bytes.first() {
            Some(&first) if !link::is_for_links(first) => self.transport.handle_udp(time::Instant::now(), from, bytes),
            _ => self.controller.handle_datagram(now(), from, bytes),
        }
    }

    fn advance(&mut self) -> Instant {
        while let Some(message) = self.transport.poll_message() {
            self.hear_bulk(message);
            self.arrivals.count_schedules(&self.controller, &self.progress);
        }
        self.arrivals.count_a_stop(&self.controller, &self.progress);
        let due = self.controller.advance(now());
        while let Some(action) = self.controller.poll_action() {
            self.carry_out(action);
        }
        let due = if self.second_hosts.answer(&mut self.controller) { now() } else { due };
        let quic_now = time::Instant::now();
        self.transport.advance(quic_now).map_or(due, |alarm| due.min(now() + (alarm - quic_now)))
    }
}
