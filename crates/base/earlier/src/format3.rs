//! What keepers' and gateways' disks of format 3, and those before, have in common.

use serde::Deserialize;

pub type NodeId = [u8; 8];
pub type Millionths = i64;
/// A table and an id.
pub type Device = (String, String);

/// Of a controller, a gateway or an operator.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Revocation {
    pub name: String,
    pub request: String,
    pub signature: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct State {
    pub device: Device,
    pub name: String,
    pub columns: Vec<(String, Millionths)>,
}

#[derive(Deserialize)]
pub struct Command {
    pub device: Device,
    pub output: String,
    pub stamp: u64,
    pub in_force: Option<InForce>,
}

#[derive(Deserialize)]
pub struct InForce {
    pub value: Millionths,
    pub delivery: Delivery,
    pub place: Option<u64>,
    pub sender: NodeId,
}

#[derive(Deserialize)]
pub enum Delivery {
    Unknown,
    Acknowledged,
    Failed,
}
