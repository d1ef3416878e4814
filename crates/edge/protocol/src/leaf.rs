//! The rows on a gateway's edge: readings going up, and commands coming down.

use poletop_number::Number;
use poletop_plan::{Command, Rows, Word};
use smallvec::SmallVec;

pub type Values = SmallVec<[Number; 2]>;

/// The shape has a bit for each input, which is set if there is a reading.
pub fn encode_readings<'a>(readings: impl ExactSizeIterator<Item = Option<&'a [Number]>>) -> Rows {
    let mut rows = Rows::of_shape(readings.len().div_ceil(8));
    for (input, values) in readings.enumerate() {
        rows.shape[input / 8] |= u8::from(values.is_some()) << (input % 8);
        rows.words.extend(values.into_iter().flatten().map(|value| value.millionths()));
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

const FAILSAFE: u8 = 0;
const HOLD: u8 = 1;
const SET: u8 = 2;
const NEXT: u8 = 3;
const RATE: u8 = 4;

/// The shape has half a byte for each output, which gives the kind of its command.
pub fn encode_commands(commands: impl ExactSizeIterator<Item = Command>) -> Rows {
    let mut rows = Rows::of_shape(commands.len().div_ceil(2));
    for (output, command) in commands.enumerate() {
        let (kind, values) = match &command {
            Command::Failsafe => (FAILSAFE, &[][..]),
            Command::Hold => (HOLD, &[][..]),
            Command::Set(value) => (SET, std::slice::from_ref(value)),
            Command::Next(values) => (NEXT, &values[..]),
            Command::Rate(values) => (RATE, &values[..]),
        };
        rows.shape[output / 2] |= kind << (output % 2 * 4);
        rows.words.extend(values.iter().map(|value| value.millionths()));
    }
    rows
}

/// `widths` is how many values each output takes. `None` if the rows do not fit them.
pub fn decode_commands(rows: &Rows, widths: impl Iterator<Item = usize>) -> Option<Vec<Command>> {
    let mut words = &rows.words[..];
    let command = |(output, width): (usize, usize)| {
        let mut values = || numbers(words.split_off(..width)?);
        match rows.shape.get(output / 2)? >> (output % 2 * 4) & 15 {
            FAILSAFE => Some(Command::Failsafe),
            HOLD => Some(Command::Hold),
            SET => values()?.first().copied().map(Command::Set),
            NEXT => values().map(Command::Next),
            RATE => values().map(Command::Rate),
            _ => None,
        }
    };
    widths.enumerate().map(command).collect()
}
