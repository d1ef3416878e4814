//! Takes a new assignment. Hosts, fail-safes and revisions are believed only under a keeper's seal.

use std::collections::BTreeMap;

use poletop_plan::{Assignment, NodeId, Revision, SealedAssignment, SignedRevocation};

use crate::Gateway;
use crate::leaf::Leaf;

impl Gateway {
    pub(crate) fn hear_assignment(&mut self, sealed: SealedAssignment, revocations: &[SignedRevocation]) {
        revocations.iter().for_each(|revocation| self.learn(revocation));
        let Some((assignment, sealer)) = sealed.open(&*self.signatures).filter(|(it, _)| it.gateway == self.out.name)
        else {
            return self.out.counters.forged += 1;
        };
        // If it follows a revocation that is not known here, the host's reminder will bring a check-in, and then both.
        let is_newer = self.assignment.as_ref().is_none_or(|old| old.revision < assignment.revision);
        if is_newer && self.revocations.admits(sealer, assignment.revision) {
            self.out.disk.change(|saved| saved.assignment = Some(sealed));
            self.take_up(assignment);
        } else if is_newer && !self.revocations.contains(sealer) {
            // Leaving a host trusts nobody new. A standby can then renew the leases before the revocation ends them.
            self.leaves.iter_mut().for_each(|leaf| leaf.keep_only(&assignment.hosts));
        }
    }

    /// The keepers say that no slice of this revision has the gateway, so no controller has an assignment to send it.
    pub(crate) fn give_up_duties(&mut self, revision: Revision) {
        if let Some(old) = self.assignment.clone().filter(|old| old.revision < revision) {
            self.out.disk.change(|saved| saved.assignment = None);
            self.take_up(Assignment { revision, duties: Vec::new(), ..old });
        }
    }

    fn learn(&mut self, revocation: &SignedRevocation) {
        if self.revocations.learn(std::slice::from_ref(revocation), &*self.signatures) {
            let revoked = NodeId::of(&revocation.name);
            self.out.links.revoke(revoked);
            self.hosts.distrust(revoked);
            self.permits.distrust(revoked);
            self.leaves.iter_mut().for_each(|leaf| leaf.forget(revoked));
            self.devices.outputs.revoke(revoked, self.out.now);
            self.out.disk.change(|saved| saved.revocations.push(revocation.clone()));
        }
    }

    fn take_up(&mut self, assignment: Assignment) {
        let (now, out) = (self.out.now, &mut self.out);
        out.notice(format!("has its assignment of revision {}", assignment.revision));
        self.hosts.follow(&assignment.hosts, out);
        self.devices.follow(&assignment, out);
        for leaf in &mut self.leaves {
            let is_current = assignment.duties.iter().any(|duty| leaf.is_for(duty));
            leaf.follow(now, is_current, &assignment);
        }
        for duty in &assignment.duties {
            if !self.leaves.iter().any(|leaf| leaf.is_for(duty)) {
                self.leaves.push(Leaf::new(duty.clone(), &assignment, &mut self.devices, out));
            }
        }
        self.leaves.sort_by_key(Leaf::revision);
        let mut expected = BTreeMap::new();
        self.leaves.iter().for_each(|leaf| leaf.expect(&mut expected));
        out.links.expect(&expected);
        self.permits.note_assignment(self.assignment.as_ref(), &assignment, now);
        self.assignment = Some(assignment);
        self.follow_permits();
    }
}
