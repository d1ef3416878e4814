//! A site's devices: the links to them, the claims on them, their latest readings and the setpoints in force.

mod claims;
mod link;
mod peeks;
mod setpoints;
mod survey;
#[cfg(test)]
mod tests;
mod wiring;

use std::sync::Arc;

pub use claims::{Event, is_alive};
use link::{Link, Use};
use poletop_device::{Channel, DeviceTime, Epoch, InForce, ToDevice, Wanted};
use poletop_number::Number;
use poletop_plan::{DeviceName, Revision, SiteId};
use rustc_hash::FxHashMap;
pub use setpoints::Lease;
use smallvec::SmallVec;
pub use wiring::{Port, User, Wiring};

use crate::outside::Outside;
use crate::timing::TICK;
use crate::{Instant, LinkId, Routes};

pub struct Devices {
    pub site: SiteId,
    routes: Arc<Routes>,
    links: Vec<Link>,
    devices: Vec<Device>,
    by_link_id: FxHashMap<LinkId, usize>,
    by_channel: FxHashMap<Channel, usize>,
    channels_used: Channel,
    /// Set while this controller holds the site.
    epoch: Option<Epoch>,
    /// The one at which it last held them, and when it let go.
    given_up: Option<(Epoch, Instant)>,
    standing: u8,
    /// Some device may be waiting to be claimed.
    has_unclaimed: bool,
    /// The device that a standby asks about the holder, and the question that is out.
    witness: usize,
    peek: Option<Channel>,
    /// The devices whose readings a stand-in is waiting for.
    peeks: FxHashMap<Channel, usize>,
}

struct Device {
    name: DeviceName,
    link: usize,
    is_watched: bool,
    /// Only a superseded part uses it. It keeps the claim that it has, but gets no new one: two sites that were swapping
    /// devices would each take back the other's whenever it raised its epoch.
    is_leaving: bool,
    /// Of the newest slice or part that gives it to this site.
    revision: Revision,
    claim: Claim,
    /// When its gateway last answered a stand-in.
    peeked: Option<Instant>,
    inputs: SmallVec<[InputState; 1]>,
    outputs: SmallVec<[OutputState; 1]>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Claim {
    None,
    Asked(Channel),
    Held(Channel),
    /// The gateway does not know it. Ask again at this time.
    Unknown(Instant),
    /// A later revision has given it to another site. The gateway would hand it back to a higher epoch, so it must
    /// not be asked for again, unless a still later revision says so.
    Ceded,
}

struct InputState {
    wanted: Wanted,
    latest: Option<Latest>,
    /// Which input of which node it is. There are two while plans overlap.
    feeds: SmallVec<[(u32, u32); 2]>,
}

#[derive(Clone)]
pub struct Latest {
    pub taken: Instant,
    pub on_device: DeviceTime,
    pub values: SmallVec<[Number; 2]>,
}

struct OutputState {
    name: Arc<str>,
    /// As the claim found it, with our own writes since. The stream is ordered and we are its only writer.
    in_force: Option<InForce>,
    /// The latest choice that it has been served from, so that it is never taken back to earlier readings.
    served: (Revision, u64),
    /// Whether the site's newest slice has this output.
    is_current: bool,
}

impl Devices {
    pub fn new(site: SiteId, routes: Arc<Routes>) -> Devices {
        Devices {
            site,
            routes,
            links: Vec::new(),
            devices: Vec::new(),
            by_link_id: FxHashMap::default(),
            by_channel: FxHashMap::default(),
            channels_used: 0,
            epoch: None,
            given_up: None,
            standing: 0,
            has_unclaimed: false,
            witness: 0,
            peek: None,
            peeks: FxHashMap::default(),
        }
    }

    pub fn has_link(&self, id: LinkId) -> bool {
        self.by_link_id.contains_key(&id)
    }

    pub fn latest(&self, port: Port) -> Option<&Latest> {
        self.devices[port.device].inputs[port.index].latest.as_ref()
    }

    /// The site has devices, and hears none of their gateways.
    pub fn is_blind(&self, now: Instant) -> bool {
        !self.links.is_empty() && self.links.iter().all(|link| now - link.heard > TICK * 3)
    }

    pub fn set_standing(&mut self, standing: u8) {
        if std::mem::replace(&mut self.standing, standing) != standing {
            self.links.iter_mut().for_each(|link| link.send(ToDevice::Standing(standing)));
        }
    }

    pub fn link_opened(&mut self, now: Instant, id: LinkId) {
        let link = &mut self.links[self.by_link_id[&id]];
        link.opened(now);
        link.send(ToDevice::Standing(self.standing));
        self.has_unclaimed = true;
    }

    pub fn link_closed(&mut self, now: Instant, id: LinkId) {
        let link = self.by_link_id[&id];
        self.links[link].closed(now);
        self.relink(link);
    }

    /// The link has a new id or none, so the claims that were made on it are gone.
    fn relink(&mut self, link: usize) {
        self.by_link_id.retain(|_, &mut known| known != link);
        self.peeks.retain(|_, device| self.devices[*device].link != link);
        self.by_link_id.extend(self.links[link].id.map(|id| (id, link)));
        for device in self.devices.iter_mut().filter(|device| device.link == link) {
            if let Some(channel) = device.claim.withdraw() {
                self.by_channel.remove(&channel);
            }
        }
    }

    /// Opens, claims and sends. The last thing in a pass, so that each link is written once.
    pub fn advance(&mut self, is_on_watch: bool, out: &mut Outside) {
        if std::mem::take(&mut self.has_unclaimed) || out.tick.is_some() {
            self.claim_the_unclaimed(out.now);
        }
        let witness = self.devices.get(self.witness).map(|device| device.link);
        for link in 0..self.links.len() {
            let destination = &self.links[link].destination;
            // A connection for each device is too many to keep in reserve. And a driver in this process would take
            // the one connection that a stock inverter allows.
            let reserve = destination.route.shared && (destination.device.is_none() || witness == Some(link));
            let usage = match self.epoch {
                Some(_) => Use::Holding,
                None if reserve && is_on_watch => Use::Reserve,
                None => Use::None,
            };
            if self.links[link].advance(usage, out) {
                self.relink(link);
            }
        }
    }

    pub fn close(&mut self, out: &mut Outside) {
        self.links.iter_mut().for_each(|link| link.close(out));
    }
}

impl Claim {
    /// So that it is made afresh. Gives back the channel that it had.
    fn withdraw(&mut self) -> Option<Channel> {
        (*self != Claim::Ceded).then(|| std::mem::replace(self, Claim::None).channel())?
    }

    fn is_denied(self) -> bool {
        matches!(self, Claim::Unknown(_) | Claim::Ceded)
    }

    fn channel(self) -> Option<Channel> {
        match self {
            Claim::Asked(channel) | Claim::Held(channel) => Some(channel),
            Claim::None | Claim::Unknown(_) | Claim::Ceded => None,
        }
    }
}
