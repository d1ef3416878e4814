//! The file that `poletop backup` writes: a line with its format and checksum, and then JSON.
//!
//! The ledger in it is one record of a keeper's disk. So a later release reads it as it reads that release's disks.

use std::sync::Arc;

use poletop_plan::permit::in_batches;
use poletop_schedule::Upload;
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::clock::Mark;
use crate::ledger::Ledger;
use crate::{Change, Keeper, Record, disk};

const FORMAT: u32 = 1;
const COMPRESSION_LEVEL: u8 = 6;
const LARGEST_LEDGER: usize = 1 << 30;

#[derive(Serialize, Deserialize)]
pub struct Backup {
    /// The fingerprint of the cluster's authority.
    pub cluster: String,
    /// It has every change up to this one.
    pub revision: u64,
    /// When it was taken, by the leader's calendar.
    pub unix_s: u64,
    /// The same by the operator's, if the command that wrote it has said.
    #[serde(default)]
    pub operators_unix_s: u64,
    /// The records before this revision are not in the ledger.
    pub archived_before: u64,
    /// Those of them that it has, oldest first.
    pub archive: Vec<Record>,
    #[serde(with = "hex::serde")]
    ledger: Vec<u8>,
}

/// A ledger and the time, yet to be encoded. That is slow, so it is for another thread than the keeper's.
pub struct BackupDraft(pub(crate) Ledger, pub(crate) Mark);

impl Keeper {
    /// Of all that this keeper has applied. After a [`Keeper::read`], that is all that was saved before it.
    pub fn draft_backup(&self) -> Result<BackupDraft, String> {
        let ledger = self.ledger();
        // A backup that is taken each night must not be replaced by one of keepers that have lost everything.
        if let Some(loss) = ledger.loss {
            return Err(loss.to_string());
        }
        if ledger.content.deploys.is_empty() {
            return Err("the keepers have no program yet, so there is nothing to back up".to_owned());
        }
        Ok(BackupDraft(ledger.clone(), Mark { time: self.clock.time, wall: self.clock.wall }))
    }
}

impl BackupDraft {
    pub fn finish(self, cluster: String) -> Backup {
        let BackupDraft(mut ledger, mark) = self;
        ledger.instalments.clear();
        Backup {
            cluster,
            revision: ledger.revision.0,
            unix_s: mark.wall.as_secs(),
            operators_unix_s: 0,
            archived_before: ledger.history_begins().0,
            archive: Vec::new(),
            ledger: miniz_oxide::deflate::compress_to_vec(&disk::record_of(&ledger, 0, Some(mark)), COMPRESSION_LEVEL),
        }
    }
}

impl Backup {
    /// How every backup begins, whatever its format.
    pub const HEADING: &str = "poletop backup ";
    /// What [`Backup::parse`] says of one that no release could read.
    pub const DAMAGED: &str = "is damaged or cut short: its checksum is wrong";

    pub fn to_text(&self) -> String {
        let json = serde_json::to_string(self).expect("a backup always encodes") + "\n";
        format!("{}{FORMAT} {}\n{json}", Backup::HEADING, blake3::hash(json.as_bytes()))
    }

    /// An error says what is wrong with it, in a clause that follows the file's name.
    pub fn parse(text: &str) -> Result<Backup, String> {
        let rest = text.strip_prefix(Backup::HEADING).ok_or("is not a file that `poletop backup` wrote")?;
        let (heading, json) = rest.split_once('\n').unwrap_or((rest, ""));
        let (format, checksum) = heading.split_once(' ').unwrap_or((heading, ""));
        match format.parse::<u32>() {
            Ok(FORMAT) if blake3::hash(json.as_bytes()).to_hex().as_str() == checksum => {
                serde_json::from_str(json).map_err(|error| format!("cannot be read: {error}"))
            }
            Ok(FORMAT) | Err(_) => Err(Backup::DAMAGED.to_owned()),
            Ok(other) => Err(format!("is a backup of format {other}, and this release reads only format {FORMAT}")),
        }
    }

    /// Takes out the oldest records of its archive until the rest take no more than so many bytes.
    pub fn split_off_oldest_records(&mut self, bytes: usize) -> Vec<Record> {
        let size = |record: &Record| serde_json::to_vec(record).expect("a record always encodes").len();
        let totals = self.archive.iter().rev().scan(0, |total, record| {
            *total += size(record);
            Some(*total)
        });
        let dropped = self.archive.len() - totals.take_while(|&total| total <= bytes).count();
        self.archive.drain(..dropped).collect()
    }

