//! What keepers' and gateways' disks of format 4 have in common. Commits a79917ef to 1dd232bf wrote it.

use serde::Deserialize;

use crate::format3 as old;
pub use crate::format3::{Device, Millionths, NodeId, Revocation as OperatorRevocation, State};

pub type Revision = u64;
/// Names an override.
pub type Subject = [u8; 8];
/// A holder, and the generation of its key.
pub type KeyId = (NodeId, u32);

/// Of a controller or a gateway, or with `below` of its keys, or with no name too of everyone's.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Revocation {
    pub name: String,
    pub request: String,
    pub signature: Vec<u8>,
    pub below: Option<u32>,
}

/// The last command to a `hold` output that cannot be read back.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Command {
    pub device: Device,
    pub output: String,
    pub stamp: u64,
    pub in_force: Option<InForce>,
    pub later: Later,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct InForce {
    pub value: Millionths,
    pub delivery: Delivery,
    pub place: Option<u64>,
    pub sender: NodeId,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub enum Delivery {
    Unknown,
    Acknowledged,
    Failed,
    Pending,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub enum Later {
    None,
    OnDiskOf(NodeId),
    Lost,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Override {
    pub name: String,
    pub owner: String,
    pub reason: String,
    pub output: String,
    pub at_least: Option<Millionths>,
    pub at_most: Option<Millionths>,
    pub until_unix_s: Option<u64>,
}

/// Some of an override's devices.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Piece {
    pub of: Override,
    /// `None` if it is for every device.
    pub covers: Option<Vec<Cover>>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Cover {
    pub row: String,
    pub gateway: NodeId,
    pub table: String,
    pub ids: Vec<String>,
}

impl Revocation {
    /// What its administrator signed.
    pub(crate) fn statement(&self) -> String {
        let (request, name) = (quoted(&self.request), quoted(&self.name));
        match self.below {
            None => format!(r#"[{request},{{"do":"revoke","controller":{name}}}]"#),
            Some(below) if self.name.is_empty() => format!(r#"[{request},{{"do":"retire_keys","below":{below}}}]"#),
            Some(below) => format!(r#"[{request},{{"do":"retire_keys","name":{name},"below":{below}}}]"#),
        }
    }
}

pub(crate) fn statement_of(OperatorRevocation { name, request, .. }: &OperatorRevocation) -> String {
    format!(r#"[{},{{"do":"revoke_operator","operator":{}}}]"#, quoted(request), quoted(name))
}

fn quoted(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

impl From<old::Revocation> for Revocation {
    fn from(old::Revocation { name, request, signature }: old::Revocation) -> Revocation {
        Revocation { name, request, signature, below: None }
    }
}

impl From<old::Command> for Command {
    fn from(old::Command { device, output, stamp, in_force }: old::Command) -> Command {
        let in_force = in_force.map(|old::InForce { value, delivery, place, sender }| {
            let delivery = match delivery {
                old::Delivery::Unknown => Delivery::Unknown,
                old::Delivery::Acknowledged => Delivery::Acknowledged,
                old::Delivery::Failed => Delivery::Failed,
            };
            InForce { value, delivery, place, sender }
        });
        Command { device, output, stamp, in_force, later: Later::None }
    }
}
