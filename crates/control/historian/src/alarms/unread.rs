//! The readings that cannot be had, and since when. An alarm is not cleared while one that was lost after it was raised
//! could still be its cause. That holds for an `optional` input too, and through a restart.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use poletop_inspect::Prepared;
use poletop_language::RelationId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::deployed::Deployed;
use crate::feeders::Figures;

/// By input and then device, every reading that has ever been had. One that is lost has the time of the first look that
/// lacked it. So a bus that has never had a meter is not here, and holds up no alarm.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Unread(BTreeMap<String, FxHashMap<String, Option<i64>>>);

impl Unread {
    pub const FILE: &str = "readings.json";

    /// After a look at these readings: by input and device, whether it had each.
    pub fn then<'a>(&self, now_ms: i64, readings: impl IntoIterator<Item = (&'a str, &'a str, bool)>) -> Unread {
        let mut next = Unread::default();
        for (input, device, is_read) in readings {
            let since_ms = match self.0.get(input).and_then(|devices| devices.get(device)) {
                _ if is_read => None,
                Some(since_ms) => since_ms.or(Some(now_ms)),
                None => continue,
            };
            next.0.entry(input.to_owned()).or_default().insert(device.to_owned(), since_ms);
        }
        next
    }

    /// The devices of one input whose readings are lost, each with the time since when.
    pub fn of(&self, input: &str) -> impl Iterator<Item = (&str, i64)> + use<'_> {
        self.0.get(input).into_iter().flatten().filter_map(|(device, &since_ms)| Some((device.as_str(), since_ms?)))
    }

    /// Those that this reference would read. The last to be lost comes first.
    pub fn newest_first<'p>(&self, prepared: &'p Prepared) -> Vec<((RelationId, &'p str), i64)> {
        let inputs = prepared.program().relations.iter().enumerate().filter(|(_, it)| it.kind.is_input());
        let readings = inputs.flat_map(|(id, input)| {
            let (known, devices) = (self.0.get(&input.name), prepared.model().devices(prepared.program(), id));
            devices.filter_map(move |device| Some(((id, &**device), (*known?.get(&**device)?)?)))
        });
        readings.sorted_by_key(|&(_, since)| Reverse(since)).collect()
    }
}

/// The same for the buses' lowest phases, by feeder. The keepers' sums say how many are read, and not which.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Phases(BTreeMap<String, PhasesOfFeeder>);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct PhasesOfFeeder {
    buses: usize,
    read: usize,
    /// A time for each that is lost, the latest last.
    lost_ms: Vec<i64>,
}

impl Phases {
    pub const FILE: &str = "phases.json";

    /// A bus that leaves the grid model is taken for the last that was lost.
    pub fn then(&self, now_ms: i64, deployed: &Deployed, feeders: &BTreeMap<Arc<str>, Figures>) -> Phases {
        let buses = deployed.places("bus").counts_by(|(_, place)| place.feeder.as_deref().unwrap_or_default());
        let of_feeder = |(feeder, buses): (&str, usize)| {
            let (before, read) = (self.0.get(feeder), feeders.get(feeder).map_or(0, |it| it.lowest_phases));
            let most =
                before.map_or(0, |it| (it.read + it.lost_ms.len()).saturating_sub(it.buses.saturating_sub(buses)));
            let mut lost_ms = before.map(|it| it.lost_ms.clone()).unwrap_or_default();
            lost_ms.resize(most.saturating_sub(read), now_ms);
            (most + read > 0).then(|| (feeder.to_owned(), PhasesOfFeeder { buses, read, lost_ms }))
        };
        Phases(buses.into_iter().filter_map(of_feeder).collect())
    }

    /// The feeders that have lost any, each with when it last did.
    pub fn lost(&self) -> impl Iterator<Item = (&str, i64)> {
        self.0.iter().filter_map(|(feeder, it)| Some((feeder.as_str(), *it.lost_ms.last()?)))
    }
}
