//! Looks whose cost at the keeper does not grow with the devices: sums by area, and excerpts.

use std::collections::BTreeSet;
use std::sync::Arc;

use poletop_plan::ColumnLimit;

use super::rig::Village;
use super::{FEEDER_SUM, LIMIT, OPTIONAL, REQUIRED, until};
use crate::api::{Cell, Devices, Feeder, ModelQuery, Table, Trouble};
use crate::census::{cell, rows_of};

/// With limits of 5.5 kW, and every inverter producing 2.
fn producing() -> (Village, Vec<(String, f64)>) {
    let village = Village::start(&format!(
        "{LIMIT} {OPTIONAL} peak(F, max V) if voltage(B, V), bus(B, F, _). limit(I, 5.5) if inverter(I, B, _), bus(B, F, _), peak(F, _)."
    ));
    let atlas = village.inspector.atlas(&village.snapshot).unwrap();
    let rating = |(sheet, row)| Some((cell(sheet, row, "id")?.to_owned(), cell(sheet, row, "rated_kw")?.parse().ok()?));
    let ratings = Vec::from_iter(rows_of(&atlas.deployed, "inverter").filter_map(rating));
    village.network().powers = ratings.iter().map(|(id, _)| (id.clone(), 2.0)).collect();
    (village, ratings)
}

fn itemized(devices: &Devices) -> BTreeSet<&str> {
    devices.feeders.iter().flatten().flat_map(|it| it.itemized.values().flatten()).map(|it| &*it.id).collect()
}

fn row_of<'t>(tables: &'t [Table], name: &str, id: &str) -> Option<&'t Vec<Cell>> {
    tables.iter().find(|table| table.name == name)?.rows.iter().find(|row| row[0].to_string() == id)
}

/// However a look turns out, no inverter is both summed and itemized, or neither.
fn look(village: &Village) -> Devices {
    let devices = village.inspector.feeders(&village.snapshot, true).unwrap();
    for Feeder { inverters, sums, itemized, .. } in devices.feeders.iter().flatten() {
        let summed = inverters - itemized.get("inverter").map_or(0, Vec::len);
        assert_eq!(sums.as_ref().and_then(|it| it.output_kw).unwrap_or(0.0), 2.0 * summed as f64);
    }
    devices
}

#[test]
fn a_grid_that_is_well_comes_as_one_sum_for_each_feeder() {
    let (village, ratings) = producing();
    village.network().has_phases = true;
    let measured = || {
        village.network().reply_bytes = 0;
        (look(&village), village.network().reply_bytes)
    };
    let (devices, _) = until(measured, |(devices, bytes)| itemized(devices).is_empty() && *bytes < 1_000);
    assert!(devices.readings.iter().chain(&devices.setpoints).all(|table| table.rows.is_empty()));
    assert_eq!(devices.feeders.as_ref().unwrap().len(), 4);
    for Feeder { id, sums, rated_kw, .. } in devices.feeders.unwrap() {
        let own = Vec::from_iter(ratings.iter().filter(|it| it.0.starts_with(&id)).map(|it| it.1));
        let (sums, over) = (sums.unwrap(), own.iter().filter(|&&kw| kw > 5.5));
        assert_eq!((rated_kw, sums.allowed_kw), (Some(own.iter().sum()), Some(5.5 * own.len() as f64)));
        assert_eq!(sums.curtailed, over.clone().count());
        assert!((sums.withheld_kw - over.map(|kw| kw - 5.5).sum::<f64>()).abs() < 1e-6);
        let (highest, bus) = sums.highest_pu.unwrap();
        assert!((0.99..1.01).contains(&highest) && bus.starts_with(&id) && sums.lowest_pu.unwrap().0 == 0.88);
    }
}

#[test]
fn an_inverter_that_ignores_its_limit_one_with_no_meter_and_a_dark_gateway_are_itemized() {
    let (village, ratings) = producing();
    until(|| look(&village), |devices| itemized(devices).is_empty());
    village.network().powers.insert("f1i0".to_owned(), 5.9);
    village.network().powers.remove("f2i0");
    village.network().cut_off.insert("bus/f3b2".to_owned());
    let has_all = |devices: &Devices| {
        let itemized = itemized(devices);
        itemized.is_superset(&["f1i0", "f2i0", "f3b2"].into())
            && itemized.len() < ratings.len()
            && row_of(&devices.readings, "power", "f1i0").is_some_and(|row| row[1] == Cell::Number(5.9))
            && row_of(&devices.setpoints, "limit", "f2i0").is_some_and(|row| row[1] == Cell::Number(5.5))
            && row_of(&devices.readings, "power", "f2i0").or(row_of(&devices.readings, "voltage", "f3b2")).is_none()
    };
    until(|| look(&village), has_all);
}

