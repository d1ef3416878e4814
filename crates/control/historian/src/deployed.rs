//! The historian's own copy of the programs, the grid model and the facts, and the time for which each was in force.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, PoisonError, RwLock};

use anyhow::{Result, anyhow};
use poletop_inspect::api::{Cell, GridModel, Periods, Site, SiteState, Table};
use poletop_language::{Grid, Kind, Program, Programs, Relation, Sheet};
use poletop_operator::api::Record;
use poletop_operator::{Client, Status};
use poletop_plan::vocabulary::INVERTER;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::layout::{Layout, cell, number};
use crate::moves::Moves;
use crate::places::{self, Changes, NewGrid, Place, Places};
use crate::references::{self, References};
use crate::store::{Store, Time};
use crate::{lock, now_ms};

/// ANSI C84.1 range A. A feeder's `ceiling` fact takes the place of the top.
pub const FLOOR_PU: f64 = 0.95;
const USUAL_CEILING_PU: f64 = 1.05;
/// Of the keepers' history, when looking for the times of changes.
const RECORDS_READ: usize = 100;
const MOST_RECORDS_READ: usize = 5_000;
/// For the slices of a saved revision to take effect.
const ROLLOUT_MS: i64 = 1_000;
/// Enough for a change at every look in a minute.
const MOST_KEPT: usize = 6;

/// One revision.
pub struct Deployed {
    pub revision: u64,
    /// The [overview](Programs::overview) of its programs.
    pub program: Program,
    /// With the facts in force.
    grid: Grid,
    pub programs: Vec<Runnable>,
    /// By gateway, the revision of the assignment that this revision gives it, as far as the keepers have said.
    assignments: RwLock<FxHashMap<String, u64>>,
    ceilings: FxHashMap<String, f64>,
    /// All the revisions of one deploy share these three, but for a switching.
    pub layout: Arc<Layout>,
    pub changes: Arc<Changes>,
    pub moves: Arc<Moves>,
}

/// One program, with the reference made ready for it.
pub struct Runnable {
    pub program: Program,
    pub references: References,
}

impl Runnable {
    fn after(earlier: &References, program: &Program, grid: &Grid) -> Result<Runnable> {
        Ok(Runnable { program: program.clone(), references: earlier.then(program, grid, references::ROWS)? })
    }
}

/// Oldest first.
#[derive(Default)]
pub struct Deployments(Mutex<Vec<Term>>);

/// A revision was in force from one time to at least another.
struct Term {
    deployed: Arc<Deployed>,
    from_ms: i64,
    until_ms: i64,
    /// False if it was fetched while no keeper led. It may never have been saved, so it explains nothing of the past.
    is_saved: bool,
}

impl Deployed {
    pub fn new(revision: u64, programs: Programs, grid: &Grid) -> Result<Deployed> {
        let prepare =
            || programs.iter().map(|it| Runnable::after(&References::default(), it, grid)).collect::<Result<_>>();
        let program = programs.overview();
        let (layout, runnable) = rayon::join(|| Layout::of(&program, programs.with_topology(), grid), prepare);
        Ok(Deployed {
            revision,
            grid: grid.clone(),
            layout: Arc::new(layout?),
            programs: runnable?,
            program,
            assignments: RwLock::default(),
            ceilings: ceilings(grid),
            changes: Arc::default(),
            moves: Arc::default(),
        })
    }

    /// A later revision of the same deploy, which has these files of facts.
    pub fn with_facts(&self, revision: u64, facts: Grid) -> Result<Deployed> {
        let mut grid = self.grid.clone();
        for fact in self.program.relations.iter().filter(|it| it.kind == Kind::Fact) {
            grid.sheets.remove(&fact.name);
        }
        grid.sheets.extend(facts.sheets);
        let with_topology = self.programs.iter().map(|it| &it.program).find(|it| it.topology.is_some());
        Ok(Deployed {
            revision,
            program: self.program.clone(),
            programs: self
                .programs
                .iter()
                .map(|it| Runnable::after(&it.references, &it.program, &grid))
                .collect::<Result<_>>()?,
            assignments: RwLock::default(),
            ceilings: ceilings(&grid),
            layout: self
                .layout
                .switched(&self.program, with_topology, &grid)?
                .map_or_else(|| self.layout.clone(), Arc::new),
            grid,
            changes: self.changes.clone(),
            moves: self.moves.clone(),
        })
    }

    /// Takes note of the devices that had other places in the last revision that the store has seen.
    pub fn after(self, store: &Store, grids: &[NewGrid], now: Time) -> Deployed {
        Deployed { changes: Changes::note(store, (self.revision, &self.layout.places), grids, now).into(), ..self }
    }

