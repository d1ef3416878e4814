//! Learns which Modbus function a device takes for a write. There is no I/O here.
//!
//! SunSpec requires function 16, so that is tried first. A request that the device will not take is tried with the other.

use tokio_modbus::ExceptionCode::{IllegalDataAddress, IllegalDataValue, IllegalFunction};

use crate::modbus::{is_ignored, refusal};

/// A kind of request that has never been taken is given up after so many silences.
const MOST_SILENCES: u8 = 2;

/// For one kind of request: whether the usual way of sending it is used, or the other.
#[derive(Clone, Copy, Default)]
pub struct Choice {
    pub is_other: bool,
    /// The way by which a request was last taken.
    proven: Option<bool>,
    silences: u8,
}

impl Choice {
    pub fn note_taken(&mut self) {
        (self.proven, self.silences) = (Some(self.is_other), 0);
    }

    /// Returns true if the way has changed to one that is yet to be tried. Silence counts only from a device that `was_there`.
    pub fn note_failure(&mut self, error: &anyhow::Error, was_there: bool) -> bool {
        self.silences += u8::from(was_there && is_ignored(error) && self.proven != Some(self.is_other));
        let is_the_way_refused = match refusal(error) {
            Some(IllegalFunction | IllegalDataAddress) => true,
            Some(IllegalDataValue) => self.proven != Some(self.is_other),
            _ => self.silences >= MOST_SILENCES,
        };
        if is_the_way_refused {
            (self.is_other, self.silences) = (!self.is_other, 0);
        }
        is_the_way_refused && self.is_other != self.proven.unwrap_or(false)
    }
}

/// Whether the device has said that it takes no such write, and so has not acted on it.
pub fn is_illegal(error: &anyhow::Error) -> bool {
    matches!(refusal(error), Some(IllegalFunction | IllegalDataAddress | IllegalDataValue))
}
