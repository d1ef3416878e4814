//! Brings the site list up to date by reading only the areas around the rows that have changed.
//!
//! Two rows of its files bear on each other only if both have the name of one area, controller, feeder, bus or gateway. So the
//! rows that such names connect to a changed one are whole areas, and give the same when they are read alone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::{Diagnostic, Grid, Sheet};

use crate::site_list::{Controller, Site, SiteList};

/// Each is a column, and all but the first and last a table too.
const KINDS: [&str; 5] = ["substation", "controller", "feeder", "bus", "gateway"];
/// Beyond either, it is quicker to read the whole grid.
const MOST_CHANGED_ROWS: usize = 5_000;
const MOST_STEPS: usize = 16;

type Names = BTreeSet<(&'static str, String)>;

/// The site list of the new grid, and the areas in which it differs from that of the old. Those are `None` if some site or area
/// has another number.
pub fn follow(
    earlier: &Arc<SiteList>,
    old: &Grid,
    new: &Grid,
) -> Result<(Arc<SiteList>, Option<BTreeSet<usize>>), Diagnostic> {
    let files = [old, new].map(SiteList::files);
    let names = changed_names(&files);
    if names.as_ref().is_some_and(Names::is_empty) {
        return Ok((earlier.clone(), Some(BTreeSet::new())));
    }
    if let Some((site_list, areas)) = names.and_then(|names| read_around(earlier, &files, &names)) {
        return Ok((Arc::new(site_list), Some(areas)));
    }
    let site_list = SiteList::read(new)?;
    let areas = changed_areas(earlier, &site_list);
    Ok((Arc::new(site_list), areas))
}

fn changed_areas(old: &SiteList, new: &SiteList) -> Option<BTreeSet<usize>> {
    let number = |controller: &Controller| (controller.id, controller.area);
    if !new.controllers.iter().take(old.controllers.len()).map(number).eq(old.controllers.iter().map(number)) {
        return None;
    }
    let differs = |&site: &usize| {
        (old.controllers.get(site), old.seats.duties.get(site))
            != (new.controllers.get(site), new.seats.duties.get(site))
    };
    let sites = (0..new.controllers.len()).filter(differs).map(|site| site as Site);
    Some(sites.chain(new.seats.sites_left_since(&old.seats)).map(|site| new.at(site).area).collect())
}

fn names_in(table: &str, sheet: &Sheet, rows: &[usize]) -> Names {
    let mut names = Names::new();
    for kind in KINDS {
        for column in sheet.column(kind).into_iter().chain(sheet.column("id").filter(|_| kind == table)) {
            let cells = rows.iter().map(|&row| sheet.cell(row, column));
            names.extend(cells.filter(|it| !it.is_empty() || kind == "substation").map(|it| (kind, it.to_owned())));
        }
    }
    if let Some(id) = sheet.column("id") {
        names.extend(rows.iter().map(|&row| ("gateway", format!("{table}/{}", sheet.cell(row, id)))));
    }
    names
}

/// The order of rows counts here, so one that has only moved has changed.
fn changed_names([old, new]: &[Grid; 2]) -> Option<Names> {
    let mut names = Names::new();
    for table in BTreeSet::from_iter(old.sheets.keys().chain(new.sheets.keys())) {
        let sheets = [old.sheets.get(table)?, new.sheets.get(table)?];
        for (sheet, rows) in sheets.into_iter().zip(sheets[0].out_of_step_with(sheets[1])) {
            names.extend((rows.len() <= MOST_CHANGED_ROWS).then(|| names_in(table, sheet, &rows))?);
        }
    }
    Some(names)
}

/// The site list of the rows that are connected to these names, and each of its sites' numbers in the whole grid.
fn read_connected(files: &Grid, names: &Names) -> Option<(SiteList, Vec<Site>)> {
    files.sheets.get("controller")?.column("substation")?;
    let (mut known, mut fresh, mut found) = (names.clone(), names.clone(), BTreeMap::<&str, BTreeSet<usize>>::new());
    for _ in 0..MOST_STEPS {
        let mut next = Names::new();
        for (table, sheet) in &files.sheets {
            let (seen, mut rows) = (found.entry(table).or_default(), rows_with(table, sheet, &fresh));
            rows.retain(|row| !seen.contains(row));
            next.extend(names_in(table, sheet, &rows).into_iter().filter(|name| !known.contains(name)));
            seen.extend(rows);
        }
        if next.is_empty() {
            let sites = found["controller"].iter().map(|&row| row as Site).collect();
            let part = |(table, rows): (&str, _)| (table.to_owned(), Arc::new(files.sheets[table].with_only(rows)));
            return Some((SiteList::read(&Grid { sheets: found.into_iter().map(part).collect() }).ok()?, sites));
        }
        known.extend(next.iter().cloned());
        fresh = next;
    }
    None
}

/// Those for which [`names_in`] gives any of these.
fn rows_with(table: &str, sheet: &Sheet, names: &Names) -> Vec<usize> {
    let of = |kind: &str| Vec::from_iter(names.iter().filter(|name| name.0 == kind).map(|name| name.1.as_str()));
    let own = of("gateway").into_iter().filter_map(|name| name.strip_prefix(table)?.strip_prefix('/'));
    let searches = KINDS.map(|kind| (kind, of(kind))).into_iter().chain([("id", own.chain(of(table)).collect())]);
    searches.filter_map(|(column, cells)| Some(sheet.rows_among(sheet.column(column)?, cells))).flatten().collect()
}

fn read_around(earlier: &SiteList, [old, new]: &[Grid; 2], names: &Names) -> Option<(SiteList, BTreeSet<usize>)> {
    let ((before, old_sites), (after, sites)) = (read_connected(old, names)?, read_connected(new, names)?);
    let added = sites.strip_prefix(&old_sites[..])?;
    let changed =
        changed_areas(&before, &after).filter(|_| added.iter().all(|&it| it as usize >= earlier.controllers.len()))?;
    let (mut whole, mut areas) = (earlier.clone(), Vec::new());
    for members in &after.areas {
        let members = Vec::from_iter(members.iter().map(|&site| sites[site as usize]));
        let area = earlier.controllers.get(members[0] as usize).map_or(whole.areas.len(), |first| first.area);
        set_or_push(&mut whole.areas, area, members);
        areas.push(area);
    }
    for ((controller, duty), &site) in after.controllers.iter().zip(&after.seats.duties).zip(&sites) {
        let (area, feeder_head) = (areas[controller.area], controller.feeder_head.map(|head| sites[head as usize]));
        whole.by_name.insert(controller.contact.name.clone(), site);
        set_or_push(&mut whole.controllers, site as usize, Controller { area, feeder_head, ..controller.clone() });
        set_or_push(&mut whole.seats.duties, site as usize, *duty);
    }
    whole.seats.replace(&before.seats, &after.seats, &sites);
    Some((whole, changed.into_iter().map(|area| areas[area]).collect()))
}

fn set_or_push<T: Clone>(list: &mut imbl::Vector<T>, place: usize, value: T) {
    match list.get_mut(place) {
        Some(old) => *old = value,
        None => list.push_back(value),
    }
}
