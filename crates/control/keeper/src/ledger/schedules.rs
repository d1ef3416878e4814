//! The rows of every schedule, by device. They are no part of the content, so no deploy or rollback touches them, and no
//! compiler is sent them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::OrdMap;
use poletop_earlier::keeper::format4 as old;
use poletop_language::{Grid, Program};
use poletop_plan::DeviceName;
use poletop_plan::schedule::{Booklet, Edition, Entry, Timetable};
use poletop_schedule::{Declared, Upload, Uploaded};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{Incarnation, Ledger, Record};

/// Devices that no save touches are looked through for rows that have ended only this often.
const SWEEP_EVERY_S: u64 = 3_600;

/// A schedule's name, and the table of its devices.
type Key = (Arc<str>, Arc<str>);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Schedules {
    /// None is empty.
    pub all: BTreeMap<Key, Schedule>,
    /// The numbers of the first save and of the last, or 0. Each is the leader's calendar in milliseconds, or else one more than the
    /// last. So keepers that have lost some saves still number the next above those.
    first_save: u64,
    pub last_save: u64,
    /// Who founded the era of the last save. Saves can be lost only between eras.
    pub era: Incarnation,
    /// No timetable that had ended by then is left.
    swept_to: i64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Schedule {
    pub timetables: OrdMap<Arc<str>, Timetable>,
    /// Of those and their ids.
    bytes: usize,
    /// That of its last save.
    pub revision: u64,
}

/// One instalment of an encoded [`ScheduleEdit`]. Other entries may come between them, and nothing changes until the last.
#[derive(Serialize, Deserialize)]
pub struct ScheduleStep {
    pub is_first: bool,
    pub bytes: Arc<ByteBuf>,
    /// Only the last has one.
    pub record: Option<Record>,
    /// What the leader found that it leads to.
    #[serde(skip)]
    pub result: Option<Arc<Schedules>>,
}

#[derive(Serialize, Deserialize)]
pub struct ScheduleEdit {
    pub name: Arc<str>,
    /// With the table of its devices. `None` withdraws all the rows.
    pub rows: Option<(Arc<str>, Upload)>,
    /// Whether they only fill spans that have no row.
    pub is_beneath: bool,
    /// Rows that had ended by then may be dropped.
    pub ended_by: i64,
    pub revision: u64,
    pub unix_ms: u64,
    pub era: Incarnation,
}

impl From<old::Schedules> for Schedules {
    fn from(old::Schedules { all, first_save, last_save, era, swept_to }: old::Schedules) -> Schedules {
        let schedule = |((name, table), old): ((String, String), old::Schedule)| {
            let mut schedule = Schedule { revision: old.revision, ..Schedule::default() };
            for (device, timetable) in old.timetables {
                schedule.set(device.into(), Some(Timetable::as_stored(timetable)));
            }
            ((name.into(), table.into()), schedule)
        };
        let era = Incarnation(u64::from_le_bytes(era));
        Schedules { all: all.into_iter().map(schedule).collect(), first_save, last_save, era, swept_to }
    }
}

impl Schedule {
    fn set(&mut self, device: Arc<str>, timetable: Option<Timetable>) {
        let size = |it: &Option<Timetable>| it.as_ref().map_or(0, |it| device.len() + it.bytes());
        self.bytes += size(&timetable);
        let old = match timetable {
            Some(timetable) => self.timetables.insert(device.clone(), timetable),
            None => self.timetables.remove(&device),
        };
        self.bytes = self.bytes.saturating_sub(size(&old));
    }

    fn lay(&mut self, new: Vec<(&Arc<str>, &Timetable)>, is_beneath: bool, ended_by: i64) {
        let merge = |(device, new): (&Arc<str>, &Timetable)| match self.timetables.get(device) {
            Some(old) if is_beneath => (device.clone(), old.laid_over(Some(new), ended_by)),
            old => (device.clone(), new.laid_over(old, ended_by)),
        };
        for (device, timetable) in new.into_par_iter().map(merge).collect::<Vec<_>>() {
            self.set(device, timetable);
        }
    }
}

impl Schedules {
    pub fn bytes(&self) -> usize {
        self.all.values().map(|schedule| schedule.bytes).sum()
    }

    /// A grid that never had one is sent nothing about schedules.
    pub fn were_ever_saved(&self) -> bool {
        self.last_save > 0
    }

    pub fn after(&self, edit: &ScheduleEdit) -> Schedules {
        let mut next = self.clone();
        (next.last_save, next.era) = (edit.unix_ms.max(self.last_save.saturating_add(1)), edit.era);
        if !self.were_ever_saved() {
            next.first_save = next.last_save;
        }
        match &edit.rows {
            Some((table, Upload(rows))) => {
                let schedule = next.all.entry((edit.name.clone(), table.clone())).or_default();
                schedule.lay(
                    rows.iter().map(|it| (&it.device, &it.timetable)).collect(),
                    edit.is_beneath,
                    edit.ended_by,
                );
                schedule.revision = edit.revision;
            }
            None => next.all.retain(|(name, _), _| *name != edit.name),
        }
        if edit.ended_by.abs_diff(self.swept_to) >= SWEEP_EVERY_S {
            next.sweep(edit.ended_by);
        }
        next.all.retain(|_, schedule| !schedule.timetables.is_empty());
        next
    }

    fn sweep(&mut self, ended_by: i64) {
        self.swept_to = ended_by;
        for schedule in self.all.values_mut() {
            let ended = schedule.timetables.iter().filter(|(_, timetable)| timetable.span().end <= ended_by);
            for device in Vec::from_iter(ended.map(|(device, _)| device.clone())) {
                schedule.set(device, None);
            }
        }
    }

    /// After a restore. Where both have a row the later save's stands, so a restore takes none away.
    ///
    /// Keepers that have none give the backup's its own number. Gateways that have a later save then keep it.
    ///
    /// `unknown` has the revisions of the backup's changes that these keepers have never had.
    pub(super) fn with_those_of(&self, backup: &Schedules, unknown: &BTreeSet<u64>) -> Schedules {
        let (older, newer) = if self.last_save < backup.last_save { (self, backup) } else { (backup, self) };
        let mut both = newer.clone();
        // The newer began again from nothing, and so has not already replaced or withdrawn the older's rows.
        if older.were_ever_saved() && older.last_save.max(older.first_save) < newer.first_save {
            (both.first_save, both.last_save) = (older.first_save, newer.last_save.saturating_add(1));
            for (key, schedule) in &older.all {
                both.all.entry(key.clone()).or_default().lay(schedule.timetables.iter().collect(), true, 0);
            }
        } else if backup.last_save <= self.last_save {
            // The keepers went on from an older backup. Which of their rows they have saved since is not known.
            for (key, theirs) in backup.all.iter().filter(|(_, theirs)| unknown.contains(&theirs.revision)) {
                both.last_save = self.last_save.saturating_add(1);
                match both.all.get_mut(key).filter(|own| own.revision > theirs.revision) {
                    Some(own) => own.lay(theirs.timetables.iter().collect(), false, 0),
                    None => drop(both.all.insert(key.clone(), theirs.clone())),
                }
            }
        }
        both
    }

    /// For each schedule, the devices whose rows could not be saved now. A deploy has removed them, or their declaration.
    pub fn orphans(&self, programs: &[Program], grid: &Grid) -> BTreeMap<Key, BTreeSet<Arc<str>>> {
        let of_schedule = |(key @ (name, table), schedule): (&Key, &Schedule)| {
            let all = schedule.timetables.clone().into_iter();
            let all = Upload(all.map(|(device, timetable)| Uploaded { device, line: 0, timetable }).collect());
            let declared = Declared::find(programs, name).ok().filter(|it| it.table() == &**table);
            let orphans = declared.map_or_else(|| Vec::from_iter(&all.0), |it| all.misfits(it, grid));
            (key.clone(), orphans.into_iter().map(|it| it.device.clone()).collect())
        };
        self.all.iter().map(of_schedule).collect()
    }

    /// Takes out the rows that begin at this time or later, but for those of the devices that are to `stay`.
    pub fn split_off(&mut self, time: i64, stay: &BTreeMap<Key, BTreeSet<Arc<str>>>) -> Vec<(Key, Vec<Uploaded>)> {
        let of_schedule = |(key, schedule): (&Key, &mut Schedule)| {
            let mut later = Vec::new();
            for (device, timetable) in schedule.timetables.clone().into_iter().filter(|(it, _)| !stay[key].contains(it))
            {
                let rows = Vec::from_iter(timetable.each_row());
                let (kept, rest) = rows.split_at(rows.partition_point(|row| row.from < time));
                later.extend(Timetable::of(rest).map(|timetable| Uploaded {
                    device: device.clone(),
                    line: 0,
                    timetable,
                }));
                schedule.set(device, Timetable::of(kept));
            }
            (key.clone(), later)
        };
        let later = self.all.iter_mut().map(of_schedule).collect();
        self.all.retain(|_, schedule| !schedule.timetables.is_empty());
        later
    }

    /// Of the gateway that has these devices.
    pub fn booklet(&self, devices: impl Iterator<Item = DeviceName>) -> Booklet {
        let entry = |device: DeviceName| {
            let of_its_table = self.all.iter().filter(|((_, table), _)| *table == device.table);
            let own =
                of_its_table.filter_map(|((name, _), it)| Some((name.clone(), it.timetables.get(&device.id)?.clone())));
            Entry { timetables: own.collect(), device }
        };
        Booklet::of(&Vec::from_iter(devices.map(entry)))
    }
}

impl Ledger {
    pub fn edition(&self) -> Edition {
        Edition {
            generation: self.content.revoked.len() as u64,
            save: self.schedules.last_save,
            planned: self.content.planned,
        }
    }

    pub(super) fn apply_to_schedules(&mut self, ScheduleStep { is_first, bytes, record, result }: ScheduleStep) {
        if is_first {
            self.instalments.clear();
        }
        self.instalments.push(bytes);
        let Some(record) = record else { return };
        let instalments = std::mem::take(&mut self.instalments);
        let edited = || {
            let edit = Vec::from_iter(instalments.iter().map(|it| it.as_slice())).concat();
            // To go on would leave this keeper with other rows than the leader has.
            Arc::new(self.schedules.after(&postcard::from_bytes(&edit).expect("a saved edit of a schedule decodes")))
        };
        self.schedules = result.unwrap_or_else(edited);
        self.renumber_manifests(0);
        self.number(record);
    }
}
