//! What a restore must still do about schedules, once the backup itself is saved.
//!
//! Rows that did not fit its request follow as saves of their own. Whether those are due depends on which saves the keepers
//! have had, and the two histories say that.

use rustc_hash::FxHashSet;

use crate::{Backup, Change, Record};

#[derive(Default)]
pub struct LaterRows {
    /// Each with the beginning of its request id, by which a repeat of the restore knows it. A dash and anything new must
    /// follow that, since the keepers would only repeat an earlier refusal.
    pub saves: Vec<(String, Change)>,
    /// The keepers' own saves, where the backup's rows may take the place of theirs.
    pub overlaid: Vec<Record>,
}

/// The schedule that a record's change was to, and whether its rows went beneath the others.
fn schedule_of(record: &Record) -> Option<(String, bool)> {
    match serde_json::from_str::<(String, Change)>(&record.statement).ok()?.1 {
        Change::Schedule { relation, beneath, .. } => Some((relation, beneath)),
        Change::ClearSchedule { relation } => Some((relation, false)),
        _ => None,
    }
}

/// Each with its schedule.
fn ordinary_saves(records: &[Record]) -> Vec<(String, &Record)> {
    let all = records.iter().filter_map(|record| Some((schedule_of(record)?, record)));
    all.filter_map(|((name, beneath), record)| (!beneath).then_some((name, record))).collect()
}

impl Backup {
    pub fn has_schedules(&self) -> bool {
        self.open().is_ok_and(|draft| !draft.0.schedules.all.is_empty())
    }

    /// Leaves no more than so many bytes of rows in the backup. `history` is all of the keepers'.
    pub fn take_later_rows(&mut self, bytes: usize, history: &[Record]) -> Result<LaterRows, String> {
        let (name, records) = (format!("a backup of revision {}", self.revision), Vec::from_iter(self.changes()?));
        let [theirs, own] = [&records[..], history].map(ordinary_saves);
        let [in_backup, in_log] = [&theirs, &own].map(|all| FxHashSet::from_iter(all.iter().map(|it| &it.1.statement)));
        let saves_of = |schedule: &str| Vec::from_iter(theirs.iter().filter(|it| it.0 == schedule).map(|it| it.1));
        let own = Vec::from_iter(own.iter().filter(|(_, record)| !in_backup.contains(&record.statement)));
        // The keepers went on from an older backup, whose rows this one's must replace.
        let has_diverged = |schedule: &str| {
            let had = Vec::from_iter(saves_of(schedule).iter().map(|it| in_log.contains(&it.statement)));
            !own.is_empty() && had.contains(&true) && had.last() == Some(&false)
        };
        // They had all its rows, and then changed some. If they had them by an earlier restore, that may have been cut short.
        let restored_as = history.iter().find(|it| it.what.starts_with("restore ") && it.what.ends_with(&name));
        let is_overtaken = |schedule: &str| {
            let last = saves_of(schedule).pop().filter(|last| in_log.contains(&last.statement));
            let between = last.map_or(0..0, |last| last.revision..restored_as.map_or(u64::MAX, |it| it.revision));
            own.iter().any(|(its, record)| its == schedule && between.contains(&record.revision))
        };

        let prefix = format!("restore-{}-{}-", self.revision, self.unix_s);
        let sent =
            history.iter().filter_map(|it| it.request_id().filter(|id| id.starts_with(&prefix)).zip(schedule_of(it)));
        let (sent, mut saves) = (Vec::from_iter(sent), Vec::new());
        for (place, mut change) in self.split_off_schedules(bytes, &name)?.into_iter().enumerate() {
            let (id, Change::Schedule { relation, beneath, .. }) = (format!("{prefix}{place}"), &mut change) else {
                continue;
            };
            let begun = sent.iter().find(|(_, (its, _))| its == relation).map(|(_, (_, beneath))| *beneath);
            *beneath = begun.unwrap_or_else(|| !has_diverged(relation));
            if sent.iter().all(|(known, _)| !known.starts_with(&format!("{id}-")))
                && (begun.is_some() || !is_overtaken(relation))
            {
                saves.push((id, change));
            }
        }
        let overlaid = own.iter().filter(|(schedule, _)| has_diverged(schedule)).map(|it| it.1.clone()).collect();
        Ok(LaterRows { saves, overlaid })
    }
}
