//! Refuses a program that a device which polls by IEEE 2030.5 could not follow.

use std::time::Duration;

use poletop_language::{Diagnostic, Grid, Role, Sep2Row, length_of_time};
use rustc_hash::FxHashSet;

use crate::skeleton::{Failsafes, Skeleton};

/// Such a device learns of a renewal only when it next asks, so under a short lease it would keep falling to its default control.
pub fn check(skeleton: &Skeleton, failsafes: &Failsafes, grid: &Grid) -> Result<(), Diagnostic> {
    let program = skeleton.program;
    for (output, relation) in program.relations.iter().enumerate().filter(|(_, it)| it.has_setpoints()) {
        let sheet = program.table_of(relation).and_then(|table| grid.sheets.get(table));
        let Some(sheet) = sheet.filter(|sheet| Sep2Row::may_be_in(sheet)) else { continue };
        let is_claimed = |place| failsafes[output].get(place).is_none_or(Option::is_some);
        let devices = skeleton.tables[output].rows().enumerate().filter(|&(place, _)| is_claimed(place));
        let claimed = FxHashSet::from_iter(devices.map(|(_, device)| &**skeleton.texts.text(device[0])));
        for (device, _, polled) in Sep2Row::each_in(sheet)?.into_iter().filter(|(id, ..)| claimed.contains(id)) {
            let (lease, least_s) = (program.timing.promised_age(), polled.least_lease_s());
            let refusal = |title| Diagnostic::error(title).at(&program.source, relation.span, "");
            if relation.role == Role::Hold {
                let title = format!("`{device}` is reached by IEEE 2030.5, which has no command that holds");
                return Err(refusal(title).help("give the output a fail-safe, which becomes the default control"));
            }
            if lease < Duration::from_secs(least_s.into()) {
                let (lease, poll_s) = (length_of_time(lease), polled.poll_s);
                let title = format!("a lease of {lease} is too short for `{device}`, which polls every {poll_s} s");
                return Err(refusal(title).help(format!(
                    "two polls and the margin for clocks take `lease {least_s} s.` Declare that, or lower its `poll_s`"
                )));
            }
        }
    }
    Ok(())
}
