//! What the leader looks up in the grid model to make a permit.

use std::collections::BTreeMap;

use poletop_language::{Gateways, Grid};
use poletop_plan::{Contact, DeviceName, NodeId};

use crate::ledger::{GridModel, ModelHash};

pub struct Directory {
    pub model: ModelHash,
    pub device_count: usize,
    /// The name and the devices of each gateway.
    devices: BTreeMap<NodeId, (String, Vec<DeviceName>)>,
    controllers: BTreeMap<NodeId, Contact>,
}

impl Directory {
    /// This takes tens of milliseconds for a large grid.
    pub fn of(model: &GridModel) -> Directory {
        let (grid, mut devices) = (model.read_afresh().unwrap_or_default(), BTreeMap::new());
        for ((table, id), gateway) in Gateways::of_all_devices(&grid) {
            let (_, own) = devices.entry(NodeId::of(&gateway)).or_insert_with(|| (gateway.to_string(), Vec::new()));
            own.push(DeviceName { table: table.into(), id: id.into() });
        }
        let device_count = devices.values().map(|(_, own)| own.len()).sum();
        Directory { model: model.hash, device_count, devices, controllers: controllers(&grid).unwrap_or_default() }
    }

    pub fn devices_of(&self, gateway: NodeId) -> impl Iterator<Item = &DeviceName> {
        self.devices.get(&gateway).into_iter().flat_map(|(_, own)| own)
    }

    pub fn all_devices(&self) -> impl Iterator<Item = &DeviceName> {
        self.devices.values().flat_map(|(_, own)| own)
    }

    pub fn gateways(&self) -> impl Iterator<Item = (NodeId, &str)> {
        self.devices.iter().map(|(&id, (name, _))| (id, name.as_str()))
    }

    pub fn contacts(&self, controllers: &[NodeId]) -> Vec<Contact> {
        controllers.iter().filter_map(|id| self.controllers.get(id).cloned()).collect()
    }
}

fn controllers(grid: &Grid) -> Option<BTreeMap<NodeId, Contact>> {
    let sheet = grid.sheets.get("controller")?;
    let (id, address) = (sheet.column("id")?, sheet.column("address"));
    let contact = |row| Contact {
        name: sheet.cell(row, id).into(),
        address: address.map_or("", |address| sheet.cell(row, address)).into(),
    };
    Some((0..sheet.row_count()).map(contact).map(|contact| (contact.id(), contact)).collect())
}
