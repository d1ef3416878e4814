//! Hands each thing that arrives to the piece of the controller that it is for.

use poletop_device::FromDevice;
use poletop_plan::ControllerId;

use crate::peers::Received;
use crate::site::Site;
use crate::timing::USELESS_ROUND_TRIP;
use crate::wire::{Flags, Health, Message};
use crate::{Controller, Instant, LinkId, Remote};

impl Controller {
    /// Something has happened that the next `advance` must look at.
    pub(crate) fn stir(&mut self, now: Instant) {
        (self.out.now, self.out.wake) = (now, now);
    }

    pub(crate) fn admits(&mut self, peer: ControllerId) -> bool {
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
                let has_heartbeat = messages.iter().any(Message::is_heartbeat);
                self.out.counters.frames_in += frames.max(has_heartbeat.into()) as u64;
                messages.into_iter().for_each(|message| self.hear(from, message));
            }
            Received::NewSession => {
                self.stock.hear_new_session(from, &mut self.out);
                self.sites.iter().for_each(|site| site.send_heartbeat(from, false, &mut self.out));
            }
        }
    }

    pub(crate) fn hear(&mut self, from: ControllerId, message: Message) {
        let out = &mut self.out;
        match message {
            Message::Heartbeat { site, epoch, health, next_in } => {
                match self.sites.get_mut(site.unwrap_or(from.home_site())) {
                    Some(site) => site.hear_heartbeat(from, epoch, health, next_in.duration(), out),
                    None => {
                        out.behind = true;
                        self.stock.sources.hear_of_host(from);
                    }
                }
            }
            Message::Pulse(epoch, next_in) => {
                self.hear(from, Message::Heartbeat { site: None, epoch, health: Health::Well, next_in });
            }
            Message::Missed(site, plan, by) => {
                self.sites.get_mut(site).into_iter().for_each(|site| site.hear_missed(from, plan, by, out));
            }
            Message::Ping(stamp) => {
                out.send(from, Message::Pong(stamp));
                // It may be about to take a site from us for want of one heartbeat.
                self.sites.iter().for_each(|site| site.send_heartbeat(from, true, out));
            }
            Message::Seek(site, stamp) => {
                if let Some(is_staying) = self.sites.get(site).and_then(|site| site.is_staying(out)) {
                    out.send(from, Message::Found { site, stamp, is_staying });
                }
            }
            Message::Found { stamp, .. } if out.now - stamp.before(out.now) > USELESS_ROUND_TRIP => {}
            Message::Found { site: neighbour, is_staying, .. } => {
                self.sites.awake_mut().for_each(|site| site.hear_found(from, neighbour, is_staying));
            }
            Message::Have(theirs) => self.stock.hear_have(from, theirs, out),
            Message::HaveStill { digest, newest } => self.stock.hear_have_still(from, digest, newest, out),
            Message::Stocked { is_empty, newer } => self.stock.hear_stocked(from, is_empty, &newer, out),
            Message::Offers(offers) => {
                for offer in &offers {
                    self.sites.get_mut(offer.site).into_iter().for_each(|site| site.hear_stocked(from, offer.revision));
                }
                self.stock.hear_offers(from, &offers, false, out);
            }
            Message::Want(sites) => self.stock.hear_want(out.now, from, &sites),
            message => self.hear_neighbour(from, &message),
        }
    }

    fn hear_neighbour(&mut self, controller: ControllerId, message: &Message) {
        let out = &mut self.out;
        let Some(boot) = out.peers.boot_of(controller) else { return };
        let from = Remote { controller, boot, number: 0 };
        if self.sites.awake_mut().any(|site| site.hear_neighbour(from, message, out)) {
            return;
        }
        match *message {
            Message::Call { channel, site, .. } if self.sites.get(site).is_some_and(Site::is_held) => {
                out.behind = true;
                out.send(controller, Message::ChildNotReady(channel));
            }
            Message::Up(ref frame) => {
                let mut parts = self.sites.iter().flat_map(|site| &site.slice.parts);
                out.behind |= !parts.any(|part| part.plan == frame.channel.plan);
                if !frame.flags.contains(Flags::UNANSWERED)
                    && self.sites.iter().any(|site| site.has_just_left(frame.channel.plan, out.now))
                {
                    out.send(controller, Message::ParentMoved(frame.channel));
                }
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
        if let Some(site) = self.sites.with_link(link) {
            site.devices.link_opened(now, link);
        }
    }

    pub fn handle_link_message(&mut self, now: Instant, link: LinkId, message: FromDevice) {
        self.out.now = now;
        self.out.counters.readings += u64::from(matches!(message, FromDevice::Reading { .. }));
        self.hear_peeked(now, link, &message);
        if self.sites.with_link(link).is_some_and(|site| site.hear_device(link, message, &mut self.out)) {
            self.stir(now);
        }
    }

    pub fn handle_link_closed(&mut self, now: Instant, link: LinkId) {
        self.stir(now);
        if let Some(site) = self.sites.with_link(link) {
            site.devices.link_closed(now, link);
        }
    }
}
