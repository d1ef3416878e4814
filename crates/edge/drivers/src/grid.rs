//! What no grid can have. Both Modbus drivers hold their readings to this.

use std::ops::Range;

/// In per unit. Inverters trip outside it, and a `nominal_v` that is wrong by half, or by the root of three, falls outside it.
pub const POSSIBLE_PU: Range<f64> = 0.7..1.5;

/// Whether these registers are all 0 or all 0xffff, which is what a device or a logger sends when it has nothing to send.
pub fn is_blank(words: &[u16]) -> bool {
    [0, 0xffff].iter().any(|blank| words.iter().all(|word| word == blank))
}

/// Whether these registers of one value are among the usual signs for "not measured", in either order.
pub fn means_none(words: &[u16]) -> bool {
    words.iter().all(|word| matches!(word, 0 | 0x7fff | 0x8000 | 0xffff))
}
