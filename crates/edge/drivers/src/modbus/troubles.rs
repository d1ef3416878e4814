//! Tells operators why a device is not read, once that has lasted long enough to matter.

use std::time::Duration;

use super::Seat;
use crate::{Event, Trouble, TroubleKind, now};

/// A reading outlasts any trouble that is much shorter.
const LASTING: Duration = Duration::from_millis(800);
/// A device that is too slow is so only between its measurements. It is named for this long after each time.
const SLOWNESS_MEMORY: Duration = Duration::from_secs(60);
const STEADY: &str =
    "it is too slow: it shows no new measurement for over 2 s, and is believed only for its `steady_ms`";

#[derive(Default)]
pub struct Troubles {
    since: Option<Duration>,
    too_slow_until: Duration,
    told: Option<Trouble>,
    /// A session that came before this one may have told of some.
    has_told: bool,
}

impl Troubles {
    /// Its last measurement is too old for any setpoint, and counts as new all the same.
    pub fn note_too_slow(&mut self) {
        self.too_slow_until = now() + SLOWNESS_MEMORY;
    }

    /// After each poll, or failure to make one.
    pub fn note(&mut self, why: Option<&str>, kind: TroubleKind, seat: &Seat) {
        self.since = why.map(|_| self.since.unwrap_or_else(now));
        let lasting = why.filter(|_| self.since.is_some_and(|since| now() >= since + LASTING));
        let slowness =
            (now() < self.too_slow_until).then(|| Trouble { why: STEADY.into(), kind: TroubleKind::TooSlow });
        let trouble = lasting.map(|why| Trouble { why: why.into(), kind }).or(slowness);
        if trouble == self.told && self.has_told {
            return;
        }
        match &trouble {
            Some(Trouble { why, .. }) => {
                tracing::warn!(device = %seat.unit.device, "a device is not read rightly: {why}")
            }
            None if self.has_told => tracing::info!(device = %seat.unit.device, "a device is read rightly again"),
            None => {}
        }
        for device in seat.unit.devices() {
            seat.ledger.report(Event::Trouble(device.clone(), trouble.clone()));
        }
        (self.told, self.has_told) = (trouble, true);
    }
}
