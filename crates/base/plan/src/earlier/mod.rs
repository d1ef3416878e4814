//! Makes today's values from those that both keepers and gateways stored in earlier releases.
//!
//! A function gives `None` for a number that no build could have written.

pub(crate) mod assignment;
mod assignment3;
pub mod format3;

use poletop_number::Number;
use serde::Deserialize;

use self::format3 as old;
use crate::permit::{Later, SavedState, SentCommand};
use crate::write::{Delivery, Sending};
use crate::{DeviceName, NodeId, SignedRevocation};

pub fn revocation(old::Revocation { name, request, signature }: old::Revocation) -> SignedRevocation {
    SignedRevocation { name, request, signature, below: None }
}

pub fn state(old: old::State) -> Option<SavedState> {
    let columns = all(old.columns, |(name, value)| Some((name.into(), number(value)?)))?;
    Some(SavedState { device: device(old.device), name: old.name.into(), columns })
}

pub fn command(old: old::Command) -> Option<SentCommand> {
    let in_force = match old.in_force {
        Some(old::InForce { value, delivery, place, sender }) => {
            let delivery = match delivery {
                old::Delivery::Unknown => Delivery::Unknown,
                old::Delivery::Acknowledged => Delivery::Acknowledged,
                old::Delivery::Failed => Delivery::Failed,
            };
            Some((number(value)?, Sending { delivery, place }, node(sender)))
        }
        None => None,
    };
    Some(SentCommand {
        device: device(old.device),
        output: old.output.into(),
        stamp: old.stamp,
        in_force,
        later: Later::None,
    })
}

pub fn device((table, id): old::Device) -> DeviceName {
    DeviceName { table: table.into(), id: id.into() }
}

pub fn node(id: old::NodeId) -> NodeId {
    NodeId(u64::from_le_bytes(id))
}

pub fn number(millionths: old::Millionths) -> Option<Number> {
    Number::from_millionths(millionths.into()).ok()
}

/// Every item upgraded, or `None` if any cannot be.
pub fn all<Old, New, All: FromIterator<New>>(
    old: impl IntoIterator<Item = Old>,
    upgrade: impl FnMut(Old) -> Option<New>,
) -> Option<All> {
    old.into_iter().map(upgrade).collect()
}

/// Bytes that are left over would mean another format.
pub fn whole<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    postcard::take_from_bytes(bytes).ok().and_then(|(value, rest)| rest.is_empty().then_some(value))
}
