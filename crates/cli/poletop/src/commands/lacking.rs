//! For `status`: the devices that lack a saved schedule or override. Neither is in a slice, so the sites' revisions do not show that.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_language::counted;
use poletop_operator::Client;
use poletop_operator::api::{OverrideInForce, ScheduleInForce, Status};

use crate::columns::some_of;

const MOST_NAMED: usize = 3;
/// About as long as the sites wait for a silent gateway.
const CONFIRMING: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(10);

/// A sentence for each schedule, and each override that the status lists, that is not known to be in force everywhere.
pub fn lacking(client: &Client, status: &Status) -> Vec<String> {
    let another = || client.another().with_patience(PATIENCE);
    std::thread::scope(|scope| {
        let ask = |it| {
            let client = another();
            scope.spawn(move || of_an_override(&client, it))
        };
        let asked = Vec::from_iter(status.overrides.iter().map(ask));
        let of_schedules = match another().schedules(MOST_NAMED) {
            Ok(all) => all.schedules.iter().flat_map(of_a_schedule).collect(),
            Err(error) => vec![format!("which gateways have their schedules is not known: {error}")],
        };
        asked.into_iter().filter_map(|it| it.join().expect("it does not panic")).chain(of_schedules).collect()
    })
}

fn of_a_schedule(it @ ScheduleInForce { name, table, .. }: &ScheduleInForce) -> Vec<String> {
    let troubles = ["have not taken its last rows", "are silent, and may follow any rows that were withdrawn"];
    let sentence = |((awaited, ids), trouble): ((usize, &[String]), _)| {
        let example = ids.first().map(|id| format!(", such as {table}/{id},")).unwrap_or_default();
        (awaited > 0)
            .then(|| format!("schedule {name}: the gateways of {}{example} {trouble}", counted(awaited, "device")))
    };
    it.awaited_apart().into_iter().zip(troubles).filter_map(sentence).collect()
}

fn of_an_override(client: &Client, OverrideInForce { id, name, .. }: &OverrideInForce) -> Option<String> {
    let found = match client.confirmations_within(id, CONFIRMING, MOST_NAMED) {
        Ok(found) => found,
        Err(error) => return Some(format!("override {name}: which devices have it is not known: {error}")),
    };
    let mut by_cause = BTreeMap::<_, Vec<_>>::new();
    for (device, standing) in found.standings {
        by_cause.entry(standing.meaning()).or_default().push(device);
    }
    let causes = String::from_iter(by_cause.iter().map(|(cause, devices)| format!("; {}: {cause}", some_of(devices))));
    let devices = counted(found.devices - found.confirmed, "device");
    let unknown = found.not_current.map(|why| format!("override {name}: which devices it covers is not known: {why}"));
    (found.confirmed < found.devices)
        .then(|| format!("override {name}: not confirmed by {devices}{causes}"))
        .or(unknown)
}
