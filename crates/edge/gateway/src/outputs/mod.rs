//! Versions, leases and fail-safes. This is the only place in the system that decides what equipment is told.
//!
//! Answers may come from any host, in any order, and more than once. Whatever comes, an output's versions rise, its
//! revision never goes down, a value that is in force is renewed and not written again, and no value outlives its lease.
//!
//! `decision` says whether a command is taken or why it waits, and `claim` what a leased output is then to have. Neither has
//! an effect. `taking` carries that out, by way of `leased` or `held`, and `writer` numbers the writes. Where programs
//! share an output, each does all that by itself as one of its `claimants`, and `merging` writes what they come to.

mod bequests;
mod bounding;
mod claim;
mod claimants;
mod decision;
mod held;
mod leased;
mod leftovers;
mod merging;
mod ports;
mod remembering;
mod returning;
mod rights;
mod scheduled;
mod taking;
mod unclaimed;
mod watching;
mod writer;

use std::sync::Arc;

use bounding::Bounding;
use claim::Claim;
use claimants::Claimant;
pub use decision::{Offer, Wait};
use held::Held;
use leftovers::Dropping;
use poletop_number::Number;
use poletop_plan::overrides::Override;
use poletop_plan::{Command, DeviceName, Dropped, NodeId, Output, OutputKind, ProgramName, Revision};
use poletop_protocol::history::Control;
use poletop_protocol::report::{HeldBack, Obeyed};
use poletop_protocol::timing::PATIENCE;
pub use ports::PortId;
use ports::Ports;
use returning::Returning;
use scheduled::Scheduled;
pub use taking::Taken;
use watching::Watched;
use writer::Writer;

use crate::authority::Right;
use crate::by_device::OfDevice;
use crate::clearance::Clearance;
use crate::grant::Grant;
use crate::outside::Outside;
use crate::rollout::Turns;
use crate::saves::Saves;
use crate::trail::Trail;
use crate::whole::Reach;
use crate::{Action, Instant, Source, Write};

#[derive(Clone, Debug, Default)]
pub struct Outputs {
    ports: Ports,
    /// As in any assignment so far.
    merges_claims: bool,
    /// The number that versions now begin with.
    number: u64,
    pub saves: Saves,
    pub clearance: Clearance,
    /// When a permit last brought any devices or states.
    handed_over: Option<Instant>,
    /// When the driver last wanted the leases renewed, as it does before it stops.
    renewal_asked: Option<Instant>,
}

/// One output of one device, or one state.
#[derive(Clone, Debug)]
pub struct Port {
    pub device: DeviceName,
    pub name: Arc<str>,
    /// The revision of the newest assignment's duty for it, and what that declares. `None` if that lacks it.
    assigned: Option<(Revision, OutputKind)>,
    /// If it has no duty there, and so has the assignment's own revision.
    dropping: Option<Dropping>,
    /// Whether any assignment of this start has given it a fail-safe.
    was_leased: bool,
    /// See [`Output::awaits_reports`].
    awaits_reports: bool,
    pub right: Right,
    /// The revision and the fail-safe of a lease that this start has ended, while the driver waits for its device, which has left the grid.
    undelivered: Option<(Revision, Number)>,
    /// The plan of a long lease that the last start may have left running, and when that will have ended.
    bequest: Option<(Revision, Instant)>,
    /// Whether it has taken an answer since the device last came to this gateway.
    has_had_an_answer: bool,
    returning: Returning,
    /// As in the last [`Grant`] that it took.
    pub shares_rows: bool,
    pub shares_far_rows: bool,
    /// No answer under a lower revision is taken.
    pub floor: Revision,
    /// The revision and the fail-safe of the plan whose deadline has just come, which need not be the newest.
    moved_to: Option<(Revision, Number)>,
    /// While the newest plan is early and has a looser fail-safe: the revision and the fail-safe that it keeps. The disk has them too.
    kept_failsafe: Option<(Revision, Number)>,
    /// A new output starts as if it had just had a whole answer, so that a plan which is still rolling out does not
    /// give it a needless fail-safe.
    pub basis: Basis,
    /// When the first answer came that it has not taken since.
    waiting_since: Option<Instant>,
    /// When an answer last changed its value, and the count of news in that.
    moved: (Instant, u32),
    pub reach: Reach,
    trail: Trail,
    turns: Turns,
    writer: Writer,
    /// The last command that was carried out, for an operator who asks.
    pub obeyed: Option<Obeyed>,
    /// The last that was not, and until when that matters.
    held_back: Option<(HeldBack, Instant)>,
    /// Matters only while the output is leased.
    claim: Option<Claim>,
    /// In order of name. It has none until a named program has been deployed.
    claimants: Vec<Claimant>,
    /// The place of the one whose claim is in force.
    winner: usize,
    /// For a claimant: the last plan that has offered to loosen it.
    loosens_under: Revision,
    /// Matters only while the output is declared `hold`.
    pub held: Held,
    /// Those that bound it, each with what it says of this output.
    pub overrides: Vec<Arc<Override>>,
    bounding: Bounding,
    scheduled: Scheduled,
    /// `None` until the driver has been asked what its equipment has, under its present bounds.
    watched: Option<Watched>,
}

