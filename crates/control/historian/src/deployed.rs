//! The historian's own copy of the program, the grid model and the facts, and the time for which each was in force.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Mutex};

use anyhow::{Result, anyhow};
use poletop_inspect::Prepared;
use poletop_inspect::api::{Cell, Table};
use poletop_language::{Gateways, Grid, Kind, Program, Sheet};
use poletop_operator::{Client, Status};
use rustc_hash::FxHashMap;

use crate::moves::Moves;
use crate::store::{CUSTOMERS, Store, Time};
use crate::{lock, now_ms};

/// ANSI C84.1 range A. A feeder's `ceiling` fact takes the place of the top.
pub const FLOOR_PU: f64 = 0.95;
const USUAL_CEILING_PU: f64 = 1.05;
/// Of the keepers' history, when looking for the times of changes.
const RECORDS_READ: usize = 100;
/// Enough for a change at every look in a minute.
const MOST_KEPT: usize = 6;

/// One revision.
pub struct Deployed {
    pub revision: u64,
    pub prepared: Prepared,
    /// Those that the program has work for, in order of site. Each says whether it has only optional inputs.
    pub gateways: Vec<(String, bool)>,
    /// By table and then id.
    places: FxHashMap<String, FxHashMap<String, Place>>,
    ceilings: FxHashMap<String, f64>,
    pub moves: Moves,
}

/// Where a device is, as far as the grid model says.
#[derive(Clone, Default)]
pub struct Place {
    pub gateway: Arc<str>,
    pub bus: Option<String>,
    pub feeder: Option<Arc<str>>,
    pub rated_kw: Option<f64>,
}

/// Oldest first.
#[derive(Default)]
pub struct Deployments(Mutex<Vec<Term>>);

/// A revision was in force from one time to at least another.
struct Term {
    deployed: Arc<Deployed>,
    from_ms: i64,
    until_ms: i64,
}

impl Deployed {
    pub fn new(revision: u64, program: Program, grid: &Grid) -> Result<Deployed> {
        let prepared = Prepared::on(program, grid).map_err(|errors| anyhow!("{errors}"))?;
        let (relations, names) = (&prepared.program().relations, Gateways::of(grid));
        let mut gateways = BTreeMap::new();
        for device in prepared.all_devices() {
            let relation = &relations[device.relation];
            let table = relation.device_table().map_or("", |table| &relations[table].name);
            *gateways.entry((device.site, names.name(table, device.id))).or_insert(true) &=
                relation.kind == Kind::Input { optional: true };
        }
        let gateways = gateways.into_iter().map(|((_, name), is_optional)| (name, is_optional)).collect();
        let ceilings = grid.sheets.get("ceiling").into_iter().flat_map(|sheet| {
            let ceiling = |row| Some((cell(sheet, row, "feeder")?.to_owned(), cell(sheet, row, "pu")?.parse().ok()?));
            (0..sheet.row_count()).filter_map(ceiling)
        });
        let (places, moves) = (places(grid, &names), Moves::default());
        Ok(Deployed { revision, gateways, places, ceilings: ceilings.collect(), moves, prepared })
    }

    /// Takes note of the devices that were behind other gateways in the last revision that the store has seen.
    pub fn following(self, store: &Store, deploys: &[u64], now: Time) -> Deployed {
        let devices = self.places.iter().flat_map(|(table, all)| all.iter().map(move |it| (table, it)));
        let moves =
            Moves::note(store, devices.map(|(table, (id, place))| (&*place.gateway, &**table, &**id)), deploys, now);
        Deployed { moves, ..self }
    }

    /// Whether a gateway may speak for a device, by table and id, in the minute that began at this time.
    pub fn stands_for(&self, gateway: &str, (table, id): (&str, &str), time: Time) -> bool {
        *self.place(table, id).gateway == *gateway || self.moves.had(gateway, table, id, time)
    }

    /// The table of the devices of an input or an output. The usual inputs are read even if the program has none.
    pub fn table_of(&self, relation: &str) -> &str {
        let program = self.prepared.program();
        match program.relation_named(relation).and_then(|id| program.relations[id].device_table()) {
            Some(table) => &program.relations[table].name,
            None if relation == "voltage" => "bus",
            None if relation == "power" => CUSTOMERS,
            None => "",
        }
    }

    /// The ids of a table, each with its place.
    pub fn places(&self, table: &str) -> impl Iterator<Item = (&str, &Place)> + use<'_> {
        self.places.get(table).into_iter().flatten().map(|(id, place)| (id.as_str(), place))
    }

    pub fn place(&self, table: &str, id: &str) -> &Place {
        static NOWHERE: LazyLock<Place> = LazyLock::new(Place::default);
        self.places.get(table).and_then(|places| places.get(id)).unwrap_or(&NOWHERE)
    }

    /// Each with its feeder.
    pub fn customers(&self) -> impl Iterator<Item = (&str, Option<&str>)> {
        self.places(CUSTOMERS).map(|(id, place)| (id, place.feeder.as_deref()))
    }

    pub fn has_device(&self, id: &str) -> bool {
        self.places.values().any(|places| places.contains_key(id))
    }

    pub fn ceiling_pu(&self, feeder: &str) -> f64 {
        self.ceilings.get(feeder).copied().unwrap_or(USUAL_CEILING_PU)
    }
}

