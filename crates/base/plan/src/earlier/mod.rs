//! Makes today's values from those that both keepers and gateways stored in earlier releases.
//!
//! A function gives `None` for a number that no build could have written.

pub(crate) mod assignment;

use poletop_earlier::{format4 as old, format5};
use poletop_number::Number;

use crate::directive::Subject;
use crate::kept::SavedState;
use crate::overrides::{Allowed, Cover, Override, Piece, Reach};
use crate::permit::{Later, SentCommand};
use crate::write::{Delivery, Sending};
use crate::{DeviceName, KeyGeneration, KeyId, NodeId, OperatorRevocation, SignedRevocation};

pub fn revocation(old::Revocation { name, request, signature, below }: old::Revocation) -> SignedRevocation {
    SignedRevocation { name, request, signature, below: below.map(KeyGeneration) }
}

pub fn operator_revocation(old: old::OperatorRevocation) -> OperatorRevocation {
    OperatorRevocation { operator: old.name, request: old.request, signature: old.signature }
}

pub fn key((holder, generation): old::KeyId) -> KeyId {
    KeyId { holder: node(holder), generation: KeyGeneration(generation) }
}

pub fn subject(old: old::Subject) -> Subject {
    Subject(u64::from_le_bytes(old))
}

pub fn terms(
    old::Override { name, owner, reason, output, at_least, at_most, until_unix_s }: old::Override,
) -> Option<Override> {
    let [at_least, at_most] = [at_least, at_most].map(optional);
    Some(Override {
        name,
        owner,
        reason,
        output,
        allowed: Allowed { at_least: at_least?, at_most: at_most? },
        until_unix_s,
    })
}

pub fn piece(old: old::Piece) -> Option<Piece> {
    let cover = |old::Cover { row, gateway, table, ids }| Cover {
        row: row.into(),
        gateway: node(gateway),
        table: table.into(),
        ids: ids.into_iter().map(Into::into).collect(),
    };
    let reach = old.covers.map_or(Reach::Everywhere, |covers| Reach::Devices(covers.into_iter().map(cover).collect()));
    Some(Piece { of: terms(old.of)?.into(), reach })
}

pub fn state(old: format5::State) -> Option<SavedState> {
    let columns = all(old.columns, |(name, value)| Some((name.into(), number(value)?)))?;
    Some(SavedState { device: device(old.device), name: old.name.into(), columns, stamp: old.stamp.into() })
}

pub fn command(old: impl Into<format5::Command>) -> Option<SentCommand> {
    let old: format5::Command = old.into();
    let in_force = match old.in_force {
        Some(old::InForce { value, delivery, place, sender }) => {
            let delivery = match delivery {
                old::Delivery::Unknown => Delivery::Unknown,
                old::Delivery::Acknowledged => Delivery::Acknowledged,
                old::Delivery::Failed => Delivery::Failed,
                old::Delivery::Pending => Delivery::Pending,
            };
            Some((number(value)?, Sending { delivery, place }, node(sender)))
        }
        None => None,
    };
    Some(SentCommand {
        number: optional(old.number)?,
        is_interrupted: old.is_interrupted,
        device: device(old.device),
        output: old.output.into(),
        stamp: old.stamp,
        in_force,
        later: match old.later {
            old::Later::None => Later::None,
            old::Later::OnDiskOf(gateway) => Later::OnDiskOf(node(gateway)),
            old::Later::Lost => Later::Lost,
        },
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

fn optional(millionths: Option<old::Millionths>) -> Option<Option<Number>> {
    millionths.map_or(Some(None), |it| number(it).map(Some))
}

/// Every item upgraded, or `None` if any cannot be.
pub fn all<Old, New, All: FromIterator<New>>(
    old: impl IntoIterator<Item = Old>,
    upgrade: impl FnMut(Old) -> Option<New>,
) -> Option<All> {
    old.into_iter().map(upgrade).collect()
}
