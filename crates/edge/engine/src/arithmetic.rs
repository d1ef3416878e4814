//! The language's operators, on words. The compiler folds constants with the same ones.

use poletop_number::{Binary, Compare, Fault, Number, Unary};
use poletop_plan::Word;

pub fn unary(op: Unary, word: Word) -> Result<Word, Fault> {
    let number = Number::try_from(word)?;
    let result = match op {
        Unary::Negate => number.negated(),
        Unary::Abs => number.abs(),
        Unary::Sqrt => number.sqrt()?,
        Unary::Floor => number.floor()?,
    };
    Ok(result.millionths())
}

pub fn binary(op: Binary, left: Word, right: Word) -> Result<Word, Fault> {
    let (left, right) = (Number::try_from(left)?, Number::try_from(right)?);
    let result = match op {
        Binary::Add => left.plus(right)?,
        Binary::Subtract => left.minus(right)?,
        Binary::Multiply => left.times(right)?,
        Binary::Divide => left.divided_by(right)?,
        Binary::Min => left.min(right),
        Binary::Max => left.max(right),
        Binary::Mod => left.modulo(right)?,
        Binary::NotBelow => left.not_below(right)?,
        Binary::NotAbove => left.not_above(right)?,
    };
    Ok(result.millionths())
}

pub fn holds(left: Word, op: Compare, right: Word) -> bool {
    match op {
        Compare::Eq => left == right,
        Compare::Ne => left != right,
        Compare::Lt => left < right,
        Compare::Le => left <= right,
        Compare::Gt => left > right,
        Compare::Ge => left >= right,
    }
}
