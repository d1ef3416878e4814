//! The writes to one output of one device. It numbers them, and remembers the one that is in force.

use std::sync::Arc;

use poletop_number::Number;
use poletop_plan::permit::VERSIONS_IN_A_PERMIT;
use poletop_plan::{DeviceName, NodeId, Revision, Snug, Timing};

use super::Grant;
use crate::outside::Outside;
use crate::{Action, Hold, Instant, Lease, Source, Write};

#[derive(Clone, Debug)]
pub struct Writer {
    pub device: DeviceName,
    pub name: Arc<str>,
    pub last: Option<Write>,
    /// What its versions now begin with.
    pub number: u64,
    /// That of its last numbered write in this start, or 0.
    pub version: u64,
    /// Each host that has asked for `last`, and until when. The lease is the longest of these.
    pub backers: Vec<(Arc<str>, Instant)>,
    /// The fail-safe that the driver has for if the device is vacant, while there is no `last`.
    pub if_vacant: Option<Number>,
    /// Whether the driver has been told not to keep `last` in force.
    pub is_left_alone: bool,
    /// Whether the device may have a lower limit of its own, which no write is to replace.
    pub must_not_raise: bool,
    /// The revision and the fail-safe of a lease that an earlier start may have left in force.
    pub owed: Option<(Revision, Number)>,
    /// That with the longest lease, of the plans that have had the output in this start.
    pub slowest: Timing,
    /// For one program of an output that merges their claims: its writes since the last merge. The driver is told nothing of it.
    pub unmerged: Option<Vec<Write>>,
}

/// For how long a write is good.
pub enum Term {
    Lease(Lease),
    Hold(Hold),
}

impl Writer {
    pub fn new(device: DeviceName, name: Arc<str>, number: u64) -> Writer {
        let backers = Vec::new();
        Writer {
            device,
            name,
            last: None,
            number,
            version: 0,
            backers,
            if_vacant: None,
            is_left_alone: false,
            must_not_raise: false,
            owed: None,
            slowest: Timing::USUAL,
            unmerged: None,
        }
    }

    /// The next write, with its version.
    pub fn numbered(&mut self, (value, source): (Number, Source), whose: (Revision, Arc<str>), term: Term) -> Write {
        let may_be_in_force = self.last.is_none() && self.slowest.is_long();
        self.version = self.version.max(self.number * VERSIONS_IN_A_PERMIT) + 1;
        self.backers.clear();
        let (device, output, version, (revision, host)) = (self.device.clone(), self.name.clone(), self.version, whose);
        let (lease, hold) = match term {
            Term::Lease(lease) => (Some(Lease { longest: self.slowest.lease(), may_be_in_force, ..lease }), None),
            Term::Hold(hold) => (None, Some(hold)),
        };
        Write { device, output, value, source, revision, version, host, lease, hold }
    }

    pub fn unnumbered(&self, revision: Revision, failsafe: Number, out: &Outside) -> Write {
        let (device, output, host) = (self.device.clone(), self.name.clone(), out.name.clone());
        let (value, lease) = (failsafe, Some(Lease::new(failsafe, out.now)));
        Write { device, output, value, source: Source::Lapse, revision, version: 0, host, lease, hold: None }
    }

    /// All that the driver is told of the output goes this way.
    pub fn tell(&mut self, action: Action, out: &mut Outside) {
        match (&mut self.unmerged, action) {
            (None, Action::Write(write) | Action::EndLease { write, .. }) if self.must_not_raise => {
                out.actions.push_back(Action::WriteUnlessHigher(write));
            }
            (None, action) => out.actions.push_back(action),
            (Some(writes), Action::Write(write)) => _ = writes.push_snug(write),
            (Some(_), _) => {}
        }
    }

    /// What each of its writes, renewals and lapses adds to the gateway's counters.
    pub fn weight(&self) -> u64 {
        self.unmerged.is_none().into()
    }

    pub fn send(&mut self, write: Write, out: &mut Outside) {
        self.tell(Action::Write(write.clone()), out);
        self.note_sent(write);
    }

    pub fn note_sent(&mut self, write: Write) {
        (self.last, self.owed, self.if_vacant, self.is_left_alone) = (Some(write), None, None, false);
    }

    /// Gives a computed value another fail-safe, if the driver has yet to be handed it. The equipment is then written only once.
    pub fn amend(&mut self, failsafe: Number, out: &mut Outside) {
        let Some(last) = self.last.as_mut().filter(|last| last.source == Source::Rule) else { return };
        let is_it =
            |write: &Write| (&write.device, &write.output, write.version) == (&last.device, &last.output, last.version);
        let queued = out.actions.iter_mut().rev().find_map(|action| match action {
            Action::Write(write) if is_it(write) => Some(write),
            _ => None,
        });
        let queued = self.unmerged.as_mut().map_or(queued, |writes| writes.last_mut());
        if let Some((queued, own)) = queued.and_then(|write| write.lease.as_mut()).zip(last.lease.as_mut()) {
            (queued.failsafe, own.failsafe) = (failsafe, failsafe);
        }
    }

    /// A renewal never shortens what was granted.
    pub fn renew(&mut self, expires: Instant, out: &mut Outside) {
        if self.last.as_ref().is_some_and(|last| last.granted_until() < Some(expires)) {
            out.counters.renewals += self.weight();
            self.move_the_end(expires, out);
        }
    }

    /// Of the lease or the hold of the last write.
    pub fn move_the_end(&mut self, expires: Instant, out: &mut Outside) {
        if let Some(last) = &mut self.last {
            last.renew(expires);
            let taken = last.hold.map(|hold| hold.taken);
            self.tell(Action::Renew { device: self.device.clone(), output: self.name.clone(), expires, taken }, out);
        }
    }

    pub fn note_backer(&mut self, grant: &Grant) {
        match self.backers.iter_mut().find(|(host, _)| host == grant.host) {
            Some((_, until)) => *until = grant.expires.max(*until),
            None => _ = self.backers.push_snug((grant.host.clone(), grant.expires)),
        }
    }

    /// If any of these hosts backed the last write, gives the time until which the others do.
    pub fn forget_backers(&mut self, is_void: impl Fn(NodeId) -> bool, now: Instant) -> Option<Instant> {
        let voided = self.backers.extract_if(.., |(host, _)| is_void(NodeId::of(host))).count();
        (voided > 0).then(|| self.backers.iter().map(|&(_, until)| until).fold(now, Instant::max))
    }

    pub fn running_lease(&self) -> Option<Lease> {
        self.last.as_ref().filter(|last| last.source != Source::Lapse)?.lease
    }

    pub fn end_lease_by(&mut self, end: Instant) {
        if let Some(Write { lease: Some(lease), .. }) = &mut self.last {
            lease.expires = lease.expires.min(end);
        }
    }

    pub fn end_lease(&mut self, out: &mut Outside) {
        self.end_lease_by(out.now);
        self.lapse_if_due(out);
    }

    pub fn lapse_if_due(&mut self, out: &mut Outside) {
        let has_ended = self.running_lease().is_some_and(|lease| lease.expires <= out.now);
        if let Some(last) = self.last.as_mut().filter(|_| has_ended) {
            last.lapse();
            let lapse = Action::Write(last.clone());
            out.counters.lapses += self.weight();
            self.tell(lapse, out);
        }
    }
}
