//! A change begins once two hosts of each of its sites have confirmed it. Nearly every site has two depots among its hosts. For
//! the rest, these poles confirm whatever they are asked about, or each change to such a site would wait out its deadline.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use poletop_controller::Controller;
use poletop_edge::Config;
use poletop_edge::noise::Noise;
use poletop_plan::{NodeId, SealedSlice};
use poletop_protocol::link::{Datagram, Event, Links, Route};
use poletop_protocol::message::SliceTalk;
use poletop_protocol::{Instant, Message};

use crate::turns::now;

/// No socket has it: their datagrams stay within this process. A pole's port is its place in the list.
const NOWHERE: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 3);

/// Those that speak to one depot.
pub struct SecondHosts {
    depot: NodeId,
    /// It has a folder for each controller.
    controllers: PathBuf,
    poles: Vec<(NodeId, Links)>,
}

impl SecondHosts {
    pub fn new(depot: NodeId, controllers: PathBuf) -> SecondHosts {
        SecondHosts { depot, controllers, poles: Vec::new() }
    }

    pub fn note_slice(&mut self, sealed: &SealedSlice) {
        let label = &sealed.label;
        let (depots, poles): (Vec<NodeId>, Vec<NodeId>) = label.hosts.iter().partition(|it| label.depots.contains(it));
        let needed = if label.depots.first() == Some(&self.depot) { 2usize.saturating_sub(depots.len()) } else { 0 };
        for pole in poles.into_iter().take(needed) {
            if self.poles.iter().all(|(known, _)| *known != pole) {
                let links = self.start(pole, sealed).expect("each host is among a slice's contacts, and has a key");
                self.poles.push((pole, links));
            }
        }
    }

    fn start(&self, pole: NodeId, sealed: &SealedSlice) -> Option<Links> {
        let name = sealed.open()?.contacts.into_iter().find(|contact| contact.id() == pole)?.name;
        let config = Config::load(&self.controllers.join(&*name).join("node.toml")).ok()?;
        let noise = Noise::new(&config.load_credentials().ok()?);
        let mut links = Links::new(now(), pole, fastrand::u64(..), Box::new(noise));
        links.introduce(self.depot);
        links.send(self.depot, Message::Ping);
        Some(links)
    }

    /// False if it is for none of them.
    pub fn take(&mut self, datagram: &Datagram) -> bool {
        let pole = match datagram.to {
            Route::Contact(id) => self.poles.iter_mut().find(|(pole, _)| *pole == id),
            Route::Origin(address) if address.ip() == NOWHERE => self.poles.get_mut(usize::from(address.port())),
            Route::Origin(_) => None,
        };
        let Some((_, links)) = pole else { return false };
        links.set_time(now(), Instant::NEVER);
        links.handle_datagram(SocketAddr::from((NOWHERE, u16::MAX)), &datagram.bytes);
        while let Some(event) = links.poll_event() {
            if let Event::Message(_, Message::Slices(SliceTalk::Confirm(offers))) = event {
                links.send(self.depot, Message::Slices(SliceTalk::Confirmed(offers)));
            }
        }
        true
    }

    /// Says whether they had anything to tell it.
    pub fn answer(&mut self, depot: &mut Controller) -> bool {
        let mut has_answered = false;
        for ((_, links), port) in self.poles.iter_mut().zip(0..) {
            links.flush();
            while let Some(datagram) = links.poll_datagram() {
                depot.handle_datagram(now(), SocketAddr::from((NOWHERE, port)), &datagram.bytes);
                has_answered = true;
            }
        }
        has_answered
    }
}
