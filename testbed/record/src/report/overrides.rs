//! How long each override took to be saved, and to be in force.

use std::fmt;

use serde::Serialize;

use super::{Reached, milliseconds};
use crate::{Operation, Record};

/// An override, a stop or a lift. Its times count from when it was sent.
#[derive(Clone, Debug, Serialize)]
pub struct OverrideTimes {
    /// From second 0.
    pub at_s: f64,
    #[serde(rename = "do")]
    pub verb: String,
    pub what: String,
    pub outcome: &'static str,
    pub answered_ms: f64,
    /// Until a device had it, and its gateway's disk too. A lift is not confirmed.
    pub confirmed_ms: Option<Reached>,
}

impl OverrideTimes {
    pub(super) fn all(record: &Record) -> Vec<OverrideTimes> {
        let times = |Operation { sent, answered, verb, what, request, answer }| {
            let confirmed = record.plant.obedience.confirmed.get(&request).into_iter().flatten();
            OverrideTimes {
                at_s: sent.seconds() - record.run.zero.seconds(),
                verb,
                what,
                outcome: answer.word(),
                answered_ms: milliseconds(sent, answered),
                confirmed_ms: Reached::of(confirmed.map(|(_, &at)| milliseconds(sent, at)).collect()),
            }
        };
        record.run.overrides.iter().map(|it| times(it.operation.clone())).collect()
    }
}

impl fmt::Display for OverrideTimes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let OverrideTimes { at_s, verb, what, outcome, answered_ms, confirmed_ms } = self;
        write!(f, "{at_s:6.1} s  {verb} {what}: {outcome} after {answered_ms:.0} ms")?;
        match confirmed_ms {
            Some(Reached { count, p99, max, .. }) => {
                write!(f, ", in force at {count} devices after {max:.0} ms, and at 99% of them after {p99:.0} ms")
            }
            None => Ok(()),
        }
    }
}
