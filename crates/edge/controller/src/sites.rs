//! All the sites that this controller may host, and which of them a pass must look at.
//!
//! The head of a large feeder stands by for a hundred sites and makes a pass for every packet. So a standby with
//! nothing to look into *dozes*: until its own next deadline, the next tick, or something that comes for it.

use std::collections::{BTreeMap, BTreeSet};

use poletop_plan::{ControllerId, SiteId};

use crate::outside::Outside;
use crate::site::Site;
use crate::{Instant, LinkId};

#[derive(Default)]
pub struct Sites {
    entries: BTreeMap<SiteId, Entry>,
    /// All else that a standby's decisions rest on, as it was at the last pass.
    may_act: bool,
    away: BTreeSet<ControllerId>,
}

struct Entry {
    dozing_until: Option<Instant>,
    /// Boxed, so that passing over it touches little memory.
    site: Box<Site>,
}

impl Entry {
    fn wake(&mut self) -> &mut Site {
        self.dozing_until = None;
        &mut self.site
    }
}

impl Sites {
    pub fn insert(&mut self, site: Site) {
        self.entries.insert(site.slice.label.site, Entry { dozing_until: None, site: Box::new(site) });
    }

    pub fn remove(&mut self, id: SiteId) -> Option<Site> {
        self.entries.remove(&id).map(|entry| *entry.site)
    }

    pub fn get(&self, id: SiteId) -> Option<&Site> {
        self.entries.get(&id).map(|entry| &*entry.site)
    }

    pub fn get_mut(&mut self, id: SiteId) -> Option<&mut Site> {
        self.entries.get_mut(&id).map(Entry::wake)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Site> {
        self.entries.values().map(|entry| &*entry.site)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Site> {
        self.entries.values_mut().map(Entry::wake)
    }

    /// Every site that is held, or is being looked into, is among these.
    pub fn awake_mut(&mut self) -> impl Iterator<Item = &mut Site> {
        self.entries.values_mut().filter(|entry| entry.dozing_until.is_none()).map(Entry::wake)
    }

    /// Nearly all that comes on a link is for a site that is awake.
    pub fn with_link(&mut self, link: LinkId) -> Option<&mut Site> {
        let awake = self.entries.values().filter(|entry| entry.dozing_until.is_none());
        let found = awake.chain(self.entries.values()).find(|entry| entry.site.devices.has_link(link))?;
        self.get_mut(found.site.slice.label.site)
    }

    /// `may_act` is false while a restarted controller has yet to hear whether its slices are the newest.
    pub fn advance(&mut self, may_act: bool, out: &mut Outside) {
        self.advance_some(out.tick.is_some() || may_act != self.may_act, may_act, out);
        self.may_act = may_act;
        if self.away != out.away {
            self.away.clone_from(&out.away);
            // Reserves go on watch, or off it. A tick's work must not be done twice.
            let tick = out.tick.take();
            self.advance_some(true, may_act, out);
            out.tick = tick;
        }
    }

    fn advance_some(&mut self, all: bool, may_act: bool, out: &mut Outside) {
        for Entry { dozing_until, site } in self.entries.values_mut() {
            if all || dozing_until.is_none_or(|until| out.due(until)) {
                let deadline = out.earliest_deadline_of(|out| site.advance(may_act, out));
                *dozing_until = site.may_doze().then_some(deadline);
            }
        }
    }
}
