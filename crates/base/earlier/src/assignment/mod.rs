//! A gateway's assignment, as earlier releases sealed it.

mod circuit4;
mod format3;
mod format4;

pub use format3::{Output, OutputKind, StateColumn, StateKind};
pub use format4::{Assignment, Duty, Input};

use crate::whole;

/// Those of format 3 begin with the length of a name instead.
const FORMAT4: [u8; 2] = [0, 4];

/// From the bytes that its seal covers.
pub fn read(bytes: &[u8]) -> Option<Assignment> {
    match bytes.strip_prefix(&FORMAT4) {
        Some(bytes) => whole(bytes),
        None => whole::<format3::Assignment>(bytes).map(Assignment::from),
    }
}
