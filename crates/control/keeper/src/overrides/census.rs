//! Lists what must confirm one override. That takes reading the grid model, so it is for another thread than the keeper's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::belonging::ids_of;
use poletop_language::{Gateways, Role, Stop};
use poletop_plan::NodeId;

use super::covering::{members, open};
use crate::ledger::{Content, Pieces, terms_of};

pub struct CensusJob {
    pub(super) content: Arc<Content>,
    pub(super) pieces: Pieces,
}

#[derive(Default)]
pub struct Census {
    /// Those that it is on. Only a stop has more than one.
    pub outputs: Vec<CountedOutput>,
    /// What each gateway must confirm: the place of an output among those, and the id of a device.
    pub ports: BTreeMap<NodeId, Vec<(usize, Box<str>)>>,
}

pub struct CountedOutput {
    pub name: String,
    pub table: String,
    /// How many of its devices are covered.
    pub devices: usize,
    /// If a stop leaves it alone, the words of its declaration that say so. Nothing confirms it then.
    pub exempt_by: Option<&'static str>,
}

impl CensusJob {
    pub fn is_for_all(&self) -> bool {
        self.pieces.iter().any(|piece| piece.is_everywhere())
    }

    /// It is empty if no such output is leased or dropped.
    pub fn run(self) -> Census {
        let Some((program, grid)) = open(&self.content) else { return Census::default() };
        let (terms, gateways, mut census) = (terms_of(&self.pieces), Gateways::of(&grid), Census::default());
        let is_for_all = self.is_for_all();
        let covered = BTreeSet::from_iter(members(&self.pieces).map(|(_, (_, table, id))| (table, id)));
        let set = program.relations.iter().filter(|it| it.has_setpoints()).map(|output| {
            let table = &*program.relations[output.device_table().expect("an output has devices")].name;
            (&output.name, table, output.role, output.stop, Vec::from_iter(ids_of(&grid, table)))
        });
        let dropped = self.content.dropped.values().filter(|it| !it.is_set_by(&program)).map(|output| {
            let left = BTreeSet::from_iter(output.devices.iter().map(|it| &*it.id));
            let ids = Vec::from_iter(ids_of(&grid, &output.table).filter(|id| left.contains(id)));
            (&output.name, &*output.table, Role::Plain, output.stop, ids)
        });
        for (name, table, role, stop, mut ids) in set.chain(dropped) {
            if !terms.is_a_stop() && (*name != terms.output || role == Role::Hold) {
                continue;
            }
            ids.retain(|id| is_for_all || covered.contains(&(table, id)));
            let exempt_by = match (role, stop) {
                (Role::Hold, _) => Some("hold"),
                (_, Stop::Never) if terms.is_a_stop() => Some("stop none"),
                _ => None,
            };
            for &id in ids.iter().filter(|_| exempt_by.is_none()) {
                let ports = census.ports.entry(NodeId::of(&gateways.name(table, id))).or_default();
                ports.push((census.outputs.len(), id.into()));
            }
            let (name, table) = (name.clone(), table.to_owned());
            census.outputs.push(CountedOutput { name, table, devices: ids.len(), exempt_by });
        }
        census
    }
}
