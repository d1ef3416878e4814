//! Writes a table in few bytes.
//!
//! A table is rows of equal width, usually sorted by their first column, whose values are multiples of some step, as
//! prices are of 0.1. So it is cut into blocks, and each block into columns. A column is written as small whole numbers
//! of steps, in a Rice code: the smaller a number is beside the column's mean, the fewer bits it takes. The width is found
//! by trial, so the caller need not know it, and any words at all come back exactly.

use crate::Word;

/// Below this many words, the columns' headers would cost more than they save.
pub const FEWEST_PACKED: usize = 18;
const MOST_COLUMNS: usize = 6;
/// Every number of columns divides it.
const BLOCK: usize = 2_400;

pub fn pack(words: &[Word], bytes: &mut impl Extend<u8>) {
    for block in words.chunks(BLOCK) {
        let in_columns = |words: &[Word], columns: usize| -> Vec<Column> {
            let column = |at: usize| Vec::from_iter(words[at..].iter().step_by(columns).copied());
            (0..columns).map(|at| Column::of(&column(at), at == 0)).collect()
        };
        // The first rows are enough to show the width.
        let sample = &block[..block.len().min(BLOCK / 20)];
        let size = |&columns: &usize| in_columns(sample, columns).iter().map(Column::bits).sum::<usize>();
        let columns = (1..=MOST_COLUMNS.min(block.len())).min_by_key(size).expect("a block has a word");
        bytes.extend([columns as u8]);
        in_columns(block, columns).iter().for_each(|column| column.write(bytes));
    }
}

/// No more words than this can be packed in so many bytes.
pub fn most_words(bytes: usize) -> usize {
    (bytes + 1).saturating_mul(8 * MOST_COLUMNS)
}

/// Fills `words` from the front of `bytes`. Each row costs at least a bit, so a lie cannot cause much work.
pub fn unpack(bytes: &mut &[u8], words: &mut [Word]) -> Option<()> {
    for block in words.chunks_mut(BLOCK) {
        let columns = usize::from(*bytes.split_off_first()?);
        if !(1..=MOST_COLUMNS.min(block.len())).contains(&columns) {
            return None;
        }
        (0..columns).try_for_each(|at| read_column(bytes, block[at..].iter_mut().step_by(columns), at == 0))?;
    }
    Some(())
}

/// After the first, each word is `least + step * number`, added to the word before if the column `is_relative`.
struct Column {
    first: Word,
    is_relative: bool,
    least: Word,
    step: u64,
    /// So many low bits of each number are written as they are. What is above them is written as that many ones and a zero.
    low_bits: u32,
    /// If all are zero there are none, and the step is zero. A first column always has its numbers.
    numbers: Vec<u64>,
}

/// In the byte that holds a column's `low_bits`.
const RELATIVE: u8 = 128;

impl Column {
    fn of(words: &[Word], is_first: bool) -> Column {
        let differences = words.windows(2).map(|it| it[1].wrapping_sub(it[0])).collect();
        let plain = Column::with(words[0], false, words[1..].to_vec(), is_first);
        let relative = Column::with(words[0], true, differences, is_first);
        if relative.bits() < plain.bits() { relative } else { plain }
    }

    fn with(first: Word, is_relative: bool, values: Vec<Word>, is_first: bool) -> Column {
        let least = values.iter().copied().min().unwrap_or(0);
        let step = values.iter().fold(0, |step, value| greatest_common_divisor(step, value.abs_diff(least)));
        let step = step.max(is_first.into());
        let numbers: Vec<u64> = values.iter().map_while(|value| value.abs_diff(least).checked_div(step)).collect();
        let mean = numbers.iter().map(|&number| u128::from(number)).sum::<u128>() / numbers.len().max(1) as u128;
        Column { first, is_relative, least, step, low_bits: mean.max(1).ilog2(), numbers }
    }

    /// With a guess at the header.
    fn bits(&self) -> usize {
        let of_number = |number: &u64| (number >> self.low_bits) as usize + 1 + self.low_bits as usize;
        80 + self.numbers.iter().map(of_number).sum::<usize>()
    }

