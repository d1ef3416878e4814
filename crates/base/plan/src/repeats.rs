//! Shortens runs of one byte: two equal bytes are followed by how many more there are. So `7 7 7 7 7 3` is `7 7 3 3`.
//!
//! A pole's inverters usually have the same status, often the same value, and often the same kind of band.

use smallvec::{Array, SmallVec};

/// Three bytes never stand for more than this many, so a lie cannot cause much work.
const LONGEST: usize = 64;
/// No more than this comes of lengthening anything.
const MOST_BYTES: usize = 4 << 20;

pub fn shorten(bytes: &[u8]) -> SmallVec<[u8; 64]> {
    let mut short = SmallVec::new();
    for run in bytes.chunk_by(|a, b| a == b).flat_map(|run| run.chunks(LONGEST)) {
        match *run {
            [byte, _, ref more @ ..] => short.extend_from_slice(&[byte, byte, more.len() as u8]),
            _ => short.push(run[0]),
        }
    }
    short
}

/// `None` if the bytes are damaged, or stand for too many.
pub fn lengthen<Inline: Array<Item = u8>>(mut short: &[u8]) -> Option<SmallVec<Inline>> {
    let (mut bytes, mut room) = (SmallVec::new(), MOST_BYTES);
    while let Some(&byte) = short.split_off_first() {
        let is_run = short.first() == Some(&byte);
        let count = if is_run { 2 + usize::from(short.split_off(..2)?[1]) } else { 1 };
        room = room.checked_sub(count).filter(|_| count <= LONGEST)?;
        (0..count).for_each(|_| bytes.push(byte));
    }
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_of_any_length_come_back_exactly() {
        for (length, after) in (0..200).flat_map(|length| [0, 1, 7, 62].map(|after| (length, after))) {
            let bytes = [vec![7; length], vec![after], vec![7; 200 - length], vec![after]].concat();
            let short = shorten(&bytes);
            assert!(short.len() <= 17);
            assert_eq!(lengthen::<[u8; 8]>(&short), Some(bytes.into()));
        }
        assert_eq!([&[7, 7][..], &[7, 7, 63]].map(lengthen::<[u8; 8]>), [None, None]);
    }
}
