//! Answers a question about the history from the keeper's newest records and, before those, from its archive.

use poletop_keeper::Snapshot;

use super::archive::Archive;
use crate::api::{History, HistoryQuery};

/// About as much of the archive as one answer holds, so that the keeper's thread is not kept long.
const PAGE_BYTES: usize = 1 << 20;

/// An error is a reason to ask again later. `is_copying` says that the archive has gaps that may yet be filled.
pub fn page(now: &Snapshot, query: HistoryQuery, archive: &mut Archive, is_copying: bool) -> Result<History, String> {
    let (last, before) = (query.last.unwrap_or(usize::MAX), query.before.unwrap_or(u64::MAX));
    let mut records: Vec<_> = now.history().rev().filter(|record| record.revision < before).take(last).collect();
    let archived = 1..now.history().next().map_or(0, |first| first.previous + 1).min(before);
    let mut more_before = None;
    if records.len() < last && !archived.is_empty() {
        if is_copying {
            return Err("the leader is still copying the older history from the other keepers".to_owned());
        }
        let older = archive.newest(archived, last - records.len(), PAGE_BYTES);
        let older = older.map_err(|error| format!("the leader cannot read its archive: {error}"))?;
        let is_cut_short = records.len() + older.len() < last;
        more_before = older.last().filter(|oldest| is_cut_short && oldest.previous > 0).map(|oldest| oldest.revision);
        records.extend(older);
    }
    records.reverse();
    let is_the_newest_page = before > now.revision.0;
    let skipped = now.unnumbered.len().saturating_sub(if is_the_newest_page { last } else { 0 });
    let unnumbered = now.unnumbered[skipped..].to_vec();
    Ok(History {
        revision: now.revision.0,
        records,
        unnumbered,
        more_before,
        lost_up_to: now.lost_up_to.map(|it| it.0),
    })
}
