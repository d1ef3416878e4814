//! Which gateways have lost devices lately. A gateway is believed only about its own devices, but the minutes from before
//! a device was moved or removed may be fetched long after, and by a historian that has restarted since.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::collect::LONGEST_DELAY;
use crate::store::{Store, Time};

const FILE: &str = "devices.json";

/// A gateway, and the table and id of a device.
type Tie = (String, String, String);

#[derive(Default)]
pub struct Moves {
    /// The ties that have ended, each with a time by which it had.
    ended: BTreeMap<Tie, Time>,
    missed_a_deploy: Option<Time>,
    former: Former,
}

/// The gateways that have lost all their work lately, each with its site and a time by which it had.
type Former = BTreeMap<String, (String, Time)>;

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Saved {
    present: BTreeSet<Tie>,
    ended: Vec<(Tie, Time)>,
    /// The revision of the deploy that has the present ties.
    deploy: u64,
    /// When the historian last found that a deploy had come and gone unseen.
    missed_a_deploy: Option<Time>,
    /// By gateway that has work, its site.
    #[serde(default)]
    sites: BTreeMap<String, String>,
    #[serde(default)]
    former: Former,
}

impl Moves {
    /// Compares the ties of a new revision with those that the store remembers. `deploys` are the revisions of the deploys up to it.
    pub fn note<'a>(
        store: &Store,
        ties: impl Iterator<Item = (&'a str, &'a str, &'a str)>,
        sites: &BTreeMap<String, String>,
        deploys: &[u64],
        now: Time,
    ) -> Moves {
        let before: Saved = store.recall(FILE);
        let mut ties = Vec::from_iter(ties);
        ties.par_sort_unstable();
        let present: BTreeSet<Tie> =
            ties.into_iter().map(|(gateway, table, id)| (gateway.into(), table.into(), id.into())).collect();
        let still_matter = before.ended.iter().filter(|(_, time)| is_recent(*time, now));
        let newly_ended = before.present.difference(&present).map(|tie| (tie.clone(), now));
        let ended = still_matter.cloned().chain(newly_ended).collect();
        let unseen = deploys.iter().filter(|&&deploy| deploy > before.deploy).count();
        let missed_a_deploy = if unseen > 1 { Some(now) } else { before.missed_a_deploy };
        let mut former = before.former.clone();
        former.extend(before.sites.iter().map(|(gateway, site)| (gateway.clone(), (site.clone(), now))));
        former.retain(|gateway, (_, time)| !sites.contains_key(gateway) && is_recent(*time, now));
        let deploy = deploys.last().copied().unwrap_or_default();
        let after = Saved { present, ended, deploy, missed_a_deploy, sites: sites.clone(), former };
        // A full disk must not stop the alarms, which need the new revision too.
        if after != before
            && let Err(error) = store.remember(FILE, &after)
        {
            tracing::warn!("cannot note where the devices are: {error:#}");
        }
        Moves { ended: after.ended.into_iter().collect(), missed_a_deploy, former: after.former }
    }

    /// Those that have no work now, and may still have minutes from when they had. Each comes with its site.
    pub fn former_gateways(&self, now: Time) -> BTreeMap<String, String> {
        let recent = self.former.iter().filter(|(_, (_, time))| is_recent(*time, now));
        recent.map(|(gateway, (site, _))| (gateway.clone(), site.clone())).collect()
    }

    /// Whether a grid model that the historian never saw may have been in force at that time.
    pub fn are_unknown_at(&self, time: Time) -> bool {
        self.missed_a_deploy.is_some_and(|found| (0..LONGEST_DELAY.as_millis() as i64).contains(&(found.0 - time.0)))
    }

    /// Whether the gateway may still have had the device at that time.
    pub fn had(&self, gateway: &str, table: &str, id: &str, time: Time) -> bool {
        self.ended.get(&(gateway.into(), table.into(), id.into())).is_some_and(|&ended| time <= ended)
    }
}

fn is_recent(time: Time, now: Time) -> bool {
    now.0 - time.0 < LONGEST_DELAY.as_millis() as i64
}
