//! Versions, leases and fail-safes. This is the only place in the system that decides what equipment is told.
//!
//! Answers may come from any host, in any order, and more than once. Whatever comes, an output's versions rise, its
//! revision never goes down, a value that is in force is renewed and not written again, and no value outlives its lease.
//!
//! `decision` says whether a command is taken or why it waits, and `claim` what a leased output is then to have. Neither has
//! an effect. `taking` carries that out, by way of `leased` or `held`, and `writer` numbers the writes.

mod bounding;
mod claim;
mod decision;
mod held;
mod leased;
mod leftovers;
mod returning;
mod rights;
mod scheduled;
mod taking;
mod writer;

use std::sync::Arc;

use bounding::Bounding;
use claim::Claim;
pub use decision::{Offer, Wait};
use held::Held;
use leftovers::Dropping;
use poletop_number::Number;
use poletop_plan::overrides::Override;
use poletop_plan::{Command, DeviceName, Dropped, NodeId, Output, OutputKind, Revision};
use poletop_protocol::history::Control;
use poletop_protocol::report::{HeldBack, Obeyed};
use poletop_protocol::timing::PATIENCE;
use returning::Returning;
use scheduled::Scheduled;
pub use taking::Taken;
use writer::Writer;

use crate::authority::Right;
use crate::by_device::{ByDevice, OfDevice};
use crate::clearance::Clearance;
use crate::grant::Grant;
use crate::outside::Outside;
use crate::rollout::Turns;
use crate::saves::Saves;
use crate::trail::Trail;
use crate::whole::Reach;
use crate::{Instant, Source, Write};

#[derive(Clone, Debug, Default)]
pub struct Outputs {
    ports: ByDevice<Port>,
    /// The number that versions now begin with.
    number: u64,
    pub saves: Saves,
    pub clearance: Clearance,
    /// When a permit last brought any devices or states.
    handed_over: Option<Instant>,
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
    pub right: Right,
    /// The revision and the fail-safe of a lease that this start has ended, while the driver waits for its device, which has left the grid.
    undelivered: Option<(Revision, Number)>,
    /// Whether it has taken an answer since the device last came to this gateway.
    has_had_an_answer: bool,
    returning: Returning,
    /// As in the last [`Grant`] that it took.
    pub shares_rows: bool,
    /// No answer under a lower revision is taken.
    pub floor: Revision,
    /// The revision and the fail-safe of the plan whose deadline has just come, which need not be the newest.
    moved_to: Option<(Revision, Number)>,
    /// A new output starts as if it had just had a whole answer, so that a plan which is still rolling out does not
    /// give it a needless fail-safe.
    pub basis: Basis,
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
    /// Matters only while the output is declared `hold`.
    pub held: Held,
    /// Those that bound it, each with what it says of this output.
    pub overrides: Vec<Arc<Override>>,
    bounding: Bounding,
    scheduled: Scheduled,
}

/// What a port remembers of the last answer that it took.
#[derive(Clone, Copy, Debug)]
pub struct Basis {
    /// That of its plan, or 0 if there has been none.
    pub revision: Revision,
    /// How many gateways it lacked.
    pub missing: u32,
    pub expires: Instant,
}

impl Outputs {
    pub fn port(&self, port: usize) -> &Port {
        &self.ports[port]
    }

    pub fn ports(&self) -> &[Port] {
        &self.ports
    }

    pub fn reach(&mut self, port: usize) -> &mut Reach {
        &mut self.ports[port].reach
    }

    pub fn turns(&mut self, port: usize) -> &mut Turns {
        &mut self.ports[port].turns
    }

    /// If it is on an older plan than this, all that that has granted ends now. It gets this plan's answer, or else its fail-safe.
    pub fn move_on(&mut self, port: usize, revision: Revision, failsafe: Option<Number>, now: Instant) {
        self.ports[port].move_on(revision, failsafe, now);
    }

