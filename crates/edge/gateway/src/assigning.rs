//! Takes a new assignment. Hosts, fail-safes, revisions and revocations are believed only under a keeper's seal.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_plan::{
    Assignment, Duty, NodeId, Output, Revision, RevokedDigest, SealedAssignment, SignedRevocation, SiteId, Snug,
    TimedAtom,
};
use poletop_protocol::link::Taken;
use poletop_protocol::message::{Age, Narrowing};
use poletop_protocol::timing::{HANDOVER, RETRY};

use crate::authority::Right;
use crate::leaf::Leaf;
use crate::{Gateway, Instant, rollout};

fn outputs_of(assignment: &Assignment) -> impl Iterator<Item = &Output> {
    assignment.duties.iter().flat_map(|duty| duty.outputs.iter())
}

/// A fact may move an output to another scope, and so to another duty.
fn have_the_same_outputs<'a>(one: &'a Assignment, other: &'a Assignment) -> bool {
    let sorted = |duties: &'a [Duty]| {
        let mut all = Vec::from_iter(duties.iter().flat_map(|duty| duty.outputs.iter().map(|it| (&duty.program, it))));
        all.sort_by_key(|&(program, output)| (program, &output.device, &output.name));
        all
    };
    one.dropped == other.dropped && sorted(&one.duties) == sorted(&other.duties)
}

impl Gateway {
    /// `ages` are those of its change and of some before it. One of those may have `narrowed` a timer's atom.
    pub(crate) fn hear_assignment(
        &mut self,
        sealed: SealedAssignment,
        revocations: &[SignedRevocation],
        ages: &[(Revision, Age)],
        narrowed: &[Narrowing],
    ) {
        // Each host that was asked sends a copy, and a seal is dear to check.
        if self.out.disk.saved().assignment.as_ref() == Some(&sealed) {
            self.doubt_atoms(narrowed);
            if revocations.is_empty() {
                return;
            }
        }
        let Some((assignment, sealer)) = sealed.open(&*self.signatures).filter(|(it, _)| it.gateway == self.out.name)
        else {
            return self.out.counters.forged += 1;
        };
        if !self.revocations.bars(sealer) && self.are_sealed(revocations, &assignment) {
            self.learn(revocations);
        }
        let is_newer = match &self.assignment {
            Some(old) => old.revision < assignment.revision,
            // A gateway that was left with no work has none on its disk.
            None => self.devices.outputs.highest_revision() <= assignment.revision,
        };
        // If it follows a revocation that is not known here, the host's reminder will bring a check-in, and then both.
        if is_newer && self.revocations.admits(sealer, assignment.revision) {
            let manifest = sealed.manifest().and_then(|it| self.check_manifest(it, &assignment));
            if manifest.is_none() && !sealed.is_of_an_earlier_release() {
                return self.out.counters.forged += 1;
            }
            self.overrides.holdings.note_assignment(assignment.site, assignment.revision);
            manifest.into_iter().for_each(|manifest| self.overrides.holdings.hear(manifest));
            self.out.disk.change(|saved| saved.assignment = Some(sealed));
            self.leave_atoms();
            self.take_up(assignment, ages);
            self.doubt_atoms(narrowed);
        } else if is_newer && !self.revocations.bars(sealer) {
            // Leaving a host trusts nobody new. A standby can then renew the leases before the revocation ends them.
            self.leaves.iter_mut().for_each(|leaf| leaf.keep_only(&assignment.hosts));
        }
    }

    /// If it is another than `before`. A gateway that has no remit is still checking in.
    pub(crate) fn acknowledge_an_assignment(&mut self, before: Option<Revision>, giver: NodeId) {
        if let Some((own, remit)) =
            self.assignment.as_ref().filter(|own| Some(own.revision) > before).zip(self.hosts.remit)
        {
            let taken = Taken::Assignment { revision: own.revision, remit: remit.revision };
            self.out.links.acknowledge(taken, giver, self.hosts.ids());
        }
    }

    /// The assignment is about to be replaced, and its plans may never have commanded the timers.
    fn leave_atoms(&mut self) {
        let Some(own) = &self.assignment else { return };
        for timer in outputs_of(own).filter(|output| output.atom() == Some(&TimedAtom::NEVER)) {
            self.devices.states.doubt_atom(timer, true, self.out.now);
        }
        self.replaced = Some((own.revision, self.out.now));
    }

    /// Timers must not count through the changes that were missed before the present assignment. The first copy of that may come
    /// from a depot, or from a host that has restarted, and neither can tell of them.
    fn doubt_atoms(&mut self, narrowed: &[Narrowing]) {
        let is_missed = |before: Revision, change: &Narrowing| change.revision > before;
        let replaced = self.replaced.take_if(|it| narrowed.iter().any(|change| is_missed(it.0, change)));
        let Some(((before, at), own)) = replaced.zip(self.assignment.as_ref()) else { return };
        let timers = Output::timers(outputs_of(own));
        for missed in narrowed.iter().filter(|change| is_missed(before, change)) {
            for timer in missed.timers.iter().filter_map(|&place| timers.get(place as usize)) {
                self.devices.states.doubt_atom(timer, missed.is_certain, at);
            }
        }
    }

    /// The keepers say that no slice of this revision has the gateway, so no controller has an assignment to send it.
    pub(crate) fn give_up_duties(&mut self, revision: Revision) {
        if let Some(old) = self.assignment.clone().filter(|old| old.revision < revision) {
            self.out.disk.change(|saved| saved.assignment = None);
            self.take_up(Assignment { revision, duties: Vec::new(), dropped: Vec::new(), ..old }, &[]);
        }
    }

