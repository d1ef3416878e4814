//! The requests that it takes to read some points.

use std::collections::BTreeSet;

use super::point::Point;
use crate::modbus::Table;

/// Modbus allows 125 registers in one read. This leaves room to finish the point that crosses the line.
const LONGEST_READ: u16 = 120;

/// Its table, address and count.
pub type Read = (Table, u16, u16);

/// Many devices refuse a read that `spans_gaps`, so usually only neighbours are joined. No point is split, since its halves
/// could then come from different measurements. Those that are `apart` are joined to none.
pub fn of<'a>(points: impl Iterator<Item = &'a Point>, spans_gaps: bool, apart: &BTreeSet<Read>) -> Vec<Read> {
    let spans: BTreeSet<_> = points.map(alone).collect();
    let mut reads: Vec<Read> = Vec::new();
    for &(table, address, length) in spans.difference(apart) {
        let reach = |count: u16| if spans_gaps { LONGEST_READ } else { LONGEST_READ.min(count) };
        match reads.last_mut() {
            Some((last, start, count)) if *last == table && address - *start <= reach(*count) => {
                *count = (*count).max(address - *start + length);
            }
            _ => reads.push((table, address, length)),
        }
    }
    reads.extend(apart);
    reads
}

pub fn alone(point: &Point) -> Read {
    (point.table, point.address, point.length())
}

pub fn covers(read: &Read, point: &Point) -> bool {
    has(read, point.table, point.address)
}

pub fn has(&(own_table, start, count): &Read, table: Table, address: u16) -> bool {
    table == own_table && address.checked_sub(start).is_some_and(|offset| offset < count)
}
