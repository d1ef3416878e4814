//! Every node behind a computed setpoint ran one plan, of the revision that the write carries, and that was saved.
//!
//! A case is a computed setpoint that took effect, with all its renewals. It is unchecked if its cuts are not known.
//! `probe` adds cases of its own.

use poletop_record::Record;

use crate::grants::Computed;
use crate::history::History;
use crate::tally::Tally;

pub fn check(record: &Record, history: &History, computed: &Computed, tally: &mut Tally) {
    let revision = computed.write.revision;
    let summaries = || computed.origins().map(|(_, origin)| origin.summary);
    // Without the keepers' history, a request that was never answered may have been saved.
    let unsaved = record.run.history.is_some() && !record.revisions.contains_key(&revision);
    let wrong = if unsaved {
        Some(format!("got revision {revision}, which was never saved"))
    } else if let Some([first, second]) = summaries().find(|summary| summary.is_mixed()).map(|summary| summary.plans) {
        Some(format!("was computed by two plans, of revisions {} and {}", first.0, second.0))
    } else if summaries().next().is_some() && summaries().all(|summary| summary.plans[0].0 != revision) {
        Some(format!("got revision {revision}, but was computed under another"))
    } else {
        None
    };
    if wrong.is_none() && !computed.is_known() {
        tally.unchecked += 1;
    } else {
        tally.case(history, computed.write.at, wrong);
    }
}
