//! An output with a fail-safe. Each value is a lease, which answers renew and which ends in that fail-safe.

use std::sync::Arc;

use poletop_number::Number;
use poletop_plan::overrides::LIMIT;
use poletop_plan::{Command, Revision};
use poletop_protocol::timing::LEASE;

use super::writer::Term;
use super::{Grant, Port, Right};
use crate::outside::Outside;
use crate::{Action, Instant, Lease, Source, Write, sent};

impl Port {
    pub(super) fn obey_leased(
        &mut self,
        failsafe: Number,
        command: &Command,
        grant: &Grant,
        out: &mut Outside,
    ) -> Option<u64> {
        let (value, source) = match *command {
            Command::Set(value) => (value, Source::Rule),
            _ => (failsafe, Source::Failsafe),
        };
        let (value, failsafe) = self.bounding.follow(value, failsafe);
        let is_same = |last: &Write| (last.value, last.source, last.revision) == (value, source, grant.revision);
        if self.last().is_some_and(is_same) {
            self.writer.renew(grant.expires, out);
        } else {
            let lease = Lease { failsafe, expires: grant.expires };
            self.write((value, source), (grant.revision, grant.host.clone()), lease, out);
        }
        self.writer.note_backer(grant);
        self.last().filter(|_| source == Source::Rule).map(|last| last.version)
    }

    /// Gives it its fail-safe, if nobody has spoken for it.
    pub(super) fn fail_safe_if_due(&mut self, out: &mut Outside) {
        let (allowed, moved_to) = (self.bounding.allowed, self.moved_to.take());
        let Some((revision, failsafe)) = self.assigned_failsafe() else { return self.leave_alone(out) };
        match self.right {
            _ if self.awaits_its_rows(out) => {}
            Right::Failsafe => self.fail_safe_unnumbered(revision, failsafe, out),
            Right::IfVacant if self.writer.if_vacant != Some(allowed.bound(failsafe)) => {
                let failsafe = *self.writer.if_vacant.insert(allowed.bound(failsafe));
                out.actions.push_back(Action::WriteIfVacant(self.writer.unnumbered(revision, failsafe, out)));
            }
            Right::Write if revision >= self.floor && out.has_come(self.unspoken_from(allowed.bound(failsafe))) => {
                // A later plan's fail-safe would shut out that plan's answers. But a thief may have sealed one from before a revocation.
                let moved_to = moved_to.filter(|it| it.0 == self.floor && it.0.generation() == revision.generation());
                let (revision, failsafe) = moved_to.unwrap_or((revision, failsafe));
                let (_, failsafe) = self.bounding.follow(failsafe, failsafe);
                let lease = Lease { failsafe, expires: out.now + LEASE };
                self.floor = revision;
                self.write((failsafe, Source::Failsafe), (revision, out.name.clone()), lease, out);
            }
            _ => {}
        }
    }

    /// From when the gateway itself must write this fail-safe, because no lease of its last write will.
    fn unspoken_from(&self, failsafe: Number) -> Instant {
        match self.last() {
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

    /// The last start may have left a setpoint in force, and this one can number no write yet.
    pub(super) fn fail_safe_unnumbered(&mut self, revision: Revision, declared: Number, out: &mut Outside) {
        let failsafe = self.bounding.allowed.bound(declared);
        let is_out_of_date =
            |last: &Write| last.is_unnumbered() && (last.value != failsafe || self.writer.is_left_alone);
        if !self.last().is_none_or(is_out_of_date) {
            return;
        }
        self.bounding.follow(declared, declared);
        sent::overwrite(&self.device, &self.name, out);
        let write = self.writer.unnumbered(revision, failsafe, out);
        let may_undo_an_override = out.permit_number.is_none() && *self.name == *LIMIT;
        out.actions.push_back(match write.clone() {
            write if self.is_its_failsafe_a_guess() => Action::EndLease { write, may_raise: !may_undo_an_override },
            write if may_undo_an_override => Action::WriteUnlessHigher(write),
            write => Action::Write(write),
        });
        self.writer.note_sent(write);
    }

    /// The output has been dropped or declared `hold`, so its fail-safe is kept in force only while it is overridden.
    fn leave_alone(&mut self, out: &mut Outside) {
        let is_kept = self.bounding.is_overridden() && !self.may_have_had_another_failsafe();
        let is_over = self.last().is_some_and(|last| last.source == Source::Lapse) && !is_kept;
        if self.writer.if_vacant.take().is_some() || is_over && !std::mem::replace(&mut self.writer.is_left_alone, true)
        {
            out.actions.push_back(Action::LeaveAlone { device: self.device.clone(), output: self.name.clone() });
        }
    }

    pub(super) fn write(
        &mut self,
        what: (Number, Source),
        whose: (Revision, Arc<str>),
        lease: Lease,
        out: &mut Outside,
    ) {
        let write = self.writer.numbered(what, whose, Term::Lease(lease));
        self.held.end(&self.writer, out);
        out.counters.writes += 1;
        self.writer.send(write, out);
    }
}
