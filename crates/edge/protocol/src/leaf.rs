//! A gateway's readings as rows, which its own rules take, and an operator who asks why.

use poletop_number::Number;
use poletop_plan::{Rows, Word};
use smallvec::SmallVec;

pub type Values = SmallVec<[Number; 2]>;

/// The shape has a bit for each input, which is set if there is a reading.
pub fn encode_readings<'a>(readings: impl ExactSizeIterator<Item = Option<&'a [Number]>>) -> Rows {
    let mut rows = Rows::of_shape(readings.len().div_ceil(8));
    for (input, values) in readings.enumerate() {
        rows.shape[input / 8] |= u8::from(values.is_some()) << (input % 8);
        values.into_iter().flatten().for_each(|value| rows.words.push(value.millionths()));
    }
    rows
}

/// The words of each reading, given how many columns each input has. What a damaged frame lacks is missing.
pub fn split_readings(rows: &Rows, widths: impl Iterator<Item = usize>) -> impl Iterator<Item = Option<&[Word]>> {
    let mut words = &rows.words[..];
    widths.enumerate().map(move |(input, width)| {
        rows.shape.get(input / 8).filter(|&bits| bits >> (input % 8) & 1 == 1)?;
        words.split_off(..width)
    })
}

/// `None` if any word is no number.
pub fn numbers(words: &[Word]) -> Option<Values> {
    words.iter().map(|&word| Number::try_from(word).ok()).collect()
}
