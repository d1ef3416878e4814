//! Takes a permit, and tells the rest of the gateway what follows from it.

use poletop_plan::permit::{Permit, SealedPermits};
use poletop_plan::{Assignment, DeviceName, KeyId, NodeId, Revision};

use super::Permits;
use crate::Gateway;
use crate::outputs::Port;
use crate::states::Trust;

impl Gateway {
    /// The answer to [`Action::LetGo`](crate::Action::LetGo).
    pub fn handle_let_go(&mut self, device: &DeviceName) {
        self.permits.letting_go.note_let_go(device);
        self.devices.outputs.note_let_go(device);
    }

    /// Whether each output at which an earlier start may have left a setpoint has been written since, or is another gateway's.
    pub fn has_made_good_its_last_start(&self) -> bool {
        let is_current = |own: &Assignment| own.revision >= self.permits.revision() || own.is_empty();
        let knows_its_outputs = self.permits.has_one() && self.assignment.as_ref().is_some_and(is_current);
        knows_its_outputs && !self.devices.outputs.ports().iter().any(Port::awaits_a_write)
    }

    /// Whether its latest permit of this start names the device.
    pub fn is_permitted(&self, device: &DeviceName) -> bool {
        self.permits.rights.names(device)
    }

    /// While this is so, it asks for a permit with other terms, though its assignment needs none.
    pub fn want_a_permit(&mut self, is_wanted: bool) {
        self.permits.is_wanted = is_wanted;
    }

    /// Whether it has a permit of this start, and every override that was in force by then.
    pub fn has_its_overrides(&self) -> bool {
        self.permits.has_one() && !self.overrides.is_behind_its_permit()
    }

    pub(crate) fn hear_permits(&mut self, from: NodeId, sealed: &SealedPermits) {
        let me = NodeId::of(&self.out.name);
        let Some(permit) = sealed.permits.iter().find(|it| it.gateway == me && self.permits.awaits(it)) else { return };
        if !self.out.links.may_show_a_seal(from) {
            return;
        }
        let Some(sealer) = sealed.sealer(&*self.signatures).filter(|&sealer| !self.revocations.bars(sealer)) else {
            self.out.links.note_forgery(from);
            return self.out.counters.forged += 1;
        };
        if self.permits.letting_go.must_finish_before(&permit.terms) {
            return self.permits.hurry_the_driver(&permit.terms, &mut self.out);
        }
        if self.is_stopped {
            self.kept.stopped = None;
            return self.permits.note_answer(permit, sealer, &mut self.out);
        }
        self.take_permit(permit, sealer);
    }

    fn take_permit(&mut self, permit: &Permit, sealer: KeyId) {
        self.hosts.add_likely_hosts(&permit.hosts, &mut self.out);
        self.out.notice(format!("has permit {}", permit.number));
        // Were a thief's revision to count beyond this, the assignment that revokes the thief would look old.
        let credible = permit.revision.min(self.revocations.last_revision());
        if !permit.is_assigned() {
            self.give_up_duties(credible);
        }
        if !permit.hosts.is_empty() {
            self.permits.hosts_known = credible;
        }
        for (device, output) in self.permits.witness.follow(permit, &mut self.out) {
            self.devices.outputs.recall_afresh(&device, &output, self.out.now);
        }
        for row in permit.states.iter().filter(|row| !self.permits.letting_go.holds(&row.device)) {
            self.devices.outputs.hear_of_a_debt(row, self.out.now);
        }
        // Keepers that have lost their log may not know better, but a disk does.
        if permit.is_first && self.out.disk.saved().devices.is_empty() {
            self.devices.states.trust_new_timers(&permit.terms.devices);
        }
        // Its last writer may only just have let go. The silence after a start covers a first permit.
        let saved = self.out.disk.saved();
        let brings_a_device = saved.number > 0 && permit.terms.devices.iter().any(|it| !saved.devices.contains(it));
        let take = if self.permits.repeats_the_last(permit) { Permits::note_answer } else { Permits::take };
        take(&mut self.permits, permit, sealer, &mut self.out);
        self.overrides.note_permit(permit.in_force(), self.out.now);
        self.booklet.note_permit(permit, self.out.now);
        self.devices.outputs.note_permit(self.out.now);
        self.hosts.search_again();
        if brings_a_device {
            self.devices.outputs.note_handover(self.out.now);
        }
        self.take_copies();
        self.follow_permits();
    }

    pub(crate) fn wait_for_a_newer_permit(&mut self) {
        self.permits.doubt.note_clearance(self.devices.outputs.clearance.last_met(), self.out.now);
        let waits = self.permits.doubt.trust(&mut self.out) == Trust::Waiting;
        self.devices.outputs.saves.doubts_its_permit = waits;
    }

    /// Tells each output what may now be done to it.
    pub(crate) fn follow_permits(&mut self) {
        self.bound_outputs();
        let lacks = self.overrides.is_behind_its_permit();
        let Gateway { permits, assignment, devices, leaves, hosts, out, .. } = self;
        let lacked = std::mem::replace(&mut devices.outputs.saves.lacks_an_override, lacks);
        // The rows that they remember may bound the fail-safes which their word lets it write.
        permits.rights.note_remembered(|| hosts.remembered_remit().filter(|_| !devices.states.awaits_the_hosts_rows()));
        permits.rights.note_newest_remembered(hosts.newest_remembered);
        let has_news = permits.review(assignment.as_ref(), out) || lacked != lacks;
        if has_news {
            hosts.remit = permits.rights.remit(assignment.as_ref());
            let assigned = assignment.as_ref().map_or(Revision(0), |own| own.revision);
            permits.tell(&mut devices.outputs, assigned, out);
            leaves.iter_mut().for_each(|leaf| leaf.serve_again());
        }
    }
}
