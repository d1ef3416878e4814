//! The devices that the grid model gives the server, and what of them the fleet has been told.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use poletop_inspect::api::{GridModel, Table};
use poletop_language::{Diagnostics, Gateways, Grid, Sep2Row, Sheet};
use poletop_plan::DeviceName;
use poletop_sep2::{Device, Fleet, Lfdi, Refused, Role, Terms, Time};
use serde::{Deserialize, Serialize};

#[derive(Debug, PartialEq)]
pub struct Listed {
    pub name: DeviceName,
    pub gateway: Arc<str>,
    pub row: Sep2Row,
}

#[derive(Default)]
pub struct Directory {
    pub by_lfdi: HashMap<Lfdi, Arc<Listed>>,
    pub by_name: HashMap<DeviceName, Arc<Listed>>,
    pub by_gateway: HashMap<Arc<str>, Vec<Arc<Listed>>>,
    clients: HashMap<Lfdi, Role>,
}

/// What the keepers have saved of one device.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Enrolled {
    /// When it registered, and the bits of its category.
    pub registered: Option<(Time, u32)>,
    pub nmi: Option<String>,
}

impl Listed {
    pub fn lfdi(&self) -> Lfdi {
        Lfdi(self.row.lfdi)
    }

    pub fn owner(&self) -> Lfdi {
        Lfdi(self.row.aggregator.unwrap_or(self.row.lfdi))
    }

    /// Has the fleet expect this device. Gives it as it is to be put, unless it has yet to register.
    pub fn expect(&self, enrolled: &Enrolled, fleet: &mut Fleet) -> Option<Device> {
        let Sep2Row { poll_s, post_s, clock_error_s, pin, ramp_cs, gradient, .. } = self.row;
        // A client that no longer finds its device forgets its default.
        let as_it_was = fleet.served(self.lfdi()).map(|it| (it.registered, it.category.unwrap_or(0)));
        let Some((registered, category)) = enrolled.registered.or(as_it_was) else {
            fleet.expect(self.lfdi());
            return None;
        };
        if fleet.device(self.lfdi()).is_none() {
            fleet.expect(self.lfdi());
        }
        Some(Device {
            lfdi: self.lfdi(),
            owner: self.owner(),
            registered,
            pin,
            category: Some(category).filter(|&bits| bits != 0),
            connection_point: self.row.nmi.clone().or_else(|| enrolled.nmi.clone()),
            // The compiler has refused any shorter lease.
            terms: Terms { poll_s, post_s, clock_error_s, lease_s: self.row.least_lease_s(), ramp_cs, gradient },
        })
    }
}

impl Directory {
    pub fn of(model: GridModel) -> Result<Directory> {
        let mut grid = Grid::default();
        for Table { name, columns, rows } in model.tables {
            let rows = Vec::from_iter(rows.into_iter().map(|row| Vec::from_iter(row.iter().map(ToString::to_string))));
            let records =
                [&columns].into_iter().chain(&rows).map(|record| record.iter().map(String::as_str).collect::<Vec<_>>());
            grid.sheets.insert(name.clone(), Arc::new(Sheet::from_records(format!("{name}.csv"), records)?));
        }
        let (mut directory, gateways) = (Directory::default(), Gateways::of(&grid));
        for ((table, id), row) in Sep2Row::all(&grid).map_err(Diagnostics::from)? {
            let name = DeviceName { table: table.into(), id: id.into() };
            directory.add(Arc::new(Listed { name, gateway: gateways.name(table, id).into(), row }));
        }
        Ok(directory)
    }

    pub fn gives(&self, gateway: &str, device: &DeviceName) -> bool {
        self.by_name.get(device).is_some_and(|listed| *listed.gateway == *gateway)
    }

    fn add(&mut self, listed: Arc<Listed>) {
        let role = self.clients.entry(listed.owner()).or_insert(Role::Direct);
        if listed.row.aggregator.is_some() {
            *role = Role::Aggregator;
        }
        self.by_lfdi.insert(listed.lfdi(), listed.clone());
        self.by_name.insert(listed.name.clone(), listed.clone());
        self.by_gateway.entry(listed.gateway.clone()).or_default().push(listed);
    }

    /// It is worked out with no lock, so that clients wait only for what has changed.
    pub fn changes_since<'a>(&'a self, old: &Directory) -> Changes<'a> {
        let is_renamed = |it: &&Arc<Listed>| self.by_lfdi.get(&it.lfdi()).is_some_and(|new| new.name != it.name);
        let is_new = |(client, role): &(&Lfdi, &Role)| old.clients.get(client) != Some(role);
        Changes {
            new: self,
            renamed: old.by_lfdi.values().filter(is_renamed).map(|it| it.lfdi()).collect(),
            admitted: self.clients.iter().filter(is_new).map(|(client, role)| (*client, *role)).collect(),
            entered: self
                .by_lfdi
                .values()
                .filter(|it| old.by_lfdi.get(&it.lfdi()) != Some(it))
                .map(|it| &**it)
                .collect(),
        }
    }
}

pub struct Changes<'a> {
    new: &'a Directory,
    /// They have become another row's, and so must not keep their setpoints.
    renamed: Vec<Lfdi>,
    admitted: Vec<(Lfdi, Role)>,
    pub entered: Vec<&'a Listed>,
}

impl Changes<'_> {
    pub fn apply(&self, enrolled: impl Fn(Lfdi) -> Enrolled, fleet: &mut Fleet) {
        let note = |outcome: Result<(), Refused>| outcome.unwrap_or_else(|refused| tracing::error!("{refused}"));
        // The fleet may have more than the last directory had, from the disk.
        fleet.remove_all_but(|device| self.new.by_lfdi.contains_key(device));
        self.renamed.iter().for_each(|&device| note(fleet.withhold(device)));
        // A client that is no longer an aggregator still has its devices, until they are entered again.
        self.admitted.iter().for_each(|&(client, _)| note(fleet.admit(client, Role::Aggregator)));
        for listed in &self.entered {
            note(listed.expect(&enrolled(listed.lfdi()), fleet).map_or(Ok(()), |it| fleet.put_once_known(it)));
        }
        self.admitted.iter().for_each(|&(client, role)| note(fleet.admit(client, role)));
        fleet.expel_all_but(|client| self.new.clients.contains_key(client));
    }
}
