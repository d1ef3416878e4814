//! Takes slices in: checks their seals, and starts, updates or drops the sites that they are for.

use poletop_engine::is_sound;
use poletop_plan::{Contact, ControllerId, Revision, SealedSlice, SiteId, Slice};

use crate::site::Site;
use crate::{Action, Controller, Instant};

impl Controller {
    /// The keeper on this board has every slice of a saved revision. The leader's `push` sends the changed ones out.
    pub fn publish(&mut self, now: Instant, slices: Vec<SealedSlice>, push: bool) {
        self.stir(now);
        let own = self.stock.publish(slices, push, &mut self.out);
        self.accept(own, true);
    }

    pub(crate) fn accept(&mut self, slices: Vec<SealedSlice>, is_fresh: bool) {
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
        match self.sites.get_mut(slice.label.site) {
            Some(site) => site.receive(slice, &mut self.out),
            None => self.sites.insert(Site::new(slice, self.routes.clone(), &mut self.out)),
        }
    }

    /// Changes to the slices that holders have kept back for long enough.
    pub(crate) fn update_sites(&mut self) {
        let updated = self.sites.awake_mut().filter_map(|site| site.update_if_due(&mut self.out).then_some(()));
        if updated.count() > 0 {
            self.follow_slices();
        }
    }

    fn leave(&mut self, site: SiteId) {
        if let Some(mut site) = self.sites.remove(site) {
            site.devices.close(&mut self.out);
        }
    }

    pub(crate) fn introduce(&mut self, contacts: &[Contact]) {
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
        if let Some(own) = self.sites.get(self.out.me.home_site()) {
            self.stock.follow_own(&own.slice, &mut self.out).into_iter().for_each(|site| self.leave(site));
        }
        let slices = || self.sites.iter().map(Site::newest_slice);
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
        self.sites.get(self.out.me.home_site()).map_or(&[], |own| &own.slice.keepers)
    }
}
