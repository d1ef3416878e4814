//! The `hold` commands that a gateway had cause to withhold. An alarm alone proves none.

use itertools::Itertools;
use poletop_language::Gateways;
use poletop_record::{CommandSpell, FaultKind, Record, Saved, Time};

use crate::checks::convergence::saved_as;
use crate::history::History;

/// Those whose alarm was raised when the gateway could not know what the device had last been sent: the device cannot be read,
/// and between that write and the alarm the gateway had restarted, or the device had left a gateway.
pub fn with_cause<'a>(record: &'a Record, history: History<'a>) -> impl Iterator<Item = &'a CommandSpell> {
    let alarms = record.plant.commands_in_doubt.iter().filter(|_| record.plant.field.is_write_only);
    alarms.filter(move |it| it.line.0 == history.output && it.line.1 == history.device).filter(move |alarm| {
        let last = history.until(alarm.from).last();
        let later =
            record.operator.iter().filter(|it| alarm.from < it.sent).filter_map(|it| saved_as(record, it)).min();
        let since = record.revisions.range(last.map(|it| it.revision).unwrap_or_default()..);
        let meanwhile = since.take_while(|&(&revision, _)| later.is_none_or(|later| revision < later));
        let gateways = meanwhile.map(|(_, saved)| gateways_of(saved, history.device)).skip_while(Vec::is_empty);
        let meanwhile = last.map_or(Time(0), |it| it.at)..=alarm.from;
        let mut restarts = record.all_faults().into_iter().filter(|it| it.kind == FaultKind::Restart);
        match &gateways.dedup().collect_vec()[..] {
            [] => false,
            [only] => restarts.any(|it| only.contains(&it.controller) && meanwhile.contains(&it.at)),
            _ => true,
        }
    })
}

/// One for each table that has a device with this id.
pub fn gateways_of(Saved { grid, .. }: &Saved, device: &str) -> Vec<String> {
    let tables = grid.sheets.keys().filter(|table| grid.find(table, "id", device).is_some());
    tables.map(|table| Gateways::of_device(grid, table, device)).collect()
}
