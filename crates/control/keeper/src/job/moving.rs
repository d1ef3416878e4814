//! Finds the devices that a deploy takes from their gateways, so that the entry which saves it also holds them.

use std::sync::Arc;

use poletop_language::{Diagnostics, GatewayChange, Gateways};
use poletop_plan::{DeviceName, Revision};

use crate::ledger::{Content, Edit};

/// Gives back the deploy, with each device that it removes or puts behind another gateway.
pub(super) fn note_moves(before: &Content, deploy: Edit, revision: Revision) -> Result<Edit, Diagnostics> {
    let mut after = before.clone();
    after.edit(deploy.clone(), revision);
    let Some((old, new)) = before.model().zip(after.model()).filter(|(old, new)| old.hash != new.hash) else {
        return Ok(deploy);
    };
    let (mut moved, mut removed) = (Vec::<(DeviceName, Arc<str>)>::new(), Vec::new());
    let new = new.grid()?;
    for GatewayChange { table, id, old, new } in Gateways::changes(&old.grid_before(&new)?, &new) {
        let list = if new.is_some() { &mut moved } else { &mut removed };
        list.extend(old.map(|gateway| (DeviceName { table: table.into(), id: id.into() }, gateway.into())));
    }
    let deploy = if moved.is_empty() { deploy } else { Edit::Moving { deploy: Box::new(deploy), taken: moved } };
    Ok(if removed.is_empty() { deploy } else { Edit::Removing { deploy: Box::new(deploy), taken: removed } })
}
