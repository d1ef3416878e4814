//! A disk has an earlier release's log beside today's. If operators have gone back to that release, it may have grown.

use poletop_plan::{NodeId, Revision};

use crate::Record;
use crate::disk::{Found, load, record_of};

pub struct TwoLogs {
    earlier: Found,
    todays: Found,
}

/// The one record of a disk with no archive, whose log takes the place of the `other` disk's.
pub fn setting_aside(own: &[Vec<u8>], other: &[Vec<u8>], keeper: &str) -> Vec<u8> {
    TwoLogs::read(own, other, keeper).go_on_from_the_earlier(&[])
}

impl TwoLogs {
    /// Both are in today's format.
    pub fn read(earlier: &[Vec<u8>], todays: &[Vec<u8>], keeper: &str) -> TwoLogs {
        let [earlier, todays] = [earlier, todays].map(|records| load(records, Vec::new(), NodeId::of(keeper)));
        TwoLogs { earlier, todays }
    }

    /// Where the earlier log's history begins, and where today's does.
    pub fn histories_begin(&self) -> [Revision; 2] {
        [&self.earlier, &self.todays].map(|found| found.remnant.history_begins())
    }

    /// The disk's one record. `archived` goes back to where the first of the histories begins, and is oldest first.
    pub fn go_on_from_the_earlier(self, archived: &[Record]) -> Vec<u8> {
        let TwoLogs { earlier: Found { mut remnant, promised, mark, .. }, todays } = self;
        remnant.set_aside(&todays.remnant, archived);
        record_of(&remnant, promised.max(todays.promised).max(remnant.tip.era), mark)
    }

    /// The earlier log's last record, if the keepers made that by themselves, as when a timed row ends, and today's log could use
    /// its revision again. It may only have been archived.
    pub fn unshared_record(&self) -> Option<&Record> {
        let (last, todays) = (self.earlier.remnant.lines().next_back()?, &self.todays.remnant);
        let has_leapt = todays.revision > Revision(last.revision).last_before_a_leap();
        (last.operator.is_empty() && !has_leapt && todays.lines().all(|line| line != last)).then_some(last)
    }

    /// The disk's one record.
    pub fn go_on_from_todays(self) -> Vec<u8> {
        let Found { mut remnant, promised, mark, .. } = self.todays;
        let line = "going on above the revisions that an earlier release has used".to_owned();
        remnant.go_on_above(&self.earlier.remnant, vec![line]);
        record_of(&remnant, promised, mark)
    }
}
