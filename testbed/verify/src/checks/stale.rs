//! No computed setpoint lands, or is allowed to stay in force, once a reading behind it is older than its input's `fresh`,
//! nor for longer than its program's lease. Both are 2 s unless the program of its revision declares others.
//!
//! A case is a computed setpoint that took effect, with all its renewals. It is unchecked if its cuts are not known.
//! `failsafe` and `probe` add cases of their own.

use poletop_record::Time;

use crate::grants::{Computed, Grant};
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
    let on_old_readings = computed.origins().find_map(|(Grant { expires, .. }, origin)| {
        let ((oldest, _), good_until) = (origin.summary.taken?, origin.summary.good_until);
        let age = *expires - oldest;
        (*expires > good_until).then(|| {
            format!("was leased until {expires}, {age:.3?} after its oldest reading at {oldest}; one was too old from {good_until}")
        })
    });
    let too_long = computed.grants.iter().find(|grant| grant.outlasts_the_lease);
    on_old_readings
        .or(too_long.map(|it| format!("was leased until {}, for longer than its program's lease", it.expires)))
}

/// Which of its writer's grants was the write itself is not traced, so one that fits is enough.
fn landed_out_of_time(computed: &Computed) -> Option<String> {
    let at = computed.write.at;
    let times =
        |grant: &Grant| grant.origin.as_ref().ok().and_then(|it| Some((it.summary.taken?, it.summary.good_until)));
    let cuts: Option<Vec<_>> = computed.by_writer().map(times).collect();
    let cuts = cuts.filter(|cuts| !cuts.iter().any(|&((_, newest), good_until)| newest <= at && at <= good_until))?;
    cuts.first().map(|((oldest, newest), _)| format!("landed with readings that were taken from {oldest} to {newest}"))
}
