//! The two ends of a circuit: from a reading to its cell, and from an output's cell to its command.

use poletop_number::{Bounds, Number};
use poletop_plan::{Cell, Circuit, Command, OutputKind, Repeats, Word};
use smallvec::SmallVec;

/// The cell of one input. A reading with the wrong number of values, or with one outside its range, is missing.
pub fn reading_cell(circuit: &Circuit, input: usize, values: Option<&[Number]>) -> Cell {
    let mut words = SmallVec::new();
    values.into_iter().flatten().for_each(|value| words.push(value.millionths()));
    match values {
        Some(_) if is_reading(circuit, input, &words) => Cell { marked: false, count: 1, words },
        _ if circuit.optional[input] => Cell::default(),
        _ => Cell::mark(),
    }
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

/// What an output of this kind is to do, given the cell of its candidates.
pub fn command(kind: &OutputKind, candidates: &Cell) -> Command {
    let decided = match (kind, candidates.count) {
        _ if candidates.marked => None,
        (OutputKind::Hold { .. } | OutputKind::State(_), 0) => Some(Command::Hold),
        (OutputKind::State(_), _) => winner(kind, candidates).and_then(state_command),
        (OutputKind::Hold(Repeats::ByNumber), 1) => {
            let [value, number] = [0, 1].map(|at| Number::try_from(candidates.words[at]).ok());
            value.zip(number).map(|(value, number)| Command::Numbered(value, number))
        }
        (_, 1) => Number::try_from(candidates.words[0]).ok().map(Command::Set),
        _ => None,
    };
    decided.unwrap_or(Command::Failsafe)
}

/// The candidate that gives the command. For a state, a `next` beats any `rate`. There is none if those that win differ.
pub fn winner<'a>(kind: &OutputKind, candidates: &'a Cell) -> Option<&'a [Word]> {
    let is_next = |row: &[Word]| matches!(kind, OutputKind::State(_)) && row.last() != Some(&0);
    let jumps = candidates.rows().any(is_next);
    let mut winners = candidates.rows().filter(|row| is_next(row) == jumps);
    winners.next().filter(|_| winners.next().is_none())
}

fn state_command(winner: &[Word]) -> Option<Command> {
    let (&is_next, values) = winner.split_last()?;
    let values = values.iter().map(|&word| Number::try_from(word).ok()).collect::<Option<_>>()?;
    Some(if is_next != 0 { Command::Next(values) } else { Command::Rate(values) })
}
