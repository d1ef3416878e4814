//! An output with a fail-safe. It has what its claims [merge](claim::merge) to, as a lease that answers renew and that ends in
//! the fail-safe. While no answer speaks for it, the gateway itself claims that fail-safe.

use poletop_number::Number;
use poletop_plan::overrides::LIMIT;
use poletop_plan::{ProgramName, Revision, Take};
use poletop_protocol::report::Claimed;
use poletop_protocol::timing::PATIENCE;

use super::claim::{self, Change, Claim, Setting};
use super::claimants::Membership;
use super::decision::BLINK;
use super::writer::Term;
use super::{Port, Right};
use crate::outside::Outside;
use crate::{Action, Instant, Source, Write, sent};

impl Port {
    pub(super) fn change(&mut self, change: Change, out: &mut Outside) {
        match change {
            Change::None => {}
            Change::Renew(expires) => self.writer.renew(expires, out),
            Change::Write(Setting { value, source, lease, revision, host }) => {
                let write = self.writer.numbered((value, source), (revision, host), Term::Lease(lease));
                self.held.end(&self.writer, out);
                out.counters.writes += self.writer.weight();
                self.writer.send(write, out);
            }
        }
    }

    /// What the claims that it has would change.
    fn merge(&self, last: Option<&Write>, now: Instant) -> Change {
        claim::merge(self.claim.as_slice(), (self.take(), self.bounding.allowed), last, now)
    }

    pub(super) fn take(&self) -> Option<Take> {
        self.assigned.as_ref().and_then(|(_, kind)| kind.take())
    }

    /// One for each program. The value of the first is in force, as far as overrides allow.
    pub fn claims(&self, now: Instant) -> Vec<Claimed> {
        let Some(winner) = self.winner() else { return Vec::from_iter(self.claimed(&ProgramName::MAIN, now)) };
        let others = self.claimants.iter().filter(|it| it.program != winner.program && it.standing != Membership::Gone);
        [winner].into_iter().chain(others).filter_map(|it| it.port.claimed(&it.program, now)).collect()
    }

    fn claimed(&self, program: &ProgramName, now: Instant) -> Option<Claimed> {
        let claim = self.last()?.lease.and(self.claim.as_ref())?;
        Some(Claimed {
            program: program.clone(),
            value: claim.computed(now),
            failsafe: claim.failsafe,
            left_ms: (claim.expires - now).as_millis() as u32,
            revision: claim.revision,
            host: claim.host.clone(),
            obeyed: self.obeyed.clone().filter(|_| now < self.basis.expires),
            held_back: self.held_back(now).cloned().map(Box::new),
        })
    }

    /// The fail-safe that its lease would have with no override.
    pub(super) fn declared_failsafe(&self) -> Number {
        self.claim.as_ref().map_or(Number::ZERO, |claim| claim.failsafe)
    }

    /// Its claim counts no longer than this. What has been written keeps its lease.
    pub(super) fn end_claim_by(&mut self, end: Instant) {
        self.basis.expires = self.basis.expires.min(end);
        if let Some(claim) = &mut self.claim {
            claim.expires = claim.expires.min(end);
        }
    }

    /// Its bounds or its fail-safe have changed. A claim keeps its end, so neither makes anything last longer.
    pub(super) fn rewrite(&mut self, out: &mut Outside) {
        let allowed = self.bounding.allowed;
        let Some(last @ Write { lease: Some(lease), .. }) = self.last() else { return };
        let (lease, newest) = (*lease, self.assigned_failsafe());
        if self.writer.is_left_alone {
            return;
        }
        if last.is_unnumbered() {
            if matches!(self.right, Right::Failsafe | Right::Write) {
                let (revision, declared) =
                    self.kept_failsafe.or(newest).unwrap_or((last.revision, self.declared_failsafe()));
                self.fail_safe_unnumbered(revision, declared, out);
            }
            return;
        }
        if self.is_merging() {
            return;
        }
        let can_wait = self.floor > last.revision && allowed.includes(last.value) && allowed.includes(lease.failsafe);
        if (last.source == Source::Lapse || can_wait) && newest.is_some_and(|(newest, _)| newest > last.revision) {
            // It is about to be given that plan's fail-safe.
            return;
        }
        // Its lease may have been cut short.
        if let Some(claim) = &mut self.claim {
            claim.expires = claim.expires.min(lease.expires);
        }
        let backers = std::mem::take(&mut self.writer.backers);
        self.change(self.merge(self.last(), out.now), out);
        self.writer.backers = backers;
    }

