//! Whether an output holds what it is sent, by what its client reads back. There is no I/O here.

use std::time::Duration;

use poletop_number::Number;
use poletop_plan::overrides::LIMIT;

use crate::Status;
use crate::modbus::ROUNDING;
use crate::witness::LEAST_POWER_ERROR_KW;

/// As long as a Modbus device may keep its old value.
pub const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Holding(Option<Stray>);

/// A value that is not the one wanted. Equipment that moves may be on its way.
#[derive(Clone, Copy)]
struct Stray {
    value: Number,
    since: Duration,
    /// When it was last read. `None` if the client's word stands until it gives another.
    until: Option<Duration>,
}

impl Holding {
    /// A `status` is a word that `stands`, and a reading is only of its moment.
    pub fn note(&mut self, output: &str, held: Number, wanted: Option<Number>, at: Duration, stands: bool) {
        let unmoved = self.0.filter(|first| is_near(held, first.value));
        let (value, since) = unmoved.map_or((held, at), |first| (first.value, first.since));
        self.0 = differs(output, held, wanted).then_some(Stray { value, since, until: (!stands).then_some(at) });
    }

    /// Another value may be wanted now, or none.
    pub fn follow(&mut self, output: &str, wanted: Option<Number>) {
        self.0.take_if(|stray| !differs(output, stray.value, wanted));
    }

    /// When it has a trouble, if the client says nothing more.
    pub fn due(&self) -> Option<Duration> {
        self.0.filter(|stray| stray.until.is_none()).map(|stray| stray.since + PATIENCE)
    }

    pub fn trouble(&self, now: Duration) -> Option<Status> {
        let stray = self.0.filter(|stray| stray.until.unwrap_or(now) >= stray.since + PATIENCE)?;
        Some(Status::Unsupported(format!("its client reads it back as {}", stray.value.short())))
    }
}

fn error(held: Number) -> f64 {
    (ROUNDING * held.abs().to_f64()).max(LEAST_POWER_ERROR_KW)
}

/// A limit may be held lower, since the device may have no more to give.
fn differs(output: &str, held: Number, wanted: Option<Number>) -> bool {
    let excess = wanted.map_or(0.0, |wanted| held.to_f64() - wanted.to_f64());
    excess > error(held) || output != LIMIT && -excess > error(held)
}

pub fn is_near(held: Number, value: Number) -> bool {
    (value.to_f64() - held.to_f64()).abs() <= error(held)
}

pub fn is_below(held: Number, value: Number) -> bool {
    value.to_f64() - held.to_f64() > error(held)
}
