//! The whole grid, feeder by feeder: sums for the devices at which all is well, and a row for each of the rest.

use std::sync::Arc;

use poletop_controller::inspect::{Tally, Totals};
use poletop_keeper::Snapshot;
use poletop_language::feeders::{Feeders, Topology};
use poletop_language::{Grid, Program};
use rayon::prelude::*;
use rustc_hash::FxHashSet;

use crate::api::{Devices, Feeder, FeederSums, Itemized};
use crate::census::{BUS, Census, KW, LIMIT_KW, LOWEST_PU, PU, Place, cell, rows_of};
use crate::devices::{Wanted, Watched};
use crate::post::Subtotal;
use crate::survey::REST_FOR_EACH_GATEWAY;
use crate::world::Atlas;
use crate::{Error, Inspector, lock};

impl Inspector {
    /// As [`Inspector::devices`] for all of them, but with no rows for those that their areas have summed.
    pub fn feeders(&self, snapshot: &Snapshot, undeclared: bool) -> Result<Devices, Error> {
        let atlas = self.atlas(snapshot)?;
        let census = self.census(&atlas, atlas.topology()?);
        let checked = self.check_up(&atlas, Some(&census));
        let subtotals = Vec::from_iter(checked.subtotals().filter(|it| names_its_own_buses(it, &census)).cloned());
        let summed = FxHashSet::from_iter(subtotals.iter().flat_map(|subtotal| &subtotal.hosts));
        let unsummed = census.forms.iter().filter(|(host, _)| !summed.contains(host)).flat_map(|(_, it)| &it.devices);
        let mut rest = Vec::from_iter(unsummed.chain(&census.others).copied());
        rest.par_sort_unstable();

        let site_of = |place| atlas.index_of(census.member(place).site?);
        let devices_of = |program: &Program, id| census.devices(&atlas, (program, id), rest.iter().copied());
        let wanted = Wanted {
            declared: (0..atlas.program.relations.len()).flat_map(|id| devices_of(&atlas.program, id)).collect(),
            watched: Watched::each(if undeclared { &census.watched } else { &[] }, devices_of),
        };

        // A host may have been well, and still not be in any sum that can be used.
        let has_work = |&&place: &&Place| atlas.site_with(census.member(place).gateway).is_some();
        let sites = FxHashSet::from_iter(rest.iter().filter(has_work).filter_map(|&place| site_of(place)));
        let lacking = sites.into_iter().filter(|&site| checked.vouched_for(&atlas.sites[site]).is_some());
        let surveyed = self.survey(&atlas, lacking);
        let picture = checked.overlaid_with(surveyed);
        let mut devices = self.tabulate(&picture, &wanted, |_, _| true);

        let mut tallies = vec![None; census.feeders.len()];
        for (&group, tally) in subtotals.iter().flat_map(|subtotal| &subtotal.tallies) {
            tallies[group as usize].get_or_insert_with(Tally::default).add(tally);
        }
        let freshness = &mut devices.freshness;
        let oldest_ms = tallies.iter().flatten().map(|tally| tally.oldest_ms).max();
        freshness.oldest_ms =
            freshness.oldest_ms.max(oldest_ms.map(|ms| ms.saturating_add(picture.age().as_millis() as u32)));
        let most_gateways = census.forms.values().map(|form| form.gateways as u32).max().unwrap_or(0);
        freshness.refresh_ms = freshness.refresh_ms.max((REST_FOR_EACH_GATEWAY * most_gateways).as_millis() as u32);
        Ok(Devices { feeders: Some(describe(&census, &tallies, &rest)), ..devices })
    }

    pub(crate) fn census(&self, atlas: &Atlas, topology: &Topology) -> Arc<Census> {
        let mut known = lock(&self.census);
        let census = known
            .take()
            .filter(|it| it.holds_for(atlas, topology))
            .unwrap_or_else(|| Arc::new(Census::take(atlas, topology)));
        known.insert(census).clone()
    }
}