fn cell<'s>(sheet: &'s Sheet, row: usize, column: &str) -> Option<&'s str> {
    Some(sheet.cell(row, sheet.column(column)?)).filter(|cell| !cell.is_empty())
}

fn places(grid: &Grid, gateways: &Gateways) -> FxHashMap<String, FxHashMap<String, Place>> {
    let mut feeders: FxHashMap<&str, Arc<str>> = FxHashMap::default();
    if let Some(buses) = grid.sheets.get("bus") {
        feeders.extend(
            (0..buses.row_count())
                .filter_map(|row| Some((cell(buses, row, "id")?, cell(buses, row, "feeder")?.into()))),
        );
    }
    let of_table = |(table, sheet): (&String, &Arc<Sheet>)| {
        let place = |row| {
            let own = |name: &str| cell(sheet, row, if table == name { "id" } else { name });
            let feeder = own("feeder").map(Arc::from).or_else(|| feeders.get(own("bus")?).cloned());
            let rated_kw = cell(sheet, row, "rated_kw").and_then(|it| it.parse().ok());
            let (id, bus) = (cell(sheet, row, "id")?, own("bus").map(str::to_owned));
            Some((id.to_owned(), Place { gateway: gateways.name(table, id).into(), bus, feeder, rated_kw }))
        };
        (table.clone(), (0..sheet.row_count()).filter_map(place).collect())
    };
    grid.sheets.iter().map(of_table).collect()
}

impl Deployments {
    /// Fetches the keepers' revision if it is new. `status` is what they said a moment ago.
    pub fn refresh(&self, client: &Client, store: &Store, status: &Status) -> Result<Arc<Deployed>> {
        let (mut terms, now) = (lock(&self.0), now_ms());
        if let Some(last) = terms.last_mut().filter(|last| last.deployed.revision >= status.revision) {
            last.until_ms = now;
            return Ok(last.deployed.clone());
        }
        let model = client.model()?;
        let text = client.program_at(model.revision)?;
        let program = poletop_language::check(&text.name, &text.text).map_err(|errors| anyhow!("{errors}"))?;
        let grid = Grid { sheets: model.tables.iter().map(sheet).collect::<Result<_>>()? };
        let deploys = client.deploys()?.deploys.into_iter().map(|deploy| deploy.revision);
        let deploys: Vec<_> = deploys.filter(|&deploy| deploy <= model.revision).collect();
        let deployed = Arc::new(Deployed::new(model.revision, program, &grid)?.following(store, &deploys, Time(now)));

        // With no leader there is no history to read, and the historian claims only what it has seen.
        let records = if status.leader.is_some() { client.history(Some(RECORDS_READ))?.records } else { Vec::new() };
        let time = |unix_s: u64| (unix_s as i64).saturating_mul(1_000).min(now);
        if let Some(last) = terms.last_mut()
            && let Some(next) = records.iter().find(|record| record.previous == last.deployed.revision)
        {
            last.until_ms = last.until_ms.max(time(next.unix_s));
        }
        let from_ms = records.iter().find(|record| record.revision == model.revision).map_or(now, |it| time(it.unix_s));
        if terms.len() == MOST_KEPT {
            terms.remove(0);
        }
        terms.push(Term { deployed: deployed.clone(), from_ms, until_ms: now });
        Ok(deployed)
    }

    /// `None` too while a new one is being fetched, which may take as long as the keepers do.
    pub fn newest(&self) -> Option<Arc<Deployed>> {
        Some(self.0.try_lock().ok()?.last()?.deployed.clone())
    }

    /// `None` if the historian did not see the revision that was in force then.
    pub fn at(&self, time_ms: i64) -> Option<Arc<Deployed>> {
        lock(&self.0).iter().rfind(|it| (it.from_ms..=it.until_ms).contains(&time_ms)).map(|it| it.deployed.clone())
    }
}

fn sheet(table: &Table) -> Result<(String, Arc<Sheet>)> {
    let rows = table.rows.iter().map(|row| row.iter().map(Cell::to_string).collect());
    let records: Vec<Vec<String>> = [table.columns.clone()].into_iter().chain(rows).collect();
    let sheet =
        Sheet::from_records(format!("{}.csv", table.name), records.iter().map(|it| it.iter().map(String::as_str)));
    Ok((table.name.clone(), Arc::new(sheet.map_err(|errors| anyhow!("{errors}"))?)))
}
