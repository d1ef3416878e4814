//! A gateway's `state` file, and the small files that once lay beside it.
//!
//! A file of format 4 is headed with an earlier one, and has the `kept` states in that before all the rest.

mod format3;
mod format4;

pub use format3::{Owed, SealedAssignment};
pub use format4::{Directive, Saved, Schedules};

use crate::whole;

/// From a file with this heading. Also gives the format that it was. `beside` reads another file of the same folder, by its
/// name and its first line. `None` if it is of no earlier format.
pub fn read(heading: u32, bytes: &[u8], beside: impl Fn(&str, &[u8]) -> Option<Vec<u8>>) -> Option<(Saved, u32)> {
    match format3::read(heading, bytes)? {
        (first, []) => Some((first.into(), heading)),
        (_, rest) => {
            let (_, saved) = whole::<(u32, Saved)>(rest).filter(|&(format, _)| format == 4)?;
            Some((saved.with_those(beside), 4))
        }
    }
}
