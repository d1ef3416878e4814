//! Which gateways have lost devices lately. A gateway is believed only about its own devices, but the minutes from before
//! a device was moved or removed may be fetched long after, and by a historian that has restarted since.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::collect::LONGEST_DELAY;
use crate::store::{Store, Time};

const FILE: &str = "devices.json";

/// A gateway, and the table and id of a device.
type Tie = (String, String, String);

/// The ties that have ended, each with a time by which it had.
#[derive(Default)]
pub struct Moves(BTreeMap<Tie, Time>);

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Saved {
    present: BTreeSet<Tie>,
    ended: Vec<(Tie, Time)>,
}

impl Moves {
    /// Compares the ties of a new revision with those that the store remembers.
    pub fn note<'a>(store: &Store, ties: impl Iterator<Item = (&'a str, &'a str, &'a str)>, now: Time) -> Moves {
        let before: Saved = store.recall(FILE);
        let present: BTreeSet<Tie> =
            ties.map(|(gateway, table, id)| (gateway.into(), table.into(), id.into())).collect();
        let still_matter = before.ended.iter().filter(|(_, time)| now.0 - time.0 < LONGEST_DELAY.as_millis() as i64);
        let newly_ended = before.present.difference(&present).map(|tie| (tie.clone(), now));
        let ended = still_matter.cloned().chain(newly_ended).collect();
        let after = Saved { present, ended };
        // A full disk must not stop the alarms, which need the new revision too.
        if after != before
            && let Err(error) = store.remember(FILE, &after)
        {
            tracing::warn!("cannot note where the devices are: {error:#}");
        }
        Moves(after.ended.into_iter().collect())
    }

    /// Whether the gateway may still have had the device at that time.
    pub fn had(&self, gateway: &str, table: &str, id: &str, time: Time) -> bool {
        self.0.get(&(gateway.into(), table.into(), id.into())).is_some_and(|&ended| time <= ended)
    }
}