    /// Gives it its fail-safe, if nobody has spoken for it, in the way that the gateway has a right to.
    pub(super) fn fail_safe_if_due(&mut self, out: &mut Outside) {
        let moved_to = self.moved_to.take();
        let Some((revision, failsafe)) = self.failsafe_due() else { return self.leave_alone(out) };
        let bounded = self.bounding.allowed.bound(failsafe);
        let right = match self.right {
            Right::Failsafe | Right::Write if self.keeps_its_bequest(out) => Right::IfVacant,
            right => right,
        };
        match right {
            _ if self.awaits_its_rows(out) => {}
            Right::Failsafe => self.fail_safe_unnumbered(revision, failsafe, out),
            // No write under that revision can be numbered any more.
            Right::Write if self.kept_failsafe.is_some() && self.last().is_none() => {
                self.fail_safe_unnumbered(revision, failsafe, out)
            }
            Right::Write if self.last().is_none_or(Write::is_unnumbered) && self.may_lack_a_bound(failsafe) => {
                self.fail_safe_unnumbered(revision, failsafe, out)
            }
            Right::IfVacant if self.writer.if_vacant != Some(bounded) => {
                self.writer.if_vacant = Some(bounded);
                self.writer.tell(Action::WriteIfVacant(self.writer.unnumbered(revision, bounded, out)), out);
            }
            Right::Write if self.is_merging() => {}
            Right::Write if revision >= self.floor && out.has_come(self.unspoken_from(bounded)) => {
                // A later plan's fail-safe would shut out that plan's answers. But a thief may have sealed one from before a revocation.
                let moved_to = moved_to.filter(|it| it.0 == self.floor && it.0.generation() == revision.generation());
                let (revision, failsafe) = moved_to.unwrap_or((revision, failsafe));
                self.floor = revision;
                self.claim_the_failsafe(revision, failsafe, out.now + PATIENCE, out);
                self.change(self.merge(None, out.now), out);
            }
            _ => {}
        }
    }

    fn claim_the_failsafe(&mut self, revision: Revision, failsafe: Number, expires: Instant, out: &Outside) {
        self.claim = Some(Claim { value: None, failsafe, expires, revision, host: out.name.clone() });
    }

    /// From when the gateway itself must write this fail-safe, because no lease of its last write will.
    fn unspoken_from(&self, failsafe: Number) -> Instant {
        match self.last() {
            // No answer will come.
            _ if self.dropping.is_some() && self.lacks_as_dropped(failsafe) => Instant::LONG_AGO,
            // The lease that runs may have a fail-safe which no longer holds.
            Some(last)
                if self.dropping.is_some()
                    && (last.revision < self.floor && last.source != Source::Lapse)
                    && last.failsafe() != Some(failsafe) =>
            {
                self.basis.expires.min(last.lease.map_or(Instant::NEVER, |lease| lease.expires - BLINK))
            }
            _ if self.dropping.is_some() => Instant::NEVER,
            None => self.basis.expires,
            // It was written while the output was declared `hold`.
            Some(Write { lease: None, .. }) => self.basis.expires,
            // The assignment now has another fail-safe. A thief may have sealed the old one.
            Some(Write { source: Source::Lapse, value, .. }) if *value != failsafe => Instant::LONG_AGO,
            // No driver keeps it in force.
            Some(last) if last.is_unnumbered() || self.writer.is_left_alone => self.basis.expires,
            // It has left that plan, and the next has given it nothing.
            Some(last) if last.revision < self.floor && last.source != Source::Lapse => self.basis.expires,
            Some(_) => Instant::NEVER,
        }
    }

    /// The last start may have left a setpoint in force, and this one can number no write yet. Its disk may be old, and a value that
    /// has settled may be a later gateway's, plan's or override's. So the write only ends a lease, or brings the device within its bounds.
    pub(super) fn fail_safe_unnumbered(&mut self, revision: Revision, declared: Number, out: &mut Outside) {
        let failsafe = self.bounding.allowed.bound(declared);
        let is_out_of_date =
            |last: &Write| last.is_unnumbered() && (last.value != failsafe || self.writer.is_left_alone);
        if !self.last().is_none_or(is_out_of_date) {
            return;
        }
        self.claim_the_failsafe(revision, declared, out.now, out);
        sent::overwrite(&self.device, &self.name, out);
        // One that it keeps may be an old disk's, and the device may have had later revisions than that.
        let newest = self.kept_failsafe.and(self.newest_plan());
        let write = self.writer.unnumbered(newest.unwrap_or(revision), failsafe, out);
        let has_caught_up = out.permit_number.is_some() && !self.may_lack_a_bound(declared);
        // A settled value may be beyond what a schedule or a state now allows.
        let is_narrowed = self.assigned.as_ref().and_then(|(_, kind)| kind.failsafe()).is_some_and(|it| it != declared);
        let action = match write.clone() {
            write if !is_narrowed || newest.is_some() => Action::EndLease { write, may_raise: has_caught_up },
            write if !has_caught_up && *self.name == *LIMIT => Action::WriteUnlessHigher(write),
            write => Action::Write(write),
        };
        self.writer.tell(action, out);
        self.writer.note_sent(write);
    }
}
