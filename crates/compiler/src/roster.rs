//! The controllers, from `controller.csv`, and the site at which each row of the grid lives.

use std::collections::BTreeMap;

use poletop_language::{Grid, Home, RelationId, Type};
use poletop_plan::{Contact, ControllerId, SiteId, Word};
use rustc_hash::FxHashMap;

use crate::skeleton::Skeleton;

/// A controller's row in `controller.csv`, and so its site.
pub type Site = u32;

#[derive(Debug)]
pub struct Controller {
    pub contact: Contact,
    pub id: ControllerId,
    pub area: usize,
    pub is_substation: bool,
}

#[derive(Debug, Default)]
pub struct Roster {
    pub controllers: Vec<Controller>,
    pub areas: Vec<Vec<Site>>,
}

impl Roster {
    /// Without the columns `substation` and `kind`, all are poles of one area.
    pub fn read(grid: &Grid) -> Roster {
        let mut roster = Roster::default();
        let Some(sheet) = grid.sheets.get("controller") else { return roster };
        let columns = ["id", "substation", "kind", "address"].map(|name| sheet.column(name));
        let mut areas = BTreeMap::new();
        for row in 0..sheet.row_count() {
            let [name, area, kind, address] = columns.map(|column| column.map_or("", |it| sheet.cell(row, it)));
            let area = *areas.entry(area).or_insert(roster.areas.len());
            roster.areas.resize(areas.len(), Vec::new());
            roster.areas[area].push(row as Site);
            let contact = Contact { name: name.into(), address: address.into() };
            roster.controllers.push(Controller {
                id: contact.id(),
                contact,
                area,
                is_substation: kind == "substation",
            });
        }
        roster
    }

    pub fn at(&self, site: Site) -> &Controller {
        &self.controllers[site as usize]
    }

    pub fn site_id(&self, site: Site) -> SiteId {
        self.at(site).id.home_site()
    }

    pub fn substations(&self, area: usize) -> impl Iterator<Item = Site> {
        self.areas[area].iter().copied().filter(|&site| self.at(site).is_substation)
    }

    pub fn sites_by_name(&self) -> FxHashMap<&str, Site> {
        self.controllers.iter().map(|controller| &*controller.contact.name).zip(0..).collect()
    }
}

/// Follows the `at` declarations, for the tables that have been asked about.
pub struct Homes(FxHashMap<RelationId, FxHashMap<Word, Site>>);

impl Homes {
    pub fn new() -> Homes {
        Homes(FxHashMap::default())
    }

    /// The site of each id of a table.
    pub fn of(&mut self, table: RelationId, skeleton: &Skeleton, roster: &Roster) -> &FxHashMap<Word, Site> {
        if !self.0.contains_key(&table) {
            let sites = self.follow(table, skeleton, roster);
            self.0.insert(table, sites);
        }
        &self.0[&table]
    }

    fn follow(&mut self, table: RelationId, skeleton: &Skeleton, roster: &Roster) -> FxHashMap<Word, Site> {
        let (relation, rows) = (&skeleton.program.relations[table], skeleton.tables[table].rows());
        if relation.name == "controller" {
            let sites = roster.sites_by_name();
            return rows.map(|row| (row[0], sites[&**skeleton.texts.text(row[0])])).collect();
        }
        let Home::At(column) = relation.home else { return FxHashMap::default() };
        let Type::Id(next) = relation.columns[column].ty else { return FxHashMap::default() };
        let sites = self.of(next, skeleton, roster);
        rows.filter_map(|row| Some((row[0], *sites.get(&row[column])?))).collect()
    }
}
