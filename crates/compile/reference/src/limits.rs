//! How much may be derived before any reading. The limits are to stop a runaway rule, so they grow with the grid.

use poletop_language::{MAX_STATIC_ROWS, Model, scaled_limit, share_of_limit};

/// Of all the static views together, and again of the skeleton.
pub const MAX_ROWS: usize = 8_000_000;
/// The rows that the joins of one stratum may look at. A rule can take days, and derive hardly any.
pub const MAX_VISITS: usize = 100_000_000;

#[derive(Clone, Copy)]
pub struct Limits {
    pub visits: usize,
    pub rows: usize,
    pub recursive_rows: usize,
}

impl Limits {
    pub fn of_grid(model: &Model) -> Limits {
        Limits::each(|limit| scaled_limit(limit, row_count(model)))
    }

    pub fn of_light_pieces(rows: usize) -> Limits {
        Limits::each(|limit| share_of_limit(limit, rows) / 2)
    }

    /// There is room for a grid that met its limits when it had half as many rows again, and for light pieces besides.
    pub fn of_looking(model: &Model) -> Limits {
        Limits::each(|limit| {
            scaled_limit(limit, row_count(model)).saturating_add(share_of_limit(limit, row_count(model)))
        })
    }

    fn each(scale: impl Fn(usize) -> usize) -> Limits {
        Limits { visits: scale(MAX_VISITS), rows: scale(MAX_ROWS), recursive_rows: scale(MAX_STATIC_ROWS) }
    }
}

fn row_count(model: &Model) -> usize {
    model.rows.iter().map(Vec::len).sum()
}
