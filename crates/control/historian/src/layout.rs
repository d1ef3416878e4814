//! The gateways that a program has work for on a grid model, and where each device is. Only a switching changes either.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, anyhow};
use poletop_inspect::sites_of_rows;
use poletop_language::feeders::Feeders;
use poletop_language::{CONTROLLER, Diagnostics, Gateways, Grid, Kind, Model, Program, Sheet};
use rayon::prelude::*;

use crate::places::{self, Place, Places};

#[derive(Clone)]
pub struct Layout {
    /// In order of site. Each says whether it has only optional inputs.
    pub gateways: Vec<(String, bool)>,
    /// The name of the site of each of those.
    pub sites: BTreeMap<String, String>,
    pub places: Places,
    /// Their devices are the customers.
    pub inverter_tables: Vec<String>,
}

impl Layout {
    /// `program` is the overview.
    pub fn of(program: &Program, with_topology: Option<&Program>, grid: &Grid) -> Result<Layout> {
        let seat = || -> Result<_, Diagnostics> {
            let model = Model::bind(program, grid)?;
            let tables = BTreeSet::from_iter(program.relations.iter().filter_map(|it| it.device_table()));
            Ok((sites_of_rows(program, &model, grid, tables)?, model))
        };
        let (seated, places) = rayon::join(seat, || places(program, with_topology, grid));
        let places = places?;
        let (sites, model) = seated.map_err(|errors| anyhow!("{errors}"))?;
        let mut gateways = Vec::new();
        for (&table, sites) in &sites {
            let mut relations = program.relations.iter().filter(|it| it.device_table() == Some(table));
            let is_optional = relations.all(|it| it.kind == Kind::Input { optional: true });
            gateways.par_extend(model.rows[table].par_iter().zip(sites).filter_map(|(row, &site)| {
                let place = places::find(&places, &program.relations[table].name, row[0].as_text()?);
                Some((site?, &*place.gateway, is_optional))
            }));
        }
        // Of one gateway's devices, one that is not optional comes first, and is kept.
        gateways.par_sort_unstable();
        gateways.dedup_by_key(|&mut (site, name, _)| (site, name));
        let site = |at: usize| model.rows[CONTROLLER][at][0].as_text().map(ToString::to_string);
        Ok(Layout {
            sites: gateways.iter().filter_map(|&(at, name, _)| Some((name.to_owned(), site(at)?))).collect(),
            gateways: gateways.iter().map(|&(_, name, is_optional)| (name.to_owned(), is_optional)).collect(),
            places,
            inverter_tables: program.inverter_tables().into_iter().map(str::to_owned).collect(),
        })
    }

    /// Under other facts. `None` if they move no device to another feeder.
    pub fn switched(&self, program: &Program, with_topology: Option<&Program>, grid: &Grid) -> Result<Option<Layout>> {
        let places =
            with_topology.map(|_| places(program, with_topology, grid)).transpose()?.filter(|it| *it != self.places);
        Ok(places.map(|places| Layout { places, ..self.clone() }))
    }
}

pub fn cell<'s>(sheet: &'s Sheet, row: usize, column: &str) -> Option<&'s str> {
    Some(sheet.cell(row, sheet.column(column)?)).filter(|cell| !cell.is_empty())
}

pub fn number(sheet: &Sheet, row: usize, column: &str) -> Option<f64> {
    cell(sheet, row, column)?.trim_ascii().parse().ok()
}

fn places(program: &Program, with_topology: Option<&Program>, grid: &Grid) -> Result<Places> {
    let topology =
        poletop_reference::topology(with_topology.unwrap_or(program), grid).map_err(|errors| anyhow!("{errors}"))?;
    let (feeders, gateways) = (Feeders::new(program, grid, &topology), Gateways::of(grid));
    let of_table = |(table, sheet): (&String, &Arc<Sheet>)| {
        let place = |row| {
            let own = |name: &str| cell(sheet, row, if table == name { "id" } else { name });
            let feeder = feeders.of(table, row).map(Arc::from);
            let rated_kw = number(sheet, row, "rated_kw");
            let (id, bus) = (cell(sheet, row, "id")?, own("bus").map(str::to_owned));
            Some((id.to_owned(), Place { gateway: gateways.name(table, id).into(), bus, feeder, rated_kw }))
        };
        (table.clone(), (0..sheet.row_count()).into_par_iter().filter_map(place).collect())
    };
    Ok(grid.sheets.iter().map(of_table).collect())
}
