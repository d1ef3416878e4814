//! Finds the devices that a deploy takes from their gateways, so that the entry which saves it also holds them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::{Diagnostics, GatewayChange, Gateways, Number};
use poletop_plan::kept::{Memo, SavedState, Stamp};
use poletop_plan::{DeviceName, Memory, NodeId, Output, OutputKind, Revision};

use super::Sealed;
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

/// The fail-safe of each leased output of the devices that these edits remove, by the plan before them. A holder that has lost its disk
/// has no other way to learn of those.
pub(super) fn debts(edits: &[Edit], before: &Sealed, may_be_bounded: impl Fn(&str) -> bool) -> Vec<SavedState> {
    let removed = edits.iter().filter_map(|it| if let Edit::Removing { taken, .. } = it { Some(taken) } else { None });
    let (devices, holders): (BTreeSet<_>, BTreeSet<_>) =
        removed.flatten().map(|(device, gateway)| (device, NodeId::of(gateway))).unzip();
    let mut debts = BTreeMap::new();
    let sites = before.values().filter(|it| !holders.is_empty() && it.gateways.iter().any(|it| holders.contains(it)));
    for part in sites.filter_map(|sealed| sealed.open_within(Memory::UNLIMITED).ok()).flat_map(|slice| slice.parts) {
        for Output { device, name, kind, .. } in part.outputs().filter(|it| devices.contains(&it.device)) {
            let OutputKind::Leased { failsafe, take, .. } = *kind else { continue };
            let (revision, tightest) = debts.entry((device.clone(), name.clone())).or_insert((part.revision, failsafe));
            *revision = part.revision.max(*revision);
            if take.is_some_and(|take| take.prefers(failsafe, *tightest)) {
                *tightest = failsafe;
            }
        }
    }
    let row = |((device, name), (revision, failsafe)): ((_, Arc<str>), _)| {
        let mut columns = Memo::Owed.columns(failsafe);
        if may_be_bounded(&name) {
            columns.extend(Memo::MayBeBounded.columns(Number::ONE));
        }
        SavedState { device, name, columns, stamp: Stamp::unset(revision) }
    };
    debts.into_iter().map(row).collect()
}
