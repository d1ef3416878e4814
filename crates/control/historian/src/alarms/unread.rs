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

    /// Each with the time since when. The last to be lost comes first.
    pub fn newest_first(&self, deployed: &Deployed) -> Vec<((RelationId, &str), i64)> {
        let inputs =
            self.0.iter().filter_map(|(name, all)| Some((deployed.prepared.program().relation_named(name)?, all)));
        let readings =
            inputs.flat_map(|(input, all)| all.iter().map(move |(device, &since)| ((input, &**device), since)));
        readings.sorted_by_key(|&(_, since)| Reverse(since)).collect()
    }
}
