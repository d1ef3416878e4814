//! The controller's connections to gateways.

mod lazy;
mod native;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lazy::Lazy;
use mio::{Registry, Token};
use native::Link;
use poletop_controller::LinkId;
use poletop_device::{LinkEvent, ToDevice};
use poletop_trust::{Credentials, Role};
use rustc_hash::FxHashMap;
use rustls::ClientConfig;
use slab::Slab;

use crate::config::Gateway;
use crate::host::Host;

/// To connect and finish the handshake.
const OPEN_TIME: Duration = Duration::from_secs(5);
/// The most that is read from one link before the others, and the controller, have their turn.
const READ_SIZE: usize = 64 << 10;

pub struct Links {
    registry: Registry,
    gateways: Vec<Destination>,
    /// A link's token is its place here.
    slots: Slab<Slot>,
    by_id: FxHashMap<LinkId, usize>,
    /// Slots that may have something to read.
    ready: Vec<usize>,
    /// Links that failed outside `read`, which will report them.
    failed: Vec<LinkId>,
    buffer: Vec<u8>,
    encoded: Vec<u8>,
    lazy: Lazy,
    pub failures: u64,
}

struct Destination {
    name: String,
    host: Host,
    tls: Arc<ClientConfig>,
    /// So that an outage is logged once, and not for every attempt.
    failing: bool,
}

struct Slot {
    id: LinkId,
    gateway: usize,
    link: Link,
    /// `None` once it is open.
    open_by: Option<Instant>,
}

impl Destination {
    fn new(gateway: &Gateway, credentials: &Credentials) -> Destination {
        let name = gateway.name.clone();
        let tls = credentials.client_config(move |who| who.role == Role::Gateway && who.name == name);
        let host = Host::new(gateway.address.as_str());
        Destination { name: gateway.name.clone(), host, tls: tls.into(), failing: false }
    }
}

impl Links {
    /// It takes the registry's tokens from 0 up.
    pub fn new(registry: Registry, gateways: &[Gateway], credentials: &Credentials) -> io::Result<Links> {
        Ok(Links {
            registry,
            gateways: gateways.iter().map(|gateway| Destination::new(gateway, credentials)).collect(),
            slots: Slab::new(),
            by_id: FxHashMap::default(),
            ready: Vec::new(),
            failed: Vec::new(),
            buffer: vec![0; READ_SIZE],
            encoded: Vec::new(),
            lazy: Lazy::new()?,
            failures: 0,
        })
    }

    pub fn count(&self) -> usize {
        self.slots.len()
    }

    /// Whether `read` has more to do, with no need to wait.
    pub fn has_work(&self) -> bool {
        !self.ready.is_empty() || !self.failed.is_empty()
    }

    /// A link that is not prompt does not wake the thread. See [`Links::look_at_the_lazy`].
    ///
    /// A new link is prompt. Call this only to change that: telling a link to be as it already is makes it fail.
    pub fn attend(&mut self, id: LinkId, promptly: bool) {
        let Some(&key) = self.by_id.get(&id) else { return };
        self.lazy.is_in_use |= !promptly;
        let (lazy, prompt) = (self.lazy.registry(), &self.registry);
        let (from, to) = if promptly { (lazy, prompt) } else { (prompt, lazy) };
        if let Err(error) = self.slots[key].link.move_to(from, to, Token(key)) {
            self.fail(key, &error);
        }
    }

    pub fn next_look(&self) -> Option<Instant> {
        self.lazy.next_look()
    }

    /// `due` is when the controller wanted to be woken. It may then choose readings, and should have the latest.
    pub fn look_at_the_lazy(&mut self, now: Instant, due: Instant) {
        for event in self.lazy.look(now, now >= due).into_iter().flatten() {
            wake(&mut self.slots, &mut self.ready, event);
        }
    }

    pub fn open(&mut self, now: Instant, id: LinkId, gateway: u32) {
        let gateway = gateway as usize;
        let (destination, entry) = (&self.gateways[gateway], self.slots.vacant_entry());
        let address = destination.host.address().ok_or_else(|| io::Error::other("its name is not resolved"));
        let token = Token(entry.key());
        match address.and_then(|address| Link::connect(address, destination.tls.clone(), &self.registry, token)) {
            Ok(link) => {
                self.by_id.insert(id, entry.key());
                entry.insert(Slot { id, gateway, link, open_by: Some(now + OPEN_TIME) });
            }
            Err(error) => self.note_failure(id, gateway, &error),
        }
    }

    pub fn send(&mut self, id: LinkId, messages: &[ToDevice]) {
        let Some(&key) = self.by_id.get(&id) else { return };
        if let Err(error) = self.slots[key].link.send(messages, &mut self.encoded) {
            self.fail(key, &error);
        }
    }

    pub fn close(&mut self, id: LinkId) {
        if let Some(key) = self.by_id.remove(&id) {
            self.slots.remove(key).link.close();
        }
    }

    pub fn handle_readiness(&mut self, event: &mio::event::Event) {
        wake(&mut self.slots, &mut self.ready, event);
    }

    /// Gives each ready link one turn.
    pub fn read(&mut self, mut report: impl FnMut(LinkId, LinkEvent)) {
        let mut ready = std::mem::take(&mut self.ready);
        ready.retain(|&key| {
            let Some(Slot { id, gateway, link, open_by }) = self.slots.get_mut(key) else { return false };
            let turn = link.turn(&mut self.buffer, |event| {
                if event == LinkEvent::Opened {
                    *open_by = None;
                    let destination = &mut self.gateways[*gateway];
                    if std::mem::take(&mut destination.failing) {
                        tracing::info!(gateway = destination.name, "reached the gateway again");
                    }
                }
                report(*id, event);
            });
            turn.inspect_err(|error| self.fail(key, error)).unwrap_or(false)
        });
        self.ready = ready;
        self.failed.drain(..).for_each(|id| report(id, LinkEvent::Closed));
    }

    /// Gives up on the links that have taken too long to open. This looks at every link, so call it seldom.
    pub fn expire(&mut self, now: Instant) {
        let late = self.slots.iter().filter(|(_, slot)| slot.open_by.is_some_and(|by| by <= now));
        for key in late.map(|(key, _)| key).collect::<Vec<_>>() {
            self.fail(key, &io::ErrorKind::TimedOut.into());
        }
    }

    fn fail(&mut self, key: usize, error: &io::Error) {
        let Slot { id, gateway, .. } = self.slots.remove(key);
        self.by_id.remove(&id);
        self.note_failure(id, gateway, error);
    }

    fn note_failure(&mut self, id: LinkId, gateway: usize, error: &io::Error) {
        self.failed.push(id);
        self.failures += 1;
        let destination = &mut self.gateways[gateway];
        if !std::mem::replace(&mut destination.failing, true) {
            tracing::warn!(gateway = destination.name, %error, "a device link failed");
        }
    }
}

fn wake(slots: &mut Slab<Slot>, ready: &mut Vec<usize>, event: &mio::event::Event) {
    let key = event.token().0;
    if slots.get_mut(key).is_some_and(|slot| slot.link.wake(event)) {
        ready.push(key);
    }
}
