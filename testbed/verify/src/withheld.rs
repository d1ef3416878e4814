//! The `hold` commands that a gateway had cause to withhold. An alarm alone proves none.

use poletop_language::Gateways;
use poletop_record::{CommandSpell, FaultKind, Record, Time};

use crate::history::History;

/// Those whose alarm was raised when the gateway could not know what the device had last been sent: it had restarted since
/// then, or the device had changed gateway.
pub fn with_cause<'a>(record: &'a Record, history: History<'a>) -> impl Iterator<Item = &'a CommandSpell> {
    let alarms = record.plant.commands_in_doubt.iter();
    alarms.filter(move |it| it.line.0 == history.output && it.line.1 == history.device).filter(move |alarm| {
        let last = history.until(alarm.from).last();
        let since = record.revisions.range(last.map(|it| it.revision).unwrap_or_default()..);
        let mut gateways = Vec::from_iter(since.map(|(_, saved)| {
            let tables = saved.grid.sheets.keys().filter(|it| saved.grid.find(it, "id", history.device).is_some());
            Vec::from_iter(tables.map(|table| Gateways::of_device(&saved.grid, table, history.device)))
        }));
        gateways.dedup();
        let meanwhile = last.map_or(Time(0), |it| it.at)..=alarm.from;
        let mut restarts = record.all_faults().into_iter().filter(|it| it.kind == FaultKind::Restart);
        match &gateways[..] {
            [only] => restarts.any(|it| only.contains(&it.controller) && meanwhile.contains(&it.at)),
            _ => true,
        }
    })
}
