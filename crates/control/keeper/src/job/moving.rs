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
    let (mut moved, mut removed) = (Vec::<(DeviceName, Arc<str>)>::new(), Vec::new());
    for (row @ (table, id), gateway) in Gateways::of_all_devices(&old) {
        let list = match staying.get(&row) {
            Some(now) if *now == gateway => continue,
            Some(_) => &mut moved,
            None => &mut removed,
        };
        list.push((DeviceName { table: table.into(), id: id.into() }, gateway.into()));
    }
    let deploy = if moved.is_empty() { deploy } else { Edit::Moving { deploy: Box::new(deploy), taken: moved } };
    Ok(if removed.is_empty() { deploy } else { Edit::Removing { deploy: Box::new(deploy), taken: removed } })
}
