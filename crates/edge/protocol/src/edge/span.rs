//! A duration as it travels in a note.

use std::time::Duration;

use poletop_plan::Timing;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// To the nearest hundredth of a second. Any within the usual lease takes one byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span(u32);

impl Span {
    const UNIT: Duration = Duration::from_millis(10);
    /// This first byte is followed by the rest of the count.
    const LONG: u8 = u8::MAX;

    /// No neighbour can have itself waited for much beyond a lease.
    pub fn under(self, timing: Timing) -> Duration {
        (Span::UNIT * self.0).min(timing.lease().max(Span::UNIT * Span::LONG.into()))
    }

    /// Adds one bit to it, which must be taken off again before it is read.
    pub(super) fn with_flag(self, flag: bool) -> Span {
        Span(self.0 << 1 | u32::from(flag))
    }

    pub(super) fn without_flag(self) -> (Span, bool) {
        (Span(self.0 >> 1), self.0 & 1 == 1)
    }
}

impl From<Duration> for Span {
    fn from(duration: Duration) -> Span {
        Span(((duration.min(*Timing::LEASES.end()) + Span::UNIT / 2).as_millis() / Span::UNIT.as_millis()) as u32)
    }
}

impl Serialize for Span {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0.checked_sub(Span::LONG.into()) {
            None => (self.0 as u8,).serialize(serializer),
            Some(rest) => (Span::LONG, rest).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Span {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Span, D::Error> {
        struct Parts;
        impl<'de> Visitor<'de> for Parts {
            type Value = Span;

            fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                formatter.write_str("a span")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Span, A::Error> {
                let first: u8 = parts.next_element()?.ok_or_else(|| A::Error::invalid_length(0, &self))?;
                let rest: Option<u32> = if first == Span::LONG { parts.next_element()? } else { None };
                Ok(Span(rest.unwrap_or_default().saturating_add(first.into())))
            }
        }
        deserializer.deserialize_tuple(2, Parts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::encode;

    #[test]
    fn a_span_reaches_the_longest_lease_and_takes_one_byte_under_the_usual() {
        let longest = Timing::promising_ms(u32::MAX);
        for (millis, bytes) in [(0, 1), (1_990, 1), (2_540, 1), (2_550, 2), (60_000, 3), (3_590_000, 4)] {
            let sent = encode(&(Span::from(Duration::from_millis(millis)), 7_u8));
            let (span, next): (Span, u8) = postcard::from_bytes(&sent).unwrap();
            assert_eq!((span.under(longest), next, sent.len() - 1), (Duration::from_millis(millis), 7, bytes));
            assert!(span.under(Timing::USUAL) <= Duration::from_millis(2_550));
        }
    }
}
