//! Finds a Modbus float that was sent with its low word first, and by chance spells another number that its point takes.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Mutex;

use crate::commands::{as_saved, as_typed};
use crate::lock;

/// What a person types seldom has more significant digits, and the same with its words swapped nearly always has.
const TYPED_DIGITS: usize = 5;
const LARGEST_NUMBER: f64 = 1e12;

/// How a reading of four bytes could have come about, from the least likely to the most. A point's range has no say, since
/// an operator may type a number that is beyond it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Look {
    Nonsense,
    Computed,
    Typed,
}

/// Whether each master sends the high word first, by its last value that was nonsense in the other order.
#[derive(Default)]
pub struct WordOrders(Mutex<BTreeMap<IpAddr, bool>>);

impl WordOrders {
    /// Notes what the value shows of its master, and says whether it may be taken as it reads.
    pub fn admit(&self, master: IpAddr, value: f32) -> bool {
        let ([straight, swapped], mut known) = ([value, swapped(value)].map(look), lock(&self.0));
        if straight != swapped && straight.min(swapped) == Look::Nonsense {
            known.insert(master, straight > swapped);
        }
        straight > swapped
            || value == self::swapped(value)
            || known.get(&master).copied().unwrap_or(straight == swapped)
    }
}

pub fn swapped(value: f32) -> f32 {
    f32::from_bits(value.to_bits().rotate_left(16))
}

fn look(value: f32) -> Look {
    match as_saved(as_typed(value)).filter(|number| number.abs() < LARGEST_NUMBER) {
        None => Look::Nonsense,
        Some(_) if format!("{value:.*e}", TYPED_DIGITS - 1).parse() == Ok(value) => Look::Typed,
        Some(_) => Look::Computed,
    }
}