#[test]
fn a_question_about_one_feeder_runs_the_reference_on_that_feeder_alone() {
    let village = Village::start(&format!("{LIMIT} {REQUIRED} {FEEDER_SUM}"));
    let (inspector, now) = (&village.inspector, &village.snapshot);
    crate::lock(&inspector.worlds).clear();

    let rows = until(|| inspector.rows(now, "total", Some("f2\nf9")).unwrap(), |rows| rows.doubtful.is_empty());
    let model = inspector.model(now, &ModelQuery { feeder_of: Some("F2I1".into()), ..ModelQuery::default() }).unwrap();
    let count = |name| model.tables.iter().find(|table| table.name == name).unwrap().rows.len();
    let [Cell::Text(_), Cell::Number(total)] = rows.table.rows.concat()[..] else { panic!("{rows:?}") };
    assert!((total - count("bus") as f64).abs() < 0.5 && rows.bad_keys[0].why.contains("no feeder `f9`"));
    assert_eq!(inspector.devices(now, Some("feeder:f2"), false).unwrap().setpoints[0].rows.len(), count("inverter"));
    village.why("limit", "f2i1", |account| account.readings.len() == count("bus"));

    assert!(crate::lock(&inspector.worlds).is_empty(), "the whole grid has been prepared");
    inspector.rows(now, "total", None).unwrap();
    assert_eq!(crate::lock(&inspector.worlds).len(), 1);
}

#[test]
fn every_nodes_build_is_counted_once_and_shown_at_its_site() {
    let village = Village::start(&format!("{LIMIT} {REQUIRED} {FEEDER_SUM}"));
    village.network().give_build("p2", "old");
    village.network().give_build("bus/f1b5", "old");
    let counts = |new, old| [("new".to_owned(), new), ("old".to_owned(), old)].into();
    let buses = rows_of(&village.inspector.atlas(&village.snapshot).unwrap().deployed, "bus").count();
    let sites = until(|| village.inspector.sites(&village.snapshot, true).unwrap(), |it| it.sites.is_empty());
    assert_eq!((sites.controller_builds, sites.gateway_builds), (counts(11, 1), counts(buses - 1, 1)));
    village.site("p2", |it| it.build.as_deref() == Some("old") && it.gateway_builds == counts(it.gateways - 1, 1));
}

#[test]
fn a_controller_that_speaks_another_protocol_is_told_from_one_that_is_dead() {
    let village = Village::start(&format!("{LIMIT} {REQUIRED} {FEEDER_SUM}"));
    village.cut_off(&["p1", "p2"]);
    village.network().foreign = Some(poletop_plan::NodeId::of("p2"));
    assert!(!village.site("p2", |it| it.speaks_another_protocol).home_answers);
    assert!(!village.site("p1", |it| !it.home_answers).speaks_another_protocol);
}

#[test]
fn a_gateway_whose_shares_are_refused_is_named_though_it_answers_and_its_readings_are_optional() {
    let village = Village::start_with(&format!("{LIMIT} {OPTIONAL} {FEEDER_SUM}"), |slice| {
        for part in slice.parts.iter_mut().map(Arc::make_mut) {
            if let Some(place) = part.gateways.iter().position(|leaf| &*leaf.name == "bus/f1b5") {
                let columns = [ColumnLimit::Total { low: 0, high: 1 }].into();
                let child = &mut Arc::make_mut(&mut part.circuit).children[part.children.len() + place];
                Arc::make_mut(&mut child.limits)[0].columns = columns;
            }
        }
    });
    let names_it =
        |troubles: &Vec<Trouble>| matches!(&troubles[..], [it] if it.device == "f1b5" && it.why.contains("beyond"));
    village.site("p2", |site| names_it(&site.troubles));
    until(|| village.inspector.why(&village.snapshot, "f1i0").unwrap().troubles, names_it);
}
