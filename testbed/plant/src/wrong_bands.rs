//! Bands that are wrong on purpose.

use poletop_plan::{Band, Interval, Word};
use poletop_scenario::WrongBands;

pub fn distortion(kind: WrongBands) -> fn(Word, Band) -> Band {
    match kind {
        WrongBands::Wide => wide,
        WrongBands::Narrow => narrow,
        WrongBands::Erratic => erratic,
    }
}

fn wide(_: Word, _: Band) -> Band {
    Band { calm: Interval::ALL, firm: Interval::ALL }
}

fn narrow(word: Word, _: Band) -> Band {
    Band { calm: Interval::around(word, 0, 0), firm: Interval::around(word, 0, 0) }
}

/// The value itself decides, so that a run can be repeated.
fn erratic(word: Word, band: Band) -> Band {
    match fastrand::Rng::with_seed(word as u64).u8(..4) {
        0 => wide(word, band),
        1 => narrow(word, band),
        2 => narrow(word.wrapping_add(1), band),
        _ => band,
    }
}
