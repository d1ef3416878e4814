//! The fail-safes that a gateway owes to outputs which its assignment no longer leases.

use poletop_number::Number;
use poletop_plan::{Output, OutputKind, Revision};
use poletop_protocol::message::{Claim, OutputNames};

use super::{Outputs, Port};
use crate::driver::Owed;
use crate::outside::Outside;

#[derive(Clone, Debug, Default)]
pub struct Debts {
    /// The revision and the fail-safe of a lease that this start has ended, while the driver waits for its device, which has left the grid.
    pub undelivered: Option<(Revision, Number)>,
    /// Whether an override has kept the device from its fail-safe. Its timer then has no say.
    pub is_surely_owed: bool,
    /// As `owed`, if an earlier start left a dropped output at its fail-safe. Only an override takes it up again.
    pub left: Option<(Revision, Number)>,
    /// The last assignment under which its fail-safe is known, and the last that a host says an earlier start had.
    pub known_as_of: Revision,
    pub claimed: Revision,
    /// Whether the device is known to be this gateway's, so that this start must make that good.
    pub must_pay: bool,
}

impl Outputs {
    /// The last start may have left a setpoint at each leased output of the disk's assignment, which has just been
    /// followed, and at those that the disk lists.
    pub fn note_owed_failsafes(&mut self, assigned: Option<Revision>, out: &Outside) {
        for port in &mut self.ports {
            port.writer.owed = port.assigned_failsafe();
        }
        let has_an_override = out.disk.saved().directives.iter().any(|it| it.sealed.directive.piece().is_some());
        for Owed { device, name, revision, failsafe } in out.disk.saved().owed.iter().cloned() {
            let port = self.find_or_add(&Output { device, name, kind: OutputKind::Leased { failsafe } }, out.now);
            (self.ports[port].writer.owed, self.ports[port].debts.is_surely_owed) =
                (Some((revision, failsafe)), has_an_override);
        }
        for Owed { device, name, revision, failsafe } in out.disk.saved().left.iter().cloned() {
            let port = self.find_or_add(&Output { device, name, kind: OutputKind::Leased { failsafe } }, out.now);
            self.ports[port].debts.left = Some((revision, failsafe)).filter(|_| self.ports[port].assigned.is_none());
        }
        // A disk with no assignment does not say when it lost that.
        self.ports.iter_mut().for_each(|port| port.debts.known_as_of = assigned.unwrap_or(Revision(u64::MAX)));
        for port in
            self.ports.iter_mut().filter(|port| port.debt().is_some_and(|it| out.disk.saved().doubted.contains(&it)))
        {
            (port.debts.known_as_of, port.debts.claimed) = (Revision(0), Revision(1));
        }
    }

    /// Has the disk list each lease that may be in force, and that its assignment would not tell the next start of.
    pub(super) fn save_owed_failsafes(&self, out: &mut Outside) {
        let owed = Vec::from_iter(self.ports.iter().filter(|port| !port.is_leased()).filter_map(Port::debt));
        if owed != out.disk.saved().owed {
            out.disk.change(|saved| saved.owed = owed);
        }
        let left = Vec::from_iter(self.ports.iter().filter(|port| port.assigned.is_none()).filter_map(Port::as_left));
        if left != out.disk.saved().left {
            out.disk.hint(|saved| saved.left = left);
        }
        let doubted =
            Vec::from_iter(self.ports.iter().filter(|it| it.may_have_had_another_failsafe()).filter_map(Port::debt));
        if doubted != out.disk.saved().doubted {
            out.disk.hint(|saved| saved.doubted = doubted);
        }
    }

    /// The outputs that have a lease, or are owed its end.
    pub fn leases(&self) -> OutputNames {
        self.ports.iter().filter(|port| port.is_leased() || port.debt().is_some()).map(|port| &*port.name).collect()
    }

    /// If a claim is no older than a debt and lacks its output, the disk is old and the debt was paid.
    pub fn cancel_debts(&mut self, claim: Claim, may_be_its_own: bool) {
        for port in &mut self.ports {
            port.writer.owed.take_if(|(revision, _)| *revision <= claim.revision && !claim.leases.may_have(&port.name));
            if !may_be_its_own {
                port.debts.claimed = port.debts.claimed.max(claim.revision);
            }
        }
    }
}

impl Port {
    /// Whether it is leased no more, and the disk is from before the last plan that may have leased it.
    pub(super) fn may_have_had_another_failsafe(&self) -> bool {
        !self.is_leased() && self.debts.known_as_of < self.debts.claimed && self.writer.version == 0
    }

    /// What would be owed to it, if the gateway died now.
    fn debt(&self) -> Option<Owed> {
        let awaits_a_lift = self.assigned.is_none() && self.bounding.is_overridden() && !self.writer.is_left_alone;
        let unsettled = self.last().filter(|last| last.deadline().is_some() || awaits_a_lift && last.lease.is_some());
        let (revision, failsafe) = self
            .writer
            .owed
            .or(self.debts.undelivered)
            .or_else(|| Some((unsettled?.revision, self.declared_failsafe())))?;
        Some(Owed { device: self.device.clone(), name: self.name.clone(), revision, failsafe })
    }

    fn as_left(&self) -> Option<Owed> {
        let last = self.last().filter(|_| self.writer.is_left_alone && !self.may_have_had_another_failsafe());
        let (revision, failsafe) = self.debts.left.or_else(|| Some((last?.revision, self.declared_failsafe())))?;
        Some(Owed { device: self.device.clone(), name: self.name.clone(), revision, failsafe })
    }

    /// Ends an earlier start's lease on an output that has since been dropped or declared `hold`. One that is still
    /// leased gets its fail-safe as any other does, and any write of this start settles the debt.
    pub(super) fn pay(&mut self, out: &mut Outside) {
        let forbidden = self.debts.left.take_if(|&mut (_, failsafe)| !self.bounding.allowed.includes(failsafe));
        self.writer.owed = self.writer.owed.or(forbidden);
        if let Some((revision, failsafe)) = self.writer.owed.filter(|_| self.debts.must_pay && !self.is_leased()) {
            self.fail_safe_unnumbered(revision, failsafe, out);
        }
    }

    pub(super) fn is_its_failsafe_a_guess(&self) -> bool {
        let is_in_doubt = self.writer.owed.is_some() && !self.debts.is_surely_owed;
        is_in_doubt && !self.is_leased() && !self.bounding.is_overridden() || self.may_have_had_another_failsafe()
    }
}
