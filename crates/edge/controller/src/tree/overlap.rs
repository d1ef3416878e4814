//! When a part of an old plan may stop.
//!
//! A site that dropped its part as soon as it had switched its own devices would look silent to the old tree, and put
//! the sites that had not switched yet into fail-safe. So need is gathered up the old tree, and the root releases it.

use super::{Host, Node};
use crate::Instant;
use crate::timing::{HANDOVER, LEASE, LONGEST_OVERLAP, UNNEEDED};
use crate::wire::Flags;

#[derive(Default)]
pub struct Overlap {
    /// When a slice came that does not hold this part.
    pub superseded: Option<Instant>,
    /// The parent's latest answer said that nobody needs the plan.
    pub released: bool,
    unneeded_since: Option<Instant>,
}

impl Node {
    /// Whether this site or one below it still needs the plan.
    pub(super) fn is_needed_below(&self, host: &Host) -> bool {
        let Some(superseded) = self.overlap.superseded else { return true };
        let handing_over = host.out.now - superseded < HANDOVER;
        self.children.iter().any(|downlink| downlink.frame.is_some_and(|frame| frame.flags.contains(Flags::NEEDED)))
            || self.wiring.outputs.iter().any(|&port| host.devices.relies_on(port, self.part.revision, handing_over))
    }

    pub(super) fn is_needed_anywhere(&self, host: &Host) -> bool {
        self.overlap.unneeded_since.is_none_or(|since| host.out.now - since < UNNEEDED)
    }

    /// Asked at each tick.
    pub fn is_finished(&mut self, host: &Host) -> bool {
        let (Some(superseded), now) = (self.overlap.superseded, host.out.now) else { return false };
        if self.is_needed_below(host) {
            self.overlap.unneeded_since = None;
            return now - superseded > LONGEST_OVERLAP;
        }
        let unneeded = now - *self.overlap.unneeded_since.get_or_insert(now);
        match &self.parent {
            Some(uplink) => self.overlap.released || now - uplink.answered > LEASE,
            // The root stays to tell its children.
            None => self.children.is_empty() || unneeded > UNNEEDED * 2,
        }
    }
}
