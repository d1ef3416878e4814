//! One controller, as a state machine with no I/O, clock or randomness of its own.
//!
//! The driver hands over all that has arrived with the `handle_*` methods, calls [`Controller::advance`], and carries
//! out each [`Action`] from [`Controller::poll_action`]. It does so again when more arrives, or at the time returned.
//!
//! `inbound` sorts what arrives. A reading goes to `devices`, is chosen and answered in `tree`, travels through `peers`,
//! and goes back out through `devices` as a setpoint. `site` decides who does all that. `stock` brings the slices that
//! say how, and `hosting` takes them in.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod devices;
mod driver;
mod hosting;
mod inbound;
pub mod inspect;
mod outside;
mod pace;
mod peers;
mod site;
mod sites;
mod stock;
#[cfg(test)]
mod tests;
mod time;
mod timing;
mod trace;
mod tree;
mod wire;

use std::collections::BTreeSet;
use std::sync::Arc;

pub use driver::{Action, Config, Counters, LinkId, MAX_PACKET, Route, Routes, SealCheck};
use inspect::Inquiries;
use outside::Outside;
use pace::Pace;
use poletop_plan::{Contact, SealedSlice};
use site::Site;
use sites::Sites;
use stock::{Sources, Stock};
pub use time::Instant;
use timing::TICK;
pub use trace::{Remote, Trace};

pub struct Controller {
    out: Outside,
    sites: Sites,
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
            out: Outside::new(now, &config),
            sites: Sites::default(),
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

    /// Does all that is due, and says when to call again. It costs nothing after a reading that can wait.
    pub fn advance(&mut self, now: Instant) -> Instant {
        if now < self.out.wake {
            return self.out.wake;
        }
        self.out.now = now;
        if now >= self.next_tick {
            self.out.note_lateness(now - self.next_tick);
            self.out.pace = Pace::of(self.sites.iter().flat_map(Site::nodes).map(|node| node.demand(now)));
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
        self.update_sites();
        self.sites.advance(may_act, &mut self.out);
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
