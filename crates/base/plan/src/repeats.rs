//! Shortens runs of one byte: two equal bytes are followed by how many more there are. So `7 7 7 7 7 3` is `7 7 3 3`.
//!
//! A pole's inverters usually have the same status, often the same value, and often the same kind of band.

/// Three bytes never stand for more than this many, so a lie cannot cause much work.
const LONGEST: usize = 64;
/// No more than this comes of lengthening anything.
const MOST_BYTES: usize = 4 << 20;

pub fn shorten<Bytes: Default + Extend<u8>>(bytes: &[u8]) -> Bytes {
    let mut short = Bytes::default();
    for run in bytes.chunk_by(|a, b| a == b).flat_map(|run| run.chunks(LONGEST)) {
        match *run {
            [byte, _, ref more @ ..] => short.extend([byte, byte, more.len() as u8]),
            _ => short.extend([run[0]]),
        }
    }
    short
}

/// `None` if the bytes are damaged, or stand for too many.
pub fn lengthen<Bytes: Default + Extend<u8>>(mut short: &[u8]) -> Option<Bytes> {
    let (mut bytes, mut room) = (Bytes::default(), MOST_BYTES);
    while let Some(&byte) = short.split_off_first() {
        let is_run = short.first() == Some(&byte);
        let count = if is_run { 2 + usize::from(short.split_off(..2)?[1]) } else { 1 };
        room = room.checked_sub(count)?;
        bytes.extend(std::iter::repeat_n(byte, Some(count).filter(|&count| count <= LONGEST)?));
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
            let short: Vec<u8> = shorten(&bytes);
            assert!(short.len() <= 17);
            assert_eq!(lengthen(&short), Some(bytes));
        }
        assert_eq!([&[7, 7][..], &[7, 7, 63]].map(lengthen::<Vec<u8>>), [None, None]);
    }
}
