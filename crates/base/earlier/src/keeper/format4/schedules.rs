//! What saves and restores of format 4 did to the schedules.

use super::*;

const SWEEP_EVERY_S: u64 = 3_600;

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Schedules {
    /// By name, and the table of its devices.
    pub all: BTreeMap<(String, String), Schedule>,
    pub first_save: u64,
    pub last_save: u64,
    pub era: Incarnation,
    pub swept_to: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Schedule {
    /// Each device's, encoded.
    pub timetables: BTreeMap<String, Vec<u8>>,
    _bytes: Skipped<usize>,
    pub revision: u64,
}

#[derive(Deserialize)]
pub(super) struct ScheduleEdit {
    name: String,
    /// With the table of its devices. `None` withdraws all the rows.
    rows: Option<(String, Vec<Uploaded>)>,
    is_beneath: bool,
    ended_by: i64,
    revision: u64,
    unix_ms: u64,
    era: Incarnation,
}

#[derive(Deserialize)]
struct Uploaded {
    device: String,
    _line: u64,
    timetable: Vec<u8>,
}

impl Schedule {
    fn lay<'a>(&mut self, new: impl IntoIterator<Item = (&'a String, &'a Vec<u8>)>, is_beneath: bool, ended_by: i64) {
        for (device, new) in new {
            let both = match self.timetables.remove(device) {
                Some(old) if is_beneath => timetable::laid_over(&old, new, ended_by),
                old => timetable::laid_over(new, &old.unwrap_or_default(), ended_by),
            };
            self.timetables.extend(both.map(|both| (device.clone(), both)));
        }
    }
}

impl Schedules {
    pub(super) fn edit(&mut self, edit: ScheduleEdit) {
        let save = edit.unix_ms.max(self.last_save.saturating_add(1));
        if self.last_save == 0 {
            self.first_save = save;
        }
        (self.last_save, self.era) = (save, edit.era);
        match edit.rows {
            Some((table, rows)) => {
                let schedule = self.all.entry((edit.name, table)).or_default();
                schedule.lay(rows.iter().map(|it| (&it.device, &it.timetable)), edit.is_beneath, edit.ended_by);
                schedule.revision = edit.revision;
            }
            None => self.all.retain(|(name, _), _| *name != edit.name),
        }
        if edit.ended_by.abs_diff(self.swept_to) >= SWEEP_EVERY_S {
            self.swept_to = edit.ended_by;
            for schedule in self.all.values_mut() {
                schedule.timetables.retain(|_, it| timetable::end_of(it) > edit.ended_by);
            }
        }
        self.all.retain(|_, schedule| !schedule.timetables.is_empty());
    }

    /// After a restore. `unknown` has the revisions of the backup's changes that the keepers had never had.
    pub(super) fn with_those_of(&self, backup: &Schedules, unknown: &BTreeSet<u64>) -> Schedules {
        let (older, newer) = if self.last_save < backup.last_save { (self, backup) } else { (backup, self) };
        let mut both = newer.clone();
        if older.last_save > 0 && older.last_save.max(older.first_save) < newer.first_save {
            (both.first_save, both.last_save) = (older.first_save, newer.last_save.saturating_add(1));
            for (key, schedule) in &older.all {
                both.all.entry(key.clone()).or_default().lay(&schedule.timetables, true, 0);
            }
        } else if backup.last_save <= self.last_save {
            for (key, theirs) in backup.all.iter().filter(|(_, theirs)| unknown.contains(&theirs.revision)) {
                both.last_save = self.last_save.saturating_add(1);
                match both.all.get_mut(key).filter(|own| own.revision > theirs.revision) {
                    Some(own) => own.lay(&theirs.timetables, false, 0),
                    None => drop(both.all.insert(key.clone(), theirs.clone())),
                }
            }
        }
        both
    }
}
