//! What a gateway can honestly send. Its site believes nothing else, so a stolen one can claim no more than its devices could have read.

use serde::{Deserialize, Serialize};

use crate::Interval;

/// Of one cell in a gateway's frames.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limit {
    pub may_be_marked: bool,
    pub may_be_empty: bool,
    /// There are none if only the number of its rows is limited.
    pub columns: Box<[ColumnLimit]>,
}

/// All but the first are for the columns of a share, which take [several words](crate::Fold::share_width).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnLimit {
    Value(Interval),
    /// Of each row, and of any rows together.
    Count(Interval),
    /// The same for a sum, in millionths.
    Total {
        low: i128,
        high: i128,
    },
    /// A total of `count` terms.
    Mean {
        each: Interval,
        count: Interval,
    },
}
