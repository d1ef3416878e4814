//! What the leader looks up in the grid model to make a permit.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdMap;
use poletop_language::{Gateways, Grid, Sheet};
use poletop_plan::{Contact, DeviceName, NodeId};
use rayon::prelude::*;

use crate::ledger::{GridModel, ModelHash};

/// A larger change is quicker to take by reading the whole model again.
const MOST_CHANGES: usize = 20_000;

#[derive(Clone)]
pub struct Directory {
    pub model: ModelHash,
    /// In the order of their names.
    tables: Arc<[Table]>,
    /// All the devices of each gateway whose devices have changed since the tables were made.
    changed: OrdMap<NodeId, BTreeSet<DeviceName>>,
    controllers: Option<Arc<Table>>,
    grid: Grid,
}

/// A sheet whose rows can be found by some node's id.
struct Table {
    name: Arc<str>,
    sheet: Arc<Sheet>,
    id_column: usize,
    /// In the order of the nodes, and then of the rows' own ids.
    rows: Vec<(NodeId, usize)>,
}

impl Table {
    fn new(name: &str, sheet: &Arc<Sheet>, node_of: impl Fn(&str) -> NodeId + Sync) -> Option<Table> {
        let id_column = sheet.column("id")?;
        let id = |row| sheet.cell(row, id_column);
        let named = (0..sheet.row_count()).into_par_iter().filter(|&row| !id(row).is_empty());
        let mut rows: Vec<_> = named.map(|row| (node_of(id(row)), row)).collect();
        rows.par_sort_unstable_by(|one, other| one.0.cmp(&other.0).then_with(|| id(one.1).cmp(id(other.1))));
        rows.dedup_by(|one, other| one.0 == other.0 && id(one.1) == id(other.1));
        Some(Table { name: name.into(), sheet: sheet.clone(), id_column, rows })
    }

    fn rows_of(&self, node: NodeId) -> impl Iterator<Item = usize> {
        let first = self.rows.partition_point(|&(it, _)| it < node);
        self.rows[first..].iter().take_while(move |&&(it, _)| it == node).map(|&(_, row)| row)
    }

    fn id(&self, row: usize) -> &str {
        self.sheet.cell(row, self.id_column)
    }
}

fn controllers(grid: &Grid, known: Option<&Arc<Table>>) -> Option<Arc<Table>> {
    let sheet = grid.sheets.get("controller")?;
    let same = known.filter(|known| Arc::ptr_eq(&known.sheet, sheet)).cloned();
    same.or_else(|| Table::new("controller", sheet, NodeId::of).map(Arc::new))
}

impl Directory {
    pub fn of(model: &GridModel) -> Directory {
        let grid = model.grid().unwrap_or_default();
        let gateways = Gateways::of(&grid);
        let by_gateway =
            |(name, sheet): (&String, _)| Table::new(name, sheet, |id| NodeId::of(&gateways.name(name, id)));
        let tables = grid.sheets.iter().filter_map(by_gateway).collect();
        Directory { model: model.hash, tables, changed: OrdMap::new(), controllers: controllers(&grid, None), grid }
    }

    /// That of another model, in the time that their difference takes.
    pub fn after(&self, model: &GridModel) -> Directory {
        let grid = model.grid().unwrap_or_default();
        let changes = Gateways::changes(&self.grid, &grid);
        if changes.len() > MOST_CHANGES {
            return Directory::of(model);
        }
        let mut next = Directory {
            model: model.hash,
            controllers: controllers(&grid, self.controllers.as_ref()),
            grid,
            ..self.clone()
        };
        for change in changes {
            let device = DeviceName { table: change.table.into(), id: change.id.into() };
            if let Some(old) = change.old.as_deref().map(NodeId::of) {
                next.changed.entry(old).or_insert_with(|| self.devices_of(old).collect()).remove(&device);
            }
            if let Some(new) = change.new.as_deref().map(NodeId::of) {
                next.changed.entry(new).or_insert_with(|| self.devices_of(new).collect()).insert(device);
            }
        }
        next
    }

    pub fn grid(&self) -> &Grid {
        &self.grid
    }

    pub fn device_count(&self) -> usize {
        self.grid.sheets.values().filter(|sheet| sheet.column("id").is_some()).map(|sheet| sheet.row_count()).sum()
    }

    /// In order.
    pub fn devices_of(&self, gateway: NodeId) -> impl Iterator<Item = DeviceName> {
        let changed = self.changed.get(&gateway);
        let unchanged = self.tables.iter().filter(move |_| changed.is_none()).flat_map(move |table| {
            table.rows_of(gateway).map(|row| DeviceName { table: table.name.clone(), id: table.id(row).into() })
        });
        changed.into_iter().flatten().cloned().chain(unchanged)
    }

    pub fn has(&self, device: &DeviceName) -> bool {
        self.grid.find(&device.table, "id", &device.id).is_some()
    }

    /// Those of the devices that the model does not have.
    pub fn lacking(&self, mut devices: BTreeSet<DeviceName>) -> BTreeSet<DeviceName> {
        devices.retain(|device| !self.has(device));
        devices
    }

    pub fn name_of(&self, gateway: NodeId) -> Option<String> {
        self.devices_of(gateway).next().map(|device| Gateways::of_device(&self.grid, &device.table, &device.id))
    }

    pub fn contacts(&self, controllers: &[NodeId]) -> Vec<Contact> {
        let Some(table) = &self.controllers else { return Vec::new() };
        let address = |row| table.sheet.column("address").map_or("", |address| table.sheet.cell(row, address));
        let rows = controllers.iter().filter_map(|&id| table.rows_of(id).next());
        rows.map(|row| Contact { name: table.id(row).into(), address: address(row).into() }).collect()
    }
}