/// What a port remembers of the last answer that it took.
#[derive(Clone, Copy, Debug)]
pub struct Basis {
    /// That of its plan, or 0 if there has been none.
    pub revision: Revision,
    /// How many gateways it lacked.
    pub missing: u32,
    /// The same of the last that was [whole](crate::whole), or 0 if the output could depend on none of them.
    pub missing_when_whole: u32,
    pub expires: Instant,
    /// As [`Grant::answered`].
    pub answered: Instant,
}

impl Outputs {
    pub fn port(&self, port: PortId) -> &Port {
        &self.ports[port]
    }

    pub fn ports(&self) -> &[Port] {
        &self.ports
    }

    /// An answer is wanted whose readings are from after this: to rest on the schedules' present rows, or to be left running.
    pub fn awaited(&self) -> Option<Instant> {
        let own_rows = self.saves.earliest_first_reading.filter(|&it| it < Instant::NEVER);
        own_rows.max(self.clearance.awaited).max(self.renewal_asked)
    }

    pub fn reach(&mut self, port: PortId) -> &mut Reach {
        &mut self.ports[port].reach
    }

    pub fn turns(&mut self, port: PortId) -> &mut Turns {
        &mut self.ports[port].turns
    }

    /// If it is on an older plan than this, all that that has granted ends now. It gets this plan's answer, or else its fail-safe.
    pub fn move_on(&mut self, port: PortId, revision: Revision, failsafe: Option<Number>, now: Instant) {
        self.ports[port].move_on(revision, failsafe, now);
    }

    /// The value of the `hold` command with this version, unless it has ended.
    pub fn command_with(&self, device: &DeviceName, output: &str, version: u64) -> Option<crate::sent::Given> {
        self.ports.find(device, |port| port.is(device, output))?.held.command_with(version)
    }

    /// Those that are declared `hold`.
    pub fn held_ports(&mut self) -> impl Iterator<Item = &mut Port> {
        self.ports.iter_mut().filter(|port| port.is_hold())
    }

    /// The keepers know better what the output was last sent, as when an operator has settled that.
    pub fn recall_afresh(&mut self, device: &DeviceName, output: &str, now: Instant) {
        if let Some(port) = self.ports.find_mut(device, |port| port.is(device, output)) {
            port.held.recall_afresh(now);
        }
    }

    /// The highest that any output is known to have been written under, in this start or the last.
    pub fn highest_revision(&self) -> Revision {
        let owed = self.ports.iter().filter_map(|port| Some(port.writer.owed?.0));
        self.in_force().map(|write| write.revision).chain(owed).max().unwrap_or_default()
    }

    pub fn in_force(&self) -> impl Iterator<Item = &Write> {
        self.ports.iter().filter_map(|port| port.last())
    }

    /// Says whether the driver is still to have it. A later plan may have come in the same turn as an unnumbered fail-safe was made.
    pub fn bring_up_to_date(&self, action: &mut Action) -> bool {
        let (Action::Write(write) | Action::WriteUnlessHigher(write) | Action::EndLease { write, .. }) = action else {
            return true;
        };
        let port =
            write.is_unnumbered().then(|| self.ports.find(&write.device, |it| it.is(&write.device, &write.output)));
        let Some(port) = port.flatten() else { return true };
        if port.last().is_some_and(|last| last.lease.is_some() && last.revision > write.revision) {
            return false;
        }
        let same = port.failsafe_due().filter(|&(_, failsafe)| port.bounding.allowed.bound(failsafe) == write.value);
        write.revision = same.map_or(write.revision, |(revision, _)| revision.max(write.revision));
        true
    }

