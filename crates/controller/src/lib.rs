//! One controller, as a state machine with no I/O, clock or randomness of its own.
//!
//! The driver hands over all that has arrived with the `handle_*` methods, calls [`Controller::advance`], and carries
//! out each [`Action`] from [`Controller::poll_action`]. It does so again when more arrives, or at the time returned.
//!
//! A reading comes in through `devices`, is chosen and answered in `tree`, travels through `peers`, and goes back out
//! through `devices` as a setpoint. `site` decides who does all that, and `stock` brings the slices that say how.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod devices;
mod driver;
pub mod inspect;
mod outside;
mod pace;
mod peers;
mod site;
mod stock;
#[cfg(test)]
mod tests;
mod time;
mod timing;
mod trace;
mod tree;
mod wire;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

pub use driver::{Action, Config, Counters, LinkId, MAX_PACKET, Route, Routes, SealCheck};
use inspect::{Capture, Inquiries};
use outside::Outside;
use pace::Pace;
use peers::{Peers, Received};
use poletop_device::FromDevice;
use poletop_engine::is_sound;
use poletop_plan::{Contact, ControllerId, Revision, Revocation, SealedSlice, SiteId, Slice};
use site::Site;
use stock::{Sources, Stock};
pub use time::Instant;
use timing::{TICK, USELESS_ROUND_TRIP};
pub use trace::{Remote, Trace};
use wire::Message;

pub struct Controller {
    out: Outside,
    sites: BTreeMap<SiteId, Site>,
    stock: Stock,
    inquiries: Inquiries,
    routes: Arc<Routes>,
    check_seal: SealCheck,
    contacts: BTreeSet<Contact>,
    ticks: u64,
    next_tick: Instant,
}

impl Controller {
    pub fn new(now: Instant, config: Config, stored: Vec<SealedSlice>) -> Controller {
        let me = config.id;
        let others = |contacts: &[Contact]| contacts.iter().map(Contact::id).filter(|&id| id != me).collect();
        let mut controller = Controller {
            out: Outside {
                me,
                now,
                tick: None,
                pace: Pace::USUAL,
                wake: now,
                peers: Peers::new(me, config.boot),
                actions: VecDeque::new(),
                counters: Counters::default(),
                tracing: config.trace,
                behind: false,
                shaken_until: now,
                away: BTreeSet::new(),
                numbered: 0,
                revoked: Revocation::default(),
                capture: Capture::new(me, config.boot),
            },
            sites: BTreeMap::new(),
            stock: Stock::new(Sources::new(
                now,
                others(&config.contacts),
                others(&config.keepers),
                config.boot as u8 as usize,
            )),
            inquiries: Inquiries::new(&config),
            routes: Arc::new(config.routes),
            check_seal: config.check_seal,
            contacts: BTreeSet::new(),
            // Boards that start together must not tick together.
            ticks: config.boot >> 48,
            next_tick: Instant(now.0 + (config.boot % TICK.as_micros() as u64) as i64),
        };
        controller.introduce(&config.contacts);
        controller.introduce(&config.keepers);
        controller.accept(stored, false);
        controller.out.peers.tick(now);
        controller
    }

    /// Something has happened that the next `advance` must look at.
    fn stir(&mut self, now: Instant) {
        (self.out.now, self.out.wake) = (now, now);
    }

    fn admits(&mut self, peer: ControllerId) -> bool {
        let is_barred = self.out.revoked.controllers.contains(&peer) || peer == self.out.me;
        self.out.counters.forged += u64::from(is_barred);
        !is_barred
    }

    /// The transport has authenticated `from`.
    pub fn handle_packet(&mut self, now: Instant, from: ControllerId, bytes: &[u8]) {
        if !self.admits(from) {
            return;
        }
        self.stir(now);
        match self.out.peers.receive(now, from, bytes, &mut self.out.counters) {
            Received::Messages(messages) => {
                let frames = messages.iter().filter(|message| message.is_frame()).count();
                let has_heartbeat = messages.iter().any(|message| matches!(message, Message::Heartbeat { .. }));
                self.out.counters.frames_in += frames.max(has_heartbeat.into()) as u64;
                messages.into_iter().for_each(|message| self.hear(from, message));
            }
            Received::NewSession => {
                self.stock.hear_new_session(from, &mut self.out);
                self.sites.values().for_each(|site| site.send_heartbeat(from, false, &mut self.out));
            }
        }
    }