    /// Whether these are the assignment's revocations, or all of them that are not known here. A signature alone is not
    /// enough, since only the keepers know which administrators have been revoked.
    fn are_sealed(&self, revocations: &[SignedRevocation], assignment: &Assignment) -> bool {
        let with_known = revocations.iter().chain(&self.out.disk.saved().revocations);
        [RevokedDigest::of(revocations), RevokedDigest::of(with_known)].contains(&assignment.revocations)
    }

    /// Stops at the first that no administrator has signed.
    pub(crate) fn learn(&mut self, revocations: &[SignedRevocation]) {
        for revocation in revocations {
            if self.revocations.knows(revocation) {
                continue;
            }
            if !self.revocations.learn(std::slice::from_ref(revocation), &*self.signatures) {
                return self.out.counters.forged += 1;
            }
            let mut cut_off = self.out.links.raise_floors(self.revocations.floors());
            if let Some(revoked) = revocation.revoked().map(NodeId::of) {
                self.out.links.revoke(revoked);
                cut_off.push(revoked);
            }
            self.permits.distrust(&self.revocations);
            self.distrust_barred_directives();
            for revoked in cut_off {
                self.hosts.distrust(revoked);
                self.leaves.iter_mut().for_each(|leaf| leaf.forget(revoked));
                self.devices.outputs.void_grants(|host| host == revoked, self.out.now);
            }
            self.out.disk.change(|saved| saved.revocations.push(revocation.clone()));
        }
    }

    /// Whether a newer assignment has had time to come, and has not.
    pub(crate) fn has_long_been_behind(&mut self) -> bool {
        let is_behind = self.hosts.is_behind(self.assignment.as_ref());
        self.behind_since = if is_behind { self.behind_since.min(self.out.now) } else { Instant::NEVER };
        self.out.has_come(self.behind_since + RETRY)
    }

    /// Until the soonest deadline of those changes that are new here.
    fn time_left(&self, site: SiteId, ages: &[(Revision, Age)]) -> Duration {
        let own = self.assignment.as_ref().map(|own| own.revision);
        let round_trip = self.served_by().map(|host| self.out.links.round_trip(host));
        // Its new hosts list their site's changes. Its old ones have served it, and would have spoken of any so old that concerned it.
        let has_moved = self.assignment.as_ref().is_some_and(|own| own.site != site);
        let current_since = self.permits.doubt.unserved;
        let is_anothers = |age: Duration| {
            let saved = self.out.now - age;
            has_moved && current_since < saved && saved + HANDOVER < self.behind_since.min(self.out.now)
        };
        let (earlier, last) = ages.split_at(ages.len().saturating_sub(1));
        let earlier = earlier.iter().filter(|(_, age)| !age.known().is_some_and(is_anothers));
        let missed = earlier.chain(last).filter(|&&(revision, _)| Some(revision) > own);
        missed.map(|&(_, age)| rollout::time_left(age, round_trip)).fold(rollout::ROLLOUT, Duration::min)
    }

    fn take_up(&mut self, assignment: Assignment, ages: &[(Revision, Age)]) {
        self.note_if_unserved();
        let deadline = self.out.now + self.time_left(assignment.site, ages);
        let served_by = self.served_by();
        let (now, out) = (self.out.now, &mut self.out);
        out.notice(format!("has its assignment of revision {}", assignment.revision));
        if served_by.is_some() {
            out.links.note_change_of_plan();
        }
        self.hosts.follow(&assignment.hosts, out);
        if !self.assignment.as_ref().is_some_and(|old| have_the_same_outputs(old, &assignment)) {
            self.hosts.outputs_since = assignment.revision;
        }
        self.devices.follow(&assignment, deadline, out);
        let before =
            self.assignment.as_ref().map_or(Revision(assignment.revision.0.saturating_sub(1)), |it| it.revision);
        let was_serving = |device: &_| self.permits.rights.to(device, before, out) == Right::Write;
        self.devices.states.blind_new_timers(assignment.revision, was_serving);
        self.leaves.iter_mut().for_each(|leaf| leaf.follow(&assignment, now));
        for duty in &assignment.duties {
            if let Some(leaf) = self.leaves.iter_mut().find(|leaf| leaf.is_for(duty)) {
                leaf.add(duty, assignment.revision, deadline, &mut self.devices, out);
            } else {
                let mut leaf = Leaf::new(duty.clone(), &assignment, deadline, &mut self.devices, out);
                if let Some(host) = served_by {
                    leaf.begin_quietly(host);
                }
                self.leaves.push_snug(leaf);
            }
        }
        for (input, ranges) in self.leaves.iter().flat_map(Leaf::inputs_with_ranges) {
            self.devices.sensors.note_ranges(input, ranges);
        }
        self.order_leaves();
        self.permits.note_assignment(self.assignment.as_ref(), &assignment, now);
        self.overrides.note_assignment(&assignment);
        // Within a generation, revisions leap only after a loss or a restore.
        let leap_of = |it: Revision| it.max(Revision::first_of(assignment.revision.generation())).last_before_a_leap();
        if self.assignment.as_ref().is_some_and(|old| leap_of(old.revision) < assignment.revision) {
            self.showings.begin();
        }
        self.devices.outputs.clearance.note_site(assignment.site);
        self.booklet.is_needed = self.devices.timetables.are_read();
        if assignment.duties.is_empty() {
            self.booklet.note_idleness();
        }
        self.assignment = Some(assignment);
        self.follow_permits();
    }

    /// Some have been added.
    fn order_leaves(&mut self) {
        self.leaves.sort_by_key(Leaf::revision);
        let mut expected = BTreeMap::new();
        self.leaves.iter().for_each(|leaf| leaf.expect(&mut expected));
        self.out.links.expect(&expected);
    }
}
