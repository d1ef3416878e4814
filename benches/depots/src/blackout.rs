//! The depots after a blackout. Each gateway asks all those of its area for a permit, twice a second until it has one,
//! and each depot passes that on to every keeper through the controller's own `Window`. The few poles that
//! a depot would let try as well are left out.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use poletop_controller::Window;
use poletop_edge::noise::Noise;
use poletop_plan::NodeId;
use poletop_plan::permit::PermitRequest;
use poletop_protocol::link::{Event, Links};
use poletop_protocol::{Instant, Message};

use crate::cluster::{Addresses, Cluster};
use crate::gateways::{Gateways, at_a_start};
use crate::progress::{Progress, Total};
use crate::turns::{Socket, StandIn, now};

const BATCH_GAP: Duration = Duration::from_millis(50);
/// A gateway asks once in this many batches.
const BATCHES_TO_A_REPEAT: u64 = 10;

pub struct Relay {
    socket: Socket,
    links: Links,
    keepers: Vec<(NodeId, Window)>,
    /// The request of each of the area's gateways that is still asking.
    waiting: Arc<Mutex<BTreeMap<NodeId, PermitRequest>>>,
    gateways: Arc<Gateways>,
    batches: u64,
    next_batch: Instant,
    addresses: Addresses,
    progress: Progress,
}

impl Relay {
    /// Each is a new start, at a new address.
    pub fn all(cluster: &Cluster, gateways: &Arc<Gateways>, progress: &Progress) -> Result<Vec<Relay>> {
        let mut relays = Vec::new();
        for area in &cluster.areas {
            let waiting = Arc::new(Mutex::new(area.gateways.iter().map(|it| (NodeId::of(it), at_a_start())).collect()));
            for config in &area.depots {
                let credentials = config.load_credentials()?;
                let id = NodeId::of(&credentials.identity().name);
                let mut links = Links::new(now(), id, fastrand::u64(..), Box::new(Noise::new(&credentials)));
                let keepers = Vec::from_iter(config.keepers.iter().map(|keeper| keeper.contact().id()));
                keepers.iter().for_each(|&keeper| links.introduce(keeper));
                relays.push(Relay {
                    socket: Socket::bind((Ipv4Addr::new(127, 0, 0, 2), 0).into())?,
                    links,
                    keepers: keepers.into_iter().map(|keeper| (keeper, Window::new(id))).collect(),
                    waiting: Arc::clone(&waiting),
                    gateways: Arc::clone(gateways),
                    batches: 0,
                    next_batch: now(),
                    addresses: cluster.addresses.clone(),
                    progress: progress.clone(),
                });
            }
        }
        relays.iter_mut().for_each(|relay| relay.next_batch = now() + BATCH_GAP.mul_f64(fastrand::f64()));
        Ok(relays)
    }

    fn ask(&mut self) {
        let (waiting, turn) = (self.waiting.lock().expect("no thread panics"), self.batches % BATCHES_TO_A_REPEAT);
        let asking = waiting.iter().filter(|(_, request)| request.nonce % BATCHES_TO_A_REPEAT == turn);
        let asking = Vec::from_iter(asking.map(|(&gateway, request)| (gateway, request.clone())));
        for (keeper, window) in &mut self.keepers {
            for batch in window.pass(now(), asking.iter().cloned()) {
                self.links.send(*keeper, Message::PermitRequests(batch));
            }
        }
    }
}

impl StandIn for Relay {
    fn socket(&self) -> &Socket {
        &self.socket
    }

    fn hear(&mut self, from: SocketAddr, bytes: &[u8]) {
        self.links.set_time(now(), Instant::NEVER);
        self.links.handle_datagram(from, bytes);
        while let Some(event) = self.links.poll_event() {
            let Event::Message(sender, Message::Permits(sealed)) = event else { continue };
            self.keepers.iter_mut().for_each(|(keeper, window)| window.hear_answer(&sealed, *keeper == sender.id));
            let mut waiting = self.waiting.lock().expect("no thread panics");
            for permit in sealed.permits.iter() {
                if waiting.get(&permit.gateway).is_none_or(|request| request.nonce != permit.nonce) {
                    continue;
                }
                if let Some(next) = self.gateways.take(permit) {
                    waiting.insert(permit.gateway, next);
                    self.progress.add(Total::LetGo, 1);
                } else {
                    waiting.remove(&permit.gateway);
                    self.progress.add(Total::Permitted, 1);
                }
            }
        }
    }

    fn advance(&mut self) -> Instant {
        self.links.set_time(now(), Instant::NEVER);
        if now() >= self.next_batch {
            (self.batches, self.next_batch) = (self.batches + 1, now().max(self.next_batch + BATCH_GAP));
            self.ask();
        }
        self.links.flush();
        while let Some(datagram) = self.links.poll_datagram() {
            if let Some(address) = self.addresses.of(datagram.to) {
                self.socket.send(address, &datagram.bytes);
            }
        }
        self.next_batch.min(self.links.next_timer())
    }
}