    /// For a time at which this revision or an earlier one was in force.
    pub fn places_at(&self, time: Time) -> Cow<'_, Places> {
        self.changes.undo(&self.layout.places, time)
    }

    pub fn note_assignments(&self, answer: &Periods) {
        if answer.revision == self.revision {
            self.assignments.write().unwrap_or_else(PoisonError::into_inner).extend(answer.assignments.clone());
        }
    }

    /// Whether a gateway whose assignment had this revision was running this one. A saved change may be long on its way.
    pub fn had_reached(&self, gateway: &str, assignment: u64) -> bool {
        assignment == self.revision
            || self.assignments.read().unwrap_or_else(PoisonError::into_inner).get(gateway) == Some(&assignment)
    }

    /// Those that are silent, and those that nobody could ask.
    pub fn gateways_not_heard<'a>(&'a self, sites: &'a [Site]) -> BTreeSet<&'a str> {
        let silent = sites.iter().flat_map(|site| &site.silent_gateways).map(String::as_str);
        self.gateways_at_lost(sites).chain(silent).collect()
    }

    /// Those of the sites that no host is known to serve.
    pub fn gateways_at_lost<'a>(&'a self, sites: &'a [Site]) -> impl Iterator<Item = &'a str> {
        let lost = sites.iter().filter(|site| matches!(site.state, SiteState::Unreachable | SiteState::Unheld));
        let lost = BTreeSet::from_iter(lost.map(|site| &site.name));
        self.layout.sites.iter().filter(move |(_, site)| lost.contains(site)).map(|(gateway, _)| gateway.as_str())
    }

    /// Takes note of the devices that were behind other gateways in the last revision that the store has seen.
    pub fn following(self, store: &Store, deploys: &[u64], now: Time) -> Deployed {
        let devices = self.layout.places.iter().flat_map(|(table, all)| all.iter().map(move |it| (table, it)));
        let moves = Moves::note(
            store,
            devices.map(|(table, (id, place))| (&*place.gateway, &**table, &**id)),
            &self.layout.sites,
            deploys,
            now,
        );
        Deployed { moves: moves.into(), ..self }
    }

    /// Whether a gateway may speak for a device, by table and id, in the minute that began at this time.
    pub fn stands_for(&self, gateway: &str, (table, id): (&str, &str), time: Time) -> bool {
        *self.place(table, id).gateway == *gateway || self.moves.had(gateway, table, id, time)
    }

    /// The table of the devices of one of the program's inputs or outputs.
    pub fn table_of(&self, relation: &str) -> &str {
        let program = &self.program;
        program.relation_named(relation).and_then(|id| program.table_of(&program.relations[id])).unwrap_or_default()
    }

    /// What the devices of a table are, if that is known.
    pub fn kind_of(&self, table: &str) -> Option<&'static str> {
        if self.has_inverters(table) { Some(INVERTER) } else { self.program.kind_of(table).map(|kind| kind.name) }
    }

    pub fn has_inverters(&self, table: &str) -> bool {
        self.layout.inverter_tables.iter().any(|it| it == table)
    }

    /// The input or state of this name, if the program has one.
    pub fn input(&self, name: &str) -> Option<&Relation> {
        self.program.relation_named(name).map(|id| &self.program.relations[id]).filter(|it| it.kind.is_input())
    }

    /// The ids of a table, each with its place.
    pub fn places(&self, table: &str) -> impl Iterator<Item = (&str, &Place)> + use<'_> {
        self.layout.places.get(table).into_iter().flatten().map(|(id, place)| (id.as_str(), place))
    }

    pub fn place(&self, table: &str, id: &str) -> &Place {
        places::find(&self.layout.places, table, id)
    }

    /// Each with its feeder.
    pub fn customers(&self) -> impl Iterator<Item = (&str, Option<&str>)> {
        let inverters = self.layout.inverter_tables.iter().flat_map(|table| self.places(table));
        inverters.map(|(id, place)| (id, place.feeder.as_deref()))
    }

    pub fn has_device(&self, id: &str) -> bool {
        self.layout.places.values().any(|places| places.contains_key(id))
    }

    pub fn ceiling_pu(&self, feeder: &str) -> f64 {
        self.ceilings.get(feeder).copied().unwrap_or(USUAL_CEILING_PU)
    }
}

