//! What a forwarder and the centre say, as postcard. One NATS message has a list of these, for any of a site's parts.

use poletop_language::Number;
use poletop_record::Time;
use serde::{Deserialize, Serialize};

use crate::field::Heard;

/// All the fresh readings of one part, in the part's order, so that no device is named and a lost batch does no harm.
#[derive(Debug, Serialize, Deserialize)]
pub struct Batch {
    pub part: usize,
    pub oldest: Time,
    pub voltages: Vec<Option<Number>>,
    /// Left out when a voltage has just crossed the limit, and is sent at once.
    pub powers: Option<Vec<Heard>>,
    /// The forwarder has missed some orders, or has just started.
    pub wants_all: bool,
}

/// Sets some of a part's limits, and renews the rest.
#[derive(Debug, Serialize, Deserialize)]
pub struct Orders {
    pub part: usize,
    /// 0 if `changes` has every inverter, and then one more each time. NATS drops messages when a link breaks.
    pub sequence: u64,
    pub expires: Time,
    /// `None` is the fail-safe.
    pub changes: Vec<(usize, Option<Number>)>,
}

pub fn up(site: usize) -> String {
    format!("u.{site}")
}

pub fn down(site: usize) -> String {
    format!("d.{site}")
}
