//! Joins two logs that parted when operators went back to an earlier release, and saved changes there too.

use std::sync::Arc;

use poletop_plan::Revision;

use super::{Ledger, Record};

impl Ledger {
    /// This one stays in force. It takes the other's revocations, goes on above its revisions and permits, and has a
    /// record for each change that only the other has, so that operators can save it again.
    pub fn set_aside(&mut self, other: &Ledger) {
        let own = Vec::from_iter(self.records());
        let is_lacked = |record: &Record| Revision(record.revision) >= self.history_begins() && !own.contains(record);
        let lacked = Vec::from_iter(other.records().filter(|record| !record.operator.is_empty() && is_lacked(record)));
        let unix_s = own.last().map_or(0, |last| last.unix_s);
        let told = lacked.iter().map(|Record { revision, operator, what, .. }| {
            format!("SET ASIDE, by going back a release: revision {revision}, by {operator}: {what}")
        });
        let first = self.revision.max(other.revision).last_before_a_leap().0 + 1;
        let heading = "going on from what an earlier release has saved, with the revocations of both".to_owned();
        for (what, revision) in [heading].into_iter().chain(told).zip(first..) {
            let previous = std::mem::replace(&mut self.revision, Revision(revision)).0;
            self.record(Record { previous, ..Record::by_keepers(self.revision, unix_s, what) });
        }
        let content = Arc::make_mut(&mut self.content);
        content.add_what_lasts_of(&other.content);
        (content.planned, content.lineage) = (self.revision, Arc::default());
        super::recovery::add_operator_revocations(&mut self.operator_revocations, &other.operator_revocations);
        self.call_the_roll_afresh(0);
        self.raise_permits_to(other.permit_number(other.tip.index));
    }
}