    /// The last command, or `Failsafe` once that is too old.
    pub fn command(&self, Output { device, name, .. }: &Output, now: Instant) -> Command {
        let port = self.ports.find(device, |port| port.is(device, name));
        let obeyed = port.filter(|port| now < port.basis.expires).and_then(|port| port.obeyed.as_ref());
        obeyed.map_or(Command::Failsafe, |obeyed| obeyed.command.clone())
    }

    /// The port for which a program's answers are.
    pub fn port_of(&mut self, program: &ProgramName, output: &Output, added: Instant) -> PortId {
        let own = self.find_or_add(output, added);
        if output.kind.failsafe().is_some() { self.ports.within(own, program) } else { own }
    }

    fn find_or_add(&mut self, Output { device, name, .. }: &Output, added: Instant) -> PortId {
        let place = self.ports.place(device, |port| port.is(device, name)).unwrap_or_else(|| {
            self.ports.push(Port::new(device.clone(), name.clone(), self.number, added));
            self.ports.len() - 1
        });
        place.into()
    }

    /// Takes up the outputs that an assignment serves, each with the revision of its duty, and those that it has as `dropped`. Any
    /// that it does not serve goes to its last fail-safe within a second.
    pub fn follow<'a>(
        &mut self,
        served: impl Iterator<Item = (Revision, &'a Output)>,
        (revision, dropped): (Revision, &[Dropped]),
        now: Instant,
    ) {
        self.saves.note_assignment();
        let before = Vec::from_iter(self.ports.iter_mut().map(|port| (port.assigned.take(), port.dropping.take())));
        let before = |port: PortId| before.get(port.place).cloned().unwrap_or_default();
        for (revision, output) in served {
            let place = self.find_or_add(output, now);
            let (assigned, dropping) = before(place);
            let port = &mut self.ports[place];
            port.serve(revision, &output.kind, assigned.filter(|_| dropping.is_none()), now);
            (port.was_leased, port.awaits_reports) = (port.was_leased || port.is_leased(), output.awaits_reports);
        }
        for &Dropped { ref output, since } in dropped {
            let place = self.find_or_add(output, now);
            let ((assigned, dropping), port) = (before(place), &mut self.ports[place]);
            let same = dropping.filter(|dropping| dropping.since == since);
            port.dropping = same.or(Some(Dropping { since, was_made_safe: false, unclaimed: None }));
            (port.assigned, port.floor) = (Some((revision, output.kind.clone())), port.floor.max(revision));
            if let Some(rated) = output.kind.failsafe().filter(|_| since == Dropped::NEVER_SET) {
                port.follow_as_unclaimed(rated, assigned.and_then(|(_, kind)| kind.failsafe()), dropping);
            }
            port.writer.owed = port.writer.owed.and(port.assigned_failsafe());
        }
        // One that has left the assignment is still only lowered.
        for port in self.ports.iter_mut().filter(|port| port.assigned.is_some() && port.unclaimed().is_none()) {
            port.writer.must_not_raise = false;
        }
        for port in self.ports.iter_mut().filter(|port| !port.is_served()) {
            port.held.lose_track(now);
            port.writer.end_lease_by(now + PATIENCE / 2);
        }
    }

    /// Ends the lease of this version, unless another has replaced it.
    pub fn end_lease(&mut self, device: &DeviceName, output: &str, version: u64, out: &mut Outside) {
        let has_it = |port: &Port| port.last().is_some_and(|last| last.version == version);
        if let Some(port) = self.ports.find_mut(device, |port| port.is(device, output) && has_it(port)) {
            port.writer.end_lease(out);
        }
    }

    /// Shortens each lease to what other hosts have granted. One that only these hosts had granted ends now.
    pub fn void_grants(&mut self, is_void: impl Fn(NodeId) -> bool, now: Instant) {
        self.ports.each(|port| {
            if let Some(until) = port.writer.forget_backers(&is_void, now) {
                port.end_claim_by(until);
                port.writer.end_lease_by(until);
            }
        });
    }

