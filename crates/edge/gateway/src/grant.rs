//! What an answer says of itself, whichever output it is for.

use std::sync::Arc;

use poletop_plan::{Revision, Timing};

use crate::Instant;

#[derive(Clone, Copy)]
pub struct Grant<'a> {
    pub revision: Revision,
    pub host: &'a Arc<str>,
    /// How many gateways it lacks.
    pub missing: u32,
    /// Whether the rules cannot be trusted for it, as for want of a reading.
    pub is_marked: bool,
    /// Whether it could depend on another gateway's schedule.
    pub shares_rows: bool,
    /// No reading behind it is dated before this. A local output's lease also rests on a host's answer, which may be older.
    pub oldest: Instant,
    /// The same, of the time at which they were really measured, if the output could depend on one that is held.
    pub measured: Instant,
    pub expires: Instant,
    pub timing: Timing,
}

impl Grant<'_> {
    /// When the oldest reading of that host's answer, or behind the command, was taken.
    pub fn dated(&self) -> Instant {
        self.expires - self.timing.lease()
    }
}
