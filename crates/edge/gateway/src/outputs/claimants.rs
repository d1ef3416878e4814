//! The programs that claim one leased output, as they come and go.
//!
//! Each has a port of its own, which takes answers, keeps leases and fails safe just as if it were alone. But its writes go no
//! further: the last is the program's claim, and [`merging`](super::merging) makes the output's own write of them all.

use std::collections::BTreeSet;

use poletop_number::Number;
use poletop_plan::{Assignment, Command, Duty, Output, OutputKind, ProgramName, Revision, Snug};
use poletop_protocol::timing::PATIENCE;

use super::{Basis, Offer, Outputs, Port};
use crate::Instant;

#[derive(Clone, Debug)]
pub struct Claimant {
    pub program: ProgramName,
    pub port: Port,
    pub standing: Membership,
    /// The last assignment that had no plan for it but the one that it was on. Any later save may have changed it, since the plans
    /// between may never come.
    current_at: Revision,
    /// The end of its claim, as that was last traced. `None` once it has gone.
    pub traced_until: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Membership {
    /// It has come to an output that is in service, which goes on without it until its first claim.
    Joining,
    /// Until its first claim it counts as its fail-safe.
    Member,
    /// The assignment of this revision lacks it. Its last claim counts until the output may be loosened.
    /// If it was a member and has made none, this fail-safe counts, with its plan's revision.
    Leaving(Revision, Option<(Revision, Number)>),
    Gone,
}

impl Outputs {
    /// Takes up the outputs of an assignment. `deadline` is when they leave older plans, whatever they lose by it.
    pub fn follow_assignment(&mut self, assignment: &Assignment, deadline: Instant, now: Instant) {
        let Assignment { revision, ref duties, ref dropped, .. } = *assignment;
        self.merges_claims |= assignment.merges_claims;
        self.ports.each(|port| port.follow_a_missed_stop(&assignment.drops));
        let all = duties.iter().flat_map(|duty| duty.outputs.iter().map(move |output| (duty, output)));
        let (claimed, own): (Vec<_>, Vec<_>) =
            all.partition(|(_, it)| self.merges_claims && it.kind.failsafe().is_some());
        if self.merges_claims {
            self.follow_claimants(&claimed, revision, deadline, now);
        }
        let merged = Vec::from_iter(self.ports.iter().filter_map(Port::as_claimed));
        let own = own.into_iter().map(|(duty, output)| (duty.revision, output));
        self.follow(own.chain(merged.iter().map(|output| (revision, output))), (revision, dropped), now);
    }

    fn follow_claimants(&mut self, claimed: &[(&Duty, &Output)], revision: Revision, deadline: Instant, now: Instant) {
        self.ports.iter_mut().for_each(Port::give_main_its_own_port);
        let mut served = BTreeSet::new();
        for &(duty, output) in claimed {
            let own = self.find_or_add(output, now);
            served.insert((own.place, &duty.program));
            let is_in_service = self.ports[own].claimants.iter().any(Claimant::has_claimed);
            let last_assignment = self.ports[own].floor;
            let claimant = self.ports[own].claimant(&duty.program, now);
            if claimant.port.newest_plan().is_none_or(|newest| newest <= claimant.port.basis.revision) {
                claimant.current_at = last_assignment;
            }
            if !claimant.is_served() {
                claimant.join(is_in_service.then_some(deadline.max(now + PATIENCE)));
            }
            // Its claim is traced again, which dates the assignment.
            claimant.traced_until = claimant.port.last().map_or(claimant.traced_until, |_| Some(Instant::LONG_AGO));
            let before = claimant.port.assigned.take();
            claimant.port.serve(duty.revision, &output.kind, before, now);
        }
        for (place, port) in self.ports.iter_mut().enumerate() {
            let has_left = |it: &&mut Claimant| it.is_served() && !served.contains(&(place, &it.program));
            port.claimants.iter_mut().filter(has_left).for_each(|claimant| claimant.leave(revision));
            if port.is_merging() {
                port.floor = revision;
            } else {
                for claimant in &mut port.claimants {
                    claimant.go(now);
                    // Traces know a write by its version.
                    port.writer.version = port.writer.version.max(claimant.port.writer.version);
                }
            }
        }
    }
}

impl Claimant {
    pub fn is_served(&self) -> bool {
        matches!(self.standing, Membership::Joining | Membership::Member)
    }

    /// Whether it has made a numbered write, and that counts.
    pub fn has_claimed(&self) -> bool {
        self.standing != Membership::Gone && self.port.last().is_some_and(|last| !last.is_unnumbered())
    }

    pub fn is_joining(&self) -> bool {
        self.standing == Membership::Joining && self.port.last().is_none()
    }

    /// Whether its newest plan may have a change that was saved by this revision.
    pub fn may_have_changed_by(&self, revision: Revision) -> bool {
        self.port.newest_plan() <= Some(revision) || self.current_at.max(self.port.basis.revision) < revision
    }

