//! A fail-safe that is late: its equipment has left the gateway, and was silent for all of its farewell.
//!
//! Whatever answers at that address now may be a replacement, which another gateway writes to. So the fail-safe is sent only
//! if the output shows what this gateway left there, or no setpoint at all. Where that cannot be told, it raises no limit.
//! It also lowers a limit that has risen, since equipment that has lost its power mostly comes back with none.

use poletop_number::Number;
use poletop_plan::overrides::LIMIT;

use super::ROUNDING;
use crate::witness::Sight;

/// Of the values that were sent since an output was last read, the first and the last few are kept.
const MOST_KEPT: usize = 4;

/// The values that the gateway may have left at one output.
#[derive(Clone, Default)]
pub struct Left(pub Vec<f64>);

#[derive(Debug, PartialEq)]
pub enum Verdict {
    Send,
    /// Until a poll shows more.
    Wait,
    GiveUp,
}

impl Left {
    pub fn note_sight(&mut self, sight: Sight) {
        if let Sight::Holds(value) = sight {
            self.0.clear();
            self.0.push(value.to_f64());
        }
    }

    pub fn note_sent(&mut self, value: Number) {
        if !self.0.contains(&value.to_f64()) {
            self.0.push(value.to_f64());
        }
        if self.0.len() > MOST_KEPT {
            self.0.remove(MOST_KEPT / 2);
        }
    }

    /// `sight` is from since the silence. `has_long_been_vacant` is `None` if the output has a setpoint.
    pub fn judge(&self, output: &str, failsafe: Number, sight: Sight, has_long_been_vacant: Option<bool>) -> Verdict {
        let failsafe = failsafe.to_f64();
        let raises = |from: f64| output == LIMIT && failsafe > from;
        let may_be_sent = match (sight, has_long_been_vacant) {
            (_, Some(true)) => true,
            (_, Some(false)) => return Verdict::Wait,
            (Sight::Holds(held), _) => {
                let is_held = |value: &f64| (held.to_f64() - value).abs() <= ROUNDING * value.abs();
                let may_have_been_reset = self.0.iter().all(|&left| output == LIMIT && left < held.to_f64());
                self.0.iter().chain([&failsafe]).any(is_held) || may_have_been_reset && !raises(held.to_f64())
            }
            _ => self.0.is_empty() || !self.0.iter().all(|&left| raises(left)),
        };
        match may_be_sent {
            true => Verdict::Send,
            false if sight == Sight::Missed => Verdict::Wait,
            false => Verdict::GiveUp,
        }
    }
}
