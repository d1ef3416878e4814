//! One site's share of one scope.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Circuit, DeviceName, OutputKind, PlanName, Revision, SiteId};

/// A node of a scope's tree. A site has at most one part in each scope.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    /// The same for all parts of the scope.
    pub plan: PlanName,
    /// The revision at which the scope's plan last changed. Writes carry it.
    pub revision: Revision,
    /// This node's number in the tree. With `plan` it names the channel to the parent.
    pub position: u32,
    pub parent: Option<Neighbour>,
    pub children: Vec<Neighbour>,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
    pub circuit: Circuit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Neighbour {
    pub site: SiteId,
    pub position: u32,
}

/// One reading of one of the site's devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Input {
    pub device: DeviceName,
    pub name: Arc<str>,
    /// The value columns, in the order that the engine takes them.
    pub columns: Arc<[Arc<str>]>,
}

/// One setpoint or state of one of the site's devices. Each is in exactly one part of a plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    pub device: DeviceName,
    pub name: Arc<str>,
    pub kind: OutputKind,
}
