//! Releases of format 4 left the log that they had migrated beside their own, so that operators could go back. If they did, and
//! have not run format 4 since, the two logs have parted. They are joined once, as 1dd232bf would have joined them.

use std::collections::BTreeSet;
use std::ops::Range;

use super::Log;
use super::format4::{Ledger, Record, last_before_a_leap};

const HEADING: &str = "going on from what an earlier release has saved, with the revocations of both";
/// Each keeper joins its own two logs. Adding the same to all their eras keeps them in order, and puts them ahead of a keeper
/// that missed what the earlier release saved.
const ERAS_AHEAD: u64 = 1 << 20;

pub struct Joined {
    pub log: Log,
    /// If the later release's log has been set aside: the revision from which the archive has only records of that log.
    pub set_aside_from: Option<u64>,
}

/// The log that an operator last saved a change to goes on. `last_seen` is the id of the last change that the `earlier` had when
/// the later release last looked at it. `archive` gives the archived records with some revisions, oldest first.
pub fn join<Error>(
    mut earlier: Log,
    mut later: Log,
    last_seen: Option<&str>,
    archive: impl FnOnce(Range<u64>) -> Result<Vec<Record>, Error>,
) -> Result<Joined, Error> {
    let last = earlier.ledger.saved.iter().max_by_key(|(_, line)| **line).map(|(id, _)| id.as_str());
    // Under the earlier release this keeper may only have caught up with changes that it has in both formats.
    if last.is_some_and(|id| Some(id) != last_seen && !later.ledger.has_request(id)) {
        let begins = earlier.ledger.history_begins();
        let archived = archive(begins.min(later.ledger.history_begins())..u64::MAX)?;
        earlier.ledger.set_aside(&later.ledger, &archived);
        earlier.promised = earlier.promised.max(later.promised).max(earlier.ledger.era);
        return Ok(Joined { log: earlier, set_aside_from: Some(begins) });
    }
    if let Some(last) = earlier.ledger.history.last().filter(|last| later.ledger.could_reuse(last))
        && !archive(last.revision..last.revision + 1)?.contains(last)
    {
        let line = "going on above the revisions that an earlier release has used".to_owned();
        later.ledger.go_on_above(&earlier.ledger, vec![line]);
    }
    Ok(Joined { log: later, set_aside_from: None })
}

impl Ledger {
    fn has_request(&self, id: &str) -> bool {
        self.saved.contains_key(id) || self.overrides.unnumbered.iter().any(|it| it.request_id().as_deref() == Some(id))
    }

    fn history_begins(&self) -> u64 {
        self.history.first().map_or(0, |first| first.previous + 1)
    }

    /// Whether the keepers made that record by themselves, as when a timed row ends, and this log could use its revision again.
    fn could_reuse(&self, record: &Record) -> bool {
        let has_leapt = self.revision > last_before_a_leap(record.revision);
        record.operator.is_empty() && !has_leapt && !self.history.contains(record)
    }

    /// This one stays in force. It takes the other's revocations, goes on above its revisions and permits, and has a
    /// record for each change that only the other has, so that operators can save it again.
    fn set_aside(&mut self, other: &Ledger, archived: &[Record]) {
        let (older, theirs) = archived.split_at(archived.partition_point(|it| it.revision < self.history_begins()));
        let mut known = BTreeSet::from_iter(older.iter().chain(&self.history).map(|it| &it.statement));
        let lacked =
            theirs.iter().chain(&other.history).filter(|it| !it.operator.is_empty() && known.insert(&it.statement));
        let told = lacked.map(|Record { revision, operator, what, .. }| {
            format!("SET ASIDE, by going back a release: revision {revision}, by {operator}: {what}")
        });
        let lines = [HEADING.to_owned()].into_iter().chain(told).collect();
        self.go_on_above(other, lines);
        self.era = self.era.saturating_add(ERAS_AHEAD);
        self.content.add_what_lasts_of(&other.content);
        self.add_operator_revocations(&other.operator_revocations);
        self.custody.roll_call.begin(self.era, 0);
    }

    /// Records these lines above the revisions of both, so that its next plan and permits replace any of the other's.
    fn go_on_above(&mut self, other: &Ledger, lines: Vec<String>) {
        let unix_s = self.history.last().map_or(0, |last| last.unix_s);
        let first = last_before_a_leap(self.revision.max(other.revision)) + 1;
        for (what, revision) in lines.into_iter().zip(first..) {
            self.record_own(revision, unix_s, what);
        }
        self.content.planned = self.revision;
        self.content.lineage.clear();
        self.raise_permits_to(other.permit_number());
    }
}
