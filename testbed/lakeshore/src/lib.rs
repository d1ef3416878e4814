//! Lakeshore Distribution Co-op: an uneven grid, made from a seed.
//!
//! [`Size`] fixes the totals. `layout` shares them among areas and feeders, `feeder` grows and sizes the lines of
//! each, `map` places its buses, and `sheets` names everything and writes the CSV.

mod chains;
mod feeder;
mod layout;
mod map;
mod sheets;
mod size;

use poletop_language::Grid;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus as Random;

pub use chains::chains;
pub use size::{Size, SizeError};

/// One size and seed give one grid. It has a `rating.csv` for `thermal.rules`.
pub fn generate(size: Size, seed: u64) -> Result<Grid, SizeError> {
    let mut random = Random::seed_from_u64(seed);
    let mut sheets = sheets::Sheets::new();
    for area in layout::areas(&size.totals()?, &mut random) {
        sheets.add_area(&area, &mut random);
    }
    Ok(sheets.into_grid())
}
