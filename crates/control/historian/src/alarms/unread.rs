//! The readings that cannot be had, and since when. An alarm is not cleared while one that was lost after it was raised
//! could still be its cause. That holds for an `optional` input too, and through a restart.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;
use poletop_language::RelationId;
use serde::{Deserialize, Serialize};

use crate::deployed::Deployed;

/// By input and then device, the time of the first look that lacked the reading.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Unread(BTreeMap<String, BTreeMap<String, i64>>);

impl Unread {
    pub const FILE: &str = "unread.json";

    /// After a look that lacked these readings, by input and device.
    pub fn then<'a>(&self, now_ms: i64, lacking: impl IntoIterator<Item = (&'a str, &'a str)>) -> Unread {
        let mut next = Unread::default();
        for (input, device) in lacking {
            let since_ms = self.0.get(input).and_then(|devices| devices.get(device)).map_or(now_ms, |&since| since);
            next.0.entry(input.to_owned()).or_default().insert(device.to_owned(), since_ms);
        }
        next
    }

    /// The devices of one input, each with the time since when.
    pub fn of(&self, input: &str) -> impl Iterator<Item = (&str, i64)> + use<'_> {
        self.0.get(input).into_iter().flatten().map(|(device, &since_ms)| (device.as_str(), since_ms))
    }

    /// Those of the program's own inputs. The last to be lost comes first.
    pub fn newest_first(&self, deployed: &Deployed) -> Vec<((RelationId, &str), i64)> {
        let inputs = deployed.prepared.program().relations.iter().enumerate().filter(|(_, it)| it.kind.is_input());
        let readings = inputs.flat_map(|(id, input)| self.of(&input.name).map(move |(it, since)| ((id, it), since)));
        readings.sorted_by_key(|&(_, since)| Reverse(since)).collect()
    }
}
