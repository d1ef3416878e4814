//! Whether the controllers that a plan chose to compute a feeder had failed during an episode.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::reaction::{Outages, was_out};
use crate::{Episode, Time};

/// A failure that began earlier than this before an episode may have been mended already, and does not test failover.
const JUST_BEFORE: Duration = Duration::from_millis(500);

/// By feeder: for each part that computes it, the names of that part's hosts, best first.
pub type FeederHosts = BTreeMap<String, BTreeSet<Vec<String>>>;

/// Those of each deploy, with when it was saved, in order. Only a compiler can know them.
#[derive(Default)]
pub struct Hosts(pub Vec<(Time, FeederHosts)>);

#[derive(Default)]
pub(super) struct Hit {
    /// One of the first two hosts of some part was out.
    pub any: bool,
    /// A first host had only just failed, and no part had lost both.
    pub first_alone: bool,
}

impl Hosts {
    pub(super) fn hit(&self, episode: &Episode, until: Time, outages: &Outages) -> Hit {
        let in_force = self.0.iter().rfind(|(saved, _)| *saved <= episode.start);
        let Some(parts) = in_force.and_then(|(_, feeders)| feeders.get(&episode.feeder)) else { return Hit::default() };
        let is_out = |host: &String| was_out(outages, host, episode.start, until);
        let has_just_failed = |host: &String| {
            let mut outages = outages.get(host.as_str()).into_iter().flatten();
            outages.any(|(from, _)| (episode.start - JUST_BEFORE..=until).contains(from))
        };
        let has_lost_both = |hosts: &Vec<String>| hosts.iter().take(2).all(is_out);
        Hit {
            any: parts.iter().flat_map(|hosts| hosts.iter().take(2)).any(is_out),
            first_alone: parts.iter().filter_map(|it| it.first()).any(has_just_failed)
                && !parts.iter().any(has_lost_both),
        }
    }
}