impl Deployments {
    /// Fetches the keepers' revision if it is new. `status` is their answer to a question of the time `asked_ms`.
    pub fn refresh(&self, client: &Client, store: &Store, status: &Status, asked_ms: i64) -> Result<Arc<Deployed>> {
        let (mut terms, is_led) = (lock(&self.0), status.leader.is_some());
        if let Some(known) = still_serves(&mut terms, status.revision, is_led, asked_ms) {
            return Ok(known);
        }
        if !is_led {
            let (deployed, now) = (Arc::new(fetch(client, client.model()?)?), now_ms());
            terms.push(Term { deployed: deployed.clone(), from_ms: now, until_ms: now, is_saved: false });
            return Ok(deployed);
        }
        let (known, model) = match terms.last().and_then(|last| Some((last, new_facts(client, &last.deployed)?))) {
            Some((last, facts)) => (Some(last.deployed.clone()), facts),
            None => (None, client.leaders_model()?),
        };
        let (now, records) = (now_ms(), client.history(Some(RECORDS_READ))?.records);
        let deployed = Arc::new(match known {
            Some(known) => {
                let deployed = known.with_facts(model.revision, grid(model)?)?;
                // Any of the changes since the last look may have been the switching.
                let each = Vec::from_iter(
                    (known.revision + 1..=deployed.revision).take(RECORDS_READ).map(|it| date(it, &records)),
                );
                if Arc::ptr_eq(&known.layout, &deployed.layout) {
                    deployed
                } else {
                    deployed.after(store, &each, Time(now))
                }
            }
            None => {
                let all = client.deploys()?;
                // The keepers list only the last of several patches in a row.
                let since = all.revision - all.deploys.iter().nth_back(1).map_or(0, |it| it.revision);
                let records = client.history(Some((since as usize).clamp(RECORDS_READ, MOST_RECORDS_READ)))?.records;
                let patches = || records.iter().filter(|it| is_of_a_patch(it)).map(|it| it.revision);
                let deploys = BTreeSet::from_iter(all.deploys.iter().map(|it| it.revision).chain(patches()));
                let deploys = Vec::from_iter(deploys.into_iter().filter(|&it| it <= model.revision));
                let new_grids = BTreeSet::from_iter(all.new_grids.into_iter().chain(patches()));
                let oldest = deploys.first().filter(|&&revision| revision > 1);
                let oldest = oldest.map(|&revision| NewGrid { may_follow_others: true, ..date(revision, &records) });
                let grids =
                    Vec::from_iter(oldest.into_iter().chain(new_grids.into_iter().map(|it| date(it, &records))));
                fetch(client, model)?.following(store, &deploys, Time(now)).after(store, &grids, Time(now))
            }
        });
        begin_term(&mut terms, deployed.clone(), &records, now);
        Ok(deployed)
    }

    /// `None` too while a new one is being fetched, which may take as long as the keepers do.
    pub fn newest(&self) -> Option<Arc<Deployed>> {
        Some(self.0.try_lock().ok()?.last()?.deployed.clone())
    }

    /// `None` if the historian did not see the revision that was in force then.
    pub fn at(&self, time_ms: i64) -> Option<Arc<Deployed>> {
        let holds = |it: &&Term| it.is_saved && (it.from_ms..=it.until_ms).contains(&time_ms);
        lock(&self.0).iter().rfind(holds).map(|it| it.deployed.clone())
    }
}

/// The last revision that was fetched, unless a leader has a better one. A keeper with no leader may have changes that
/// were never saved, so it is believed only when there is nothing else.
fn still_serves(terms: &mut Vec<Term>, revision: u64, is_led: bool, asked_ms: i64) -> Option<Arc<Deployed>> {
    terms.retain(|term| term.is_saved || !is_led);
    let last = terms.last_mut()?;
    if last.deployed.revision == revision {
        last.until_ms = last.until_ms.max(asked_ms);
    }
    (last.deployed.revision >= revision || !is_led).then(|| last.deployed.clone())
}

/// A record's time is in whole seconds, by a calendar that nothing checks. So it is used only if it lies between the last
/// sight of the revision before and `now`, and a moment that is in doubt belongs to neither revision.
fn begin_term(terms: &mut Vec<Term>, deployed: Arc<Deployed>, records: &[Record], now: i64) {
    let last_seen = terms.last().map_or(0, |last| last.until_ms);
    let time_of = |is_it: &dyn Fn(&&Record) -> bool| {
        let second = records.iter().find(is_it).map(|record| (record.unix_s as i64).saturating_mul(1_000));
        second.filter(|second| (last_seen - 1_000..=now).contains(second))
    };
    if let Some(last) = terms.last_mut() {
        last.until_ms = last_seen.max(time_of(&|record| record.previous == last.deployed.revision).unwrap_or(0));
    }
    let saved_by =
        time_of(&|record| record.revision == deployed.revision).map_or(now, |second| now.min(second + 1_000));
    if terms.len() == MOST_KEPT {
        terms.remove(0);
    }
    terms.push(Term { deployed, from_ms: saved_by + ROLLOUT_MS, until_ms: now, is_saved: true });
}

