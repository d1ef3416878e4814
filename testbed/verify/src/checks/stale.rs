//! No computed setpoint lands, or is allowed to stay in force, more than 2 s after the oldest reading behind it.
//!
//! A case is a computed setpoint that took effect, with all its renewals. It is unchecked if its cuts are not known.
//! `failsafe` and `probe` add cases of their own.

use poletop_record::Time;

use super::MAX_AGE;
use crate::grants::Computed;
use crate::history::History;
use crate::tally::Tally;

pub fn check(history: &History, computed: &Computed, tally: &mut Tally) {
    let write = computed.write;
    let granted = computed.grants.iter().map(|grant| grant.expires).max().unwrap_or_default();
    let unexplained = write.expires > granted && write.expires != Time::NEVER;
    if let Some(wrong) = lease_too_long(computed) {
        tally.case(history, write.at, Some(wrong));
    } else if !computed.is_known() {
        tally.unchecked += 1;
    } else if unexplained {
        let wrong = format!("was leased until {}, but its traces account only for {granted}", write.expires);
        tally.case(history, write.at, Some(wrong));
    } else {
        tally.case(history, write.at, landed_out_of_time(computed));
    }
}

fn lease_too_long(computed: &Computed) -> Option<String> {
    computed.origins().find_map(|(grant, origin)| {
        let (oldest, _) = origin.summary.taken?;
        let age = grant.expires - oldest;
        (age > MAX_AGE)
            .then(|| format!("was leased until {}, {age:.3?} after its oldest reading at {oldest}", grant.expires))
    })
}

/// Which of its writer's grants was the write itself is not traced, so one that fits is enough.
fn landed_out_of_time(computed: &Computed) -> Option<String> {
    let at = computed.write.at;
    let cuts: Option<Vec<_>> = computed.by_writer().map(|grant| grant.origin.as_ref().ok()?.summary.taken).collect();
    let cuts = cuts.filter(|cuts| !cuts.iter().any(|&(oldest, newest)| newest <= at && at <= oldest + MAX_AGE))?;
    cuts.first().map(|(oldest, newest)| format!("landed with readings that were taken from {oldest} to {newest}"))
}
