//! A set of places in a list, such as the fields of a frame.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A bit for each place, up to the last that is in the set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Places(SmallVec<[u8; 8]>);

impl Places {
    pub fn has(&self, place: usize) -> bool {
        self.0.get(place / 8).is_some_and(|byte| byte >> (place % 8) & 1 == 1)
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

/// From whether each place in turn is in the set.
impl FromIterator<bool> for Places {
    fn from_iter<I: IntoIterator<Item = bool>>(places: I) -> Places {
        let mut bytes = SmallVec::new();
        for (place, _) in places.into_iter().enumerate().filter(|&(_, is_in)| is_in) {
            bytes.resize(place / 8 + 1, 0);
            bytes[place / 8] |= 1 << (place % 8);
        }
        Places(bytes)
    }
}