    /// Ends every lease now, but for the [`bequests`]. An output that this start has yet to write may have a setpoint of the last one's.
    pub fn stop(&mut self, out: &mut Outside) {
        for port in &mut self.ports {
            if port.may_be_left(out) || port.keeps_its_bequest(out) {
                continue;
            }
            for claimant in &mut port.claimants {
                claimant.port.writer.end_lease(out);
                claimant.hand_in(out);
            }
            if port.last().is_some_and(|last| last.source == Source::Rule) {
                port.writer.end_lease(out);
            }
            if let (Right::Failsafe | Right::Write, Some((revision, failsafe))) = (port.right, port.failsafe_due()) {
                port.fail_safe_unnumbered(revision, failsafe, out);
            }
            port.pay_if_held(out);
        }
        self.save_owed_failsafes(out);
    }

    /// Ends leases that have run out, and gives a fail-safe to each output that nobody has spoken for.
    pub fn advance(&mut self, out: &mut Outside) {
        self.ports.each(|port| {
            if !port.is_merging() {
                port.advance(&self.saves, out);
            }
        });
        self.save_owed_failsafes(out);
    }
}

impl OfDevice for Port {
    fn device(&self) -> &DeviceName {
        &self.device
    }
}

impl Port {
    fn new(device: DeviceName, name: Arc<str>, number: u64, added: Instant) -> Port {
        let basis = Basis {
            revision: Revision(0),
            missing: 0,
            missing_when_whole: 0,
            expires: added + PATIENCE,
            answered: added,
        };
        Port {
            writer: Writer::new(device.clone(), name.clone(), number),
            device,
            name,
            assigned: None,
            was_leased: false,
            awaits_reports: false,
            right: Right::NotYet,
            dropping: None,
            undelivered: None,
            bequest: None,
            has_had_an_answer: false,
            returning: Returning::new(basis.expires),
            shares_rows: false,
            shares_far_rows: false,
            floor: Revision(0),
            moved_to: None,
            waiting_since: None,
            moved: (Instant::LONG_AGO, 0),
            kept_failsafe: None,
            basis,
            reach: Reach::default(),
            trail: Trail::default(),
            turns: Turns::default(),
            obeyed: None,
            held_back: None,
            claim: None,
            claimants: Vec::new(),
            winner: 0,
            loosens_under: Revision(0),
            held: Held::new(added),
            overrides: Vec::new(),
            bounding: Bounding::default(),
            scheduled: Scheduled::default(),
            watched: None,
        }
    }

    fn is(&self, device: &DeviceName, output: &str) -> bool {
        self.device == *device && *self.name == *output
    }

    fn advance(&mut self, saves: &Saves, out: &mut Outside) {
        self.follow_schedules(out);
        self.keep_a_tighter_failsafe(saves);
        self.fix_a_stops_bounds(out.now);
        self.writer.lapse_if_due(out);
        self.pay_if_held(out);
        // It has been dropped, or the host that gave its command has been revoked.
        if !self.is_served() || self.writer.backers.iter().all(|&(_, until)| until <= out.now) {
            held::withdraw(&mut self.writer, out);
        }
        self.fail_safe_if_due(out);
        // It has left that plan for one that declares it `hold`, and that has had nothing to write.
        if self.last().is_some_and(|last| last.revision < self.basis.revision) {
            self.writer.end_lease(out);
        }
        self.watch(out);
        if let Some(lease) = self.writer.running_lease() {
            out.wake_by(lease.expires);
        }
    }

    /// The write in force.
    pub fn last(&self) -> Option<&Write> {
        self.writer.last.as_ref()
    }

    /// One that is not in service gets no answer under an older plan than this. It may have moved past that in another
    /// start, at another gateway, or before it was dropped.
    fn serve(&mut self, revision: Revision, kind: &OutputKind, before: Option<(Revision, OutputKind)>, now: Instant) {
        // Only once in a lapse, or a stream of changes could keep it out.
        let is_returning = self.has_long_lapsed(now) && self.floor <= self.basis.revision;
        if before.is_none() || !self.right.covers(kind) || is_returning {
            self.floor = self.floor.max(revision);
        }
        (self.assigned, self.scheduled.lacks_its_rows) = (Some((revision, kind.clone())), false);
        // The plan may have come early, and no write of this start has the disk's fail-safe.
        self.kept_failsafe = self.kept_failsafe.or(self.writer.owed.filter(|&(_, owed)| self.is_looser_than(owed)));
        // The disk may be old, and the last start may have got as far as this plan.
        self.writer.owed = self.writer.owed.map(|owed| self.assigned_failsafe().unwrap_or(owed));
    }

