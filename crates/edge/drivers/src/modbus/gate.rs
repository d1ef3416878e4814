//! The last thing that happens to a value before it is encoded: it is moved, if rounding would take it beyond its overrides.

use poletop_number::Number;
use poletop_plan::overrides::Allowed;

use super::Equipment;
use crate::{Lease, Write};

/// Both the value and the fail-safe, which the device may revert to by itself.
pub fn pass(write: Write, allowed: Allowed, device: &impl Equipment) -> Write {
    let fit = |value| fit(value, allowed, |value| device.would_hold(&write.output, value));
    let lease = write.lease.map(|lease| Lease { failsafe: fit(lease.failsafe), ..lease });
    Write { value: fit(write.value), lease, ..write }
}

/// A value for the device's nearest step within the bounds. If it has none, that is its nearest under `at_most`, or else the same value.
fn fit(value: Number, allowed: Allowed, would_hold: impl Fn(Number) -> Option<Number>) -> Number {
    // Each move is twice the last, so the first to leave a step cannot pass the next.
    let nearest = |from: Number, sign: i128, allowed: Allowed| {
        let moves = [0].into_iter().chain((0..62).map(|doublings| sign << doublings));
        let mut tries = moves.filter_map(|by| Number::from_millionths(i128::from(from.millionths()) + by).ok());
        tries.find(|&it| would_hold(it).is_some_and(|held| allowed.includes(held))).unwrap_or(from)
    };
    let raised = nearest(value, 1, Allowed { at_most: None, ..allowed });
    nearest(raised, -1, Allowed { at_least: None, ..allowed })
}