    fn hear(&mut self, from: ControllerId, message: Message) {
        let out = &mut self.out;
        match message {
            Message::Heartbeat { site, epoch, health, next_in } => {
                match self.sites.get_mut(&site.unwrap_or(from.home_site())) {
                    Some(site) => site.hear_heartbeat(from, epoch, health, next_in.duration(), out),
                    None => {
                        out.behind = true;
                        self.stock.sources.hear_of_host(from);
                    }
                }
            }
            Message::Ping(stamp) => {
                out.send(from, Message::Pong(stamp));
                // It may be about to take a site from us for want of one heartbeat.
                self.sites.values().for_each(|site| site.send_heartbeat(from, true, out));
            }
            Message::Seek(site, stamp) => {
                if let Some(is_staying) = self.sites.get(&site).and_then(|site| site.is_staying(out)) {
                    out.send(from, Message::Found { site, stamp, is_staying });
                }
            }
            Message::Found { stamp, .. } if out.now - stamp.before(out.now) > USELESS_ROUND_TRIP => {}
            Message::Found { site: neighbour, is_staying, .. } => {
                self.sites.values_mut().for_each(|site| site.hear_found(from, neighbour, is_staying));
            }
            Message::Have(theirs) => self.stock.hear_have(from, theirs, out),
            Message::HaveStill { digest, newest } => self.stock.hear_have_still(from, digest, newest, out),
            Message::Stocked { is_empty, newer } => self.stock.hear_stocked(from, is_empty, &newer, out),
            Message::Offers(offers) => self.stock.hear_offers(from, &offers, false, out),
            Message::Want(sites) => self.stock.hear_want(from, &sites),
            message => self.hear_neighbour(from, &message),
        }
    }

    fn hear_neighbour(&mut self, controller: ControllerId, message: &Message) {
        let out = &mut self.out;
        let Some(boot) = out.peers.boot_of(controller) else { return };
        let from = Remote { controller, boot, number: 0 };
        if self.sites.values_mut().any(|site| site.hear_neighbour(from, message, out)) {
            return;
        }
        match *message {
            Message::Call { channel, site, .. } if self.sites.get(&site).is_some_and(Site::is_held) => {
                out.behind = true;
                out.send(controller, Message::ChildNotReady(channel));
            }
            Message::Up(ref frame) => {
                let mut parts = self.sites.values().flat_map(|site| &site.slice.parts);
                out.behind |= !parts.any(|part| part.plan == frame.channel.plan);
            }
            _ => {}
        }
    }

    pub fn handle_bulk(&mut self, now: Instant, from: ControllerId, bytes: &[u8]) {
        if !self.admits(from) {
            return;
        }
        self.stir(now);
        match postcard::from_bytes(bytes) {
            Ok(slices) => {
                self.stock.sources.hear_reply(now, true);
                self.accept(slices, true);
            }
            Err(_) => self.out.counters.malformed += 1,
        }
    }

    /// A connection to a peer has just come up, so what was sent to it before may have gone nowhere.
    pub fn handle_peer_connected(&mut self, now: Instant, peer: ControllerId) {
        self.stir(now);
        self.out.peers.greet_at_once(peer);
    }

    pub fn handle_link_opened(&mut self, now: Instant, link: LinkId) {
        self.stir(now);
        if let Some(site) = site_with(&mut self.sites, link) {
            site.devices.link_opened(now, link);
        }
    }

    pub fn handle_link_message(&mut self, now: Instant, link: LinkId, message: FromDevice) {
        self.out.now = now;
        self.out.counters.readings += u64::from(matches!(message, FromDevice::Reading { .. }));
        self.hear_peeked(now, link, &message);
        if site_with(&mut self.sites, link).is_some_and(|site| site.hear_device(link, message, &mut self.out)) {
            self.stir(now);
        }
    }

    pub fn handle_link_closed(&mut self, now: Instant, link: LinkId) {
        self.stir(now);
        if let Some(site) = site_with(&mut self.sites, link) {
            site.devices.link_closed(now, link);
        }
    }

    /// The keeper on this board has every slice of a saved revision. The leader's `push` sends the changed ones out.
    pub fn publish(&mut self, now: Instant, slices: Vec<SealedSlice>, push: bool) {
        self.stir(now);
        let own = self.stock.publish(slices, push, &mut self.out);
        self.stock.sources.hear_reply(now, true);
        self.accept(own, true);
    }