    fn move_on(&mut self, revision: Revision, failsafe: Option<Number>, now: Instant) {
        if self.is_behind(revision, now) {
            self.moved_to = self.scheduled.failsafe(revision, failsafe).map(|failsafe| (revision, failsafe));
            (self.floor, self.basis) = (self.floor.max(revision), Basis { revision, expires: now, ..self.basis });
            self.end_claim_by(now);
            self.writer.backers.clear();
        }
    }

    /// Whether it would take an answer under this revision.
    pub fn takes(&self, revision: Revision) -> bool {
        self.is_served() && revision >= self.floor
    }

    /// Whether it would still take an answer under a lower one, or still rests on one that it took.
    pub fn is_behind(&self, revision: Revision, now: Instant) -> bool {
        let rests_on_a_lower = (Revision(1)..revision).contains(&self.basis.revision) && now < self.basis.expires;
        self.is_served() && (self.floor < revision || rests_on_a_lower)
    }

    /// Whether an earlier start may have left it a setpoint, over which this one has yet to write.
    pub fn awaits_a_write(&self) -> bool {
        self.writer.owed.is_some()
            || self.failsafe_due().is_some() && self.right != Right::None && self.last().is_none()
    }

    /// Whether a duty of the newest assignment has it.
    fn is_served(&self) -> bool {
        self.assigned.is_some() && self.dropping.is_none()
    }

    /// Whether that assignment gives it a fail-safe, if only as a dropped output's last.
    pub fn is_leased(&self) -> bool {
        matches!(self.assigned, Some((_, OutputKind::Leased { .. })))
    }

    /// Whether that declares it `hold`.
    pub fn is_hold(&self) -> bool {
        matches!(self.assigned, Some((_, OutputKind::Hold(_))))
    }

    /// The revision of that assignment's duty for it.
    fn newest_plan(&self) -> Option<Revision> {
        self.assigned.as_ref().map(|&(revision, _)| revision)
    }

    fn assigned_failsafe(&self) -> Option<(Revision, Number)> {
        let (revision, kind) = self.assigned.as_ref()?;
        Some((*revision, self.scheduled.failsafe(*revision, kind.failsafe())?))
    }

    /// The same, unless that is too early, or it has been dropped and has had that.
    fn failsafe_due(&self) -> Option<(Revision, Number)> {
        self.kept_failsafe.or(self.assigned_failsafe()).filter(|_| !self.has_its_last_failsafe())
    }

    /// The value in force, and what is deciding it. `None` for a state, and for an output that has never been written or
    /// has been dropped.
    pub fn control(&self, now: Instant) -> Option<(Number, Control)> {
        let last = self.last().filter(|_| self.is_served())?;
        let control = match (last.lease, self.origin_of(last).0) {
            (Some(_), Source::Rule) if self.bounding.allowed.is_bounded_at(last.value) => Control::Override,
            (Some(_), Source::Rule) => Control::Rule,
            (Some(_), Source::Failsafe) => Control::Failsafe,
            (Some(_), Source::Lapse) => Control::Lapsed,
            // An output that is declared `hold` keeps its value whatever happens, so only its command tells.
            (None, _) => match self.obeyed.as_ref().filter(|_| now < self.basis.expires).map(|it| &it.command) {
                Some(Command::Set(_) | Command::Numbered(..)) => Control::Rule,
                Some(Command::Hold) => Control::Hold,
                Some(_) => Control::Failsafe,
                None => Control::Lapsed,
            },
        };
        Some((last.value, control))
    }

    /// Whether the answer in force is of another plan than its assignment has for it.
    pub fn obeys_another_plan(&self, now: Instant) -> bool {
        self.with_claimants().any(|port| {
            let is_in_force = port.basis.revision > Revision(0) && now < port.basis.expires;
            is_in_force && port.newest_plan().is_some_and(|revision| revision != port.basis.revision)
        })
    }

    /// An answer that was held up may end sooner than the lease that it has confirmed. A plan that it has left serves it no more.
    pub fn served_until(&self) -> Instant {
        let computed = self.last().filter(|last| (last.source, last.revision) == (Source::Rule, self.floor));
        computed.and_then(|last| last.lease).map_or(self.basis.expires, |lease| lease.expires.max(self.basis.expires))
    }
}
