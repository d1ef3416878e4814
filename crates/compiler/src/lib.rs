//! Splits a central program into parts placed where their data lives.

use std::collections::BTreeMap;

use poletop_language::{Diagnostics, Grid, Program};
use poletop_plan::{Revision, Slice};

/// For the hash of each scope's plan and each slice, the revision since which it has been as it is.
pub type Lineage = BTreeMap<u64, Revision>;

#[derive(Clone, Debug, Default)]
pub struct Options {
    pub revision: Revision,
    /// Of the revision before. Given a plan's own lineage, the compiler makes that same plan again.
    pub lineage: Lineage,
    /// By name.
    pub keepers: Vec<String>,
    /// By name. They host nothing; their sites live on their standbys.
    pub revoked: Vec<String>,
}

#[derive(Debug)]
pub struct Plan {
    /// One for each controller, in the order of `controller.csv`.
    pub slices: Vec<Slice>,
    pub lineage: Lineage,
    pub warnings: Diagnostics,
}

/// The same arguments give the same bytes, on any machine.
pub fn compile(_program: &Program, _grid: &Grid, _options: &Options) -> Result<Plan, Diagnostics> {
    todo!()
}
