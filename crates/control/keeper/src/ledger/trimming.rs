//! Keeps the history in the ledger short. Older records go to the driver, which archives them.

use std::sync::Arc;

use poletop_plan::Revision;

use super::{Ledger, Line, Record};

/// When the history has more records than this, or more bytes, it is trimmed to half of each.
pub const HISTORY_RECORDS: usize = 1_000;
const HISTORY_BYTES: usize = 1 << 20;

impl Ledger {
    /// Takes out the oldest records if the history is too long. Call it only on a ledger that is committed.
    ///
    /// A record stays until it is confirmed, since copies of its request may be waiting to be answered from it.
    pub fn trim_history(&mut self) -> Vec<Record> {
        let size = |line: &Line| line.record.what.len() + line.record.statement.len();
        let mut bytes: usize = self.history.iter().map(|line| size(line)).sum();
        // A restore may have brought records from before a gap, and only the archive can have gaps.
        let gap = self.history.windows(2).rposition(|pair| pair[1].record.previous > pair[0].record.revision);
        let is_too_long = self.history.len() > HISTORY_RECORDS || bytes > HISTORY_BYTES;
        let mut count = 0;
        for line in self.history.iter().take_while(|line| Revision(line.record.revision) < self.confirmed) {
            let is_halved = self.history.len() - count <= HISTORY_RECORDS / 2 && bytes <= HISTORY_BYTES / 2;
            if (is_halved || !is_too_long) && gap < Some(count) {
                break;
            }
            (count, bytes) = (count + 1, bytes - size(line));
        }
        if count == 0 {
            return Vec::new();
        }
        // Recording the rest afresh drops the certificates that only the trimmed records had.
        let (lines, certificates) = (std::mem::take(&mut self.history), std::mem::take(&mut self.certificates));
        let mut records: Vec<_> = lines.iter().map(|line| line.whole(&certificates)).collect();
        records.split_off(count).into_iter().for_each(|record| self.record(record));
        self.saved.retain(|_, place| *place >= count);
        self.saved.values_mut().for_each(|place| *place -= count);
        records
    }

    /// Any record before this revision has been trimmed.
    pub fn history_begins(&self) -> Revision {
        Revision(self.history.first().map_or(0, |line| line.record.previous + 1))
    }
}

impl Line {
    /// The record with its certificate back in place.
    pub(super) fn whole(&self, certificates: &[Arc<[u8]>]) -> Record {
        let mut record = self.record.clone();
        record.signature.extend(certificates.get(self.certificate).into_iter().flat_map(|bytes| bytes.iter()));
        record
    }
}
