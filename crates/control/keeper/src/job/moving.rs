//! Finds the devices that a deploy takes from their gateways, so that the entry which saves it also holds them.

use std::sync::Arc;

use poletop_language::{Diagnostics, Gateways};
use poletop_plan::{DeviceName, Revision};

use crate::ledger::{Content, Edit};

/// Gives back the deploy, with each device that it removes or puts behind another gateway.
pub(super) fn note_moves(before: &Content, deploy: Edit, revision: Revision) -> Result<Edit, Diagnostics> {
    let mut after = before.clone();
    after.edit(deploy.clone(), revision);
    let Some((old, new)) = before.model().zip(after.model()).filter(|(old, new)| old.hash != new.hash) else {
        return Ok(deploy);
    };
    let (old, new) = (old.grid()?, new.grid()?);
    let staying = Gateways::of_all_devices(&new);
    let gone = Gateways::of_all_devices(&old).into_iter().filter(|(row, gateway)| staying.get(row) != Some(gateway));
    let taken: Vec<(DeviceName, Arc<str>)> = gone
        .map(|((table, id), gateway)| (DeviceName { table: table.into(), id: id.into() }, gateway.into()))
        .collect();
    Ok(if taken.is_empty() { deploy } else { Edit::Moving { deploy: Box::new(deploy), taken } })
}
