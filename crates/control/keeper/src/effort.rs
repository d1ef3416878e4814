//! Counts the work that grows with the grid and is done on the keeper's own thread, so that a simulation can charge for it.

use crate::Keeper;

/// Totals since the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    pub parcels: ParcelEffort,
    pub permits: PermitEffort,
}

/// In bytes, before compression.
#[derive(Clone, Copy, Debug, Default)]
pub struct ParcelEffort {
    pub deflated: u64,
    pub inflated: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct PermitEffort {
    pub requests_heard: u64,
    /// Each review goes through every gateway of the plan, and every request that is remembered.
    pub gateways_reviewed: u64,
    pub requests_reviewed: u64,
    pub seals: u64,
}

impl Keeper {
    pub fn effort(&self) -> Effort {
        Effort { parcels: self.parcels.effort, permits: self.permit_effort() }
    }
}
