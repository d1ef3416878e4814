//! Finds a Modbus float that was sent with its low word first, and by chance spells another number that its point takes.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Mutex;

use crate::commands::change_for;
use crate::lock;
use crate::points::Point;

/// What a person types seldom has more significant digits, and the same with its words swapped nearly always has.
const TYPED_DIGITS: usize = 5;

/// The masters that have shown that they send the high word first.
#[derive(Default)]
pub struct WordOrders(Mutex<BTreeSet<IpAddr>>);

impl WordOrders {
    /// Notes what the value shows of its master, and says whether it may be taken as it reads.
    pub fn admit(&self, master: IpAddr, point: &Point, value: f32) -> bool {
        let (swapped, mut proven) = (swapped(value), lock(&self.0));
        match [value, swapped].map(|it| change_for(point, it).is_some()) {
            [true, true] => return proven.contains(&master) || is_short(value) || !is_short(swapped),
            [true, false] => _ = proven.insert(master),
            [false, true] => _ = proven.remove(&master),
            [false, false] => {}
        }
        true
    }
}

pub fn swapped(value: f32) -> f32 {
    f32::from_bits(value.to_bits().rotate_left(16))
}

fn is_short(value: f32) -> bool {
    format!("{value:.*e}", TYPED_DIGITS - 1).parse() == Ok(value)
}