    /// The value of the `hold` command with this version, unless it has ended.
    pub fn command_with(&self, device: &DeviceName, output: &str, version: u64) -> Option<crate::sent::Given> {
        self.ports.find(device, |port| port.is(device, output))?.held.command_with(version)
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

    /// The last command, or `Failsafe` once that is too old.
    pub fn command(&self, Output { device, name, .. }: &Output, now: Instant) -> Command {
        let port = self.ports.find(device, |port| port.is(device, name));
        let obeyed = port.filter(|port| now < port.basis.expires).and_then(|port| port.obeyed.as_ref());
        obeyed.map_or(Command::Failsafe, |obeyed| obeyed.command.clone())
    }

    pub fn find_or_add(&mut self, Output { device, name, .. }: &Output, added: Instant) -> usize {
        self.ports.place(device, |port| port.is(device, name)).unwrap_or_else(|| {
            let (device, name) = (device.clone(), name.clone());
            let basis = Basis { revision: Revision(0), missing: 0, expires: added + PATIENCE };
            self.ports.push(Port {
                writer: Writer::new(device.clone(), name.clone(), self.number),
                device,
                name,
                assigned: None,
                right: Right::NotYet,
                dropping: None,
                undelivered: None,
                has_had_an_answer: false,
                returning: Returning::new(basis.expires),
                shares_rows: false,
                floor: Revision(0),
                moved_to: None,
                basis,
                reach: Reach::default(),
                trail: Trail::default(),
                turns: Turns::default(),
                obeyed: None,
                held_back: None,
                claim: None,
                held: Held::new(added),
                overrides: Vec::new(),
                bounding: Bounding::default(),
                scheduled: Scheduled::default(),
            });
            self.ports.len() - 1
        })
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
        let before = |place: usize| before.get(place).cloned().unwrap_or_default();
        for (revision, output) in served {
            let place = self.find_or_add(output, now);
            let (assigned, dropping) = before(place);
            self.ports[place].serve(revision, &output.kind, assigned.filter(|_| dropping.is_none()), now);
        }
        for &Dropped { ref output, since } in dropped {
            let place = self.find_or_add(output, now);
            let same = before(place).1.filter(|dropping| dropping.since == since);
            let port = &mut self.ports[place];
            port.dropping = same.or(Some(Dropping { since, was_made_safe: false }));
            (port.assigned, port.floor) = (Some((revision, output.kind.clone())), port.floor.max(revision));
            port.writer.owed = port.writer.owed.and(port.assigned_failsafe());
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
        for port in &mut self.ports {
            if let Some(until) = port.writer.forget_backers(&is_void, now) {
                port.end_claim_by(until);
                port.writer.end_lease_by(until);
            }
        }
    }

    /// Ends every lease now. An output that this start has yet to write may have a setpoint of the last one's.
    pub fn stop(&mut self, out: &mut Outside) {
        for port in &mut self.ports {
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
        for port in &mut self.ports {
            port.follow_schedules(out);
            port.writer.lapse_if_due(out);
            port.pay_if_held(out);
            // It has been dropped, or the host that gave its command has been revoked.
            if !port.is_served() || port.writer.backers.iter().all(|&(_, until)| until <= out.now) {
                held::withdraw(&mut port.writer, out);
            }
            port.fail_safe_if_due(&self.saves, out);
            // It has left that plan for one that declares it `hold`, and that has had nothing to write.
            if port.last().is_some_and(|last| last.revision < port.basis.revision) {
                port.writer.end_lease(out);
            }
            port.watch(out);
            if let Some(lease) = port.writer.running_lease() {
                out.wake_by(lease.expires);
            }
        }
        self.save_owed_failsafes(out);
    }
}

impl OfDevice for Port {
    fn device(&self) -> &DeviceName {
        &self.device
    }
}

impl Port {
    fn is(&self, device: &DeviceName, output: &str) -> bool {
        self.device == *device && *self.name == *output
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
        self.assigned = Some((revision, kind.clone()));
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

    /// The same, unless it has been dropped and has had that.
    fn failsafe_due(&self) -> Option<(Revision, Number)> {
        self.assigned_failsafe().filter(|_| !self.has_its_last_failsafe())
    }

    /// The value in force, and what is deciding it. `None` for a state, and for an output that has never been written or
    /// has been dropped.
    pub fn control(&self, now: Instant) -> Option<(Number, Control)> {
        let last = self.last().filter(|_| self.is_served())?;
        let control = match (last.lease, last.source) {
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
        let is_in_force = self.basis.revision > Revision(0) && now < self.basis.expires;
        is_in_force && self.newest_plan().is_some_and(|revision| revision != self.basis.revision)
    }

    /// An answer that was held up may end sooner than the lease that it has confirmed. A plan that it has left serves it no more.
    pub fn served_until(&self) -> Instant {
        let computed = self.last().filter(|last| (last.source, last.revision) == (Source::Rule, self.floor));
        computed.and_then(|last| last.lease).map_or(self.basis.expires, |lease| lease.expires.max(self.basis.expires))
    }
}
