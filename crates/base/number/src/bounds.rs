//! The range that a column is declared with, such as `1..1.15`.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Number;

/// Both ends are inside the range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bounds {
    pub low: Number,
    pub high: Number,
}

impl Bounds {
    pub fn contains(self, number: Number) -> bool {
        self.low <= number && number <= self.high
    }
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}..{}", self.low.short(), self.high.short())
    }
}
