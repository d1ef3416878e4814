//! Joins a backup's history to the keepers' own: first what both have, then the rest of the backup's, then the rest of theirs.

use std::collections::{BTreeMap, BTreeSet};

use poletop_plan::Revision;

use super::{Ledger, Record};

/// What follows the file's name in the record of a restore, and comes before a revision.
pub(super) const A_BACKUP_OF: &str = ", a backup of revision ";

impl Record {
    /// If it is the record of a restore, the last revision of that backup.
    pub fn restored_revision(&self) -> Option<u64> {
        self.what.strip_prefix("restore ")?.rsplit_once(A_BACKUP_OF)?.1.parse().ok()
    }

    /// It stays the same if the record gets a new revision.
    pub(super) fn identity(&self) -> (u64, &str, &str) {
        (self.unix_s, &self.what, &self.statement)
    }
}

/// The joined history from where the two part. `None` if the keepers have all of the backup's.
pub fn joined(mut theirs: Vec<Record>, own: &[Record]) -> Option<Vec<Record>> {
    let known = BTreeSet::from_iter(own.iter().map(|it| (it.revision, it.identity())));
    // An earlier restore may have put records into the midst of the backup's history, so one that both have vouches for none before it.
    let (had, begins) = (BTreeSet::from_iter(own.iter().map(Record::identity)), own.first().map(|it| it.revision));
    let whole = theirs.iter().take_while(|it| Some(it.revision) < begins || had.contains(&it.identity())).count();
    let shared = theirs[..whole].iter().rposition(|it| known.contains(&(it.revision, it.identity())));
    theirs.drain(..shared.map_or(0, |last| last + 1));
    let first = theirs.first()?;
    // If they share none, that may be because the oldest of the backup's were not sent.
    let is_older = |it: &Record| it.revision <= first.previous && (shared.is_some() || it.unix_s <= first.unix_s);
    let later = following(&theirs, own.iter().filter(|it| !is_older(it)).cloned());
    theirs.extend(later);
    Some(theirs)
}

/// From the old revision of each of the keepers' `own` records to its new one, if [`joined`] has moved it.
pub fn renumbering(own: &[Record], joined: &[Record]) -> BTreeMap<Revision, Revision> {
    let new = BTreeMap::from_iter(joined.iter().map(|it| (it.identity(), Revision(it.revision))));
    own.iter().filter_map(|it| Some((Revision(it.revision), *new.get(&it.identity())?))).collect()
}

/// Those of `later` that `earlier` lacks, with new revisions where they had used its own. A gap among them stays one.
fn following(earlier: &[Record], later: impl Iterator<Item = Record>) -> Vec<Record> {
    let known = BTreeSet::from_iter(earlier.iter().map(Record::identity));
    let mut end = earlier.last().map_or(0, |last| last.revision);
    // One that is left out leaves no gap.
    let (mut accounted_to, mut has_a_gap, mut records) = (end, false, Vec::new());
    for record in later {
        has_a_gap |= record.previous > accounted_to;
        accounted_to = accounted_to.max(record.revision);
        if !known.contains(&record.identity()) {
            let previous = if std::mem::take(&mut has_a_gap) { record.previous.max(end) } else { end };
            end = record.revision.max(end + 1);
            records.push(Record { revision: end, previous, ..record });
        }
    }
    records
}

impl Ledger {
    /// Takes what [`joined`] gave. Any records that have been saved since follow it.
    pub(super) fn take_history(&mut self, joined: &[Record], before: Revision) {
        let parted_at = joined.first().map_or(0, |first| first.previous);
        let (mut older, own): (Vec<_>, Vec<_>) = self.records().partition(|it| it.revision <= parted_at);
        let moved = BTreeSet::from_iter(joined.iter().map(Record::identity));
        older.retain(|it| !moved.contains(&it.identity()));
        // An earlier build may have left no room for them.
        let later = following(joined, own.into_iter()).into_iter().filter(|it| it.revision < before.0);
        (self.history, self.certificates, self.saved) = Default::default();
        for record in older.into_iter().chain(joined.iter().cloned()).chain(later) {
            self.saved.extend(record.request_id().map(|id| (id, self.history.len())));
            self.revision = self.revision.max(Revision(record.revision));
            self.record(record);
        }
    }
}
