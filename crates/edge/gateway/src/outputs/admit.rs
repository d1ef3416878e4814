//! Whether an output or a state takes an answer.

use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{Command, Revision};
use poletop_protocol::{Reason, Unread};

use super::returning::Standing;
use super::{Basis, Outputs, Port};
use crate::Instant;

/// An output with no lease is not given one so short that it would lapse before the next answer.
const SHORTEST_NEW_LEASE: Duration = Duration::from_millis(300);

/// What an answer says of itself.
pub struct Grant<'a> {
    pub revision: Revision,
    pub host: &'a Arc<str>,
    /// How many gateways it lacks.
    pub missing: u32,
    pub unread: &'a Unread,
    /// Whether the command could depend on any ramp among those.
    pub rests_on_a_ramp: bool,
    /// Whether it could depend on any state, or on an optional reading that is missing.
    pub is_fallible: bool,
    /// Whether the rules cannot be trusted for it, as for want of a reading.
    pub is_marked: bool,
    /// Whether it could depend on another gateway's schedule.
    pub shares_rows: bool,
    /// No reading behind it was taken before this. A local output's lease also rests on a host's answer, which may be older.
    pub oldest: Instant,
    pub expires: Instant,
}

impl Outputs {
    /// Notes that an answer is taken for this output or state, or says why it may not be.
    pub fn admit(&mut self, port: usize, command: &Command, grant: &Grant, now: Instant) -> Result<(), Reason> {
        let port = &mut self.ports[port];
        let standing = port.catch_up((command, grant), &self.saves, &mut self.clearance, now);
        let is_an_output = port.is_leased() || port.is_hold;
        let is_from_before = is_an_output && !standing.is_in_service() && Some(grant.oldest) < self.handed_over;
        let reason = port
            .unusable(grant, now)
            .or_else(|| port.lacks_a_save((command, grant), standing, &self.saves, now))
            .or(is_from_before.then_some(Reason::JustHandedOver));
        if let Some(reason) = reason {
            return Err(reason);
        }
        port.take(standing, grant, now);
        Ok(())
    }
}

impl Port {
    /// Why the answer is of no use to it, whatever that gives.
    pub(super) fn unusable(&self, grant: &Grant, now: Instant) -> Option<Reason> {
        let is_running = self.last().and_then(|last| last.lease).map_or(!self.is_leased(), |lease| now < lease.expires);
        let shortest = if is_running { Duration::ZERO } else { SHORTEST_NEW_LEASE };
        if !self.takes(grant.revision) {
            return Some(Reason::OldPlan);
        }
        (grant.expires <= now + shortest).then_some(Reason::TooLate)
    }

    fn take(&mut self, standing: Standing, grant: &Grant, now: Instant) {
        self.returning.note_taken(standing, grant, now);
        (self.has_had_an_answer, self.shares_rows) = (true, grant.shares_rows);
        let Grant { revision, missing, expires, .. } = *grant;
        (self.floor, self.basis) = (revision, Basis { revision, missing, expires });
    }
}