    fn accept(&mut self, slices: Vec<SealedSlice>, is_fresh: bool) {
        let me = self.out.me;
        for sealed in slices {
            let is_wanted = self.stock.wants(&sealed.label, me);
            if !is_wanted && sealed.label.revision <= self.stock.highest_revision {
                continue;
            }
            if !(sealed.is_truly_labelled() && (self.check_seal)(&sealed)) {
                self.out.counters.forged += 1;
                continue;
            }
            self.stock.highest_revision = self.stock.highest_revision.max(sealed.label.revision);
            if !is_wanted {
                continue;
            }
            if !sealed.label.hosts.contains(&me) {
                self.leave(sealed.label.site);
            } else if let Some(slice) = sealed.open().filter(|slice| slice.parts.iter().all(|part| is_sound(part))) {
                self.host(slice);
            } else {
                self.out.counters.malformed += 1;
                self.out.notice(format!("a slice of revision {} is sealed, but cannot be run", sealed.label.revision));
            }
            self.stock.keep(sealed, is_fresh, &mut self.out);
        }
        self.follow_slices();
    }

    fn host(&mut self, slice: Slice) {
        self.introduce(&slice.contacts);
        match self.sites.get_mut(&slice.label.site) {
            Some(site) => site.update(slice, &mut self.out),
            None => drop(self.sites.insert(slice.label.site, Site::new(slice, self.routes.clone(), &mut self.out))),
        }
    }

    fn leave(&mut self, site: SiteId) {
        if let Some(mut site) = self.sites.remove(&site) {
            site.devices.close(&mut self.out);
        }
    }

    fn introduce(&mut self, contacts: &[Contact]) {
        for contact in contacts.iter().filter(|contact| contact.id() != self.out.me) {
            if !self.contacts.contains(contact) {
                self.contacts.retain(|known| known.name != contact.name);
                self.contacts.insert(contact.clone());
                self.out.actions.push_back(Action::Contact(contact.clone()));
            }
        }
    }

    /// What depends on all the slices together.
    fn follow_slices(&mut self) {
        if let Some(own) = self.sites.get(&self.out.me.home_site()) {
            self.stock.follow_own(&own.slice, &mut self.out).into_iter().for_each(|site| self.leave(site));
        }
        let slices = || self.sites.values().map(|site| &site.slice);
        if let Some(newest) = slices()
            .max_by_key(|slice| slice.label.revision)
            .filter(|new| new.revoked.controllers != self.out.revoked.controllers)
        {
            self.out.revoked.clone_from(&newest.revoked);
            self.out.actions.push_back(Action::Revoked(newest.revoked.controllers.clone()));
        }
        let neighbours = slices().flat_map(|slice| slice.neighbours.values().flatten());
        let area = slices().flat_map(|slice| slice.label.hosts.iter().chain(&slice.label.depots));
        self.out.peers.keep_warm(neighbours.chain(area).copied().collect());
    }

    /// The highest revision on any sealed slice, its own or shown by those who ask it for slices.
    pub fn highest_revision_seen(&self) -> Revision {
        self.stock.highest_revision
    }

    /// The keepers, by the newest slice of this controller's own site.
    pub fn keepers(&self) -> &[ControllerId] {
        self.sites.get(&self.out.me.home_site()).map_or(&[], |own| &own.slice.keepers)
    }

    /// Does all that is due, and says when to call again. It costs nothing after a reading that can wait.
    pub fn advance(&mut self, now: Instant) -> Instant {
        if now < self.out.wake {
            return self.out.wake;
        }
        self.out.now = now;
        if now >= self.next_tick {
            self.out.note_lateness(now - self.next_tick);
            self.out.pace = Pace::of(self.sites.values().flat_map(Site::nodes).map(|node| node.demand(now)));
            let period = self.out.pace.period;
            let missed = (now - self.next_tick).as_micros() / period.as_micros();
            self.next_tick = self.next_tick + period * (missed as u32 + 1);
            self.ticks += 1;
            self.out.tick = Some(self.ticks);
            self.out.peers.tick(now);
        }
        loop {
            self.pass();
            if self.out.peers.looped.is_empty() {
                break;
            }
            std::mem::take(&mut self.out.peers.looped).into_iter().for_each(|message| self.hear(self.out.me, message));
        }
        self.out.peers.flush(now, &mut self.out.actions);
        self.out.wake
    }

    fn pass(&mut self) {
        self.out.wake = self.next_tick;
        let may_act = self.stock.sources.has_caught_up(&mut self.out);
        self.sites.values_mut().for_each(|site| site.advance(may_act, &mut self.out));
        self.stock.advance(&mut self.out);
        self.advance_inquiries();
        self.out.tick = None;
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.out.actions.pop_front()
    }

    pub fn counters(&self) -> Counters {
        self.out.counters
    }
}

fn site_with(sites: &mut BTreeMap<SiteId, Site>, link: LinkId) -> Option<&mut Site> {
    sites.values_mut().find(|site| site.devices.has_link(link))
}