    fn write(&self, bytes: &mut impl Extend<u8>) {
        bytes.extend([self.low_bits as u8 | if self.is_relative { RELATIVE } else { 0 }]);
        [self.first, self.least, self.step.cast_signed()].into_iter().for_each(|word| put(bytes, word));
        let (mut pending, mut filled) = (0u128, 0);
        let mut add = |bits: u64, count: u32| {
            pending |= u128::from(bits) << filled;
            filled += count;
            while filled >= 8 {
                bytes.extend([pending as u8]);
                (pending, filled) = (pending >> 8, filled - 8);
            }
        };
        for &number in &self.numbers {
            (0..number >> self.low_bits).for_each(|_| add(1, 1));
            add((number & ((1 << self.low_bits) - 1)) << 1, self.low_bits + 1);
        }
        add(0, 7);
    }
}

fn read_column<'a>(bytes: &mut &[u8], mut words: impl Iterator<Item = &'a mut Word>, is_first: bool) -> Option<()> {
    let header = *bytes.split_off_first()?;
    let low_bits = Some(header & !RELATIVE).filter(|&bits| bits < 64)?;
    let (mut before, least, step) = (take(bytes)?, take(bytes)?, take(bytes)?);
    *words.next()? = before;
    let (mut pending, mut filled) = (0u128, 0);
    let mut next = |count: u8| {
        while filled < count {
            pending |= u128::from(*bytes.split_off_first()?) << filled;
            filled += 8;
        }
        let bits = (pending & ((1 << count) - 1)) as Word;
        (pending, filled) = (pending >> count, filled - count);
        Some(bits)
    };
    for word in words {
        let mut number: Word = 0;
        if step != 0 || is_first {
            while next(1)? == 1 {
                number += 1;
            }
            number = number << low_bits | next(low_bits)?;
        }
        let value = least.wrapping_add(step.wrapping_mul(number));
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

/// As a variable-length integer.
pub fn put(bytes: &mut impl Extend<u8>, word: Word) {
    bytes.extend(postcard::to_slice(&word, &mut [0; 10]).expect("ten bytes hold any word").iter().copied());
}

pub fn take(bytes: &mut &[u8]) -> Option<Word> {
    let word;
    (word, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(word)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn unpack(bytes: &mut &[u8], count: usize) -> Option<Vec<Word>> {
        let mut words = (count <= most_words(bytes.len())).then(|| vec![0; count])?;
        super::unpack(bytes, &mut words).map(|()| words)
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
        let patterns: [fn(Word) -> Word; 6] = [
            |_| 0,
            |at| -3 * at,
            |at| (at * at).wrapping_mul(0x5851_f42d_4c95_7f2d),
            |at| [Word::MIN, Word::MAX, 0][at as usize % 7 % 3],
            |at| if at == 500 { Word::MAX } else { at % 2 },
            |at| if at % 6 == 0 { at } else { at % 6 * 1_000_003 },
        ];
        for (pattern, count) in
            patterns.into_iter().flat_map(|it| [0, 1, 17, 18, 2400, 2401, 2403, 5000].map(|count| (it, count)))
        {
            assert!(packed(&Vec::from_iter((0..count).map(pattern))).len() <= 100 + 9 * count as usize);
        }
    }

    #[test]
    fn a_sorted_table_of_round_numbers_takes_under_a_byte_and_a_half_a_row() {
        let row = |at: Word| [100_000 * (3 * at + at % 2), 0, 50_000 * (at * 37 % 200)];
        assert!(packed(&Vec::from_iter((0..600).flat_map(row))).len() < 900);
    }

    #[test]
    fn damaged_bytes_never_panic() {
        let bytes = packed(&Vec::from_iter((0..100).map(|at| at * at)));
        for at in 0..bytes.len() {
            assert_eq!(unpack(&mut &bytes[..at], 100), None);
            for byte in [0, 63, 64, 127, 192, 255] {
                unpack(&mut &[&bytes[..at], &[byte], &bytes[at + 1..]].concat()[..], 100);
            }
        }
        assert_eq!(unpack(&mut &bytes[..], usize::MAX), None);
    }
}
