//! What the SunSpec driver and the register map share: the line, the loop that polls and writes, and the frozen check.

mod freshness;
mod line;
mod session;

pub use line::{Line, Medium, Table, Turn, refusal};
pub use session::{Equipment, Poll, Session};

use crate::Status;

/// Decides an output's status from what is read back, since a device may acknowledge a write and then ignore it.
#[derive(Default)]
pub struct ReadBack {
    misses: u8,
}

impl ReadBack {
    /// A device may take a moment to show a value, so it is given this many polls.
    const PATIENCE: u8 = 10;

    /// `holds` says whether this poll found the value that was last written. `None` means that it is too soon to say.
    pub fn judge(&mut self, holds: bool) -> Option<Status> {
        self.misses = if holds { 0 } else { self.misses.saturating_add(1) };
        match self.misses {
            0 => Some(Status::Written),
            1..Self::PATIENCE => None,
            _ => Some(Status::Unsupported("it acknowledges the value, but does not hold it".into())),
        }
    }
}
