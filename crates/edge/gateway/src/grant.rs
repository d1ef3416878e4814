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
    /// Whether any of those may be of another site.
    pub shares_far_rows: bool,
    /// See [`Dates::as_of`](poletop_protocol::Dates::as_of).
    pub as_of: Instant,
    /// The same, with the host's answer on which a local output's lease also rests. That may be older.
    pub answered: Instant,
    /// No sample that the command rests on was taken before this.
    pub taken: Instant,
    pub expires: Instant,
    pub timing: Timing,
}