    /// Takes out the latest rows of its schedules until the rest have no more than so many bytes. Gives the changes that save
    /// those again, each of about that size at most. `name` is the file's.
    pub fn split_off_schedules(&mut self, bytes: usize, name: &str) -> Result<Vec<Change>, String> {
        let BackupDraft(mut ledger, mark) = self.open()?;
        if ledger.schedules.bytes() <= bytes {
            return Ok(Vec::new());
        }
        let (programs, grid) = ledger.content.open_with_shadow().map_err(|errors| errors.to_string())?;
        let (schedules, mut later) = (Arc::make_mut(&mut ledger.schedules), Vec::new());
        // No save could bring these back, so they go with the restore itself.
        let orphans = schedules.orphans(&programs, &grid);
        let spans = || schedules.all.values().flat_map(|it| it.timetables.values()).map(|it| it.span());
        let (first, mut horizon) =
            (spans().map(|it| it.start).min().unwrap_or(0), spans().map(|it| it.end).max().unwrap_or(0));
        while schedules.bytes() > bytes && horizon > first {
            horizon = first + (horizon - first) * 3 / 4;
            later.extend(schedules.split_off(horizon, &orphans));
        }
        let mut changes = Vec::new();
        for ((relation, _), rows) in later.into_iter().rev() {
            for batch in in_batches(rows, bytes) {
                let (relation, name, text) = (relation.to_string(), name.to_owned(), Upload(batch).pack());
                changes.push(Change::Schedule {
                    relation,
                    name,
                    text,
                    packed: true,
                    beneath: true,
                    unix_s: Some(0),
                    drops_lost: false,
                });
            }
        }
        // Each of those adds one, so the rows have the backup's own number once they are whole.
        schedules.last_save = schedules.last_save.saturating_sub(changes.len() as u64).max(1);
        self.ledger = BackupDraft(ledger, mark).finish(String::new()).ledger;
        Ok(changes)
    }

    /// Its revocations and its slices' seals would mean nothing under another authority.
    pub fn check_cluster(&self, cluster: &str) -> Result<(), String> {
        if self.cluster == cluster {
            Ok(())
        } else {
            Err("is a backup of another cluster, with another authority".into())
        }
    }

    /// The operators' changes that it has and the other lacks, oldest first.
    pub fn changes_missing_from(&self, other: &Backup) -> Result<Vec<Record>, String> {
        let theirs = FxHashSet::from_iter(other.changes()?.map(|record| record.statement));
        Ok(self.changes()?.filter(|record| !theirs.contains(&record.statement)).collect())
    }

    pub(crate) fn changes(&self) -> Result<impl Iterator<Item = Record>, String> {
        let BackupDraft(ledger, _) = self.open()?;
        let records = self.archive.iter().cloned().chain(Vec::from_iter(ledger.records()));
        Ok(records.filter(|record| !record.operator.is_empty()))
    }

    /// The grid model in force, without the facts that operators have put.
    pub fn grid_model(&self) -> Result<poletop_language::Grid, String> {
        let BackupDraft(ledger, _) = self.open()?;
        ledger.content.model().ok_or("has no grid model")?.grid().map_err(|errors| errors.to_string())
    }

    pub(crate) fn open(&self) -> Result<BackupDraft, String> {
        let open = || {
            let record = miniz_oxide::inflate::decompress_to_vec_with_limit(&self.ledger, LARGEST_LEDGER).ok()?;
            let found = disk::load(&[crate::migration::of_a_backup(record)], Vec::new(), poletop_plan::NodeId(0));
            Some(BackupDraft(found.remnant, found.mark?)).filter(|_| found.unreadable == 0)
        };
        let draft = open().ok_or("has a ledger of a later release, which these keepers cannot read")?;
        let timetables = Vec::from_iter(draft.0.schedules.all.values().flat_map(|it| it.timetables.values()));
        match timetables.par_iter().any(|it| it.is_malformed()) {
            true => Err("has malformed rows of a schedule".to_owned()),
            false => Ok(draft),
        }
    }
}
