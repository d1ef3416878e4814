//! The controllers, from `controller.csv`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::{Diagnostic, Grid};
use poletop_plan::{Contact, NodeId, SiteId};
use rustc_hash::FxHashMap;

use crate::SharedMap;
use crate::cost::boards::{Board, LinkModel};
use crate::cost::constants::{
    FRAMES_PER_S, LINK_HEADROOM, MIRROR_OVERHEAD_BYTES, MIRRORS_PER_S, MIRRORS_SHARE_OF_LINK, PACKET_CPU_S,
    USUAL_PACKET_BYTES,
};
use crate::seats::{Seats, has_gateways};

/// A controller's row in `controller.csv`, and so its site.
pub type Site = u32;

/// How many of an area's substation controllers stock its slices.
pub const DEPOTS: usize = 3;

#[derive(Clone, Debug, PartialEq)]
pub struct Controller {
    pub contact: Contact,
    pub id: NodeId,
    pub area: usize,
    pub is_substation: bool,
    /// Of a pole: the head of the first feeder that it has a bus on.
    pub feeder_head: Option<Site>,
    pub buses: usize,
    /// How many poles it is the feeder head of, and so stands by for.
    pub wards: usize,
    pub board: Board,
}

impl Controller {
    /// Each way, leaving room for a failover.
    pub fn usable_bytes_per_s(&self) -> f64 {
        let kbit_s = self.board.kbit_s(LinkModel::STANDARD, !self.is_substation).unwrap_or(f64::INFINITY);
        kbit_s * 1000.0 / 8.0 / LINK_HEADROOM
    }

    /// The ordinary traffic, in and out, that leaves its link room for a failover, and half of its CPU for rules.
    pub fn bearable_bytes_per_s(&self) -> f64 {
        // Most of it can go one way, and a program can be heavier than the ordinary.
        self.usable_bytes_per_s().min(self.bearable_packets_per_s() * USUAL_PACKET_BYTES)
    }

    /// The same by its CPU alone.
    pub fn bearable_packets_per_s(&self) -> f64 {
        self.board.cores.min(1.0) / 2.0 / PACKET_CPU_S
    }
}

/// A copy costs nothing, and shares all that is not changed in it.
#[derive(Clone, Debug, Default)]
pub struct SiteList {
    pub controllers: imbl::Vector<Controller>,
    pub areas: imbl::Vector<Vec<Site>>,
    pub seats: Seats,
    pub by_name: SharedMap<Arc<str>, Site>,
}

impl SiteList {
    /// The only files that a site list is read from.
    pub fn files(grid: &Grid) -> Grid {
        let mut files = grid.clone();
        files
            .sheets
            .retain(|name, sheet| ["controller", "feeder", "bus"].contains(&name.as_str()) || has_gateways(sheet));
        files
    }

    /// Without the columns `substation` and `kind`, all are poles of one area.
    pub fn read(grid: &Grid) -> Result<SiteList, Diagnostic> {
        let (mut site_list, grid) = (SiteList::default(), &SiteList::files(grid));
        let Some(sheet) = grid.sheets.get("controller") else { return Ok(site_list) };
        let columns = ["id", "substation", "kind", "address"].map(|name| sheet.column(name));
        let mut areas = BTreeMap::new();
        for row in 0..sheet.row_count() {
            let [name, area, kind, address] = columns.map(|column| column.map_or("", |it| sheet.cell(row, it)));
            let area = *areas.entry(area).or_insert(site_list.areas.len());
            site_list.areas.extend((area == site_list.areas.len()).then(Vec::new));
            site_list.areas[area].push(row as Site);
            let contact = Contact { name: name.into(), address: address.into() };
            site_list.by_name.insert(contact.name.clone(), row as Site);
            site_list.controllers.push_back(Controller {
                id: contact.id(),
                contact,
                area,
                is_substation: kind == "substation",
                feeder_head: None,
                buses: 0,
                wards: 0,
                board: Board::read(sheet, row)?,
            });
        }
        for (site, feeder_head) in site_list.feeder_heads(grid).unwrap_or_default() {
            let controller = &mut site_list.controllers[site as usize];
            controller.buses += 1;
            controller.feeder_head = controller.feeder_head.or(Some(feeder_head).filter(|_| !controller.is_substation));
        }
        for head in Vec::from_iter(site_list.controllers.iter().filter_map(|pole| pole.feeder_head)) {
            site_list.controllers[head as usize].wards += 1;
        }
        site_list.seats = Seats::choose(grid, &site_list)?;
        Ok(site_list)
    }

    pub fn all_areas(&self) -> BTreeSet<usize> {
        (0..self.areas.len()).collect()
    }

    /// For each bus, its controller and its feeder's. `None` if the grid does not say.
    fn feeder_heads(&self, grid: &Grid) -> Option<Vec<(Site, Site)>> {
        let sites = self.sites_by_name();
        let controllers = |file: &str, key: &str| {
            let sheet = grid.sheets.get(file)?;
            let (key, controller, sites) = (sheet.column(key)?, sheet.column("controller")?, &sites);
            let row = move |row| Some((sheet.cell(row, key), *sites.get(sheet.cell(row, controller))?));
            Some((0..sheet.row_count()).filter_map(row))
        };
        let feeder_heads: FxHashMap<&str, Site> = controllers("feeder", "id")?.collect();
        Some(
            controllers("bus", "feeder")?
                .filter_map(|(feeder, site)| Some((site, *feeder_heads.get(feeder)?)))
                .collect(),
        )
    }

    pub fn at(&self, site: Site) -> &Controller {
        &self.controllers[site as usize]
    }

    /// A pole whose gateways are all wired behind it has none, since no twin could reach them while it was down. One that
    /// must be their first host has only as many as its link can carry mirrors for.
    pub fn most_twins(&self, site: Site) -> usize {
        let (pole, duty) = (self.at(site), &self.seats.duties[site as usize]);
        if pole.is_substation || !duty.is_tied_to_home() || self.substations(pole.area).next().is_none() {
            usize::MAX
        } else if duty.is_all_wired() {
            0
        } else {
            let batches = (MIRRORS_PER_S + FRAMES_PER_S) * MIRROR_OVERHEAD_BYTES;
            (MIRRORS_SHARE_OF_LINK * pole.usable_bytes_per_s() / (duty.mirrored_bytes_per_s(0) + batches)) as usize
        }
    }

    pub fn site_id(&self, site: Site) -> SiteId {
        self.at(site).id.home_site()
    }

    pub fn substations(&self, area: usize) -> impl Iterator<Item = Site> {
        self.areas[area].iter().copied().filter(|&site| self.at(site).is_substation)
    }

    /// `None` if they are in several areas, or there are none.
    pub fn common_area(&self, sites: impl IntoIterator<Item = Site>) -> Option<usize> {
        let mut areas = sites.into_iter().map(|site| self.at(site).area);
        areas.next().filter(|&first| areas.all(|area| area == first))
    }

    /// The controllers of an area that get their slices straight from the keepers, and so may host a hub.
    pub fn hub_hosts(&self, area: usize) -> impl Iterator<Item = Site> {
        let has_depots = self.substations(area).next().is_some();
        self.areas[area].iter().copied().filter(move |&site| self.at(site).is_substation == has_depots).take(DEPOTS)
    }

    pub fn hub_id(&self, first_host: Site) -> SiteId {
        self.at(first_host).contact.hub().id().home_site()
    }

    pub fn sites_by_name(&self) -> &SharedMap<Arc<str>, Site> {
        &self.by_name
    }

    pub fn site_named(&self, name: &str) -> Option<Site> {
        self.by_name.get(name).copied()
    }
}