fn is_of_a_patch(record: &Record) -> bool {
    serde_json::from_str::<serde_json::Value>(&record.statement).is_ok_and(|it| it[1]["do"] == "patch_grid")
}

/// The records may not reach back to that revision, and their times are in whole seconds.
fn date(revision: u64, records: &[Record]) -> NewGrid {
    let time = |record: &Record, more_ms| Time((record.unix_s as i64).saturating_mul(1_000).saturating_add(more_ms));
    let next = records.iter().filter(|record| record.revision >= revision).min_by_key(|record| record.revision);
    let own = next.filter(|record| record.revision == revision);
    NewGrid {
        revision,
        not_before: own.map(|it| time(it, 0)),
        not_after: next.map(|it| time(it, 1_000)),
        may_follow_others: false,
    }
}

/// The leader's, if no deploy has come since this revision.
fn new_facts(client: &Client, known: &Deployed) -> Option<GridModel> {
    let (facts, all) = (client.leaders_facts().ok()?, client.deploys().ok()?);
    (all.revision >= facts.revision && all.deploys.last()?.revision <= known.revision).then_some(facts)
}

fn fetch(client: &Client, model: GridModel) -> Result<Deployed> {
    let checked: Result<_, _> = client.programs_at(model.revision)?.iter().map(|text| text.checked()).collect();
    let programs = checked.and_then(Programs::link).map_err(|errors| anyhow!("{errors}"))?;
    Deployed::new(model.revision, programs, &grid(model)?)
}

fn grid(model: GridModel) -> Result<Grid> {
    Ok(Grid { sheets: model.tables.into_par_iter().map(sheet).collect::<Result<_>>()? })
}

fn sheet(Table { name, columns, rows }: Table) -> Result<(String, Arc<Sheet>)> {
    let text = |cell| if let Cell::Text(text) = cell { text } else { cell.to_string() };
    let rows = rows.into_iter().map(|row| row.into_iter().map(text).collect());
    let records: Vec<Vec<String>> = [columns].into_iter().chain(rows).collect();
    let sheet = Sheet::from_records(format!("{name}.csv"), records.iter().map(|it| it.iter().map(String::as_str)));
    Ok((name, Arc::new(sheet.map_err(|errors| anyhow!("{errors}"))?)))
}

fn ceilings(grid: &Grid) -> FxHashMap<String, f64> {
    let Some(sheet) = grid.sheets.get("ceiling") else { return FxHashMap::default() };
    let ceiling = |row| Some((cell(sheet, row, "feeder")?.to_owned(), number(sheet, row, "pu")?));
    (0..sheet.row_count()).filter_map(ceiling).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn revision(revision: u64) -> Arc<Deployed> {
        let mut deployed = crate::tests::village();
        deployed.revision = revision;
        Arc::new(deployed)
    }

    #[test]
    fn a_moment_is_explained_only_by_a_revision_that_was_surely_in_force() {
        // Revision 1 was last seen at 98 s, and revision 2 at 105 s.
        let in_force = |unix_s| {
            let (operator, what, statement, signature) = Default::default();
            let record = Record { revision: 2, previous: 1, unix_s, operator, what, statement, signature };
            let mut terms = vec![Term { deployed: revision(1), from_ms: 0, until_ms: 98_000, is_saved: true }];
            begin_term(&mut terms, revision(2), &[record], 105_000);
            still_serves(&mut terms, 2, true, 110_000);
            let deployments = Deployments(Mutex::new(terms));
            [90_000, 100_000, 100_900, 103_000, 109_000].map(|time| deployments.at(time).map_or(0, |it| it.revision))
        };
        assert_eq!(in_force(100), [1, 1, 0, 2, 2]);
        assert_eq!([40, 500].map(in_force), [[1, 0, 0, 0, 2]; 2], "the keeper's calendar is out");
    }

    #[test]
    fn a_revision_that_may_never_have_been_saved_gives_way_to_any_of_a_leaders() {
        let term = |number, is_saved| Term { deployed: revision(number), from_ms: 0, until_ms: 9, is_saved };
        let serves = |term, revision, is_led| still_serves(&mut vec![term], revision, is_led, 9).map(|it| it.revision);
        assert_eq!([serves(term(2, true), 3, false), serves(term(2, true), 3, true)], [Some(2), None]);
        assert_eq!([serves(term(3, false), 3, false), serves(term(3, false), 3, true)], [Some(3), None]);
    }
}
