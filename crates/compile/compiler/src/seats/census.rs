//! Finds a grid's gateways, with the controller, feeder and attachment of each.

use std::collections::BTreeMap;

use poletop_language::{Attachment, Diagnostic, Gateways, Grid, Sheet};
use rustc_hash::FxHashMap;

use crate::site_list::{Site, SiteList};

/// The size of a gateway's data plan, in megabytes a month.
pub const PLAN_COLUMN: &str = "gateway_mb";

pub struct Gateway<'a> {
    pub name: String,
    /// The controller of its devices.
    pub home: Site,
    /// Whether some of them have another. Such a gateway is left alone, and refused if a program uses both.
    pub is_divided: bool,
    /// Empty if the grid has none for it.
    pub feeder: &'a str,
    pub attachment: Attachment,
    pub plan_mb: Option<f64>,
}

/// Whether a file can say anything of gateways. Any other's rows are behind the gateways of these, or are few.
pub fn has_gateways(sheet: &Sheet) -> bool {
    sheet.column("id").is_some()
        && ["controller", "gateway", Attachment::COLUMN, PLAN_COLUMN].iter().any(|it| sheet.column(it).is_some())
}

/// What a row's `gateway_link` says, unless it is empty.
pub fn attachment_in(sheet: &Sheet, row: usize, column: Option<usize>) -> Result<Option<Attachment>, Diagnostic> {
    let Some(column) = column.filter(|&column| !sheet.cell(row, column).is_empty()) else { return Ok(None) };
    let text = sheet.cell(row, column);
    text.parse().map(Some).map_err(|wanted| {
        let label = format!("{wanted}, or leave it empty");
        let title = format!("`{text}` is no value for `{}`", Attachment::COLUMN);
        Diagnostic::error(title).at(sheet.source(), sheet.cell_span(row, column), label)
    })
}

fn plan_in(sheet: &Sheet, row: usize, column: Option<usize>) -> Result<Option<f64>, Diagnostic> {
    let Some(column) = column.filter(|&column| !sheet.cell(row, column).is_empty()) else { return Ok(None) };
    let text = sheet.cell(row, column);
    text.parse().ok().filter(|mb: &f64| mb.is_finite() && *mb > 0.0).map(Some).ok_or_else(|| {
        let label = "give the megabytes a month as a number above 0, or leave it empty";
        Diagnostic::error(format!("`{text}` is no value for `{PLAN_COLUMN}`")).at(
            sheet.source(),
            sheet.cell_span(row, column),
            label,
        )
    })
}

/// In order of name. A controller's own devices are left out, since they never move. So is a row that names neither a
/// controller nor a bus, since only a program can say where that is.
pub fn gateways<'a>(grid: &'a Grid, site_list: &SiteList) -> Result<Vec<Gateway<'a>>, Diagnostic> {
    let (names, sites) = (Gateways::of(grid), site_list.sites_by_name());
    let buses = grid.sheets.get("bus").into_iter().flat_map(|sheet| rows(sheet, ["id", "controller", "feeder"]));
    let buses: FxHashMap<&str, [&str; 2]> = buses.map(|[id, controller, feeder]| (id, [controller, feeder])).collect();
    let mut found = BTreeMap::<String, Found>::new();
    for (table, sheet) in grid.sheets.iter().filter(|(table, sheet)| *table != "controller" && has_gateways(sheet)) {
        let (feeder, link) = (if table == "feeder" { "id" } else { "feeder" }, sheet.column(Attachment::COLUMN));
        let plan = sheet.column(PLAN_COLUMN);
        for (row, [id, bus, controller, feeder]) in rows(sheet, ["id", "bus", "controller", feeder]).enumerate() {
            let (stated, plan_mb) = (attachment_in(sheet, row, link)?, plan_in(sheet, row, plan)?);
            let [of_bus, feeder_of_bus] = buses.get(bus).copied().unwrap_or_default();
            let Some(&home) = sites.get(controller).or(sites.get(of_bus)) else { continue };
            let feeder = [feeder, feeder_of_bus].into_iter().find(|feeder| !feeder.is_empty());
            let known =
                found.entry(names.name(table, id)).or_insert(Found { homes: [home; 2], feeder, stated, plan_mb });
            if let (Some(one), Some(other), Some(column)) = (known.stated, stated, link)
                && one != other
            {
                let (name, one, other) = (names.name(table, id), one.name(), other.name());
                let error = Diagnostic::error(format!("gateway `{name}` is said to be both `{one}` and `{other}`"));
                return Err(error.at(sheet.source(), sheet.cell_span(row, column), "its other rows say otherwise"));
            }
            known.homes = [known.homes[0].min(home), known.homes[1].max(home)];
            known.feeder = known.feeder.into_iter().chain(feeder).min();
            known.stated = known.stated.or(stated);
            known.plan_mb = known.plan_mb.into_iter().chain(plan_mb).reduce(f64::min);
        }
    }

    // A capacitor that names only its pole most likely works with that pole's feeder.
    let mut feeders = vec![None; site_list.controllers.len()];
    for Found { homes: [home, _], feeder, .. } in found.values() {
        feeders[*home as usize] = feeders[*home as usize].into_iter().chain(*feeder).min();
    }
    let gateway = |(name, Found { homes: [home, last], feeder, stated, plan_mb }): (String, Found<'a>)| Gateway {
        name,
        home,
        is_divided: home != last,
        feeder: feeder.or(feeders[home as usize]).unwrap_or_default(),
        attachment: stated.unwrap_or(site_list.at(home).board.gateways),
        plan_mb: plan_mb.or(site_list.at(home).board.gateway_mb),
    };
    Ok(found.into_iter().map(gateway).collect())
}

/// What the rows of one gateway have said so far.
struct Found<'a> {
    /// The least and the greatest.
    homes: [Site; 2],
    feeder: Option<&'a str>,
    stated: Option<Attachment>,
    /// The least.
    plan_mb: Option<f64>,
}

/// A column that is missing gives empty cells.
fn rows<'a, const N: usize>(sheet: &'a Sheet, names: [&str; N]) -> impl Iterator<Item = [&'a str; N]> + use<'a, N> {
    let columns = names.map(|name| sheet.column(name));
    (0..sheet.row_count()).map(move |row| columns.map(|column| column.map_or("", |column| sheet.cell(row, column))))
}
