//! Exact decimals with six places, so that a sum does not depend on its order.

mod bounds;
mod operators;

use std::fmt;
use std::str::FromStr;

pub use bounds::Bounds;
pub use operators::{Binary, Compare, Unary};
use serde::{Deserialize, Serialize};

const SCALE: i64 = 1_000_000;
const LIMIT: i64 = 1_000_000_000_000 * SCALE;
/// Scaling more millionths than this in an `f64` would change the last digits, so those are converted through text.
const EXACT_IN_F64: i64 = 1 << 50;

/// A count of millionths, always below 10^12 in size.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "i64")]
pub struct Number(i64);

/// A value that cannot be computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("division by zero")]
    DivisionByZero,
    #[error("the root of a negative number")]
    NegativeRoot,
    #[error("a result of 10^12 or more")]
    OutOfRange,
    #[error("a value outside its declared range")]
    OutOfBounds,
}

impl Number {
    pub const ZERO: Number = Number(0);
    pub const ONE: Number = Number(SCALE);
    pub const LARGEST: Number = Number(LIMIT - 1);

    pub fn from_millionths(millionths: i128) -> Result<Number, Fault> {
        i64::try_from(millionths).map_err(|_| Fault::OutOfRange).and_then(Number::try_from)
    }

    pub fn from_integer(integer: i64) -> Result<Number, Fault> {
        Number::from_millionths(i128::from(integer) * i128::from(SCALE))
    }

    /// The nearest number to a physical quantity. For devices and plants, never for rules.
    pub fn from_f64(value: f64) -> Number {
        let scaled = Number(((value * SCALE as f64).round() as i64).clamp(1 - LIMIT, LIMIT - 1));
        if scaled.0.abs() < EXACT_IN_F64 { scaled } else { value.to_string().parse().unwrap_or(scaled) }
    }

    /// The nearest `f64`, so a number of up to 15 significant digits comes back the same from [`Number::from_f64`].
    #[inline]
    pub fn to_f64(self) -> f64 {
        match self.0.abs() < EXACT_IN_F64 {
            true => self.0 as f64 / SCALE as f64,
            false => self.to_string().parse().expect("a number prints as a decimal"),
        }
    }

    #[inline]
    pub fn millionths(self) -> i64 {
        self.0
    }

    pub fn plus(self, other: Number) -> Result<Number, Fault> {
        Number::try_from(self.0 + other.0)
    }

    pub fn minus(self, other: Number) -> Result<Number, Fault> {
        Number::try_from(self.0 - other.0)
    }

    pub fn times(self, other: Number) -> Result<Number, Fault> {
        // 128-bit division is a library call, and most products do not need it.
        match self.0.checked_mul(other.0) {
            Some(product) => Ok(Number(product / SCALE)),
            None => Number::from_millionths(i128::from(self.0) * i128::from(other.0) / i128::from(SCALE)),
        }
    }

    pub fn divided_by(self, other: Number) -> Result<Number, Fault> {
        if other.0 == 0 {
            return Err(Fault::DivisionByZero);
        }
        match self.0.checked_mul(SCALE) {
            Some(scaled) => Number::try_from(scaled / other.0),
            None => Number::from_millionths(i128::from(self.0) * i128::from(SCALE) / i128::from(other.0)),
        }
    }

    pub fn sqrt(self) -> Result<Number, Fault> {
        let root = (i128::from(self.0) * i128::from(SCALE)).checked_isqrt().ok_or(Fault::NegativeRoot)?;
        Number::from_millionths(root)
    }

    /// The greatest whole number that is not above this one.
    pub fn floor(self) -> Result<Number, Fault> {
        Number::try_from(self.0 - self.0.rem_euclid(SCALE))
    }

    /// The exact remainder, with the sign of `divisor`: `mod(-1, 24)` is 23.
    pub fn modulo(self, divisor: Number) -> Result<Number, Fault> {
        let remainder = self.0.checked_rem_euclid(divisor.0).ok_or(Fault::DivisionByZero)?;
        Ok(Number(if divisor.0 < 0 && remainder != 0 { remainder + divisor.0 } else { remainder }))
    }

    pub fn not_below(self, low: Number) -> Result<Number, Fault> {
        if self < low { Err(Fault::OutOfBounds) } else { Ok(self) }
    }

    pub fn not_above(self, high: Number) -> Result<Number, Fault> {
        if self > high { Err(Fault::OutOfBounds) } else { Ok(self) }
    }

    /// Without trailing zeros, as a person would write it: `1.05` or `30`.
    pub fn short(self) -> String {
        self.to_string().trim_end_matches('0').trim_end_matches('.').to_owned()
    }

    pub fn negated(self) -> Number {
        Number(-self.0)
    }

    pub fn abs(self) -> Number {
        Number(self.0.abs())
    }
}

/// From millionths.
impl TryFrom<i64> for Number {
    type Error = Fault;

    #[inline]
    fn try_from(millionths: i64) -> Result<Number, Fault> {
        if -LIMIT < millionths && millionths < LIMIT { Ok(Number(millionths)) } else { Err(Fault::OutOfRange) }
    }
}

/// Further digits than six are cut off. An exponent, as in `1.5e-3`, only moves the point, so it loses nothing.
impl FromStr for Number {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Number, Self::Err> {
        const MALFORMED: &str = "not a number";
        let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
        let (digits, exponent) = match unsigned.split_once(['e', 'E']) {
            Some((digits, exponent)) => (digits, exponent.parse::<i16>().map_err(|_| MALFORMED)?),
            None => (unsigned, 0),
        };
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let digits = whole.bytes().chain(fraction.bytes());
        if whole.len() + fraction.len() == 0 || !digits.clone().all(|digit| digit.is_ascii_digit()) {
            return Err(MALFORMED);
        }
        let kept = (whole.len() + 6).saturating_add_signed(exponent.into());
        // Nineteen zeros overflow anything but zero, so a huge exponent costs no time.
        let size = (digits.chain(std::iter::repeat_n(b'0', 19)).take(kept))
            .try_fold(0i64, |size, digit| size.checked_mul(10)?.checked_add(i64::from(digit - b'0')));
        size.and_then(|size| Number::try_from(if text.starts_with('-') { -size } else { size }).ok())
            .ok_or("not below 10^12 in size")
    }
}

/// Always with six places.
impl fmt::Display for Number {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sign = if self.0 < 0 { "-" } else { "" };
        write!(f, "{sign}{}.{:06}", self.0.abs() / SCALE, self.0.abs() % SCALE)
    }
}

impl fmt::Debug for Number {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
