//! Writes a run of words in few bytes. A short run is plain variable-length integers.
//!
//! A long run is usually a table: rows of equal width, sorted by their first column, whose values are multiples of some
//! step, as prices are of 0.1. So it is cut into blocks, and each block into columns. A column is
//! written as small whole numbers of steps, each in only as many bits as the largest needs. The width is found by trial,
//! so the caller need not know it, and any words at all come back exactly.

use smallvec::SmallVec;

use crate::Word;

/// Below this many words, the columns' headers would cost more than they save.
pub const FEWEST_PACKED: usize = 64;
const MOST_LANES: usize = 6;
/// Every number of columns divides it.
const BLOCK: usize = 960;

pub fn pack(words: &[Word], bytes: &mut impl Extend<u8>) {
    if words.len() < FEWEST_PACKED {
        return words.iter().for_each(|&word| put(bytes, word));
    }
    for block in words.chunks(BLOCK) {
        let in_columns = |columns: usize| -> Vec<Column> {
            (0..columns)
                .map(|column| Column::of(&Vec::from_iter(block[column..].iter().step_by(columns).copied())))
                .collect()
        };
        let tried = (1..=MOST_LANES.min(block.len())).map(in_columns);
        let best =
            tried.min_by_key(|columns| columns.iter().map(Column::size).sum::<usize>()).expect("a block has a word");
        bytes.extend([best.len() as u8]);
        best.iter().for_each(|column| column.write(bytes));
    }
}

/// Replaces `words` with `count` from the front of `bytes`. Each costs at least a bit, so a lie cannot cause much work.
pub fn unpack(bytes: &mut &[u8], count: usize, words: &mut SmallVec<[Word; 8]>) -> Option<()> {
    words.clear();
    if count < FEWEST_PACKED {
        return (0..count).try_for_each(|_| take(bytes).map(|word| words.push(word)));
    }
    words.resize(Some(count).filter(|count| count / 8 <= bytes.len())?, 0);
    for block in words.chunks_mut(BLOCK) {
        let columns = usize::from(*bytes.split_off_first()?);
        if !(1..=MOST_LANES.min(block.len())).contains(&columns) {
            return None;
        }
        (0..columns).try_for_each(|column| read_column(bytes, block[column..].iter_mut().step_by(columns)))?;
    }
    Some(())
}

/// After the first, each word is `least + step * number`, added to the word before if the column `is_relative`.
struct Column {
    first: Word,
    is_relative: bool,
    least: Word,
    step: u64,
    bits: u32,
    numbers: Vec<u64>,
}

/// In the byte that holds a column's `bits`.
const RELATIVE: u8 = 128;

impl Column {
    fn of(words: &[Word]) -> Column {
        let plain = Column::with(words[0], false, words[1..].to_vec());
        let relative = Column::with(words[0], true, words.windows(2).map(|it| it[1].wrapping_sub(it[0])).collect());
        if relative.bits < plain.bits { relative } else { plain }
    }

    fn with(first: Word, is_relative: bool, values: Vec<Word>) -> Column {
        let least = values.iter().copied().min().unwrap_or(0);
        let step = values.iter().fold(0, |step, value| greatest_common_divisor(step, value.abs_diff(least))).max(1);
        let numbers: Vec<u64> = values.iter().map(|value| value.abs_diff(least) / step).collect();
        let bits = numbers.iter().fold(1, |all, number| all | number).ilog2() + 1;
        Column { first, is_relative, least, step, bits, numbers }
    }

    /// In bytes, with a guess at the header.
    fn size(&self) -> usize {
        12 + (self.numbers.len() * self.bits as usize).div_ceil(8)
    }

    fn write(&self, bytes: &mut impl Extend<u8>) {
        bytes.extend([self.bits as u8 | if self.is_relative { RELATIVE } else { 0 }]);
        [self.first, self.least, self.step.cast_signed()].into_iter().for_each(|word| put(bytes, word));
        let (mut pending, mut filled) = (0u128, 0);
        for &number in &self.numbers {
            pending |= u128::from(number) << filled;
            filled += self.bits;
            while filled >= 8 {
                bytes.extend([pending as u8]);
                (pending, filled) = (pending >> 8, filled - 8);
            }
        }
        bytes.extend((filled > 0).then_some(pending as u8));
    }
}

fn read_column<'a>(bytes: &mut &[u8], mut words: impl Iterator<Item = &'a mut Word>) -> Option<()> {
    let header = *bytes.split_off_first()?;
    let bits = Some(header & !RELATIVE).filter(|bits| (1..=64).contains(bits))?;
    let (mut before, least, step) = (take(bytes)?, take(bytes)?, take(bytes)?);
    *words.next()? = before;
    let (mut pending, mut filled) = (0u128, 0);
    for word in words {
        while filled < bits {
            pending |= u128::from(*bytes.split_off_first()?) << filled;
            filled += 8;
        }
        let value = least.wrapping_add(step.wrapping_mul((pending & ((1 << bits) - 1)) as Word));
        (pending, filled) = (pending >> bits, filled - bits);
        *word = if header & RELATIVE == 0 { value } else { before.wrapping_add(value) };
        before = *word;
    }
    Some(())
}

fn greatest_common_divisor(mut a: u64, mut b: u64) -> u64 {
    while a > 1 {
        (a, b) = (b % a, a);
    }
    if a == 1 { 1 } else { b }
}

fn put(bytes: &mut impl Extend<u8>, word: Word) {
    bytes.extend(postcard::to_slice(&word, &mut [0; 10]).expect("ten bytes hold any word").iter().copied());
}

fn take(bytes: &mut &[u8]) -> Option<Word> {
    let word;
    (word, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(word)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn unpack(bytes: &mut &[u8], count: usize) -> Option<Vec<Word>> {
        let mut words = SmallVec::new();
        super::unpack(bytes, count, &mut words).map(|()| words.to_vec())
    }

    fn packed(words: &[Word]) -> Vec<u8> {
        let mut bytes = Vec::new();
        pack(words, &mut bytes);
        let mut rest = &bytes[..];
        assert_eq!(unpack(&mut rest, words.len()).as_deref(), Some(words));
        assert!(rest.is_empty());
        bytes
    }

    #[test]
    fn any_words_come_back_exactly() {
        let patterns: [fn(Word) -> Word; 4] = [
            |_| 0,
            |at| -3 * at,
            |at| (at * at).wrapping_mul(0x5851_f42d_4c95_7f2d),
            |at| [Word::MIN, Word::MAX, 0][at as usize % 7 % 3],
        ];
        for (pattern, count) in
            patterns.into_iter().flat_map(|it| [0, 1, 63, 64, 960, 961, 963, 2000].map(|count| (it, count)))
        {
            packed(&Vec::from_iter((0..count).map(pattern)));
        }
    }

    #[test]
    fn a_sorted_table_of_round_numbers_takes_under_two_bytes_a_row() {
        let row = |at: Word| [100_000 * (3 * at + at % 2), 0, 50_000 * (at * 37 % 200)];
        assert!(packed(&Vec::from_iter((0..600).flat_map(row))).len() < 2 * 600);
    }

    #[test]
    fn damaged_bytes_never_panic() {
        let bytes = packed(&Vec::from_iter((0..100).map(|at| at * at)));
        for at in 0..bytes.len() {
            assert_eq!(unpack(&mut &bytes[..at], 100), None);
            for byte in [0, 64, 127, 192, 255] {
                unpack(&mut &[&bytes[..at], &[byte], &bytes[at + 1..]].concat()[..], 100);
            }
        }
        assert_eq!(unpack(&mut &bytes[..], usize::MAX), None);
    }
}