    /// Whether such a plan may yet tighten its claim.
    pub fn is_behind(&self, revision: Revision, now: Instant) -> bool {
        let Some(newest) = self.port.newest_plan().filter(|_| self.may_have_changed_by(revision)) else { return false };
        let is_computing = self.is_joining() || self.port.last().is_some_and(|last| last.deadline() > Some(now));
        is_computing && self.port.basis.revision < newest && self.port.loosens_under < newest
    }

    /// An output that is in service gives it until some time to make its first claim.
    fn join(&mut self, awaited_until: Option<Instant>) {
        self.standing = Membership::Member;
        if let Some(until) = awaited_until.filter(|_| self.port.last().is_none()) {
            (self.standing, self.port.basis.expires) = (Membership::Joining, until);
        }
    }

    /// The fail-safe that it counts as, since it has yet to write.
    pub fn unspoken_failsafe(&self) -> Option<(Revision, Number)> {
        match self.standing {
            _ if self.port.last().is_some() => None,
            Membership::Member => self.port.assigned_failsafe(),
            Membership::Leaving(_, failsafe) => failsafe,
            Membership::Joining | Membership::Gone => None,
        }
    }

    fn leave(&mut self, revision: Revision) {
        self.standing = Membership::Leaving(revision, self.unspoken_failsafe());
        self.port.assigned = None;
    }

    pub fn go(&mut self, now: Instant) {
        self.standing = Membership::Gone;
        self.port.end_claim_by(now);
        self.port.writer.end_lease_by(now);
    }
}

impl Port {
    /// Whether programs claim it, so that it takes no answers itself.
    pub(super) fn is_merging(&self) -> bool {
        self.claimants.iter().any(Claimant::is_served)
    }

    /// It has been `main`'s alone so far. That program carries on from where it is.
    fn give_main_its_own_port(&mut self) {
        if self.claimants.is_empty() && self.is_served() && self.is_leased() {
            let mut port = self.clone();
            (port.writer.owed, port.writer.unmerged) = (None, Some(Vec::from_iter(self.last().cloned())));
            (self.basis.revision, self.scheduled) = Default::default();
            self.writer.backers.clear();
            let (program, standing) = (ProgramName::MAIN, Membership::Member);
            self.claimants.push_snug(Claimant {
                program,
                port,
                standing,
                current_at: self.floor,
                traced_until: Some(Instant::NEVER),
            });
        }
    }

    /// One that has gone begins afresh, but for its versions.
    fn claimant(&mut self, program: &ProgramName, now: Instant) -> &mut Claimant {
        let found = self.claimants.binary_search_by(|claimant| claimant.program.cmp(program));
        if found.is_ok_and(|place| self.claimants[place].standing != Membership::Gone) {
            return &mut self.claimants[found.expect("it is there")];
        }
        let mut port = Port::new(self.device.clone(), self.name.clone(), self.writer.number, now);
        let gone = found.ok().map(|place| self.claimants.remove(place));
        let earlier = gone.as_ref().map_or(0, |it| it.port.writer.version);
        // If it went in this very turn, that has yet to be traced.
        let traced_until = gone.and_then(|it| it.traced_until).or(Some(Instant::NEVER));
        (port.writer.unmerged, port.writer.version) = (Some(Vec::new()), earlier.max(self.writer.version));
        let (Ok(place) | Err(place)) = found;
        self.claimants.make_room(1);
        self.claimants.insert(
            place,
            Claimant {
                program: program.clone(),
                port,
                standing: Membership::Gone,
                current_at: self.floor,
                traced_until,
            },
        );
        &mut self.claimants[place]
    }

    /// What its programs declare, with the `take` of their fail-safes.
    fn as_claimed(&self) -> Option<Output> {
        let kinds = self.claimants.iter().filter_map(|claimant| Some(&claimant.port.assigned.as_ref()?.1));
        let is_tighter = |one: &OutputKind, other: &OutputKind| {
            let failsafes = one.failsafe().zip(other.failsafe());
            one.take().zip(failsafes).is_some_and(|(take, (one, other))| take.prefers(one, other))
        };
        let kind = kinds.reduce(|best, kind| if is_tighter(kind, best) { kind } else { best })?.clone();
        Some(Output { device: self.device.clone(), name: self.name.clone(), kind, awaits_reports: false })
    }

    /// Whether the answer would loosen this claimant's claim.
    pub(super) fn is_loosened_by(&self, Offer { kind, command, .. }: &Offer, now: Instant) -> bool {
        let (Some(take), &Command::Set(value), Some(claim)) = (kind.take(), command, &self.claim) else { return false };
        take.prefers(claim.value_at(now), value)
    }
}

impl Basis {
    /// For the output's own port, which is under no plan.
    pub(super) fn of_the_winner(self) -> Basis {
        Basis { revision: Revision(0), ..self }
    }
}
