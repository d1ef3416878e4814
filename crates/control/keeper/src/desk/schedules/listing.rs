//! The schedules that are saved, and how far they are in force, as operators see them.

use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_language::Role;
use poletop_plan::SiteId;
use poletop_plan::schedule::{SealedBundle, Uptake};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Cut;
use crate::Keeper;
use crate::ledger::{Content, Schedule, Schedules};

/// It shares its memory with the ledger. Working through it is for another thread than the keeper's.
#[derive(Clone, Default)]
pub struct SavedSchedules {
    saved: Arc<Schedules>,
    content: Arc<Content>,
    /// `None` until this keeper has cut just those.
    cut: Option<Arc<Cut>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ScheduleInForce {
    pub name: String,
    /// That of its devices.
    pub table: String,
    /// Of its last save, or 0 if it has no rows.
    pub revision: u64,
    pub rows: usize,
    /// When its first row begins, and its last ends.
    pub from_unix_s: i64,
    pub until_unix_s: i64,
    /// How many have any row.
    pub devices: usize,
    /// How many of those have gateways that have said that they have all their rows.
    pub confirmed: usize,
    /// How many have gateways that have yet to. The rest have gateways that the program gives no work, or have left the grid.
    pub awaited: usize,
    /// How many of the awaited have no row, and may be following withdrawn ones.
    #[serde(default)]
    pub without_rows: usize,
    /// The ids of the first of the awaited. Those with no row come last.
    pub unconfirmed: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListedRow {
    pub from_unix_s: i64,
    pub until_unix_s: i64,
    /// Each is a number, by its column's name.
    pub values: BTreeMap<String, String>,
}

impl ScheduleInForce {
    /// How many of the awaited have rows, with the ids that are given of those. And the same of those that have none.
    pub fn awaited_apart(&self) -> [(usize, &[String]); 2] {
        let with_rows = self.awaited.saturating_sub(self.without_rows);
        let (first, last) = self.unconfirmed.split_at(with_rows.min(self.unconfirmed.len()));
        [(with_rows, first), (self.without_rows, last)]
    }
}

impl Keeper {
    pub(crate) fn saved_schedules(&self) -> SavedSchedules {
        let cut = self.desk.cut.clone().filter(|cut| cut.edition == self.ledger().edition());
        SavedSchedules { saved: self.ledger().schedules.clone(), content: self.ledger().content.clone(), cut }
    }
}

impl SavedSchedules {
    /// `uptake` is what the controller on this board has heard. At most so many devices of each are named.
    pub fn list(&self, uptake: &BTreeMap<SiteId, Uptake>, most: usize) -> Vec<ScheduleInForce> {
        let bundles = Vec::from_iter(self.cut.iter().flat_map(|cut| cut.bundles.values()));
        // Nothing records whose rows were withdrawn. So any device whose gateway lacks its booklet may be following some.
        let of_site = |sealed: &SealedBundle, schedule: &Schedule, table: &str| {
            let uptake = uptake.get(&sealed.bundle.site).filter(|it| it.digest == sealed.mark().digest);
            let (mut confirmed, mut unconfirmed) = (0, Vec::new());
            for (place, &gateway) in sealed.bundle.gateways.iter().enumerate() {
                let devices = self.cut.iter().flat_map(|cut| cut.basis.directory.devices_of(gateway));
                let devices = devices.filter(|it| *it.table == *table).map(|it| it.id);
                match uptake.is_some_and(|uptake| uptake.has(place)) {
                    true => confirmed += devices.filter(|id| schedule.timetables.contains_key(id)).count(),
                    false => unconfirmed.extend(devices),
                }
            }
            (confirmed, unconfirmed)
        };
        let (mut all, none) = (Vec::new(), Schedule::default());
        let mut schedules = BTreeMap::from_iter(self.declared().into_iter().map(|key| (key, &none)));
        schedules.extend(self.saved.all.iter().map(|(key, schedule)| (key.clone(), schedule)));
        for ((name, table), schedule) in schedules {
            let (confirmed, unconfirmed): (Vec<_>, Vec<_>) =
                bundles.par_iter().map(|it| of_site(it, schedule, &table)).unzip();
            let (mut unconfirmed, timetables) =
                (Vec::from_iter(unconfirmed.into_iter().flatten()), || schedule.timetables.values());
            let without_rows = unconfirmed.iter().filter(|id| !schedule.timetables.contains_key(*id)).count();
            let awaited = if self.cut.is_some() { unconfirmed.len() } else { schedule.timetables.len() };
            if schedule.timetables.is_empty() && awaited == 0 {
                continue;
            }
            unconfirmed.sort_by_key(|id| !schedule.timetables.contains_key(id));
            unconfirmed.truncate(most);
            unconfirmed.sort_by_key(|id| (!schedule.timetables.contains_key(id), id.clone()));
            all.push(ScheduleInForce {
                name: name.to_string(),
                table: table.to_string(),
                revision: schedule.revision,
                rows: timetables().map(|it| it.row_count()).sum(),
                from_unix_s: timetables().map(|it| it.span().start).min().unwrap_or_default(),
                until_unix_s: timetables().map(|it| it.span().end).max().unwrap_or_default(),
                devices: schedule.timetables.len(),
                confirmed: confirmed.into_iter().sum(),
                awaited,
                without_rows,
                unconfirmed: unconfirmed.iter().map(ToString::to_string).collect(),
            });
        }
        all
    }

    /// The name and the table of each schedule of the program in force.
    fn declared(&self) -> Vec<(Arc<str>, Arc<str>)> {
        let Some(program) = self.content.overview() else { return Vec::new() };
        let schedules = program.relations.iter().filter(|it| it.role == Role::Schedule);
        let name = |table: usize| program.relations[table].name.as_str().into();
        schedules.filter_map(|it| Some((it.name.as_str().into(), name(it.device_table()?)))).collect()
    }

    pub fn rows(&self, name: &str, device: &str) -> Vec<ListedRow> {
        self.rows_from(name, device, 0).collect()
    }

    /// Those that begin at this time or later, up to a page. With where the next page begins, if there is one.
    pub fn page(&self, name: &str, device: &str, from_unix_s: i64) -> (Vec<ListedRow>, Option<i64>) {
        // A listed row takes several hundred times as much memory as a saved one.
        const PAGE_VALUES: usize = 20_000;
        let (mut rows, mut page, mut values) = (self.rows_from(name, device, from_unix_s), Vec::new(), 0);
        while values < PAGE_VALUES
            && let Some(row) = rows.next()
        {
            values += row.values.len();
            page.push(row);
        }
        (page, rows.next().map(|row| row.from_unix_s))
    }

    fn rows_from(&self, name: &str, device: &str, time: i64) -> impl Iterator<Item = ListedRow> {
        let named = self.saved.all.iter().filter(move |((its, _), _)| **its == *name);
        let rows = named.filter_map(|(_, schedule)| schedule.timetables.get(device)).flat_map(|it| it.each_row());
        rows.skip_while(move |row| row.from < time).map(|row| ListedRow {
            from_unix_s: row.from,
            until_unix_s: row.until,
            values: row
                .columns
                .iter()
                .zip(row.values)
                .map(|(column, value)| (column.to_string(), value.short()))
                .collect(),
        })
    }
}
