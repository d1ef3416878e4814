//! Whether an output holds what it is sent, by what its client reads back. There is no I/O here.

use std::time::Duration;

use poletop_number::Number;
use poletop_plan::overrides::LIMIT;

use crate::Status;
use crate::modbus::ROUNDING;
use crate::witness::LEAST_POWER_ERROR_KW;

/// As long as a Modbus device may keep its old value.
const PATIENCE: Duration = Duration::from_secs(2);

/// A value that is not the one wanted, and when it was first and last read. Equipment that moves may be on its way.
#[derive(Default)]
pub struct Holding(Option<(Number, Duration, Duration)>);

impl Holding {
    /// A limit may be held lower, since the device may have no more to give.
    pub fn note(&mut self, output: &str, held: Number, wanted: Option<Number>, at: Duration) {
        let differs = wanted.is_some_and(|wanted| {
            let excess = held.to_f64() - wanted.to_f64();
            let error = (ROUNDING * held.abs().to_f64()).max(LEAST_POWER_ERROR_KW);
            excess > error || output != LIMIT && -excess > error
        });
        let since = self.0.filter(|&(last, ..)| last == held).map_or(at, |(_, since, _)| since);
        self.0 = differs.then_some((held, since, at));
    }

    pub fn trouble(&self) -> Option<Status> {
        let (held, ..) = self.0.filter(|&(_, since, last)| last >= since + PATIENCE)?;
        Some(Status::Unsupported(format!("its client reads it back as {}", held.short())))
    }
}