/// A stolen board could name any row.
fn names_its_own_buses(subtotal: &Subtotal, census: &Census) -> bool {
    subtotal.tallies.iter().all(|(&group, tally)| {
        let mut rows = voltages(tally).flat_map(|it| [it.least.1, it.most.1]);
        rows.all(|row| census.tables[BUS].1.get(row as usize).is_some_and(|bus| bus.feeder == group))
    })
}

fn voltages(tally: &Tally) -> impl Iterator<Item = &Totals> {
    [PU, LOWEST_PU].into_iter().filter_map(|measure| tally.totals.get(&measure))
}

fn describe(census: &Census, tallies: &[Option<Tally>], rest: &[Place]) -> Vec<Feeder> {
    let sums = |tally: &Tally| {
        let at_bus =
            |(pu, row): (poletop_language::Number, u32)| (pu.to_f64(), census.member((BUS, row)).id.to_string());
        let (kw, limits) = (|millionths| millionths as f64 / 1e6, tally.totals.get(&LIMIT_KW));
        FeederSums {
            lowest_pu: voltages(tally).map(|it| it.least).min().map(at_bus),
            highest_pu: voltages(tally).map(|it| it.most).max().map(at_bus),
            lowest_phases: tally.totals.get(&LOWEST_PU).map_or(0, |it| it.short as usize),
            output_kw: tally.totals.get(&KW).map(|it| kw(it.sum)),
            allowed_kw: limits.map(|it| kw(it.sum)),
            curtailed: limits.map_or(0, |it| it.short as usize),
            withheld_kw: limits.map_or(0.0, |it| kw(it.shortfall)),
        }
    };
    let with_sums =
        |(feeder, tally): (&Feeder, &Option<Tally>)| Feeder { sums: tally.as_ref().map(sums), ..feeder.clone() };
    let mut feeders = Vec::from_iter(census.feeders.iter().zip(tallies).map(with_sums));
    for &place in rest {
        let (member, table) = (census.member(place), census.tables[place.0].0.to_string());
        let listed = feeders[member.feeder as usize].itemized.entry(table).or_default();
        listed.push(Itemized { id: member.id.to_string(), rated_kw: member.rated_kw });
    }
    feeders
}

/// The feeder of the inverter or the bus with this id, in any letter case.
pub fn feeder_with<'g>(
    grid: &'g Grid,
    feeders: &Feeders<'g>,
    inverter_tables: &[&str],
    device: &str,
) -> Option<&'g str> {
    let find = |table| {
        let is_it = |&(sheet, row): &(_, _)| cell(sheet, row, "id").is_some_and(|id| id.eq_ignore_ascii_case(device));
        let (_, row) = grid.find(table, "id", device).or_else(|| rows_of(grid, table).find(is_it))?;
        Some(feeders.of(table, row))
    };
    inverter_tables.iter().copied().chain(["bus"]).find_map(find)?
}

/// The feeder's own row, with the buses that are on it now, their lines, and the devices of these tables.
pub fn model_of(grid: &Grid, feeders: &Feeders, device_tables: &[&str], feeder: Option<&str>) -> Grid {
    let rows = |table: &str, column, ids: &[&str]| {
        let sheet = grid.sheets.get(table)?;
        let rows = sheet.rows_among(sheet.column(column)?, ids.iter().copied());
        Some((table.to_owned(), Arc::new(sheet.with_only(rows))))
    };
    let buses = feeders.buses_of(feeder.unwrap_or_default());
    let own = [rows("feeder", "id", feeder.as_slice()), buses.map(|buses| ("bus".to_owned(), Arc::new(buses)))];
    let mut model = Grid { sheets: own.into_iter().flatten().collect() };
    let buses = Vec::from_iter(rows_of(&model, "bus").filter_map(|(sheet, row)| cell(sheet, row, "id")));
    let tables = device_tables.iter().filter(|table| !["feeder", "bus"].contains(table));
    let devices =
        tables.filter_map(|table| rows(table, "bus", &buses).or_else(|| rows(table, "feeder", feeder.as_slice())));
    let rest = Vec::from_iter(devices.chain(rows("line", "to_bus", &buses)));
    model.sheets.extend(rest);
    model
}
