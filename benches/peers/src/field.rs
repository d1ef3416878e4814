//! What a peer's gateways and their hosts say to each other: one datagram for one bus, as postcard.
//!
//! Each stands alone, so none is acknowledged, and the next makes up for one that is lost. Times are on the plant's
//! clock: the peers are granted synchronised clocks, which Poletop does without.

use std::time::Duration;

use poletop_language::Number;
use poletop_plan::Revision;
use poletop_record::Time;
use serde::{Deserialize, Serialize};

use crate::curtail::Power;

/// A peer has only one.
pub const REVISION: Revision = Revision(1);
/// As in Poletop: the longest that a setpoint outlives its oldest reading.
pub const LEASE: Duration = poletop_plan::Timing::USUAL.lease();
/// How often a gateway that reports by exception does so with nothing new. Its sensors measure every 200 ms, so that is every second round.
pub const HEARTBEAT: Duration = Duration::from_millis(350);
/// The longest that a reading is used. It outlasts two lost heartbeats.
pub const READING_LIFE: Duration = Duration::from_millis(1_500);
/// Nothing is encrypted, but each datagram is padded with what Poletop's header and tag take.
const SECURITY_BYTES: usize = 24;

/// One of a site's parts, and one of that part's buses.
pub type BusPlace = (usize, usize);

/// One round of a bus's samples.
#[derive(Debug, Serialize, Deserialize)]
pub struct Readings {
    /// A row of `controller.csv`.
    pub site: usize,
    pub bus: BusPlace,
    pub taken: Time,
    pub voltage: Option<Number>,
    /// One for each of its inverters.
    pub powers: Vec<Heard>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Heard {
    Nothing,
    /// Its output. Its limit is its rating.
    Free(Number),
    /// Its output and its limit.
    Held(Number, Number),
}

impl Heard {
    pub fn of(power: Option<Power>, rated: Number) -> Heard {
        match power {
            None => Heard::Nothing,
            Some(Power { kw, held }) if held == rated => Heard::Free(kw),
            Some(Power { kw, held }) => Heard::Held(kw, held),
        }
    }

    pub fn power(self, rated: Number) -> Option<Power> {
        match self {
            Heard::Nothing => None,
            Heard::Free(kw) => Some(Power { kw, held: rated }),
            Heard::Held(kw, held) => Some(Power { kw, held }),
        }
    }
}

/// The limit of each of a bus's inverters.
#[derive(Debug, Serialize, Deserialize)]
pub struct Limits {
    /// Rises through any restart of the host, so that the gateway can drop one that has been overtaken.
    pub order: u64,
    pub expires: Time,
    /// `None` is the fail-safe.
    pub limits: Vec<Option<Number>>,
}

pub fn encode(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(message).expect("these messages are plain data");
    bytes.extend([0; SECURITY_BYTES]);
    bytes
}
