//! The two ends of a circuit: from a reading to its cell, and from an output's cell to its command.

use poletop_number::{Bounds, Number};
use poletop_plan::{Cell, Circuit, Command, OutputKind, Part, Word};
use smallvec::SmallVec;

use crate::derive::Cells;

/// The cell of one input. A reading with the wrong number of values, or with one outside its range, is missing.
pub fn reading_cell(circuit: &Circuit, input: usize, values: Option<&[Number]>) -> Cell {
    let words: Option<SmallVec<_>> = values.map(|values| values.iter().map(|value| value.millionths()).collect());
    match words {
        Some(words) if is_reading(circuit, input, &words) => Cell { marked: false, count: 1, words },
        _ if circuit.optional[input] => Cell::default(),
        _ => Cell::mark(),
    }
}

/// Whether this input is optional, and these words are no reading of it.
pub fn is_unread(circuit: &Circuit, input: usize, words: Option<&[Word]>) -> bool {
    circuit.optional[input] && !words.is_some_and(|words| is_reading(circuit, input, words))
}

fn is_reading(circuit: &Circuit, input: usize, words: &[Word]) -> bool {
    let ranges = &circuit.reading_ranges[input];
    words.len() == ranges.len() && is_within(ranges, words)
}

/// Whether each word of a row is in its column's range.
pub fn is_within(ranges: &[Option<Bounds>], row: &[Word]) -> bool {
    let holds = |bounds: Bounds, word| Number::try_from(word).is_ok_and(|number| bounds.contains(number));
    ranges.iter().zip(row).all(|(range, &word)| range.is_none_or(|bounds| holds(bounds, word)))
}

/// What to tell the gateway of one of the part's outputs.
pub fn command(part: &Part, output: usize, cells: Cells) -> Command {
    let candidates = cells.get(part.circuit.setpoints[output]);
    let decided = match (&part.outputs[output].kind, candidates.count) {
        _ if candidates.marked => None,
        (OutputKind::Hold { .. } | OutputKind::State(_), 0) => Some(Command::Hold),
        (OutputKind::State(_), _) => state_command(candidates),
        (_, 1) => Number::try_from(candidates.words[0]).ok().map(Command::Set),
        _ => None,
    };
    decided.unwrap_or(Command::Failsafe)
}

/// A `next` beats any `rate`. There is no command if the kind that wins has different candidates.
fn state_command(candidates: &Cell) -> Option<Command> {
    let is_next = |row: &[Word]| row.last() != Some(&0);
    let jumps = candidates.rows().any(is_next);
    let mut winners = candidates.rows().filter(|row| is_next(row) == jumps);
    let (Some([values @ .., _]), None) = (winners.next(), winners.next()) else { return None };
    let values = values.iter().map(|&word| Number::try_from(word).ok()).collect::<Option<_>>()?;
    Some(if jumps { Command::Next(values) } else { Command::Rate(values) })
}
